//! The mark on work that may have run before, in commits that a forced recovery has lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Name;

/// It is part of the work's [`Cause`](super::Cause), and so passes to all that the work leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rerun {
    /// The most time that the first run can have had before the recovery.
    micros: u64,
}

impl Rerun {
    const MARK: char = '\r';
    const DIGITS: usize = 16;
    pub(super) const TEXT_BYTES: usize = 1 + Self::DIGITS;

    /// For work whose first run, if it had one, was at most this long before the recovery.
    pub fn within(time: Duration) -> Self {
        Self { micros: time.as_micros() as u64 }
    }

    /// The mark of a timer that this work sets. It has none if the first run's timer cannot have fired,
    /// so a standing order goes on paying once it has caught up.
    pub fn after(self, delay: Duration) -> Option<Self> {
        Duration::from_micros(self.micros).checked_sub(delay).map(Self::within)
    }

    /// Marks the text of a cause. Of two recoveries' marks, it keeps the one that reaches further.
    pub fn mark(self, cause: &mut Option<Name>) {
        let (earlier, rest) = Self::split_off(cause.as_deref().unwrap_or_default());
        let longest = earlier.map_or(self, |earlier| earlier.max(self));
        *cause = Some((longest.text() + rest).into());
    }

    /// Separates the text of a cause from the mark that it may begin with.
    #[inline]
    pub fn split_off(cause: &str) -> (Option<Self>, &str) {
        if let Some(marked) = cause.strip_prefix(Self::MARK)
            && let Some((digits, rest)) = marked.split_at_checked(Self::DIGITS)
            && let Ok(micros) = u64::from_str_radix(digits, 16)
        {
            return (Some(Self { micros }), rest);
        }
        (None, cause)
    }

    #[cold]
    pub(super) fn text(self) -> String {
        format!("{}{:02$x}", Self::MARK, self.micros, Self::DIGITS)
    }
}
