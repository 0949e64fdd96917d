//! Deletes an entity.

use twinrun_proto::Entity;
use twinrun_proto::outcome::Refusal;

use crate::{Client, Ended, Error, Invocation, new_key};

/// What came of asking for an entity's deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the deletion handler may have declined"]
pub enum Deletion {
    /// The entity is deleted, by this call or an earlier one.
    Done,
    /// The entity stays, as its deletion handler ended in this way and not in a commit.
    Prevented(Ended<()>),
}

impl Deletion {
    /// Reads how the [invocation](Invocation::of_deletion) ended.
    pub fn of(ended: Result<Ended<()>, Error>) -> Result<Self, Error> {
        match ended {
            Ok(Ended::Committed(_))
            | Err(
                Error::Pending(_)
                | Error::Bounced(_)
                | Error::ReplyErased { has_committed: true }
                | Error::Refused { why: Refusal::Deleted, .. },
            ) => Ok(Self::Done),
            Ok(ended) => Ok(Self::Prevented(ended)),
            // The caller never saw the key, and a new one will get an answer.
            Err(Error::KeyExpired | Error::ReplyErased { .. }) => {
                Err(Error::Unavailable("the deletion has no known outcome; ask again".into()))
            }
            Err(error) => Err(error),
        }
    }
}

impl Client {
    /// Runs the entity's deletion handler. Unless that declines, the entity is deleted for good, with its
    /// history and its stored replies. It needs the `delete` scope, and is safe to repeat.
    pub async fn delete(&self, entity: &Entity) -> Result<Deletion, Error> {
        Deletion::of(self.invoke(Invocation::of_deletion(entity.clone(), &new_key())).await)
    }
}
