//! A continuous archive of a cluster, in S3-compatible storage or a folder.
//!
//! It holds each shard's proven log, a *base* of all rows now and then, and numbered *cuts*, each of
//! which names a head for every shard. Replaying the log from a base to a cut gives an ordinary
//! [backup](twinrun_backup).
//!
//! | Module | Job |
//! | --- | --- |
//! | `location` | Reaches the storage, and keeps its credentials out of errors. |
//! | `drafts` | Deletes the unfinished files that killed writers have left in a folder. |
//! | `layout` | The names and contents of the objects. |
//! | `timeline` | Reads and writes one timeline's objects, and refuses those that are not intact. |
//! | `identity` | Begins the archive, and tells it from an empty folder in its place. |
//! | `freshness` | Tells it from an outdated copy. |
//! | `archiver`, `heartbeat` | A keeper's loop: which keeper archives, and when. |
//! | `cold_start` | Shows the last cut to shards that must not serve without it. |
//! | `used_disks` | Keeps a restored disk from beginning a second timeline. |
//! | `horizon` | Keeps it from beginning one after another has carried on its books. |
//! | `policy` | Makes the shards hold their effects for the archive. |
//! | `cutting`, `base` | Copy one cut, and one base, from the cluster. |
//! | `patience` | Repeats one request of a long job. |
//! | `scrub` | Reads back what a restore of the last cut needs. |
//! | `history` | Moves old history here, and serves it. |
//! | `expiry` | Deletes what the retention policy no longer wants. |
//! | `choosing` | Finds the cut for a time. |
//! | `replay` | Applies the log to a base. |
//! | `fencing` | Stops a timeline for good. |
//! | `leaving` | Marks an archive that its cluster gives up. |
//! | `endings` | Remembers when the other timelines ended. |
//! | `succession` | Tells which of them have carried on the books of a cut. |
//! | `recovery` | Chooses a cut, and finds what came later. |
//! | `standby` | Keeps a replay up to date, for a restore to go on from. |
//! | `forgotten` | Finds the effects that disks forgot, when they were rolled back or lost. |

mod archiver;
mod base;
mod choosing;
mod cold_start;
mod cutting;
mod drafts;
mod endings;
mod expiry;
mod fencing;
mod forgotten;
mod freshness;
mod heartbeat;
mod history;
mod horizon;
mod identity;
mod keeper;
mod layout;
mod leaving;
mod location;
mod patience;
mod policy;
mod recovery;
mod replay;
mod scrub;
mod standby;
mod succession;
mod timeline;
mod used_disks;

pub use self::archiver::{Archiver, Settings};
pub use self::leaving::Places;
pub use self::location::Location;
pub use self::recovery::{Later, Recovery, is_archive};
pub use self::standby::{Setback, Standby};
pub use self::timeline::last_heads;
pub use self::used_disks::find_objection;
