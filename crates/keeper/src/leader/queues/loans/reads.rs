//! Reads that need an entity to be back, or several to be borrowed.
//!
//! A read of several entities borrows them all, and is answered only if no posting is on its way from one
//! of them to one of them. While it has the loans, no such posting is made or committed, and each can only
//! move from its sender's stream to its receiver's queue. One survey of their shards could miss a posting
//! as it moves, but two in a row cannot.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::atomic::loan::{Parties, Priority, Signal};
use twinrun_proto::client::Reply;
use twinrun_proto::limits::{BORROWED_BYTES, READ_ENTITIES};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::{Entity, Moment, Seal, Sealed};
use twinrun_shard::Tables;
use twinrun_shard::entry::{Atomic, Item};

use super::borrower::Need;
use super::lender::Question;
use super::read_room::ReadRoom;
use super::survey::Survey;
use super::{Arrival, Loans, Task, too_many_waiting};
use crate::asker::{Asker, ClientId};
use crate::env::Env;
use crate::leader::invocation::NeedId;
use crate::leader::proposal::Proposal;
use crate::leader::queues::Queues;
use crate::leader::timing::GIVE_UP_READ_AFTER;
use crate::out::Out;
use crate::peer::postings::{Delay, Pending, PostingsAnswer, SurveyId};

/// The type of the host to which reads have their entities lent. No user's type can have this name, so
/// the host has no invocations, and nothing writes to a loan that a read has.
const READER: &str = "(read)";

/// A read that must ask again or start again first pauses for one part in so many of its age.
const PAUSES_PER_AGE: u32 = 16;

/// This shard's reads of several entities. No message or poll goes through all of them.
#[derive(Default)]
pub struct Reads {
    open: BTreeMap<NeedId, Read>,
    /// They all have this host, and so share their loans.
    host: Option<Entity>,
    surveys: u64,
    by_survey: BTreeMap<SurveyId, NeedId>,
    by_due: BTreeSet<(Moment, NeedId)>,
    /// A client sends a slow call again, which must not open a second read.
    calls: BTreeSet<(Option<(ClientId, u64)>, Seal)>,
    room: ReadRoom,
}

struct Read {
    asker: Asker,
    /// As the client has named them.
    entities: Vec<Entity>,
    nonce: Seal,
    since: Moment,
    /// When it is next advanced.
    due: Moment,
    stage: Stage,
    survey: Option<Survey>,
    /// The receivers that it has returned since it last had no loans.
    returned: BTreeSet<Entity>,
    /// The entity whose postings keep it from ending, if any do.
    receiver: Option<Entity>,
    /// New postings have made it start again.
    is_outrun: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has no loans, and looks for postings to wait for. If it borrowed at once, it would stop all
    /// its entities for as long as one receiver is held or behind.
    Looking,
    /// It waits for the postings that it has found, and has no loan of their receivers.
    Waiting,
    Borrowing,
    /// It has had all its loans, and makes the first of the two surveys.
    Checking,
    Confirming,
}

impl Reads {
    pub fn note_borrowed(&mut self, now: Moment, id: NeedId) {
        if let Some(read) = self.open.get_mut(&id).filter(|it| it.stage == Stage::Borrowing) {
            read.stage = Stage::Checking;
            self.wake(now, id);
        }
    }

    pub fn due(&self) -> Moment {
        self.by_due.first().map_or(Moment::NEVER, |(due, _)| *due)
    }

    fn wake(&mut self, now: Moment, id: NeedId) {
        let read = self.take(id).expect("it is open");
        self.put(id, Read { due: now, ..read });
    }

    fn put(&mut self, id: NeedId, read: Read) {
        self.by_survey.extend(read.survey.as_ref().map(|survey| (survey.id(), id)));
        self.by_due.insert((read.due, id));
        self.open.insert(id, read);
    }

    /// The read must then be put back or closed.
    fn take(&mut self, id: NeedId) -> Option<Read> {
        let read = self.open.remove(&id)?;
        if let Some(survey) = &read.survey {
            self.by_survey.remove(&survey.id());
        }
        self.by_due.remove(&(read.due, id));
        Some(read)
    }

    fn close(&mut self, read: &Read) {
        self.calls.remove(&(read.asker.call(), read.nonce));
        self.room.release(&read.entities);
    }
}

impl Loans {
    #[inline]
    pub fn is_lent(&self, entity: &Entity) -> bool {
        self.lender.is_lent(entity)
    }

    /// Logs a question about a lent entity once that is back, with all that its host has committed.
    pub fn ask_when_back(&mut self, env: &Env, entity: Entity, question: Question, out: &mut Out) {
        let (asker, _) = question.0;
        if !self.lender.add_question(entity, Priority::since(env.now.wall), question) {
            out.reply(asker, too_many_waiting());
        }
    }

    pub fn note_postings(&mut self, now: Moment, answer: Sealed<PostingsAnswer>) {
        let Some(answer) = answer.open() else { return };
        let Some(&id) = self.reads.by_survey.get(&answer.survey) else { return };
        if let Some(Read { survey: Some(survey), .. }) = self.reads.open.get_mut(&id) {
            survey.note(&answer);
            self.reads.wake(now, id);
        }
    }
    /// Leaves among the arrivals only those whose sizes [`Self::turn_down_large_reads`] can tell at once.
    pub(super) fn await_states_of_reads(&mut self, tables: &mut Tables) {
        let read = self.arrivals.iter().filter_map(request_of_read).map(|it| &it.0.entity);
        if !self.cold_arrivals.waiting().is_empty() || !read.clone().all(|it| tables.has_state(it))
        {
            let entities = Vec::from_iter(read.cloned());
            if !self.arrivals.is_empty() {
                self.cold_arrivals.push_for_all(entities, std::mem::take(&mut self.arrivals));
            }
        }
        self.arrivals.extend(self.cold_arrivals.poll(tables).into_iter().flatten());
    }

    /// Lends nothing to a read whose requests pass the limit at this shard alone. Its host would find
    /// that out only after up to a gigabyte of states had gone through both shards' logs.
    pub(super) fn turn_down_large_reads<E>(
        &mut self,
        mut size_of: impl FnMut(&Entity) -> Result<usize, E>,
    ) -> Result<(), E> {
        let Self { arrivals, actions, .. } = self;
        let requests: BTreeSet<_> = arrivals.iter().filter_map(request_of_read).collect();
        let mut sizes = BTreeMap::<Priority, usize>::new();
        for (parties, read) in requests {
            let bytes = sizes.entry(read).or_default();
            if *bytes <= BORROWED_BYTES {
                *bytes += size_of(&parties.entity)?;
            }
        }
        arrivals.retain(|arrival| match request_of_read(arrival) {
            Some((parties, read)) if sizes[&read] > BORROWED_BYTES => {
                actions.signals.push((parties.clone(), Signal::TooLarge(read), 0));
                false
            }
            _ => true,
        });
        Ok(())
    }

    /// A lender has found that the read with this priority passes the limit.
    pub(super) fn refuse_large_read(
        &mut self,
        parties: Parties,
        priority: Priority,
        out: &mut Out,
    ) {
        if let Some(id) = self.borrower.find_waiting(&parties, priority)
            && let Some(read) = self.reads.take(id)
        {
            self.reads.close(&read);
            out.reply(read.asker, too_large());
            self.borrower.remove(id);
        }
        self.borrower.ask_again(parties);
    }
}

impl Queues {
    /// Starts a read of several entities, of which the first is this shard's.
    pub fn read_all(
        &mut self,
        env: &Env,
        asker: Asker,
        (entities, nonce): (Vec<Entity>, Seal),
        out: &mut Out,
    ) {
        let Self { loans: Loans { borrower, reads, is_active, .. }, layout, .. } = self;
        // Clients check the names, and the lane has routed by the first, so this is damage.
        if entities.len() > READ_ENTITIES
            || entities.iter().any(|it| it.check().is_err())
            || !layout.owns(&entities[0])
        {
            return out.reply(asker, Reply::Garbled);
        } else if reads.calls.contains(&(asker.call(), nonce)) {
            return;
        } else if borrower.needs.len() >= env.config.tuning.open_invocations {
            return out.reply(asker, too_many_waiting());
        } else if !reads.room.admit(&entities) {
            out.counters.overloaded += 1;
            return out.reply(asker, Reply::Overloaded);
        }
        reads.calls.insert((asker.call(), nonce));
        let host = reads.host.get_or_insert_with(|| {
            let mut hosts = (0..u64::MAX).map(|nth| Entity::decoded(&format!("{READER}/{nth}")));
            hosts.find(|host| layout.owns(host)).expect("this shard has a slot")
        });
        let priority = Priority { since: env.now.wall, tie_breaker: nonce };
        let mut need = Need::new(Task::Read, host.clone(), priority);
        need.is_read = true;
        need.entities.extend(entities.iter().cloned().collect::<BTreeSet<_>>());
        let (since, stage) = (env.now.moment, Stage::Looking);
        let (survey, returned, receiver, is_outrun) = Default::default();
        let read = Read {
            asker,
            entities,
            nonce,
            since,
            due: since,
            stage,
            survey,
            returned,
            receiver,
            is_outrun,
        };
        reads.put(borrower.needs.insert(need), read);
        *is_active = true;
    }

    pub(super) fn poll_reads(&mut self, env: &Env, proposal: &mut Proposal, out: &mut Out) {
        let now = env.now.moment;
        let due = self.loans.reads.by_due.iter().take_while(|(due, _)| *due <= now);
        for id in BTreeSet::from_iter(due.map(|(_, id)| *id)) {
            let mut read = self.loans.reads.take(id).expect("it is open");
            let is_exact = self.advance_read(now, id, &mut read);
            if is_exact == Ok(false) {
                read.due = read.since + GIVE_UP_READ_AFTER;
                if let Some(survey) = &mut read.survey {
                    survey.ask_if_due(env, proposal.shard, out);
                    read.due = read.due.min(survey.ask_at);
                }
                self.loans.reads.put(id, read);
                continue;
            }
            self.loans.reads.close(&read);
            match is_exact {
                Ok(_) => self.log_read(env, (id, read), proposal, out),
                Err(message) => {
                    tracing::debug!(cause = message, "a read of several entities is refused");
                    out.reply(read.asker, Reply::Unavailable { message });
                }
            }
            self.loans.borrower.remove(id);
        }
    }

    /// Returns whether the borrowed states are now known to be exact, or why the read is refused.
    fn advance_read(&mut self, now: Moment, id: NeedId, read: &mut Read) -> Result<bool, String> {
        let Loans { borrower, reads, .. } = &mut self.loans;
        let (mut watched, mut ask_at) = (Vec::new(), now);
        if let Some(Survey { pending, .. }) = read.survey.take_if(|it| it.awaited().is_none()) {
            let worst = pending.iter().max_by_key(|it| it.delay);
            if let Some(Pending { receiver, delay, .. }) = worst {
                if *delay == Delay::ParkedOrPaused {
                    return Err(format!("a posting to {receiver} is parked or paused"));
                }
                read.receiver = Some(receiver.clone());
            }
            let receivers: BTreeSet<_> = pending.iter().map(|it| it.receiver.clone()).collect();
            read.stage = match (read.stage, worst.map(|it| it.delay)) {
                // A loan that it has lost comes back only in `Borrowing`, so the others were never away.
                (Stage::Checking | Stage::Confirming, _) if borrower.lacking(id).is_some() => {
                    Stage::Looking
                }
                (Stage::Checking, None) => Stage::Confirming,
                (Stage::Confirming, None) => return Ok(true),
                // They post while they are back. The other entities must not wait for that to end.
                (Stage::Checking | Stage::Confirming, _) if receivers.is_subset(&read.returned) => {
                    read.is_outrun = true;
                    Stage::Looking
                }
                (_, None) => Stage::Borrowing,
                (stage, Some(delay)) => {
                    if delay == Delay::BehindCalls {
                        borrower.release(id);
                    }
                    if stage == Stage::Waiting {
                        ask_at = now + (now - read.since) / PAUSES_PER_AGE;
                    } else if stage != Stage::Looking {
                        borrower.release_some(id, |entity| receivers.contains(entity));
                        read.returned.extend(receivers);
                    }
                    watched = pending.iter().flat_map(|it| it.ends).collect();
                    Stage::Waiting
                }
            };
            if read.stage == Stage::Looking {
                tracing::debug!("a read of several entities starts again");
                borrower.release(id);
                read.returned.clear();
                ask_at = now + (now - read.since) / PAUSES_PER_AGE;
            } else if read.stage == Stage::Borrowing {
                read.receiver.take_if(|_| !read.is_outrun);
                borrower.gather(now, id);
            }
        }
        if now >= read.since + GIVE_UP_READ_AFTER {
            let awaited = read.survey.as_ref().and_then(Survey::awaited).cloned();
            let awaited = awaited.or_else(|| borrower.lacking(id));
            return Err(match (&read.receiver, awaited) {
                (Some(receiver), _) => {
                    format!("postings to {receiver} are still on their way")
                }
                (None, Some(entity)) => format!("{entity} is held, lent or out of reach"),
                (None, None) => "its entities are wanted by older calls".into(),
            });
        }
        if read.survey.is_none() && read.stage != Stage::Borrowing {
            reads.surveys += 1;
            let (survey, entities) = ((self.office.1, reads.surveys), &borrower.needs[id].entities);
            read.survey = Some(Survey::new(survey, entities, watched, ask_at));
        }
        Ok(false)
    }

    fn log_read(
        &self,
        env: &Env,
        (id, Read { asker, entities, nonce, .. }): (NeedId, Read),
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let borrower = &self.loans.borrower;
        let sizes: crate::Map<_, _> = borrower.borrowed(id).collect();
        let bytes = entities.iter().map(|it| sizes[it]).sum();
        if bytes > BORROWED_BYTES {
            out.reply(asker, too_large());
        } else if proposal.questions.admit(env, asker, bytes, out) {
            out.counters.reads += 1;
            let names = entities.iter().map(|it| it.as_str().len()).sum();
            let host = borrower.needs[id].host.clone();
            proposal.push_sized(Item::Atomic(Atomic::Read { host, entities, nonce }), names);
        }
    }
}

fn request_of_read(arrival: &Arrival) -> Option<(&Parties, Priority)> {
    match arrival {
        Arrival::Signal(parties, Signal::Borrow { priority, is_read: true, .. }) => {
            Some((parties, *priority))
        }
        _ => None,
    }
}

fn too_large() -> Reply {
    let message = format!("the states pass the limit of {BORROWED_BYTES} bytes");
    Reply::refused(Refusal::TooLarge, message)
}
