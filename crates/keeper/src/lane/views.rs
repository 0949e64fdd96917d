//! Keeps a lane's view current, and decides which of its peers' views to believe.
//!
//! A lane starts from the view that its keeper saved, which may be a rehearsal's. It takes a newer
//! one that is trusted at least as far as its own. In any doubt it asks the directory, whose answer
//! replaces its view whatever the versions are. `docs/internals/replication.md` has the rules under "Views".

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use twinrun_proto::proof::Statement;
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Moment, NodeId, Seal, Sealed, ShardId};

use super::Lane;
use crate::peer::Peer;
use crate::view_trust::{ViewRank, ViewSummary, ViewTrust};

/// Views that follow each other faster than this are spread as one, as when many workers start.
const SPREAD_EVERY: Duration = Duration::from_millis(40);
/// How often a lane compares its view with another keeper's, in case it missed one.
pub(super) const COMPARE_EVERY: Duration = Duration::from_secs(1);
const COMPARE_IN_DOUBT_EVERY: Duration = Duration::from_millis(150);
/// Any one peer may be down.
const COMPARISONS_IN_DOUBT: usize = 3;
/// A directory that has no leader proves nothing, and it may be waiting for a keeper whose view is
/// too old to list it there. Its replicas have compared their logs long before this time is up.
const HELP_DIRECTORY_AFTER: Duration = Duration::from_secs(10);
/// A silence this long starts that time again, as no logs can have been compared in it.
const RUMOUR_LAPSES: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Views {
    corrections: u32,
    /// Names the question to the directory that is open. It is dropped whenever the view changes,
    /// so an answer is never older than the view that it replaces.
    question: Option<u64>,
    questions_sent: u32,
    /// Since the directory last answered, a peer has seemed to be of another run.
    doubts_lineage: bool,
    /// When a peer's newer view was first and last heard of, which this lane does not believe and the
    /// directory has yet to judge.
    rumoured: Option<(Moment, Moment)>,
    /// The highest version of those views.
    rumoured_version: u64,
    spread_at: Moment,
    has_unspread: bool,
    compare_at: Moment,
}

impl Views {
    pub fn next_wake(&self) -> Moment {
        if self.has_unspread { self.spread_at.min(self.compare_at) } else { self.compare_at }
    }
}

impl Lane {
    /// The seal that came with the lane's view.
    pub fn view_seal(&self) -> Seal {
        self.env.view_seal
    }

    /// The shell saves the view of the lane with the highest rank, and then tells every lane.
    pub fn view_rank(&self) -> ViewRank {
        let (version, is_trusted) = (self.env.view.version, self.env.view_trust.is_trusted());
        ViewRank { corrections: self.views.corrections, version, is_trusted }
    }

    pub(super) fn send_view_summary(&mut self, to: NodeId) {
        self.out.send(to, Peer::ViewSummary(self.env.view_summary()));
    }

    /// The directory is asked soon, and until it answers. Returns whether the doubt is new.
    pub(super) fn doubt_view(&mut self) -> bool {
        let soon = self.env.now.moment.next_multiple_of(COMPARE_IN_DOUBT_EVERY);
        self.views.compare_at = self.views.compare_at.min(soon);
        !std::mem::replace(&mut self.views.doubts_lineage, true)
    }

    pub(super) fn compare_views(&mut self, with: NodeId, theirs: ViewSummary) {
        self.compare_runs(with, theirs.trust);
        let Self { env, .. } = self;
        if theirs.version > env.view.version {
            return self.send_view_summary(with);
        }
        let is_of_use = match theirs.seal == env.view_seal {
            true if env.view_trust.is_proven() => theirs.trust != env.view_trust,
            true => !theirs.trust.is_trusted(),
            false => env.view_trust.is_trusted() || !self.is_disk_suspect(with),
        };
        if is_of_use {
            self.out.send(with, self.env.view_message());
        }
    }

    fn is_disk_suspect(&self, to: NodeId) -> bool {
        let (directory, now) = (self.replicas.get(&ShardId::DIRECTORY), self.env.now.moment);
        self.env.config.forked.was_ever_disputed()
            || directory.is_some_and(|replica| replica.is_doubted_by(now, to))
    }

    /// `answers` are the questions that the directory's leader, if that is the sender, had heard
    /// before it proved the view.
    pub(super) fn hear_view(
        &mut self,
        from: NodeId,
        view: Arc<View>,
        (theirs, answers): (ViewSummary, Vec<u64>),
    ) {
        let ViewSummary { seal, trust, .. } = theirs;
        self.compare_runs(from, trust);
        let (own, own_trust) = (&self.env.view, self.env.view_trust);
        let is_of_this_run = self.is_of_this_run(from, trust);
        // An answer that cannot be believed yet may still corroborate the view.
        if is_of_this_run && self.views.question.is_some_and(|it| answers.contains(&it)) {
            let is_witness = self.is_other_lineage(trust) && self.has_logged(trust);
            if self.adopt_view(view, seal, trust) {
                self.forget_rumour();
                self.views.doubts_lineage = false;
                self.views.has_unspread |= is_witness;
            }
        } else if seal == self.env.view_seal {
            let is_witness = trust.is_trusted() || own.share_a_shard(from, self.env.config.node);
            if trust.is_proven() && !own_trust.is_proven() && is_of_this_run {
                self.adopt_view(view, seal, trust);
            } else if is_witness && !own_trust.is_trusted() {
                self.adopt_view(view, seal, ViewTrust::Corroborated);
            }
        } else if view.version > own.version {
            let is_believed = match own_trust {
                // A process of a rehearsal may still be running, with a proof of another lineage.
                ViewTrust::Proven { .. } => {
                    trust == own_trust || trust.is_proven() && from == self.env.config.node
                }
                _ => trust.is_trusted() && is_of_this_run,
            };
            match is_believed {
                true => _ = self.adopt_view(view, seal, trust),
                false => self.hear_rumour(&view, seal),
            }
        }
        // The other lanes have no replica of the directory to go by, and leave the asking to this one.
        let is_first_proof = !own_trust.is_proven() && self.env.view_trust.is_proven();
        if is_first_proof && self.out.speaks_for(ShardId::DIRECTORY) {
            self.out.send(self.env.config.node, self.env.view_message());
        }
    }

    /// Adopts a view that this lane's directory replica has proven, and passes it on.
    pub(super) fn spread_view(&mut self, view: Arc<View>, seal: Seal, trust: ViewTrust) {
        let is_news = view.version > self.env.view.version
            || seal == self.env.view_seal && trust != self.env.view_trust;
        // Calls wait for the view that ends a split.
        if view.slots.count() > self.env.view.slots.count() {
            self.views.spread_at = self.env.now.moment;
        }
        self.views.has_unspread |= is_news && self.adopt_view(view, seal, trust);
    }

    /// Returns false if the view is damaged, or if this keeper takes none.
    pub(super) fn adopt_view(&mut self, view: Arc<View>, seal: Seal, trust: ViewTrust) -> bool {
        if !self.may_use(&view, seal) {
            return false;
        }
        self.runs.note_adopted(trust);
        let Self { env, scheduler, out, views, .. } = self;
        if seal != env.view_seal {
            if view.version <= env.view.version {
                views.corrections += 1;
                tracing::warn!(
                    cause =
                        "its disk is from another run of the cluster, or from before a recovery",
                    "the directory has replaced a view that this keeper had"
                );
            }
            (env.view, env.view_seal) = (view.clone(), seal);
            scheduler.set_view(env.now, view);
        }
        (env.view_trust, views.question) = (trust, None);
        out.set_view(env.view.clone(), seal, trust);
        if views.rumoured_version <= env.view.version {
            self.forget_rumour();
        }
        self.follow_placements();
        self.hold_streams_of_other_runs();
        true
    }

    /// An outvoted disk is left as it is.
    fn may_use(&self, view: &View, seal: Seal) -> bool {
        let Self { env, .. } = self;
        !env.config.forked.is_outvoted(env.now.moment)
            && view.is_of_the_cluster_of(&env.view)
            && view.seal() == seal
    }

    /// A newer view that cannot be believed is a reason to ask the directory. If that stays silent,
    /// the view may open the one replica that it needs to elect a leader.
    fn hear_rumour(&mut self, view: &View, seal: Seal) {
        if !self.may_use(view, seal) {
            return;
        }
        let Self { env, views, .. } = self;
        let now = env.now.moment;
        let going_on = views.rumoured.filter(|(_, last)| now - *last < RUMOUR_LAPSES);
        let since = going_on.map_or(now, |(since, _)| since);
        if views.rumoured.replace((since, now)).is_none() {
            views.compare_at = now;
        }
        views.rumoured_version = views.rumoured_version.max(view.version);
        if now - since >= HELP_DIRECTORY_AFTER {
            self.open_directory_as_in(view);
        }
    }

    fn forget_rumour(&mut self) {
        (self.views.rumoured, self.views.rumoured_version) = (None, 0);
    }

    pub(super) fn poll_views(&mut self) {
        let Self { env, local, out, views, replicas, runs, .. } = self;
        let now = env.now.moment;
        if views.has_unspread && now >= views.spread_at {
            out.broadcast(&env.view_message());
            (views.has_unspread, views.spread_at) = (false, now + SPREAD_EVERY);
        }
        if now < views.compare_at {
            return;
        }
        let is_disputed = views.rumoured.is_some() || views.doubts_lineage;
        let needs_proof = !env.view_trust.is_proven() || is_disputed;
        // A forced recovery goes on from the newest view that the keepers which remain have taken.
        let may_recover = replicas.get(&ShardId::DIRECTORY).is_some_and(|it| it.is_leaderless(now));
        let is_in_doubt = !env.view_trust.is_trusted() || is_disputed || may_recover;
        let period = if is_in_doubt { COMPARE_IN_DOUBT_EVERY } else { COMPARE_EVERY };
        views.compare_at = now.next_multiple_of(period);
        // Every lane hears the answers, so one asks often for all.
        let count = match (is_in_doubt, out.speaks_for(ShardId::DIRECTORY)) {
            (true, true) if may_recover => env.view.nodes.len(),
            (true, true) => COMPARISONS_IN_DOUBT,
            (true, false) => 0,
            (false, _) => 1,
        };
        let keepers = env.view.with_role(Role::Keeper).map(|(node, _)| node);
        let peers =
            keepers.filter(|node| *node != env.config.node).choose_multiple(&mut local.rng, count);
        peers.iter().for_each(|peer| out.send(*peer, Peer::ViewSummary(env.view_summary())));
        if let Some(lineages) = runs.message() {
            peers.iter().for_each(|peer| out.send(*peer, lineages.clone()));
        }
        if needs_proof {
            let question = *views.question.get_or_insert_with(|| local.rng.random());
            let ask = Peer::AskView(Sealed::new(question));
            // This view may be wrong about who holds the directory. Any keeper names its leader.
            peers.iter().for_each(|peer| out.send(*peer, ask.clone()));
            out.send_to_leader(ShardId::DIRECTORY, views.questions_sent, ask);
            views.questions_sent = views.questions_sent.wrapping_add(1);
        }
    }
}
