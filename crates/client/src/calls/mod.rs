//! The client's logic, with no sockets, clocks or threads. The simulator drives it too.

mod answer;
mod open;
mod progress;
mod question;
mod routes;
mod throttle;
mod verify;
mod wakes;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use twinrun_proto::bundle::{Bundle, ClientStatement};
use twinrun_proto::client::{Ask, Call, Leadership, Reply, ToClient};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::Receipt;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, NodeId, Seal, Sealed, ShardId, prefetch};

pub use self::answer::{Answer, Vouched};
use self::answer::{Evidence, Source};
use self::open::{FAILED_PROOF, Next, Open, SILENCE};
use self::progress::LastReplies;
pub use self::question::{Destination, Patience, Question, Topic};
use self::routes::Routes;
use self::throttle::{FullEntities, Throttle};
use self::wakes::Wakes;
use crate::Error;
pub use crate::ended::Outcome;

/// Calls past this many are refused as overloaded.
pub const OPEN_CALLS: usize = 1 << 18;
/// Large requests are refused as overloaded while the bodies of those that are open add up to this.
/// More would only wait in this process until their time was up.
pub const OPEN_BYTES: usize = 64 << 20;
/// Smaller requests are limited by their number alone, so that large ones cannot crowd them out.
const LARGE_BYTES: usize = 2048;
/// The least time between two requests to one keeper for its view and its leaders.
const SUBSCRIBE_INTERVAL: Duration = Duration::from_millis(250);
/// Resends fall on multiples of this, so that the calls of a busy client share their timers.
const WAKE_GRID_US: u64 = 1000;
/// The number of calls that no caller waits for.
const UNAWAITED: u64 = 0;

/// Every call that a client has open. Each carries a `T`, which comes back with its result.
///
/// Dial each of [`Calls::links`] and report what becomes of it. After any `submit` or `handle_*`,
/// call [`Calls::drain_sends`] and [`Calls::poll_finished`], and set a timer for
/// [`Calls::next_wake`]. Messages may be lost, delayed or reordered.
pub struct Calls<T> {
    routes: Routes,
    seed: u64,
    last_number: u64,
    open: HashMap<u64, Box<Open<T>>, FixedState>,
    /// The total size of the bodies of the large requests in `open`.
    open_bytes: usize,
    wakes: Wakes,
    progress: LastReplies,
    throttle: Throttle,
    full_entities: FullEntities,
    subscribed: BTreeMap<NodeId, Moment>,
    /// Why a keeper last refused a link, if none has come up since.
    refusal: Option<String>,
    /// The keepers that have refused this client's token since a link last came up.
    token_refusers: BTreeSet<NodeId>,
    unawaited: Vec<(NodeId, Ask)>,
    sends: Vec<(NodeId, u64)>,
    finished: VecDeque<(T, Result<Answer, Error>)>,
}

impl<T> Calls<T> {
    /// `seed` makes the nonces of reads, so it must differ from every other client's.
    pub fn new(view: Arc<View>, seed: u64) -> Self {
        Self {
            routes: Routes::new(view),
            seed,
            last_number: UNAWAITED,
            open: HashMap::default(),
            open_bytes: 0,
            wakes: Wakes::default(),
            progress: LastReplies::default(),
            throttle: Throttle::default(),
            full_entities: FullEntities::default(),
            subscribed: BTreeMap::new(),
            refusal: None,
            token_refusers: BTreeSet::new(),
            unawaited: Vec::new(),
            sends: Vec::new(),
            finished: VecDeque::new(),
        }
    }

    /// The newest view that any keeper has sent.
    pub fn view(&self) -> &Arc<View> {
        self.routes.view()
    }

    pub(crate) fn sealed_slots(&self) -> Option<Sealed<SlotMap>> {
        self.routes.sealed_slots()
    }

    /// The links to keep up. They can change with the view.
    pub fn links(&self) -> impl Iterator<Item = NodeId> {
        self.routes.links()
    }

    pub fn has_failed(&self, link: NodeId) -> bool {
        self.routes.has_failed(link)
    }

    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.routes.leader(shard)
    }

    /// That of the [`leader`](Self::leader).
    pub fn term(&self, shard: ShardId) -> Option<u64> {
        self.routes.term(shard)
    }

    pub fn open_calls(&self) -> usize {
        self.open.len()
    }

    /// Whether a read of this shard, or a call to a handler for which it is full, would be refused as overloaded, unsent.
    pub fn would_refuse(&self, shard: ShardId, now: impl FnOnce() -> Moment) -> bool {
        self.open.len() >= OPEN_CALLS || self.throttle.refuses(shard, now)
    }

    /// The call finishes exactly once, and no later than `patience` allows.
    pub fn submit(&mut self, now: Moment, question: Question, patience: Patience, tag: T) {
        self.submit_on(now, question, None, patience, tag);
    }

    /// With a `topic`, a question that no longer has it is not sent, and the answer is [`Vouched`].
    pub fn submit_on(
        &mut self,
        now: Moment,
        question: Question,
        topic: Option<Topic>,
        patience: Patience,
        tag: T,
    ) {
        let number = self.last_number + 1;
        let nonce = || Seal(self.seed).then(Seal(number));
        let mut open = Open::new(now, self.routes.view(), number, nonce, question, patience, tag);
        if topic.is_some_and(|topic| !topic.is_of(&open.call.ask)) {
            let damaged = Error::Unavailable("the request was damaged, and was not sent".into());
            return self.finished.push_back((open.tag, Err(damaged)));
        }
        open.evidence = topic.map(|topic| Box::new(Evidence::new(topic)));
        let is_throttled = match (&open.call.ask, open.destination) {
            (Ask::Invoke(call), _) if !self.full_entities.admits(call, now) => true,
            (Ask::Invoke(_) | Ask::Read { .. }, Destination::Leader(shard)) => {
                !self.throttle.admits(shard, handler_of(&open.call.ask), now)
            }
            _ => false,
        };
        let bytes = large_bytes(&open.call.ask);
        if is_throttled || self.open.len() >= OPEN_CALLS || self.open_bytes + bytes > OPEN_BYTES {
            return self.finished.push_back((open.tag, Err(Error::Overloaded)));
        }
        self.last_number = number;
        self.open_bytes += bytes;
        self.open.insert(number, Box::new(open));
        self.send(now, number);
    }

    pub fn handle_link_up(&mut self, now: Moment, link: NodeId) {
        self.routes.set_up(link, true);
        self.refusal = None;
        self.token_refusers.clear();
        self.subscribed.remove(&link);
        self.subscribe(now, link);
        self.unawaited.push((link, Ask::Introduce(Seal(self.seed).then(Seal(UNAWAITED)))));
        self.resend(now, |open, routes| {
            open.sent_on.is_none() && routes.pick(open.destination, open.tries) == Some(link)
        });
    }

    /// The link broke, or could not be made.
    pub fn handle_link_lost(&mut self, now: Moment, link: NodeId) {
        // Each failed dial is reported, and only the first can have calls to move.
        if self.routes.has_failed(link) {
            return;
        }
        self.routes.set_up(link, false);
        self.resend(now, |open, routes| {
            open.sent_on == Some(link)
                || open.destination == Destination::Keeper(link)
                || open.awaits_receipt_from(|shard| routes.leader(shard) == Some(link))
        });
    }

    /// The keeper would not have this client, as when its token was withdrawn.
    pub fn handle_link_refused(&mut self, now: Moment, link: NodeId, why: String) {
        self.refusal = Some(why);
        self.handle_link_lost(now, link);
    }

    /// The keeper refused a link because it does not know this client's token.
    pub fn handle_token_refused(&mut self, link: NodeId) {
        self.token_refusers.insert(link);
    }

    /// One keeper may merely have an old configuration, and another may be down for good.
    fn is_token_withdrawn(&self) -> bool {
        2 * self.token_refusers.len() > self.routes.links().count()
            && !self.routes.links().any(|link| self.routes.is_up(link))
    }

    pub fn handle_message(&mut self, now: Moment, link: NodeId, message: ToClient) {
        match message {
            ToClient::Leader(leadership) => self.follow(now, leadership, link),
            ToClient::Reply { number, reply, seal } => {
                self.handle_reply(now, link, number, reply, seal)
            }
            ToClient::Proven(bundle) => self.handle_bundle(now, link, &bundle),
        }
    }

    pub fn handle_timeout(&mut self, now: Moment) {
        while let Some((at, numbers)) = self.wakes.take_due(now) {
            numbers.into_iter().for_each(|number| self.wake(now, at, number));
        }
    }

    /// Ends every open call as if its time were up.
    pub fn expire_all(&mut self, now: Moment) {
        let expire = |(number, open): (&u64, &mut Box<Open<T>>)| {
            open.deadline = now;
            *number
        };
        for number in self.open.iter_mut().map(expire).collect::<Vec<_>>() {
            self.set_wake(number, now);
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.wakes.next()
    }

    pub fn drain_sends(&mut self, mut send: impl FnMut(NodeId, &Call)) {
        for (link, ask) in self.unawaited.drain(..) {
            send(link, &Call { number: UNAWAITED, ask });
        }
        for (link, number) in self.sends.drain(..) {
            if let Some(open) = self.open.get(&number) {
                send(link, &open.call);
            }
        }
    }

    pub fn poll_finished(&mut self) -> Option<(T, Result<Answer, Error>)> {
        self.finished.pop_front()
    }

    /// Does nothing unless the call is still set to wake `at` that moment.
    fn wake(&mut self, now: Moment, at: Moment, number: u64) {
        let Some(open) = self.open.get_mut(&number).filter(|it| it.wake == Some(at)) else {
            return;
        };
        open.wake = None;
        if open.deadline <= now {
            // `Forbidden` promises that the call did not run, so it must never have been sent.
            let result = match (open.tries, open.give_up()) {
                (0, Err(Error::Unavailable(why))) if self.is_token_withdrawn() => {
                    Err(Error::Forbidden(self.refusal.clone().unwrap_or(why)))
                }
                (_, result) => result,
            };
            return self.finish(number, result);
        }
        if self.progress.is_on_the_way_to(open, now) {
            return self.set_wake(number, now + SILENCE);
        }
        // The announcement of a new leader may have been lost.
        if let Destination::Leader(shard) = open.destination {
            for link in self.routes.replicas(shard).collect::<Vec<_>>() {
                self.subscribe(now, link);
            }
        }
        self.send(now, number);
    }

    fn handle_reply(&mut self, now: Moment, link: NodeId, number: u64, reply: Reply, seal: Seal) {
        if let Reply::View(view, seal) = &reply
            && !self.adopt(now, view, *seal)
        {
            return;
        }
        let Some(open) = self.open.get_mut(&number) else { return };
        let is_intact = seal == reply.seal(number, open.call.ask.request_seal());
        if is_intact {
            open.note_reply(link, &reply);
        }
        // An outcome counts whichever keeper brings it, and so must what qualifies it.
        match reply {
            Reply::Repeated => return open.note_repeated(),
            Reply::SendQueued if is_intact => {
                let next = open.note_send_queued(now);
                return self.proceed(now, link, number, next);
            }
            _ => {}
        }
        // A keeper that the call has left has no say in what happens next.
        if open.sent_on != Some(link) {
            let next = open.judge_held_refusal();
            return self.proceed(now, link, number, next);
        }
        if !is_intact {
            open.obstacle = "the call or its reply was damaged on its way".into();
            return self.retry_later(now, number);
        }
        // It overtakes the replies to earlier calls, and so says nothing of those.
        if !matches!(reply, Reply::Joined) {
            self.progress.note_reply(open, now);
        }
        match (reply, open.destination) {
            (Reply::Moving, _) => self.await_split(now, link, number),
            (Reply::NotLeader(Some(hint)), Destination::Leader(shard))
                if self.routes.may_be_halves(hint.shard, shard) =>
            {
                self.await_split(now, link, number)
            }
            (reply @ Reply::NotLeader(hint), Destination::Leader(shard)) => {
                let next = open.judge_reply(reply);
                self.proceed(now, link, number, next);
                self.routes.depose(shard, link);
                if let Some(hint) = hint.filter(|hint| hint.leader != link) {
                    self.redirect(now, number, hint, link);
                }
            }
            (reply, destination) => {
                if let (Reply::Full, Destination::Leader(shard)) = (&reply, destination) {
                    self.throttle.note_full(shard, handler_of(&open.call.ask), open.sent_at, now);
                } else if let (Reply::EntityFull, Ask::Invoke(call)) = (&reply, &open.call.ask) {
                    self.full_entities.note_full(call, open.sent_at, now);
                }
                let next = open.judge_reply(reply);
                self.proceed(now, link, number, next);
            }
        }
    }

    /// A proof holds whichever keeper brings it.
    fn handle_bundle(&mut self, now: Moment, link: NodeId, bundle: &Bundle) {
        // The proof of another history may be sound, but says nothing of this one.
        if bundle.proof.electorate.history != self.view().history {
            return;
        }
        let (shard, is_valid) = (bundle.proof.place.shard, bundle.is_valid());
        if !is_valid {
            self.unawaited.push((link, Ask::Distrust(shard)));
        } else if !self.routes.is_current(bundle.proof.place) {
            return;
        }
        self.prefetch_calls_of(bundle);
        for (nth, (numbers, encoded)) in bundle.items().enumerate() {
            let source = Source { bundle, nth };
            match if is_valid { ClientStatement::decode(encoded) } else { None } {
                Some(ClientStatement::Receipt(receipt)) if receipt.stream.to == shard => {
                    numbers.for_each(|number| self.handle_receipt(number, &receipt, source));
                }
                Some(ClientStatement::Receipt(_)) | None => {
                    numbers.for_each(|number| self.handle_failed_proof(now, number));
                }
                Some(statement) => self.hand_out(now, link, numbers, source, statement),
            }
        }
    }

    /// A call has left the cache by the time of its reply.
    fn prefetch_calls_of(&self, bundle: &Bundle) {
        let numbers = bundle.items().flat_map(|(numbers, _)| numbers);
        let calls: SmallVec<[&Open<T>; 64]> =
            numbers.filter_map(|it| self.open.get(&it).map(Box::as_ref)).collect();
        calls.iter().for_each(|open| prefetch(*open));
        for open in calls {
            if let Ask::Invoke(request) = &open.call.ask {
                request.prefetch();
            }
        }
    }

    #[inline]
    fn hand_out(
        &mut self,
        now: Moment,
        link: NodeId,
        mut numbers: impl Iterator<Item = u64>,
        source: Source,
        statement: ClientStatement,
    ) {
        let Some(first) = numbers.next() else { return };
        numbers
            .for_each(|other| self.handle_statement(now, link, other, source, statement.clone()));
        self.handle_statement(now, link, first, source, statement);
    }

    /// Two replicas of its source's shard vouch for the statement.
    fn handle_statement(
        &mut self,
        now: Moment,
        link: NodeId,
        number: u64,
        source: Source,
        statement: ClientStatement,
    ) {
        let shard = source.bundle.proof.place.shard;
        let Some(open) = self.open.get_mut(&number) else { return };
        self.progress.note_reply(open, now);
        let next = match open.destination {
            Destination::Leader(ours) if ours == shard => {
                if let ClientStatement::Concluded(_) | ClientStatement::Reading(_) = statement {
                    self.throttle.note_ended(shard, handler_of(&open.call.ask));
                    if let Ask::Invoke(call) = &open.call.ask {
                        self.full_entities.note_ended(call);
                    }
                }
                let next = open.judge_idle_repeat(link, &statement);
                next.unwrap_or_else(|| open.judge_statement(now, statement, source))
            }
            Destination::Leader(ours) if self.routes.may_be_halves(shard, ours) => {
                return self.await_split(now, link, number);
            }
            _ => open.distrust(),
        };
        self.proceed(now, link, number, next);
    }

    fn handle_receipt(&mut self, number: u64, receipt: &Receipt, source: Source) {
        if let Some(answer) =
            self.open.get_mut(&number).and_then(|it| it.judge_receipt(receipt, source))
        {
            self.finish(number, Ok(answer));
        }
    }

    fn handle_failed_proof(&mut self, now: Moment, number: u64) {
        if let Some(open) = self.open.get_mut(&number) {
            open.obstacle = FAILED_PROOF.into();
            self.retry_later(now, number);
        }
    }

    /// The keeper is handing the entity over, or by its own view has asked the other half of a split.
    fn await_split(&mut self, now: Moment, link: NodeId, number: u64) {
        self.subscribe(now, link);
        let open = self.open.get_mut(&number).expect("only open calls are answered");
        let next = open.judge_reply(Reply::Moving);
        self.proceed(now, link, number, next);
    }

    #[inline]
    fn proceed(&mut self, now: Moment, link: NodeId, number: u64, next: Next) {
        match next {
            Next::Finish(result) => self.finish(number, result),
            Next::Wait => {}
            Next::WaitLess => self.set_wake(number, Moment::NEVER),
            Next::Retry => self.retry_later(now, number),
            Next::Distrust => {
                if let Destination::Leader(shard) = self.open[&number].destination {
                    self.unawaited.push((link, Ask::Distrust(shard)));
                }
                self.retry_later(now, number);
            }
        }
    }

    /// Returns whether the view matches its seal.
    pub(crate) fn adopt(&mut self, now: Moment, view: &Arc<View>, seal: Seal) -> bool {
        let shards = self.view().slots.count();
        let is_intact = self.routes.adopt(view, seal);
        if self.view().slots.count() != shards {
            self.follow_split(now);
        }
        is_intact
    }

    fn follow_split(&mut self, now: Moment) {
        let mut moved = BTreeSet::new();
        for (number, open) in &mut self.open {
            let destination = open.destination_in(self.routes.view());
            if std::mem::replace(&mut open.destination, destination) != destination {
                moved.insert(*number);
            }
        }
        moved.into_iter().for_each(|number| self.send(now, number));
    }

    /// Two keepers may each name the other for a moment, so only a call's first tries follow a
    /// hint without a pause.
    fn redirect(&mut self, now: Moment, number: u64, hint: Leadership, from: NodeId) {
        if self.open[&number].tries <= 3 {
            self.follow(now, hint, from);
        } else {
            self.routes.learn(hint, from);
        }
    }

    fn follow(&mut self, now: Moment, leadership: Leadership, from: NodeId) {
        let Leadership { shard, leader, .. } = leadership;
        let was_known = self.routes.leader(shard).is_some();
        let is_news = self.routes.learn(leadership, from);
        // A leader that says so again may have turned calls away while it was getting ready.
        let is_reminder = from == leader && self.routes.leader(shard) == Some(leader);
        if !is_news && !is_reminder {
            return;
        }
        // A call that was sent to this keeper as a guess needs no second send. One that was sent
        // to it in an earlier term does.
        self.resend(now, |open, _| {
            let is_there = open.sent_on.is_some_and(|link| link == leader);
            open.destination == Destination::Leader(shard) && (!is_there || is_news && was_known)
        });
    }

    fn subscribe(&mut self, now: Moment, link: NodeId) {
        if self.subscribed.get(&link).is_none_or(|last| now - *last >= SUBSCRIBE_INTERVAL) {
            self.subscribed.insert(link, now);
            self.unawaited.push((link, Ask::Subscribe));
        }
    }

    /// Sends the chosen calls again, in the order in which they were made.
    fn resend(&mut self, now: Moment, chosen: impl Fn(&Open<T>, &Routes) -> bool) {
        let calls = self.open.iter().filter(|(_, open)| chosen(open, &self.routes));
        let mut numbers: Vec<u64> = calls.map(|(number, _)| *number).collect();
        numbers.sort_unstable();
        for number in numbers {
            self.send(now, number);
        }
    }

    fn send(&mut self, now: Moment, number: u64) {
        let open = self.open.get_mut(&number).expect("only open calls are sent");
        let link = self.routes.pick(open.destination, open.tries);
        let wake = match (link, open.destination) {
            (Some(link), _) if open.may_send() => {
                self.sends.push((link, number));
                now + open.note_send(now, link)
            }
            (Some(_), _) => Moment::NEVER,
            (None, Destination::Keeper(link)) if !open.insists && self.routes.has_failed(link) => {
                let keeper = self.routes.view().name_of(link);
                let unreachable = Error::Unavailable(format!("{keeper} is unreachable"));
                return self.finish(number, Err(unreachable));
            }
            // It is sent when a link comes up.
            (None, _) => {
                open.sent_on = None;
                let unreachable = "no keeper that could answer is reachable";
                open.obstacle = self.refusal.clone().map_or(unreachable.into(), Into::into);
                // Its keepers may have new addresses, of which no keeper tells a client unasked.
                let others = self.routes.links().filter(|link| self.routes.is_up(*link));
                others.collect::<Vec<_>>().into_iter().for_each(|link| self.subscribe(now, link));
                now + SILENCE
            }
        };
        self.set_wake(number, wake);
    }

    fn retry_later(&mut self, now: Moment, number: u64) {
        let open = self.open.get_mut(&number).expect("only open calls are retried");
        open.sent_on = None;
        let wake = now + open.pause();
        self.set_wake(number, wake);
    }

    fn set_wake(&mut self, number: u64, wake: Moment) {
        let open = self.open.get_mut(&number).expect("only open calls wake");
        let on_grid = Moment(wake.0 - wake.0 % WAKE_GRID_US);
        let wake = if wake < open.deadline { on_grid } else { open.deadline };
        open.wake.replace(wake).inspect(|earlier| self.wakes.clear(*earlier));
        self.wakes.set(wake, number);
    }

    fn finish(&mut self, number: u64, result: Result<Answer, Error>) {
        let open = self.open.remove(&number).expect("a call finishes once");
        self.open_bytes = self.open_bytes.saturating_sub(large_bytes(&open.call.ask));
        open.wake.inspect(|wake| self.wakes.clear(*wake));
        let result = match open.evidence {
            Some(evidence) => evidence.vouch(open.call.ask, result),
            None => result,
        };
        self.finished.push_back((open.tag, result));
    }
}

fn large_bytes(ask: &Ask) -> usize {
    match ask {
        Ask::Invoke(request) if request.body_bytes() > LARGE_BYTES => request.body_bytes(),
        _ => 0,
    }
}

fn handler_of(ask: &Ask) -> throttle::Handler {
    if let Ask::Invoke(request) = ask { Some(request.kind()) } else { None }
}
