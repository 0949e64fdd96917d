//! A commit, and how far its sends have got. Some errors carry one too.

use serde::{Deserialize, Serialize};
use twinrun_proto::stream::Undelivered;
use twinrun_proto::{Entity, Name};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed<R> {
    pub result: R,
    pub version: u64,
    /// The workers that agreed.
    pub copies: Vec<String>,
    pub attempts: u8,
    /// Absent once every undelayed send is committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sends: Option<Progress>,
    /// The sends that ended without a commit, if `sends` is [`Progress::Bounced`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bounced: Vec<BouncedSend>,
}

impl<R> Committed<R> {
    pub(crate) fn describe_bounces(&self) -> String {
        let Some((first, others)) = self.bounced.split_first() else {
            return "a send bounced".into();
        };
        let to = first.to.as_ref().map(|to| format!(" to {to}")).unwrap_or_default();
        match others.len() {
            0 => format!("the send{to} bounced ({})", first.reason),
            more => format!("the send{to} bounced ({}), and so did {more} more", first.reason),
        }
    }
}

/// What a query gave, and the version of the state that it saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Queried<R> {
    pub result: R,
    /// 0 for an entity that was never written.
    pub version: u64,
}

impl<R> From<Committed<R>> for Queried<R> {
    fn from(Committed { result, version, .. }: Committed<R>) -> Self {
        Self { result, version }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BouncedSend {
    /// Its place among the handler's undelayed sends, from 0.
    pub index: u16,
    /// `to` and `handler` are `None` if it bounced under release 0.1, which did not keep them.
    pub to: Option<Entity>,
    pub handler: Option<Name>,
    pub reason: String,
}

impl From<Undelivered> for BouncedSend {
    fn from(Undelivered { index, target, reason }: Undelivered) -> Self {
        let (to, handler) = target.unzip();
        Self { index, to, handler, reason }
    }
}

/// Why a committed invocation's sends are not all committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// One was still on its way when the wait ended.
    Pending,
    /// All have ended, and at least one went to its bounce handler or was discarded.
    Bounced,
}
