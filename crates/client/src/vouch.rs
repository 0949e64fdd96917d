//! Questions whose answers keep their proofs. A cancellation is always put that way, and has its
//! entity's type checked.

use serde::de::DeserializeOwned;
use twinrun_proto::Entity;
use twinrun_proto::names::check_key;
use twinrun_proto::proof::End;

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
        let question = Question::Cancel { entity: entity.clone(), key: key.into() };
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
            Question::Recall { entity, key } | Question::Cancel { entity, key } => {
                check_key("idempotency key", key).map(|()| entity)?
            }
            other => return Err(Error::bad_request(format!("{other:?} has no proof"))),
        };
        let shard = self.shard_of(entity);
        let cancelled = matches!(question, Question::Cancel { .. })
            .then(|| (entity.clone(), self.driver().now()));
        let answer = self.ask_on(question, Some(topic));
        Ok(async move {
            let vouched = match answer.await? {
                Answer::Vouched(vouched) => vouched,
                other => return Err(unexpected(&other)),
            };
            let Ok(Answer::Concluded(outcome)) = vouched.answer() else { return Ok(vouched) };
            self.learn_names(shard, &outcome).await;
            if let Some((entity, began)) =
                cancelled.filter(|_| outcome.conclusion.end == End::Cancelled)
            {
                // The key may have committed on the entity that the caller meant.
                let left = self.patience().after(self.driver().now() - began).wait;
                Box::pin(self.admin().prove_type(&entity, left)).await?;
            }
            Ok(vouched)
        })
    }
}
