//! Promise 3: a diverged handler is retried 3 times on different machines, and only then rejected.

use twinrun_proto::limits::RETRIES;

use crate::copies::machines;
use crate::{Answer, Call, Check, History, Report};

const ATTEMPTS: usize = RETRIES + 1;

pub fn check(history: &History, call: &Call, report: &mut Report) {
    let key = &call.key;
    let mut fail = |detail: std::fmt::Arguments<'_>| {
        report.fail(Check::Retries, &call.account, format_args!("{key:?} {detail}"));
    };
    match &call.answer {
        Answer::Committed { commit, .. } if !(1..=ATTEMPTS).contains(&commit.attempts.into()) => {
            fail(format_args!("committed on attempt {}", commit.attempts));
        }
        Answer::Diverged { attempts, crews } => {
            if usize::from(*attempts) != ATTEMPTS || crews.len() != ATTEMPTS {
                fail(format_args!("was rejected after {attempts} attempts, on {crews:?}"));
            }
            for pair in crews.windows(2) {
                let earlier = machines(history, &pair[0]);
                if machines(history, &pair[1]).iter().any(|machine| earlier.contains(machine)) {
                    fail(format_args!("was retried on a machine of the crew before: {pair:?}"));
                }
            }
        }
        _ => {}
    }
}
