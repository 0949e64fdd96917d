//! Handlers that make many sends, or one that takes down its workers.

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Key, Result};

use crate::Specimen;

#[derive(Serialize, Deserialize)]
pub struct Burst {
    pub to: Key,
    pub count: u64,
}

pub fn add_to(app: App) -> App {
    app.public("burst", burst)
        .internal("take", take)
        .public("send_abort", send_abort)
        .internal("sent_abort", sent_abort)
}

async fn send_abort(cx: Context<Specimen>, bounces: bool) -> Result<()> {
    let send = cx.send("doomed", sent_abort, ());
    if bounces {
        send.bounce(crate::sound::refused);
    }
    Ok(())
}

async fn sent_abort(_: Context<Specimen>, (): ()) -> Result<()> {
    std::process::abort()
}

/// Sends its next numbers.
async fn burst(cx: Context<Specimen>, Burst { to, count }: Burst) -> Result<()> {
    let mut sender = cx.state().await;
    for _ in 0..count {
        sender.count("sent");
        cx.send(&to, take, sender.tally["sent"]);
    }
    Ok(())
}

/// Counts the numbers of one sender, and those that come out of turn.
async fn take(cx: Context<Specimen>, number: u64) -> Result<()> {
    let mut receiver = cx.state().await;
    receiver.count("taken");
    if receiver.tally["taken"] != number {
        receiver.count("out of turn");
    }
    Ok(())
}
