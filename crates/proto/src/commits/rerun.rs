//! The mark on work that may have run before, in commits that a forced recovery or a restore has lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Name;

/// It is part of the work's [`Cause`](super::Cause), and so passes to all that the work leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rerun {
    /// The most time that the first run can have had before the recovery.
    micros: u64,
    /// A restore takes all shards back to one cut, whereas a recovery takes back only its own.
    may_survive_elsewhere: bool,
}

impl Rerun {
    const MARK: char = '\r';
    const DIGITS: usize = 16;
    pub(super) const TEXT_BYTES: usize = 2 + Self::DIGITS;

    /// For work whose first run, if it had one, was at most this long before the recovery.
    pub fn within(time: Duration) -> Self {
        Self { micros: time.as_micros() as u64, may_survive_elsewhere: false }
    }

    /// The same, where other shards may have kept what the first run sent them.
    pub fn on_one_shard(time: Duration) -> Self {
        Self { may_survive_elsewhere: true, ..Self::within(time) }
    }

    /// The mark that the work gains by coming to another shard. That shard may still have the first
    /// run's timers, which will fire however long their delays are. So no delay uses this one up.
    #[inline]
    pub fn elsewhere(self) -> Option<Self> {
        self.may_survive_elsewhere.then_some(Self { micros: u64::MAX, ..self })
    }

    /// A mark that reaches as far as each of the two.
    #[must_use]
    pub fn and(self, other: Option<Self>) -> Self {
        other.map_or(self, |other| Self {
            micros: self.micros.max(other.micros),
            may_survive_elsewhere: self.may_survive_elsewhere || other.may_survive_elsewhere,
        })
    }

    /// The mark of a timer that this work sets. It has none if the first run's timer cannot have fired,
    /// so a standing order goes on paying once it has caught up.
    pub fn after(self, delay: Duration) -> Option<Self> {
        let left = Duration::from_micros(self.micros).checked_sub(delay)?;
        Some(Self { micros: left.as_micros() as u64, ..self })
    }

    /// Marks the text of a cause, which may have an earlier mark.
    pub fn mark(self, cause: &mut Option<Name>) {
        let (earlier, rest) = Self::split_off(cause.as_deref().unwrap_or_default());
        *cause = Some((self.and(earlier).text() + rest).into());
    }

    /// Separates the text of a cause from the mark that it may begin with.
    #[inline]
    pub fn split_off(cause: &str) -> (Option<Self>, &str) {
        if let Some(marked) = cause.strip_prefix(Self::MARK)
            && let Some((digits, rest)) = marked.split_at_checked(Self::DIGITS)
            && let Ok(micros) = u64::from_str_radix(digits, 16)
            && let Some((flag, rest)) = rest.split_at_checked(1)
        {
            return (Some(Self { micros, may_survive_elsewhere: flag == "1" }), rest);
        }
        (None, cause)
    }

    #[cold]
    pub(super) fn text(self) -> String {
        let flag = u8::from(self.may_survive_elsewhere);
        format!("{}{:02$x}{flag}", Self::MARK, self.micros, Self::DIGITS)
    }
}
