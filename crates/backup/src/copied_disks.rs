//! Finds out whether the disks that a cut was taken from were copied at one instant.
//!
//! If they were not, some shards lack commits that others have the other half of. Their leaders then compare
//! their streams, list the difference as lost and go on, so a later cut passes every other check. Such a cut
//! either has a loss that the copies have listed, or a stream whose ends have yet to compare.

use std::collections::BTreeMap;
use std::ops::Range;

use twinrun_keeper::image::Content;
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::stream::{Batch, Epoch, Predecessor};
use twinrun_proto::{ShardId, Timestamp};
use twinrun_shard::rows::{BookKey, Key, Losses, LossesKey};

use crate::Backup;

pub(crate) const CAUSE: &str = "the disks were not copied at one instant, so some transfers have \
    only one half; take snapshots of all disks at once, or while every keeper is stopped";

/// No other cut of the same disks would pass.
#[derive(Debug, thiserror::Error)]
#[error("{CAUSE}: {0}")]
pub(crate) struct Torn(String);

impl Backup {
    /// `opened` is when the first of the copies was opened. An earlier loss is the original's own.
    pub(crate) fn check_copied_at_once(&self, opened: Timestamp) -> anyhow::Result<()> {
        let mut streams = Streams::default();
        for shard in self.manifest.shards() {
            let note = |rows: &[Row]| rows.iter().try_for_each(|it| streams.note(shard, it));
            self.read_shard(shard)?.for_each_current(note)?;
        }
        Ok(streams.check(opened)?)
    }
}

#[derive(Default)]
struct Streams {
    /// By sender and receiver.
    ends: BTreeMap<(ShardId, ShardId), Ends>,
    losses: Vec<Losses>,
}

#[derive(Default)]
struct Ends {
    /// How far the receiver has come, and the epoch of the position before that.
    taken: Option<(u64, Epoch)>,
    /// The same of the sender.
    given: Option<(u64, Epoch)>,
    /// The batches that the sender keeps, each with its epoch and what it follows.
    batches: Vec<(Range<u64>, Epoch, Predecessor)>,
}

impl Streams {
    fn note(&mut self, shard: ShardId, row: &Row) -> anyhow::Result<()> {
        if row.table != Table::Metadata {
            return Ok(());
        } else if row.key.first() == Some(&LossesKey::PREFIX) {
            self.losses.push(LossesKey::decode(&row.value)?);
        }
        match Content::of(row)? {
            Content::Inbound { from, stream } => {
                self.ends.entry((from, shard)).or_default().taken =
                    Some((stream.taken, stream.epoch))
            }
            Content::Outbound { to, stream } => {
                self.ends.entry((shard, to)).or_default().given =
                    stream.epoch.map(|epoch| (stream.next, epoch))
            }
            Content::Batch(kept) => {
                let Batch { stream, first, predecessor, .. } = kept.batch;
                let batch = (first..kept.batch.end(), stream.epoch, predecessor);
                self.ends.entry((shard, stream.to)).or_default().batches.push(batch)
            }
            _ => {}
        }
        Ok(())
    }

    fn check(&self, opened: Timestamp) -> Result<(), Torn> {
        // One that an operator has taken off the list has torn the books all the same.
        let mut losses = self.losses.iter().flat_map(|it| &it.0);
        if let Some(loss) = losses.find(|it| it.since >= opened) {
            return Err(Torn(loss.describe()));
        }
        match self.ends.iter().find(|(_, ends)| ends.have_parted()) {
            Some(((from, to), _)) => {
                Err(Torn(format!("shard {to} has received sends that shard {from} never made")))
            }
            None => Ok(()),
        }
    }
}

impl Ends {
    /// Whether the sender has given the receiver's last position out anew. Each of its leaders uses one up,
    /// so the counts alone can fit.
    fn have_parted(&self) -> bool {
        let Some((taken, epoch)) = self.taken else { return false };
        let senders = match self.batches.iter().find(|(positions, ..)| positions.contains(&taken)) {
            Some((positions, _, Predecessor::Epoch(earlier))) if positions.start == taken => {
                Some(*earlier)
            }
            Some((_, own, _)) => Some(*own),
            None => self.given.filter(|(next, _)| *next == taken).map(|(_, last)| last),
        };
        senders.is_some_and(|it| it != epoch)
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::codec;
    use twinrun_proto::stream::{Content, StreamId};
    use twinrun_shard::rows::{
        BatchKey, Inbound, InboundKey, Loss, Outbound, OutboundKey, Side, Unacknowledged,
    };

    use super::*;

    const FROM: ShardId = ShardId(0);
    const TO: ShardId = ShardId(1);
    const ORIGINAL: Epoch = Epoch(7);
    const OPENED: Timestamp = Timestamp(100);

    fn row(key: impl Key, value: &impl serde::Serialize) -> Row {
        let (key, value) = (key.raw().to_vec().into(), codec::encode(value));
        Row { table: Table::Metadata, key, value }
    }

    /// The receiver has taken 5 of the original's positions. The sender has made `made` of them, and
    /// each of its leaders has since added a probe.
    fn passes(made: u64, leaders: u64) -> bool {
        let (mut streams, mut last) = (Streams::default(), ORIGINAL);
        for first in made..made + leaders {
            let stream = StreamId { from: FROM, to: TO, epoch: Epoch(100 + first) };
            let predecessor = Predecessor::Epoch(std::mem::replace(&mut last, stream.epoch));
            let content = Content::Probe;
            let batch = Batch { stream, predecessor, first, length: 1, floor: made, content };
            let kept = Unacknowledged { batch, since: OPENED, parked: None };
            streams.note(FROM, &row(BatchKey { to: TO, first }, &kept)).unwrap();
        }
        let sent = Outbound { acknowledged: made, next: made + leaders, epoch: Some(last) };
        streams.note(FROM, &row(OutboundKey(TO), &sent)).unwrap();
        let taken = Inbound { epoch: ORIGINAL, taken: 5, floor: 0, committed: Default::default() };
        streams.note(TO, &row(InboundKey(FROM), &taken)).unwrap();
        streams.check(OPENED).is_ok()
    }

    #[test]
    fn a_probe_does_not_stand_in_for_a_send_that_its_sender_lacks() {
        assert!((0..3).all(|leaders| passes(5, leaders)));
        assert!((1..3).all(|leaders| !passes(4, leaders)));
    }

    #[test]
    fn only_a_loss_that_the_copies_have_found_counts() {
        for (since, is_listed) in [(99, true), (99, false), (100, true), (100, false)] {
            let found_at = StreamId { from: FROM, to: TO, epoch: ORIGINAL }.at(4);
            let since = Timestamp(since);
            let loss = Loss { found_at, positions: 4..5, side: Side::Sender, is_listed, since };
            let mut streams = Streams::default();
            streams.note(TO, &row(LossesKey(FROM), &Losses(vec![loss]))).unwrap();
            assert_eq!(streams.check(OPENED).is_ok(), since < OPENED);
        }
    }
}
