//! Finds a time that two machines bear out. Workers are asked all along, and keepers while those fail to.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::time::{ClockReading, WitnessedTime};
use twinrun_proto::{Moment, NodeId, ShardId};

use super::Lane;
use crate::peer::Peer;

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct KeepersClocks {
    /// Each keeper's last reading, this one's too, and when it arrived.
    readings: BTreeMap<NodeId, (ClockReading, Moment)>,
    ask_at: Moment,
}

impl Lane {
    pub(super) fn read_clocks(&mut self) {
        let Self { env, scheduler, keepers_clocks, .. } = self;
        env.witnessed = scheduler.witnessed_time(env.now);
        if env.witnessed.is_none() {
            let readings = keepers_clocks.readings.values().copied();
            env.keepers_time = WitnessedTime::among(readings, env.now).map(|time| time.at);
        }
        env.clock_is_wrong = scheduler.clock_is_wrong();
        env.reaches_no_crew = scheduler.is_cut_off();
    }

    pub(super) fn poll_clocks(&mut self) {
        let Self { env, out, keepers_clocks, replicas, .. } = self;
        if env.witnessed.is_none()
            && env.now.moment >= keepers_clocks.ask_at
            && let Some(shard) = replicas.keys().next()
        {
            out.broadcast(&Peer::AskClock(*shard));
            keepers_clocks.ask_at = env.now.moment + ASK_EVERY;
        }
    }

    pub(super) fn tell_clock(&mut self, to: NodeId, shard: ShardId) {
        let Self { env, out, .. } = self;
        if let Some(own) = env.view.nodes.get(&env.config.node) {
            out.send(to, Peer::Clock(shard, ClockReading::new(own.machine_id(), env.now.wall)));
        }
    }

    pub(super) fn note_clock(&mut self, from: NodeId, reading: ClockReading) {
        if reading.is_intact() {
            self.keepers_clocks.readings.insert(from, (reading, self.env.now.moment));
            self.read_clocks();
        }
    }
}
