//! A batch of preludes on one worker.

use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::tape::{Event, Tape};
use twinrun_proto::worker::{FromWorker, Preludes, Stamp, Steps, ToWorker};
use twinrun_proto::{BuildId, NodeId, ShardId};

use super::{Age, Assignment, Presence, Setback};
use crate::queue::{Batch, Size, Work};
use crate::{Context, Ended, PreludeEnd, Recording, Ticket};

/// Preludes that wait for a worker.
#[derive(Default)]
pub struct PreludeBatch {
    preludes: Vec<(Ticket, EncodedRequest)>,
    bytes: usize,
}

impl PreludeBatch {
    pub fn add(&mut self, ticket: Ticket, request: EncodedRequest) {
        self.bytes += request.bytes().len();
        self.preludes.push((ticket, request));
    }
}

impl Work for PreludeBatch {
    fn with_room_for(size: Size) -> Self {
        Self { preludes: Vec::with_capacity(size.jobs), bytes: 0 }
    }

    fn jobs(&self) -> usize {
        self.preludes.len()
    }

    fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.preludes.iter().map(|(ticket, _)| *ticket)
    }

    fn steps(&self) -> usize {
        self.preludes.len()
    }

    fn bytes(&self) -> usize {
        self.bytes
    }

    fn cancel(&mut self, shard: ShardId) {
        self.preludes.retain(|(ticket, _)| ticket.shard != shard);
    }
}

pub struct PreludeAttempt {
    id: AttemptId,
    stamp: Stamp,
    worker: Assignment,
    build: BuildId,
    /// In the order of the batch. `None` once ended.
    tickets: Vec<Option<Ticket>>,
    open: usize,
    /// Some were ended here while the worker still held them.
    unfinished: bool,
    /// It is a probe on the keeper's machine. No second clock checks its tape, so that is not used.
    is_at_home: bool,
    age: Age,
}

impl PreludeAttempt {
    pub fn start(cx: &mut Context, id: AttemptId, batch: Batch<PreludeBatch>) -> Self {
        let Batch { demand, build, crew, cost, work: batch } = batch;
        let (by, probe) = (crew[0], demand.probe_since.is_some());
        let (open, request) = (batch.steps(), batch.preludes[0].1.suspect_seal());
        let stamp = cx.stamp();
        let tickets = batch.preludes.iter().map(|(ticket, _)| Some(*ticket)).collect();
        let requests = batch.preludes.iter().map(|(_, request)| request.bytes());
        let steps = Steps::on_blank_tapes(requests, batch.bytes, stamp);
        let worker = Assignment::new(&mut cx.pool, by, open, cost);
        if probe {
            cx.pool.ping(by.node);
        }
        cx.pool
            .send(by.node, ToWorker::Preludes(Preludes { attempt: id, salt: stamp.salt, steps }));
        if probe {
            cx.hazards.start(&mut cx.pool, id.number, vec![request], worker);
        }
        let is_at_home = !demand.away_from_keeper && cx.pool.machine() == Some(by.machine);
        if is_at_home {
            cx.hazards.note_tried_at_home(request);
        }
        Self {
            id,
            stamp,
            worker,
            build,
            tickets,
            open,
            unfinished: false,
            is_at_home,
            age: Age::new(&mut cx.pool, cost),
        }
    }

    pub fn id(&self) -> AttemptId {
        self.id
    }

    pub fn is_open(&self) -> bool {
        self.open > 0
    }

    pub fn handle(&mut self, cx: &mut Context, from: NodeId, message: FromWorker) {
        if from != self.worker.node() {
            return;
        }
        match message {
            FromWorker::Preludes { ended, .. } => {
                for (index, events) in ended {
                    self.handle_recording(cx, index as usize, events);
                }
            }
            FromWorker::Holding { mut runs, .. } => {
                runs.sort_unstable();
                for index in 0..self.tickets.len() {
                    if runs.binary_search(&(index as u32)).is_err() {
                        self.end(cx, index, Some(PreludeEnd::Abandoned));
                    }
                }
            }
            FromWorker::Skewed(_) => self.worker.excuse(&mut cx.pool),
            _ => {}
        }
    }

    pub fn review(&mut self, cx: &mut Context) {
        if self.age.is_young(&mut cx.pool) {
            return;
        }
        if let Some(setback) = self.setback(cx) {
            self.unfinished = true;
            for index in 0..self.tickets.len() {
                self.end(cx, index, Some(setback.clone().into()));
            }
        } else if self.age.is_roll_call_due(&mut cx.pool) {
            cx.pool.send(self.worker.node(), ToWorker::RollCall(self.id));
        }
    }

    pub fn cancel(&mut self, cx: &mut Context, shard: ShardId) {
        for index in 0..self.tickets.len() {
            if self.tickets[index].is_some_and(|ticket| ticket.shard == shard) {
                self.unfinished = true;
                self.end(cx, index, None);
            }
        }
    }

    fn setback(&self, cx: &mut Context) -> Option<Setback> {
        let presence = self.worker.presence(&cx.pool);
        if presence == Presence::Excused {
            return Some(Setback::Abandoned);
        }
        if cx.hazards.is_probing(self.id.number) {
            if let Some(setback) = cx.hazards.review(&mut cx.pool, self.id.number) {
                return Some(setback);
            }
        } else if presence == Presence::Vanished || self.worker.has_stopped(&mut cx.pool) {
            // From here a paused worker looks the same as one that a request has hung.
            cx.pool.lapse(self.worker.node(), self.worker.since);
            return Some(Setback::Casualty);
        }
        self.age.is_overdue(&mut cx.pool, Duration::ZERO).then_some(Setback::Casualty)
    }

    fn handle_recording(&mut self, cx: &mut Context, index: usize, events: Vec<Event>) {
        let by = self.worker.member;
        let end = match !self.is_at_home && self.age.accepts(&mut cx.pool, by.node, &events) {
            true => {
                let (blank, prelude) =
                    (self.stamp.tape(index as u32, 0), Some(events.len() as u32));
                let (tape, build) = (Tape { prelude, events, ..blank }, self.build);
                PreludeEnd::Recorded(Arc::new(Recording::Prelude { tape, by, build }))
            }
            false => PreludeEnd::Abandoned,
        };
        self.end(cx, index, Some(end));
    }

    /// With no `end`, the leader is not told.
    fn end(&mut self, cx: &mut Context, index: usize, end: Option<PreludeEnd>) {
        let Some(ticket) = self.tickets.get_mut(index).and_then(Option::take) else { return };
        cx.ended.extend(end.map(|end| Ended::Prelude(ticket, end)));
        self.open -= 1;
        self.worker.unload(&mut cx.pool, 1);
        if self.open == 0 {
            self.worker.dismiss(&mut cx.pool, self.id, self.unfinished);
            cx.hazards.finish(&mut cx.pool, self.id.number);
        }
    }
}
