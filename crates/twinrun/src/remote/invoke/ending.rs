//! Shows how an invocation has ended.

use serde_json::value::RawValue;
use twinrun_client::{Committed, Ended, Error};
use twinrun_http::Problem;

use crate::remote::output::{Output, fields, or_blank, remark};

/// A commit is shown even if its sends make it a failure.
pub fn show(ended: Result<Ended<Box<RawValue>>, Error>, output: Output) -> anyhow::Result<()> {
    match &ended {
        Ok(ended) => effect_warnings(ended).for_each(|warning| remark(&warning)),
        // In JSON, the problem document has the commit.
        Err(Error::Bounced(_)) if output.json => {}
        Err(Error::Pending(commit) | Error::Bounced(commit)) => {
            show_commit(&commit.clone().decode()?, output);
        }
        _ => {}
    }
    show_commit(&Problem::unless_committed(ended?)?, output);
    Ok(())
}

pub fn effect_warnings<R>(ended: &Ended<R>) -> impl Iterator<Item = String> {
    let effects = match ended {
        Ended::Declined { effects, .. }
        | Ended::Diverged { effects, .. }
        | Ended::Failed { effects, .. } => &effects[..],
        Ended::Committed(_) | Ended::Cancelled => &[],
    };
    effects.iter().map(|key| format!("effect {key} may have happened"))
}

fn show_commit(commit: &Committed<Box<RawValue>>, output: Output) {
    output.show_or_warn(commit, || {
        let bounces = commit.bounced.iter().map(|send| {
            ("bounced", format!("send {} to {}: {}", send.index, or_blank(&send.to), send.reason))
        });
        let summary = [
            ("result", commit.result.to_string()),
            ("version", commit.version.to_string()),
            ("copies", commit.copies.join(", ")),
            ("attempts", commit.attempts.to_string()),
        ];
        fields(summary.into_iter().chain(bounces))
    });
}

#[test]
fn a_decline_warns_of_its_inline_effects() {
    let key = "a".repeat(36);
    let effects = vec![key.parse().unwrap()];
    let declined = Ended::<()>::Declined { reason: "no".into(), effects };
    assert_eq!(
        Vec::from_iter(effect_warnings(&declined)),
        [format!("effect {key} may have happened")]
    );
}
