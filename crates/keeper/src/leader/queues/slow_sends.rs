//! The sends whose runs take long, as when their handler waits in its turn.
//!
//! Such a run leaves the room that all sends share, and counts against its own handler. While a handler
//! has as many as that room holds, its further sends wait. So it holds up no other handler's.

use std::collections::VecDeque;

use twinrun_proto::{Entity, Moment, Seal};

use super::Queues;
use crate::leader::invocation::{Class, Invocation};
use crate::leader::timing::LONG_WAIT;
use crate::{Map, Set};

/// All slow runs together hold at most so many rooms' worth of sends, which bounds their memory.
const ROOMS: usize = 16;

/// A handler, and the class of its sends.
pub type Kind = (Seal, usize);

/// What a run that has left the common room holds instead.
#[derive(Clone, Copy)]
pub struct SlowRun {
    kind: Kind,
    sends: usize,
}

#[derive(Default)]
pub struct SlowSends {
    handlers: Map<Kind, Handler>,
    /// In all slow runs.
    sends: usize,
}

#[derive(Default)]
struct Handler {
    runs: usize,
    /// The entities whose next send is for this handler, longest first.
    line: VecDeque<Entity>,
    in_line: Set<Entity>,
}

fn kind_of(send: &Invocation) -> Option<Kind> {
    send.sender.map(|sender| (send.request.kind(), sender.class as usize))
}

impl SlowSends {
    /// Whether a send must wait for its handler's slow runs. If so, its entity is woken when it need not.
    #[inline]
    pub fn holds_back(&mut self, send: &Invocation, limits: [usize; 2]) -> bool {
        if self.handlers.is_empty() {
            return false;
        }
        let Some(kind @ (_, class)) = kind_of(send) else { return false };
        let Some(handler) = self.handlers.get_mut(&kind).filter(|it| it.runs >= limits[class])
        else {
            return false;
        };
        if handler.in_line.insert(send.request.entity().clone()) {
            handler.line.push_back(send.request.entity().clone());
        }
        true
    }

    pub fn note_ended(&mut self, SlowRun { kind, sends }: SlowRun) {
        self.sends -= sends;
        self.handlers.entry(kind).and_modify(|handler| handler.runs -= 1);
    }

    pub fn has_ready(&self, limits: [usize; 2]) -> bool {
        self.handlers.iter().any(|((_, class), it)| it.runs < limits[*class] && !it.line.is_empty())
    }
}

impl Queues {
    /// Takes the sends of runs that have long been at their crews out of the common room.
    pub(super) fn excuse_slow_sends(&mut self, now: Moment) {
        let most = ROOMS * self.send_limits[Class::Direct as usize];
        for run in self.runs.values_mut().filter(|run| run.sends != [0, 0] && run.back.is_none()) {
            let mut steps = run.steps.iter().filter_map(|slot| self.open.get(*slot));
            let sends = usize::from(run.sends[0] + run.sends[1]);
            if let Some(first) = steps.find(|step| step.sender.is_some())
                && now - first.started >= LONG_WAIT
                && self.slow_sends.sends + sends <= most
                && let Some(kind) = kind_of(first)
            {
                self.room.give_back(std::mem::take(&mut run.sends));
                run.slow = Some(SlowRun { kind, sends });
                self.slow_sends.sends += sends;
                self.slow_sends.handlers.entry(kind).or_default().runs += 1;
            }
        }
    }

    /// Wakes the entities that were held back for a handler which has room again.
    pub(super) fn wake_held_back(&mut self) {
        self.slow_sends.handlers.retain(|(_, class), Handler { runs, line, in_line }| {
            let room = self.send_limits[*class].saturating_sub(*runs);
            for entity in line.drain(..room.min(line.len())) {
                in_line.remove(&entity);
                self.entities.wake((&entity).into());
            }
            *runs > 0 || !line.is_empty()
        });
    }
}
