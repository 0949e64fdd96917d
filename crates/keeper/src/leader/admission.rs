//! The door: what a leader does with a request when it arrives.
//!
//! Overload is refused here, before anything is started.

use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::request::Request;
use twinrun_proto::{Entity, InvocationId, Name, Seal, limits, names};

use super::Leader;
use super::invocation::Invocation;
use crate::lane::{Asker, Context};
use crate::machine::entry::Item;
use crate::machine::{Tables, WARM_KEYS};

/// How many callers may wait on one ID. Any more are told to ask again.
const ASKERS: usize = 1024;
/// A new leader is sent at once all that waited for the election. Let in together, it would reach
/// the workers and the other shards in one lump, and hold up their own work.
const EASES_IN_FOR: Duration = Duration::from_secs(1);
/// So meanwhile a flush admits this many, or one in so many of those that wait.
const LEAST_PORTION: usize = 64;
const PORTIONS: usize = 32;

impl Leader {
    pub fn invoke(&mut self, cx: &mut Context, asker: Asker, request: Request) {
        match check(&request) {
            Ok(()) if !self.splitter.owns(&request.subject.entity) => {
                cx.reply(asker, Reply::Moving)
            }
            Ok(()) => self.arrivals.push((asker, request.subject.id(), request)),
            Err(refusal) => cx.reply(asker, *refusal),
        }
    }

    /// Arrivals are admitted together, so that their IDs can be looked up together.
    pub(super) fn admit_arrivals(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        let mut rest = arrivals.drain(..portion(cx.now.moment - self.took_office, arrivals.len()));
        while rest.len() > 0 {
            tables.warm(
                Table::Ids,
                rest.as_slice().iter().take(WARM_KEYS).map(|(_, id, _)| &id.0[..]),
            );
            rest.by_ref()
                .take(WARM_KEYS)
                .try_for_each(|arrival| self.admit(cx, tables, arrival))?;
        }
        drop(rest);
        self.arrivals = arrivals;
        Ok(())
    }

    fn admit(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (asker, id, request): (Asker, InvocationId, Request),
    ) -> Result<(), Damaged> {
        let seal = request.subject.seal;
        if let Some(open) = self.queues.open.get_mut(id) {
            if open.askers.len() >= ASKERS {
                cx.reply(asker, still_running());
            } else if !open.askers.contains(&(asker, seal)) {
                open.askers.push((asker, seal));
            }
            return Ok(());
        }
        if self.refuse_if_disk_is_full(cx, asker) {
            return Ok(());
        }
        if tables.conclusion(&request.subject.entity, id)?.is_some() {
            return self.recall_id(
                cx,
                tables,
                asker,
                (request.subject.entity, id, Seal::default()),
            );
        }
        let mut invocation = Invocation::new(request, None, cx.now.moment);
        // No entity, and no slow lookup, gets more than is left over for all the others.
        let room = self.load.limit().saturating_sub(self.open());
        let beside = self.queues.calls_waiting_for(&invocation.request.subject.entity);
        if beside.max(self.queues.preludes_beside(&invocation)) >= room {
            cx.counters.overloaded += 1;
            cx.reply(asker, if room == 0 { Reply::Full } else { Reply::Overloaded });
            return Ok(());
        }
        invocation.askers.push((asker, seal));
        self.queues.admit(&mut cx.scheduler, id, invocation);
        Ok(())
    }

    pub fn read(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        asker: Asker,
        (entity, nonce): (Entity, Seal),
    ) -> Result<(), Damaged> {
        if !self.splitter.owns(&entity) {
            cx.reply(asker, Reply::Moving);
        } else if self.has_room_for_question(cx, asker) {
            cx.counters.reads += 1;
            let row_bytes = tables.state_size(&entity)?;
            self.proposal.ask_for_row(asker, Item::Read { entity, nonce }, row_bytes);
        }
        Ok(())
    }

    pub fn recall(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        asker: Asker,
        (entity, key, nonce): (Entity, Name, Seal),
    ) -> Result<(), Damaged> {
        let id = InvocationId::of(&entity, &key);
        let is_running = self.queues.open.contains(id);
        if is_running || self.arrivals.iter().any(|arrival| arrival.1 == id) {
            cx.reply(asker, still_running());
            return Ok(());
        }
        self.recall_id(cx, tables, asker, (entity, id, nonce))
    }

    pub(super) fn has_room_for_question(&mut self, cx: &mut Context, asker: Asker) -> bool {
        if !self.proposal.questions.has_room(&cx.config.tuning) {
            tracing::debug!("a question is put off");
            // Not `Overloaded`, which would say of a repeated ID that it never started.
            cx.reply(asker, Reply::Unavailable { message: "too many reads are waiting".into() });
            return false;
        }
        !self.refuse_if_disk_is_full(cx, asker)
    }

    fn recall_id(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        asker: Asker,
        (entity, id, nonce): (Entity, InvocationId, Seal),
    ) -> Result<(), Damaged> {
        if !self.splitter.owns(&entity) {
            cx.reply(asker, Reply::Moving);
        } else if self.has_room_for_question(cx, asker) {
            let row_bytes = tables.size_of(&id)?;
            self.proposal.ask_for_row(asker, Item::Recall { entity, id, nonce }, row_bytes);
        }
        Ok(())
    }

    fn refuse_if_disk_is_full(&self, cx: &mut Context, asker: Asker) -> bool {
        if cx.is_disk_full {
            let message = format!("the disk of {} is full", cx.view.name_of(cx.config.node));
            cx.reply(asker, Reply::Unavailable { message });
        }
        cx.is_disk_full
    }
}

/// How many of the waiting arrivals this flush takes.
fn portion(in_office: Duration, waiting: usize) -> usize {
    if in_office < EASES_IN_FOR {
        waiting.min(LEAST_PORTION).max(waiting / PORTIONS)
    } else {
        waiting
    }
}

fn still_running() -> Reply {
    Reply::Unavailable { message: "this invocation is still running".into() }
}

fn check(request: &Request) -> Result<(), Box<Reply>> {
    let bad = |message| Box::new(Reply::refused(Refusal::BadRequest, message));
    if !request.is_intact() {
        return Err(Box::new(Reply::Garbled));
    }
    let key =
        request.subject.idempotency_key().ok_or_else(|| bad("a client cannot send".into()))?;
    names::check_key("idempotency key", key)
        .and_then(|()| names::check_identifier("handler", &request.handler))
        .map_err(|error| bad(error.to_string()))?;
    if request.trace.as_ref().is_some_and(|trace| trace.len() > limits::TRACE_BYTES) {
        return Err(bad(format!("the traceparent is over {} bytes", limits::TRACE_BYTES)));
    }
    if request.body.len() > limits::BODY_BYTES {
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
    assert_eq!(flushes(EASES_IN_FOR, 4000), Some(1));
}
