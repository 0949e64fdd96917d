//! Gets one shard's effects sent: claims each for one worker process, and finds out what became of
//! the claim. It is told of changed rows, and returns what to log and whom to tell.
//!
//! But for [`held`], nothing here is needed for safety, as the replicas check every item against the
//! row. A new leader needs no special path either: it finds open claims in the rows and asks their
//! workers, as any leader does when a report is slow to come.

mod held;

use std::collections::{BTreeMap, BTreeSet, btree_map, btree_set};
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::admin::{ServiceQueue, WaitReason};
use twinrun_proto::archive::CUT_ALLOWANCE;
use twinrun_proto::effect::{ClaimReport, EffectKey, Fate, SLOWEST_INQUIRY, Token, http_status};
use twinrun_proto::order::Declaration;
use twinrun_proto::view::View;
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Entity, Incarnation, Moment, Name, NodeId, Now, Sealed, ShardId, Timestamp};
use twinrun_scheduler::{Issuer, Shortage};
use twinrun_shard::AttemptResult;
use twinrun_shard::entry::EffectStep;
use twinrun_shard::rows::{EffectRow, EffectStage, Stage};

use self::held::{Held, index_of};
use super::archive_gate::ArchiveGate;
use super::queue::{Ask, Queue};
use super::timing::{FIRST_INQUIRY, JUST_SUSPENDED, SILENT_SENDER};
use crate::Map;
use crate::peer::effects::{Demand, EffectMessage, Grant};

/// A new leader that finds more effects waiting for one service releases them gradually.
const BACKLOG: u64 = 64;
/// How many effects one poll looks at, which bounds how long it keeps the lane.
const CHECKED_AT_A_TIME: usize = 4096;

/// What the scheduler knows of the workers.
pub trait Workers {
    /// A healthy worker process that has just been heard from, other than `avoid` if there is another.
    fn pick_sender(
        &mut self,
        entity: &Entity,
        issuer: Option<Issuer>,
        avoid: Option<NodeId>,
    ) -> Result<(NodeId, Incarnation), Shortage>;
    /// Whether a process that was picked a while ago is still healthy, and has just been heard from.
    fn check_sender(&mut self, worker: NodeId, incarnation: Incarnation) -> Result<(), Shortage>;
    /// Whether this process seems to have ended.
    fn is_gone(&mut self, worker: NodeId, incarnation: Incarnation) -> bool;
    /// Whether this worker has stopped answering.
    fn is_down(&self, worker: NodeId) -> bool;
}

#[derive(Debug)]
pub enum Action {
    Log(EffectStep),
    Worker(NodeId, ToWorker),
    /// With the number of earlier messages in a row that the coordinator has not answered.
    Coordinator(EffectMessage, u32),
}

pub struct Claims {
    shard: ShardId,
    term: u64,
    /// A hash table would stop the lane each time that a large backlog made it grow.
    watches: BTreeMap<EffectKey, Box<Watch>>,
    is_loading: bool,
    schedule: BTreeSet<(Moment, EffectKey)>,
    queues: BTreeMap<Name, Queue>,
    /// Drawn at random, as a log that has lost commits or a split can reach a term for a second time.
    pub first_token: u64,
    /// The number of the next token of each worker process.
    tokens: Map<(NodeId, Incarnation), u64>,
    forgettable: BTreeMap<NodeId, Vec<Token>>,
    pub archive: ArchiveGate,
}

/// An effect that needs a claim, has one open, or has a deadline.
struct Watch {
    /// Without its request and memo.
    row: EffectRow,
    /// When it is next looked at.
    due: Moment,
    /// When its pause between attempts ends.
    ready_at: Moment,
    /// When this leader first knew of its latest claim. A worker is given its time from then on.
    claim_known: Moment,
    /// Its latest claim, while that waits for a cut or for its turn at the service.
    held: Option<Held>,
    is_queued: bool,
    /// Whether that pause had yet to end when it was last looked at.
    is_pausing: bool,
    /// Whether a claim for it is on its way into the log.
    is_proposed: bool,
}

impl Watch {
    fn open_claims(&self) -> usize {
        self.row.claims.len() + usize::from(self.is_proposed)
    }

    fn in_flight(&self) -> usize {
        self.open_claims() - usize::from(self.held.is_some())
    }

    fn has_claim(&self, token: Token) -> bool {
        self.row.claims.iter().any(|it| it.token == token)
    }

    fn wants_claim(&self) -> bool {
        self.row.wants_claim() && !self.is_proposed
    }

    fn has_deadline(&self) -> bool {
        let row = &self.row;
        let is_awaited = row.stage == Stage::Inline && !row.is_judging;
        is_awaited
            || row.waiting_settlement().is_some()
            || (row.wants_claim() && row.may_have_happened())
    }
}

/// What a leader that has resigned knew of its effects. Freeing a large one at once would hold up the lane.
pub struct Backlog {
    watches: btree_map::IntoIter<EffectKey, Box<Watch>>,
    schedule: btree_set::IntoIter<(Moment, EffectKey)>,
}

impl Backlog {
    /// Returns whether any is left.
    pub fn free_portion(&mut self) -> bool {
        self.watches.by_ref().take(CHECKED_AT_A_TIME).for_each(drop);
        self.schedule.by_ref().take(CHECKED_AT_A_TIME).for_each(drop);
        self.watches.len() + self.schedule.len() > 0
    }
}

impl Claims {
    pub fn into_backlog(self) -> Backlog {
        Backlog { watches: self.watches.into_iter(), schedule: self.schedule.into_iter() }
    }

    /// It claims nothing until it has been given every row.
    pub fn new(shard: ShardId, term: u64) -> Self {
        let (watches, schedule, queues, tokens, forgettable, archive) = Default::default();
        Self {
            shard,
            term,
            watches,
            is_loading: true,
            schedule,
            queues,
            first_token: 0,
            tokens,
            forgettable,
            archive,
        }
    }

    /// Takes a portion of the rows that were there when the leader took office.
    pub fn load(&mut self, now: Now, rows: impl Iterator<Item = EffectRow>, is_last: bool) {
        for row in rows {
            if !self.watches.contains_key(&row.key) {
                self.watch(now, row, Duration::ZERO);
            }
        }
        self.is_loading = !is_last;
        for queue in self.queues.values_mut().filter(|_| is_last) {
            queue.is_loading = false;
            if queue.waiting.iter().sum::<u64>() > BACKLOG {
                queue.pacer.ramp_up(now.moment);
            }
        }
    }

    /// Counts the claims of an effect that a split has moved to another shard.
    pub fn note_moved(&mut self, now: Moment, row: &EffectRow) {
        self.queue(now, &row.effect.service).moved += row.claims.len();
    }

    pub fn forget_moved(&mut self) {
        self.queues.values_mut().for_each(|queue| queue.moved = 0);
    }

    /// Call this when an effect's row has changed, or is gone.
    pub fn review(&mut self, now: Now, key: EffectKey, row: Option<EffectRow>) {
        let Some(row) = row else { return drop(self.unwatch(key)) };
        if row.last_sender.is_none() && !self.watches.contains_key(&key) {
            self.queue(now.moment, &row.effect.service).pacer.note_issued();
        }
        let pause = if row.wants_claim() { Duration::ZERO } else { FIRST_INQUIRY };
        self.watch(now, row, pause);
    }

    pub fn note_attempt(
        &mut self,
        now: Moment,
        service: &Name,
        sender: NodeId,
        result: AttemptResult,
    ) {
        let queue = self.queue(now, service);
        queue.pacer.note_result(now, result);
        if !matches!(result, AttemptResult::Busy(_) | AttemptResult::Reported) {
            queue.note_sender(sender, result == AttemptResult::Succeeded);
        }
    }

    /// No crew judges an answer while its outcome handler is paused, so its status sets the pace instead.
    pub fn note_answer(&mut self, now: Moment, view: &View, row: &EffectRow, answer: &[u8]) {
        if row.stage != Stage::Open || !view.is_paused(&row.entity, &row.effect.on_outcome) {
            return;
        }
        let result = match http_status(answer) {
            Some(200..300) => AttemptResult::Reported,
            Some(500..) => AttemptResult::Failed { is_repeat: row.attempts > 1 },
            _ => return,
        };
        self.queue(now, &row.effect.service).pacer.note_result(now, result);
    }

    pub fn has_inline_ready(&self) -> bool {
        self.queues.values().any(|it| it.ready.has_inline() || it.archived.has_inline())
    }

    pub fn note_reported(&mut self, token: Token) {
        self.forgettable.entry(token.worker).or_default().push(token);
    }

    pub fn handle_poll(&mut self, now: Moment, service: &Name) {
        self.queue(now, service).note_polled();
    }

    pub fn handle_grant(&mut self, grant: &Grant) {
        if let Some(queue) =
            self.queues.get_mut(&grant.service).filter(|_| grant.number.0 == self.term)
        {
            queue.handle_grant(grant);
        }
    }

    /// `now.wall` must be a time that other machines bear out.
    pub fn poll(&mut self, now: Now, view: &View, workers: &mut impl Workers) -> Vec<Action> {
        let mut actions = Vec::new();
        let has_new_cut = self.archive.review(now.moment, view);
        for _ in 0..CHECKED_AT_A_TIME {
            let due = self.schedule.first().filter(|(due, _)| *due <= now.moment);
            let Some(&(_, key)) = due else { break };
            let mut watch = self.unwatch(key).expect("only watched effects are scheduled");
            check_claims(now, view, workers, &mut watch, &mut actions);
            watch.withdraw_if_stale(now.moment, workers, &mut actions);
            self.check_deadlines(now, view, &mut watch, &mut actions);
            self.keep(now, watch);
        }
        let mut queues = std::mem::take(&mut self.queues);
        for (service, queue) in &mut queues {
            if view.policy(service).is_held_by_restore() {
                queue.held_until = now.wall;
            }
            let (policy, shards) = (view.policy(service), view.slots.count());
            queue.follow_archive(now.moment, (&self.archive, has_new_cut), policy, shards);
            self.review_held(now.moment, policy, queue, &mut actions);
            let mut allowed = queue.take_allowance(now.moment, policy, shards);
            if self.archive.is_required {
                let room = queue.room_to_hold(now.moment);
                self.deliver_archived(now.moment, allowed, workers, queue, &mut actions);
                allowed = room.min(CHECKED_AT_A_TIME);
            }
            self.claim_ready(now, view, workers, (queue, allowed), &mut actions);
            self.coordinate(now.moment, view, (service, queue), &mut actions);
        }
        self.queues = queues;
        let forget =
            |(worker, tokens)| Action::Worker(worker, ToWorker::Forget(Sealed::new(tokens)));
        actions.extend(std::mem::take(&mut self.forgettable).into_iter().map(forget));
        actions
    }

    pub fn next_wake(&self, view: &View) -> Moment {
        let queues = self.queues.iter().map(|(service, it)| it.next_wake(view.policy(service)));
        queues.fold(self.schedule.first().map_or(Moment::NEVER, |(due, _)| *due), Moment::min)
    }

    /// Why this effect waits to be sent, if it does.
    pub fn wait_reason(&self, now: Moment, view: &View, key: EffectKey) -> Option<WaitReason> {
        let watch = self.watches.get(&key).filter(|it| it.wants_claim() || it.held.is_some())?;
        let service = &watch.row.effect.service;
        let (queue, policy) = (self.queues.get(service)?, view.policy(service));
        Some(match watch.held_claim() {
            _ if policy.paused => WaitReason::Paused,
            Some(claim) if self.archive.holds(index_of(claim)) => queue.reason(now, policy),
            _ if watch.held.is_some() => WaitReason::Archive,
            _ if watch.ready_at > now => WaitReason::Backoff,
            _ => queue.reason_for_no_claim(now, policy),
        })
    }

    /// The logged claims that are open for this process. `None` until every row has been read.
    pub fn held_by(&self, process: (NodeId, Incarnation)) -> Option<Vec<(Token, EffectKey)>> {
        // An effect with a claim is always due at some time, unlike most of a backlog.
        let scheduled = self.schedule.iter().take_while(|(due, _)| *due != Moment::NEVER);
        let claims = scheduled
            .flat_map(|(_, key)| self.watches[key].row.claims.iter().map(|it| (it.token, *key)));
        let is_held = |(token, _): &(Token, _)| (token.worker, token.incarnation) == process;
        (!self.is_loading).then(|| claims.filter(is_held).collect())
    }

    pub fn status(&self, now: Moment, view: &View) -> Vec<ServiceQueue> {
        let describe = |(service, queue): (&Name, &Queue)| {
            let ([ready, pausing], policy) = (queue.waiting, view.policy(service));
            let (held, archived) = (queue.held as u64, queue.archived.len().min(queue.held) as u64);
            let mut waiting = Vec::<(WaitReason, u64)>::new();
            for (reason, count) in [
                (queue.reason(now, policy), archived),
                (queue.reason_for_no_claim(now, policy), ready),
                (WaitReason::Backoff, pausing),
                (WaitReason::Archive, held - archived),
            ] {
                let reason = if policy.paused { WaitReason::Paused } else { reason };
                match waiting.iter_mut().find(|(earlier, _)| *earlier == reason) {
                    Some((_, sum)) => *sum += count,
                    None => waiting.push((reason, count)),
                }
            }
            ServiceQueue {
                service: service.clone(),
                in_flight: queue.in_flight as u64,
                waiting: waiting.into_iter().filter(|(_, count)| *count > 0).collect(),
            }
        };
        self.queues.iter().map(describe).collect()
    }

    fn check_deadlines(
        &mut self,
        now: Now,
        view: &View,
        watch: &mut Watch,
        actions: &mut Vec<Action>,
    ) {
        let (row, key) = (&watch.row, watch.row.key);
        if is_timed_out(now, view, row, self.queue(now.moment, &row.effect.service).held_until) {
            actions.push(Action::Log(EffectStep::TimeOut(key)));
        }
        if !watch.wants_claim() {
            return;
        }
        if row.may_have_happened() && declaration(now, view, row).is_none() {
            actions.push(Action::Log(EffectStep::GiveUp(key)));
        } else if watch.ready_at <= now.moment && !std::mem::replace(&mut watch.is_queued, true) {
            self.queue(now.moment, &row.effect.service).ready.push_back(row);
        }
    }

    fn claim_ready(
        &mut self,
        now: Now,
        view: &View,
        workers: &mut impl Workers,
        (queue, mut allowed): (&mut Queue, usize),
        actions: &mut Vec<Action>,
    ) {
        let is_ahead = self.archive.is_required;
        // While the active build has no worker, a trial's may still send for their own entities.
        let (mut is_active_down, mut may_pass) = (false, queue.ready.len().min(CHECKED_AT_A_TIME));
        while allowed > 0
            && let Some(key) = queue.ready.pop_front()
        {
            let Some(watch) = self.watches.get_mut(&key).filter(|it| it.is_queued) else {
                continue;
            };
            let declaration = declaration(now, view, &watch.row);
            let is_safe = !watch.row.may_have_happened() || declaration.is_some();
            if !watch.wants_claim() || !is_safe || watch.ready_at > now.moment {
                watch.is_queued = false;
                continue;
            }
            let (entity, build) = (&watch.row.entity, watch.row.origin.build);
            let needs_active =
                view.builds.trial.is_some() && view.trial_for_effect(entity, build).is_none();
            let has_just_suspended =
                watch.row.stage == Stage::Inline && now.wall < watch.row.issued + JUST_SUSPENDED;
            // The failures may be the issuer's own, and its backlog would keep the pace low.
            let is_preferred = !queue.pacer.is_failing(now.moment);
            let issuer = build.map(|build| Issuer { build, has_just_suspended, is_preferred });
            let sender = match needs_active && is_active_down {
                true => Err(Shortage::Lasting),
                false => workers.pick_sender(entity, issuer, watch.row.last_sender),
            };
            let (worker, incarnation) = match sender {
                Ok(sender) => sender,
                Err(Shortage::Lasting) if needs_active && may_pass > 0 => {
                    (is_active_down, may_pass) = (true, may_pass - 1);
                    queue.ready.push_back(&watch.row);
                    queue.ready.end_turn(&watch.row);
                    continue;
                }
                Err(shortage) => {
                    queue.ready.push_front(&watch.row);
                    return match shortage {
                        Shortage::Passing if is_ahead => queue.await_sender(now.moment, 0),
                        Shortage::Passing => queue.await_sender(now.moment, allowed),
                        Shortage::Lasting => queue.note_no_worker(now.moment),
                    };
                }
            };
            let next = self.tokens.entry((worker, incarnation)).or_insert(self.first_token);
            let token =
                Token { worker, incarnation, shard: self.shard, term: self.term, number: *next };
            *next += 1;
            actions.push(Action::Log(match declaration {
                Some(declaration) => EffectStep::DeclaredClaim { key, token, declaration },
                None => EffectStep::Claim { key, token, deduplication: None },
            }));
            (watch.is_queued, watch.is_proposed) = (false, true);
            queue.waiting[usize::from(watch.is_pausing)] -= 1;
            queue.ready.end_turn(&watch.row);
            allowed -= 1;
            if is_ahead {
                (watch.held, queue.held) = (Some(Held::Proposed), queue.held + 1);
            } else {
                queue.in_flight += 1;
                queue.pacer.note_claimed(now.moment);
            }
        }
    }

    fn coordinate(
        &self,
        now: Moment,
        view: &View,
        (service, queue): (&Name, &mut Queue),
        actions: &mut Vec<Action>,
    ) {
        if let Some(Ask { number, wanted, unanswered }) = queue.ask(now, view.policy(service)) {
            let (service, in_flight) = (service.clone(), queue.open() as u32);
            let demand = Demand {
                service,
                shard: self.shard,
                number: (self.term, number),
                wanted,
                in_flight,
            };
            actions
                .push(Action::Coordinator(EffectMessage::Demand(Sealed::new(demand)), unanswered));
        }
        if let Some(results) = queue.take_results(now) {
            actions.push(Action::Coordinator(EffectMessage::Results(service.clone(), results), 0));
        }
    }

    fn watch(&mut self, now: Now, mut row: EffectRow, pause: Duration) {
        (row.effect.request, row.effect.memo) = (Bytes::new(), Bytes::new());
        let earlier = self.unwatch(row.key);
        let latest = |row: &EffectRow| row.claims.last().map(|claim| claim.token);
        let same_claim = earlier.as_ref().filter(|earlier| latest(&earlier.row) == latest(&row));
        let mut watch = Box::new(Watch {
            due: now.moment + pause,
            ready_at: now.moment + (row.not_before - now.wall),
            claim_known: same_claim.map_or(now.moment, |earlier| earlier.claim_known),
            held: None,
            is_queued: earlier.as_ref().is_some_and(|earlier| earlier.is_queued),
            is_pausing: false,
            is_proposed: false,
            row,
        });
        watch.held = earlier
            .filter(|it| it.held_claim().is_some_and(|it| watch.has_claim(it.statement.token)))
            .and_then(|it| it.held);
        self.insert(now.moment, watch);
    }

    /// Puts back a watch that has just been looked at.
    fn keep(&mut self, now: Now, mut watch: Box<Watch>) {
        let age = now.moment - watch.claim_known;
        let check = now.moment + (age / 2).clamp(FIRST_INQUIRY, SLOWEST_INQUIRY);
        let needs_checks = watch.open_claims() > 0 || watch.has_deadline();
        let is_pausing = watch.wants_claim() && watch.ready_at > now.moment;
        watch.due = if needs_checks { check } else { Moment::NEVER };
        watch.due = watch.due.min(if is_pausing { watch.ready_at } else { Moment::NEVER });
        self.insert(now.moment, watch);
    }

    fn insert(&mut self, now: Moment, mut watch: Box<Watch>) {
        if watch.open_claims() > 0 || watch.has_deadline() || watch.wants_claim() {
            watch.is_pausing = watch.ready_at > now;
            let queue = self.queue(now, &watch.row.effect.service);
            queue.in_flight += watch.in_flight();
            queue.held += usize::from(watch.held.is_some());
            queue.waiting[usize::from(watch.is_pausing)] += u64::from(watch.wants_claim());
            self.schedule.insert((watch.due, watch.row.key));
            self.watches.insert(watch.row.key, watch);
        }
    }

    fn unwatch(&mut self, key: EffectKey) -> Option<Box<Watch>> {
        let watch = self.watches.remove(&key)?;
        self.schedule.remove(&(watch.due, key));
        let queue = self.queues.get_mut(&watch.row.effect.service);
        let queue = queue.expect("a watched effect has a queue");
        queue.in_flight -= watch.in_flight();
        queue.held -= usize::from(watch.held.is_some());
        queue.waiting[usize::from(watch.is_pausing)] -= u64::from(watch.wants_claim());
        Some(watch)
    }

    fn queue(&mut self, now: Moment, service: &Name) -> &mut Queue {
        self.queues.entry(service.clone()).or_insert_with(|| {
            let mut queue = Queue::new(now);
            queue.is_loading = self.is_loading;
            queue
        })
    }
}

/// Asks the workers about an effect's open claims, and logs what their silence shows.
fn check_claims(
    now: Now,
    view: &View,
    workers: &mut impl Workers,
    watch: &mut Watch,
    actions: &mut Vec<Action>,
) {
    let held = watch.held_claim().map(|it| it.statement.token);
    let Watch { row, claim_known, .. } = watch;
    let (key, timeout) = (row.key, row.effect.timeout);
    // A request is open at its service for as long as its worker listens. Nothing more can be sent
    // under the claims that are dropped here, and a worker that hears an answer brings it unasked.
    // Once the entity has acted as if the effect was not performed, the loss of that worker is news.
    let (open, needs_listener) = (row.claims.len(), row.is_presumed_unperformed());
    row.claims.retain(|it| match it.progress {
        EffectStage::Sending => true,
        EffectStage::Overdue if needs_listener || !workers.is_down(it.token.worker) => true,
        EffectStage::Overdue | EffectStage::SenderLost => now.wall < it.fenced_at(timeout),
    });
    row.maybe_performed |= row.claims.len() < open;

    // A worker hands back a claim that it is asked about before it has it.
    for claim in row.claims.iter().filter(|it| Some(it.token) != held) {
        let token = claim.token;
        actions.push(Action::Worker(token.worker, ToWorker::Inquire { token, key }));
        let is_removed = view.removed.get(&token.worker).is_some_and(|at| *at > claim.granted);
        let is_silent = now.moment - *claim_known > timeout.saturating_add(SILENT_SENDER);
        let fate = match claim.progress {
            EffectStage::SenderLost => continue,
            _ if is_removed || workers.is_gone(token.worker, token.incarnation) => Fate::SenderLost,
            _ if needs_listener && workers.is_down(token.worker) => Fate::SenderLost,
            EffectStage::Sending if is_silent => Fate::Overdue,
            EffectStage::Sending | EffectStage::Overdue => continue,
        };
        actions.push(Action::Log(EffectStep::Report(ClaimReport::new(token, key, fate))));
    }
}

/// An inline effect holds its entity, so it waits one timeout to be sent, and one more for a resend.
/// The time for which a restore has held it does not count, nor does the time that a cut may take.
fn is_timed_out(now: Now, view: &View, row: &EffectRow, held_until: Timestamp) -> bool {
    let allowance = if view.retention.archive { CUT_ALLOWANCE } else { Duration::ZERO };
    let (waited, timeout) = (now.wall - (row.issued + allowance), row.effect.timeout);
    match row.stage {
        Stage::Inline if !row.may_have_happened() => {
            waited.min(now.wall - held_until) > timeout
                && !view.policy(&row.effect.service).is_held_by_restore()
        }
        Stage::Inline => row.is_in_doubt() && !row.is_judging && waited / 2 > timeout,
        Stage::Open => row.deferred.is_some() && !row.is_busy() && row.fenced_at() <= now.wall,
        _ => false,
    }
}

/// The declaration under which an effect can be sent now: for the first time, or again although it may
/// have been performed.
fn declaration(now: Now, view: &View, row: &EffectRow) -> Option<Declaration> {
    let declaration = view.declaration(&row.effect.service);
    declaration.filter(|it| !row.may_have_happened() || row.is_covered_by(it, now.wall))
}
