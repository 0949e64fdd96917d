//! The kit's stand-in for a shard: attempts, commits, sends and bounces.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use twinrun_proto::effect::{EffectKey, Findings, LookupResult, Ruling};
use twinrun_proto::limits::{ATTEMPT_TIME, RESUME_TIME, RETRIES};
use twinrun_proto::outcome::{Commit, Ending, Outgoing, Refusal};
use twinrun_proto::request::{Bounce, Origin, Purpose, Request, Subject};
use twinrun_proto::stream::Epoch;
use twinrun_proto::tape::{Event, Tape};
use twinrun_proto::timer::TimerId;
use twinrun_proto::worker::Step;
use twinrun_proto::{Entity, Name, ShardId, codec};

use super::crew::Attempted;
use super::{Due, Parked, Rejection, TestKit, parse};
use crate::runtime::JsonText;

pub(super) const SHARD: ShardId = ShardId(0);

/// The wait before an invocation that could not go on after an inline effect is resumed again.
const RESUME_PAUSE: Duration = Duration::from_millis(250);

/// How an invocation ended well.
enum Done {
    Committed(Bytes),
    Ruled(Ruling),
    LookedUp(Option<LookupResult>),
}

impl TestKit {
    /// Runs a client's request, and gives its result.
    pub(super) fn run(&mut self, request: &Request) -> Result<Bytes, Rejection> {
        match self.conclude(request, &mut Vec::new())? {
            Done::Committed(result) => Ok(result),
            Done::Ruled(_) | Done::LookedUp(_) => {
                unreachable!("clients cannot invoke outcome handlers")
            }
        }
    }

    /// Runs a send, a bounce, an outcome or a repair.
    pub(super) fn deliver(&mut self, request: Request) {
        let Origin::Send { position, purpose, .. } = request.subject.origin else {
            unreachable!("only sends are on the agenda");
        };
        let to = request.subject.entity.clone();
        let mut inline = Vec::new();
        let ended = match (self.conclude(&request, &mut inline), purpose) {
            (Err(Rejection::Failed(message)), Purpose::Bouncing) if inline.is_empty() => {
                Err(Rejection::Declined(format!("handler_failed: {message}")))
            }
            (ended, _) => ended,
        };
        match (ended, purpose) {
            (Ok(Done::Committed(_)), Purpose::Outcome(key)) => self.resolve(key),
            (Ok(Done::Ruled(ruling)), Purpose::Outcome(key)) => self.rule(key, ruling),
            (Ok(Done::LookedUp(result)), Purpose::Lookup(key)) => self.looked_up(key, result),
            (Ok(_), _) => self.direct_sends.note_committed(position),
            (Err(Rejection::Declined(reason)), Purpose::Bouncing) => {
                let (sender, handler) = self.bounces.remove(&position).expect("it named one");
                let bounce = Bounce { to, handler: request.handler, body: request.body, reason };
                self.direct_sends.note_bounced(position, &bounce);
                let bounce = self.send(sender, handler, codec::encode(&bounce), Purpose::Bounce);
                self.schedule(self.now(), Due::Send(bounce));
            }
            (Err(why), _) => {
                let (handler, request) =
                    (request.handler.to_string(), inline.is_empty().then_some(request));
                self.parked.push(Parked { to, handler, why, request });
            }
        }
    }

    /// A request at the next position.
    pub(super) fn send(
        &mut self,
        to: Entity,
        handler: Name,
        body: Bytes,
        purpose: Purpose,
    ) -> Request {
        let origin = Origin::Send {
            from: SHARD,
            to: SHARD,
            epoch: Epoch(1),
            position: self.next_serial(),
            purpose,
        };
        Request::new(to, origin, handler, body)
    }

    /// Adds each inline effect that it performs to `inline`.
    fn conclude(
        &mut self,
        request: &Request,
        inline: &mut Vec<EffectKey>,
    ) -> Result<Done, Rejection> {
        let ending = match self.attempt_until_agreed(request, inline) {
            Ok(Ending::Joint(joint)) => Ok(self.commit_callees(*joint)),
            other => other,
        };
        let rejection = match ending {
            Ok(Ending::Commit(commit)) => {
                return Ok(Done::Committed(self.commit(&request.subject, commit, inline)));
            }
            Ok(Ending::Answer { result }) => return Ok(Done::Committed(result)),
            Ok(Ending::Rule(ruling)) => return Ok(Done::Ruled(ruling)),
            Ok(Ending::LookedUp(result)) => return Ok(Done::LookedUp(result)),
            Ok(Ending::Decline { reason }) => Rejection::Declined(reason),
            Ok(Ending::Refuse { why: Refusal::Deleted, .. }) => Rejection::Deleted,
            Ok(Ending::Refuse { message, .. }) => Rejection::Refused(message),
            Ok(Ending::Retry { message } | Ending::LaterSchema { message }) => {
                Rejection::Unavailable(message)
            }
            Ok(Ending::Fail { message }) => Rejection::Failed(message),
            Ok(other) => unreachable!("{other:?} ends only an attempt"),
            Err(rejection) => rejection,
        };
        inline.iter().for_each(|key| self.orphan(*key));
        Err(rejection)
    }

    fn attempt_until_agreed(
        &mut self,
        request: &Request,
        inline: &mut Vec<EffectKey>,
    ) -> Result<Ending, Rejection> {
        let (mut logged, mut lent): (Option<Tape>, Option<Tape>) = (None, None);
        let mut retries = 0..RETRIES;
        loop {
            let (now, seed) = (self.now(), self.rng.random());
            let fresh = Tape { began: now, turn: now, seed, prelude: None, events: Vec::new() };
            let tape = logged.clone().or(lent.take()).unwrap_or(fresh);
            let step = Step { request: request.clone(), tape, resumed: logged.is_some() };
            let record = self.records.get(&request.subject.entity);
            match self.crew.attempt(step, record, &self.shared, &mut self.fakes) {
                Attempted::Agreed(Ending::Suspend { effect, call, asked, mut tape, ruling }, _) => {
                    let observed = match (ruling, inline.last()) {
                        (Some(ruling), Some(&key)) => {
                            self.keep_waiting(key, ruling, inline.len() == 1)
                        }
                        _ => {
                            let key = self.track(&request.subject, *effect);
                            inline.push(key);
                            Some(self.perform_inline(key))
                        }
                    };
                    let Some(observed) = observed else {
                        inline.clear();
                        return Err(Rejection::Unavailable("an effect could not be sent".into()));
                    };
                    tape.events.push(Event::new(call, asked, self.now(), observed));
                    logged = Some(*tape);
                }
                Attempted::Agreed(
                    Ending::Retry { .. } | Ending::LaterSchema { .. } | Ending::Refuse { .. },
                    _,
                ) if logged.is_some() => {
                    if logged
                        .as_ref()
                        .is_some_and(|it| self.now() - it.latest_reading() > RESUME_TIME)
                    {
                        let why = format!(
                            "it could not go on for {} s after its inline effect",
                            RESUME_TIME.as_secs()
                        );
                        return Err(Rejection::Failed(why));
                    }
                    self.crew.clock = self.now() + RESUME_PAUSE;
                }
                Attempted::Agreed(Ending::AwaitsShared { kind }, _) => self.share_type(kind),
                Attempted::Borrows(wanted, tape) => lent = Some(self.lend(wanted, tape)?),
                Attempted::Agreed(ending, entries) => {
                    if let Ending::Commit(commit) = &ending {
                        self.keep_entries(&request.subject.entity, &commit.record, &entries);
                    }
                    return Ok(ending);
                }
                Attempted::Diverged => {
                    self.divergences += 1;
                    retries.next().ok_or(Rejection::Diverged)?;
                }
                Attempted::TimedOut => {
                    return Err(Rejection::Failed(format!("it ran for over {ATTEMPT_TIME:?}")));
                }
            }
        }
    }

    fn cancel_timer(&mut self, entity: &Entity, timer: TimerId) {
        let is_it = |Request { subject, .. }: &Request| {
            subject.entity == *entity && subject.purpose() == Some(Purpose::Timer(timer))
        };
        self.agenda.retain(|_, due| !matches!(due, Due::Send(request) if is_it(request)));
        self.parked.retain(|parked| !parked.request.as_ref().is_some_and(is_it));
    }

    pub(super) fn commit(
        &mut self,
        subject: &Subject,
        commit: Commit,
        inline: &[EffectKey],
    ) -> Bytes {
        let Commit { record, events, result, sends, effects, findings, handler } = commit;
        let (entity, at) = (&subject.entity, record.at);
        self.put_record(entity.clone(), record);
        if handler == twinrun_proto::deletion::HANDLER {
            self.events.remove(entity);
        }
        if !events.is_empty() {
            let events: Vec<JsonText> = serde_json::from_slice(&events).expect("events are JSON");
            let kept = self.events.entry(entity.clone()).or_default();
            kept.values.extend(events.iter().map(|it| parse(it.as_str().as_bytes())));
            kept.texts.extend(events);
        }
        let has_caller = matches!(subject.origin, Origin::Client { .. });
        for (place, send) in sends.into_iter().enumerate() {
            if let Some(timer) = send.cancelled_timer() {
                self.cancel_timer(entity, timer);
                continue;
            }
            let (purpose, bounce) = match send.is_timer_of(entity) {
                true => (Purpose::Timer(TimerId::new(subject.seal, place)), None),
                false => Outgoing::purpose_of(send.bounce.as_deref()),
            };
            let request = self.send(send.to, send.handler, send.body, purpose);
            self.bounces.extend(bounce.map(|name| (self.serial, (entity.clone(), name.into()))));
            if has_caller && send.delay.is_none() {
                self.direct_sends.add(self.serial);
            }
            self.schedule(at + send.delay.unwrap_or_default(), Due::Send(request));
        }
        for effect in effects {
            let key = self.track(subject, effect);
            self.schedule(self.now(), Due::Perform(key));
        }
        for key in inline {
            if findings.performed(self.effects[key].effect.ordinal).is_some() {
                self.resolve(*key);
            }
        }
        if let Some(Purpose::Repair(key)) = subject.purpose()
            && findings.performed(Findings::NOTIFIED).is_some()
        {
            self.resolve(key);
        }
        for (id, performed) in findings.settled {
            self.settle_from_handler(entity, EffectKey { shard: SHARD, id }, performed);
        }
        result
    }
}
