//! Tells the directory how this keeper is, and runs the balancer where the directory is led.

use std::time::Duration;

use twinrun_proto::view::Change;
use twinrun_proto::{Moment, NodeId, ShardId};

use super::survey::Gathering;
use super::{Asker, Lane};
use crate::directory::{Balancer, Census};
use crate::peer::Peer;
use crate::replica::Replica;

const CENSUS_EVERY: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Balancing {
    pub next_census: Moment,
    report_at: Moment,
    balancer: Option<Balancer>,
}

impl Lane {
    pub(super) fn record_census(&mut self, from: NodeId, census: Census) {
        match &mut self.balancing.balancer {
            Some(balancer) => balancer.record(self.cx.now.moment, from, census),
            None => self.ask_leader(Asker::Keeper(from, 0), ShardId::DIRECTORY, |_, _, _| Ok(())),
        }
    }

    pub(super) fn poll_census(&mut self) {
        let now = self.cx.now.moment;
        self.report_settled_shards();
        if now < self.balancing.next_census {
            return;
        }
        self.balancing.next_census = now.next_multiple_of(CENSUS_EVERY);
        if self.cx.config.lane == 0 {
            self.survey(Gathering::Census(Census { is_fit: true, ..Census::default() }));
        }

        let leads = self.replicas.get(&ShardId::DIRECTORY).is_some_and(|it| it.load().is_some());
        self.balancing.balancer.take_if(|balancer| !leads || balancer.has_lapsed(now));
        if leads {
            let balancer = self.balancing.balancer.get_or_insert_with(|| Balancer::new(now));
            for change in balancer.plan(now, &self.cx.view, self.cx.config.tuning.keeper_dead_after)
            {
                self.change_view(Asker::Nobody, change);
            }
        }
    }

    pub(super) fn add_to_census(&self, census: &mut Census) {
        let Self { cx, replicas, .. } = self;
        let voting = replicas.iter().filter(|(_, replica)| replica.is_voting(cx.now.moment));
        let leads = replicas.iter().filter_map(|(shard, replica)| Some((*shard, replica.load()?)));
        census.is_fit &= cx.may_hold_shards();
        census.voting.extend(voting.map(|(shard, _)| *shard));
        census.leads.extend(leads);
    }

    /// The next move waits for the last to be logged as settled, so this does not wait for a census.
    fn report_settled_shards(&mut self) {
        let Self { cx, replicas, balancing, .. } = self;
        if cx.now.moment < balancing.report_at {
            return;
        }
        // These are repeated until the view shows them, so no answer is awaited.
        for settled in replicas.values().filter_map(Replica::settlement) {
            let change = Box::new(Change::Settle(settled));
            balancing.report_at = cx.now.moment + REPORT_EVERY;
            cx.send_to_leader(ShardId::DIRECTORY, 0, Peer::Change { number: u64::MAX, change });
        }
    }
}
