//! Questions whose answers keep their proofs. A cancellation is always put that way, and has its
//! entity's type checked.

use futures_util::FutureExt;
use serde::de::DeserializeOwned;
use twinrun_proto::names::check_key;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::proof::End;
use twinrun_proto::reach::Reach;
use twinrun_proto::{Entity, Name};

use crate::error::unexpected;
use crate::{Answer, Cancel, Client, Error, Question, Topic, Vouched};

impl Client {
    /// Ends an idempotency key for good, unless its invocation has already logged a step.
    ///
    /// Fails with [`Error::Refused`] if the entity's type is known not to exist, and with
    /// [`Error::Unavailable`] while an invocation that has logged a step has yet to end.
    pub async fn cancel<R: DeserializeOwned>(
        &self,
        entity: &Entity,
        key: &str,
    ) -> Result<Cancel<R>, Error> {
        let question = Question::Cancel { entity: entity.clone(), key: key.into(), reach: None };
        self.vouch(Topic::of(&question), question)?.await?.cancel(&self.view())
    }

    /// Puts a question about an entity, unless it has been damaged since its `topic` was taken. The
    /// answer keeps its proofs, for a caller that will pass it on.
    ///
    /// The question is put at once, so the future, which the HTTP port keeps for each call, has no room for it.
    pub fn vouch(
        &self,
        topic: Topic,
        question: Question,
    ) -> Result<impl Future<Output = Result<Box<Vouched>, Error>>, Error> {
        let entity = match &question {
            Question::Invoke(request) => request.entity(),
            Question::Query(query) => query.entity(),
            Question::Read(entity) | Question::ReadAll { first: entity, .. } => entity,
            Question::Recall { entity, key, .. } | Question::Cancel { entity, key, .. } => {
                check_key("idempotency key", key).map(|()| entity)?
            }
            other => return Err(Error::bad_request(format!("{other:?} has no proof"))),
        };
        let shard = self.shard_of(entity);
        let answer = match question {
            Question::Cancel { entity, key, reach } => {
                Box::pin(self.cancel_checked(topic, entity, key, reach)).left_future()
            }
            _ => self.ask_on(question, Some(topic)).right_future(),
        };
        Ok(async move {
            let vouched = match answer.await? {
                Answer::Vouched(vouched) => vouched,
                other => return Err(unexpected(&other)),
            };
            if let Ok(Answer::Concluded(outcome)) = vouched.answer() {
                self.learn_names(shard, &outcome).await;
            }
            Ok(vouched)
        })
    }

    /// If the type is misspelt, the key may have committed on the entity that the caller meant. The type
    /// is checked first, because a refusal says that this call has changed nothing.
    async fn cancel_checked(
        &self,
        topic: Topic,
        entity: Entity,
        key: Name,
        reach: Option<Box<Reach>>,
    ) -> Result<Answer, Error> {
        let (patience, began) = (self.patience(), self.driver().now());
        let with_time_left = || self.with_patience(patience.after(self.driver().now() - began));
        // With no worker up, the rest of the time must do to stop a request that waits for one.
        let proof = self.admin().prove_type(&entity, patience.wait / 2).await;
        if let Err(refusal @ Error::Refused { why: Refusal::UnknownType, .. }) = &proof {
            // A key may have run, and left no state, before a build dropped its type.
            let outcome = with_time_left().recall_raw(&entity, &key).await?;
            if outcome.is_none_or(|it| it.conclusion.end == End::Cancelled) {
                return Err(refusal.clone());
            }
        }
        let question = Question::Cancel { entity: entity.clone(), key, reach };
        let answer = with_time_left().ask_on(question, Some(topic)).await?;
        if let (Err(why), Answer::Vouched(vouched)) = (proof, &answer)
            && let Ok(Answer::Concluded(outcome)) = vouched.answer()
            && outcome.conclusion.end == End::Cancelled
        {
            return Err(Error::Unavailable(format!(
                "the key is cancelled on {entity}, but its type is not known to exist ({why}): \
                 repeat this"
            )));
        }
        Ok(answer)
    }
}
