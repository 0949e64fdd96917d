//! Starts the calls that the budget has room for, and tells a burst of the others from an overload.
//!
//! A burst, such as what gathered during a failover, waits here and drains. Waiting costs a call only
//! its memory, so the work in hand stays as small as it is efficient. A line that keeps [growing](Growth)
//! is only delay. The calls in it are refused, and so are its owners' next ones, at once, for as long as
//! they keep asking for too much.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::{InvocationId, Moment, Seal};

use super::budget::{Account, Amount, Budget, Class, Lines, STARTS_IN_A_FLUSH};
use super::growth::{Growth, Window};
use super::invocation::Invocation;
use super::questions::disk_is_full;
use super::queues::{Queues, STUCK_CALLS, Slot};
use super::timing::{LATE_WHILE_FULL, LOAD_WINDOW, LONGEST_WAIT_FOR_ROOM, OVERLOAD_AFTER};
use crate::asker::Asker;
use crate::env::Env;
use crate::{ClientId, Map};

/// A long line is refused over many flushes, so that the shard goes on serving.
const REFUSALS_IN_A_FLUSH: usize = 2048;

#[derive(Default)]
pub struct WaitingCalls {
    /// They are open, so that repeats join them. Some may have been cancelled since.
    lines: Lines<Slot>,
    /// The lines that take no calls and the callers that they belong to, and until when.
    overloaded: Map<Seal, Moment>,
    growths: BTreeMap<Account, Growth>,
    measure_at: Moment,
    /// The calls of the lines that have been cut, which are yet to be refused.
    cut: VecDeque<Slot>,
}

enum Verdict {
    Start,
    Wait(Lacking),
    Refuse(Box<Reply>),
}

/// Whose room a call waits for.
///
/// A call that waits for its entity leaves the shared line, so that it holds up no other. It never goes
/// back: what a hot entity lacks changes from pass to pass, and its whole line would move each time.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lacking {
    Shared,
    Entity,
}

impl WaitingCalls {
    /// Opens a new call, or else says why not.
    #[inline]
    pub fn admit(
        &mut self,
        env: &Env,
        mut call: Invocation,
        queues: &mut Queues,
        budget: &mut Budget,
    ) -> Result<(), Box<Reply>> {
        let line = match judge(env, &call, queues, budget) {
            Verdict::Start => None,
            Verdict::Wait(lacking) => Some(self.find_line(&call, lacking, budget)?),
            Verdict::Refuse(reply) => return Err(reply),
        };
        let class = if line.is_some() { Class::WaitingCall } else { Class::Call };
        let (account, size) = (class.of(call.request.kind()), Amount::of_call(&call.request));
        call.permit = Some(budget.issue(account, caller_of(&call), size));
        let slot = queues.open_call(call);
        match line {
            Some(line) => self.lines.push(line, slot),
            None => start(env.now.moment, slot, queues, budget),
        }
        Ok(())
    }

    /// Whether a call would be refused for an overload, were so many others admitted before it.
    pub fn is_full(
        &mut self,
        now: Moment,
        asker: Asker,
        request: &EncodedRequest,
        before_it: usize,
        budget: &mut Budget,
    ) -> bool {
        let caller = asker.call().map(|(client, _)| client);
        let line = shared_line(request, caller);
        let owners = (request.kind(), caller, Amount::count(before_it));
        let is_full = self.overloaded.contains_key(&line.owner)
            && (self.lines.has_line(line) || !budget.admits(Class::Call, owners, Amount::ONE));
        if is_full {
            self.overloaded.insert(line.owner, now + OVERLOAD_AFTER);
            budget.load.note_refusal(now);
        }
        is_full
    }

    /// Starts those that now have room. Returns those that must be turned away.
    pub fn poll(
        &mut self,
        env: &Env,
        queues: &mut Queues,
        budget: &mut Budget,
    ) -> Vec<(InvocationId, Box<Reply>)> {
        let now = env.now.moment;
        if now >= self.measure_at {
            self.measure_at = now + LOAD_WINDOW;
            self.cut_overloaded_lines(now, queues, budget);
        }
        let cut = self.cut.drain(..self.cut.len().min(REFUSALS_IN_A_FLUSH));
        let cut = cut.filter_map(|slot| queues.open.get(slot));
        let mut refused: Vec<_> = cut.map(|call| (call.request.id(), Reply::Shed.into())).collect();
        (budget.starts_left, budget.state_bytes_left) = (STARTS_IN_A_FLUSH, BATCH_BYTES);
        self.overloaded.retain(|_, until| now < *until);
        while let Some((_, slot)) = { self.lines.pop(may_leave(env, queues, budget)) } {
            let Some(call) = queues.open.get(slot) else { continue };
            match judge_again(env, call, queues, budget) {
                Verdict::Start => {
                    queues.open[slot]
                        .permit
                        .iter_mut()
                        .for_each(|it| budget.exchange(it, Class::Call));
                    start(now, slot, queues, budget);
                }
                Verdict::Wait(_) => self.lines.push(own_line(call), slot),
                Verdict::Refuse(reply) => refused.push((call.request.id(), reply)),
            }
        }
        self.growths.retain(|line, _| self.lines.has_line(*line));
        refused
    }

    fn cut_overloaded_lines(&mut self, now: Moment, queues: &Queues, budget: &Budget) {
        let shard = Window {
            calls: calls_in(budget),
            has_stalled: budget.load.has_stalled(),
            is_refusing: budget.load.is_refusing(now),
        };
        for (line, length) in Vec::from_iter(self.lines.lengths()) {
            let first = self.lines.look_at(line).1.and_then(|slot| queues.open.get(*slot));
            let waited = first.map_or(Duration::ZERO, |call| now - call.arrived);
            // A caller who is being refused already has no burst to absorb.
            let is_refused = |call| self.overloaded.contains_key(&all_lines_of(caller_of(call)));
            if waited >= LATE_WHILE_FULL && first.is_some_and(is_refused)
                || self.growths.entry(line).or_default().is_overload(length, waited, shard)
            {
                self.overloaded.insert(line.owner, now + OVERLOAD_AFTER);
                self.cut.extend(self.lines.remove(line));
            }
        }
    }

    pub fn has_ready(&self, env: &Env, queues: &Queues, budget: &Budget) -> bool {
        !self.cut.is_empty()
            || budget.starts_left == 0
            || budget.state_bytes_left == 0
            || self.lines.next(may_leave(env, queues, budget)).is_some()
    }

    #[cfg(test)]
    pub fn in_shared_lines(&self, queues: &Queues) -> usize {
        let Some(call) = self.lines.iter().next().map(|slot| &queues.open[*slot]) else { return 0 };
        self.lines.look_at(shared_line(&call.request, None)).0
    }

    /// The line that takes this call. Each call that a line does not take keeps it closed for longer.
    fn find_line(
        &mut self,
        call: &Invocation,
        lacking: Lacking,
        budget: &mut Budget,
    ) -> Result<Account, Box<Reply>> {
        let (now, request, of_entity) = (call.arrived, &call.request, own_line(call));
        let (line, refusal) = if lacking == Lacking::Entity
            || self.lines.has_line(of_entity)
            || self.overloaded.contains_key(&of_entity.owner)
        {
            // The caller need not hold back its calls to other entities,
            (of_entity, Reply::EntityFull)
        } else if call.large_state_bytes() > 0 {
            // nor those to small states.
            (large_states_line(call), Reply::EntityFull)
        } else {
            (shared_line(request, caller_of(call)), Reply::Full)
        };
        let (length, _) = self.lines.look_at(line);
        let owners = (request.kind(), caller_of(call), Amount::count(length));
        if !self.overloaded.contains_key(&line.owner)
            && budget.admits(Class::WaitingCall, owners, Amount::of_call(request))
        {
            return Ok(line);
        }
        self.overloaded.insert(line.owner, now + OVERLOAD_AFTER);
        if matches!(refusal, Reply::Full) {
            self.overloaded.insert(all_lines_of(caller_of(call)), now + OVERLOAD_AFTER);
            budget.load.note_refusal(now);
        }
        Err(refusal.into())
    }
}

fn calls_in(budget: &Budget) -> usize {
    (budget.in_use(Class::WaitingCall) + budget.in_use(Class::Call) + budget.aside(Class::Call))
        .count
}

#[inline]
fn start(now: Moment, slot: Slot, queues: &mut Queues, budget: &mut Budget) {
    budget.starts_left -= 1;
    let state_bytes = queues.open[slot].large_state_bytes();
    budget.state_bytes_left = budget.state_bytes_left.saturating_sub(state_bytes);
    queues.start_call(now, slot);
}

fn may_leave(env: &Env, queues: &Queues, budget: &Budget) -> impl Fn(Account, &Slot) -> bool {
    |line, slot| {
        queues.open.get(*slot).is_none_or(|call| match judge_again(env, call, queues, budget) {
            Verdict::Wait(lacking) => lacking == Lacking::Entity && line != own_line(call),
            Verdict::Start | Verdict::Refuse(_) => true,
        })
    }
}

fn judge_again(env: &Env, call: &Invocation, queues: &Queues, budget: &Budget) -> Verdict {
    if env.now.moment - call.arrived >= LONGEST_WAIT_FOR_ROOM {
        return Verdict::Refuse(Reply::Overloaded.into());
    }
    judge(env, call, queues, budget)
}

#[inline]
fn judge(env: &Env, call: &Invocation, queues: &Queues, budget: &Budget) -> Verdict {
    let (request, caller) = (&call.request, caller_of(call));
    let (handler, size) = (request.kind(), Amount::of_call(request));
    let (ahead, is_stuck) = queues.calls_ahead_of(request);
    let admits = |entity, size| budget.admits(Class::Call, (handler, caller, entity), size);
    let has_paused = !queues.view.paused_handlers.is_empty();
    let lacks_memory = env.memory.is_exceeded() || env.now.moment < budget.peer_lacks_memory_until;
    let refusal = if env.is_disk_full && !(request.is_query() && env.has_room_for_log) {
        disk_is_full(env)
    } else if lacks_memory && !request.is_query() && !request.is_deletion() {
        Reply::Overloaded
    } else if has_paused && queues.view.is_paused(request.entity(), request.handler()) {
        handler_is_paused()
    } else if is_stuck && !budget.has_room_aside(STUCK_CALLS, ahead, size) {
        Reply::Overloaded
    } else if admits(ahead, size) {
        // An entity that is stuck moves no bytes, and its calls have a limit of their own.
        let state_bytes = if is_stuck { 0 } else { call.large_state_bytes() };
        return if state_bytes * ahead.count > BATCH_BYTES {
            Verdict::Wait(Lacking::Entity)
        } else if budget.starts_left == 0
            || state_bytes > 0
                && (budget.state_bytes_left == 0 || queues.awaits_room_for_states(handler))
        {
            Verdict::Wait(Lacking::Shared)
        } else {
            Verdict::Start
        };
    } else if !admits(Amount::NONE, Amount::bytes(size.bytes))
        || !budget.has_room_aside(Class::Call.of(handler), Amount::NONE, size)
    {
        // These limits are on memory, which a call that waited would take just the same.
        Reply::Overloaded
    } else {
        let is_entity_full = admits(Amount::NONE, size);
        return Verdict::Wait(if is_entity_full { Lacking::Entity } else { Lacking::Shared });
    };
    Verdict::Refuse(refusal.into())
}

fn all_lines_of(caller: Option<ClientId>) -> Seal {
    Seal(caller.map_or(u64::MAX, |it| it.0))
}

/// The line for one caller's calls to one handler.
fn shared_line(request: &EncodedRequest, caller: Option<ClientId>) -> Account {
    Class::WaitingCall.of(request.kind().then(all_lines_of(caller)))
}

/// The same for the calls to large states, which must not hold up the others.
fn large_states_line(call: &Invocation) -> Account {
    Class::WaitingCall.of(shared_line(&call.request, caller_of(call)).owner.then(Seal(0)))
}

/// The same for one entity.
fn own_line(call: &Invocation) -> Account {
    let shared = shared_line(&call.request, caller_of(call));
    Class::WaitingCall.of(shared.owner.then(call.request.entity_hash()))
}

#[inline]
fn caller_of(call: &Invocation) -> Option<ClientId> {
    call.askers[0].0.call().map(|(client, _)| client)
}

pub fn handler_is_paused() -> Reply {
    Reply::Unavailable { message: "an operator has paused this handler".into() }
}
