//! What a caller can ask, and what it gets back.

use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, AdminAsk};
use twinrun_proto::atomic::EntityState;
use twinrun_proto::client::Sends;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::READ_ENTITIES;
use twinrun_proto::proof::Conclusion;
use twinrun_proto::request::Record;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Name, NodeId, ShardId};

use super::Vouched;
use crate::{Error, Query};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// Whichever keeper leads this shard.
    Leader(ShardId),
    Keeper(NodeId),
}

#[derive(Clone, Debug)]
pub enum Question {
    /// Answered with [`Answer::Concluded`].
    Invoke(EncodedRequest),
    /// Answered with [`Answer::Concluded`].
    Query(Query),
    /// Answered with [`Answer::State`].
    Read(Entity),
    /// Answered with [`Answer::States`].
    ReadAll { first: Entity, others: Vec<Entity> },
    /// Answered with [`Answer::Concluded`] or [`Answer::Unused`].
    Recall { entity: Entity, key: Name },
    /// Answered with [`Answer::Concluded`] or [`Answer::Underway`].
    Cancel { entity: Entity, key: Name },
    /// Answered with [`Answer::View`].
    View(Destination),
    /// Answered with [`Answer::Admin`].
    Admin(Destination, Box<AdminAsk>),
    /// The same, which a keeper asks for the holder of this token.
    AdminFor(Destination, Box<(AdminAsk, twinrun_proto::TokenId)>),
}

impl Question {
    /// A read of these entities as of one instant.
    pub fn read_all(entities: &[Entity]) -> Result<Self, Error> {
        match entities {
            [first, others @ ..] if entities.len() <= READ_ENTITIES => {
                entities.iter().try_for_each(Entity::check)?;
                Ok(Self::ReadAll { first: first.clone(), others: others.into() })
            }
            _ => Err(Error::bad_request(format_args!(
                "a read names at least one entity, and at most the limit of {READ_ENTITIES}"
            ))),
        }
    }
}

impl From<Query> for Question {
    fn from(query: Query) -> Self {
        Self::Query(query)
    }
}

/// Whatever concerns an entity comes with a proof, which has been checked.
#[derive(Clone, Debug)]
pub enum Answer {
    Concluded(Outcome),
    /// `None` if the entity was never written.
    State(Option<Record>),
    States(Vec<EntityState>),
    Unused,
    /// Too late to cancel, and not yet ended.
    Underway,
    View(Arc<View>),
    Admin(Box<AdminAnswer>),
    /// In place of any of the first five, if the question was put with its [`Topic`](super::Topic).
    Vouched(Box<Vouched>),
}

/// How an invocation ended. It is final, except that `sends` may move on from `Pending`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub conclusion: Conclusion,
    pub sends: Sends,
}

/// How long and how hard to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    pub wait: Duration,
    /// Whether to keep trying when a keeper says "try again later", or when the one keeper that can
    /// answer is unreachable. A change of leader is always followed.
    pub insists: bool,
}

impl Patience {
    /// What is left for a call's next step.
    pub(crate) fn after(self, spent: Duration) -> Self {
        Self { wait: self.wait.saturating_sub(spent), ..self }
    }

    pub const fn insisting(wait: Duration) -> Self {
        Self { wait, insists: true }
    }

    pub const fn yielding(wait: Duration) -> Self {
        Self { wait, insists: false }
    }
}

impl Default for Patience {
    fn default() -> Self {
        Self::insisting(Duration::from_secs(10))
    }
}
