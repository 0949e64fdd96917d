//! Builds a leader from the store, and logs what it must before anything else.

use twinrun_proto::client::Leadership;
use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::Epoch;
use twinrun_proto::view::View;
use twinrun_proto::{Seal, Sealed, ShardId, TokenId};
use twinrun_shard::Tables;
use twinrun_shard::deletion::Search;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{ReachedKey, SearchedKey};

use super::admission::Admission;
use super::background::Background;
use super::budget::Budget;
use super::context::Core;
use super::effects::{Backlog, Effects};
use super::endings::Waits;
use super::fences::Fences;
use super::policies::ShardPolicies;
use super::proposal::Proposal;
use super::queues::{Queues, Suspensions};
use super::sends::Sends;
use super::sharing::Sharing;
use super::splitter::Splitter;
use super::takeover::Takeover;
use super::{Leader, audit};
use crate::env::Env;
use crate::out::Out;

/// Has the directory state its view. It takes this one only if it has none, or has just lost commits.
/// A recovery's plan has then given this lane the newest view of its roll call. One that the lane has
/// only heard of may be from a rehearsal's disk, which an operator has set aside since.
pub fn publication(env: &Env) -> Item {
    Item::Publish(Box::new(View::clone(&env.view)), env.view_seal)
}

impl Leader {
    /// An erasure's search is slow, so it waits for this replica's next term.
    pub fn pause_search(&mut self) -> Option<Search> {
        self.background.eraser.pause()
    }

    pub fn resume_search(&mut self, paused: Search, tables: &mut Tables) -> Result<(), Damaged> {
        self.background.eraser.resume(paused, tables)
    }

    pub fn into_backlog(self) -> Backlog {
        self.effects.claims.into_backlog()
    }

    /// `suspensions` must have been read to their end.
    pub fn take_office(
        env: &Env,
        shard: ShardId,
        term: u64,
        epoch: Epoch,
        suspensions: Suspensions,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<Self, Damaged> {
        let (now, mut budget) = (env.now.moment, Budget::new(&env.config.tuning));
        let mut proposal = Proposal::new(shard, term);
        if shard == ShardId::DIRECTORY {
            proposal.push(publication(env));
        }
        tables.begin_counting_sends()?;
        let admission = Admission::load(env, tables)?;
        let queues = Queues::load(env, tables, (shard, term), &mut budget, suspensions)?;
        let mut leader = Self {
            admission,
            waits: Waits::default(),
            sends: Sends::load(env, epoch, tables, &mut proposal)?,
            effects: Effects::load(env, shard, term, tables)?,
            policies: ShardPolicies::load(tables)?,
            fences: Fences::load(tables)?,
            background: Background::load(env, tables)?,
            takeover: Takeover::load(tables)?,
            sharing: Sharing::load(tables)?,
            splitter: Splitter::load(now, shard, tables)?,
            new_reads: Default::default(),
            must_restate_view: false,
            has_logged_start: false,
            has_unapplied_doubt: false,
            has_unapplied_entries: false,
            core: Core { queues, budget, proposal },
        };
        // Half of the numbers leave room to count on.
        leader.effects.claims.first_token = epoch.0 / 2;
        leader.follow_policies(env);
        tracing::info!(%shard, term, "a leader takes office");
        out.counters.elections += 1;
        out.announce(Leadership { shard, term, leader: env.config.node });
        Ok(leader)
    }

    /// For a leader that has just taken office.
    pub fn record_interruptions(
        &mut self,
        env: &Env,
        recovered_by: Option<TokenId>,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        audit::record_interruptions(env, recovered_by, tables, &mut self.core.proposal)
    }

    /// Logs once that the shard has served after the cold start of this name.
    pub fn note_served_after(&mut self, start: Seal) {
        if !std::mem::replace(&mut self.has_logged_start, true) {
            self.core.proposal.push(Item::ServedAfter(start));
        }
    }

    /// Must come before a new leader's first poll. Its log has been through so many forced recoveries.
    /// If this replica got the order for the last, its feed was `proven` that far by then.
    pub fn note_recoveries(
        &mut self,
        env: &Env,
        recoveries: u64,
        proven: Option<FeedPosition>,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        if self.core.proposal.shard == ShardId::DIRECTORY {
            return Ok(());
        }
        self.core.queues.loans.follow_search(tables)?;
        if tables.has_new_recovery(recoveries)? {
            if let Some(end) = proven
                && tables.get(&ReachedKey)?.is_none()
            {
                // The items below count the lost time from it.
                self.core.proposal.push_first(Item::ProvenUntil(Sealed::new(end)), 0);
            }
            if recoveries > tables.get(&SearchedKey)?.unwrap_or_default() {
                self.core.queues.loans.await_search(&mut self.core.proposal);
                self.admission.expiry.note_recovery();
            }
            self.core.proposal.push(Item::Recovered { shards: env.view.started_shards() });
            if let Some(staying) = self.splitter.staying_slots(&env.view) {
                // It must come before any batch is stated again.
                self.core.proposal.push_first(Item::Disown(Sealed::new(staying)), 0);
            }
        }
        Ok(())
    }
}
