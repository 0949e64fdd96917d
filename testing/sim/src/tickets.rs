//! Calls whose dated keys expire during the run.
//!
//! A turnstile lists every ticket that has passed it. So its state shows how often each key has run,
//! even if no caller ever learned the outcome.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tracing::debug;
use twinrun_client::{Answer, Error, Invocation, Patience, Question};
use twinrun_handler::{App, Context, State};
use twinrun_proto::dated::dated_key;
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::proof::End;
use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::Change;
use twinrun_proto::{Entity, Moment, Name, Timestamp};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::world::EPOCH;
use crate::{Cluster, Failure, Feature};

const TURNSTILES: usize = 4;
const SHORTEST_KEEP_S: u32 = *Retention::KEEP_KEYS_S.start();
const SHORTEST_KEEP: Duration = Duration::from_secs(SHORTEST_KEEP_S as u64);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Turnstile {
    passed: Vec<usize>,
}

impl State for Turnstile {
    const TYPE: &'static str = "turnstile";
}

#[derive(Serialize, Deserialize)]
struct Passage {
    ticket: usize,
}

pub(crate) fn register(app: App) -> App {
    app.public("Pass", async |cx: Context<Turnstile>, passage: Passage| {
        cx.state().await.passed.push(passage.ticket);
        cx.emit(&passage.ticket);
        Ok(passage)
    })
}

#[derive(Debug)]
pub(crate) struct Ticket {
    date: Timestamp,
    /// Each answer, with when it was asked for and when it came.
    answers: Vec<(Moment, Moment, Told)>,
}

#[derive(Debug, PartialEq)]
enum Told {
    Unused,
    Ended(End),
    Expired,
}

impl Ticket {
    pub fn note(&mut self, sent: Moment, now: Moment, result: Result<Answer, Error>) {
        let told = match result {
            Ok(Answer::Unused) => Told::Unused,
            Ok(Answer::Concluded(outcome)) => Told::Ended(outcome.conclusion.end),
            Err(Error::KeyExpired) => Told::Expired,
            _ => return,
        };
        if told == Told::Expired && self.answers.iter().any(|it| matches!(it.2, Told::Ended(_))) {
            debug!("client: a used key has expired");
        }
        self.answers.push((sent, now, told));
    }

    /// `runs` is how often its turnstile lists it.
    fn fault(&self, runs: usize, was_restored: bool) -> Option<&'static str> {
        let of_answer = |(sent, came, told): &(Moment, Moment, Told)| {
            let mut earlier = self.answers.iter().filter(|it| it.1 < *sent).map(|it| &it.2);
            let has_time_left =
                self.date + SHORTEST_KEEP > EPOCH + (*came - Moment(0)) + CLOCK_SKEW;
            match told {
                Told::Expired if has_time_left && !was_restored => Some("expired early"),
                Told::Expired => None,
                _ if earlier.any(|it| it != told && *it != Told::Unused) => {
                    Some("had two outcomes")
                }
                Told::Ended(end) if matches!(end, End::Committed { .. }) != (runs == 1) => {
                    Some("has an outcome that its entity's state denies")
                }
                _ => None,
            }
        };
        (runs > 1).then_some("ran twice").or_else(|| self.answers.iter().find_map(of_answer))
    }
}

fn turnstile_of(ticket: usize) -> Entity {
    let key = (ticket % TURNSTILES).to_string();
    Entity::new(Turnstile::TYPE, &key).expect("the simulator's names are valid")
}

impl Cluster {
    pub fn keep_keys_for(&mut self, seconds: u32) {
        let edit = RetentionEdit { keep_keys_s: Some(seconds), ..RetentionEdit::default() };
        self.order(Change::EditRetention(edit));
    }

    /// A new key from a caller whose clock is this far ahead.
    pub fn dated_key(&mut self, skew_ms: i64) -> Name {
        dated_key(self.wall_clock(skew_ms), self.world.dice.random())
    }

    /// Has `count` calls start at random times between these two from now, and as many repeats.
    pub(crate) fn show_tickets(&mut self, count: usize, from: Duration, to: Duration) {
        if self.record.tickets.is_empty() || self.world.happens(0.1) {
            // The longer time has wider buckets.
            let seconds = SHORTEST_KEEP_S * pick(&mut self.world.dice, &[1, 1, 1, 20]);
            self.keep_keys_for(seconds);
        }
        for _ in 0..count {
            // Most keys are about to expire, as a run lasts for only a few seconds.
            let ages_ms = pick(&mut self.world.dice, &[9000..11_000, 9000..11_000, -7000..12_000]);
            let age_ms = self.world.dice.random_range(ages_ms);
            let (date, new) = (self.wall_clock(-age_ms), self.record.tickets.len());
            self.record.tickets.push(Ticket { date, answers: Vec::new() });
            for ticket in [new, self.world.dice.random_range(0..=new)] {
                let after = from + (to - from).mul_f32(self.world.dice.random());
                self.show_ticket(ticket, after);
            }
        }
    }

    /// After a loss, keys that are dated up to 16 s later expire at once. A ticket may be 12 s old.
    pub(crate) fn outwait_doubted_tickets(&mut self) {
        if self.plan.has(Feature::Tickets) {
            self.run_for(Duration::from_secs(16 + 12));
        }
    }

    pub(crate) fn check_tickets(&mut self) -> Result<(), Failure> {
        let count = self.record.tickets.len();
        (0..count).for_each(|ticket| self.show_ticket(ticket, Duration::ZERO));
        for first in 0..TURNSTILES.min(count) {
            self.await_calls();
            let passed = self.passed(turnstile_of(first))?;
            for (number, ticket) in
                self.record.tickets.iter().enumerate().skip(first).step_by(TURNSTILES)
            {
                let runs = passed.iter().filter(|it| **it == number).count();
                if let Some(fault) = ticket.fault(runs, self.founding.beginning.is_backup()) {
                    return Err(Failure::new("Expiry", format!("a key {fault}: {ticket:?}")));
                }
            }
        }
        Ok(())
    }

    fn passed(&mut self, turnstile: Entity) -> Result<Vec<usize>, Failure> {
        match self.ask(PATIENT, [Question::Read(turnstile)]).remove(0) {
            Ok(Answer::State(None)) => Ok(Vec::new()),
            Ok(Answer::State(Some(record))) => serde_json::from_slice(&record.value)
                .map(|Turnstile { passed }| passed)
                .map_err(|error| Failure::new("Expiry", error.to_string())),
            other => Err(unfinished(other, "a turnstile cannot be read")),
        }
    }

    fn show_ticket(&mut self, ticket: usize, after: Duration) {
        let (entity, dice) = (turnstile_of(ticket), &mut self.world.dice);
        let key = dated_key(self.record.tickets[ticket].date, ticket as u128);
        let question = match dice.random_range(0..8) {
            0 => Question::Recall { entity, key, reach: None },
            1 => Question::Cancel { entity, key, reach: None },
            _ => Invocation::new(entity, "Pass", &key, &Passage { ticket })
                .expect("the simulator's requests are valid")
                .into(),
        };
        let patience = Patience { wait: Duration::from_secs(3), insists: dice.random() };
        self.submit(after, Job { question, patience, purpose: Purpose::Ticket(ticket) });
    }

    pub(crate) fn wall_clock(&self, skew_ms: i64) -> Timestamp {
        Timestamp((EPOCH.0 + self.world.now.0).saturating_add_signed(1000 * skew_ms))
    }
}
