//! `twinrun invoke`

use std::io::Read;

use serde_json::value::RawValue;
use twinrun_client::{Client, Ended, Entity, Invocation, Progress};
use twinrun_http::Problem;
use twinrun_proto::limits::BODY_BYTES;

use super::output::{Output, fields, remark};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    handler: String,
    /// The handler's input as JSON, or - to read it from standard input
    #[arg(default_value = "null", allow_negative_numbers = true)]
    body: String,
    /// The idempotency key. Without it, a new one is drawn and printed on standard error
    #[arg(long, short)]
    key: Option<String>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let mut body = args.body.into_bytes();
    if body == b"-" {
        body.clear();
        std::io::stdin().take(BODY_BYTES as u64 + 1).read_to_end(&mut body)?;
    }
    let key = args.key.unwrap_or_else(|| {
        let key = format!("cli-{:032x}", rand::random::<u128>());
        // Before it is sent, so that a command that is cut short can be repeated safely.
        remark(&format!("to repeat this invocation, add --key {key}"));
        key
    });
    let invocation = Invocation::from_json(args.entity, &args.handler, &key, &body)?;
    show(client.invoke(invocation).await?, output)
}

pub fn show(ended: Ended<Box<RawValue>>, output: Output) -> anyhow::Result<()> {
    if let Ended::Diverged { effects, .. } | Ended::Failed { effects, .. } = &ended {
        effects.iter().for_each(|key| remark(&format!("effect {key} may have happened")));
    }
    let committed = Problem::unless_committed(ended)?;
    let sends = match committed.sends {
        None => "",
        Some(Progress::Pending) => "one is still on its way",
        Some(Progress::Bounced) => "one was declined, and went to its bounce handler",
    };
    output.show(&committed, || {
        fields([
            ("result", committed.result.to_string()),
            ("version", committed.version.to_string()),
            ("copies", committed.copies.join(", ")),
            ("attempts", committed.attempts.to_string()),
            ("sends", sends.into()),
        ])
    })
}
