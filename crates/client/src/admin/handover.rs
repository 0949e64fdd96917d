//! Makes a change of builds only if each build can read the entities that it is to take over.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use twinrun_proto::deployment::{Census, Deployment, Fence, StateSchemas};
use twinrun_proto::order::Revision;
use twinrun_proto::sample::StoredValue;
use twinrun_proto::view::{Builds, Trial, View};
use twinrun_proto::{BuildId, NodeId, Seal};

use super::Admin;
use super::census::{DRAIN_TIME, describe_unreadable};
use crate::Error;

const ADVICE: &str = "To go ahead anyway, pass --force, or `force=true` over HTTP";
/// A fence is planned to last this much longer than its census needs, for the change itself. Half of
/// it must be left when the change is sent.
const CHANGE_TIME: Duration = Duration::from_secs(24);

/// A build takes entities over from others.
#[derive(Debug, PartialEq)]
pub(super) struct Handover {
    pub to: BuildId,
    from: BTreeSet<BuildId>,
    /// The entities of this trial are not among them.
    except: Option<Trial>,
}

/// What a deployment does to the builds.
pub(super) struct Plan {
    build: BuildId,
    deployment: Deployment,
    active: Option<BuildId>,
    pub handovers: Vec<Handover>,
}

/// What a handover is checked by.
struct Check {
    to: BuildId,
    schemas: StateSchemas,
    census: Census,
    /// Entities outlive their code, so a type that is retired must not hold builds up. A rollback
    /// retires none, and these are the types that it withdraws. `None` if that may be any.
    withdrawn_types: Option<StateSchemas>,
    /// The builds that may write what `to` cannot read.
    ahead: BTreeSet<BuildId>,
}

impl Plan {
    pub fn new(builds: &Builds, build: BuildId, deployment: Deployment) -> Self {
        let (active, trial) = match deployment {
            Deployment::Activate => (Some(build), None),
            Deployment::Try(percent) => (builds.active, Some(Trial { build, percent })),
            Deployment::RollBack if builds.active == Some(build) => (builds.previous, None),
            Deployment::RollBack => (builds.active, builds.trial.filter(|it| it.build != build)),
        };
        let is_within = |inner: Trial, outer: Option<Trial>| {
            outer.is_some_and(|it| it.build == inner.build && it.percent >= inner.percent)
        };
        let running = builds.active.into_iter().chain(builds.trial.map(|it| it.build));
        let handover = |to, except| Handover {
            to,
            from: running.clone().filter(|it| *it != to).collect(),
            except,
        };
        let active_gains =
            active != builds.active || builds.trial.is_some_and(|old| !is_within(old, trial));
        let grown = trial.filter(|new| !is_within(*new, builds.trial) && Some(new.build) != active);
        let handovers = (grown.map(|trial| handover(trial.build, None)).into_iter())
            .chain(active.filter(|_| active_gains).map(|active| handover(active, trial)));
        Self { build, deployment, active, handovers: handovers.collect() }
    }
}

impl Check {
    /// Once the census has passed, any entity of a later schema is a trial's. So are its requests, but
    /// for those that the active build has issued itself.
    fn takes(&self, value: &StoredValue) -> bool {
        let latest = self.schemas.get(value.entity.kind());
        let is_later = latest.is_some_and(|it| value.entity_schema > *it);
        !self.census.except.is_some_and(|trial| is_later || trial.covers(&value.entity))
    }

    fn minds(&self, kind: &str) -> bool {
        self.census.readable.contains_key(kind)
            || self.withdrawn_types.as_ref().is_none_or(|it| it.contains_key(kind))
    }
}

impl Admin {
    /// `workers` has those of each handover's build. The change must be issued as of `issued_at`.
    pub(super) async fn hand_over(
        &self,
        (view, issued_at): (&View, Revision),
        plan: &Plan,
        workers: Vec<VecDeque<NodeId>>,
    ) -> Result<(), Error> {
        let (mut checks, mut census_time) = (Vec::new(), Duration::ZERO);
        for (handover, workers) in plan.handovers.iter().zip(workers) {
            let check = self.prepare(view, handover, plan.deployment).await.map_err(advise)?;
            // Most refusals come here, and so hold no build up.
            let began = Instant::now();
            self.check_strands_none(&check).await.map_err(advise)?;
            census_time += began.elapsed();
            self.check_reads_sample(handover.to, workers, |it| check.takes(it))
                .await
                .map_err(advise)?;
            checks.extend(Some(check).filter(|it| !it.ahead.is_empty()));
        }
        let change = self.change(plan.deployment.of(plan.build));
        let Some(active) = plan.active.filter(|_| !checks.is_empty()) else { return change.await };

        let builds = checks.iter().flat_map(|it| &it.ahead).copied().collect();
        let (id, timeline, until) = (Seal(rand::random()), view.history, Default::default());
        let fence = Fence { id, timeline, builds, issued_at, until, active };
        let (began, lasts) = (Instant::now(), DRAIN_TIME + 3 * census_time + CHANGE_TIME);
        let outcome = match self.check_behind(&fence, lasts, &checks).await {
            Err(error) => Err(advise(error)),
            Ok(()) if began.elapsed() + CHANGE_TIME / 2 > lasts => {
                Err(advise(Error::Unavailable("the count took too long".into())))
            }
            Ok(()) => match change.await {
                refused @ Err(Error::Conflict(_)) => refused,
                Ok(()) if began.elapsed() > lasts => return self.check_after_lapse(&checks).await,
                // The change is made, or may yet be, so the fence must stay.
                other => return other,
            },
        };
        // It lapses by itself in any shard that does not answer.
        let lifted = Fence { builds: BTreeSet::new(), ..fence };
        _ = Self::new(self.hasty.clone()).put_up(&lifted, Duration::ZERO).await;
        outcome
    }

    /// Checks the build that is to succeed a deserted one. That has no crew, and so needs no fence.
    pub(super) async fn check_heir(&self, view: &View, heir: BuildId) -> Result<(), Error> {
        let handover = Handover { to: heir, from: BTreeSet::new(), except: None };
        self.check_strands_none(&self.prepare(view, &handover, Deployment::Activate).await?)
            .await?;
        let workers = view.nodes.iter().filter(|(_, node)| node.build == Some(heir));
        self.check_reads_sample(heir, workers.map(|(id, _)| *id).collect(), |_| true).await
    }

    async fn prepare(
        &self,
        view: &View,
        handover: &Handover,
        deployment: Deployment,
    ) -> Result<Check, Error> {
        let schemas = self.catalog_of(handover.to).await?.state_schemas;
        let mut readable = schemas.clone();
        // A trial that replaces another takes what that has migrated, in its share or not.
        if let Some(trial) = handover.except.filter(|it| !handover.from.contains(&it.build)) {
            for (kind, schema) in self.catalog_of(trial.build).await?.state_schemas {
                readable.entry(kind).and_modify(|latest| *latest = schema.max(*latest));
            }
        }
        let registered = &view.builds.registered;
        let (mut ahead, mut withdrawn_types) = (BTreeSet::new(), Some(StateSchemas::new()));
        // A build that was replaced earlier still ends the invocations that it has begun.
        let mut writers = handover.from.clone();
        writers
            .extend(view.nodes.values().filter_map(|it| it.build).filter(|it| *it != handover.to));
        for build in &writers {
            let is_rollback = deployment == Deployment::RollBack && handover.from.contains(build);
            let written = self.catalog_of(*build).await.ok().map(|it| it.state_schemas);
            let is_unreadable = |(kind, schema): (_, &u32)| {
                readable.get(kind).map_or(is_rollback, |latest| schema > latest)
            };
            // Workers that are down may come back at any moment. Those of an older build are more likely to
            // be gone for good, and the invocations that they have suspended then wait for this change.
            let is_newer = is_rollback || registered.get(build) > registered.get(&handover.to);
            if written.as_ref().map_or(is_newer, |it| it.iter().any(is_unreadable)) {
                ahead.insert(*build);
            }
            if is_rollback {
                withdrawn_types = withdrawn_types
                    .zip(written)
                    .map(|(all, more)| all.into_iter().chain(more).collect());
            }
        }
        let census = Census { readable, except: handover.except };
        Ok(Check { to: handover.to, schemas, census, withdrawn_types, ahead })
    }

    async fn check_strands_none(&self, check: &Check) -> Result<(), Error> {
        let mut found = self.census(&check.census).await?;
        found.retain(|it| check.minds(it.example.kind()));
        describe_unreadable(&found).map_or(Ok(()), |stranded| {
            Err(Error::Conflict(format!("build {} cannot read the state of {stranded}", check.to)))
        })
    }

    async fn check_behind(
        &self,
        fence: &Fence,
        lasts: Duration,
        checks: &[Check],
    ) -> Result<(), Error> {
        let suspended = self.quiesce(fence, lasts).await?;
        if suspended > 0 {
            let builds = Vec::from_iter(fence.builds.iter().map(BuildId::to_string)).join(" or ");
            return Err(Error::Conflict(format!(
                "build {builds} may yet store a later schema, as it is to resume invocations that \
                 wait on inline effects ({suspended} of them): let those end"
            )));
        }
        for check in checks {
            self.check_strands_none(check).await?;
        }
        Ok(())
    }

    /// A shard may have heard of the change only after its fence had lapsed.
    async fn check_after_lapse(&self, checks: &[Check]) -> Result<(), Error> {
        for check in checks {
            self.check_strands_none(check).await.map_err(|why| {
                Error::Conflict(format!(
                    "the change is made, but came too late for its check: {why}"
                ))
            })?;
        }
        Ok(())
    }
}

fn advise(error: Error) -> Error {
    match error {
        Error::Conflict(why) => Error::Conflict(format!("{why}. {ADVICE}")),
        Error::Unavailable(why) => Error::Unavailable(format!(
            "cannot check the change of builds against stored data: {why}. {ADVICE}"
        )),
        other => other,
    }
}

#[test]
fn every_build_that_gains_entities_is_checked() {
    use Deployment::{Activate, RollBack, Try};
    let [previous, active, tried, other] = [0, 1, 2, 3].map(BuildId);
    for (is_on_trial, build, deployment, expected) in [
        (false, active, RollBack, "0 from [1]"),
        (false, active, Activate, ""),
        (false, active, Try(5), ""),
        (false, other, RollBack, ""),
        (false, other, Activate, "3 from [1]"),
        (false, other, Try(5), "3 from [1]"),
        (true, tried, RollBack, "1 from [2]"),
        (true, active, RollBack, "0 from [1, 2]"),
        (true, active, Activate, "1 from [2]"),
        (true, tried, Activate, "2 from [1]"),
        (true, tried, Try(10), ""),
        (true, tried, Try(20), "2 from [1]"),
        (true, tried, Try(5), "1 from [2] but 5%"),
        (true, other, Try(20), "3 from [1, 2]; 1 from [2] but 20%"),
    ] {
        let trial = is_on_trial.then_some(Trial { build: tried, percent: 10 });
        let builds =
            Builds { active: Some(active), previous: Some(previous), trial, ..Builds::default() };
        let show = |Handover { to, from, except }| {
            let but = except.map_or(String::new(), |it| format!(" but {}%", it.percent));
            format!("{} from {:?}{but}", to.0, Vec::from_iter(from.iter().map(|it| it.0)))
        };
        let handovers = Plan::new(&builds, build, deployment).handovers.into_iter().map(show);
        assert_eq!(Vec::from_iter(handovers).join("; "), expected, "{build} {deployment:?}");
    }
}

#[test]
fn the_active_build_need_not_read_the_inputs_of_an_entity_that_a_trial_has_migrated() {
    use twinrun_proto::sample::StoredAs;
    let schemas = StateSchemas::from([("purse".into(), 1)]);
    let except = Some(Trial { build: BuildId(2), percent: 0 });
    let census = Census { readable: schemas.clone(), except };
    let check =
        Check { to: BuildId(1), schemas, census, withdrawn_types: None, ahead: BTreeSet::new() };
    for (entity_schema, stored_as, is_taken) in [
        (2, StoredAs::State { schema: 2 }, false),
        (2, StoredAs::Input { handler: "new".into() }, false),
        (1, StoredAs::Input { handler: "new".into() }, true),
        (2, StoredAs::Request { service: "bank".into() }, false),
        (1, StoredAs::Request { service: "bank".into() }, true),
    ] {
        let entity = "purse/ann".parse().unwrap();
        let value = StoredValue { entity, entity_schema, stored_as, bytes: "1".into() };
        assert_eq!(check.takes(&value), is_taken, "{value:?}");
    }
}
