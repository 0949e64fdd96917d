//! What a caller can ask, and what it gets back.

use std::time::Duration;

use twinrun_proto::admin::AdminAsk;
use twinrun_proto::client::Ask;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::READ_ENTITIES;
use twinrun_proto::reach::Reach;
use twinrun_proto::{Entity, Name, NodeId, Seal, ShardId};

use crate::{Error, Invocation, Query};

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
    /// Answered with [`Answer::Concluded`] or [`Answer::Unused`]. Only a keeper that asks for the holder
    /// of a limited token gives a `reach`.
    Recall { entity: Entity, key: Name, reach: Option<Box<Reach>> },
    /// Answered with [`Answer::Concluded`] or [`Answer::Underway`].
    Cancel { entity: Entity, key: Name, reach: Option<Box<Reach>> },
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

impl From<Invocation> for Question {
    fn from(invocation: Invocation) -> Self {
        Self::Invoke(invocation.0)
    }
}

impl From<Query> for Question {
    fn from(query: Query) -> Self {
        Self::Query(query)
    }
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

/// A seal over the kind of a question, its entity and its idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Topic(Seal);

impl Topic {
    pub fn of(question: &Question) -> Self {
        match question {
            Question::Invoke(it) => Self::new("invoke", it.entity(), it.idempotency_key()),
            Question::Query(it) => Self(it.clone().into_request(Seal::default()).seal()),
            Question::Read(entity) => Self::new("read", entity, None),
            Question::ReadAll { first, others } => Self(Seal::of(&(first, others))),
            Question::Recall { entity, key, .. } => Self::new("recall", entity, Some(key)),
            Question::Cancel { entity, key, .. } => Self::new("cancel", entity, Some(key)),
            Question::View(_) | Question::Admin(..) | Question::AdminFor(..) => {
                Self(Seal::default())
            }
        }
    }

    /// Whether this is the ask's topic. An ask with a seal of its own is safe from then on.
    pub(super) fn is_of(self, ask: &Ask) -> bool {
        self == match ask {
            Ask::Invoke(it) if it.is_query() => Self(it.seal()),
            Ask::Invoke(it) => Self::new("invoke", it.entity(), it.idempotency_key()),
            Ask::Read { entity, .. } => Self::new("read", entity, None),
            Ask::ReadAll { first, others, .. } => Self(Seal::of(&(first, others))),
            Ask::Recall { entity, key, .. } => Self::new("recall", entity, Some(key)),
            Ask::Cancel(it, ..) => Self::new("cancel", &it.entity, Some(&it.key)),
            _ => return false,
        }
    }

    /// The client drops the spaces round a key, unless an invocation is stored with them.
    fn new(kind: &str, entity: &Entity, key: Option<&str>) -> Self {
        Self(Seal::of(&(kind, entity, key.map(|key| key.trim_matches(' ')))))
    }
}
