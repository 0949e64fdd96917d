//! What is known of an effect.

use twinrun_proto::effect::Ruling;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Performed,
    /// It did not happen, and never will.
    Refused,
    /// It may have happened. It is listed until a late answer, its lookup or an operator settles it.
    Unknown,
}

impl Finding {
    pub(crate) fn settled(performed: bool) -> Self {
        if performed { Self::Performed } else { Self::Refused }
    }

    /// The finding on a whole effect that gets no more attempts, given the ruling on one of them.
    /// `is_sole` says that no other attempt can have performed it.
    pub(crate) fn of(ruling: Ruling, is_sole: bool) -> Self {
        match ruling {
            Ruling::Performed => Self::Performed,
            Ruling::Refused | Ruling::TryLater(_) if is_sole => Self::Refused,
            _ => Self::Unknown,
        }
    }
}
