//! Finds a time that two machines bear out. Workers are asked all along, and keepers while those fail to.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::time::{ClockReading, WitnessedTime};
use twinrun_proto::{Moment, NodeId, Now, ShardId, Timestamp};

use super::Lane;
use crate::peer::Peer;

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct KeepersClocks {
    /// This keeper's is among them.
    clocks: BTreeMap<NodeId, Clock>,
    ask_at: Moment,
}

struct Clock {
    last: ClockReading,
    arrived: Moment,
    /// It has run with no jump from the first of these until the second, which may be no time at all.
    steady_since: Moment,
    asked: Moment,
}

impl KeepersClocks {
    fn note(&mut self, keeper: NodeId, last: ClockReading, asked: Moment, arrived: Moment) {
        let is_steady = |it: &&Clock| (it.last.wall + (arrived - it.arrived)).is_near(last.wall);
        let before = self.clocks.get(&keeper).filter(is_steady);
        let steady_since = before.map_or(arrived, |it| it.steady_since);
        self.clocks.insert(keeper, Clock { last, arrived, steady_since, asked });
    }

    /// Two clocks must have agreed at one moment. Otherwise the last reading of one that has since been
    /// put right would bear out the next that goes wrong.
    fn agreed(&self, now: Now) -> Option<Timestamp> {
        let agreed_at = |moment: Moment| {
            let clocks = self.clocks.values();
            let steady = clocks.filter(move |it| (it.steady_since..=it.asked).contains(&moment));
            WitnessedTime::among(steady.map(|it| (it.last, it.arrived)), now)
        };
        self.clocks.values().find_map(|it| agreed_at(it.steady_since)).map(|time| time.at)
    }
}

impl Lane {
    pub(super) fn read_clocks(&mut self) {
        let Self { env, scheduler, keepers_clocks, .. } = self;
        env.witnessed = scheduler.witnessed_time(env.now);
        if env.witnessed.is_none() {
            env.keepers_time = keepers_clocks.agreed(env.now);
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
            out.broadcast(&Peer::AskClock(*shard, env.now.moment));
            keepers_clocks.ask_at = env.now.moment + ASK_EVERY;
        }
    }

    pub(super) fn tell_clock(&mut self, to: NodeId, shard: ShardId, asked: Moment) {
        let Self { env, out, .. } = self;
        if let Some(own) = env.view.nodes.get(&env.config.node) {
            let reading = ClockReading::new(own.machine_id(), env.now.wall);
            out.send(to, Peer::Clock { shard, reading, asked });
        }
    }

    pub(super) fn note_clock(&mut self, from: NodeId, reading: ClockReading, asked: Moment) {
        if reading.is_intact() {
            self.keepers_clocks.note(from, reading, asked, self.env.now.moment);
            self.read_clocks();
        }
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::MachineId;

    use super::*;

    const MONTH: Duration = Duration::from_secs(30 * 86_400);

    /// This keeper's answer to the question of this round comes at once.
    fn answer(clocks: &mut KeepersClocks, round: u32, keeper: u32, skew: Duration) -> Now {
        let asked = Moment(0) + round * ASK_EVERY;
        let now = Now { moment: Moment(asked.0 + 1), wall: Timestamp(asked.0) + skew };
        clocks.note(
            NodeId(keeper),
            ClockReading::new(MachineId(keeper), now.wall),
            asked,
            now.moment,
        );
        now
    }

    #[test]
    fn a_clock_that_has_been_put_right_does_not_bear_out_the_next_wrong_one() {
        let mut clocks = KeepersClocks::default();
        for round in 0..2 {
            answer(&mut clocks, round, 0, MONTH);
            answer(&mut clocks, round, 1, Duration::ZERO);
            answer(&mut clocks, round, 2, Duration::ZERO);
        }
        // The first keeper is slow to answer with its corrected clock.
        for round in 2..6 {
            let now = answer(&mut clocks, round, 1, MONTH);
            assert_eq!(clocks.agreed(now), None);
        }
        answer(&mut clocks, 6, 0, Duration::ZERO);
        answer(&mut clocks, 7, 0, Duration::ZERO);
        let right = answer(&mut clocks, 7, 2, Duration::ZERO);
        assert_eq!(clocks.agreed(Now { wall: right.wall + MONTH, ..right }), Some(right.wall));
    }
}
