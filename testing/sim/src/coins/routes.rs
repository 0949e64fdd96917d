//! Draws a coin's way. A feature that moves money joins with a [`Hop`] of its own.

use std::time::Duration;

use rand::Rng;
use twinrun_proto::Name;

use super::handlers::Hop;
use crate::Dice;
use crate::plan::pick;

pub const POUCHES: usize = 8;

/// What a route may ask for.
#[derive(Clone, Copy)]
pub(crate) struct Leeway {
    pub longest_delay: Duration,
    /// A send that corrupt workers reject after an inline effect can never run again, so where there
    /// may be such workers, only a client's own call makes one.
    pub has_late_inline_effects: bool,
}

impl Default for Leeway {
    fn default() -> Self {
        Self { longest_delay: Duration::from_secs(1), has_late_inline_effects: false }
    }
}

pub fn pouch(nth: usize) -> Name {
    format!("p{nth}").into()
}

/// A pouch that only this coin comes to, and that a client deletes.
pub fn casket(coin: usize) -> Name {
    format!("casket {coin}").into()
}

pub fn any_pouch(dice: &mut Dice) -> Name {
    pouch(dice.random_range(0..POUCHES))
}

pub fn draw(dice: &mut Dice, coin: usize, leeway: Leeway) -> Vec<Hop> {
    let mut route = Vec::from_iter((0..pick(dice, &[0, 1, 2, 4])).map(|_| hop(dice, leeway)));
    let rest = match dice.random_range(0..7) {
        0 => Some(Hop::Rest(casket(coin), None)),
        1 => Some(Hop::Rest(any_pouch(dice), None)),
        2 => Some(Hop::Rest(any_pouch(dice), Some(leeway.longest_delay.mul_f32(dice.random())))),
        _ => None,
    };
    if let Some(rest) = rest {
        route.insert(dice.random_range(0..=route.len()), rest);
    }
    let endings: &[_] = match route.last() {
        // A deletion handler can keep neither a coin nor a receipt.
        Some(Hop::Rest(..)) => &[Some(Hop::Payout)],
        // A callee may have no inline effect.
        Some(Hop::Call(_)) => &[None, Some(Hop::Payout), Some(Hop::Payout)],
        Some(_) if !leeway.has_late_inline_effects => &[None, Some(Hop::Payout), Some(Hop::Payout)],
        _ => &[None, Some(Hop::Payout), Some(Hop::Payout), Some(Hop::InlinePayout)],
    };
    route.extend(pick(dice, endings));
    route
}

fn hop(dice: &mut Dice, leeway: Leeway) -> Hop {
    let to = any_pouch(dice);
    let delay = (leeway.longest_delay / pick(dice, &[1, 10, 100])).mul_f32(dice.random());
    match dice.random_range(0..9) {
        0 | 1 => Hop::Send(to),
        2 | 3 => Hop::Call(to),
        4 => Hop::DelayedSend(to, delay),
        5 => Hop::Timer(delay),
        6 => Hop::Posting(to),
        7 => Hop::Bounce(to),
        _ => Hop::Refusal,
    }
}
