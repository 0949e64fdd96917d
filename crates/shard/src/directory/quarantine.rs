//! Strikes, and the quarantine that follows from them or from an operator's word.

use std::time::Duration;

use twinrun_proto::evidence::Evidence;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Alarm, MachineRecord, Role, Strike, Trust, View};
use twinrun_proto::{MachineId, Timestamp, limits};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// How long a strike counts. A machine that errs once a week is still a bad machine.
const STRIKE_LIFE: Duration = DAY.saturating_mul(90);
const PROBATION: Duration = DAY.saturating_mul(7);
const STRIKES_KEPT: usize = 16;
/// Strikes that a handler could explain quarantine at most one machine in this many.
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
    let in_service = view.machines_in_service(|_| true);
    let by_strikes =
        |id: &MachineId| matches!(view.trust(*id), Trust::Quarantined { note: None, .. });
    // Earlier releases counted replaced machines too, and their logs must give the same views.
    let counted = match view.protocol >= Version::QUARANTINE_BY_BUILD {
        true => view.machines_in_quarantine(),
        false => view.machines.keys().copied().collect(),
    };
    let quarantined = counted.into_iter().filter(by_strikes).count();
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
    // A machine that always goes wrong in the same way may only differ in what a handler reads of its
    // process, such as the order of a static `HashMap`. No evidence quite rules that out, so the
    // machines in quarantine never outnumber those in service.
    let is_conclusive = view.protocol >= Version::CONCLUSIVE_QUARANTINES
        && evidence.is_conclusive()
        && evidence.is_varied();
    let cap = if is_conclusive { (in_service.len() + quarantined) / 2 } else { cap };
    if quarantined >= cap || !leaves_a_crew(view, machine) {
        let name = view.name_of(evidence.accused.node);
        return Sentence::Alarm(format!(
            "{name} looks corrupt in {handler}, but no more machines can be spared"
        ));
    }
    Sentence::Quarantine
}

/// Only the active build is given work, and a quarantine never makes another take over.
fn leaves_a_crew(view: &View, without: MachineId) -> bool {
    let crew = usize::from(view.shape.copies);
    let active = view.machines_in_service(|node| node.build == view.builds.active);
    // Earlier releases counted all builds together, and their logs must give the same views.
    let breaks_up_last_crew = view.protocol >= Version::QUARANTINE_BY_BUILD
        && active.len() == crew
        && active.contains(&without);
    view.machines_in_service(|_| true).len() > crew && !breaks_up_last_crew
}

pub fn impose(view: &mut View, name: &str, note: &str, at: Timestamp) -> Result<(), String> {
    let machine = find_machine(view, name)?;
    if note.len() > limits::MESSAGE_BYTES {
        return Err(format!("the note is longer than {} bytes", limits::MESSAGE_BYTES));
    }
    if view.is_quarantined(machine) {
        return Ok(());
    }
    if !leaves_a_crew(view, machine) {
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

pub fn find_machine(view: &View, name: &str) -> Result<MachineId, String> {
    let workers = || view.with_role(Role::Worker).map(|(_, node)| node);
    let node = workers().find(|node| node.machine == name).or(workers().find(|n| n.name == name));
    node.map(|node| node.machine_id())
        .ok_or_else(|| format!("no worker or machine is named {name:?}"))
}
