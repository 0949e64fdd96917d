//! Handlers that take everything from the runtime.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_ledger::{Amount, BankPayout};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{
    Bounced, Context, EffectId, Error, Key, Lookup, Outcome, Result, Timestamp, Unavailable, race,
};

use crate::Specimen;

/// `GET /next` on the service `tickets`, which should answer each call with another number.
struct Ticket {
    /// The copies of one attempt share this, and no other attempt does. A draw alone would not do,
    /// as a turn that is begun again keeps its prelude's seed and gets only a new clock reading.
    attempt: String,
}

impl Lookup for Ticket {
    const SERVICE: &'static str = "tickets";
    type Request = HttpRequest;
    type Answer = HttpResponse;
    type Output = u64;

    fn request(self) -> HttpRequest {
        HttpRequest::get("/next").query("attempt", self.attempt)
    }

    fn interpret(answer: HttpResponse) -> Result<u64, Unavailable> {
        Ok(answer.json()?)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Medley {
    pub at: Timestamp,
    pub draw: u64,
    pub ticket: u64,
    pub first_task: String,
    pub first_thread: String,
}

/// Depends on the clock, random numbers, a lookup, a race between tasks and one between threads.
/// If its input is `true`, it does all that inside its turn.
pub async fn medley(cx: Context<Specimen>, in_turn: bool) -> Result<Medley> {
    if in_turn {
        cx.state().await.count("in turn");
    }
    let attempt = format!("{}-{}", cx.random::<u64>(), cx.now().0);
    let lookup = cx.spawn(cx.lookup(Ticket { attempt }));
    let sleep = cx.spawn(cx.sleep(Duration::from_micros(cx.random_range(0..3000))));
    let (mut lookup, sleep) = (Box::pin(lookup), Box::pin(sleep));
    let early = race(async { Some((&mut lookup).await) }, async {
        sleep.await;
        None
    });
    let (first_task, ticket) = match early.await {
        Some(ticket) => ("lookup", ticket?),
        None => ("sleep", lookup.await?),
    };

    let grind = |name: &'static str| {
        let rounds: u64 = cx.random_range(0..50_000);
        cx.thread(move || {
            (0..rounds).for_each(|round| _ = std::hint::black_box(round));
            name
        })
    };
    let first_thread = race(grind("left"), grind("right")).await;

    let (at, draw) = (cx.now(), cx.random::<u64>());
    let mut specimen = cx.state().await;
    for thing in ["medley", first_task, first_thread, &format!("draw {}", draw % 16)] {
        specimen.count(thing);
    }
    Ok(Medley {
        at,
        draw,
        ticket,
        first_task: first_task.into(),
        first_thread: first_thread.into(),
    })
}

/// Counts its input, a string, and gives the time.
pub async fn note(cx: Context<Specimen>, thing: String) -> Result<Timestamp> {
    cx.state().await.count(thing);
    Ok(cx.now())
}

/// Notes `later` after so many milliseconds, and gives the time.
pub async fn note_later(cx: Context<Specimen>, ms: u64) -> Result<Timestamp> {
    cx.send_after(Duration::from_millis(ms), note, "later".to_owned());
    Ok(cx.now())
}

/// Has the bank pay this amount, from a timer and out of no account.
pub async fn wire_later(cx: Context<Specimen>, amount: Amount) -> Result<()> {
    cx.send_after(Duration::from_millis(1), wire, amount);
    Ok(())
}

pub async fn wire(cx: Context<Specimen>, amount: Amount) -> Result<()> {
    let (account, reference) = (cx.key().into(), String::new());
    cx.effect(BankPayout { account, reference, amount, destination: "wire".into() }, wired);
    Ok(())
}

pub async fn wired(cx: Context<Specimen>, _: Outcome<BankPayout>) -> Result<()> {
    cx.state().await.count("wired");
    Ok(())
}

/// A webhook which says that a wire was paid.
pub async fn wire_reported(cx: Context<Specimen>, effect: EffectId) -> Result<()> {
    cx.settle(effect, true);
    Ok(())
}

/// Sends something to the entity with this key, which declines it.
pub async fn offer(cx: Context<Specimen>, to: Key) -> Result<()> {
    cx.send(&to, refuse, ()).bounce(refused);
    Ok(())
}

pub async fn refuse(cx: Context<Specimen>, _: ()) -> Result<()> {
    cx.state().await.count("never written");
    Err(Error::decline("no thanks"))
}

pub async fn refused(cx: Context<Specimen>, bounced: Bounced<()>) -> Result<()> {
    cx.state().await.count(format!("{}: {}", bounced.to, bounced.reason));
    Ok(())
}

/// Emits an event of about so many bytes.
pub async fn proclaim(cx: Context<Specimen>, bytes: usize) -> Result<()> {
    cx.state().await.count("proclaim");
    cx.emit(&"!".repeat(bytes));
    Ok(())
}
