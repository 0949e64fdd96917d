//! `twinrun cancel`

use serde_json::value::RawValue;
use twinrun_client::{Cancel, Client, Ended, Entity, Error};
use twinrun_http::{CancelAnswer, Problem};

use super::invoke::effect_warnings;
use super::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    /// The key that is never to run
    idempotency_key: String,
}

/// It has an exit status of its own, so that no script takes the payment for stopped.
#[derive(Debug)]
pub struct TooLate;

impl std::fmt::Display for TooLate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("it is too late to cancel this key")
    }
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let cancel = client.cancel(&args.entity, &args.idempotency_key).await?;
    let outcome = match cancel.clone() {
        Cancel::Done => None,
        Cancel::TooLate(ended) => Some(describe(ended)),
    };
    output.show_or_warn(&CancelAnswer::from(cancel), || match &outcome {
        None => "cancelled".into(),
        Some(outcome) => format!("not cancelled: {outcome}"),
    });
    outcome.map_or(Ok(()), |_| Err(anyhow::Error::msg(TooLate)))
}

fn describe(ended: Result<Ended<Box<RawValue>>, Error>) -> String {
    let warnings = Vec::from_iter(ended.iter().flat_map(effect_warnings));
    match ended.map_err(Problem::from).and_then(Problem::unless_committed) {
        Ok(commit) => format!("it committed as version {}, with {}", commit.version, commit.result),
        Err(problem) => [vec![problem.detail], warnings].concat().join("; "),
    }
}

#[test]
fn a_cancellation_that_is_too_late_names_the_inline_effects() {
    let key = "a".repeat(36);
    let declined = Ended::Declined { reason: "no".into(), effects: vec![key.parse().unwrap()] };
    assert!(describe(Ok(declined)).ends_with(&format!("; effect {key} may have happened")));
}
