//! A lane's part in an operator's forced recovery.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use twinrun_proto::admin::{AdminAnswer, RecoveryOrder};
use twinrun_proto::proof::Statement;
use twinrun_proto::view::View;
use twinrun_proto::{Sealed, ShardId, TokenId};

use super::Lane;
use crate::recovery::Presence;
use crate::view_trust::ViewTrust;

impl Lane {
    pub(super) fn answer_roll_call(&mut self) -> AdminAnswer {
        let (now, view) = (self.env.now.moment, self.env.view.clone());
        let replicas = self.replicas.iter_mut().map(|(shard, it)| (*shard, it.report(now)));
        Presence { view, replicas: replicas.collect() }.into_answer()
    }

    /// While the directory is down, nothing else corrects the view of a keeper that missed a move. It
    /// would not know the shard's new holder, which may have the only log.
    pub(super) fn take_planned_view(&mut self, view: Sealed<Arc<View>>) -> AdminAnswer {
        if let Some(view) = view.open().filter(|view| view.version > self.env.view.version) {
            let seal = view.seal();
            self.adopt_view(view, seal, ViewTrust::Corroborated);
        }
        AdminAnswer::Done
    }

    pub(super) fn empty_replica(&mut self, shard: ShardId) -> AdminAnswer {
        let Self { env, local, replicas, .. } = self;
        let Entry::Occupied(held) = replicas.entry(shard) else { return AdminAnswer::Done };
        if !held.get().may_be_emptied(env.now.moment) {
            return AdminAnswer::Refused(format!("shard {shard} has changed since the roll call"));
        }
        let emptied = held.remove().emptied(env, local);
        replicas.insert(shard, emptied);
        self.follow_placements();
        AdminAnswer::Done
    }

    pub(super) fn take_recovery_order(
        &mut self,
        order: RecoveryOrder,
        token: Option<TokenId>,
    ) -> AdminAnswer {
        let (now, shard) = (self.env.now.moment, order.shard);
        match self.replicas.get_mut(&shard).map(|it| it.force_recovery(now, order, token)) {
            Some(Ok(())) => AdminAnswer::Done,
            Some(Err(why)) => AdminAnswer::Refused(why),
            None => AdminAnswer::NotFound(format!("this keeper does not hold shard {shard}")),
        }
    }
}
