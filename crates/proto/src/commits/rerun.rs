//! The mark on work that may have run before, in commits that a forced recovery or a restore has lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Name;

/// It is part of the work's [`Cause`](super::Cause), and so passes to all that the work leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rerun {
    reach: Reach,
    /// A restore takes all shards back to one cut, whereas a recovery takes back only its own.
    may_survive_elsewhere: bool,
    /// It is on a send that was in a recovered log's stream, where a replaced leader may have put it.
    /// The receiver takes this off.
    may_be_stale: bool,
}

/// How far a mark still goes. Each variant goes further than those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Reach {
    NextTimer,
    /// The delays have used up the lost time. But the first run read another time and found another
    /// state, so it may have paid at once what this run has left to a timer.
    NextAct,
    /// The most time that the first run can have had before the recovery.
    Micros(u64),
}

impl Rerun {
    const MARK: char = '\r';
    const DIGITS: usize = 16;
    /// The bits of the digit that follows those.
    const SURVIVES: u8 = 1;
    const UNTIL_TIMER: u8 = 2;
    const UNTIL_ACT: u8 = 4;
    const STALE: u8 = 8;
    pub(super) const TEXT_BYTES: usize = 2 + Self::DIGITS;

    /// For work whose first run, if it had one, was at most this long before the recovery.
    pub fn within(time: Duration) -> Self {
        Self {
            reach: Reach::Micros(time.as_micros() as u64),
            may_survive_elsewhere: false,
            may_be_stale: false,
        }
    }

    /// The same, where other shards may have kept what the first run sent them.
    pub fn on_one_shard(time: Duration) -> Self {
        Self { may_survive_elsewhere: true, ..Self::within(time) }
    }

    /// The mark that the work gains by coming to another shard. That shard may still have the first
    /// run's timers, which will fire however long their delays are. So no delay uses this one up.
    #[inline]
    pub fn elsewhere(self) -> Option<Self> {
        (self.may_survive_elsewhere && matches!(self.reach, Reach::Micros(_)))
            .then_some(Self { reach: Reach::Micros(u64::MAX), ..self })
    }

    /// A mark that reaches as far as each of the two.
    #[must_use]
    pub fn and(self, other: Option<Self>) -> Self {
        other.map_or(self, |other| Self {
            reach: self.reach.max(other.reach),
            may_survive_elsewhere: self.may_survive_elsewhere || other.may_survive_elsewhere,
            ..self
        })
    }

    /// The mark of a timer that this work sets. It has none if the work has [acted](Self::after_acting)
    /// since its delays used up the lost time, so a standing order goes on paying once it has caught up.
    pub fn after(self, delay: Duration) -> Option<Self> {
        let reach = match self.reach {
            Reach::NextTimer => return None,
            Reach::NextAct => Reach::NextAct,
            Reach::Micros(left) => Duration::from_micros(left)
                .checked_sub(delay)
                .map_or(Reach::NextAct, |left| Reach::Micros(left.as_micros() as u64)),
        };
        Some(Self { reach, ..self })
    }

    /// The mark on all that an invocation leads to, if it does more than pass its work to one send or
    /// timer. A branch counts like a payout, or a timer that only tells others to pay would keep its
    /// mark for ever.
    #[must_use]
    pub fn after_acting(self) -> Self {
        if self.reach == Reach::NextAct { Self { reach: Reach::NextTimer, ..self } } else { self }
    }

    #[must_use]
    pub fn with_staleness(self, may_be_stale: bool) -> Self {
        Self { may_be_stale, ..self }
    }

    /// The mark that begins this text, if its send may be that of a replaced leader.
    #[inline]
    pub fn if_stale(cause: Option<&str>) -> Option<Self> {
        Self::split_off(cause?).0.filter(|it| it.may_be_stale)
    }

    /// Whether a forced recovery has marked this cause, and not only a restore.
    #[inline]
    pub fn is_from_recovery(cause: Option<&str>) -> bool {
        cause.and_then(|it| Self::split_off(it).0).is_some_and(|it| it.may_survive_elsewhere)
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
            && let Some((flags, rest)) = rest.split_at_checked(1)
            && let Ok(flags) = u8::from_str_radix(flags, 16)
        {
            let has = |flag| flags & flag != 0;
            let reach = match (has(Self::UNTIL_TIMER), has(Self::UNTIL_ACT)) {
                (true, _) => Reach::NextTimer,
                (_, true) => Reach::NextAct,
                _ => Reach::Micros(micros),
            };
            return (
                Some(Self {
                    reach,
                    may_survive_elsewhere: has(Self::SURVIVES),
                    may_be_stale: has(Self::STALE),
                }),
                rest,
            );
        }
        (None, cause)
    }

    #[cold]
    pub(super) fn text(self) -> String {
        let (micros, mut flags) = match self.reach {
            Reach::NextTimer => (0, Self::UNTIL_TIMER),
            Reach::NextAct => (0, Self::UNTIL_ACT),
            Reach::Micros(micros) => (micros, 0),
        };
        flags |= u8::from(self.may_survive_elsewhere) * Self::SURVIVES;
        flags |= u8::from(self.may_be_stale) * Self::STALE;
        format!("{}{micros:01$x}{flags:x}", Self::MARK, Self::DIGITS)
    }
}
