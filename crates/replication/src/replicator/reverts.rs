//! Notices a replica whose machine was reverted to a snapshot that has its memory.
//!
//! Such a replica has its old incarnation, and has forgotten what it has since promised. Its monotonic
//! clock and its count of packets have gone back too. So each packet states the sender's [`Age`], and
//! the least that the receiver's can be by now. A receiver that is younger gives up its vote before it
//! reads the packet. A delay on the way only makes that bound lower, so it raises no false alarm.
//!
//! The reverted replica may speak first. So after a silence or a broken link, a peer whose packets
//! seem to be late is not heard until it has passed the check again.
//!
//! A hypervisor that puts the clock forward hides the revert from a peer that has heard no later packet.
//! The replica's thread then seems to have stood still, so its host makes it give up its vote after a
//! [long standstill](crate::timing::STANDSTILL_ALLOWED) too.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::{Incarnation, Moment, NodeId};

use crate::message::{Age, Ages};
use crate::timing::{CLOCK_DRIFT_ONE_IN, LOST_TIME_ALLOWED, PASS_ON_AGES_EVERY};

/// What to do about a packet.
#[derive(Debug, PartialEq, Eq)]
pub enum Screening {
    Admit,
    Drop,
    /// This replica may have forgotten something, and must go on as another.
    Reincarnate,
}

#[derive(Default)]
pub struct RevertWatch {
    packets_sent: u64,
    /// Each peer's processes, with the one that was heard last at the end.
    heard: Vec<Heard>,
    pass_on_at: BTreeMap<NodeId, Moment>,
    /// The peers whose packets were dropped, and that have been sent nothing since.
    unanswered: BTreeSet<NodeId>,
}

struct Heard {
    node: NodeId,
    /// Of its last packet that was admitted, and when that came.
    age: Age,
    at: Moment,
    /// Its clock in the last packet, admitted or not.
    latest_clock: Moment,
    /// `age` came by a link that has not broken since.
    is_linked: bool,
    doubted_since: Option<Moment>,
}

impl Heard {
    fn new(node: NodeId, age: Age, at: Moment) -> Self {
        Self { node, age, at, latest_clock: age.clock, is_linked: true, doubted_since: None }
    }

    fn was_away(&self, now: Moment) -> bool {
        !self.is_linked || now - self.at > LOST_TIME_ALLOWED
    }

    fn least_age(&self, now: Moment) -> Age {
        let passed = now - self.at;
        let allowance = LOST_TIME_ALLOWED + passed / CLOCK_DRIFT_ONE_IN;
        let clock = (self.age.clock + passed).0.saturating_sub(allowance.as_micros() as u64);
        Age { clock: Moment(clock), ..self.age }
    }
}

impl RevertWatch {
    /// What goes with a packet that is about to be sent.
    pub fn ages_for(&mut self, now: Moment, me: Incarnation, to: NodeId) -> Ages {
        self.packets_sent += 1;
        self.unanswered.remove(&to);
        let (due, mut others) = (self.pass_on_at.entry(to).or_default(), Vec::new());
        if now >= *due {
            *due = now + PASS_ON_AGES_EVERY;
            let recent = self.heard.iter().filter(|it| it.node != to && !it.was_away(now));
            others.extend(
                recent.map(|it| (it.node, Age { clock: it.age.clock + (now - it.at), ..it.age })),
            );
        }
        Ages {
            sender: Age { incarnation: me, clock: now, packets: self.packets_sent },
            receiver: self.last_heard(to).map(|it| (it.least_age(now), it.latest_clock)),
            others,
        }
    }

    /// A peer that needs a packet, by which to pass the check.
    pub fn next_unanswered(&self) -> Option<NodeId> {
        self.unanswered.first().copied()
    }

    pub fn note_link_lost(&mut self, peer: NodeId) {
        self.heard.iter_mut().filter(|it| it.node == peer).for_each(|it| it.is_linked = false);
    }

    /// An earlier process of the sender's node is remembered for as long as it `is_elector`.
    pub fn screen(
        &mut self,
        (now, me): (Moment, Incarnation),
        (node, Ages { sender, receiver, others }): (NodeId, Ages),
        is_elector: impl Fn(Incarnation) -> bool,
    ) -> Screening {
        let own = receiver.filter(|(least, _)| least.incarnation == me);
        if own.is_some_and(|(least, _)| now < least.clock || self.packets_sent < least.packets) {
            return Screening::Reincarnate;
        }
        let mut fresh = Heard::new(node, sender, now);
        if let Some(known) = self.position(node, sender).map(|at| self.heard.remove(at)) {
            let least = known.least_age(now);
            let is_late = sender.clock < least.clock || sender.packets <= least.packets;
            let has_passed =
                known.doubted_since.zip(own).is_some_and(|(since, (_, echo))| echo >= since);
            if known.was_away(now) && is_late && !has_passed {
                let doubted_since = known.doubted_since.or(Some(now));
                self.heard.push(Heard { latest_clock: sender.clock, doubted_since, ..known });
                self.unanswered.insert(node);
                return Screening::Drop;
            }
            fresh.age.packets = sender.packets.max(least.packets);
        }
        self.heard.retain(|it| it.node != node || is_elector(it.age.incarnation));
        self.heard.push(fresh);
        for (other, age) in others.into_iter().filter(|(_, age)| is_elector(age.incarnation)) {
            // No packet of that peer's was seen, so there is no clock to echo.
            let hearsay =
                Heard { is_linked: false, latest_clock: Moment(0), ..Heard::new(other, age, now) };
            match self.position(other, age).map(|at| &mut self.heard[at]) {
                None => self.heard.push(hearsay),
                Some(known) if known.was_away(now) && known.age.packets < age.packets => {
                    (known.age, known.at, known.is_linked) = (age, now, false);
                }
                Some(_) => {}
            }
        }
        Screening::Admit
    }

    fn position(&self, node: NodeId, age: Age) -> Option<usize> {
        self.heard.iter().rposition(|it| it.node == node && it.age.incarnation == age.incarnation)
    }

    fn last_heard(&self, node: NodeId) -> Option<&Heard> {
        self.heard.iter().rfind(|it| it.node == node)
    }
}

#[cfg(test)]
mod tests {
    use super::Screening::{Admit, Drop, Reincarnate};
    use super::*;

    /// Two replicas that have exchanged packets at the tenth second of both their clocks.
    struct Pair([RevertWatch; 2]);

    impl Pair {
        fn new() -> Self {
            let mut pair = Self(Default::default());
            assert_eq!([0, 1].map(|from| pair.pass(from, 10, 10)), [Admit, Admit]);
            pair
        }

        /// Each time is in seconds, by the clock of that end.
        fn pass(&mut self, from: usize, sent: u64, received: u64) -> Screening {
            let [(sender, own), (receiver, other)] =
                [from, 1 - from].map(|it| (NodeId(it as u32), Incarnation(it as u64)));
            let ages = self.0[from].ages_for(Moment(sent * 1_000_000), own, receiver);
            self.0[1 - from].screen((Moment(received * 1_000_000), other), (sender, ages), |_| true)
        }
    }

    #[test]
    fn a_replica_that_has_lost_time_is_not_heard_and_learns_of_it() {
        let mut pair = Pair::new();
        assert_eq!([pair.pass(0, 11, 20), pair.pass(1, 20, 11)], [Drop, Reincarnate]);
    }

    #[test]
    fn a_replica_that_has_forgotten_a_packet_learns_of_it() {
        let mut pair = Pair::new();
        pair.0[0].packets_sent = 0;
        assert_eq!(pair.pass(1, 20, 20), Reincarnate);
    }

    #[test]
    fn a_link_that_has_become_slow_costs_one_round_trip_and_no_vote() {
        let mut pair = Pair::new();
        assert_eq!([pair.pass(0, 11, 16), pair.pass(1, 16, 21)], [Drop, Drop]);
        assert_eq!([pair.pass(0, 21, 26), pair.pass(1, 26, 31)], [Admit, Admit]);
    }
}
