//! Which builds run handlers.

use crate::view::{Builds, Trial, View};
use crate::{BuildId, Timestamp};

use super::machines_in_service;

/// How many builds stay registered once no worker runs them.
const RETIRED_BUILDS: usize = 16;

pub fn register(view: &mut View, build: BuildId, at: Timestamp) {
    view.builds.registered.entry(build).or_insert(at);
    // Where nobody manages builds, restarting the workers with a new program is the deployment.
    let takes_over = view.builds.active.is_none_or(|active| {
        let left = machines(view, active);
        !view.builds.pinned && left < two_crews(view) && left < machines(view, build)
    });
    if takes_over {
        view.builds.previous = view.builds.active.replace(build);
    }
    forget_retired(view);
}

pub fn activate(view: &mut View, build: BuildId) -> Result<(), String> {
    if view.builds.active != Some(build) {
        check_staffed(view, build)?;
        view.builds.previous = view.builds.active.replace(build);
    }
    view.builds.trial = None;
    view.builds.pinned = true;
    Ok(())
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
    view.builds.pinned = true;
    Ok(())
}

pub fn roll_back(view: &mut View, build: BuildId) -> Result<(), String> {
    check_registered(view, build)?;
    view.builds.trial.take_if(|trial| trial.build == build);
    if view.builds.active != Some(build) {
        return Ok(());
    }
    let previous = view.builds.previous.ok_or("no build was active before this one")?;
    activate(view, previous)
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
    machines_in_service(view, |node| node.build == Some(build)).len()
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
    }
}
