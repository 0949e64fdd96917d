//! A small application for queries, cancelled timers, deletions and dropped replies.
//!
//! A diary counts its commits since it was last deleted. So every answer, of a commit or of a query,
//! follows from its version and from the deletions in the feed.

mod handlers;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use handlers::register;
use handlers::{Count, DIARIES, Diary, Note, WITNESS};
use rand::Rng;
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Invocation, Query, Question};
use twinrun_handler::State;
use twinrun_proto::commits::{PastCommit, Retention};
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

const QUERY: &str = "Count";
const HANDLERS: [&str; 11] = [
    "Remind", "Remind", "Remind", "Remind", "Forget", "Forget", "Burn", "Meddle", "Refuse", QUERY,
    QUERY,
];

#[derive(Debug)]
pub(crate) struct DiaryCall {
    diary: &'static str,
    handler: &'static str,
    note: Note,
    /// Each with when it was asked for, and when it came.
    pub ends: Vec<(Moment, Moment, End)>,
}

fn diary(key: &str) -> Entity {
    Entity::new(Diary::TYPE, key).expect("the simulator's names are valid")
}

fn wrong(detail: String) -> Failure {
    Failure::new("Diaries", detail)
}

impl DiaryCall {
    fn job(&self, patience: Patience) -> Job {
        let Self { handler, note, .. } = *self;
        let question = match handler {
            QUERY => Query::new(diary(self.diary), handler, &note).map(Into::into),
            _ => Invocation::new(diary(self.diary), handler, &note.id.to_string(), &note)
                .map(Into::into),
        };
        let question = question.expect("the simulator's requests are valid");
        Job { question, patience, purpose: Purpose::Diary(note.id) }
    }

    /// Each answer that has a version: when it was asked for and came, that version, and the result.
    fn answers(&self) -> impl Iterator<Item = (Moment, Moment, u64, &[u8])> {
        self.ends.iter().filter_map(|(sent, came, end)| match end {
            End::Committed { version, result, .. } => Some((*sent, *came, *version, &result[..])),
            _ => None,
        })
    }
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn write_diaries(&mut self, count: usize, from: Duration, to: Duration) {
        for _ in 0..count {
            let dice = &mut self.world.dice;
            let after = from + (to - from).mul_f32(dice.random());
            // Most timers fall due about when the next calls come, which may cancel them.
            let delay =
                pick(dice, &[to - from, self.plan.latency, Duration::ZERO]).mul_f32(dice.random());
            let (diary, handler) = (pick(dice, &DIARIES), pick(dice, &HANDLERS));
            let note = Note { id: self.record.diaries.len(), delay };
            let call =
                self.record.diaries.push_mut(DiaryCall { diary, handler, note, ends: Vec::new() });
            let job = call.job(PATIENT);
            self.submit(after, job);
        }
    }

    /// Repeats every call, so that each has an outcome. Then holds all answers to the feed.
    pub(crate) fn check_diaries(&mut self) -> Result<(), Failure> {
        if self.record.diaries.is_empty() {
            return Ok(());
        }
        self.repeat_diary_calls()?;
        let versions = self.diary_versions()?;
        let repeats = self.repeat_diary_calls()?;
        let feed = self.whole_feed()?;
        for (key, version) in DIARIES.into_iter().zip(versions) {
            let (entity, mut calls) = (diary(key), Vec::new());
            let fed: Vec<_> = feed.iter().filter(|it| it.entity == entity.as_str()).collect();
            let history = self.history_of(entity)?;
            calls.extend(self.record.diaries.iter().filter(|call| call.diary == key));
            check_order(&calls)?;
            if self.drops_commits() {
                continue;
            }
            check_erasure(version, &fed, &history)?;
            let deletions: Vec<_> =
                fed.iter().filter(|it| it.is_deletion).map(|it| it.version).collect();
            calls
                .iter()
                .try_for_each(|call| check_answers(call, &deletions, &repeats[&call.note.id]))?;
        }
        Ok(())
    }

    /// Has every reply grow old. No key may then give its reply, or run again.
    pub(crate) fn check_dropped_replies(&mut self) -> Result<(), Failure> {
        // Replies are found through their commits.
        if self.record.diaries.is_empty() || self.drops_commits() {
            return Ok(());
        }
        let (age, versions) = (Duration::from_secs(1), self.diary_versions()?);
        self.set_retention(Retention { reply_age: Some(age), ..Retention::default() })?;
        let repeats = self.repeat_diary_calls()?;
        let has_reply = |end: &End| !matches!(end, End::Dropped { .. } | End::Diverged { .. });
        let mut calls = self.record.diaries.iter().filter(|call| call.handler != QUERY);
        if let Some(call) = calls.find(|call| has_reply(&repeats[&call.note.id])) {
            return Err(wrong(format!("an old reply is still given: {call:?}")));
        }
        let after = self.diary_versions()?;
        if after != versions {
            self.record.fail(
                "Diaries",
                format!("repeats took the versions from {versions:?} to {after:?}"),
            );
        }
        Ok(())
    }

    /// Gives each call's latest end.
    fn repeat_diary_calls(&mut self) -> Result<BTreeMap<usize, End>, Failure> {
        let start = self.world.now;
        // A leader with a small door lets in only so many at a time.
        for first in (0..self.record.diaries.len()).step_by(4) {
            let calls = self.record.diaries[first..].iter().take(4);
            let jobs: Vec<_> = calls.map(|call| call.job(PATIENT)).collect();
            jobs.into_iter().for_each(|job| self.submit(Duration::ZERO, job));
            self.await_calls();
        }
        let latest = |call: &DiaryCall| match call.ends.last().filter(|(sent, ..)| *sent >= start) {
            Some((.., end)) => Ok((call.note.id, end.clone())),
            None => Err(unfinished(call, "a diary's call does not end")),
        };
        self.record.diaries.iter().map(latest).collect()
    }

    /// Fails until every timer has rung or is cancelled.
    fn diary_versions(&mut self) -> Result<Vec<u64>, Failure> {
        let mut versions = Vec::new();
        for key in DIARIES.into_iter().chain([WITNESS]) {
            let record = match self.ask(PATIENT, [Question::Read(diary(key))]).remove(0) {
                Ok(Answer::State(record)) => record,
                other => return Err(unfinished(other, "a diary cannot be read")),
            };
            let state =
                record.as_ref().and_then(|it| serde_json::from_slice::<Diary>(&it.value).ok());
            match state {
                Some(_) if key == WITNESS => return Err(wrong("a cancelled timer rang".into())),
                Some(it) if !it.reminders.is_empty() => {
                    return Err(unfinished(it.reminders, "a timer does not ring"));
                }
                _ => versions.push(record.map_or(0, |record| record.version)),
            }
        }
        Ok(versions)
    }
}

/// A key has one version, and a query sees every version that was given before it was asked.
fn check_order(calls: &[&DiaryCall]) -> Result<(), Failure> {
    for call in calls {
        let first = call.answers().next().map(|(.., version, _)| version);
        for (sent, _, version, _) in call.answers() {
            let earlier =
                calls.iter().flat_map(|it| it.answers()).filter(|(_, came, ..)| *came < sent);
            let is_right = match call.handler {
                QUERY => earlier.map(|(.., version, _)| version).max() <= Some(version),
                _ => first == Some(version),
            };
            if !is_right {
                return Err(wrong(format!(
                    "version {version} is stale, or a second run: {call:?}"
                )));
            }
        }
    }
    Ok(())
}

/// The feed has every version. Those before the last deletion are erased, and the rest are the history.
fn check_erasure(version: u64, fed: &[&PastCommit], history: &[PastCommit]) -> Result<(), Failure> {
    let (gone, kept) = fed.split_at(fed.iter().rposition(|it| it.is_deletion).unwrap_or(0));
    let is_blank = |it: &&PastCommit| it.is_erased && it.events.is_empty() && it.cause.is_none();
    let is_right = fed.iter().map(|it| it.version).eq(1..=version)
        && gone.iter().all(is_blank)
        && kept.iter().all(|it| !it.is_erased && !it.events.is_empty())
        && history.iter().rev().eq(kept.iter().copied());
    is_right.then_some(()).ok_or_else(|| {
        wrong(format!("at {version}, the feed has {fed:?} and the history {history:?}"))
    })
}

/// `repeat` was given after the last of `deletions`.
fn check_answers(call: &DiaryCall, deletions: &[u64], repeat: &End) -> Result<(), Failure> {
    let last_deletion = |through| deletions.iter().copied().rfind(|it| *it <= through).unwrap_or(0);
    let counts_right = |(.., version, result): (_, _, u64, &[u8])| {
        let count = serde_json::from_slice::<Count>(result);
        count.is_ok_and(|it| it.entries == version - last_deletion(version))
    };
    let is_old = call.answers().next().map(|(.., version, _)| version < last_deletion(u64::MAX));
    let is_dropped = matches!(repeat, End::Dropped { .. });
    let is_right = call.answers().all(counts_right)
        && (call.handler == QUERY || is_old.is_none_or(|is_old| is_old == is_dropped))
        && !(is_dropped && deletions.is_empty());
    is_right
        .then_some(())
        .ok_or_else(|| wrong(format!("with deletions at {deletions:?}: {call:?}")))
}
