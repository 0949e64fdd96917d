//! What callers hear about their keys, and the rule that every answer is true.

use std::fmt;

use twinrun_client::{Answer, Error, Invocation, Query, Question};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment, Name, Timestamp};

use super::handlers::{Ask, Reply};
use super::{Loss, Remains};
use crate::world::EPOCH;

/// One call of a client, which it repeats, recalls, cancels and queries.
#[derive(Debug)]
pub struct Key {
    pub entity: Entity,
    pub key: Name,
    pub is_dated: bool,
    pub act: Act,
    pub ask: Ask,
    pub answers: Vec<Heard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Mint,
    Release,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Invoke,
    Recall,
    Cancel,
    Query,
}

pub struct Heard {
    sent: Moment,
    came: Moment,
    told: Told,
}

#[derive(Debug, PartialEq)]
enum Told {
    Ended(End),
    /// It may have run, and never runs from now on.
    Expired,
    Unused,
    /// A query has looked for its commit.
    Seen(bool),
    /// A deletion has found its entity deleted.
    Needless,
}

impl Heard {
    fn may_be_undone_by(&self, loss: &Loss) -> bool {
        loss.since < self.came && self.sent <= loss.until
    }
}

impl fmt::Debug for Heard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [sent, came] = [self.sent, self.came].map(|it| (it - Moment(0)).as_secs_f64());
        match &self.told {
            Told::Ended(End::Committed { version, .. }) => {
                write!(f, "{sent:.3}-{came:.3}: v{version}")
            }
            told => write!(f, "{sent:.3}-{came:.3}: {told:?}"),
        }
    }
}

impl Told {
    fn is_commit(&self) -> bool {
        matches!(self, Self::Ended(End::Committed { .. }) | Self::Seen(true))
    }
}

impl Key {
    pub fn question(&self, way: Way) -> Question {
        let (entity, key) = (self.entity.clone(), self.key.clone());
        let question = match (way, self.act) {
            (Way::Recall, _) | (Way::Query, Act::Delete) => {
                Ok(Question::Recall { entity, key, reach: None })
            }
            (Way::Cancel, _) => Ok(Question::Cancel { entity, key, reach: None }),
            (Way::Query, _) => Query::new(entity, "has_run", &self.ask).map(Into::into),
            (_, Act::Mint) => Invocation::new(entity, "mint", &key, &self.ask).map(Into::into),
            (_, Act::Release) => {
                Invocation::new(entity, "release", &key, &self.ask).map(Into::into)
            }
            (_, Act::Delete) => Ok(Invocation::of_deletion(entity, &key).into()),
        };
        question.expect("the simulator's requests are valid")
    }

    /// Gives back a result that no sound request may get.
    pub fn note(
        &mut self,
        way: Way,
        sent: Moment,
        came: Moment,
        result: Result<Answer, Error>,
    ) -> Result<(), String> {
        let told = match result {
            Ok(Answer::Concluded(outcome)) if way == Way::Query && self.act != Act::Delete => {
                let End::Committed { result, .. } = outcome.conclusion.end else { return Ok(()) };
                Told::Seen(serde_json::from_slice::<Reply>(&result).is_ok_and(|it| it.has_run))
            }
            Ok(Answer::Concluded(outcome)) => Told::Ended(outcome.conclusion.end),
            Ok(Answer::Unused) => Told::Unused,
            Err(Error::KeyExpired) => Told::Expired,
            Err(Error::Refused { why: Refusal::Deleted, .. }) if self.act == Act::Delete => {
                Told::Needless
            }
            Ok(Answer::Underway) | Err(Error::Overloaded | Error::Unavailable(_)) => return Ok(()),
            other => return Err(format!("{self:?} was answered with {other:?}")),
        };
        tracing::debug!(key = %self.key, coin = self.ask.coin.id, ?way, ?told, "client: hears of a coin");
        self.answers.push(Heard { sent, came, told });
        Ok(())
    }

    /// Whether it has a final answer that no loss can have undone.
    pub fn has_ended(&self, losses: &[Loss]) -> bool {
        let is_final = |it: &&Heard| !matches!(it.told, Told::Unused | Told::Seen(_));
        let mut ends = self.answers.iter().filter(is_final);
        ends.any(|end| !losses.iter().any(|loss| end.may_be_undone_by(loss)))
    }

    pub fn has_expired(&self) -> bool {
        self.answers.iter().any(|it| it.told == Told::Expired)
    }

    pub fn was_cancelled(&self) -> bool {
        self.answers.iter().any(|it| it.told == Told::Ended(End::Cancelled))
    }

    /// `runs` is how often the books have its commit. A deletion leaves no such line.
    pub fn fault(&self, runs: usize, losses: &[Loss]) -> Option<&'static str> {
        if runs > 1 {
            return Some("has committed twice");
        }
        self.answers.iter().find_map(|heard| {
            let mut earlier = self.answers.iter().filter(|it| it.came < heard.sent);
            let is_kept = !losses.iter().any(|loss| heard.may_be_undone_by(loss));
            let is_claim = matches!(heard.told, Told::Ended(_) | Told::Seen(true));
            let is_booked = self.act == Act::Delete || heard.told.is_commit() == (runs == 1);
            let denial =
                (is_kept && is_claim && !is_booked).then_some("has an answer that the books deny");
            denial.or_else(|| earlier.find_map(|it| self.contradiction(it, heard, losses)))
        })
    }

    /// A loss may take a key's commit, but the key must never again pass for one that has not run.
    fn contradiction(&self, first: &Heard, then: &Heard, losses: &[Loss]) -> Option<&'static str> {
        use Told::{Ended, Expired, Needless, Seen, Unused};
        let mut losses =
            losses.iter().filter(|it| first.may_be_undone_by(it) && it.until < then.came);
        let is_lost = losses.clone().next().is_some();
        let has_committed = first.told.is_commit();
        match (&first.told, &then.told) {
            (first, then) if first == then => None,
            (Unused | Seen(false), _) | (Seen(true), Ended(End::Committed { .. })) => None,
            (_, Expired) if is_lost || self.is_dated => None,
            (_, Seen(has_run)) if is_lost || *has_run == has_committed => None,
            (Expired, Seen(_)) => None,
            (_, Needless) | (Needless, _) if is_lost => None,
            // What is left may have the call under way, and then completes it in its own way.
            (Ended(End::Committed { .. }), Ended(End::Committed { .. })) if is_lost => None,
            // A leader that was cut off had ended it otherwise, and a recovery has kept that log.
            (Ended(_) | Seen(true), Ended(end))
                if losses.any(|it| self.may_be_unproven(end, it)) =>
            {
                None
            }
            (_, Ended(End::Committed { .. })) if has_committed => Some("has run twice"),
            (_, Unused | Ended(_)) if has_committed => {
                Some("has committed, and is then said not to have")
            }
            (Ended(End::Cancelled), Ended(End::Committed { .. })) => {
                Some("has run after its cancellation")
            }
            _ if is_lost => None,
            _ => Some("has had two outcomes"),
        }
    }

    /// Whether this ending can be from the unproven end of a log that this loss has left.
    fn may_be_unproven(&self, end: &End, loss: &Loss) -> bool {
        let began = match (end, loss.remains) {
            (_, Remains::Cut) => None,
            // A deletion's result has no time.
            (End::Committed { .. }, _) if self.act == Act::Delete => return true,
            (End::Committed { result, .. }, _) => {
                serde_json::from_slice(result).map(|it: Reply| it.at).ok()
            }
            (End::Declined { reason }, Remains::TornCopies) => reason.parse().map(Timestamp).ok(),
            _ => None,
        };
        began.is_some_and(|began| began <= EPOCH + (loss.until - Moment(0)))
    }
}
