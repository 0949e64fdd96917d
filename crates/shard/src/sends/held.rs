//! The last commit of each loan that an entry has decided, held back in case the loan's return follows.
//!
//! Most loans serve one call, so one send then does for both.

use twinrun_proto::Entity;
use twinrun_proto::atomic::loan::LoanStep;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::PendingSend;

use super::Outbox;
use crate::context::Context;

impl Outbox {
    /// Posts the send that holds this step, behind every earlier step between the same two entities.
    pub fn post_step(
        &mut self,
        cx: &mut Context,
        step: &LoanStep,
        send: PendingSend,
    ) -> Result<(), Damaged> {
        let ends = (send.to.clone(), send.from.clone());
        if step.commit().is_some() {
            let earlier = self.held.insert(ends, send);
            return earlier.map_or(Ok(()), |earlier| self.post(cx, &earlier).map(drop));
        }
        for send in self.held.remove(&ends).iter().chain([&send]) {
            self.post(cx, send)?;
        }
        Ok(())
    }

    /// Has the held commit from a host to an entity return its loan too. Returns false if none is held.
    pub fn return_with_commit(
        &mut self,
        cx: &mut Context,
        entity_and_host: &(Entity, Entity),
    ) -> Result<bool, Damaged> {
        let Some(commit) = self.held.remove(entity_and_host) else { return Ok(false) };
        let handler = match &*commit.handler {
            LoanStep::CONCLUDE => LoanStep::CONCLUDE_AND_RETURN,
            _ => LoanStep::COMMIT_AND_RETURN,
        };
        self.post(cx, &PendingSend { handler: handler.into(), ..commit }).map(|_| true)
    }

    /// Must come before the entry ends, and before a split changes the routes.
    #[inline]
    pub fn post_held(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        while let Some((_, commit)) = self.held.pop_first() {
            self.post(cx, &commit)?;
        }
        Ok(())
    }
}
