//! Tells the directory how this keeper is, and runs the steward where the directory is led.

use std::time::Duration;

use twinrun_proto::{Moment, NodeId, ShardId};

use super::survey::Gathering;
use super::{Asker, Lane};
use crate::directory::{Census, Steward};
use crate::peer::Peer;
use crate::replica::Replica;

const CENSUS_EVERY: Duration = Duration::from_secs(1);
const ANSWER_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Stewardship {
    pub next_census: Moment,
    answer_at: Moment,
    steward: Option<Steward>,
}

impl Lane {
    pub(super) fn record_census(&mut self, from: NodeId, census: Census) {
        match &mut self.stewardship.steward {
            Some(steward) => steward.record(self.cx.now.moment, from, census),
            None => self.ask_leader(Asker::Keeper(from, 0), ShardId::DIRECTORY, |_, _, _| Ok(())),
        }
    }

    pub(super) fn poll_census(&mut self) {
        let now = self.cx.now.moment;
        self.answer_orders_to_vacate();
        if now < self.stewardship.next_census {
            return;
        }
        self.stewardship.next_census = now.next_multiple_of(CENSUS_EVERY);
        if self.cx.config.lane == 0 {
            self.survey(Gathering::Census(Census { is_fit: true, ..Census::default() }));
        }

        let leads = self.replicas.get(&ShardId::DIRECTORY).is_some_and(|it| it.load().is_some());
        self.stewardship.steward.take_if(|steward| !leads || steward.has_lapsed(now));
        if leads {
            let steward = self.stewardship.steward.get_or_insert_with(|| Steward::new(now));
            for change in steward.plan(now, &self.cx.view, self.cx.config.tuning.keeper_dead_after)
            {
                self.change_view(Asker::Nobody, change);
            }
        }
    }

    pub(super) fn add_to_census(&self, census: &mut Census) {
        let Self { cx, replicas, .. } = self;
        let members = replicas.iter().filter(|(_, replica)| replica.is_member());
        let prepared = replicas.iter().filter(|(_, replica)| replica.is_prepared(cx.now.moment));
        let leads = replicas.iter().filter_map(|(shard, replica)| Some((*shard, replica.load()?)));
        census.prepared.extend(prepared.map(|(shard, _)| *shard));
        census.is_fit &= cx.may_hold_shards();
        census.members.extend(members.map(|(shard, _)| (*shard, cx.view.placement[shard].epoch())));
        census.leads.extend(leads);
    }

    /// A shard has no spare until its holder's resignation is logged, so that goes out at once.
    fn answer_orders_to_vacate(&mut self) {
        let Self { cx, replicas, stewardship, .. } = self;
        if cx.now.moment < stewardship.answer_at {
            return;
        }
        // These are repeated until the view shows them, so no answer is awaited.
        for change in replicas.values().filter_map(Replica::answer_to_vacate).map(Box::new) {
            stewardship.answer_at = cx.now.moment + ANSWER_EVERY;
            cx.send_to_leader(ShardId::DIRECTORY, 0, Peer::Change { number: u64::MAX, change });
        }
    }
}
