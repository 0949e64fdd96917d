//! Strikes, and the quarantine that follows from them or from an operator's word.

use std::time::Duration;

use crate::evidence::Evidence;
use crate::view::{Alarm, MachineRecord, Role, Strike, Trust, View};
use crate::{MachineId, Timestamp};

use super::machines_in_service;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// How long a strike counts. A machine that errs once a week is still a bad machine.
const STRIKE_LIFE: Duration = DAY.saturating_mul(90);
const PROBATION: Duration = DAY.saturating_mul(7);
const NOTE_BYTES: usize = 1024;
const STRIKES_KEPT: usize = 16;
/// Strikes quarantine at most one machine in this many.
const CAP_DIVISOR: usize = 5;

pub fn remand(view: &mut View, evidence: &Evidence) -> Result<(), String> {
    check(evidence)?;
    view.remands.insert(evidence.accused.machine, evidence.attempt);
    Ok(())
}

pub fn strike(view: &mut View, evidence: &Evidence, at: Timestamp) -> Result<(), String> {
    check(evidence)?;
    let machine = evidence.accused.machine;
    let standing = view.machines.entry(machine).or_default();
    if standing.strikes.iter().any(|strike| strike.attempt == evidence.attempt) {
        return Ok(());
    }
    if standing.strikes.len() == STRIKES_KEPT {
        standing.strikes.remove(0);
    }
    let handler = format!("{}.{}", evidence.subject.entity.kind(), evidence.handler);
    let (attempt, worker) = (evidence.attempt, evidence.accused.node);
    standing.strikes.push(Strike { at, attempt, worker, handler: handler.as_str().into() });
    if view.is_quarantined(machine) {
        return Ok(());
    }
    match sentence(view, evidence, &handler, at) {
        Sentence::Warning => {}
        Sentence::Quarantine => {
            set_trust(view, machine, Trust::Quarantined { since: at, note: None })
        }
        Sentence::Alarm(message) => {
            let since = view.alarm.as_ref().map_or(at, |alarm| alarm.since);
            view.alarm = Some(Alarm { since, message });
        }
    }
    Ok(())
}

fn check(evidence: &Evidence) -> Result<(), String> {
    evidence.check().map_err(|why| format!("the evidence is refused: {why}"))
}

enum Sentence {
    Warning,
    Quarantine,
    Alarm(String),
}

/// A handler that is nondeterministic only once in a long while passes its replays, and looks just
/// like a rare fault. What gives it away is that its strikes fall on machine after machine.
fn sentence(view: &View, evidence: &Evidence, handler: &str, at: Timestamp) -> Sentence {
    let machine = evidence.accused.machine;
    let in_service = machines_in_service(view, |_| true);
    let by_strikes = |s: &&MachineRecord| matches!(s.trust, Trust::Quarantined { note: None, .. });
    let quarantined = view.machines.values().filter(by_strikes).count();
    let cap = ((in_service.len() + quarantined) / CAP_DIVISOR).max(1);

    let is_alike = |strike: &Strike| strike.handler == handler && at - strike.at < DAY;
    let others = view.machines.iter().filter(|(id, _)| **id != machine && in_service.contains(id));
    let others = others.filter(|(_, standing)| standing.strikes.iter().any(is_alike)).count();

    let MachineRecord { trust, strikes } = &view.machines[&machine];
    let strikes = strikes.iter().filter(|strike| at - strike.at < STRIKE_LIFE).count();
    let on_probation = matches!(trust, Trust::Probation { until } if at < *until);
    if !evidence.is_repeated() && !on_probation {
        if others > cap {
            let struck = others + 1;
            return Sentence::Alarm(format!(
                "{handler} has diverged on {struck} machines within a day: suspect the handler"
            ));
        }
        if strikes < if others == 0 { 2 } else { 3 } {
            return Sentence::Warning;
        }
    }
    if quarantined >= cap || in_service.len() <= usize::from(view.shape.copies) {
        let name = view.name_of(evidence.accused.node);
        return Sentence::Alarm(format!(
            "{name} looks corrupt in {handler}, but no more machines can be spared"
        ));
    }
    Sentence::Quarantine
}

pub fn impose(view: &mut View, name: &str, note: &str, at: Timestamp) -> Result<(), String> {
    let machine = find_machine(view, name)?;
    if note.len() > NOTE_BYTES {
        return Err(format!("the note is longer than {} bytes", NOTE_BYTES));
    }
    if view.is_quarantined(machine) {
        return Ok(());
    }
    if machines_in_service(view, |_| true).len() <= usize::from(view.shape.copies) {
        return Err(format!("without {name}, too few machines would be left for one crew"));
    }
    set_trust(view, machine, Trust::Quarantined { since: at, note: Some(note.to_owned()) });
    Ok(())
}

pub fn release(view: &mut View, name: &str, at: Timestamp) -> Result<(), String> {
    let machine = find_machine(view, name)?;
    match view.trust(machine) {
        Trust::Trusted => return Err(format!("{name} is not quarantined")),
        Trust::Probation { .. } => {}
        Trust::Quarantined { .. } => {
            set_trust(view, machine, Trust::Probation { until: at + PROBATION });
        }
    }
    Ok(())
}

fn set_trust(view: &mut View, machine: MachineId, trust: Trust) {
    view.machines.entry(machine).or_default().trust = trust;
}

fn find_machine(view: &View, name: &str) -> Result<MachineId, String> {
    let workers = || view.with_role(Role::Worker).map(|(_, node)| node);
    let node = workers().find(|node| node.machine == name).or(workers().find(|n| n.name == name));
    node.map(|node| node.machine_id())
        .ok_or_else(|| format!("no worker or machine is named {name:?}"))
}
