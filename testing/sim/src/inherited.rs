//! The effects that a restore must stop, as the old cluster may have used their keys on another branch.

use twinrun_keeper::image::{Content, Stage};
use twinrun_proto::admin::EffectInfo;
use twinrun_proto::disk::Row;

use crate::operator::reference_of;

/// The references of the desks' inline effects that an invocation awaited in a restored backup.
#[derive(Default)]
pub(crate) struct Inherited(Vec<usize>);

impl Inherited {
    pub fn note(&mut self, rows: &[Row]) {
        for row in rows {
            if let Ok(Content::Effect(effect)) = Content::of(row)
                && effect.stage == Stage::Inline
                // Of the errands, only a wire makes further effects in the same invocation.
                && effect.effect.on_outcome == "told"
            {
                self.0.extend(number_of(&effect.describe()));
            }
        }
    }

    /// Whether the same errand made it after such an effect, and no worker ever had a claim on it.
    pub fn has_stopped(&self, effect: &EffectInfo) -> bool {
        let follows = |own: usize| self.0.iter().any(|it| it / 4 == own / 4 && *it < own);
        effect.claimed_by.is_none() && number_of(effect).is_some_and(follows)
    }
}

/// An errand numbers its payouts from four times its own number. Other handlers make only one.
fn number_of(effect: &EffectInfo) -> Option<usize> {
    reference_of(effect).parse().ok().filter(|_| effect.entity.as_str().starts_with("desk/"))
}
