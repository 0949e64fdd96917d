//! Logs the doubts about keys that no operator's order brings to a shard in time.
//!
//! An order reaches a shard's log only after the shard has a leader, and an upgrade completes an earlier
//! release's hold with no order at all. A key that came in between would run again.

use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::view::View;
use twinrun_shard::entry::{Item, KeyStep};
use twinrun_shard::rows::{AfterCut, PoliciesKey, UndatedDoubtKey};
use twinrun_shard::{Tables, directory};

use super::Leader;
use crate::env::Env;

impl Leader {
    /// Must come before a new leader's first poll. `is_unchecked` says that the shard is about to serve
    /// after a cold start for which no archive was read.
    pub fn log_doubts(
        &mut self,
        env: &Env,
        is_unchecked: bool,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        // A split's child has a new leader once it has its slots.
        if self.core.proposal.shard == ShardId::DIRECTORY || tables.layout()?.owned.is_none() {
            return Ok(());
        }
        let mut view = View::clone(&self.core.queues.view);
        directory::upgrade_view(&mut view, env.config.versions.nearest(env.view.protocol));
        if view.doubts_undated_keys() && tables.get(&UndatedDoubtKey)?.is_none() {
            let doubt = AfterCut::UndatedKeys { are_in_doubt: true };
            self.core.proposal.push(Item::RestoredLater(Box::new(doubt)));
            self.has_unapplied_doubt = true;
        }
        // The archive was turned off while this shard was down, so nothing shows that its disks are current.
        let logged = tables.get(&PoliciesKey)?.filter(|it| it.history == view.history);
        if is_unchecked && logged.is_some_and(|it| it.retention.archive) {
            self.core.proposal.push(Item::Keys(KeyStep::NoteLoss));
            self.admission.expiry.note_recovery();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use twinrun_proto::stream::Epoch;
    use twinrun_proto::version::Version;

    use super::*;
    use crate::leader::Suspensions;
    use crate::leader::rig::{Book, keeper_with};
    use crate::out::Out;

    /// Whether the first leader after an upgrade from release 0.6 puts undated keys in doubt.
    fn logs_doubt(edit: impl FnOnce(&mut View)) -> bool {
        let (mut env, mut state) = keeper_with(Book::default());
        let view = Arc::make_mut(&mut env.view);
        view.protocol = Version::RELEASE_0_6;
        edit(view);
        let (tables, out) = (&mut state.tables, &mut Out::new(&env.config, env.view.clone()));
        let mut suspensions = Suspensions::new(tables).unwrap();
        assert!(suspensions.read_portion(&env, tables).unwrap());
        let mut leader =
            Leader::take_office(&env, ShardId(0), 1, Epoch(1), suspensions, tables, out).unwrap();
        leader.log_doubts(&env, false, tables).unwrap();
        let mut items = leader.take_entries().into_iter().flat_map(|(entry, _)| entry.items());
        items.any(|item| {
            matches!(item, Item::RestoredLater(it) if matches!(*it, AfterCut::UndatedKeys { are_in_doubt: true }))
        })
    }

    #[test]
    fn an_upgrade_during_a_restores_pause_puts_undated_keys_in_doubt_with_no_order() {
        assert!(logs_doubt(|view| {
            view.pause_all_services();
            view.services.values_mut().for_each(|policy| policy.paused_by_restore = true);
        }));
        assert!(!logs_doubt(View::pause_all_services), "an ordinary pause is no hold");
        assert!(!logs_doubt(|_| {}));
    }
}
