//! What the [audit log](crate::audit) says of each thing that an operator can ask.
//!
//! Every `match` here names every variant, so a new kind of ask does not compile until it is either
//! described or declared to be no operator's change.

use serde_json::{Value, json};

use crate::Seal;
use crate::admin::{AdminAsk, SendAction, ShardAsk};
use crate::atomic::search::{SearchAsk, SearchStep};
use crate::audit::{Operation, Sender};
use crate::order::ServiceEdit;
use crate::retention::RetentionEdit;
use crate::view::Change;

/// An action's name, and its details.
type Description = (&'static str, Value);

impl AdminAsk {
    /// `None` if this is no operator's change, or is damaged and will be refused.
    pub fn operation(&self, sender: Sender) -> Option<Operation> {
        let (action, details) = match self {
            Self::Directory(Change::Order(order)) => {
                let change = order.clone().open()?.change;
                let requirement = Change::EditRetention(RetentionEdit::requiring_archive());
                // Only keepers have no token. Those that start together send one order, and share its record.
                if sender.token.is_none() && change == requirement {
                    return Some(Operation::new(
                        Seal::of(order),
                        None,
                        "archive.start",
                        &json!({}),
                    ));
                }
                // The keepers' choice of the archive's ID is a step of that start.
                if sender.token.is_none()
                    && matches!(change, Change::EditRetention(it) if it.archive_id.is_some())
                {
                    return None;
                }
                of_change(&change)?
            }
            // A split can also be asked for without an order.
            Self::Directory(change) => of_change(change)?,
            Self::Shard(_, ask) => of_shard_ask(ask)?,
            // No log takes these. A forced recovery is recorded by the leader that it brings about.
            Self::Lane(_)
            | Self::Node(..)
            | Self::Backup(..)
            | Self::Export(..)
            | Self::Archive(..) => return None,
        };
        // A client chooses its nonce, so that alone must not make another change pass for a resend.
        Some(Operation::new(Seal::of(&(sender, self)), sender.token, action, &details))
    }
}

fn of_shard_ask(ask: &ShardAsk) -> Option<Description> {
    use ShardAsk::*;
    Some(match ask {
        Settle { dry_run: true, .. } => return None,
        Settle { key, settlement: it, closes, dry_run: false, .. } => (
            if *closes { "effect.close" } else { "effect.settle" },
            json!({"effect": key.to_string(), "performed": it.performed, "by": it.by, "note": it.note}),
        ),
        Withhold(key) => ("effect.withhold", json!({"effect": key.to_string()})),
        Intervene(order) => {
            let order = order.clone().open()?;
            let action = match order.action {
                SendAction::Bounce => "send.bounce",
                SendAction::Discard => "send.discard",
                SendAction::Retry => "send.retry",
            };
            (action, json!({"send": order.id.to_string(), "by": order.by, "note": order.note}))
        }
        CallSearch(ask) => match ask.clone().open()? {
            SearchAsk::Step(_, SearchStep::Pause) => ("calls.pause", json!({})),
            SearchAsk::Step(_, SearchStep::List(calls)) => {
                ("calls.list", json!({"calls": calls.len()}))
            }
            SearchAsk::Step(_, SearchStep::ListLost(keys)) => {
                ("calls.list", json!({"keys": keys.len()}))
            }
            SearchAsk::Step(_, SearchStep::ListFound(calls)) => {
                ("calls.list", json!({"calls": calls.len()}))
            }
            SearchAsk::Step(_, SearchStep::Resume) => ("calls.resume", json!({})),
            SearchAsk::Step(_, SearchStep::ConfirmSlots) => return None,
            SearchAsk::Status | SearchAsk::Lines => return None,
            SearchAsk::Parts { .. }
            | SearchAsk::PartsOfEarlierRelease { .. }
            | SearchAsk::Sends { .. } => return None,
        },
        // These pass on what the directory has recorded. A leader records policies that its view lacks.
        LogPolicies(_) | KeepAudit(_) => return None,
        // These come from workers and from archivers.
        Report(_) | Claims(..) | Relocate(_) | LastCut(_) => return None,
        // These only read.
        List(_) | Estimate(_) | CatchUp | Past(_) | WatchFeed(_) | Slots => return None,
        Sample { .. } | Census { .. } | Resumptions(_) => return None,
        // This is part of the check of a change of builds, which the directory records.
        Fence(_) => return None,
    })
}

fn of_change(change: &Change) -> Option<Description> {
    use Change::*;
    Some(match change {
        SetService(name, policy) => ("service.edit", json!({"service": name, "set": policy})),
        EditService(name, edit) => {
            ("service.edit", json!({"service": name, "set": settings(*edit)}))
        }
        EditRetention(edit) => {
            let mut set = json!(edit);
            set.as_object_mut().into_iter().for_each(|it| it.retain(|_, value| !value.is_null()));
            ("retention.edit", json!({"set": set}))
        }
        SetSendQuota(quota) => ("send.quota", json!(quota)),
        PauseHandler { name, is_paused: true } => ("handler.pause", json!({"handler": name})),
        PauseHandler { name, is_paused: false } => ("handler.resume", json!({"handler": name})),
        Remove(name) => ("node.remove", json!({"node": name})),
        Drain { keeper, is_draining: true } => ("node.drain", json!({"node": keeper})),
        Drain { keeper, is_draining: false } => ("node.undrain", json!({"node": keeper})),
        Quarantine { machine, note } => {
            ("machine.quarantine", json!({"machine": machine, "note": note}))
        }
        Release { machine } => ("machine.release", json!({"machine": machine})),
        NoteLoss => ("recover.hold", json!({})),
        ClearAlarm => ("alarm.clear", json!({})),
        FinishUpgrade(version) => ("upgrade.finish", json!({"version": version})),
        ActivateBuild(build) => ("build.activate", json!({"build": build.to_string()})),
        TryBuild(it) => {
            ("build.try", json!({"build": it.build.to_string(), "percent": it.percent}))
        }
        RollBack(build) => ("build.rollback", json!({"build": build.to_string()})),
        Force(build, deployment) => {
            let (action, mut details) = of_change(&deployment.of(*build))?;
            details["forced"] = true.into();
            (action, details)
        }
        Split { shard, offset } => {
            ("shard.split", json!({"shard": shard.to_string(), "offset": offset}))
        }
        CancelSplit(split) => ("shard.cancel_split", json!({"shard": split.parent.to_string()})),
        Resize { at, replicas } if at.shard == crate::ShardId::DIRECTORY => {
            ("replicas.set", json!({"replicas": replicas.len()}))
        }
        // Keepers send these to each other, and are not recorded. An admin token can send them too.
        Strike(_)
        | Remand(_)
        | FinishSplit(_)
        | DropSplit(_)
        | Move { .. }
        | Resize { .. }
        | Settle(_)
        | Prefer { .. }
        | EndCancellation { .. }
        | Reinstate(_) => {
            ("directory.change", json!({"change": format!("{:.200}", format!("{change:?}"))}))
        }
        // Only a node can join, and an order within an order is refused.
        Join(_) | Order(_) | Nothing => return None,
    })
}

/// A `null` takes a setting away.
fn settings(edit: ServiceEdit) -> Value {
    let ServiceEdit { paused, deduplicates_for_s, max_per_s, max_in_flight } = edit;
    let settings = [
        ("paused", paused.map(Value::from)),
        ("deduplicates_for_s", deduplicates_for_s.map(Value::from)),
        ("max_per_s", max_per_s.map(Value::from)),
        ("max_in_flight", max_in_flight.map(Value::from)),
    ];
    settings.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}
