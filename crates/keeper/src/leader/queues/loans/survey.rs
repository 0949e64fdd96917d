//! One round of questions about postings, to the shards of all a read's entities.

use std::collections::BTreeSet;

use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Moment, Sealed, ShardId};

use crate::env::Env;
use crate::leader::timing::SIGNAL_AGAIN;
use crate::out::Out;
use crate::peer::postings::{Pending, PostingsAnswer, PostingsQuery, SurveyId};
use crate::peer::streams::{Envelope, StreamMessage};

pub struct Survey {
    query: PostingsQuery,
    /// The entities that no shard has answered for.
    unanswered: BTreeSet<Entity>,
    pub pending: Vec<Pending>,
    pub ask_at: Moment,
    silences: u32,
}

impl Survey {
    pub fn new(
        survey: SurveyId,
        entities: &[Entity],
        watched: Vec<SendId>,
        ask_at: Moment,
    ) -> Self {
        Self {
            query: PostingsQuery { survey, entities: entities.into(), watched },
            unanswered: entities.iter().cloned().collect(),
            pending: Vec::new(),
            ask_at,
            silences: 0,
        }
    }

    pub fn id(&self) -> SurveyId {
        self.query.survey
    }

    /// An entity whose shard has yet to answer.
    pub fn awaited(&self) -> Option<&Entity> {
        self.unanswered.first()
    }

    pub fn note(&mut self, answer: &PostingsAnswer) {
        answer.entities.iter().for_each(|entity| _ = self.unanswered.remove(entity));
        self.pending.extend_from_slice(&answer.pending);
    }

    pub fn ask_if_due(&mut self, env: &Env, from: ShardId, out: &mut Out) {
        if env.now.moment < self.ask_at {
            return;
        }
        let shards: BTreeSet<_> = self.unanswered.iter().map(|it| env.view.shard_of(it)).collect();
        for to in shards {
            let message = StreamMessage::PostingsQuery(Sealed::new(self.query.clone()));
            out.send_stream(None, self.silences, Envelope { from, to, run: out.run(), message });
        }
        self.ask_at = env.now.moment + SIGNAL_AGAIN.pause(self.silences);
        self.silences += 1;
    }
}
