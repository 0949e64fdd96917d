//! What a leader does with a request when it arrives.
//!
//! Overload is refused here, before anything is started.

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::request::Cancellation;
use twinrun_proto::{Entity, InvocationId, Moment, Name, Seal, limits, names};
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::Item;
use twinrun_shard::sends::recall_bytes;
use twinrun_shard::{Tables, WARM_KEYS};

use super::budget::{Amount, Budget, Class, Permit};
use super::invocation::Invocation;
use super::padded_keys;
use super::proposal::Proposal;
use super::questions::disk_is_full;
use super::queues::{Queues, STUCK_CALLS};
use super::timing::EASE_IN_FOR;
use crate::env::Env;
use crate::out::{Asker, Out};

/// How many callers may wait on one ID. Any more are told to ask again.
const ASKERS: usize = 1024;
/// While a new leader eases calls in, a flush admits this many, or one in so many of those that wait.
const LEAST_PORTION: usize = 64;
const PORTIONS: usize = 32;

/// A client's question about one entity.
pub enum EntityAsk {
    Invoke(EncodedRequest),
    Read { entity: Entity, nonce: Seal },
    Recall { entity: Entity, key: Name, nonce: Seal },
    Cancel(Cancellation),
}

impl EntityAsk {
    pub fn entity(&self) -> &Entity {
        match self {
            Self::Invoke(request) => request.entity(),
            Self::Read { entity, .. } | Self::Recall { entity, .. } => entity,
            Self::Cancel(cancellation) => &cancellation.entity,
        }
    }
}

pub struct Admission {
    took_office: Moment,
    /// Requests that are yet to be admitted or refused.
    arrivals: Vec<(Asker, EncodedRequest)>,
}

impl Admission {
    pub fn new(took_office: Moment) -> Self {
        Self { took_office, arrivals: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub fn handle(
        &mut self,
        env: &Env,
        (asker, ask): (Asker, EntityAsk),
        tables: &mut Tables,
        (queues, budget, proposal): (&mut Queues, &mut Budget, &mut Proposal),
        out: &mut Out,
    ) -> Result<(), Damaged> {
        if let EntityAsk::Recall { entity, key, .. }
        | EntityAsk::Cancel(Cancellation { entity, key, .. }) = &ask
            && padded_keys::answer(env, asker, (entity, key), (queues, tables), proposal, out)?
        {
            return Ok(());
        }
        match ask {
            EntityAsk::Invoke(request) => match check(&request) {
                Ok(()) => self.arrivals.push((asker, request)),
                Err(refusal) => out.refuse(asker, request.seal(), *refusal),
            },
            EntityAsk::Read { entity, nonce } => {
                if proposal.questions.admit(env, asker, tables.state_size(&entity)?, out) {
                    out.counters.reads += 1;
                    proposal.push(Item::Read { entity, nonce });
                }
            }
            EntityAsk::Recall { entity, key, nonce } => {
                let id = InvocationId::of(&entity, &key);
                if queues.open.contains(id) || self.arrivals.iter().any(|(_, it)| it.id() == id) {
                    out.reply(asker, still_running());
                } else {
                    proposal.ask(
                        env,
                        (asker, recall_bytes(tables, id)?),
                        Item::Recall { entity, id, nonce },
                        out,
                    );
                }
            }
            EntityAsk::Cancel(cancellation) => {
                let id = cancellation.id();
                if proposal.questions.admit(env, asker, recall_bytes(tables, id)?, out) {
                    let entity = cancellation.entity.clone();
                    proposal.push(Item::Cancel(cancellation));
                    proposal.ending.insert(id);
                    let Some(call) = queues.withdraw(id) else { return Ok(()) };
                    budget.release(call.permit);
                    // Its end may be logged already, so only the log can say what its callers hear.
                    for (asker, _) in call.askers {
                        repeat(env, asker, (entity.clone(), id), tables, proposal, out)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Admits arrivals as far as the budget allows. Their IDs are looked up together.
    pub fn poll(
        &mut self,
        env: &Env,
        (scheduler, tables): (&mut Scheduler, &mut Tables),
        (queues, budget, proposal): (&mut Queues, &mut Budget, &mut Proposal),
        out: &mut Out,
    ) -> Result<(), Damaged> {
        let count = portion(env.now.moment - self.took_office, self.arrivals.len());
        let mut rest = self.arrivals.drain(..count);
        while rest.len() > 0 {
            let chunk = rest.as_slice().iter().take(WARM_KEYS);
            let ids: SmallVec<[_; WARM_KEYS]> = chunk.map(|(_, request)| request.id()).collect();
            tables.warm(Table::Ids, ids.iter().map(|id| &id.0[..]));
            for (asker, request) in rest.by_ref().take(WARM_KEYS) {
                let (id, seal) = (request.id(), request.seal());
                if let Some(slot) = queues.open.find(id) {
                    let open = &mut queues.open[slot];
                    if open.askers.len() >= ASKERS {
                        out.reply(asker, still_running());
                    } else if open.askers.contains(&(asker, seal)) {
                        out.refuse(asker, seal, Reply::Joined);
                    } else {
                        open.askers.push((asker, seal));
                    }
                } else if proposal.ending.contains(&id)
                    || tables.conclusion(request.entity(), id)?.is_some()
                {
                    repeat(env, asker, (request.entity().clone(), id), tables, proposal, out)?;
                } else if let Some(padded) = padded_keys::of_request(env, &request, queues, tables)?
                {
                    let entity = request.entity().clone();
                    if queues.open.contains(InvocationId::of(&entity, &padded)) {
                        out.reply(asker, still_running());
                        continue;
                    }
                    let (bytes, request) = (request.body_bytes(), request.decode().into());
                    proposal.push_sized(Item::Unpad { request, padded }, bytes);
                    proposal.ending.insert(id);
                    repeat(env, asker, (entity, id), tables, proposal, out)?;
                } else {
                    match permit(env, (asker, &request), queues, budget) {
                        Ok(permit) => {
                            let mut call = Invocation::new(request, None, env.now.moment);
                            call.askers.push((asker, seal));
                            call.permit = Some(permit);
                            queues.admit(scheduler, call);
                        }
                        Err(refusal) => {
                            out.counters.overloaded +=
                                u64::from(matches!(*refusal, Reply::Full | Reply::Overloaded));
                            proposal.refuse(asker, seal, *refusal, out);
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// Has the log answer a caller whose ID is used.
fn repeat(
    env: &Env,
    asker: Asker,
    (entity, id): (Entity, InvocationId),
    tables: &mut Tables,
    proposal: &mut Proposal,
    out: &mut Out,
) -> Result<(), Damaged> {
    let recall = Item::Recall { entity, id, nonce: Seal::default() };
    proposal.ask(env, (asker, recall_bytes(tables, id)?), recall, out);
    Ok(())
}

/// A permit for a new call, or else why it is not started.
#[inline]
fn permit(
    env: &Env,
    (asker, request): (Asker, &EncodedRequest),
    queues: &Queues,
    budget: &mut Budget,
) -> Result<Permit, Box<Reply>> {
    let (handler, caller) = (request.kind(), asker.call().map(|(client, _)| client));
    let (size, (ahead, is_stuck)) = (Amount::of_call(request), queues.calls_ahead_of(request));
    let has_paused = !queues.view.paused_handlers.is_empty();
    let refusal = if env.is_disk_full {
        disk_is_full(env)
    } else if has_paused && queues.view.is_paused(request.entity(), request.handler()) {
        handler_is_paused()
    } else if is_stuck && !budget.has_room_aside(STUCK_CALLS, ahead, size) {
        Reply::Overloaded
    } else if budget.admits_call((handler, caller, ahead), size) {
        return Ok(budget.issue(Class::Call.of(handler), caller, size));
    } else if budget.admits_call((handler, caller, Amount::NONE), Amount::ONE)
        || !budget.has_room_aside(Class::Call.of(handler), Amount::NONE, size)
    {
        // The cause is this call's own, so its caller need not hold back any others.
        Reply::Overloaded
    } else {
        Reply::Full
    };
    Err(Box::new(refusal))
}

/// How many of the waiting arrivals this flush takes.
fn portion(in_office: Duration, waiting: usize) -> usize {
    if in_office < EASE_IN_FOR {
        waiting.min(LEAST_PORTION).max(waiting / PORTIONS)
    } else {
        waiting
    }
}

pub(super) fn handler_is_paused() -> Reply {
    Reply::Unavailable { message: "an operator has paused this handler".into() }
}

pub(super) fn still_running() -> Reply {
    Reply::Unavailable { message: "this invocation is still running".into() }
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
        .and_then(|()| names::check_identifier("handler", request.handler()))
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
