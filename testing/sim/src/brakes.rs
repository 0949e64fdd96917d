//! The commands that hold work back. From when one is confirmed until the next on its matter is
//! issued, no new call may get past it.

use twinrun_check::{Answer, Call};
use twinrun_proto::view::Change;
use twinrun_proto::{MachineId, Name};

use crate::{Cluster, Failure};

#[derive(Clone)]
pub(crate) enum Brake {
    Bank,
    Handler(&'static str),
    Machine(Name),
}

impl Brake {
    pub fn name(&self) -> &str {
        match self {
            Self::Bank => "bank",
            Self::Handler(name) => name,
            Self::Machine(name) => name,
        }
    }
}

impl Cluster {
    pub(crate) fn brakes(&self) -> Vec<Brake> {
        let mut brakes = vec![Brake::Bank];
        brakes.extend(["account/deposit", "account/transfer"].map(Brake::Handler));
        // A quarantine that lands after its release was refused stays, so two crews must remain.
        if self.plan.worker_machines > 2 * usize::from(self.plan.shape.copies) {
            let machine = Brake::Machine(self.workers[1].node.machine.clone());
            brakes.extend([machine.clone(), machine]);
        }
        brakes
    }

    pub(crate) fn set_brake(&mut self, brake: &Brake, is_on: bool) {
        match brake.clone() {
            Brake::Bank => self.set_bank_paused(is_on),
            Brake::Handler(name) => self.set_handler_paused(name, is_on),
            Brake::Machine(machine) if is_on => {
                self.order(Change::Quarantine { machine, note: "in doubt".into() })
            }
            Brake::Machine(machine) => self.order(Change::Release { machine }),
        }
    }

    /// An operator names a machine, or one of its workers.
    pub(crate) fn machine_named(&self, name: &str) -> MachineId {
        let worker = self.workers.iter().find(|worker| worker.node.name == name);
        worker.map_or(MachineId::of(name), |worker| worker.node.machine_id())
    }

    /// So many idempotency keys had been given out when the change was confirmed.
    pub(crate) fn check_brake(&self, change: &Change, keys: usize) -> Result<(), Failure> {
        let is_later = |key: &str| {
            key.strip_prefix('k').and_then(|it| it.parse().ok()).is_some_and(|it: usize| it > keys)
        };
        let history = &self.record.history;
        let has_passed = |call: &&Call| match (change, &call.answer) {
            (Change::PauseHandler { name, is_paused: true }, Answer::Committed { .. }) => {
                name.strip_prefix("account/") == Some(call.operation.handler())
            }
            (Change::Quarantine { machine, .. }, Answer::Committed { commit, .. }) => {
                commit.copies.iter().any(|it| history.machines[it] == self.machine_named(machine))
            }
            (Change::SetService(name, policy), _) if name == "bank" && policy.paused => {
                self.payouts().iter().any(|payout| payout.reference == call.key)
            }
            _ => false,
        };
        let failure = |call| Failure::new("Orders", format!("{change:?} did not stop {call:?}"));
        let mut later = history.calls.iter().filter(|call| is_later(&call.key));
        later.find(has_passed).map_or(Ok(()), |call| Err(failure(call)))
    }
}
