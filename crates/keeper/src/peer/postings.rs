//! How a read of several entities asks their shards which postings are on their way between them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinrun_proto::Entity;
use twinrun_proto::stream::SendId;

/// The term of the leader that asks, and a number that it uses once.
pub type SurveyId = (u64, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostingsQuery {
    pub survey: SurveyId,
    /// A posting counts if its sender and its receiver are both among these.
    pub entities: Vec<Entity>,
    /// If any are listed, only those count.
    pub watched: Vec<SendId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostingsAnswer {
    pub survey: SurveyId,
    /// The entities that the shard answers for, as senders and as receivers.
    pub entities: Vec<Entity>,
    pub pending: Vec<Pending>,
}

/// The postings to one receiver that wait in one stream, or in its queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub receiver: Entity,
    /// The first and the last. A read waits for these two, as later ones may never stop coming.
    pub ends: [SendId; 2],
    pub delay: Delay,
}

/// Why a posting has not been taken, from the least to the most serious.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Delay {
    OnItsWay,
    /// It may have to follow a send that makes calls, and which wants the read's loans.
    BehindCalls,
    /// It may wait for an operator.
    ParkedOrPaused,
}

impl PostingsQuery {
    /// Sums up by receiver those that count of some postings, which are in their order of arrival.
    pub fn sum_up(
        &self,
        postings: Vec<(Entity, SendId, Delay)>,
    ) -> impl Iterator<Item = Pending> + use<> {
        let watched: crate::Set<_> = self.watched.iter().collect();
        let mut by_receiver = BTreeMap::new();
        for (receiver, id, delay) in postings {
            if watched.is_empty() || watched.contains(&id) {
                let ([_, last], worst) = by_receiver.entry(receiver).or_insert(([id; 2], delay));
                (*last, *worst) = (id, delay.max(*worst));
            }
        }
        by_receiver.into_iter().map(|(receiver, (ends, delay))| Pending { receiver, ends, delay })
    }
}
