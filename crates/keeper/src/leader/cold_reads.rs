//! Clients' reads of states that are not in memory. They are admitted once the store has fetched those.

use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Tables;

use super::{EntityAsk, Leader};
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

impl Leader {
    /// Gives the question back, unless it must wait.
    #[inline]
    pub(super) fn unless_cold(
        &mut self,
        env: &Env,
        asker: Asker,
        ask: EntityAsk,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Option<EntityAsk> {
        if !matches!(&ask, EntityAsk::Read { entity, .. } if !tables.has_state(entity)) {
            return Some(ask);
        }
        if self.cold_reads.waiting().len() < env.config.tuning.open_invocations {
            self.cold_reads.push(ask.entity().clone(), (asker, ask));
        } else {
            let message = "too many reads wait for the disk".into();
            out.reply(asker, Reply::Unavailable { message });
        }
        None
    }

    pub(super) fn poll_cold_reads(
        &mut self,
        env: &Env,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        for (asker, ask) in self.cold_reads.poll(tables) {
            self.handle_call(env, asker, ask, tables, out)?;
        }
        Ok(())
    }
}
