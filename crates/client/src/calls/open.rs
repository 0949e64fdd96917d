//! One call that has no answer yet, and what each reply means for it.

use std::borrow::Cow;
use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAsk, NodeAsk, ShardAsk};
use twinrun_proto::audit::Sender;
use twinrun_proto::bundle::ClientStatement;
use twinrun_proto::client::{AWAITS_ARCHIVE, AWAITS_WORKER, Ask, Call, Reply, Sends};
use twinrun_proto::commits::WATCH_TIME;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::proof::{Concluded, End};
use twinrun_proto::request::Cancellation;
use twinrun_proto::stream::Receipt;
use twinrun_proto::view::View;
use twinrun_proto::{Backoff, Moment, NodeId, Seal, codec};

use super::answer::{Evidence, Source};
use super::{Answer, Destination, Outcome, Patience, Question, verify};
use crate::Error;

const UNANSWERED: &str = "no answer came within the wait";
pub(super) const FAILED_PROOF: &str = "a keeper's reply failed its proof";
/// How long a call waits in silence before it is sent again. Links do not lose single messages and
/// new leaders are announced, so this is a last resort, and long enough not to feed an overload.
pub(super) const SILENCE: Duration = Duration::from_millis(500);
const RESEND: Backoff = Backoff::new(SILENCE, LONGEST_WAIT);
/// The pause after a reply that says to try again.
const RETRY: Backoff = Backoff::new(Duration::from_millis(10), LONGEST_WAIT);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A recall starts nothing, so it gives sends only the time that they take when all is well.
const RECALL_AWAITS_SENDS_FOR: Duration = Duration::from_millis(100);

pub(super) struct Open<T> {
    pub tag: T,
    pub call: Call,
    pub destination: Destination,
    pub deadline: Moment,
    pub insists: bool,
    /// When it is next sent again, or given up.
    pub wake: Option<Moment>,
    /// The link whose reply it waits for.
    pub sent_on: Option<NodeId>,
    pub sent_at: Moment,
    pub tries: u32,
    /// The link of each send of which its keeper has not said that it started nothing.
    live_sends: SmallVec<[NodeId; 2]>,
    /// The latest send's refusal, which is believed once no send is live.
    held_refusal: Option<Box<Error>>,
    /// The commit, while its sends are on their way.
    pending: Option<Outcome>,
    /// Whether the invocation had ended before a keeper got this call.
    is_repeat: bool,
    /// Whether a send is known to have been unfinished at some time during this call. Otherwise an
    /// earlier call may have seen them all commit, and "pending" would take that back.
    is_seen_pending: bool,
    /// The shard and position of each of its sends that no receipt has covered.
    unproven: SmallVec<[(ShardId, u64); 1]>,
    /// They come from other keepers, and so may overtake the commit.
    early_receipts: Vec<Receipt>,
    /// What to tell the caller if the deadline comes first.
    pub obstacle: Cow<'static, str>,
    /// If its answer is to keep its proofs.
    pub evidence: Option<Box<Evidence>>,
}

pub(super) enum Next {
    Finish(Result<Answer, Error>),
    Wait,
    /// Its deadline has come forward.
    WaitLess,
    Retry,
    /// The reply failed its proof.
    Distrust,
}

impl<T> Open<T> {
    pub fn new(
        now: Moment,
        view: &View,
        number: u64,
        nonce: impl FnOnce() -> Seal,
        question: Question,
        patience: Patience,
        tag: T,
    ) -> Self {
        let leader = |entity| Destination::Leader(view.shard_of(entity));
        let (destination, ask) = match question {
            Question::Invoke(request) => (leader(request.entity()), Ask::Invoke(request)),
            Question::Query(query) => {
                let request = query.into_request(nonce());
                (Destination::Leader(view.shard_of(request.entity())), Ask::Invoke(request))
            }
            Question::Read(entity) => (leader(&entity), Ask::Read { entity, nonce: nonce() }),
            Question::ReadAll { first, others } => {
                (leader(&first), Ask::ReadAll { first, others, nonce: nonce() })
            }
            Question::Recall { entity, key, reach } => {
                (leader(&entity), Ask::Recall { entity, key, nonce: nonce(), reach })
            }
            Question::Cancel { entity, key, reach } => {
                (leader(&entity), Ask::Cancel(Cancellation::new(entity, key), reach, nonce()))
            }
            Question::View(destination) => (destination, Ask::Subscribe),
            Question::Admin(destination, ask) => {
                (destination, Ask::admin_from(Sender { token: None, nonce: nonce() }, *ask))
            }
            Question::AdminFor(destination, asked) => {
                let (ask, token) = *asked;
                (destination, Ask::admin_from(Sender { token: Some(token), nonce: nonce() }, ask))
            }
        };
        Self {
            tag,
            is_repeat: !matches!(ask, Ask::Invoke(_)),
            is_seen_pending: false,
            call: Call { number, ask },
            destination,
            deadline: now + patience.wait,
            insists: patience.insists,
            wake: None,
            sent_on: None,
            sent_at: now,
            tries: 0,
            live_sends: SmallVec::new(),
            held_refusal: None,
            pending: None,
            unproven: SmallVec::new(),
            early_receipts: Vec::new(),
            obstacle: UNANSWERED.into(),
            evidence: None,
        }
    }

    /// Where it must go by this view. A split changes that.
    pub fn destination_in(&self, view: &View) -> Destination {
        match &self.call.ask {
            Ask::Invoke(request) => Destination::Leader(view.shard_of(request.entity())),
            Ask::Read { entity, .. }
            | Ask::ReadAll { first: entity, .. }
            | Ask::Cancel(Cancellation { entity, .. }, ..)
            | Ask::Recall { entity, .. } => Destination::Leader(view.shard_of(entity)),
            _ => self.destination,
        }
    }

    /// A fault that arrived twice would be injected twice. Everything else is safe to repeat.
    pub fn may_send(&self) -> bool {
        let Ask::Admin(ask, ..) = &self.call.ask else { return true };
        self.live_sends.is_empty() || !matches!(**ask, AdminAsk::Node(_, NodeAsk::Inject(_)))
    }

    /// Returns how long to wait for a reply.
    pub fn note_send(&mut self, now: Moment, link: NodeId) -> Duration {
        let is_watch = matches!(&self.call.ask,
            Ask::Admin(ask, ..) if matches!(**ask, AdminAsk::Shard(_, ShardAsk::WatchFeed(_))));
        let silence = RESEND.pause(self.tries) + if is_watch { WATCH_TIME } else { Duration::ZERO };
        (self.sent_on, self.sent_at) = (Some(link), now);
        if self.tries == 0 {
            // Whatever kept it from being sent, such as a link that was not up yet, is past.
            self.obstacle = UNANSWERED.into();
        }
        self.tries += 1;
        self.live_sends.push(link);
        self.held_refusal = None;
        silence
    }

    pub fn pause(&self) -> Duration {
        RETRY.pause(self.tries)
    }

    /// Takes a statement that two replicas of its shard vouch for.
    #[inline]
    pub fn judge_statement(
        &mut self,
        now: Moment,
        statement: ClientStatement,
        source: Source,
    ) -> Next {
        if !verify::statement(&self.call.ask, &statement) {
            return self.distrust();
        }
        // The key has expired while this call, which has the proof of its commit, waited for the sends.
        if self.pending.is_some() && matches!(statement, ClientStatement::Expired(_)) {
            return Next::Finish(self.give_up());
        }
        self.evidence.iter_mut().for_each(|it| it.keep_statement(source));
        let answer = match statement {
            ClientStatement::Concluded(Concluded { conclusion, sends, .. }) => {
                return self.conclude(now, Outcome { conclusion, sends });
            }
            ClientStatement::Reading(it) => Answer::State(it.record),
            ClientStatement::Readings(it) => Answer::States(it.states),
            ClientStatement::Barred(_) => Answer::Concluded(Outcome::cancelled()),
            ClientStatement::Unused(_) => Answer::Unused,
            ClientStatement::Underway(_) => Answer::Underway,
            ClientStatement::Expired(_) => return Next::Finish(Err(Error::KeyExpired)),
            ClientStatement::Taken(_) => return Next::Finish(Err(Error::KeyReused)),
            ClientStatement::Listed(it) => match codec::decode(&it.answer) {
                Ok(answer) => Answer::Admin(answer),
                Err(_) => return self.distrust(),
            },
            ClientStatement::Receipt(_) => return self.distrust(),
        };
        Next::Finish(Ok(answer))
    }

    /// Takes every reply whose seal holds. Even a keeper that the call has left knows what became of
    /// the sends that it got.
    pub fn note_reply(&mut self, link: NodeId, reply: &Reply) {
        if has_started_nothing(reply) {
            self.note_started_nothing(link);
        }
    }

    fn note_started_nothing(&mut self, link: NodeId) {
        if let Some(send) = self.live_sends.iter().position(|it| *it == link) {
            self.live_sends.swap_remove(send);
        }
    }

    /// A send that arrives while the refusal of an earlier one is being logged is taken for a repeat,
    /// and then finds its key unused. `None` if the statement is not such an answer.
    #[inline]
    pub fn judge_idle_repeat(&mut self, link: NodeId, statement: &ClientStatement) -> Option<Next> {
        let (ClientStatement::Unused(unused), Ask::Invoke(request)) = (statement, &self.call.ask)
        else {
            return None;
        };
        if unused.id != request.id() {
            return None;
        }
        self.note_started_nothing(link);
        let is_awaited = self.held_refusal.is_some() || !self.live_sends.is_empty();
        Some(if is_awaited { self.judge_held_refusal() } else { Next::Retry })
    }

    /// Takes a reply of the keeper that the call waits for, after [`Self::note_reply`].
    pub fn judge_reply(&mut self, reply: Reply) -> Next {
        use Reply::{AwaitsArchive, AwaitsWorker, Joined, Moving, NotLeader};
        match (reply, &self.call.ask) {
            (Joined, _) => self.judge_held_refusal(),
            (Reply::Repeated | Reply::SendQueued, _) => Next::Wait,
            (Reply::View(view, _), Ask::Subscribe) => Next::Finish(Ok(Answer::View(view))),
            (Reply::Admin(_), ask) if verify::list_of(ask).is_some() => self.distrust(),
            (Reply::Admin(answer), Ask::Admin(..)) => Next::Finish(Ok(Answer::Admin(answer))),
            (Reply::View(..) | Reply::Admin(_), _) => self.distrust(),
            (Reply::Refused { .. }, ask) if cannot_be_refused(ask) => {
                self.retry("the call was damaged on its way")
            }
            // This one is logged while the key is unused, and holds for good, so it speaks for every send.
            (Reply::Refused { why: why @ Refusal::Deleted, message }, _) => {
                self.fail(Error::Refused { why, message })
            }
            (Reply::Refused { why, message }, _) => self.refused(Error::Refused { why, message }),
            (Reply::Forbidden { message }, _) => self.refused(Error::Forbidden(message)),
            (Reply::Overloaded | Reply::Full | Reply::EntityFull, _) => self.overloaded(),
            (Reply::Shed, _) => self.refused(Error::Overloaded),
            (Reply::Unavailable { message }, _) if self.insists => self.retry(message),
            (Reply::Unavailable { message }, _) => self.fail(Error::Unavailable(message)),
            (Reply::Garbled, _) => self.retry("the request was damaged on its way"),
            (Moving, _) => self.retry("its shard is splitting"),
            (AwaitsWorker, _) => self.retry(AWAITS_WORKER),
            (AwaitsArchive, _) => self.retry(AWAITS_ARCHIVE),
            (NotLeader(_), _) => self.retry("the shard has no leader in reach"),
        }
    }

    pub fn note_repeated(&mut self) {
        self.is_repeat = true;
    }

    pub fn note_send_queued(&mut self, now: Moment) -> Next {
        self.is_seen_pending = true;
        if self.pending.is_some() { self.await_sends(now) } else { Next::Wait }
    }

    fn await_sends(&mut self, now: Moment) -> Next {
        if self.is_seen_pending && !matches!(self.call.ask, Ask::Invoke(_)) {
            self.deadline = self.deadline.min(now + RECALL_AWAITS_SENDS_FOR);
        }
        if Some(self.deadline) < self.wake { Next::WaitLess } else { Next::Wait }
    }

    pub fn distrust(&mut self) -> Next {
        self.obstacle = FAILED_PROOF.into();
        Next::Distrust
    }

    /// Takes a receipt whose proof holds. Gives the answer once every send has one.
    pub fn judge_receipt(&mut self, receipt: &Receipt, source: Source) -> Option<Answer> {
        let awaited = self.unproven.len();
        let answer = self.take_receipt(receipt);
        if self.pending.is_none() || self.unproven.len() < awaited {
            self.evidence.iter_mut().for_each(|it| it.keep_receipt(source));
        }
        answer
    }

    fn take_receipt(&mut self, receipt: &Receipt) -> Option<Answer> {
        if self.pending.is_none() {
            self.early_receipts.push(receipt.clone());
        } else if self.destination == Destination::Leader(receipt.stream.from) {
            self.unproven.retain(|send| !verify::is_receipt_of(receipt, *send));
        }
        let outcome = self.pending.take_if(|_| self.unproven.is_empty())?;
        Some(Answer::Concluded(Outcome { sends: Sends::Committed, ..outcome }))
    }

    /// Whether it waits for a receipt that a keeper of these shards would bring.
    pub fn awaits_receipt_from(&self, mut is_theirs: impl FnMut(ShardId) -> bool) -> bool {
        self.unproven.iter().any(|(to, _)| is_theirs(*to))
    }

    /// What the caller gets when no more can be done.
    pub fn give_up(&mut self) -> Result<Answer, Error> {
        if self.pending.is_some() && !self.is_seen_pending {
            let why = "the invocation has committed, but the receivers of its sends have not answered: ask again with the same key";
            return Err(Error::Unavailable(why.into()));
        }
        let message = match may_write(&self.call.ask) {
            true => format!("the outcome is not known yet: {}", self.obstacle),
            false => self.obstacle.to_string(),
        };
        self.pending.take().map(Answer::Concluded).ok_or(Error::Unavailable(message))
    }

    fn conclude(&mut self, now: Moment, outcome: Outcome) -> Next {
        match &self.call.ask {
            ask if verify::is_key_reused(ask, &outcome.conclusion) => {
                Next::Finish(Err(Error::KeyReused))
            }
            _ if outcome.sends == Sends::Pending => {
                self.is_seen_pending |= !self.is_repeat;
                if let End::Committed { sends, .. } = &outcome.conclusion.end
                    && self.pending.is_none()
                {
                    self.unproven = sends.clone();
                }
                self.pending = Some(outcome);
                let early = std::mem::take(&mut self.early_receipts);
                match early.iter().find_map(|it| self.take_receipt(it)) {
                    Some(answer) => Next::Finish(Ok(answer)),
                    None => self.await_sends(now),
                }
            }
            _ => Next::Finish(Ok(Answer::Concluded(outcome))),
        }
    }

    /// Ends the call if its refusal has only waited for the other sends.
    pub fn judge_held_refusal(&mut self) -> Next {
        self.held_refusal.take().map_or(Next::Wait, |refusal| self.refused(*refusal))
    }

    fn may_have_started(&self) -> bool {
        may_write(&self.call.ask) && !self.live_sends.is_empty()
    }

    /// A refusal speaks for one send only. Another may lie at a paused keeper, or have run already.
    fn refused(&mut self, refusal: Error) -> Next {
        if self.may_have_started() {
            self.obstacle =
                format!("an earlier send may have started, though the last got: {refusal}").into();
            self.held_refusal = Some(refusal.into());
            return Next::Wait;
        }
        self.fail(refusal)
    }

    fn overloaded(&mut self) -> Next {
        if self.may_have_started() {
            let doubt = "the cluster is overloaded, and an earlier send may have started";
            return self.fail(Error::Unavailable(doubt.into()));
        }
        self.fail(Error::Overloaded)
    }

    /// Once the commit is proven, no keeper's unproven word can take it back.
    fn fail(&mut self, error: Error) -> Next {
        if self.pending.is_some() { Next::Retry } else { Next::Finish(Err(error)) }
    }

    fn retry(&mut self, obstacle: impl Into<Cow<'static, str>>) -> Next {
        self.obstacle = obstacle.into();
        Next::Retry
    }
}

/// Whether the send that got this reply has changed nothing, and never will.
fn has_started_nothing(reply: &Reply) -> bool {
    use Reply::*;
    match reply {
        Refused { .. } | Forbidden { .. } | Garbled | Overloaded | Full | EntityFull | Shed => true,
        NotLeader(_) | Moving | AwaitsWorker | AwaitsArchive => true,
        // The send that it has joined is still live.
        Joined => true,
        Unavailable { .. } | Repeated | SendQueued | View(..) | Admin(_) => false,
    }
}

/// Whether a send that got no answer may have changed something.
fn may_write(ask: &Ask) -> bool {
    matches!(ask, Ask::Cancel(..)) || matches!(ask, Ask::Invoke(request) if !request.is_query())
}

/// Only its entity's name can be wrong with a read, a recall or a cancellation.
fn cannot_be_refused(ask: &Ask) -> bool {
    use Ask::{Cancel, Read, Recall};
    matches!(ask, Read { entity, .. } | Recall { entity, .. } | Cancel(Cancellation { entity, .. }, ..)
        if entity.check().is_ok())
}
