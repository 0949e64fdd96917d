//! Starts invocations in the allocations of those that have ended, which are still in the cache.

use std::rc::Rc;

use twinrun_proto::effect::Salt;
use twinrun_proto::request::Record;
use twinrun_proto::worker::Step;

use super::calls::Calls;
use super::{Host, Invocation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Performs the reads that are not on the tape, and records them.
    Lead,
    /// Waits for the lead's events.
    Follower,
    /// Runs the handler on one worker, up to the point where it first asks for its state.
    Prelude,
    /// Has only the tape, and keeps a transcript.
    Replay,
}

/// Each spare one holds on to its last request.
const SPARES: usize = 16;

/// Where one thread's handlers are played.
pub(crate) struct Stage {
    pub host: Rc<Host>,
    spares: Vec<Rc<Invocation>>,
}

impl Stage {
    pub fn new(host: Host) -> Self {
        Self { host: Rc::new(host), spares: Vec::new() }
    }

    #[inline]
    pub(super) fn start(
        &mut self,
        role: Role,
        salt: Salt,
        step: Step,
        record: Option<Record>,
    ) -> Rc<Invocation> {
        let calls = Calls::new(role == Role::Replay);
        let Some(mut started) = self.spares.pop() else {
            return Rc::new(Invocation::new(self.host.clone(), salt, step, record, calls));
        };
        let invocation = Rc::get_mut(&mut started).expect("nothing else refers to a spare one");
        invocation.clock.set(step.tape.began);
        invocation.calls = calls;
        (invocation.salt, invocation.step, invocation.record) = (salt, step, record);
        started
    }

    /// A handler may have hidden its context somewhere. Its invocation is then not used again.
    #[inline]
    pub(super) fn retire(&mut self, mut ended: Rc<Invocation>) {
        if self.spares.len() < SPARES
            && let Some(invocation) = Rc::get_mut(&mut ended)
        {
            invocation.clear();
            self.spares.push(ended);
        }
    }
}
