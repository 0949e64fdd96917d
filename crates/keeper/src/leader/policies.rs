//! The policies that a leader follows: its view's, with any later changes that its shard has logged.
//!
//! A keeper that is cut off from the directory, or has restarted, may have any old view. Its shard's
//! log has every change of policy that was confirmed, even one that the directory has lost.

use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::audit::Operation;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::order::{Order, Policies, Revision};
use twinrun_proto::view::{Change, View};
use twinrun_proto::{Moment, Sealed, TokenId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::PoliciesKey;

use super::proposal::Proposal;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

const REINSTATE_EVERY: Duration = Duration::from_millis(150);
/// How long a command's policies wait for the view that bears them out. It comes within a round trip,
/// unless the keeper is cut off from the directory.
const AWAIT_VIEW_FOR: Duration = Duration::from_millis(300);

pub struct ShardPolicies {
    /// The newest that are in the log, or on their way into it.
    logged: Option<Policies>,
    /// The lane's view at the last call of `changed_view` and whether it was trusted, unless
    /// `logged` has changed since.
    seen: Option<(Arc<View>, bool)>,
    /// When next to tell the directory of `logged`, if that view lacks any of it.
    reinstate_at: Moment,
    offers: u32,
    /// Whether the shard has been recovered, and some shard may have yet to log the hold.
    awaits_hold: bool,
    suggest_hold_at: Moment,
    /// Since when callers have brought policies that the view lacks, and the revision that it then had.
    ahead_since: Option<(Moment, Revision)>,
    /// What the leader follows, if that is not what the view says.
    pub overriding: Option<Arc<Policies>>,
}

impl ShardPolicies {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        let logged = tables.get(&PoliciesKey)?;
        Ok(Self {
            logged,
            seen: None,
            reinstate_at: Moment::NEVER,
            offers: 0,
            awaits_hold: false,
            suggest_hold_at: Moment::default(),
            ahead_since: None,
            overriding: None,
        })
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
        let logged = self.logged.as_ref().filter(|it| it.history == view.history);
        let may_be_lost =
            view.added.recoveries > 0 && logged.is_some_and(|it| it.are_news_to(&view));
        self.reinstate_at = if may_be_lost { env.now.moment } else { Moment::NEVER };
        self.overriding = logged.and_then(|logged| {
            let own = Policies::of(&view);
            let merge = if is_trusted { Policies::merged_with } else { Policies::held_to };
            Some(merge(own.clone(), logged)).filter(|it| *it != own).map(Arc::new)
        });
        self.overriding.iter().for_each(|policies| policies.apply_to(Arc::make_mut(&mut view)));
        if self.awaits_hold {
            Arc::make_mut(&mut view).pause_all_services();
        }
        Some(view)
    }

    pub fn follow_recovery(&mut self, awaits_hold: bool) {
        if std::mem::replace(&mut self.awaits_hold, awaits_hold) != awaits_hold {
            self.seen = None;
        }
    }

    /// How long the logged policies keep dated keys, or 0 if there are none.
    pub fn logged_keep_keys_s(&self) -> u32 {
        self.logged.as_ref().map_or(0, |policies| policies.retention.keep_keys_s)
    }

    /// Repeated until the view shows them, so that operators see the policies that are in force.
    pub fn offer_lost(&mut self, env: &Env, out: &mut Out) {
        if let Some(logged) = self.logged.as_ref().filter(|_| env.now.moment >= self.reinstate_at) {
            self.reinstate_at = env.now.moment + REINSTATE_EVERY;
            let sealed = Sealed::new((env.view_seal, logged.clone()));
            out.suggest(Change::Reinstate(Box::new(sealed)), self.offers);
            self.offers = self.offers.wrapping_add(1);
        }
    }

    /// The command that would pause the services may have been killed, and the
    /// other shards should not pay on meanwhile. An order that comes late cannot undo a resumption.
    pub fn suggest_hold(&mut self, env: &Env, out: &mut Out) {
        if self.awaits_hold
            && env.view_trust.is_proven()
            && !env.view.are_all_services_paused()
            && env.now.moment >= self.suggest_hold_at
        {
            self.suggest_hold_at = env.now.moment + REINSTATE_EVERY;
            let (history, issued_at) = (env.view.history, env.view.added.revisions.latest);
            let order = Order { change: Change::NoteLoss, history, issued_at };
            out.suggest(Change::Order(Box::new(Sealed::new(order))), self.offers);
            self.offers = self.offers.wrapping_add(1);
        }
    }

    /// The leader follows these as it logs them, so whatever it started under earlier ones is before them.
    ///
    /// Only the view can show that the directory has recorded them. A shard that is cut off must still
    /// take a pause, so it then goes by the token's word, and records that itself.
    pub fn log(
        &mut self,
        env: &Env,
        asker: Asker,
        token: Option<TokenId>,
        sealed: Sealed<Policies>,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let Some(policies) = sealed.clone().open().filter(|it| it.history == env.view.history)
        else {
            return out.reply(asker, Reply::Garbled);
        };
        let known = self.logged.iter().fold(Policies::of(&env.view), Policies::merged_with);
        if token.is_some() && policies.clone().merged_with(&known) != known {
            self.ahead_since.take_if(|(_, revision)| *revision != known.revision);
            let (since, _) = *self.ahead_since.get_or_insert((env.now.moment, known.revision));
            if env.now.moment < since + AWAIT_VIEW_FOR {
                return out.reply(
                    asker,
                    Reply::Unavailable {
                        message: "its leader has yet to hear of the change".into(),
                    },
                );
            }
            proposal
                .questions
                .audit(asker, Operation::of_policies(proposal.shard, &policies, token));
            if !proposal.questions.has_room(env) || !env.has_room_for_log {
                // They are turned away, and must not be followed with no record.
                return proposal.ask(env, (asker, 0), Item::Policies(Box::new(sealed)), out);
            }
        }
        let merged = self.logged.iter().fold(policies, Policies::merged_with);
        (self.logged, self.seen) = (Some(merged), None);
        proposal.ask(env, (asker, 0), Item::Policies(Box::new(sealed)), out);
    }
}
