//! Which builds run handlers.

use std::collections::BTreeSet;

use twinrun_proto::version::Version;
use twinrun_proto::view::{Builds, Node, Trial, View};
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
    succeed_active(view, build, if has_left_active { two_crews(view) } else { 1 });
    forget_retired(view);
}

/// If the active build can no longer field a crew, as after the removal of a worker, the build with
/// the most machines takes over.
pub fn replace_if_deserted(view: &mut View) {
    let builds = view.builds.registered.keys().copied().filter(|it| !is_withdrawn(view, *it));
    if let Some(largest) = builds.max_by_key(|build| joined_machines(view, *build)) {
        succeed_active(view, largest, view.shape.copies.into());
    }
}

/// Activates `build` if the active one is left on fewer machines than it, and than `enough`.
fn succeed_active(view: &mut View, build: BuildId, enough: usize) {
    let takes_over = view.builds.active.is_none_or(|active| {
        let left = joined_machines(view, active);
        !view.builds.pinned && left < enough.min(joined_machines(view, build))
    });
    if takes_over && !is_withdrawn(view, build) {
        view.builds.previous = view.builds.active.replace(build);
        view.added.withdrawn_build = None;
    }
}

/// Only an operator's choice brings such a build back, as its workers may still be many.
fn is_withdrawn(view: &View, build: BuildId) -> bool {
    view.added.rolled_back_builds.contains(&build)
}

/// Counts quarantined machines too, so that a fault cannot bring about a takeover.
fn joined_machines(view: &View, build: BuildId) -> usize {
    let workers = view.nodes.values().filter(|node| node.build == Some(build));
    workers.map(Node::machine_id).collect::<BTreeSet<_>>().len()
}

pub fn activate(view: &mut View, build: BuildId) -> Result<(), String> {
    if view.builds.active != Some(build) {
        check_staffed(view, build)?;
        view.builds.previous = view.builds.active.replace(build);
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
    let (has, needs) = (machines(view, build), two_crews(view));
    (has >= needs).then_some(()).ok_or_else(|| {
        format!("build {build} runs on {has} machines, and needs {needs} to retry a divergence")
    })
}

fn machines(view: &View, build: BuildId) -> usize {
    view.machines_in_service(|node| node.build == Some(build)).len()
}

fn two_crews(view: &View) -> usize {
    2 * usize::from(view.shape.copies)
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
    }
}
