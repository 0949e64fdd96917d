//! The purses as a worker runs them.

use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Bounced, Context, Error, Result, State, join_all};
use twinrun_proto::Name;

use crate::errands::Poll;

/// Purses start empty and may go this far into debt, so their sum is always zero.
const OVERDRAFT: i64 = 3000;
/// No leg makes more calls, so legs can be numbered as the nodes of a heap are.
const MOST_ONWARD: u64 = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Purse {
    pub balance: i64,
    /// One for each of its parts that has committed, in order.
    pub lines: Vec<Line>,
    /// The orders of the sends that those parts have made.
    pub thanks: Vec<usize>,
    /// The orders that it has posted and that were declined.
    pub returned: Vec<usize>,
    /// The fees that it has been posted, less those that it has posted.
    pub fees: i64,
}

impl State for Purse {
    const TYPE: &'static str = "purse";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub order: usize,
    /// Tells it from the other legs of its order. The first is 0.
    pub leg: u64,
    /// How many of its own calls have succeeded.
    pub calls: usize,
    pub change: i64,
    pub sends_thanks: bool,
}

impl Line {
    pub fn caller(&self) -> Option<u64> {
        Some(self.leg.checked_sub(1)? / MOST_ONWARD)
    }
}

/// Gives a purse an amount, and has it pay others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    pub order: usize,
    /// Its caller gives it its number.
    pub number: u64,
    pub to: Name,
    pub amount: i64,
    pub onward: Vec<Leg>,
    /// Its caller carries on if it is declined.
    pub is_optional: bool,
    /// It declines after its own calls have succeeded.
    pub refuses: bool,
    pub sends_thanks: bool,
    /// It makes its calls one after the other.
    pub is_sequential: bool,
    /// It begins with a lookup, which only an order's first leg may.
    pub looks_up: bool,
    /// The purse to which it posts a fee.
    pub jar: Option<Name>,
}

/// The lines that an order has written, each as its purse and its index there.
pub type Written = Vec<(Name, usize)>;

pub fn register(app: App) -> App {
    app.public("pay", pay)
        .public("post", post)
        .public("post_through", post_through)
        .deletion(close)
        .internal("thank", thank)
        .posting("collect", collect)
        .bounce("returned", returned)
}

async fn pay(cx: Context<Purse>, mut leg: Leg) -> Result<Written> {
    if leg.looks_up {
        cx.lookup(Poll(leg.order)).await?;
    }
    let mut purse = cx.state().await;
    let mut results = Vec::new();
    for (number, onward) in (MOST_ONWARD * leg.number + 1..).zip(&mut leg.onward) {
        onward.number = number;
    }
    for calls in leg.onward.chunks(if leg.is_sequential { 1 } else { usize::MAX }) {
        let calls = calls.iter().map(|onward| cx.call(&onward.to, pay, onward.clone()));
        results.extend(Box::pin(join_all(calls)).await);
    }
    let calls = results.iter().flatten().count();
    let (mut change, mut written) = (leg.amount, Written::new());
    for (onward, result) in leg.onward.iter().zip(results) {
        if result.is_ok() || !onward.is_optional {
            written.extend(result?);
            change -= onward.amount;
        }
    }
    purse.balance += change;
    if leg.sends_thanks {
        cx.send(cx.key(), thank, leg.order);
    }
    if let Some(jar) = &leg.jar {
        purse.fees -= 1;
        cx.post(jar, collect, 1);
    }
    if leg.refuses || purse.balance < -OVERDRAFT {
        return Err(Error::decline("refused"));
    }
    written.push((cx.key().into(), purse.lines.len()));
    purse.lines.push(Line {
        order: leg.order,
        leg: leg.number,
        calls,
        change,
        sends_thanks: leg.sends_thanks,
    });
    Ok(written)
}

/// Has a send carry out the order.
async fn post(cx: Context<Purse>, leg: Leg) -> Result<()> {
    cx.send(&leg.to, pay, leg.clone()).bounce(returned);
    Ok(())
}

/// Has each of these purses post the order.
async fn post_through(cx: Context<Purse>, (purses, leg): (Vec<Name>, Leg)) -> Result<()> {
    for purse in purses {
        cx.send(&purse, post, leg.clone());
    }
    Ok(())
}

async fn close(_: Context<Purse>, (): ()) -> Result<()> {
    Ok(())
}

async fn returned(cx: Context<Purse>, bounced: Bounced<Leg>) -> Result<()> {
    cx.state().await.returned.push(bounced.input.order);
    Ok(())
}

async fn thank(cx: Context<Purse>, order: usize) -> Result<()> {
    cx.state().await.thanks.push(order);
    Ok(())
}

async fn collect(cx: Context<Purse>, fee: i64) {
    cx.state().await.fees += fee;
}
