//! A prepaid card. What a payment holds leaves the card, so its state stays small however many it makes.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, DAY, Result, State, Timestamp};

use crate::{Money, Refusal};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// So wide that no posting can overflow it.
    pub available: u128,
    pub controls: Controls,
    /// The sum of one UTC day's holds, and the end of that day.
    held_today: u128,
    today_ends: Timestamp,
}

impl State for Card {
    const TYPE: &'static str = "card";
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Controls {
    pub frozen: bool,
    pub daily_limit: Option<u64>,
    /// The holder must confirm any larger payment, as with 3-D Secure.
    pub challenge_above: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub(crate) struct Funds {
    available: u128,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Held {
    pub needs_challenge: bool,
}

pub(crate) async fn load(cx: Context<Card>, Money { amount }: Money) -> Result<Funds> {
    let mut card = cx.state().await;
    card.available += u128::from(amount.get());
    Ok(Funds { available: card.available })
}

pub(crate) async fn set_controls(cx: Context<Card>, controls: Controls) -> Result<()> {
    cx.state().await.controls = controls;
    Ok(())
}

/// Changes made before an error do no harm, as a decline writes nothing.
pub(crate) async fn hold(cx: Context<Card>, amount: u64) -> Result<Held> {
    let mut card = cx.state().await;
    let Controls { frozen, daily_limit, challenge_above } = card.controls;
    if frozen {
        return Err(Refusal::CardFrozen.into());
    }
    card.available = card.available.checked_sub(amount.into()).ok_or(Refusal::InsufficientFunds)?;
    let now = cx.now();
    if now >= card.today_ends {
        (card.held_today, card.today_ends) = (0, now.next_multiple_of(DAY));
    }
    card.held_today += u128::from(amount);
    if daily_limit.is_some_and(|limit| card.held_today > limit.into()) {
        return Err(Refusal::DailyLimit.into());
    }
    Ok(Held { needs_challenge: challenge_above.is_some_and(|most| amount > most) })
}

/// Takes back a hold or a refund. It is a posting, so even a frozen card cannot refuse it.
pub(crate) async fn give_back(cx: Context<Card>, amount: u64) {
    cx.state().await.available += u128::from(amount);
}
