//! The policies that a leader follows: its view's, or its shard's if those are newer.
//!
//! A keeper that is cut off from the directory, or has restarted, may have any old view. Its shard's
//! log has every change of policy that was confirmed.

use std::sync::Arc;

use twinrun_proto::Sealed;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::order::Policies;
use twinrun_proto::view::View;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::PoliciesKey;

use super::proposal::Proposal;
use crate::env::Env;
use crate::out::{Asker, Out};

pub struct ShardPolicies {
    /// The newest that are in the log, or on their way into it.
    logged: Option<Policies>,
    /// The lane's view at the last call of `changed_view` and whether it was trusted, unless
    /// `logged` has changed since.
    seen: Option<(Arc<View>, bool)>,
}

impl ShardPolicies {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        Ok(Self { logged: tables.get(&PoliciesKey)?, seen: None })
    }

    /// The lane's view with the policies to follow, if it may have changed since the last call.
    pub fn changed_view(&mut self, env: &Env) -> Option<Arc<View>> {
        let is_trusted = env.view_trust.is_trusted();
        if self.seen.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, &env.view) && it.1 == is_trusted)
        {
            return None;
        }
        self.seen = Some((env.view.clone(), is_trusted));
        let mut view = env.view.clone();
        let Some(logged) = self.logged.as_ref().filter(|it| it.history == view.history) else {
            return Some(view);
        };
        if logged.are_newer_than(&view) {
            let View { services, paused_handlers, .. } = Arc::make_mut(&mut view);
            (*services, *paused_handlers) =
                (logged.services.clone(), logged.paused_handlers.clone());
        } else if !is_trusted {
            // It may be a rehearsal's, so it resumes no handler. No effect is claimed under it anyway.
            Arc::make_mut(&mut view).paused_handlers.extend(logged.paused_handlers.iter().cloned());
        }
        Some(view)
    }

    /// The directory has committed these, so the leader follows them at once. Whatever it started
    /// under earlier ones is before them in the log.
    pub fn log(
        &mut self,
        env: &Env,
        (asker, sealed): (Asker, Sealed<Policies>),
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let Some(policies) = sealed.clone().open().filter(|it| it.history == env.view.history)
        else {
            return out.reply(asker, Reply::Garbled);
        };
        if self.logged.as_ref().is_none_or(|logged| policies.supersede(logged)) {
            (self.logged, self.seen) = (Some(policies), None);
        }
        proposal.ask(env, (asker, 0), Item::Policies(Box::new(sealed)), out);
    }
}
