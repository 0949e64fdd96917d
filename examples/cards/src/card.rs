//! A prepaid card. A merchant holds part of its balance, and captures the hold or lets it expire.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, DAY, Key, Result, State, TimerId, Timestamp};

use crate::merchant::collect;
use crate::{Money, Refusal, add, subtract};

pub const HOLD_TIME: Duration = DAY.saturating_mul(7);
/// Keeps the state far below its size limit.
const MAX_HOLDS: usize = 100;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// Includes what is held.
    pub balance: u64,
    pub holds: HashMap<u64, Hold>,
    pub daily_limit: Option<u64>,
    pub closed: bool,
    /// The UTC day of the last hold, and the sum of that day's holds.
    day: u64,
    held_that_day: u64,
    /// A number is never used twice, so an old timer cannot end a new hold.
    holds_made: u64,
    /// The timer that ends each hold. An earlier build kept none.
    #[serde(default, skip_serializing_if = "HashMap::is_empty")]
    timers: HashMap<u64, TimerId>,
}

impl State for Card {
    const TYPE: &'static str = "card";
}

#[derive(Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    pub merchant: Key,
    pub amount: NonZeroU64,
}

impl Card {
    pub fn available(&self) -> u64 {
        self.balance - self.holds.values().map(|hold| hold.amount.get()).sum::<u64>()
    }

    fn check_open(&self) -> Result<(), Refusal> {
        if self.closed { Err(Refusal::CardClosed) } else { Ok(()) }
    }

    /// Changes made before an error do no harm, as a decline writes nothing.
    fn reserve(&mut self, hold: Hold, now: Timestamp) -> Result<u64, Refusal> {
        self.check_open()?;
        if hold.amount.get() > self.available() {
            return Err(Refusal::InsufficientFunds);
        }
        if self.holds.len() == MAX_HOLDS {
            return Err(Refusal::TooManyHolds);
        }
        let today = (now - Timestamp(0)).as_secs() / DAY.as_secs();
        if today != self.day {
            (self.day, self.held_that_day) = (today, 0);
        }
        add(&mut self.held_that_day, hold.amount)?;
        if self.daily_limit.is_some_and(|limit| self.held_that_day > limit) {
            return Err(Refusal::DailyLimit);
        }
        self.holds_made += 1;
        self.holds.insert(self.holds_made, hold);
        Ok(self.holds_made)
    }

    /// Ends a hold, and cancels its timer.
    fn release(&mut self, cx: &Context<Self>, hold: u64) -> Result<Hold, Refusal> {
        if let Some(timer) = self.timers.remove(&hold) {
            cx.cancel(timer);
        }
        self.holds.remove(&hold).ok_or(Refusal::NoSuchHold)
    }

    fn funds(&self) -> Funds {
        Funds { available: self.available() }
    }
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct Funds {
    available: u64,
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct Held {
    hold: u64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Capture {
    hold: u64,
    amount: NonZeroU64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Void {
    hold: u64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Limit {
    per_day: u64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Close {}

pub(crate) async fn load(cx: Context<Card>, money: Money) -> Result<Funds> {
    let mut card = cx.state().await;
    card.check_open()?;
    add(&mut card.balance, money.amount)?;
    Ok(card.funds())
}

pub(crate) async fn set_limit(cx: Context<Card>, limit: Limit) -> Result<()> {
    cx.state().await.daily_limit = Some(limit.per_day);
    Ok(())
}

pub(crate) async fn hold(cx: Context<Card>, request: Hold) -> Result<Held> {
    let mut card = cx.state().await;
    let hold = card.reserve(request, cx.now())?;
    card.timers.insert(hold, cx.send_after(HOLD_TIME, expire, hold));
    Ok(Held { hold })
}

/// Pays the merchant up to what it holds, and releases the rest.
pub(crate) async fn capture(cx: Context<Card>, Capture { hold, amount }: Capture) -> Result<Funds> {
    let mut card = cx.state().await;
    let hold = card.release(&cx, hold)?;
    if amount > hold.amount {
        return Err(Refusal::MoreThanHeld.into());
    }
    subtract(&mut card.balance, amount)?;
    cx.send(&hold.merchant, collect, Money { amount });
    Ok(card.funds())
}

pub(crate) async fn void(cx: Context<Card>, Void { hold }: Void) -> Result<Funds> {
    let mut card = cx.state().await;
    card.release(&cx, hold)?;
    Ok(card.funds())
}

/// A query, so that callers need not add up the holds themselves.
pub(crate) async fn funds(cx: Context<Card>, (): ()) -> Result<Funds> {
    Ok(cx.state().await.funds())
}

/// Commits even if the hold has ended, because a timer that declines is parked.
pub(crate) async fn expire(cx: Context<Card>, hold: u64) -> Result<()> {
    let mut card = cx.state().await;
    card.holds.remove(&hold);
    card.timers.remove(&hold);
    Ok(())
}

pub(crate) async fn close(cx: Context<Card>, _: Close) -> Result<Funds> {
    let mut card = cx.state().await;
    if !card.holds.is_empty() {
        return Err(Refusal::OpenHolds.into());
    }
    card.closed = true;
    Ok(card.funds())
}

/// A closed card declines, and the refund bounces back to its merchant.
pub(crate) async fn receive_refund(cx: Context<Card>, money: Money) -> Result<Funds> {
    load(cx, money).await
}
