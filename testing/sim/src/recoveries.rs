//! The simulated operator's `twinrun recover`.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_keeper::recovery::{
    self, CallSearch, Presence, Refusal, ReplicaReport, RollCall, ShardPlan,
};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, LaneAsk, ParkedSend, SendAction, ShardAsk};
use twinrun_proto::atomic::search::SearchId;
use twinrun_proto::commits::Cause;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::view::Change;
use twinrun_proto::{Entity, NodeId, ShardId};

use crate::audit::unfinished;
use crate::lost_commits::UNDONE_SPLIT;
use crate::orders::PATIENCE_OF_A_STEP;
use crate::workload::PATIENT;
use crate::{Cluster, Failure, Host};

const ANSWER_WITHIN: Patience = Patience::insisting(Duration::from_secs(1));

impl Cluster {
    /// Recovers those of these shards that have no leader, and names each keeper that is down as gone.
    /// If it is told to recover others first, it does so.
    pub fn recover_shards(&mut self, shards: &[ShardId]) -> Result<(), Refusal> {
        let mut down = self.keepers();
        down.retain(|keeper| !self.world.process(*keeper).is_alive());
        let mut plan = self.plan_recovery(shards, &down);
        if let Err(Refusal::UnknownHeir { heir, .. }) = plan {
            let first = self.plan_recovery(&[ShardId::DIRECTORY, heir], &down)?;
            self.order_recovery(&first);
            self.run_until(PATIENCE_OF_A_STEP, |it| {
                it.views().all(|it| it.started_shards() > heir.0)
            });
            plan = self.plan_recovery(shards, &down);
        }
        let plan = plan?;
        self.order_recovery(&plan);
        Ok(())
    }

    pub fn recover_all(&mut self) -> Result<(), Refusal> {
        self.recover_shards(&Vec::from_iter(self.newest_view().placement.keys().copied()))
    }

    pub fn plan_recovery(
        &mut self,
        shards: &[ShardId],
        gone: &[Host],
    ) -> Result<recovery::Plan, Refusal> {
        let names = |hosts: &[Host]| hosts.iter().map(|it| self.name(*it).clone()).collect();
        let (registered, gone) = (names(&self.keepers()), names(gone));
        let mut roll = RollCall { registered, gone, ..RollCall::default() };
        let keepers: Vec<_> = roll.registered.iter().map(|name| NodeId::of(name)).collect();
        let asks: Vec<_> = keepers.iter().map(|it| question((*it, LaneAsk::RollCall))).collect();
        for (keeper, answer) in keepers.into_iter().zip(self.ask(ANSWER_WITHIN, asks)) {
            if let Ok(Answer::Admin(answer)) = answer {
                roll.present.extend(Presence::from_answer(*answer).map(|it| (keeper, it)));
            }
        }
        let plan = recovery::Plan::new(&roll, |shard| shards.contains(&shard))?;
        self.note_undone_splits(&roll, &plan);
        Ok(plan)
    }

    /// The disks and the faults show this, so the audit need not take the salvage's word for it.
    fn note_undone_splits(&mut self, roll: &RollCall, plan: &recovery::Plan) {
        let owned = |replica: &ReplicaReport| replica.layout.as_ref()?.owned;
        for ShardPlan { source, order, .. } in &plan.shards {
            // A leader that is cut off may release the slots by itself, and still lacks the agreed release.
            let replica = (order.shard, self.world.network.hosts[source]);
            let agreed = self.record.cut_off_replicas.get(&replica).copied();
            let Some(regained) = agreed.or(owned(&roll.present[source].replicas[&order.shard]))
            else {
                continue;
            };
            for (child, replica) in roll.present.values().flat_map(|it| &it.replicas) {
                let overlaps =
                    |it: SlotRange| it.root == regained.root && regained.has_offset(it.first);
                if *child > order.shard && owned(replica).is_some_and(overlaps) {
                    self.record.undone_splits.insert([order.shard, *child]);
                }
            }
        }
    }

    pub(crate) fn has_undone_split(&self, shard: ShardId) -> bool {
        self.record.undone_splits.iter().any(|[parent, _]| *parent == shard)
    }

    /// Whether this line is about a split that a recovery has undone, and its child has kept the entity.
    pub(crate) fn is_kept_under(&self, line: &ParkedSend, entity: &Entity) -> bool {
        let is_child = |it| self.record.undone_splits.contains(&[line.id.stream.to, it]);
        line.reason.contains(UNDONE_SPLIT) && self.owners_of(entity).any(is_child)
    }

    /// Its shard, and then that one's ancestors.
    pub(crate) fn owners_of(&self, entity: &Entity) -> impl Iterator<Item = ShardId> {
        let view = self.newest_view();
        std::iter::successors(Some(view.shard_of(entity)), move |shard| {
            view.slots.origin_of(*shard).map(|(parent, _)| parent)
        })
    }

    /// Ends a recovery, once every shard serves, and lets undated keys and payouts go with no look at the bank's records.
    pub fn search_for_half_done_calls(&mut self) -> Result<(), Failure> {
        if self.record.shards_to_search.is_some() {
            self.hold_and_search()?;
            self.accept_undated_keys();
            self.resume_after_hold();
        }
        Ok(())
    }

    /// The last steps of `twinrun recover`.
    pub fn hold_and_search(&mut self) -> Result<(), Failure> {
        if let Some(shards) = self.record.shards_to_search {
            let id = SearchId(self.world.now.0);
            let search = async { CallSearch::new(&mut *self, id, shards).run().await };
            let Poll::Ready(found) = pin!(search).poll(&mut Context::from_waker(Waker::noop()))
            else {
                unreachable!("the simulator's questions return with their answers");
            };
            found.map_err(|why| unfinished(why, "the search for half-done calls does not end"))?;
            self.record.shards_to_search = None;
        }
        Ok(())
    }

    pub fn order_recovery(&mut self, plan: &recovery::Plan) {
        let shards = (!plan.shards.is_empty()).then_some(plan.begun_shards);
        self.record.shards_to_search = shards.or(self.record.shards_to_search);
        self.record.may_doubt_keys |= shards.is_some();
        if shards.is_some() {
            self.record.purses.note_loss();
        }
        let revoking = plan.shards.iter().filter(|it| it.order.lacks_majority);
        self.record.revoking_shards.extend(revoking.map(|it| it.order.shard));
        plan.asks().for_each(|ask| _ = self.ask(ANSWER_WITHIN, [question(ask)]));
    }

    /// A call that was delegated at a loss is listed once its host has failed to commit it, which can be
    /// after the operator's other work. The line excuses nothing, and its key must have expired.
    pub(crate) fn discard_lost_delegations(&mut self) -> Result<(), Failure> {
        if !self.record.may_doubt_keys {
            return Ok(());
        }
        for line in self.parked_sends().into_iter().flatten() {
            let send =
                line.send.as_ref().filter(|_| line.reason.contains("a shard that it needed"));
            let Some(PendingSend { from, cause: Some(cause), .. }) = send else { continue };
            let (entity, key) = (from.clone(), Cause::parse(cause, "").idempotency_key.into());
            match self.ask(PATIENT, [Question::Recall { entity, key, reach: None }]).remove(0) {
                Err(Error::KeyExpired) => _ = self.intervene(line.id, SendAction::Discard),
                other => {
                    return Err(unfinished((line, other), "a lost call's key has not expired"));
                }
            }
        }
        Ok(())
    }
}

impl recovery::Leaders for &mut Cluster {
    async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
        self.ask_past(shard, ask).ok_or_else(|| "no answer".into())
    }

    async fn note_loss(&mut self) -> Result<(), String> {
        self.order(Change::NoteLoss);
        let is_logged = self.run_until(PATIENCE_OF_A_STEP, |it| it.is_confirmed("loss"));
        is_logged.then_some(()).ok_or_else(|| "some shard does not log the hold".into())
    }

    async fn sleep(&mut self, time: Duration) {
        self.run_for(time);
    }
}

fn question((keeper, ask): (NodeId, LaneAsk)) -> Question {
    Question::Admin(Destination::Keeper(keeper), Box::new(AdminAsk::Lane(ask)))
}
