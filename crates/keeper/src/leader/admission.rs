//! What a leader does with a request when it arrives.
//!
//! Overload is refused here, before anything is started.

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::client::Reply;
use twinrun_proto::dated::{KeyId, date_of};
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::reach::{HandlerId, Reach};
use twinrun_proto::request::{Cancellation, Request};
use twinrun_proto::{Entity, InvocationId, Moment, Name, Seal, limits, names};
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::{Item, KeyStep};
use twinrun_shard::rows::KeyRow;
use twinrun_shard::{Tables, WARM_KEYS};

use super::arrivals::Arrivals;
use super::budget::{Budget, LARGE_BYTES, Shortage};
use super::context::Context;
use super::invocation::Invocation;
use super::key_expiry::{KeyExpiry, too_early};
use super::padded_keys;
use super::questions::{disk_is_full, lost, out_of_reach, still_running};
use super::queues::Queues;
use super::read_shedding::ReadShedding;
use super::timing::EASE_IN_FOR;
use super::waiting_calls::WaitingCalls;
use crate::asker::Asker;
use crate::env::Env;

/// How many callers may wait on one ID. Any more are told to ask again.
const ASKERS: usize = 1024;
/// While a new leader eases calls in, a flush admits this many, or one in so many of those that wait.
const LEAST_PORTION: usize = 64;
const PORTIONS: usize = 32;

/// A client's question about one entity.
pub enum EntityAsk {
    Invoke(EncodedRequest),
    Read { entity: Entity, nonce: Seal },
    ReadAll { entities: Vec<Entity>, nonce: Seal },
    Recall { entity: Entity, key: Name, nonce: Seal, reach: Option<Box<Reach>> },
    Cancel(Cancellation, Option<Box<Reach>>, Seal),
}

impl EntityAsk {
    pub fn entity(&self) -> &Entity {
        match self {
            Self::Invoke(request) => request.entity(),
            Self::Read { entity, .. } | Self::Recall { entity, .. } => entity,
            Self::ReadAll { entities, .. } => &entities[0],
            Self::Cancel(cancellation, ..) => &cancellation.entity,
        }
    }

    /// The seal of the bytes of that entity's name.
    #[inline]
    pub fn entity_hash(&self) -> Seal {
        match self {
            Self::Invoke(request) => request.entity_hash(),
            _ => Seal::of_bytes(self.entity().as_str().as_bytes()),
        }
    }
}

pub struct Admission {
    took_office: Moment,
    arrivals: Arrivals,
    pub expiry: KeyExpiry,
    waiting: WaitingCalls,
    pub reads: ReadShedding,
    /// Of the disk that finds keys.
    slow_keys: Shortage,
}

impl Admission {
    pub fn load(env: &Env, tables: &mut Tables) -> Result<Self, Damaged> {
        let expiry = KeyExpiry::load(env, tables)?;
        Ok(Self {
            took_office: env.now.moment,
            arrivals: Arrivals::default(),
            expiry,
            waiting: WaitingCalls::default(),
            reads: ReadShedding::default(),
            slow_keys: Shortage::default(),
        })
    }

    pub fn has_ready(&self, env: &Env, queues: &Queues, budget: &Budget) -> bool {
        self.arrivals.has_work() || self.waiting.has_ready(env, queues, budget)
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        ask: EntityAsk,
    ) -> Result<(), Damaged> {
        if let EntityAsk::Recall { entity, key, reach, .. }
        | EntityAsk::Cancel(Cancellation { entity, key, .. }, reach, _) = &ask
        {
            if let Some(reach) = reach
                && let Some(slot) = cx.queues.open.find(InvocationId::of(entity, key))
                && !reach.covers(cx.queues.open[slot].request.handler())
            {
                // A cancellation that was confirmed is confirmed again once this call has ended.
                let row = cx.tables.key_row(entity, KeyId::of(entity, key))?;
                let is_cancelled = row.is_some_and(|it| it.bars(&reach.handlers));
                cx.out.reply(asker, if is_cancelled { still_running() } else { out_of_reach() });
                return Ok(());
            }
            if padded_keys::answer(cx, asker, reach.is_some(), entity, key)? {
                return Ok(());
            }
            let date = date_of(key);
            if let Some(doubt) = self.expiry.doubt(date) {
                cx.out.reply(asker, doubt);
                return Ok(());
            }
            self.expiry.refuses(date, cx.queues.view.retention, cx.tables, cx.proposal)?;
            self.withdraw_expired(cx)?;
        }
        match ask {
            EntityAsk::Invoke(request) => match check(&request) {
                Ok(()) => match self.refusal_before_lookup(cx, asker, &request) {
                    None => self.arrivals.push(asker, request),
                    Some(refusal) => refuse(cx, asker, request.seal(), *refusal),
                },
                Err(refusal) => cx.out.refuse(asker, request.seal(), *refusal),
            },
            EntityAsk::ReadAll { entities, nonce } => {
                cx.queues.read_all(cx.env, asker, (entities, nonce), cx.out)
            }
            EntityAsk::Read { entity, nonce } if cx.queues.loans.is_lent(&entity) => {
                cx.out.counters.reads += 1;
                let (bytes, read) =
                    (cx.tables.state_size(&entity)?, Item::Read { entity: entity.clone(), nonce });
                cx.queues.loans.ask_when_back(cx.env, entity, ((asker, bytes), read), cx.out);
            }
            EntityAsk::Read { .. }
                if !self.reads.admits(cx.now(), asker, cx.budget, cx.proposal) =>
            {
                cx.out.counters.overloaded += 1;
                cx.out.reply(asker, Reply::Full);
            }
            EntityAsk::Read { entity, nonce } => {
                let bytes = cx.tables.state_size(&entity)?;
                if cx.proposal.questions.admit(cx.env, asker, bytes, cx.out) {
                    cx.out.counters.reads += 1;
                    cx.proposal.push(Item::Read { entity, nonce });
                }
            }
            EntityAsk::Recall { entity, key, nonce, reach } => {
                let key @ KeyId { id, .. } = KeyId::of(&entity, &key);
                if cx.queues.open.contains(id) || self.arrivals.contains(id) {
                    cx.out.reply(asker, still_running());
                } else if let Some(reply) = cx.queues.loans.refusal_of_new_key()
                    && cx.tables.conclusion(&entity, key)?.is_none()
                    && !cx.tables.has_expired(key)?
                {
                    // Only the search can tell an unused key from one whose call is lost.
                    cx.out.reply(asker, reply);
                } else {
                    let item = match reach {
                        Some(reach) => {
                            Item::Keys(KeyStep::RecallWithin { entity, key, nonce, reach })
                        }
                        None => Item::recall(entity, key, nonce),
                    };
                    if cx.proposal.questions.admit_recall(
                        cx.env,
                        (asker, key),
                        cx.tables,
                        cx.out,
                    )? {
                        cx.proposal.push(item);
                    }
                }
            }
            // It would add a row.
            EntityAsk::Cancel(..) if cx.env.is_disk_full => {
                cx.out.reply(asker, disk_is_full(cx.env))
            }
            EntityAsk::Cancel(cancellation, reach, nonce) => {
                let key = cancellation.key_id();
                if let Some(reply) =
                    too_early(cx.env, key.date).or_else(|| cx.queues.loans.refusal_of_new_key())
                    && !cx.queues.open.contains(key.id)
                    && cx.tables.conclusion(&cancellation.entity, key)?.is_none()
                {
                    cx.out.reply(asker, reply);
                } else if cx.proposal.questions.admit_recall(
                    cx.env,
                    (asker, key),
                    cx.tables,
                    cx.out,
                )? {
                    let is_for_all = reach.is_none();
                    cx.proposal.push(match reach {
                        Some(reach) => {
                            Item::Keys(KeyStep::CancelWithin { cancellation, nonce, reach })
                        }
                        None => Item::Cancel(cancellation),
                    });
                    cx.proposal.note_ending(key.id);
                    withdraw(cx, key, is_for_all)?;
                }
            }
        }
        Ok(())
    }

    /// Calls that are refused after a lookup would use up the disk that the others need.
    #[inline]
    fn refusal_before_lookup(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        request: &EncodedRequest,
    ) -> Option<Box<Reply>> {
        let is_behind = self.arrivals.is_behind(cx.now());
        if !is_behind && !cx.tables.store.reads_often() || cx.queues.open.contains(request.id()) {
            return None;
        }
        if is_behind && self.slow_keys.is_overload(cx.now())
            || self.waiting.is_full(cx.now(), asker, request, self.arrivals.len(), cx.budget)
        {
            return Some(Reply::Full.into());
        }
        let message = "too many calls wait for the disk to find their keys";
        is_behind.then(|| Reply::Unavailable { message: message.into() }.into())
    }

    /// Admits arrivals as far as the budget allows. Their IDs are looked up together.
    pub fn poll(&mut self, cx: &mut Context, scheduler: &Scheduler) -> Result<(), Damaged> {
        let retention = cx.queues.view.retention;
        let open_dates = cx.queues.open.requests().filter_map(|request| request.key_id().date);
        self.expiry.poll(cx.env, scheduler, open_dates, retention, cx.tables, cx.proposal)?;
        for (id, reply) in self.waiting.poll(cx.env, cx.queues, cx.budget) {
            cx.out.counters.overloaded += u64::from(reply.is_overload());
            cx.turn_away(id, &reply, String::new());
        }
        let count = portion(cx.now() - self.took_office, self.arrivals.poll(cx.env, cx.tables)?);
        let mut rest = self.arrivals.take(count);
        while rest.len() > 0 {
            let chunk = rest.as_slice().iter().take(WARM_KEYS);
            let keys: SmallVec<[_; WARM_KEYS]> = chunk.map(|(_, it)| it.key_id()).collect();
            cx.tables.warm_conclusions(keys.iter().copied());
            for (key, (asker, request)) in keys.into_iter().zip(rest.by_ref()) {
                let (id, seal, mut needs_exemption) = (key.id, request.seal(), None);
                if let Some(slot) = cx.queues.open.find(id) {
                    let open = &mut cx.queues.open[slot];
                    // Whoever joins is given the outcome, and this caller's token may not reach that handler.
                    if open.askers.len() >= ASKERS || open.request.kind() != request.kind() {
                        cx.out.reply(asker, still_running());
                    } else if open.askers.contains(&(asker, seal)) {
                        cx.out.refuse(asker, seal, Reply::Joined);
                    } else {
                        open.askers.push((asker, seal));
                    }
                } else if cx.proposal.ending.contains_key(&id)
                    || is_used(&request, cx.tables, &mut needs_exemption)?
                {
                    repeat(cx, asker, seal, &request)?;
                } else if cx.tables.is_lost(id)?
                    || self.expiry.refuses(key.date, retention, cx.tables, cx.proposal)?
                {
                    cx.out.counters.expired_keys += 1;
                    repeat(cx, asker, seal, &request)?;
                } else if let Some(padded) =
                    padded_keys::of_request(cx.env, &request, cx.queues, cx.tables)?
                {
                    if cx.queues.open.contains(InvocationId::of(request.entity(), &padded)) {
                        cx.out.reply(asker, still_running());
                        continue;
                    }
                    let unpad = Item::Unpad { request: request.decode().into(), padded };
                    cx.proposal.push_sized(unpad, request.body_bytes());
                    repeat(cx, asker, seal, &request)?;
                    cx.proposal.note_ending(id);
                } else if let Some(refusal) = cx.queues.loans.refusal_if_lost(&request) {
                    cx.out.reply(asker, refusal);
                } else if cx.tables.is_in_doubt(key)? && !request.is_query() {
                    cx.out.counters.doubted_keys += 1;
                    cx.out.reply(asker, lost());
                } else if !request.is_query()
                    && let Some(objection) = self.expiry.objection(
                        cx.env,
                        &request,
                        key.date,
                        retention,
                        &mut cx.out.counters,
                    )
                {
                    cx.proposal.refuse_once_proven(asker, seal, objection, cx.out);
                } else if let call = new_call(cx, asker, request)?
                    && let Err(refusal) = self.waiting.admit(cx.env, call, cx.queues, cx.budget)
                {
                    refuse(cx, asker, seal, *refusal);
                } else if let Some(request) = needs_exemption {
                    let bytes = request.body.len();
                    cx.proposal.push_sized(Item::Keys(KeyStep::Exempt(request)), bytes);
                }
            }
        }
        drop(rest);
        self.withdraw_expired(cx)
    }

    /// Ends the open calls that the floor has passed, since a turn of theirs would be void.
    fn withdraw_expired(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let Some(floor) = self.expiry.take_risen_floor() else { return Ok(()) };
        let keys = cx.queues.open.requests().map(|request| request.key_id());
        let expired = keys.filter(|key| key.date.is_some_and(|date| date < floor));
        for call in Vec::from_iter(expired) {
            withdraw(cx, call, true)?;
        }
        Ok(())
    }
}

#[inline]
fn new_call(
    cx: &mut Context,
    asker: Asker,
    request: EncodedRequest,
) -> Result<Invocation, Damaged> {
    let mut call = Invocation::of_call(request, asker, cx.now());
    // A cold state is charged for when its run starts.
    if cx.budget.payloads.has_met_large_state(call.request.kind())
        && cx.tables.has_state(call.request.entity())
    {
        let bytes = cx.tables.state_size(call.request.entity())?;
        if bytes > LARGE_BYTES {
            call.rare().large_state_bytes = bytes;
        }
    }
    Ok(call)
}

fn refuse(cx: &mut Context, asker: Asker, request: Seal, refusal: Reply) {
    cx.out.counters.overloaded += u64::from(refusal.is_overload());
    cx.proposal.refuse(asker, request, refusal, cx.out);
}

/// A key that is cancelled only for other handlers is unused, but replicas must then see the request.
#[inline]
fn is_used(
    request: &EncodedRequest,
    tables: &mut Tables,
    needs_exemption: &mut Option<Box<Request>>,
) -> Result<bool, Damaged> {
    if !tables.may_have_key_row(request.key_id())? {
        return Ok(false);
    }
    Ok(match tables.key_row(request.entity(), request.key_id())? {
        Some(row @ KeyRow::Barred(_))
            if !row.bars_request(HandlerId::of(request.handler()), token_of(request)) =>
        {
            *needs_exemption = Some(request.decode().into());
            false
        }
        row => row.is_some(),
    })
}

fn token_of(request: &EncodedRequest) -> Option<HandlerId> {
    request.token().map(HandlerId::of_token)
}

/// Closes a call that has logged no turn, and has the log say what its callers hear.
fn withdraw(cx: &mut Context, key: KeyId, is_for_all: bool) -> Result<(), Damaged> {
    // Its callers get its outcome from its own entry. A later one may drop its row.
    if cx.queues.open.find(key.id).is_some_and(|slot| cx.queues.open[slot].has_ended) {
        return Ok(());
    }
    let call = if is_for_all {
        cx.queues.withdraw(key.id)
    } else {
        cx.queues.withdraw_keeping_strikes(key.id)
    };
    let Some(call) = call else { return Ok(()) };
    cx.budget.release(call.permit);
    let mut askers = call.askers.into_iter();
    askers.try_for_each(|(asker, seal)| repeat(cx, asker, seal, &call.request))
}

/// Has the log answer a caller whose key is used or has expired.
fn repeat(
    cx: &mut Context,
    asker: Asker,
    seal: Seal,
    request: &EncodedRequest,
) -> Result<(), Damaged> {
    let (entity, key) = (request.entity().clone(), request.key_id());
    let (handler, token) = (HandlerId::of(request.handler()), token_of(request));
    let step = KeyStep::Repeat { entity, key, request: seal, handler, token };
    if cx.proposal.questions.admit_recall(cx.env, (asker, key), cx.tables, cx.out)? {
        cx.proposal.push(Item::Keys(step));
    }
    Ok(())
}

/// How many of the waiting arrivals this flush takes.
fn portion(in_office: Duration, waiting: usize) -> usize {
    if in_office < EASE_IN_FOR {
        waiting.min(LEAST_PORTION).max(waiting / PORTIONS)
    } else {
        waiting
    }
}

fn check(request: &EncodedRequest) -> Result<(), Box<Reply>> {
    let bad = |message| Box::new(Reply::refused(Refusal::BadRequest, message));
    if !request.is_intact() {
        return Err(Box::new(Reply::Garbled));
    }
    if request.send_id().is_some() {
        return Err(bad("a client cannot send".into()));
    }
    (request.idempotency_key().map_or(Ok(()), |key| names::check_key("idempotency key", key)))
        .and_then(|()| {
            names::check_identifier("handler", request.handler()).or_else(|bad| {
                (request.is_deletion() || request.handler() == twinrun_proto::index::REWRITE)
                    .then_some(())
                    .ok_or(bad)
            })
        })
        .map_err(|error| bad(error.to_string()))?;
    if request.trace().is_some_and(|trace| trace.len() > limits::TRACE_BYTES) {
        return Err(bad(format!("the traceparent is over {} bytes", limits::TRACE_BYTES)));
    }
    if request.body_bytes() > limits::BODY_BYTES {
        let message = format!("the body is over {} bytes", limits::BODY_BYTES);
        return Err(Box::new(Reply::refused(Refusal::TooLarge, message)));
    }
    Ok(())
}

#[test]
fn only_a_new_leader_spreads_a_backlog_over_many_flushes() {
    let flushes = |in_office, backlog| {
        let rest = |waiting: &usize| Some(waiting - portion(in_office, *waiting));
        std::iter::successors(Some(backlog), rest).take(1000).position(|waiting| waiting == 0)
    };
    assert_eq!(flushes(Duration::ZERO, 50), Some(1));
    assert!(matches!(flushes(Duration::ZERO, 4000), Some(40..80)));
    assert_eq!(flushes(EASE_IN_FOR, 4000), Some(1));
}
