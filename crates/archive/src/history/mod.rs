//! Old history in the archive.
//!
//! Each shard's rows list its [spans](twinrun_proto::commits::Span), each with a seal that two replicas
//! agreed on. Objects are named by those seals and checked against them, so a reader trusts nothing in
//! the archive, and a backup or a split's child finds its history without any listing.
//!
//! | Module | Job |
//! | --- | --- |
//! | `objects` | Names, writes and checks the objects. |
//! | `moving` | Takes old spans from the shards that this keeper leads. |
//! | `merging` | Sorts them by entity, in ever larger spans. |
//! | `scrub` | Reads them back. |
//! | `serving` | Answers questions about them. |

mod merging;
mod moving;
mod objects;
mod scrub;
mod serving;

pub use self::moving::tend_led_shards;
pub use self::objects::delete_before;
pub use self::scrub::scrub;
pub use self::serving::serve;
