//! A follower's side of forwarding: it completes proofs, and passes them straight on.
//!
//! # Why this is safe
//!
//! A proof is two replicas' verdicts, wherever they are put together. The leader sends its own once
//! the entry is on its disk. This replica adds one only to an entry that it has voiced, which is to say
//! applied and synced in the entry's own term, and only if it reached the leader's digest. So the
//! leader could have made the very same proof half a round trip later.

use std::collections::VecDeque;

use twinrun_proto::client::Sends;
use twinrun_proto::proof::{Concluded, Place, Proof, Proven, Statement, Verdict};
use twinrun_proto::{NodeId, Seal};

use super::seats::Seats;
use crate::lane::{Caller, Context};
use crate::leader::{answer, sends_of};
use crate::machine::rows::SendKey;
use crate::machine::{Applied, Machine};
use crate::peer::{Errand, Forward, Owed, Peer, ReplicaMessage, Vouched};

/// With so many waiting for this replica's disk, the leader has stopped waiting for it.
const WAITING: usize = 256;

/// Is replaced at each new term.
#[derive(Default)]
pub struct Forwarder {
    /// Each with the seat of its leader.
    waiting: VecDeque<(usize, Forward)>,
}

/// An entry on which this replica agrees with its leader.
struct Agreed<'a> {
    place: Place,
    leader: NodeId,
    follower: NodeId,
    applied: &'a Applied,
}

impl Forwarder {
    pub fn push(&mut self, leader: usize, forward: Forward) {
        if self.waiting.len() < WAITING {
            self.waiting.push_back((leader, forward));
        }
    }

    /// Runs the errands of the entries up to `voiced`, and says which it could not.
    pub fn poll(&mut self, cx: &mut Context, seats: &mut Seats, machine: &Machine, voiced: u64) {
        while let Some((seat, forward)) = self.waiting.pop_front_if(|(_, it)| it.index <= voiced) {
            let Forward { term, index, digest, errands } = forward;
            let place = Place { shard: seats.shard, term, index };
            let (leader, follower) = (seats.node(seat), seats.node(seats.mine));
            let is_agreed =
                |it: &&Applied| (it.index, it.term, it.digest()) == (index, term, digest);
            let at = machine.pending.partition_point(|applied| applied.index < index);
            let applied = machine.pending.get(at).filter(is_agreed);
            let agreed = applied.map(|applied| Agreed { place, leader, follower, applied });
            let fails = |errand: Errand| {
                let at = errand.at();
                agreed.as_ref().and_then(|agreed| agreed.run(cx, errand)).is_none().then_some(at)
            };
            let undone = errands.into_iter().filter_map(fails).collect();
            seats.send(seat, ReplicaMessage::Forwarded { term, index, undone });
        }
    }
}

impl Agreed<'_> {
    fn run(&self, cx: &mut Context, errand: Errand) -> Option<()> {
        match errand {
            Errand::Reply(caller, concluded) => reply(cx, self.owed(caller, concluded)?),
            Errand::Offer { leader, request, awaited_by } => {
                let warrant = self.prove(&request, Statement::seal(&request.statement.subject))?;
                let owed = match awaited_by {
                    Some((caller, concluded)) => Some(Box::new(self.owed(caller, concluded)?)),
                    None => None,
                };
                let (to, request) = (SendKey::of(&request.statement).to, request.statement);
                cx.send_to_shard(leader, to, Peer::ForwardedOffer { request, warrant, owed });
                Some(())
            }
            Errand::Finish(receipt, owed) => {
                self.prove(&receipt, receipt.statement.seal())?;
                let (receipt, outcome) = (receipt.statement, &owed.outcome);
                let received = SendKey { to: self.place.shard, position: receipt.position };
                let is_delivered = receipt.declined.is_none()
                    && outcome.is_valid(receipt.from)
                    && sends_of(&outcome.statement).eq([received]);
                reply(cx, is_delivered.then_some(owed)?)
            }
        }
    }

    fn owed(&self, caller: Caller, concluded: Vouched<Concluded>) -> Option<Owed> {
        let proof = self.prove(&concluded, concluded.statement.seal())?;
        Some(Owed { caller, outcome: Proven { statement: concluded.statement, proof } })
    }

    /// `None` unless the statement with this seal is what both replicas made of the entry.
    fn prove<S>(&self, vouched: &Vouched<S>, seal: Seal) -> Option<Proof> {
        let own = *self.applied.seals.get(vouched.at as usize)?;
        let leaders = Verdict { keeper: self.leader, seal: vouched.verdict };
        let verdicts = [leaders, Verdict::new(self.follower, self.place, own)];
        Some(Proof { place: self.place, verdicts }).filter(|it| it.proves(self.place.shard, seal))
    }
}

fn reply(cx: &mut Context, Owed { caller, outcome }: Owed) -> Option<()> {
    let asker = cx.callers.find(caller)?;
    answer(cx, asker, outcome, Sends::Committed, None);
    Some(())
}
