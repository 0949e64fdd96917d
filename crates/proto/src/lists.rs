//! Operators' lists. Orders are given on their word, so each is logged and proven like a read.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Seal;
use crate::admin::{EffectState, ShardAsk};
use crate::effect::EffectKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum List {
    Effects(EffectState),
    ParkedSends,
    Interventions,
    /// In the order in which they are due.
    Timers,
    /// This shard's part of the audit log, or the directory's, after this key.
    Audit(crate::audit::AuditKey),
    /// The entities that are lent.
    Loans,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ListAsk {
    /// `after` is the `next` of the page before, or empty.
    Page {
        list: List,
        after: Bytes,
        limit: u32,
    },
    Effect(EffectKey),
    /// The settlement of this effect that a later one has replaced, if any.
    FirstSettlement(EffectKey),
    Names(crate::listing::NamesAsk),
    Index(Box<crate::index::lookup::IndexAsk>),
}

/// The answer to the question with this [seal](ListAsk::seal).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub question: Seal,
    /// An encoded [`AdminAnswer`](crate::admin::AdminAnswer).
    pub answer: Bytes,
}

impl List {
    pub fn page(self, after: Bytes, limit: u32) -> ShardAsk {
        ShardAsk::List(ListAsk::Page { list: self, after, limit })
    }
}

impl ListAsk {
    /// The nonce is that of the call's [sender](crate::audit::Sender), so no earlier answer can pass.
    pub fn seal(&self, nonce: Seal) -> Seal {
        Seal::of(&(self, nonce))
    }

    /// Whether the answer must wait for the parts of atomic calls, as a handler's commit can change it.
    pub fn shows_commits(&self) -> bool {
        match self {
            Self::Effect(_) | Self::Index(_) => true,
            Self::FirstSettlement(_) => false,
            // The answer itself names the entities whose commits may be on their way.
            Self::Names(_) => false,
            Self::Page { list: List::Effects(_) | List::ParkedSends | List::Timers, .. } => true,
            Self::Page { list: List::Interventions | List::Audit(_) | List::Loans, .. } => false,
        }
    }
}
