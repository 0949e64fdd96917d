//! The directory's state machine: how each logged [`Change`] alters the [`View`].
//!
//! Every replica applies the same changes with the same timestamps, and so reaches the same view.
//! A change is offered until its sender hears that it is committed, so a repeat must do nothing.

mod builds;
mod hold;
mod members;
mod orders;
mod placement;
mod quarantine;
mod row;
mod splits;
#[cfg(test)]
mod tests;
mod upgrade;

use twinrun_proto::Timestamp;
use twinrun_proto::names::{check_handler_name, check_policy_name};
use twinrun_proto::view::{Change, View};

pub use self::hold::upgrade as upgrade_view;
pub use self::orders::apply_logged;
pub(crate) use self::row::ViewRow;

/// Every call is compared with each of them.
const PAUSED_HANDLERS: usize = 64;

/// Applies a change that was logged at `at`, or says why it is refused and leaves `view` as it was.
/// The caller raises the view's version.
pub fn apply(view: &mut View, change: &Change, at: Timestamp) -> Result<(), String> {
    let begins_hold = hold::is_begun_by(view, change);
    apply_own_part(view, change, at)?;
    if begins_hold {
        view.note_loss();
        view.pause_all_services();
    }
    Ok(())
}

fn apply_own_part(view: &mut View, change: &Change, at: Timestamp) -> Result<(), String> {
    match change {
        Change::NoteLoss => Ok(()),
        Change::Join(node) => members::join(view, node, at),
        Change::Remove(name) => members::remove(view, name, at),
        Change::SetService(name, policy) => {
            check_policy_name(name).map_err(|bad| bad.to_string())?;
            view.services.insert(name.clone(), *policy);
            Ok(())
        }
        Change::EditService(name, edit) => {
            apply(view, &Change::SetService(name.clone(), edit.applied_to(view.policy(name))), at)
        }
        Change::EditRetention(edit) => {
            view.retention = edit.applied_to(view.retention)?;
            if edit.refuse_undated_keys == Some(false) {
                view.accept_undated_keys();
            }
            Ok(())
        }
        Change::SetSendQuota(quota) => quota.checked().map(|it| view.added.send_quota = it),
        Change::Order(_) | Change::Nothing => Err("this is no change to the view".into()),
        Change::Reinstate(sealed) => orders::reinstate(view, sealed),
        Change::PauseHandler { name, is_paused: true } => {
            check_handler_name(name).map_err(|bad| bad.to_string())?;
            if view.paused_handlers.len() >= PAUSED_HANDLERS && !view.paused_handlers.contains(name)
            {
                return Err(format!("{PAUSED_HANDLERS} handlers are paused already"));
            }
            view.paused_handlers.insert(name.clone());
            Ok(())
        }
        Change::PauseHandler { name, is_paused: false } => {
            check_handler_name(name).map_err(|bad| bad.to_string())?;
            view.paused_handlers.remove(name);
            Ok(())
        }
        Change::Strike(evidence) => quarantine::strike(view, evidence, at),
        Change::Remand(evidence) => quarantine::remand(view, evidence),
        Change::Quarantine { machine, note } => quarantine::impose(view, machine, note, at),
        Change::Release { machine } => quarantine::release(view, machine, at),
        Change::ClearAlarm => {
            view.alarm = None;
            Ok(())
        }
        Change::FinishUpgrade(version) => upgrade::finish(view, *version),
        Change::ActivateBuild(build) => builds::activate(view, *build),
        Change::TryBuild(trial) => builds::start_trial(view, *trial),
        Change::RollBack(build) => builds::roll_back(view, *build),
        Change::Force(build, deployment) => apply(view, &deployment.of(*build), at),
        Change::Drain { keeper, is_draining } => placement::drain(view, keeper, *is_draining),
        Change::Split { shard, offset } => splits::begin(view, *shard, *offset),
        Change::FinishSplit(child) => splits::finish(view, *child),
        Change::CancelSplit(split) => splits::cancel(view, *split),
        Change::DropSplit(split) => splits::drop_impossible(view, *split),
        Change::EndCancellation { cancellation, was_too_late } => {
            splits::end_cancellation(view, cancellation, *was_too_late)
        }
        Change::Move { at, from, to } => placement::begin_move(view, *at, *from, *to),
        Change::Resize { at, replicas } => placement::resize(view, *at, *replicas),
        Change::Settle(at) => placement::settle(view, *at),
        Change::Prefer { at, keeper } => placement::prefer(view, *at, *keeper),
    }
}
