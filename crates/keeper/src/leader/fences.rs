//! Keeps a build that is being withdrawn from storing what its successor could not read.

use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::deployment::Fence;
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::Ending;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Sealed, Timestamp};
use twinrun_scheduler::Agreed;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::FencesKey;
use twinrun_shard::{Tables, fences};

use super::invocation::Invocation;
use super::proposal::Proposal;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

pub const FENCED: &str = "its build has a later schema, and is being withdrawn";

/// Those that are in the log, or on their way into it.
#[derive(Default)]
pub struct Fences(Vec<Fence>);

impl Fences {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        Ok(Self(tables.get(&FencesKey)?.unwrap_or_default()))
    }

    /// The leader keeps to it at once, so every commit that it would have stopped is before it in the log.
    pub fn log(
        &mut self,
        env: &Env,
        asker: Asker,
        sealed: Sealed<(Fence, Duration)>,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let Some((fence, lasts)) = sealed.open() else { return out.reply(asker, Reply::Garbled) };
        let fence = Fence { until: env.now.wall + lasts, ..fence };
        fences::add(&mut self.0, fence.clone());
        proposal.ask(env, (asker, 0), Item::Fence(Box::new(Sealed::new(fence))), out);
    }

    /// Whether [`Self::stop`] can be true of this build.
    #[inline]
    pub fn name(&self, build: BuildId) -> bool {
        self.0.iter().any(|fence| fence.builds.contains(&build))
    }

    pub fn await_change(&self, view: &View, now: Timestamp) -> bool {
        self.0.iter().any(|fence| fence.awaits_change(view, now))
    }

    /// Whether this outcome must not be logged. A suspended invocation may have paid, so it goes on.
    /// The command that has put up the fence waits for those, and no other may join them.
    pub fn stop(
        &self,
        (build, invocation, step): (BuildId, &Invocation, &Agreed),
        view: &View,
        now: Timestamp,
    ) -> bool {
        let ending = step.uncommitted.as_deref();
        let may_write = matches!(ending, None | Some(Ending::Joint(_) | Ending::Suspend { .. }));
        may_write
            && !invocation.is_suspended()
            && self.0.iter().any(|it| it.stops(build, view, now))
    }
}
