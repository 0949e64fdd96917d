//! The log item of an operator's list.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::WaitReason;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::lists::ListAsk;
use twinrun_proto::{Name, Seal, Timestamp};

/// An operator's question, with all that its answer needs and only the leader knows.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListQuestion {
    pub ask: ListAsk,
    pub nonce: Seal,
    /// The page looks at no key after this one, and the next goes on there. That bounds the time spent
    /// on the other half of a split, whose rows differ between replicas and so cannot be counted.
    pub through: Option<Bytes>,
    /// A send that has waited since before this time is listed, whatever it waits for.
    pub late_before: Timestamp,
    pub paused_handlers: BTreeSet<Name>,
    /// Why effects wait to be sent.
    pub waits: BTreeMap<EffectKey, WaitReason>,
}
