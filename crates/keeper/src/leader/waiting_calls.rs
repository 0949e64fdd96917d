//! Starts the calls that the budget has room for, and tells a burst of the others from an overload.
//!
//! A burst, such as what gathered during a failover, waits here and drains. Waiting costs a call only
//! its memory, so the work in hand stays as small as it is efficient. A line that does not drain is only
//! delay, so its owners are refused at once for as long as they keep asking for too much.

use twinrun_proto::client::Reply;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{InvocationId, Moment, Seal};

use super::budget::{Account, Amount, Budget, Class, Lines, STARTS_IN_A_FLUSH};
use super::invocation::Invocation;
use super::questions::disk_is_full;
use super::queues::{Queues, STUCK_CALLS, Slot};
use super::timing::{LONGEST_WAIT_FOR_ROOM, OVERLOAD_AFTER};
use crate::asker::Asker;
use crate::env::Env;
use crate::{ClientId, Map};

#[derive(Default)]
pub struct WaitingCalls {
    /// They are open, so that repeats join them. Some may have been cancelled since.
    lines: Lines<Slot>,
    /// The lines that take no calls, and until when.
    overloaded: Map<Seal, Moment>,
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
        asker: Asker,
        request: EncodedRequest,
        queues: &mut Queues,
        budget: &mut Budget,
    ) -> Result<(), Box<Reply>> {
        let (now, caller) = (env.now.moment, caller_of(asker));
        let line = match judge(env, &request, caller, queues, budget) {
            Verdict::Start => None,
            Verdict::Wait(lacking) => {
                let of_entity = entity_line(&request, caller);
                let is_entitys = lacking == Lacking::Entity
                    || self.lines.has_line(of_entity)
                    || self.overloaded.contains_key(&of_entity.owner);
                let line = if is_entitys { of_entity } else { shared_line(&request, caller) };
                if !self.takes(now, line, &request, caller, queues, budget) {
                    // If only this entity is overloaded, the caller need not hold back its other calls.
                    return Err(if is_entitys { Reply::EntityFull } else { Reply::Full }.into());
                }
                Some(line)
            }
            Verdict::Refuse(reply) => return Err(reply),
        };
        let class = if line.is_some() { Class::WaitingCall } else { Class::Call };
        let permit = budget.issue(class.of(request.kind()), caller, Amount::of_call(&request));
        let askers = [(asker, request.seal())].into();
        let slot = queues.open_call(Invocation {
            askers,
            permit: Some(permit),
            ..Invocation::new(request, None, now)
        });
        match line {
            Some(line) => self.lines.push(line, slot),
            None => {
                budget.starts_left -= 1;
                queues.start_call(now, slot);
            }
        }
        Ok(())
    }

    /// Starts those that now have room. Returns those that must be turned away.
    pub fn poll(
        &mut self,
        env: &Env,
        queues: &mut Queues,
        budget: &mut Budget,
    ) -> Vec<(InvocationId, Box<Reply>)> {
        let (now, mut refused) = (env.now.moment, Vec::new());
        budget.starts_left = STARTS_IN_A_FLUSH;
        self.overloaded.retain(|_, until| now < *until);
        while let Some((_, slot)) = { self.lines.pop(may_leave(env, queues, budget)) } {
            let Some(call) = queues.open.get(slot) else { continue };
            match judge_again(env, call, queues, budget) {
                Verdict::Start => {
                    queues.open[slot]
                        .permit
                        .iter_mut()
                        .for_each(|it| budget.exchange(it, Class::Call));
                    budget.starts_left -= 1;
                    queues.start_call(now, slot);
                }
                Verdict::Wait(_) => self.lines.push(own_line(call), slot),
                Verdict::Refuse(reply) => refused.push((call.request.id(), reply)),
            }
        }
        refused
    }

    pub fn has_ready(&self, env: &Env, queues: &Queues, budget: &Budget) -> bool {
        budget.starts_left == 0 || self.lines.next(may_leave(env, queues, budget)).is_some()
    }

    #[cfg(test)]
    pub fn in_shared_lines(&self, queues: &Queues) -> usize {
        let Some(call) = self.lines.iter().next().map(|slot| &queues.open[*slot]) else { return 0 };
        self.lines.look_at(shared_line(&call.request, None)).0
    }

    /// Whether a line takes one more call. Each that it does not take keeps it closed for longer.
    fn takes(
        &mut self,
        now: Moment,
        line: Account,
        request: &EncodedRequest,
        caller: Option<ClientId>,
        queues: &Queues,
        budget: &Budget,
    ) -> bool {
        let (length, first) = self.lines.look_at(line);
        let first = first.and_then(|slot| queues.open.get(*slot));
        let owners = (request.kind(), caller, Amount::count(length));
        let takes = !self.overloaded.contains_key(&line.owner)
            && first.is_none_or(|call| now - call.arrived < OVERLOAD_AFTER)
            && budget.admits(Class::WaitingCall, owners, Amount::of_call(request));
        if !takes {
            self.overloaded.insert(line.owner, now + OVERLOAD_AFTER);
        }
        takes
    }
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
    judge(env, &call.request, caller_of(call.askers[0].0), queues, budget)
}

#[inline]
fn judge(
    env: &Env,
    request: &EncodedRequest,
    caller: Option<ClientId>,
    queues: &Queues,
    budget: &Budget,
) -> Verdict {
    let (handler, size) = (request.kind(), Amount::of_call(request));
    let (ahead, is_stuck) = queues.calls_ahead_of(request);
    let admits = |entity, size| budget.admits(Class::Call, (handler, caller, entity), size);
    let has_paused = !queues.view.paused_handlers.is_empty();
    let refusal = if env.is_disk_full {
        disk_is_full(env)
    } else if has_paused && queues.view.is_paused(request.entity(), request.handler()) {
        handler_is_paused()
    } else if is_stuck && !budget.has_room_aside(STUCK_CALLS, ahead, size) {
        Reply::Overloaded
    } else if admits(ahead, size) {
        return match budget.starts_left {
            0 => Verdict::Wait(Lacking::Shared),
            _ => Verdict::Start,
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

/// The line for one caller's calls to one handler.
fn shared_line(request: &EncodedRequest, caller: Option<ClientId>) -> Account {
    Class::WaitingCall.of(request.kind().then(Seal(caller.map_or(u64::MAX, |it| it.0))))
}

/// The same for one entity.
fn entity_line(request: &EncodedRequest, caller: Option<ClientId>) -> Account {
    Class::WaitingCall.of(shared_line(request, caller).owner.then(request.entity_hash()))
}

fn own_line(call: &Invocation) -> Account {
    entity_line(&call.request, caller_of(call.askers[0].0))
}

fn caller_of(asker: Asker) -> Option<ClientId> {
    asker.call().map(|(client, _)| client)
}

pub fn handler_is_paused() -> Reply {
    Reply::Unavailable { message: "an operator has paused this handler".into() }
}
