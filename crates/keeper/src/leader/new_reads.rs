//! Clients' reads on their way to admission. A pass fetches the states of all of them together: into the
//! processor's cache, or from the disk, for which they then wait.

use twinrun_proto::client::Reply;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_shard::{AwaitingStates, Tables, WARM_KEYS};

use super::{EntityAsk, Leader};
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

#[derive(Default)]
pub struct NewReads {
    arrived: Vec<(Asker, EntityAsk)>,
    cold: AwaitingStates<(Asker, EntityAsk)>,
}

impl NewReads {
    #[inline]
    pub fn push(&mut self, asker: Asker, read: EntityAsk) {
        self.arrived.push((asker, read));
    }

    /// The store wakes the lane for those that wait for the disk.
    pub fn has_ready(&self) -> bool {
        !self.arrived.is_empty() || self.cold.has_new()
    }
}

impl Leader {
    pub(super) fn admit_reads(
        &mut self,
        env: &Env,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let mut arrived = std::mem::take(&mut self.new_reads.arrived).into_iter();
        while arrived.len() > 0 {
            let next = arrived.as_slice().iter().take(WARM_KEYS);
            tables.warm(Table::State, next.map(|(_, read)| read.entity().as_str().as_bytes()));
            for (asker, read) in arrived.by_ref().take(WARM_KEYS) {
                self.admit_read(env, asker, read, tables, out)?;
            }
        }
        for (asker, read) in self.new_reads.cold.poll(tables) {
            self.admit_read(env, asker, read, tables, out)?;
        }
        Ok(())
    }

    #[inline]
    fn admit_read(
        &mut self,
        env: &Env,
        asker: Asker,
        read: EntityAsk,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let cold = &mut self.new_reads.cold;
        if !self.splitter.owns(read.entity_hash()) {
            out.reply(asker, Reply::Moving);
        } else if tables.has_state(read.entity()) {
            self.admission.handle(&mut self.core.context(env, tables, out), asker, read)?;
        } else if cold.waiting().len() < env.config.tuning.open_invocations {
            cold.push(read.entity().clone(), (asker, read));
        } else {
            let message = "too many reads wait for the disk".into();
            out.reply(asker, Reply::Unavailable { message });
        }
        Ok(())
    }
}
