//! How far each machine that runs workers is trusted.

use std::collections::BTreeMap;

use serde::Serialize;
use twinrun_proto::view::{Change, Role, Trust, View};
use twinrun_proto::{MachineId, Name};

use super::{Admin, free_text, natural, rfc3339, wall_clock};
use crate::Error;

#[derive(Clone, Debug, Serialize)]
pub struct MachineList {
    pub machines: Vec<MachineReport>,
    /// Why the directory has stopped quarantining, if it has.
    pub alarm: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct MachineReport {
    pub name: Name,
    pub workers: Vec<Name>,
    /// `trusted`, `quarantined` or `probation`.
    pub trust: &'static str,
    pub since: Option<String>,
    pub until: Option<String>,
    /// Absent if strikes brought the quarantine about.
    pub note: Option<String>,
    pub strikes: Vec<StrikeReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct StrikeReport {
    pub at: String,
    pub worker: String,
    pub handler: Name,
}

impl MachineList {
    pub fn of(view: &View) -> Self {
        let mut workers = BTreeMap::<&Name, Vec<Name>>::new();
        for (_, node) in view.with_role(Role::Worker) {
            workers.entry(&node.machine).or_default().push(node.name.clone());
        }
        let reports = workers.into_iter().map(|(name, workers)| report(view, name, workers));
        let mut machines: Vec<_> = reports.collect();
        machines.sort_by_key(|machine| natural(&machine.name));
        Self { machines, alarm: view.alarm.as_ref().map(|alarm| alarm.message.clone()) }
    }
}

impl Admin {
    pub async fn machines(&self) -> Result<MachineList, Error> {
        Ok(MachineList::of(&*self.directory_view().await?))
    }

    /// `name` is that of a machine, or of a worker on it.
    pub async fn machine(&self, name: &str) -> Result<MachineReport, Error> {
        let all = self.machines().await?.machines;
        let named = all.iter().find(|machine| machine.name == name);
        let hosting = || all.iter().find(|machine| machine.workers.iter().any(|it| it == name));
        let missing = || Error::NotFound(format!("no worker or machine is named {name:?}"));
        named.or_else(hosting).cloned().ok_or_else(missing)
    }

    pub async fn quarantine(&self, name: &str, note: String) -> Result<MachineReport, Error> {
        let machine = self.machine(name).await?.name;
        self.change(Change::Quarantine { machine, note: free_text(&note)? }).await?;
        self.machine(name).await
    }

    /// Ends a quarantine, and starts a probation.
    pub async fn release(&self, name: &str) -> Result<MachineReport, Error> {
        let machine = self.machine(name).await?.name;
        self.change(Change::Release { machine }).await?;
        self.machine(name).await
    }

    pub async fn clear_alarm(&self) -> Result<MachineList, Error> {
        self.change(Change::ClearAlarm).await?;
        self.machines().await
    }
}

fn report(view: &View, name: &Name, workers: Vec<Name>) -> MachineReport {
    let standing = view.machines.get(&MachineId::of(name)).cloned().unwrap_or_default();
    let (trust, since, until, note) = match standing.trust {
        Trust::Quarantined { since, note } => ("quarantined", Some(since), None, note),
        Trust::Probation { until } if wall_clock() < until => {
            ("probation", None, Some(until), None)
        }
        Trust::Probation { .. } | Trust::Trusted => ("trusted", None, None, None),
    };
    let strikes = standing.strikes.into_iter().map(|strike| StrikeReport {
        at: rfc3339(strike.at),
        worker: view.name_of(strike.worker),
        handler: strike.handler,
    });
    let (since, until) = (since.map(rfc3339), until.map(rfc3339));
    MachineReport {
        name: name.clone(),
        workers,
        trust,
        since,
        until,
        note,
        strikes: strikes.collect(),
    }
}
