//! Copies a replica's vote record to its machine's memory.

use twinrun_replication::vote_record::VoteRecord;
use twinrun_replication::{Host, Replicator};

use crate::RecordSlot;
use crate::env::Env;

pub struct Recorder {
    slot: Box<dyn RecordSlot>,
    stored: Option<VoteRecord>,
}

impl Recorder {
    /// Has a replicator that was just made go on from the record of the last process, if it can.
    pub fn open(env: &Env, replicator: &mut Replicator) -> Option<Self> {
        let (slot, words) = env.config.memory.as_ref()?.open(replicator.log().shard())?;
        let stored = VoteRecord::decode(words);
        stored.into_iter().for_each(|record| replicator.resume(record, env.uptime()));
        Some(Self { slot, stored })
    }

    /// It must come between each input to the replicator and the actions that follow from it.
    #[inline]
    pub fn update(&mut self, host: &Host, replicator: &mut Replicator) {
        let record = replicator.vote_record(host);
        if self.stored.as_ref() != Some(record) {
            self.slot.store(self.stored.insert(*record).encode());
        }
    }
}
