//! The handlers that the tests run, and the unrecorded things that some of them read.

use std::cell::Cell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Context, Error, Lookup, Result, SECOND, State, Unavailable};
use twinrun_proto::Seal;

thread_local! {
    /// The worker that is running, and its system clock in microseconds.
    pub static HOST: Cell<(usize, u64)> = const { Cell::new((0, 0)) };
    /// The workers that have not yet run `set_up_lazily` since they started, one bit for each.
    pub static NEW_HOSTS: Cell<u32> = const { Cell::new(0) };
    static ENTROPY: Cell<Seal> = const { Cell::new(Seal(1)) };
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Counter {
    total: u64,
}

impl State for Counter {
    const TYPE: &'static str = "counter";
}

struct Ask(u64);

impl Lookup for Ask {
    const SERVICE: &'static str = "oracle";
    type Request = Bytes;
    type Answer = Bytes;
    type Output = u64;

    fn request(self) -> Bytes {
        format!("{{\"n\":{}}}", self.0).into()
    }

    fn interpret(answer: Bytes) -> Result<u64, Unavailable> {
        Ok(answer.len() as u64)
    }
}

async fn add(cx: Context<Counter>, amount: u64) -> Result<u64> {
    let mut counter = cx.state().await;
    counter.total += amount;
    Ok(counter.total)
}

async fn spoil(cx: Context<Counter>, amount: u64) -> Result<()> {
    add(cx, amount).await?;
    Err(Error::decline("a change of mind"))
}

async fn ask_first(cx: Context<Counter>, n: u64) -> Result<u64> {
    let answer = cx.lookup(Ask(n)).await?;
    add(cx, answer).await
}

async fn ask_in_turn(cx: Context<Counter>, n: u64) -> Result<u64> {
    let mut counter = cx.state().await;
    counter.total += cx.lookup(Ask(n)).await? + cx.lookup(Ask(n + 1)).await?;
    Ok(counter.total)
}

async fn nap(cx: Context<Counter>, amount: u64) -> Result<()> {
    cx.state().await.total += amount;
    cx.sleep(super::ms(6000)).await;
    Ok(())
}

async fn oversleep(cx: Context<Counter>, _: u64) -> Result<()> {
    let _turn = cx.state().await;
    // One sleep past the limit would fail at once.
    loop {
        cx.sleep(45 * SECOND).await;
    }
}

/// Sends on one of the things that no handler should read.
async fn leak(cx: Context<Counter>, source: String) -> Result<()> {
    let (host, micros) = HOST.get();
    ENTROPY.set(ENTROPY.get().then(Seal(0)));
    let leaked = match source.as_str() {
        "nothing" => 0,
        "host" => host as u64,
        "host parity" => host as u64 % 2,
        "two hosts" => u64::from(host < 2),
        "most hosts" => host.max(1) as u64,
        "half of the hosts" => (host % 2 * host) as u64,
        "loaded coin" => u64::from(ENTROPY.get().0.is_multiple_of(3)),
        "entropy at times" if !ENTROPY.get().0.is_multiple_of(3) => 0,
        "micros" => micros,
        "seconds" => micros / 1_000_000,
        "coin" => ENTROPY.get().0 % 2,
        _ => ENTROPY.get().0,
    };
    cx.send(cx.key(), add, leaked);
    Ok(())
}

/// Ends in a way that is not final, with a text that differs from worker to worker.
async fn excuse(_: Context<Counter>, is_bad_request: bool) -> Result<()> {
    let text = format!("host {}", HOST.get().0);
    Err(if is_bad_request { Error::bad_request(text) } else { Error::retry(text) })
}

/// Only some workers make the lookup, so the others have no event to wait for, or to give.
async fn ask_on_odd_hosts(cx: Context<Counter>, n: u64) -> Result<()> {
    let _turn = cx.state().await;
    if HOST.get().0 % 2 == 1 {
        cx.lookup(Ask(n)).await?;
    }
    Ok(())
}

/// Uses a library that opens a socket on its first use in a process, and does without if it cannot.
async fn set_up_lazily(cx: Context<Counter>, n: u64) -> Result<u64> {
    let this_host = 1 << HOST.get().0;
    if NEW_HOSTS.replace(NEW_HOSTS.get() & !this_host) & this_host != 0 {
        drop(std::net::UdpSocket::bind("127.0.0.1:0"));
    }
    add(cx, n).await
}

pub fn app() -> App {
    App::new()
        .public("add", add)
        .public("spoil", spoil)
        .public("ask_first", ask_first)
        .public("ask_in_turn", ask_in_turn)
        .public("ask_on_odd_hosts", ask_on_odd_hosts)
        .public("nap", nap)
        .public("oversleep", oversleep)
        .public("excuse", excuse)
        .public("leak", leak)
        .public("set_up_lazily", set_up_lazily)
}
