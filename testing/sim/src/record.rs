//! What the clients of a simulation saw.

use std::collections::{BTreeMap, BTreeSet};

use tracing::debug;
use twinrun_check::{Answer as Noted, Call, History, Read, State};
use twinrun_client::{Answer, Error};
use twinrun_proto::client::Sends;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::{Moment, Name};

use crate::Failure;
use crate::diaries::DiaryCall;
use crate::errands::Errand;
use crate::hosts::{Finished, Purpose};
use crate::purses::Purses;
use crate::world::EPOCH;

#[derive(Default)]
pub(crate) struct Record {
    pub history: History,
    pub errands: Vec<Errand>,
    pub diaries: Vec<DiaryCall>,
    pub tickets: Vec<crate::tickets::Ticket>,
    pub lockers: crate::lockers::Lockers,
    pub tariffs: crate::tariffs::Tariffs,
    pub dockets: crate::dockets::Dockets,
    pub purses: Purses,
    pub coins: crate::coins::Coins,
    pub awaited: Vec<Option<Result<Answer, Error>>>,
    pub open_calls: usize,
    /// How many idempotency keys have been given out.
    pub keys: usize,
    /// Effects that the operator tried to settle, each with the bank's reference for it.
    pub settling: BTreeMap<EffectKey, Name>,
    /// Effects settled as not performed, each with how many requests had left workers by then.
    pub fenced: Vec<(EffectKey, usize)>,
    /// The keeper that was last given an old, empty or torn disk.
    pub on_wrong_disk: Option<crate::Host>,
    pub forgotten: Vec<crate::runbook::Forgotten>,
    pub damaged_disks: Vec<crate::Host>,
    /// How often a retry had found no fresh crew when the operator last looked.
    pub stranded_retries: u64,
    /// An operator has given the keeper on the wrong disk an empty one.
    pub has_emptied_disk: bool,
    /// A keeper has booted on the disk of a rehearsal that had run `recover`, and may apply that log again.
    pub replays_recovery: bool,
    /// Of the feed, as they stood before a shard lost commits.
    pub consumers: Vec<crate::past_commits::Consumer>,
    /// The replicas that are cut off from their shards' logs, with the slots that they last knew to be agreed.
    pub cut_off_replicas: std::collections::BTreeMap<
        (twinrun_proto::ShardId, crate::Host),
        twinrun_proto::slots::SlotRange,
    >,
    /// Each shard that a recovery took back to before a split, with a child that already had its slots.
    pub undone_splits: BTreeSet<[twinrun_proto::ShardId; 2]>,
    /// The shards that were recovered without most of their disks, and so may take denials back.
    pub revoking_shards: BTreeSet<twinrun_proto::ShardId>,
    /// How many shards the last recovery knew of, until a search for half-done calls has followed it.
    pub shards_to_search: Option<u16>,
    /// The forced campaigns of two voters beside an empty disk. They lose nothing, and so excuse no loss.
    pub lossless_elections: u64,
    /// When the last of those had ended.
    pub vouched_by: Option<twinrun_proto::Timestamp>,
    pub has_vouched_in_split: bool,
    /// A backup is being taken for a restore that is to lose nothing.
    pub stops_at_next_cut: bool,
    /// A restore or a recovery has been ordered. The cluster cannot know whether that lost a key, and so
    /// may say that a cancelled one has expired. The audit holds such a key to never having run.
    pub may_doubt_keys: bool,
    pub cancelled: BTreeSet<Name>,
    /// The keys of lost calls expire too. The audit holds the surviving books to having no commit of them.
    listed_as_lost: BTreeSet<Name>,
    /// The first thing that was wrong on its face.
    pub failure: Option<Failure>,
}

impl Record {
    pub fn fail(&mut self, check: &str, detail: String) {
        self.failure.get_or_insert(Failure::new(check, detail));
    }

    /// Clients may have been told that these keys have expired before the operator has read the list.
    pub fn note_lost_calls(&mut self, is_listed: impl Fn(&Call) -> bool) {
        for call in self.history.calls.iter_mut().filter(|call| is_listed(call)) {
            self.listed_as_lost.insert(call.key.clone());
            if call.answer == Noted::Expired {
                call.answer = Noted::Cancelled;
            }
        }
    }

    pub fn note(&mut self, now: Moment, Finished { purpose, sent, result }: Finished) {
        self.open_calls -= usize::from(purpose.is_counted());
        let (sent, answered) = (sent.0, now.0);
        if let Ok(Answer::State(Some(record))) = &result
            && record.at > EPOCH + (now - Moment(0)) + CLOCK_SKEW
        {
            self.fail("Clock", format!("a wrong clock reached {record:?}"));
        }
        match (purpose, result) {
            (Purpose::Ledger { account, key, operation }, result) => {
                let is_ended = self.listed_as_lost.contains(&key)
                    || (self.may_doubt_keys && self.cancelled.contains(&key));
                let answer = match self.interpret(result) {
                    Noted::Expired if is_ended => Noted::Cancelled,
                    answer => answer,
                };
                let call = Call { account, key, operation, sent, answered, answer };
                debug!(?call, "client: {}", describe(&call.answer));
                self.history.calls.push(call);
            }
            (Purpose::Read(account), Ok(Answer::State(record))) => match State::of(record.as_ref())
            {
                Ok(state) => {
                    debug!(%account, ?state, "client: read");
                    self.history.reads.push(Read { account, sent, answered, state });
                }
                Err(error) => self.fail("Replies", format!("{record:?} does not parse: {error}")),
            },
            (Purpose::Errand(nth), Ok(Answer::Concluded(outcome))) => {
                let first = self.errands[nth].end.get_or_insert(outcome.conclusion.end.clone());
                if *first != outcome.conclusion.end {
                    let detail = format!("one ID had two outcomes: {first:?} and {outcome:?}");
                    self.fail("Repeats", detail);
                }
            }
            (Purpose::Payment(nth), Err(Error::KeyExpired))
                if self.may_doubt_keys && self.purses.is_unended_and_cancelled(nth) =>
            {
                self.purses.note_cancelled(nth, now)
            }
            (Purpose::Payment(nth), result) => {
                let noted = self.purses.note_order(nth, (Moment(sent), now), result);
                self.failure = self.failure.take().or(noted.err());
            }
            (Purpose::Coin(key, way), result) => {
                let noted = self.coins.note(key, way, Moment(sent), now, result);
                self.failure = self.failure.take().or(noted.err());
            }
            (Purpose::Purses(one), result) => {
                let noted = self.purses.note_read(one, (Moment(sent), now), result);
                self.failure = self.failure.take().or(noted.err());
            }
            (Purpose::Diary(nth), Ok(Answer::Concluded(outcome))) => {
                self.diaries[nth].end = Some((Moment(sent), now, outcome.conclusion.end));
            }
            (Purpose::Ticket(nth), result) => self.tickets[nth].note(Moment(sent), now, result),
            (Purpose::Locker(nth), result) => self.lockers.note(nth, (Moment(sent), now), result),
            (Purpose::Tariff(nth), result) => self.tariffs.note(nth, Moment(sent), now, &result),
            (Purpose::Docket(nth), result) => self.dockets.note(nth, now, &result),
            (Purpose::Awaited(nth), result) => self.awaited[nth] = Some(result),
            (
                Purpose::Read(_)
                | Purpose::Errand(_)
                | Purpose::Diary(_)
                | Purpose::Program(..)
                | Purpose::Move(..)
                | Purpose::Unheeded
                | Purpose::Report(..)
                | Purpose::Order(_),
                _,
            ) => {}
        }
    }

    fn interpret(&mut self, result: Result<Answer, Error>) -> Noted {
        let noted = match &result {
            Ok(Answer::Concluded(outcome)) => {
                Noted::of(&outcome.conclusion, outcome.sends != Sends::Pending).ok()
            }
            Ok(Answer::Unused) => Some(Noted::Unused),
            Ok(Answer::Underway) => Some(Noted::Underway),
            Err(Error::KeyReused) => Some(Noted::KeyReused),
            Err(Error::KeyExpired) => Some(Noted::Expired),
            Err(Error::Overloaded) => Some(Noted::NotRun),
            Err(Error::Unavailable(_)) => Some(Noted::Unknown),
            Ok(_) | Err(_) => None,
        };
        // The ledger never panics or hangs, and no request here is malformed.
        if noted.as_ref().is_none_or(|noted| *noted == Noted::Failed) {
            self.fail("Replies", format!("a sound request was answered with {result:?}"));
        }
        noted.unwrap_or(Noted::Unknown)
    }
}

fn describe(answer: &Noted) -> &'static str {
    match answer {
        Noted::Committed { delivered: false, .. } => "committed, with a send pending",
        Noted::Committed { commit, .. } if commit.attempts > 1 => "committed after a divergence",
        Noted::Committed { .. } => "committed",
        Noted::Declined { .. } => "declined",
        Noted::Diverged { .. } => "rejected as diverged",
        Noted::Failed => "failed",
        Noted::Cancelled => "cancelled",
        Noted::Underway => "too late to cancel",
        Noted::KeyReused => "key reused",
        Noted::Expired => "key expired",
        Noted::NotRun => "overloaded",
        Noted::Unused => "recalled nothing",
        Noted::Unknown => "unavailable",
    }
}
