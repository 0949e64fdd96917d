//! Handlers that make many sends, or one that takes down its workers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Key, Result, Timestamp};

use crate::Specimen;

#[derive(Serialize, Deserialize)]
pub struct Burst {
    pub to: Key,
    pub count: u64,
}

/// How many entities the sends that double are spread over. It is a prime, so that all are reached.
const DOUBLING_ENTITIES: u32 = 1009;

#[derive(Serialize, Deserialize)]
struct Doubling {
    /// The entities' keys are this and a number.
    prefix: String,
    number: u32,
    until: Timestamp,
}

pub fn add_to(app: App) -> App {
    app.public("burst", burst)
        .internal("take", take)
        .public("spark", spark)
        .internal("double", double)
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

/// Starts sends that double at each hop, for so many seconds.
async fn spark(cx: Context<Specimen>, (prefix, seconds): (String, u64)) -> Result<()> {
    let until = cx.now() + Duration::from_secs(seconds);
    cx.send(&format!("{prefix}1"), double, Doubling { prefix, number: 1, until });
    Ok(())
}

async fn double(cx: Context<Specimen>, Doubling { prefix, number, until }: Doubling) -> Result<()> {
    cx.state().await.count("doubled");
    if cx.now() < until {
        for number in [2 * number, 2 * number + 1].map(|it| it % DOUBLING_ENTITIES) {
            let next = Doubling { prefix: prefix.clone(), number, until };
            cx.send(&format!("{prefix}{number}"), double, next);
        }
    }
    Ok(())
}
