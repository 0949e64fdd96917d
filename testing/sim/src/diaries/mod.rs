//! A small application for queries and cancelled timers.
//!
//! A diary counts its commits. So every answer, of a commit or of a query, follows from its version.

mod handlers;

use std::time::Duration;

pub(crate) use handlers::register;
use handlers::{Count, DIARIES, Diary, Note, WITNESS};
use rand::Rng;
use twinrun_client::{Answer, Invocation, Query, Question};
use twinrun_handler::State;
use twinrun_proto::proof::End;
use twinrun_proto::{Entity, Moment};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

const QUERY: &str = "Count";
/// No build has this query. Its refusal is logged, and must not be void.
const MISSPELT: &str = "Cuont";
const HANDLERS: [&str; 10] =
    ["Remind", "Remind", "Remind", "Remind", "Forget", "Forget", QUERY, QUERY, QUERY, MISSPELT];

#[derive(Debug)]
pub(crate) struct DiaryCall {
    diary: &'static str,
    handler: &'static str,
    /// When it was asked for, when its end came, and that end.
    pub end: Option<(Moment, Moment, End)>,
}

fn diary(key: &str) -> Entity {
    Entity::new(Diary::TYPE, key).expect("the simulator's names are valid")
}

fn wrong(detail: String) -> Failure {
    Failure::new("Diaries", detail)
}

impl DiaryCall {
    fn question(&self, note: Note) -> Question {
        let (entity, handler) = (diary(self.diary), self.handler);
        let question = match handler {
            QUERY | MISSPELT => Query::new(entity, handler, &note).map(Into::into),
            _ => Invocation::new(entity, handler, &note.id.to_string(), &note).map(Into::into),
        };
        question.expect("the simulator's requests are valid")
    }

    /// If it has a version: when it was asked for and came, that version, and the result.
    fn answer(&self) -> Option<(Moment, Moment, u64, &[u8])> {
        let (sent, came, End::Committed { version, result, .. }) = self.end.as_ref()? else {
            return None;
        };
        Some((*sent, *came, *version, result))
    }
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn write_diaries(&mut self, count: usize, from: Duration, to: Duration) {
        // In a burst, a diary's calls and timers share runs, and its runs follow one another closely.
        let span = pick(&mut self.world.dice, &[to - from, 30 * self.plan.latency]).min(to - from);
        for _ in 0..count {
            let dice = &mut self.world.dice;
            let after = from + span.mul_f32(dice.random());
            // Most timers fall due about when the next calls come, which may cancel them.
            let delay =
                pick(dice, &[span, self.plan.latency, Duration::ZERO]).mul_f32(dice.random());
            let call = DiaryCall {
                diary: pick(dice, &DIARIES),
                handler: pick(dice, &HANDLERS),
                end: None,
            };
            let id = self.record.diaries.len();
            let question = call.question(Note { id, delay });
            self.record.diaries.push(call);
            self.submit(after, Job { question, patience: PATIENT, purpose: Purpose::Diary(id) });
        }
    }

    /// Fails until every timer has rung or is cancelled.
    pub(crate) fn check_diaries(&mut self) -> Result<(), Failure> {
        if self.record.diaries.is_empty() {
            return Ok(());
        }
        check_answers(&self.record.diaries)?;
        for key in DIARIES.into_iter().chain([WITNESS]) {
            let record = match self.ask(PATIENT, [Question::Read(diary(key))]).remove(0) {
                Ok(Answer::State(Some(record))) => record,
                Ok(Answer::State(None)) => continue,
                other => return Err(unfinished(other, "a diary cannot be read")),
            };
            if key == WITNESS {
                return Err(wrong("a cancelled timer rang".into()));
            }
            let Diary { reminders, .. } =
                serde_json::from_slice(&record.value).map_err(|error| wrong(error.to_string()))?;
            if !reminders.is_empty() {
                return Err(unfinished(reminders, "a timer does not ring"));
            }
        }
        Ok(())
    }
}

/// Each answer fits its version, and sees every version that was given before it was asked for.
fn check_answers(calls: &[DiaryCall]) -> Result<(), Failure> {
    for call in calls {
        let Some((sent, _, version, result)) = call.answer() else { continue };
        let answers =
            calls.iter().filter(|it| it.diary == call.diary).filter_map(DiaryCall::answer);
        let seen =
            answers.filter(|(_, came, ..)| *came < sent).map(|(.., version, _)| version).max();
        if seen > Some(version) {
            return Err(wrong(format!("an answer is older than version {seen:?}: {call:?}")));
        }
        if !serde_json::from_slice::<Count>(result).is_ok_and(|it| it.entries == version) {
            return Err(wrong(format!("an answer does not fit its version: {call:?}")));
        }
    }
    Ok(())
}
