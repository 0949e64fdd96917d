//! Tells the directory how this keeper is, and runs the balancer where the directory is led.

use std::time::Duration;

use twinrun_proto::view::Change;
use twinrun_proto::{Moment, NodeId, ShardId};

use super::Lane;
use super::disk_trend::{Sample, bytes_by_part};
use crate::asker::Asker;
use crate::census::Census;
use crate::directory::{Attendance, Balancer};
use crate::io::Gathering;
use crate::replica::Replica;

const CENSUS_EVERY: Duration = Duration::from_secs(1);
const REPORT_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Balancing {
    pub next_census: Moment,
    report_at: Moment,
    /// While this lane has a replica of the directory.
    attendance: Option<Attendance>,
    balancer: Option<Balancer>,
}

impl Lane {
    pub(super) fn record_census(&mut self, from: NodeId, census: Census) {
        self.balancing.attendance.iter_mut().for_each(|it| it.note(self.env.now.moment, from));
        match &mut self.balancing.balancer {
            Some(balancer) => balancer.record(self.env.now.moment, from, census),
            None => {
                self.ask_leader(Asker::Keeper(from, 0), ShardId::DIRECTORY, |_, _, _, _, _| Ok(()))
            }
        }
    }

    pub(super) fn poll_census(&mut self) {
        let now = self.env.now.moment;
        self.report_settled_shards();
        self.disk_trend.poll(now, || {
            Some(Sample {
                usage: self.local.disk.usage()?,
                parts: bytes_by_part(self.replicas.values()),
            })
        });
        if now < self.balancing.next_census {
            return;
        }
        self.balancing.next_census = now.next_multiple_of(CENSUS_EVERY);
        if self.env.config.lane == 0 {
            self.survey(Gathering::Census(Census { is_fit: true, ..Census::default() }));
        }

        let leads = self.replicas.get(&ShardId::DIRECTORY).is_some_and(|it| it.load().is_some());
        self.balancing.balancer.take_if(|balancer| !leads || balancer.has_lapsed(now));
        if !self.replicas.contains_key(&ShardId::DIRECTORY) {
            self.balancing.attendance = None;
            return;
        }
        let Balancing { attendance, balancer, .. } = &mut self.balancing;
        let attendance = attendance.get_or_insert_with(|| Attendance::new(now));
        if leads {
            let balancer =
                balancer.get_or_insert_with(|| Balancer::new(now).after(attendance.clone()));
            for change in balancer.plan(now, &self.env.view, &self.env.config.tuning) {
                self.change_view(Asker::Nobody, change, None);
            }
        }
    }

    pub(super) fn add_to_census(&self, census: &mut Census) {
        let Self { env, local, replicas, .. } = self;
        let voting = replicas.iter().filter(|(_, replica)| replica.is_voting(env.now.moment));
        let leads = replicas.iter().filter_map(|(shard, replica)| Some((*shard, replica.load()?)));
        census.is_fit &= local.may_hold_shards(env) && local.fitness.could_be_promoted();
        census.voting.extend(voting.map(|(shard, _)| *shard));
        census.leads.extend(leads);
        if env.busy_share.lasting() >= env.config.tuning.split.busy_share {
            let led = replicas.iter().filter(|(_, replica)| replica.is_leader());
            census.strained.extend(led.map(|(shard, replica)| (*shard, replica.best_cut(env))));
        }
        census.room = env.config.router.room();
        census.unreachable.extend(replicas.values().flat_map(Replica::unreachable_newcomers));
        census.disk = census.disk.or_else(|| local.disk.usage());
        census
            .file_bytes
            .extend(replicas.iter().map(|(shard, replica)| (*shard, replica.file_bytes())));
    }

    /// The next move waits for the last to be logged as settled, so this does not wait for a census.
    fn report_settled_shards(&mut self) {
        let Self { env, out, replicas, balancing, .. } = self;
        if env.now.moment < balancing.report_at {
            return;
        }
        // These are repeated until the view shows them, so no answer is awaited.
        for settled in replicas.values().filter_map(Replica::settlement) {
            balancing.report_at = env.now.moment + REPORT_EVERY;
            out.suggest(Change::Settle(settled), 0);
        }
    }
}
