//! The routes that coins take, and the calls that start them.

use serde_json::json;
use twinrun_client::Invocation;
use twinrun_specimens::routed::{Coin, Hop};

use crate::site::invocation;

const MIDDLE_HOPS: [Hop; 7] =
    [Hop::Send, Hop::DelayedSend, Hop::Timer, Hop::Posting, Hop::Call, Hop::Bounce, Hop::Refusal];

/// What makes a coin's first hop.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Start {
    Call,
    CancelledTimer,
    Deletion,
}

#[derive(Debug)]
pub struct Journey {
    pub start: Start,
    /// Its name is also the key of its first pouch.
    pub coin: Coin,
}

impl Journey {
    /// Each start with each route of up to so many hops, followed by either kind of payout or none.
    pub fn all(batch: &str, hops: usize) -> Vec<Self> {
        let mut journeys = Vec::new();
        for start in [Start::Call, Start::CancelledTimer, Start::Deletion] {
            for route in routes(hops) {
                let hops = String::from_iter(route.iter().map(|hop| format!(".{hop:?}")));
                let coin = Coin { name: format!("{batch}.{start:?}{hops}"), route };
                journeys.push(Self { start, coin });
            }
        }
        journeys.retain(|it| it.start != Start::Deletion || !it.coin.route.is_empty());
        journeys
    }

    /// The last of them makes the first hop.
    pub fn calls(&self) -> Vec<Invocation> {
        let pouch = format!("pouch/{}", self.coin.name);
        let call = |handler| invocation(&format!("{pouch} {handler}"), handler, json!(self.coin));
        match self.start {
            Start::Call => vec![call("forward")],
            Start::CancelledTimer => vec![call("plan"), call("call_off")],
            Start::Deletion => {
                vec![call("keep"), Invocation::of_deletion(pouch.parse().unwrap(), "delete")]
            }
        }
    }

    pub fn is_paid_out(&self) -> bool {
        matches!(self.coin.route.last(), Some(Hop::Payout | Hop::InlinePayout))
    }

    /// Whether it gets to the bank while sends, timers and postings are held.
    pub fn goes_straight_to_the_bank(&self) -> bool {
        let first = self.coin.route.iter().find(|hop| **hop != Hop::Call);
        matches!(first, Some(Hop::Refusal | Hop::Payout | Hop::InlinePayout))
    }

    pub fn last_pouch(&self) -> String {
        let moves =
            |hop: &&Hop| matches!(hop, Hop::Send | Hop::DelayedSend | Hop::Posting | Hop::Call);
        format!(
            "pouch/{}{}",
            self.coin.name,
            "-".repeat(self.coin.route.iter().filter(moves).count())
        )
    }
}

fn routes(hops: usize) -> Vec<Vec<Hop>> {
    let mut all = vec![vec![], vec![Hop::Payout], vec![Hop::InlinePayout]];
    for rest in hops.checked_sub(1).map(routes).unwrap_or_default() {
        all.extend(MIDDLE_HOPS.map(|hop| [&[hop], &rest[..]].concat()));
    }
    // A callee may not have an inline effect.
    all.retain(|route| !route.ends_with(&[Hop::Call, Hop::InlinePayout]));
    all
}
