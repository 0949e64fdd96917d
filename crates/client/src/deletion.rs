//! Deletes an entity.

use serde::de::IgnoredAny;
use twinrun_proto::Entity;
use twinrun_proto::client::{MAY_BE_LOST, OUTCOME_LOST, STILL_RUNNING};
use twinrun_proto::deletion::DEFAULT_KEY;
use twinrun_proto::outcome::Refusal;

use crate::{Client, Ended, Error, Invocation, Patience};

/// What came of asking for an entity's deletion.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the deletion handler may have declined"]
pub enum Deletion {
    /// The entity is deleted, under this key or another. The sends that this key made have committed.
    Done,
    /// The entity stays, as its deletion handler ended in this way and not in a commit.
    Prevented(Ended<()>),
}

impl Deletion {
    /// Reads how the [invocation](Invocation::of_deletion) ended.
    pub fn of(ended: Result<Ended<()>, Error>) -> Result<Self, Error> {
        match ended {
            Ok(Ended::Committed(_)) | Err(Error::Refused { why: Refusal::Deleted, .. }) => {
                Ok(Self::Done)
            }
            ended => ended.map(Self::Prevented),
        }
    }
}

impl Client {
    /// Runs the entity's deletion handler, or gives the outcome that the idempotency key already has.
    /// Unless the handler declines, the entity is deleted for good, with its history and its stored
    /// replies. It needs the `delete` scope, and fails as [`invoke`](Self::invoke) does.
    pub async fn delete_with_key(&self, entity: &Entity, key: &str) -> Result<Deletion, Error> {
        Deletion::of(self.invoke(Invocation::of_deletion(entity.clone(), key)).await)
    }

    /// As [`delete_with_key`](Self::delete_with_key), under a key that all such calls share. So it is
    /// safe to repeat, and runs the handler once. A further try needs a key of its own.
    pub async fn delete(&self, entity: &Entity) -> Result<Deletion, Error> {
        match self.check_keyless_deletion(entity).await {
            Ok(client) => client.delete_with_key(entity, DEFAULT_KEY).await,
            Err(error) => Deletion::of(Err(error)),
        }
    }

    /// Refuses a deletion that names no key, if an earlier one has ended and the entity has a state.
    /// Nobody can tell whether it is a late copy, which must not run, or a new try, for which the stored
    /// outcome would be a wrong answer. Otherwise gives a client with the rest of this one's patience.
    pub async fn check_keyless_deletion(&self, entity: &Entity) -> Result<Self, Error> {
        let began = self.driver().now();
        let rest = || self.with_patience(self.patience().after(self.driver().now() - began));
        let asker = self.with_patience(Patience::yielding(self.patience().wait));
        let earlier = match asker.recall::<IgnoredAny>(entity, DEFAULT_KEY).await {
            // One that is still running is joined, and one whose sends have not committed says so.
            Ok(None) | Err(Error::Pending(_) | Error::Bounced(_)) => return Ok(rest()),
            Err(Error::Unavailable(why)) if why == STILL_RUNNING => return Ok(rest()),
            // Its repeat is treated as that of any other lost call.
            Err(Error::Unavailable(why)) if why == OUTCOME_LOST || why == MAY_BE_LOST => {
                return Ok(rest());
            }
            Ok(Some(Ended::Declined { reason, effects })) if effects.is_empty() => {
                Error::bad_request(format_args!(
                    "a deletion of {entity} with no key was declined ({reason}); to try again, give a new idempotency key"
                ))
            }
            // A refusal would tell a repeat that it has changed nothing.
            Ok(Some(_)) | Err(Error::ReplyErased { .. }) => Error::KeyReused,
            Err(Error::KeyExpired) => Error::KeyExpired,
            Err(error) => return Err(error),
        };
        if rest().get_raw(entity).await?.is_some_and(|record| record.is_tombstone()) {
            let message = format!("{entity} is deleted");
            return Err(Error::Refused { why: Refusal::Deleted, message });
        }
        Err(earlier)
    }
}
