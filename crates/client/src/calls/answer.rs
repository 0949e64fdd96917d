//! Questions and answers that can be checked again, for a keeper that relays them over HTTP.
//!
//! Such a keeper parses a question and writes its answer in its own memory. The caller's digests cover
//! neither step. So the question is sealed while they can still be checked, and the answer keeps its
//! proofs until it has a digest of its own.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::atomic::EntityState;
use twinrun_proto::bundle::{Bundle, ClientStatement};
use twinrun_proto::client::{Ask, Sends};
use twinrun_proto::proof::{Concluded, End};
use twinrun_proto::request::Record;
use twinrun_proto::view::View;
use twinrun_proto::{NodeId, ShardId};

use super::{Outcome, Topic, verify};
use crate::error::unexpected;
use crate::{Cancel, Ended, Error, State};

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
    /// In place of any of the first five, if the question was put with its [`Topic`].
    Vouched(Box<Vouched>),
}

/// Where a statement lies among the bytes that were proven.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub bundle: &'a Bundle,
    pub nth: usize,
}

#[derive(Clone, Debug)]
struct Kept {
    bundle: Bundle,
    nth: usize,
}

impl Kept {
    fn of(Source { bundle, nth }: Source) -> Self {
        Self { bundle: bundle.clone(), nth }
    }

    fn statement(&self) -> Option<ClientStatement> {
        ClientStatement::decode(self.bundle.items().nth(self.nth)?.1)
    }

    fn shard(&self) -> ShardId {
        self.bundle.proof.place.shard
    }
}

/// What an open call has been told so far.
pub(super) struct Evidence {
    topic: Topic,
    statement: Option<Kept>,
    receipts: Vec<Kept>,
}

impl Evidence {
    pub fn new(topic: Topic) -> Self {
        Self { topic, statement: None, receipts: Vec::new() }
    }

    pub fn keep_statement(&mut self, source: Source) {
        self.statement = Some(Kept::of(source));
    }

    pub fn keep_receipt(&mut self, source: Source) {
        self.receipts.push(Kept::of(source));
    }

    /// Replaces a result that came of a statement. The others are not final, and have no proof.
    pub fn vouch(self, ask: Ask, result: Result<Answer, Error>) -> Result<Answer, Error> {
        let are_sends_pending = match result {
            Ok(Answer::Concluded(outcome)) => outcome.sends == Sends::Pending,
            Ok(_) | Err(Error::KeyReused | Error::KeyExpired) => false,
            Err(error) => return Err(error),
        };
        let Self { topic, statement, receipts } = self;
        let statement = statement.ok_or_else(damaged)?;
        Ok(Answer::Vouched(Box::new(Vouched {
            topic,
            ask,
            statement,
            receipts,
            are_sends_pending,
        })))
    }
}

/// An answer as the bytes that two replicas vouched for. Each method decodes them afresh.
///
/// Make something of it twice, compare the two, and only then call [`Vouched::is_intact`]. Damage
/// to these bytes then fails their proofs, and damage to anything made of them fails the comparison.
#[derive(Clone, Debug)]
pub struct Vouched {
    topic: Topic,
    ask: Ask,
    statement: Kept,
    receipts: Vec<Kept>,
    /// As the call itself found. Receipts are costly to decode, so only `is_intact` does so again.
    are_sends_pending: bool,
}

impl Vouched {
    /// `view` is the one that has named the workers.
    pub fn is_intact(&self, view: &View) -> bool {
        let is_named = |id| view.nodes.get(&id).is_none_or(|node| NodeId::of(&node.name) == id);
        let is_conclusion_sound = match self.statement.statement() {
            Some(ClientStatement::Concluded(Concluded { conclusion, sends, .. })) => {
                let is_unproven = || !self.has_all_receipts(&conclusion.end);
                // The sends of another request are not awaited.
                (verify::is_key_reused(&self.ask, &conclusion)
                    || self.are_sends_pending == (sends == Sends::Pending && is_unproven()))
                    && Outcome { conclusion, sends }.workers().all(is_named)
            }
            _ => true,
        };
        is_conclusion_sound
            && self.topic.is_of(&self.ask)
            && !matches!(&self.ask, Ask::Invoke(request) if !request.is_intact())
            && self.receipts.iter().chain([&self.statement]).all(|it| it.bundle.is_valid())
    }

    pub fn answer(&self) -> Result<Answer, Error> {
        match self.statement.statement().filter(|it| verify::statement(&self.ask, it)) {
            Some(ClientStatement::Concluded(it)) => self.outcome(it).map(Answer::Concluded),
            Some(ClientStatement::Reading(it)) => Ok(Answer::State(it.record)),
            Some(ClientStatement::Readings(it)) => Ok(Answer::States(it.states)),
            Some(ClientStatement::Barred(_)) => Ok(Answer::Concluded(Outcome::cancelled())),
            Some(ClientStatement::Unused(_)) => Ok(Answer::Unused),
            Some(ClientStatement::Underway(_)) => Ok(Answer::Underway),
            Some(ClientStatement::Taken(_)) => Err(Error::KeyReused),
            Some(ClientStatement::Expired(_)) => Err(Error::KeyExpired),
            Some(ClientStatement::Listed(_) | ClientStatement::Receipt(_)) | None => Err(damaged()),
        }
    }

    /// Of an invocation, or of a recall, whose key may be unused.
    pub fn ended<R: DeserializeOwned>(&self, view: &View) -> Result<Option<Ended<R>>, Error> {
        match self.answer()? {
            Answer::Concluded(outcome) => outcome.decode(view).map(Some),
            Answer::Unused => Ok(None),
            other => Err(unexpected(&other)),
        }
    }

    /// Of a read.
    pub fn state<S: DeserializeOwned>(&self) -> Result<Option<State<S>>, Error> {
        match self.answer()? {
            Answer::State(record) => record.as_ref().map(State::decode).transpose(),
            other => Err(unexpected(&other)),
        }
    }

    /// Of a read of several entities.
    pub fn states(&self) -> Result<Vec<EntityState>, Error> {
        match self.answer()? {
            Answer::States(states) => Ok(states),
            other => Err(unexpected(&other)),
        }
    }

    /// Of a cancellation.
    pub fn cancel<R: DeserializeOwned>(&self, view: &View) -> Result<Cancel<R>, Error> {
        let ended = match self.answer()? {
            Answer::Concluded(outcome) => outcome.decode(view),
            Answer::Underway => {
                let why = "this invocation is still running, and may yet commit; cancel it again";
                return Err(Error::Unavailable(why.into()));
            }
            other => return Err(unexpected(&other)),
        };
        Ok(if matches!(ended, Ok(Ended::Cancelled)) {
            Cancel::Done
        } else {
            Cancel::TooLate(ended)
        })
    }

    fn outcome(&self, Concluded { conclusion, sends, .. }: Concluded) -> Result<Outcome, Error> {
        if verify::is_key_reused(&self.ask, &conclusion) {
            return Err(Error::KeyReused);
        }
        let sends = match sends {
            Sends::Pending if !self.are_sends_pending => Sends::Committed,
            sends => sends,
        };
        Ok(Outcome { conclusion, sends })
    }

    fn has_all_receipts(&self, end: &End) -> bool {
        let End::Committed { sends, .. } = end else { return false };
        let mut unproven = sends.clone();
        for kept in &self.receipts {
            if let Some(ClientStatement::Receipt(receipt)) = kept.statement()
                && (receipt.stream.from, receipt.stream.to)
                    == (self.statement.shard(), kept.shard())
            {
                unproven.retain(|send| !verify::is_receipt_of(&receipt, *send));
            }
        }
        !self.receipts.is_empty() && unproven.is_empty()
    }
}

fn damaged() -> Error {
    Error::Unavailable("the answer was damaged after its proof was checked: ask again".into())
}

#[cfg(test)]
mod tests {
    use twinrun_proto::codec;
    use twinrun_proto::positions::Positions;
    use twinrun_proto::proof::{Conclusion, Place, Proof, Proven, Statement};
    use twinrun_proto::stream::{Epoch, Receipt, StreamId};
    use twinrun_proto::view::{Node, Role, Shape};

    use super::*;
    use crate::Invocation;

    const SHARD: ShardId = ShardId(0);

    fn kept<S: Statement>(statement: S) -> Kept {
        let place = Place { shard: SHARD, term: 1, index: 7 };
        let proof = Proof::of(place, [1, 2].map(NodeId), statement.seal());
        Kept { bundle: Bundle::of(&[1], &Proven { statement, proof }), nth: 0 }
    }

    fn transfer(to: &str) -> Invocation {
        Invocation::new("account/ann".parse().unwrap(), "transfer", "k", to).unwrap()
    }

    /// A commit with one send, and the receipt for a send at this position.
    fn vouched(received: u64) -> Vouched {
        let request = transfer("bob").request().clone();
        let (copies, sends) = (Default::default(), [(SHARD, 1)].into());
        let end = End::Committed { result: "70".into(), version: 2, copies, sends };
        let conclusion = Conclusion { request: request.seal(), attempts: 1, end, orphans: vec![] };
        let statement = kept(Concluded { id: request.id(), conclusion, sends: Sends::Pending });
        let (stream, mut committed) =
            (StreamId { from: SHARD, to: SHARD, epoch: Epoch(1) }, Positions::default());
        committed.insert(received);
        let receipts = vec![kept(Receipt { stream, taken: 9, committed })];
        let (topic, ask) = (Topic::of(&transfer("bob").into()), Ask::Invoke(request));
        Vouched { topic, ask, statement, receipts, are_sends_pending: false }
    }

    fn flips<T: serde::Serialize + DeserializeOwned>(sound: &T) -> Vec<T> {
        let sound = codec::encode(sound);
        let flip = |bit: usize| {
            let mut bytes = sound.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            codec::decode(&bytes).ok()
        };
        (0..8 * sound.len()).filter_map(flip).collect()
    }

    #[test]
    fn no_flipped_bit_changes_a_final_answer_unnoticed() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        let given = |it: &Vouched| match it.ended::<u64>(&view) {
            Err(Error::Unavailable(_)) => None,
            ended => it.is_intact(&view).then_some(ended),
        };
        assert!(matches!(given(&vouched(1)), Some(Ok(Some(Ended::Committed(_))))));
        assert_eq!(given(&vouched(3)), None, "it has the receipt of another send");
        let pending = |received| given(&Vouched { are_sends_pending: true, ..vouched(received) });
        assert!(matches!(pending(3), Some(Err(Error::Pending(_)))));
        assert_eq!(pending(1), None, "it would take back a commit");
        for sound in [vouched(1), vouched(3)] {
            let with = |bundle| Kept { bundle, nth: 0 };
            let asks = flips(&sound.ask).into_iter().map(|ask| Vouched { ask, ..sound.clone() });
            let statements = (flips(&sound.statement.bundle).into_iter())
                .map(|it| Vouched { statement: with(it), ..sound.clone() });
            let receipts = (flips(&sound.receipts[0].bundle).into_iter())
                .map(|it| Vouched { receipts: vec![with(it)], ..sound.clone() });
            for flipped in asks.chain(statements).chain(receipts) {
                assert!([None, given(&sound)].contains(&given(&flipped)), "{flipped:?}");
            }
        }
    }
}
