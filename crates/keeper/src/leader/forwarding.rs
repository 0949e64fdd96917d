//! Has a follower pass on what an entry gives rise to, which saves half a round trip each time.
//!
//! The second verdict on an entry is made on a follower, and need not come back here before it is
//! used. So once the entry is on its own disk, the leader sends one follower its verdicts, each with
//! an *errand*: a reply for a client, or an offer for another shard. A reply that waits for a single
//! send travels with that offer, and the receiver's follower gives it to the client.
//!
//! The leader stays answerable. It acts on a proven entry when the follower has said which errands it
//! ran, or has taken too long to, and does the rest itself. Anything may therefore be sent twice.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::proof::{Concluded, End, Proven, Receipt};
use twinrun_proto::request::Request;
use twinrun_proto::{InvocationId, Moment, NodeId};

use super::Leader;
use super::replies::{damage, sends_of};
use crate::lane::{Asker, Caller, Context};
use crate::machine::rows::SendKey;
use crate::machine::{Applied, Said};
use crate::peer::{EntryVerdicts, Errand, Forward, Vouched};
use crate::replica::Proofs;

/// A larger body or result is not worth sending twice.
const ERRAND_BYTES: usize = 1024;
const ERRANDS: usize = 1024;
/// The bounds on the wait for a follower after the proof. It is otherwise half as long as that took,
/// as by then the follower has lost what it could have saved.
const PATIENCE: (Duration, Duration) = (Duration::from_micros(500), Duration::from_millis(5));

#[derive(Default)]
pub struct Forwarding {
    /// It is kept until it is late.
    follower: Option<NodeId>,
    /// In the order of the log, like `proven`.
    asked: VecDeque<Asked>,
    /// Entries that wait for the follower's word on them, or on an earlier one.
    proven: VecDeque<Proofs>,
}

struct Asked {
    index: u64,
    follower: NodeId,
    since: Moment,
    /// Set by the proof.
    patience_ends: Moment,
    is_answered: bool,
    sequel: Sequel,
}

/// What the leader must know when it acts on an entry.
#[derive(Default)]
pub struct Sequel {
    /// The places, among the things said, of those that the follower passes on. Sorted.
    forwarded: Vec<u32>,
    /// These came before the leader had acted on the sends of this entry, or of an earlier one.
    pub receipts: Vec<(Proven<Receipt>, Option<Caller>)>,
    /// They have asked the leader to catch up.
    pub askers: Vec<Asker>,
}

impl Sequel {
    pub fn is_forwarded(&self, at: usize) -> bool {
        self.forwarded.binary_search(&(at as u32)).is_ok()
    }
}

impl Forwarding {
    pub fn handle_answer(&mut self, from: NodeId, index: u64, undone: &[u32]) {
        let is_it = |asked: &&mut Asked| (asked.index, asked.follower) == (index, from);
        let Some(asked) = self.asked.iter_mut().find(is_it) else { return };
        asked.is_answered = true;
        if !undone.is_empty() {
            tracing::debug!("a follower hands errands back");
            asked.sequel.forwarded.retain(|at| undone.binary_search(at).is_err());
        }
    }

    /// Offers may have gone to the old one.
    pub fn handle_new_leader(&mut self) {
        self.asked.iter_mut().for_each(|asked| asked.sequel.forwarded.clear());
    }

    /// Keeps a receipt for an unknown send, if that may be one which a follower has offered.
    pub fn keep_receipt(&mut self, receipt: Proven<Receipt>, answered: Option<Caller>) {
        if let Some(latest) = self.asked.back_mut() {
            tracing::debug!("a receipt is kept for a send that may be forwarded");
            latest.sequel.receipts.push((receipt, answered));
        }
    }

    /// Returns false if the leader has acted on every entry that it had forwarded.
    pub fn keep_asker(&mut self, asker: Asker) -> bool {
        self.asked.back_mut().map(|latest| latest.sequel.askers.push(asker)).is_some()
    }

    pub fn push(&mut self, now: Moment, proofs: Proofs) {
        self.follower.get_or_insert(proofs.follower);
        if let Ok(at) = self.asked.binary_search_by_key(&proofs.index, |asked| asked.index) {
            let asked = &mut self.asked[at];
            asked.patience_ends = now + ((now - asked.since) / 2).clamp(PATIENCE.0, PATIENCE.1);
        }
        self.proven.push_back(proofs);
    }

    /// The next proven entry, if it is time to act on it.
    pub fn pop(&mut self, now: Moment) -> Option<(Proofs, Sequel)> {
        if self.next_wake() > now {
            return None;
        }
        let proofs = self.proven.pop_front()?;
        let Some(mut asked) = self.asked.pop_front_if(|asked| asked.index == proofs.index) else {
            return Some((proofs, Sequel::default()));
        };
        if !asked.is_answered {
            match asked.follower == proofs.follower {
                true => tracing::debug!("a follower is late with its errands"),
                false => tracing::debug!("errands go to the other follower"),
            }
            asked.sequel.forwarded.clear();
            self.follower = Some(proofs.follower);
        }
        Some((proofs, asked.sequel))
    }

    pub fn next_wake(&self) -> Moment {
        let Some(next) = self.proven.front() else { return Moment::NEVER };
        let awaited = self.asked.front().filter(|it| it.index == next.index && !it.is_answered);
        awaited.map_or(Moment::default(), |asked| asked.patience_ends)
    }
}

impl Leader {
    /// Takes this replica's verdicts on an entry that is not yet proven, and gives whom to ask what.
    pub fn delegate(
        &mut self,
        cx: &mut Context,
        applied: &Applied,
        verdicts: &EntryVerdicts,
    ) -> Option<(NodeId, Forward)> {
        let follower = self.forwarding.follower?;
        let errands = self.errands(cx, applied, verdicts);
        if errands.is_empty() {
            return None;
        }
        let Applied { index, term, .. } = *applied;
        self.forwarding.asked.push_back(Asked {
            index,
            follower,
            since: cx.now.moment,
            patience_ends: Moment::NEVER,
            is_answered: false,
            sequel: Sequel {
                forwarded: errands.iter().map(Errand::at).collect(),
                ..Sequel::default()
            },
        });
        Some((follower, Forward { term, index, digest: verdicts.digest, errands }))
    }

    fn errands(&self, cx: &mut Context, applied: &Applied, own: &EntryVerdicts) -> Vec<Errand> {
        let mut errands = Vec::new();
        for ((at, said), &verdict) in (0..).zip(&applied.said).zip(&own.on_said) {
            match said {
                _ if errands.len() == ERRANDS => break,
                Said::Send(request) => {
                    if let Some(leader) = self.receiver_of(cx, request) {
                        let request = Vouched { at, verdict, statement: request.clone() };
                        errands.push(Errand::Offer { leader, request, awaited_by: None });
                    }
                }
                Said::Concluded(concluded) => {
                    let Some((caller, statement)) = self.reply_to(cx, concluded) else { continue };
                    let reply = Vouched { at, verdict, statement };
                    // A turn's sends are said just before its conclusion.
                    match errands.last_mut() {
                        _ if sends_of(concluded).next().is_none() => {
                            errands.push(Errand::Reply(caller, reply));
                        }
                        Some(Errand::Offer { request, awaited_by, .. })
                            if sends_of(concluded).eq([SendKey::of(&request.statement)]) =>
                        {
                            *awaited_by = Some((caller, reply));
                        }
                        _ => {}
                    }
                }
                Said::Receipt(receipt) if receipt.declined.is_none() => {
                    let id =
                        InvocationId::of_send(receipt.from, self.proposal.shard, receipt.position);
                    if let Some(owed) = self.queues.open.get(&id).and_then(|it| it.owed.as_deref())
                    {
                        let receipt = Vouched { at, verdict, statement: receipt.clone() };
                        errands.push(Errand::Finish(receipt, owed.clone()));
                    }
                }
                _ => {}
            }
        }
        errands
    }

    fn receiver_of(&self, cx: &Context, request: &Request) -> Option<NodeId> {
        let to = SendKey::of(request).to;
        let is_fit = request.body.len() <= ERRAND_BYTES && self.courier.may_forward(cx, to);
        Some(cx.leaders.get(&to).filter(|_| is_fit)?.leader)
    }

    /// The first caller of an invocation, and what to tell it.
    fn reply_to(&self, cx: &Context, concluded: &Concluded) -> Option<(Caller, Concluded)> {
        let is_small = match &concluded.conclusion.end {
            End::Committed { result, sends, .. } => {
                result.len() <= ERRAND_BYTES && sends.len() <= 1
            }
            _ => concluded.conclusion.orphans.is_empty(),
        };
        let invocation = self.queues.open.get(&concluded.id).filter(|_| is_small)?;
        let caller = cx.callers.name(invocation.askers.first()?.0)?;
        let mut statement = concluded.clone();
        damage(cx, &mut statement, Some(&invocation.request.subject.entity));
        Some((caller, statement))
    }
}
