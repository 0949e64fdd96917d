//! What operators have decided about the work that leaders may start.

mod encoding;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::losses::withdraw_older_declarations;
use super::{Revision, Setting, Subject};
use crate::quota::SendQuota;
use crate::retention::Retention;
use crate::view::{Builds, OTHER_SERVICES, ServicePolicy, Trust, View};
use crate::{BuildId, MachineId, Name, TimelineId};

/// The part of the view that says what leaders may start, and where. A change to it is confirmed
/// once every shard has logged it, since a keeper's view may be of any age.
///
/// Two copies are merged subject by subject. After a forced recovery of the directory, a shard's may
/// hold changes that the directory has lost, and lack those that it has made since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Policies {
    /// A restored shard holds those of the cluster that was backed up, and must not follow them.
    pub history: TimelineId,
    pub revision: Revision,
    /// When each subject last changed.
    pub changed: BTreeMap<Subject, Revision>,
    pub services: BTreeMap<Name, ServicePolicy>,
    pub paused_handlers: BTreeSet<Name>,
    pub builds: Builds,
    pub withdrawn_build: Option<BuildId>,
    pub rolled_back_builds: BTreeSet<BuildId>,
    pub machines: BTreeMap<MachineId, Trust>,
    /// It is encoded last, and only if `changed` lists it, which no earlier release's policies do.
    #[serde(skip)]
    pub retention: Retention,
    /// It follows that, on the same terms.
    #[serde(skip)]
    pub send_quota: SendQuota,
}

impl Policies {
    pub fn of(view: &View) -> Self {
        let changed = view.added.revisions.recent.iter().filter(|(it, _)| it.is_of_policy());
        Self {
            history: view.history,
            revision: view.added.revisions.latest,
            changed: changed.map(|(subject, revision)| (subject.clone(), *revision)).collect(),
            services: view.services.clone(),
            paused_handlers: view.paused_handlers.clone(),
            builds: view.builds.clone(),
            withdrawn_build: view.added.withdrawn_build,
            rolled_back_builds: view.added.rolled_back_builds.clone(),
            machines: view.machines.iter().map(|(id, it)| (*id, it.trust.clone())).collect(),
            retention: view.retention,
            send_quota: view.added.send_quota,
        }
    }

    /// Puts these in the place of the view's own, with which they must have been merged.
    pub fn apply_to(&self, view: &mut View) {
        view.added.revisions.latest = self.revision;
        view.added.revisions.recent.extend(self.changed.clone());
        view.services = self.services.clone();
        view.paused_handlers = self.paused_handlers.clone();
        let mut registered = std::mem::replace(&mut view.builds, self.builds.clone()).registered;
        view.builds.registered.append(&mut registered);
        view.added.withdrawn_build = self.withdrawn_build;
        view.added.rolled_back_builds = self.rolled_back_builds.clone();
        view.retention = self.retention;
        view.added.send_quota = self.send_quota;
        for (machine, trust) in &self.machines {
            view.machines.entry(*machine).or_default().trust = trust.clone();
        }
    }

    /// Whether these hold a change that the view lacks.
    pub fn are_news_to(&self, view: &View) -> bool {
        let known = &view.added.revisions.recent;
        self.history == view.history
            && self.changed.iter().any(|(subject, revision)| known.get(subject) < Some(revision))
    }

    /// Has the last change to each subject. `other` is ignored if it is of another history.
    #[must_use]
    pub fn merged_with(self, other: &Self) -> Self {
        if other.history != self.history {
            return self;
        }
        // A build that takes over by itself raises no revision, so a tie goes to the later copy.
        let (mut later, mut earlier) = (self, other.clone());
        if earlier.revision > later.revision {
            std::mem::swap(&mut later, &mut earlier);
        }
        later.list_services_of(&earlier);
        earlier.list_services_of(&later);
        for (subject, revision) in &earlier.changed {
            if later.changed.get(subject) < Some(revision) {
                later.copy(subject, &earlier);
                later.changed.insert(subject.clone(), *revision);
            }
        }
        withdraw_older_declarations(&mut later.services, &later.changed);
        later
    }

    /// For the policies of a view that may be a rehearsal's. They resume no handler, release no
    /// machine and choose no build against those that a shard has logged.
    #[must_use]
    pub fn held_to(self, logged: &Self) -> Self {
        let mut held = self.merged_with(logged);
        held.paused_handlers.extend(logged.paused_handlers.iter().cloned());
        let machines = logged.machines.iter().map(|(id, trust)| (*id, trust.clone()));
        held.machines.extend(machines.filter(|(_, it)| matches!(it, Trust::Quarantined { .. })));
        if held.changed.get(&Subject::Builds) != logged.changed.get(&Subject::Builds) {
            held.copy(&Subject::Builds, logged);
        }
        held
    }

    /// Gives each service that only `other` lists the policy that it has here. A pause of all other
    /// services is a pause of that one, but their resumption does not end a pause of its own.
    fn list_services_of(&mut self, other: &Self) {
        let pause_of = |name: &str| Subject::Service(name.into(), Setting::Pause);
        let unlisted = ServicePolicy::of_unlisted(&self.services);
        let paused_at = self.changed.get(&pause_of(OTHER_SERVICES)).copied();
        for name in other.services.keys() {
            if !self.services.contains_key(name) {
                self.services.insert(name.clone(), unlisted);
                let paused_at = paused_at.filter(|_| unlisted.paused);
                self.changed.extend(paused_at.map(|at| (pause_of(name), at)));
            }
        }
    }

    fn copy(&mut self, subject: &Subject, from: &Self) {
        match subject {
            Subject::Service(name, setting) => {
                let theirs = from.services.get(name).copied().unwrap_or_default();
                let own = self.services.entry(name.clone()).or_default();
                match setting {
                    Setting::Pause => {
                        (own.paused, own.paused_by_restore) =
                            (theirs.paused, theirs.paused_by_restore)
                    }
                    Setting::Deduplication => own.deduplicates_for_s = theirs.deduplicates_for_s,
                    Setting::Rate => own.max_per_s = theirs.max_per_s,
                    Setting::InFlight => own.max_in_flight = theirs.max_in_flight,
                }
            }
            Subject::Handler(name) => {
                self.paused_handlers.remove(name);
                self.paused_handlers.extend(from.paused_handlers.get(name).cloned());
            }
            Subject::Machine(id) => {
                self.machines.insert(*id, from.machines.get(id).cloned().unwrap_or_default());
            }
            Subject::Builds => {
                (self.builds, self.withdrawn_build) = (from.builds.clone(), from.withdrawn_build);
                self.rolled_back_builds = from.rolled_back_builds.clone();
            }
            Subject::Retention => self.retention = from.retention.with_archive_of(self.retention),
            Subject::Archive => self.retention = self.retention.with_archive_of(from.retention),
            Subject::SendQuota => self.send_quota = from.send_quota,
            // Their revisions are all that there is to them.
            Subject::Declaration(_) | Subject::Loss | Subject::UndatedKeys => {}
            Subject::Node(_) | Subject::Alarm | Subject::Splits => {}
        }
    }
}
