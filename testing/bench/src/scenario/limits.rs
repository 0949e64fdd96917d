//! What each scenario requires of the load's own figures. A run in parts is judged once merged.

use super::Scenario::{self, *};
use super::script::{ONSET, SETTLING};
use super::{Requirement, overload};
use crate::measure::{Latencies, Millis, Tally};
use crate::{LATENCY_GOAL, Measured};

/// A p99 holds if it is within the goal, or within this many times what it was before the fault.
const HOLDING_FACTOR: f64 = 1.25;
const FAILOVER: Millis = Millis(250.0);

impl Scenario {
    pub fn judge(self, measured: &Measured) -> Vec<Requirement> {
        let tally = &measured.tally;
        let seconds = || tally.seconds.iter().map(|second| &second.latencies);
        let (no_errors, settled) = (Requirement::no_errors(tally), ONSET + SETTLING.as_secs_f64());
        let worst = Requirement::shown("the worst one-second p99, ms", tally.worst_second_p99());
        let answered =
            |limit| Requirement::within("every account is answered", tally.longest_wait.0, limit);
        match self {
            WorkerPaused | WorkerStalling | WorkerKilled => vec![
                Requirement::steady_p99(tally),
                Requirement::within("p99.9", tally.invocations().quantile(0.999), Millis(50.0)),
                no_errors,
            ],
            KeeperPaused | KeeperKilled | KeeperCut | KeeperUnplugged => {
                let watch = tally.watch.as_ref().expect("these scenarios watch their victim");
                vec![
                    Requirement::within(
                        "its shards serve again",
                        watch.longest_silence(),
                        FAILOVER,
                    ),
                    answered(Millis(1000.0)),
                    holds("other shards' one-second p99", watch.bystanders.iter(), ONSET),
                    no_errors,
                ]
            }
            KeeperStalling | KeeperSlowDisk => {
                vec![holds("after 2 s, every one-second p99", seconds(), settled), no_errors]
            }
            KeeperRebuilt | Split | Backup | RollingRestart => {
                vec![holds("every one-second p99", seconds(), ONSET), no_errors]
            }
            LinkBroken | KeeperWithoutWorkers | SilentBank | SendsMultiply | SendBatch
            | SendAborts => vec![
                answered(SETTLING.into()),
                holds("after 2 s, every one-second p99", seconds(), settled),
                no_errors,
            ],
            LargeStates | LargeBodies | Growth | Upgrade => vec![worst, no_errors],
            WorkerCorrupt | WorkerRarelyCorrupt => vec![no_errors],
            Nondeterministic => vec![Requirement::steady_p99(tally), no_errors],
            RequestHangs | RequestAborts | RequestEatsMemory => {
                vec![commits_throughout(tally), no_errors, worst]
            }
            Overload => overload::judge(measured),
            Soak | PayoutStorm => Vec::new(),
        }
    }
}

/// Compares the seconds from `from_s` on with those before the fault.
fn holds<'a>(what: &str, seconds: impl Iterator<Item = &'a Latencies>, from_s: f64) -> Requirement {
    let p99s: Vec<_> = seconds.map(Latencies::p99).collect();
    // The last second before the fault is left out, as calls that were under way then suffer from it.
    let (healthy, after) = (&p99s[..ONSET as usize - 1], worst(&p99s[from_s as usize..]));
    let (before, is_met) = (worst(healthy), after <= holding_limit(healthy));
    Requirement::new(format!("{what} holds"), format!("{after} ms, and {before} before"), is_met)
}

pub(super) fn holding_limit(healthy_p99s: &[Millis]) -> Millis {
    match worst(healthy_p99s) {
        // A run that was failing before the fault must not make every figure pass.
        before if before == Millis::INFINITE => LATENCY_GOAL,
        Millis(before) => Millis(LATENCY_GOAL.0.max(before * HOLDING_FACTOR)),
    }
}

fn worst(p99s: &[Millis]) -> Millis {
    Millis::worst(p99s.iter().copied())
}

fn commits_throughout(tally: &Tally) -> Requirement {
    let least = tally.seconds.iter().map(|second| second.committed).min().unwrap_or(0);
    Requirement::new("the pool commits in every second", format!("{least} at least"), least > 0)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_p99_holds_within_the_goal_or_a_quarter_above_its_own_past() {
        const FAILS: u64 = 0;
        for (p99s_ms, from_s, is_met) in [
            ([2, 2, 2, 2, 19, 2], 4.0, true),
            ([2, 2, 2, 2, 21, 2], 4.0, false),
            ([2, 2, 2, 2, 21, 2], 5.0, true),
            ([2, 40, 2, 2, 49, 2], 4.0, true),
            ([2, 40, 2, 2, 2, 52], 4.0, false),
            ([2, 2, 2, 900, 2, 500], 4.0, false),
            ([FAILS, 2, 2, 2, 2, 500], 4.0, false),
        ] {
            let seconds = p99s_ms.map(|ms| {
                let mut second = Latencies::default();
                match ms {
                    FAILS => second.record_error(),
                    _ => second.record(Duration::from_millis(ms)),
                }
                second
            });
            assert_eq!(holds("p99", seconds.iter(), from_s).met, Some(is_met), "{p99s_ms:?}");
        }
    }
}
