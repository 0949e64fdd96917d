//! Whether a receiver may take a batch. Its leader asks before it runs the sends, and every replica
//! asks again when the batch is logged.
//!
//! As with Raft's log matching, a batch names the epoch of the position before it, and is taken only
//! by a receiver that has that position. So no position is skipped, and none is taken for another.

use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::{Predecessor, StreamId};

use crate::in_place::BatchRef;
use crate::rows::{InboundKey, PastStreamKey};
use crate::tables::Tables;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intake {
    Duplicate,
    /// An earlier batch has not arrived.
    Early,
    Next,
    /// The receiver once acknowledged what comes before, and has since lost those commits. The
    /// sender has forgotten the sends, so waiting would stop the stream for good.
    AfterLoss,
}

/// `taken` gives the position up to which a stream has been taken.
pub fn intake<'a>(
    batch: impl Into<BatchRef<'a>>,
    mut taken: impl FnMut(StreamId) -> Result<u64, Damaged>,
) -> Result<Intake, Damaged> {
    let batch = batch.into();
    let own = taken(batch.stream)?;
    let before = match batch.predecessor {
        _ if own > batch.first => return Ok(Intake::Duplicate),
        Predecessor::None => batch.first,
        Predecessor::SameEpoch => own,
        Predecessor::Epoch(epoch) => taken(StreamId { epoch, ..batch.stream })?,
    };
    Ok(match batch.first {
        first if first <= before => Intake::Next,
        first if first <= batch.floor => Intake::AfterLoss,
        _ => Intake::Early,
    })
}

/// How far the rows say that a stream has been taken.
pub fn taken_of(tables: &mut Tables, stream: StreamId) -> Result<u64, Damaged> {
    match tables.get(&InboundKey(stream.from))? {
        Some(latest) if latest.epoch == stream.epoch => Ok(latest.taken),
        _ => Ok(tables.get(&PastStreamKey(stream))?.unwrap_or(0)),
    }
}
