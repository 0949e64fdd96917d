//! Reads what a payment is made of where it lies in its entry, and copies its pieces into rows and
//! seals as bytes.
//!
//! Every replica applies every turn, and decoding those into owned values and encoding them again
//! was most of that work. The derived encodings remain the definition, and the tests hold this module
//! to them.

mod commit;
mod items;
mod sends;
mod subject;
#[cfg(test)]
mod tests;

use twinrun_proto::cursor;
pub use twinrun_proto::cursor::{Cursor, Put, malformed};

pub use self::commit::{CommitRef, Committed, put_links, read_links, record};
pub use self::items::{Decoded, EntryRef, ItemRef, TurnRef};
pub use self::sends::{BatchRef, ContentRef, Line, ProvenBatchRef, QueuedRef, SendRef, put_queued};
pub use self::subject::{OriginRef, SubjectRef};
