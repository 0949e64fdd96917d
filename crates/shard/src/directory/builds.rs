//! Which builds run handlers.

use twinrun_proto::version::Version;
use twinrun_proto::view::{Builds, Trial, View};
use twinrun_proto::{BuildId, Timestamp};

/// How many builds stay registered once no worker runs them.
const RETIRED_BUILDS: usize = 16;

/// A worker has joined with `build`. `before` is the build that it last joined with.
///
/// Where nobody manages builds, restarting the workers with a new program is the deployment. Only
/// such a restart can start a takeover: new names and silent workers show no intent.
pub fn register(view: &mut View, build: BuildId, before: Option<BuildId>, at: Timestamp) {
    view.builds.registered.entry(build).or_insert(at);
    let has_left_active = before.is_some() && before == view.builds.active;
    let has_left_incoming = before.is_some() && before == view.added.incoming_build;
    if (has_left_active || has_left_incoming)
        && view.may_take_over(build)
        && view.stores_incoming_build()
    {
        view.added.incoming_build = Some(build);
    }
    if has_left_incoming && view.builds.active == Some(build) {
        note_retreat(view);
    }
    if view.takes_over(build, if has_left_active { view.two_crews() } else { 1 }) {
        succeed_active(view, build);
    }
    forget_retired(view);
}

/// A worker of the incoming build has gone back or been removed. The deployment is over, unless others
/// still run that build and the active one has no machine to spare for beginning it again.
pub fn note_retreat(view: &mut View) {
    let machines = |build: Option<BuildId>| build.map_or(0, |it| view.joined_machines(it));
    if machines(view.added.incoming_build) == 0 || machines(view.builds.active) > view.two_crews() {
        view.added.incoming_build = None;
    }
}

pub fn replace_if_deserted(view: &mut View) {
    if let Some(heir) = view.heir_of_deserted_build() {
        succeed_active(view, heir);
    }
}

fn succeed_active(view: &mut View, build: BuildId) {
    view.builds.previous = view.builds.active.replace(build);
    view.added.tried_builds.clear();
    (view.added.withdrawn_build, view.added.incoming_build) = (None, None);
}

pub fn activate(view: &mut View, build: BuildId) -> Result<(), String> {
    if view.builds.active != Some(build) {
        check_staffed(view, build)?;
        view.builds.previous = view.builds.active.replace(build);
        view.added.tried_builds.clear();
    }
    view.builds.trial = None;
    note_choice(view, build);
    Ok(())
}

fn note_choice(view: &mut View, build: BuildId) {
    view.added.withdrawn_build = None;
    view.added.rolled_back_builds.remove(&build);
    view.builds.pinned = true;
}

pub fn start_trial(view: &mut View, trial: Trial) -> Result<(), String> {
    if !(1..=100).contains(&trial.percent) {
        return Err("a trial's share must be from 1 to 100 percent".into());
    }
    if view.builds.active == Some(trial.build) {
        return Err(format!("build {} is already active", trial.build));
    }
    check_staffed(view, trial.build)?;
    view.builds.trial = Some(trial);
    if view.stores_incoming_build() {
        view.added.tried_builds.insert(trial.build);
    }
    note_choice(view, trial.build);
    Ok(())
}

pub fn roll_back(view: &mut View, build: BuildId) -> Result<(), String> {
    check_registered(view, build)?;
    let was_pinned = view.builds.pinned;
    let was_on_trial = view.builds.trial.take_if(|trial| trial.build == build).is_some();
    let was_active = view.builds.active == Some(build);
    if was_active {
        // The text enters the entry's digest, so an earlier release's log needs its own.
        let none = match view.protocol >= Version::LASTING_ROLLBACKS {
            true => {
                "no build was active before this one, or it was rolled back: use `build activate`"
            }
            false => "no build was active before this one",
        };
        activate(view, view.builds.previous.ok_or(none)?)?;
    }
    if view.protocol >= Version::LASTING_ROLLBACKS {
        // Whoever deploys by restarts will deploy the corrected build in that way too.
        view.builds.pinned = was_pinned;
        view.builds.previous.take_if(|previous| *previous == build);
        view.added.rolled_back_builds.insert(build);
        if was_on_trial || was_active {
            view.added.withdrawn_build = Some(build);
        }
    }
    Ok(())
}

fn check_registered(view: &View, build: BuildId) -> Result<(), String> {
    let known = view.builds.registered.contains_key(&build);
    known.then_some(()).ok_or_else(|| format!("no worker has joined with build {build}"))
}

fn check_staffed(view: &View, build: BuildId) -> Result<(), String> {
    check_registered(view, build)?;
    let (has, needs) = (machines(view, build), view.two_crews());
    (has >= needs).then_some(()).ok_or_else(|| {
        format!("build {build} runs on {has} machines, and needs {needs} to retry a divergence")
    })
}

fn machines(view: &View, build: BuildId) -> usize {
    view.machines_in_service(|node| node.build == Some(build)).len()
}

fn forget_retired(view: &mut View) {
    let Builds { registered, active, previous, trial, .. } = &mut view.builds;
    let named = [*active, *previous, trial.map(|trial| trial.build)];
    let in_use = |build| named.contains(&build) || view.nodes.values().any(|n| n.build == build);
    let retired = registered.iter().filter(|(build, _)| !in_use(Some(**build)));
    let mut retired: Vec<_> = retired.map(|(build, since)| (*since, *build)).collect();
    retired.sort_unstable();
    for (_, build) in retired.iter().rev().skip(RETIRED_BUILDS) {
        registered.remove(build);
        view.added.rolled_back_builds.remove(build);
        view.added.tried_builds.remove(build);
    }
}
