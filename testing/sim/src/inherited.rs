//! The effects that a restore must stop, as the old cluster may have used their keys on another branch.

use std::collections::BTreeSet;

use twinrun_keeper::image::{EffectRow, Stage};
use twinrun_proto::admin::EffectInfo;

use crate::coins::coin_behind;
use crate::operator::reference_of;

#[derive(Default)]
pub(crate) struct Inherited {
    /// The references of the desks' inline effects that an invocation awaited in a restored backup.
    wires: Vec<usize>,
    /// The coins that were in an open effect there. Its outcome handler may have run in the old cluster.
    coins: BTreeSet<usize>,
}

impl Inherited {
    pub fn note(&mut self, effect: &EffectRow) {
        let described = effect.clone().describe();
        // Of the errands, only a wire makes further effects in the same invocation.
        if effect.stage == Stage::Inline && effect.effect.on_outcome == "told" {
            self.wires.extend(number_of(&described));
        }
        self.coins.extend(coin_of(&described));
    }

    /// Whether the same errand or coin made it after such an effect, and no worker ever had a claim on it.
    pub fn has_stopped(&self, effect: &EffectInfo) -> bool {
        let follows = |own: usize| self.wires.iter().any(|it| it / 4 == own / 4 && *it < own);
        let is_of_coin = coin_of(effect).is_some_and(|coin| self.coins.contains(&coin));
        effect.claimed_by.is_none() && (number_of(effect).is_some_and(follows) || is_of_coin)
    }
}

fn coin_of(effect: &EffectInfo) -> Option<usize> {
    (effect.entity.kind() == "pouch").then(|| coin_behind(&reference_of(effect)))?
}

/// An errand numbers its payouts from four times its own number. Other handlers make only one.
fn number_of(effect: &EffectInfo) -> Option<usize> {
    reference_of(effect).parse().ok().filter(|_| effect.entity.as_str().starts_with("desk/"))
}
