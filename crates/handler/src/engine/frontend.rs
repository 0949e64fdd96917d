//! Speaks with keepers for all of a worker's executors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::fence::{Fence, Fences};
use twinrun_proto::incident::{Harm, Incident, Suspect};
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::time::ClockReading;
use twinrun_proto::worker::{
    Dispatch, Events, FromWorker, Pong, Predecessor, Preludes, Replay, ToWorker,
};
use twinrun_proto::{Entity, Moment, Now, Seal, Sealed};

use super::attempt::{Attempt, RunState};
use super::dispatched::{self, DispatchedRun, Received};
use super::recent::{Finished, Recent};
use super::shared::KeptTables;
use super::updates::{Ran, Update};
use super::work::{Input, Single};
use super::{Batch, Command, Executor, ExecutorId, Identity, LinkId, Notice, Output, RunId, Work};
use crate::invocation::Role;

/// An attempt's reports wait this long for the rest of it, so that they share a packet.
const GATHER_FOR: Duration = Duration::from_millis(3);
const LED_KEPT: usize = 64;

type Key = (LinkId, AttemptId);

/// After any inputs, call [`Self::flush`], and take every command and output. While an executor is
/// at work, flush each millisecond too.
pub struct Frontend {
    identity: Identity,
    cores: u16,
    faults: Faults,
    fences: Fences,
    /// The links that have been shown the fences as they now are.
    fenced_links: BTreeSet<LinkId>,
    has_unsaved_fences: bool,
    is_saving_fences: bool,
    draining: bool,
    incident: Option<Incident>,
    attempts: BTreeMap<Key, Box<Attempt>>,
    /// The attempts that have had an update since they were last flushed.
    updated: Vec<Key>,
    /// The latest attempts in which this copy performed reads.
    led: VecDeque<Key>,
    recent: Recent,
    shared: KeptTables,
    /// Runs that wait for the state of an open one, by that one.
    successors: BTreeMap<RunId, Work>,
    backlog_us: u32,
    commands: VecDeque<Command>,
    outputs: VecDeque<Output>,
}

impl Frontend {
    pub fn new(identity: Identity, cores: u16, faults: Faults) -> Self {
        let (
            draining,
            incident,
            attempts,
            updated,
            led,
            recent,
            successors,
            backlog_us,
            commands,
            outputs,
        ) = Default::default();
        Self {
            identity,
            cores,
            faults,
            shared: KeptTables::default(),
            fences: Fences::default(),
            fenced_links: BTreeSet::new(),
            has_unsaved_fences: false,
            is_saving_fences: false,
            draining,
            incident,
            attempts,
            updated,
            led,
            recent,
            successors,
            backlog_us,
            commands,
            outputs,
        }
    }

    /// Takes what an earlier process gave with [`Output::SaveFences`].
    pub fn recall_fences(&mut self, saved: Vec<Sealed<Fence>>) {
        saved.into_iter().for_each(|it| _ = self.fences.insert(it));
    }

    /// Ends the wait that [`Output::SaveFences`] began.
    pub fn note_fences_saved(&mut self) {
        self.is_saving_fences = false;
    }

    /// A keeper must get this before any pong, which it takes for word that there are no more fences.
    pub fn fences(&self) -> Option<FromWorker> {
        self.fences.to_send().map(FromWorker::Fences)
    }

    /// Messages about claims are not the frontend's, and are ignored.
    pub fn handle(&mut self, now: Now, link: LinkId, message: ToWorker) {
        match message {
            ToWorker::Ping(number) => self.answer_ping(now, link, number),
            ToWorker::Fences(fences) => {
                if fences.into_iter().filter(|it| self.fences.insert(it.clone())).count() > 0 {
                    self.fenced_links.clear();
                    self.has_unsaved_fences = true;
                }
            }
            ToWorker::Shared(update) => self.shared.update(link, *update),
            ToWorker::Dispatch(it) => self.handle_dispatch(now, link, &it),
            ToWorker::Events(it) => _ = it.open().map(|it| self.handle_events(now, link, it)),
            ToWorker::Preludes(Preludes { attempt, salt, steps }) => {
                let Some(steps) = steps.decode() else { return };
                if !steps.iter().all(|step| step.tape.began.is_near(now.wall)) {
                    return self.send(link, FromWorker::Skewed(attempt));
                }
                self.maybe_stall(steps.iter().map(|step| step.request.subject.entity.clone()));
                if self.begin(now, (link, attempt), Role::Prelude, false, steps.len()) {
                    let work = |(index, step)| {
                        let id = RunId { link, attempt, index };
                        let (role, shared) = (Role::Prelude, SharedTable::default());
                        Single { id, role, salt, shared, record: None, step }.into()
                    };
                    self.queue((0..).zip(steps).map(work).collect());
                }
            }
            ToWorker::Replay(replay, salt, shared) => {
                let Some(shared) = self.shared.find(link, shared).cloned() else {
                    return self.send(link, FromWorker::LacksShared);
                };
                let Replay { attempt, record, step } = *replay;
                self.maybe_stall([step.request.subject.entity.clone()].into_iter());
                if self.begin(now, (link, attempt), Role::Replay, false, 1) {
                    let id = RunId { link, attempt, index: 0 };
                    self.queue(vec![
                        Single { id, role: Role::Replay, salt, shared, record, step }.into(),
                    ]);
                }
            }
            ToWorker::RollCall(attempt) => self.answer_roll_call((link, attempt)),
            ToWorker::Disclose { attempt, run } => {
                self.disclose(RunId { link, attempt, index: run })
            }
            ToWorker::Cancel(attempt) => self.cancel((link, attempt)),
            ToWorker::Claim(_) | ToWorker::Inquire { .. } | ToWorker::Forget(_) => {}
        }
    }

    /// Drops all the work that came by this link.
    pub fn link_closed(&mut self, link: LinkId) {
        self.fenced_links.remove(&link);
        self.shared.forget(link);
        let keys: Vec<_> = self.attempts.keys().copied().filter(|key| key.0 == link).collect();
        keys.into_iter().for_each(|key| self.cancel(key));
    }

    /// Takes what has come of an executor's latest call, for which its thread was `busy` so long.
    pub fn collect(&mut self, executor: &mut Executor, busy: Duration) {
        executor.note_busy(busy);
        while let Some(update) = executor.updates.pop() {
            match update {
                Update::Output(output) => self.outputs.push_back(*output),
                Update::Waiting(run) => self.note_waiting(executor.id, run),
                Update::Ran(run, mut ran) => {
                    ran.add_busy(busy);
                    self.note_report(run, &ran);
                    executor.updates.give_back(ran);
                }
                Update::Recorded(run, events) => {
                    self.amend(run, |it| it.note_recording(run.index, events));
                }
                Update::Ended(run) => self.drop_run(run),
            }
        }
    }

    /// Gives up the runs that wait on an executor whose thread is held, but for the one that holds
    /// it and those that arrived before `since`. Their keepers hear of that at the next roll call, and
    /// run them elsewhere.
    pub fn give_up_on(&mut self, executor: ExecutorId, except: Option<RunId>, since: Moment) {
        let recent = self.attempts.iter().filter(|(_, open)| open.arrived >= since);
        let runs = recent.flat_map(|(&(link, attempt), open)| {
            let is_there =
                |(_, state): &(_, &_)| matches!(state, RunState::Waiting(on) if *on == executor);
            open.open_runs().filter(is_there).map(move |(index, _)| RunId { link, attempt, index })
        });
        for run in runs.filter(|run| Some(*run) != except).collect::<Vec<_>>() {
            self.drop_run(run);
            self.commands.push_back(Command::Notify(executor, Notice::Cancel(run)));
        }
    }

    /// Sends the news that should wait no longer. `backlog` is how long the oldest run that no
    /// executor has started has been queued.
    pub fn flush(&mut self, now: Moment, backlog: Duration) {
        self.backlog_us = backlog.as_micros().try_into().unwrap_or(u32::MAX);
        let mut updated = std::mem::take(&mut self.updated);
        updated.sort_unstable();
        updated.retain(|key| {
            let Some(attempt) = self.attempts.get_mut(key) else { return false };
            let waits = attempt.has_queued() && now - attempt.arrived < GATHER_FOR;
            attempt.is_updated = waits;
            if !waits {
                self.send_news(*key);
            }
            waits
        });
        self.updated = updated;
    }

    pub fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    /// Gives nothing else until each fence is saved. A report could otherwise confirm a call on the new
    /// disks, and the worker's next process could then help the former ones to serve without it.
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.is_saving_fences {
            return None;
        }
        if std::mem::take(&mut self.has_unsaved_fences) {
            self.is_saving_fences = true;
            return self.fences.to_send().map(Output::SaveFences);
        }
        self.outputs.pop_front()
    }

    /// From now on, pongs say that this worker wants no more work.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// From now on, pongs say that this request has stopped one of the worker's threads.
    pub fn report_incident(&mut self, suspect: Suspect, harm: Harm) {
        self.incident = Some(Incident::new(suspect, harm, self.identity.member.machine));
    }

    /// Whether every handler has ended.
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn pong(&self, now: Now, number: u64) -> Pong {
        let Self {
            identity: Identity { member, incarnation, build },
            cores,
            draining,
            incident,
            ..
        } = *self;
        let (clock, seal) = (ClockReading::new(member.machine, now.wall), Seal::default());
        Pong { number, member, incarnation, build, clock, cores, draining, incident, seal }.sealed()
    }

    fn answer_ping(&mut self, now: Now, link: LinkId, number: u64) {
        self.show_fences(link);
        self.send(link, FromWorker::Pong(self.pong(now, number)));
    }

    fn show_fences(&mut self, link: LinkId) {
        self.fenced_links.insert(link);
        if let Some(fences) = self.fences() {
            self.send(link, fences);
        }
    }

    fn handle_dispatch(&mut self, now: Now, link: LinkId, dispatch: &Arc<Dispatch>) {
        if let Some(number) = dispatch.ping {
            self.answer_ping(now, link, number);
        } else if !self.fenced_links.contains(&link) {
            self.show_fences(link);
        }
        let is_intact = dispatch.is_intact_for(self.identity.build);
        let Dispatch { attempt, stamp, lead, ref brief, ref runs, ref predecessors, .. } =
            **dispatch;
        let Some(starts) = is_intact.then(|| dispatched::starts(runs)).flatten() else {
            return self.send(link, FromWorker::Holding { attempt, runs: Vec::new() });
        };
        if !stamp.clock.is_near(now.wall) {
            return self.send(link, FromWorker::Skewed(attempt));
        }
        let Some(shared) = self.shared.find(link, dispatch.shared).cloned() else {
            self.send(link, FromWorker::LacksShared);
            return self.send(link, FromWorker::Holding { attempt, runs: Vec::new() });
        };
        self.maybe_stall(starts.iter().filter_map(|start| dispatched::entity(runs, *start)));
        let role = if lead == self.identity.member.node { Role::Lead } else { Role::Follower };
        let is_brief = brief.contains(&self.identity.member.node);
        if !self.begin(now, (link, attempt), role, is_brief, starts.len()) {
            return;
        }
        let of = Arc::new(Received {
            dispatch: dispatch.clone(),
            link,
            role,
            shared,
            arrived: now.moment,
        });
        let mut ready = Vec::with_capacity(starts.len());
        for (index, start) in (0..).zip(starts) {
            let run = DispatchedRun { of: of.clone(), index, start };
            let work = Work(Input::Dispatched { run, inherited: None });
            match predecessors.get(index as usize) {
                None => ready.push(work),
                Some(&Predecessor { attempt, run: index }) => {
                    ready.extend(self.follow(RunId { link, attempt, index }, work));
                }
            }
        }
        self.queue(ready);
    }

    /// Gives a run the state that its predecessor left, or keeps it until that has ended.
    fn follow(&mut self, predecessor: RunId, work: Work) -> Option<Work> {
        let attempt = self.attempts.get(&(predecessor.link, predecessor.attempt));
        if attempt.is_some_and(|attempt| attempt.is_open_run(predecessor.index)) {
            let displaced = self.successors.insert(predecessor, work)?;
            self.drop_run(displaced.id());
            return None;
        }
        if let Some(left) = self.finished(predecessor).find_map(|it| it.left_by(predecessor.index))
        {
            return Some(work.inheriting(left));
        }
        self.drop_run(work.id());
        None
    }

    /// Wherever this run may be kept. A repeated dispatch is both open and recent.
    fn finished(&self, RunId { link, attempt, .. }: RunId) -> impl Iterator<Item = &Finished> {
        let open = self.attempts.get(&(link, attempt)).map(|open| &open.finished);
        self.recent.get((link, attempt)).into_iter().chain(open)
    }

    /// Ends a run that has nothing to report, and those that were to follow it.
    pub fn drop_run(&mut self, run: RunId) {
        let mut next = Some(run);
        while let Some(run) = next {
            self.amend(run, |attempt| attempt.note_ended(run.index));
            next = self.successors.remove(&run).map(|successor| successor.id());
        }
    }

    fn handle_events(&mut self, now: Now, link: LinkId, events: Events) {
        let run = RunId { link, attempt: events.attempt, index: events.run };
        let attempt = self.attempts.get_mut(&(link, run.attempt));
        let following = attempt.filter(|attempt| attempt.role == Role::Follower);
        match following.and_then(|attempt| attempt.run_mut(run.index)) {
            None | Some(RunState::Ended) => {}
            _ if events.events.iter().any(|it| it.is_intact() && !it.at.is_near(now.wall)) => {
                self.cancel((link, run.attempt));
                self.send(link, FromWorker::Skewed(run.attempt));
            }
            Some(RunState::Queued(early)) => early.push(events),
            Some(RunState::Waiting(on)) => {
                self.commands.push_back(Command::Notify(*on, Notice::Events(run, events)));
            }
        }
    }

    fn answer_roll_call(&mut self, key @ (link, attempt): Key) {
        self.send_news(key);
        let open = self.attempts.get(&key).into_iter().flat_map(|it| it.open_runs());
        let runs = open.map(|(index, _)| index).collect();
        self.send(link, FromWorker::Holding { attempt, runs });
    }

    fn disclose(&mut self, run @ RunId { link, attempt, .. }: RunId) {
        let Some(runs) = self.finished(run).find_map(|it| it.undisclosed(run.index)) else {
            return self.answer_roll_call((link, attempt));
        };
        self.send(link, FromWorker::Reports { attempt, runs, backlog_us: self.backlog_us });
    }

    fn note_report(&mut self, run: RunId, ran: &Ran) {
        self.amend(run, |attempt| attempt.note_report(run.index, ran));
        if let Some(successor) = self.successors.remove(&run) {
            let ready = self.follow(run, successor);
            self.queue(ready.into_iter().collect());
        }
    }

    /// Returns false for a repeated message, which must not perform its lookups again.
    fn begin(&mut self, now: Now, key: Key, role: Role, is_brief: bool, runs: usize) -> bool {
        let is_new = runs > 0 && !self.attempts.contains_key(&key) && !self.led.contains(&key);
        if is_new {
            self.attempts.insert(key, Attempt::new(role, is_brief, now.moment, runs).into());
        }
        is_new
    }

    fn queue(&mut self, runs: Vec<Work>) {
        self.commands.extend(Batch::new(runs).map(Command::Queue));
    }

    fn note_waiting(&mut self, on: ExecutorId, run: RunId) {
        let key = (run.link, run.attempt);
        let noted = self.amend(run, |it| Some((it.note_waiting(run.index, on)?, it.role)));
        let Some((early, role)) = noted.flatten() else {
            return self.commands.push_back(Command::Notify(on, Notice::Cancel(run)));
        };
        let notices = early.into_iter().map(|events| Notice::Events(run, events));
        self.commands.extend(notices.map(|notice| Command::Notify(on, notice)));
        if role == Role::Lead && self.led.front() != Some(&key) {
            self.led.truncate(LED_KEPT - 1);
            self.led.push_front(key);
        }
    }

    /// `None` if the run's attempt has been cancelled.
    fn amend<T>(&mut self, run: RunId, change: impl FnOnce(&mut Attempt) -> T) -> Option<T> {
        let key = (run.link, run.attempt);
        let attempt = self.attempts.get_mut(&key)?;
        let result = change(attempt);
        if !std::mem::replace(&mut attempt.is_updated, true) {
            self.updated.push(key);
        }
        if attempt.unsent_bytes() >= BATCH_BYTES {
            self.send_news(key);
        }
        Some(result)
    }

    fn send_news(&mut self, key @ (link, id): Key) {
        let Some(attempt) = self.attempts.get_mut(&key) else { return };
        let messages = attempt.take_messages(id, self.backlog_us);
        self.outputs.extend(messages.map(|message| Output::Send(link, message)));
        if !attempt.is_open() {
            self.recent.insert(key, std::mem::take(&mut attempt.finished));
            self.attempts.remove(&key);
        }
    }

    fn cancel(&mut self, key @ (link, attempt): Key) {
        let Some(mut cancelled) = self.attempts.remove(&key) else { return };
        self.recent.insert(key, std::mem::take(&mut cancelled.finished));
        self.commands.extend(cancelled.has_queued().then_some(Command::Withdraw(link, attempt)));
        self.successors.retain(|_, work| (work.id().link, work.id().attempt) != key);
        for (index, state) in cancelled.open_runs() {
            let run = RunId { link, attempt, index };
            self.drop_run(run);
            if let RunState::Waiting(on) = state {
                self.commands.push_back(Command::Notify(*on, Notice::Cancel(run)));
            }
        }
    }

    fn maybe_stall(&mut self, mut entities: impl Iterator<Item = Entity>) {
        if !self.faults.is_armed(FaultKind::Stall) {
            return;
        }
        let hit = entities.find_map(|entity| self.faults.chance(FaultKind::Stall, Some(&entity)));
        self.outputs.extend(hit.map(|hit| Output::Stall(hit.ms.unsigned_abs())));
    }

    fn send(&mut self, link: LinkId, message: FromWorker) {
        self.outputs.push_back(Output::Send(link, message));
    }
}
