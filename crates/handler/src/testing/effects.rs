//! The kit's effects: performed once, and in doubt until an answer or the test settles them.

use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::effect::{
    Effect, EffectKey, LOOK_UP, LookupBody, LookupResult, News, Notice, Ruling,
};
use twinrun_proto::request::{Purpose, Subject};
use twinrun_proto::tape::Observed;
use twinrun_proto::{Entity, Name, Timestamp, codec};

use super::invoke::SHARD;
use super::{Due, TestKit};

/// The least pause before an effect is sent again. It lets a test's clock move on.
const RESEND_PAUSE: Duration = Duration::from_millis(100);

/// An effect that has no conclusive answer, or whose answer contradicts its settlement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EffectInDoubt {
    pub key: EffectKey,
    pub entity: Entity,
    pub service: String,
    pub conflict: bool,
}

pub(super) struct Tracked {
    pub effect: Effect,
    entity: Entity,
    /// The answer that its inline call got in time.
    answer: Option<Bytes>,
    /// When its handler asked for it.
    issued: Timestamp,
    standing: EffectState,
    lookups: u32,
    /// When the next lookup is due. Any other on the agenda is out of date.
    lookup_due: Option<Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum EffectState {
    Open,
    /// Its service has asked for it to be sent later.
    Waiting,
    Resolved,
    Settled {
        performed: bool,
    },
    Conflict,
}

impl TestKit {
    pub fn effects_in_doubt(&self) -> Vec<EffectInDoubt> {
        let in_doubt = |(key, tracked): (&EffectKey, &Tracked)| {
            let conflict = tracked.standing == EffectState::Conflict;
            let (entity, service) = (tracked.entity.clone(), tracked.effect.service.to_string());
            let listed = conflict || tracked.standing == EffectState::Open;
            listed.then_some(EffectInDoubt { key: *key, entity, service, conflict })
        };
        self.effects.iter().filter_map(in_doubt).collect()
    }

    /// Settles an effect in doubt as an operator would, which invokes its outcome handler.
    pub fn settle(&mut self, key: EffectKey, performed: bool) {
        let tracked = self.tracked(key);
        assert!(tracked.standing == EffectState::Open, "the effect is not open");
        tracked.standing = EffectState::Settled { performed };
        self.tell_outcome(key, News::Settled { performed });
        self.run_until(self.now());
    }

    pub(super) fn track(&mut self, subject: &Subject, effect: Effect) -> EffectKey {
        let key = EffectKey::new(SHARD, subject.id(), effect.ordinal);
        let entity = subject.entity.clone();
        let (issued, standing) = (self.now(), EffectState::Open);
        self.effects.insert(
            key,
            Tracked {
                effect,
                entity,
                answer: None,
                issued,
                standing,
                lookups: 0,
                lookup_due: None,
            },
        );
        key
    }

    pub(super) fn perform(&mut self, key: EffectKey) {
        let standing = &mut self.tracked(key).standing;
        if !matches!(standing, EffectState::Open | EffectState::Waiting) {
            return;
        }
        *standing = EffectState::Open;
        self.plan_lookup(key, self.effects[&key].effect.timeout);
        let Effect { service, request, .. } = &self.effects[&key].effect;
        if let Some((delay, answer)) = self.fakes.call(service, request) {
            self.schedule(self.now() + delay, Due::Answer(key, answer));
        }
    }

    /// Performs an effect, and waits for its answer or its timeout.
    pub(super) fn perform_inline(&mut self, key: EffectKey) -> Observed {
        let Effect { service, request, timeout, .. } = self.effects[&key].effect.clone();
        match self.fakes.call(&service, &request) {
            Some((delay, answer)) if delay <= timeout => {
                self.crew.clock = self.now() + delay;
                self.tracked(key).answer = Some(answer.clone());
                return Observed::Attempt { answer, is_sole: true };
            }
            Some((delay, late)) => self.schedule(self.now() + delay, Due::Answer(key, late)),
            None => {}
        }
        self.crew.clock = self.now() + timeout;
        self.plan_lookup(key, Duration::ZERO);
        Observed::NoAnswer(format!("no answer within {timeout:?}"))
    }

    /// What follows an inline effect's answer that decided nothing. `None` withdraws the invocation,
    /// which `may_withdraw` allows if it has had no other effect.
    pub(super) fn keep_waiting(
        &mut self,
        key: EffectKey,
        ruling: Ruling,
        may_withdraw: bool,
    ) -> Option<Observed> {
        let Ruling::TryLater(pause) = ruling else {
            self.plan_lookup(key, Duration::ZERO);
            return self.tracked(key).answer.clone().map(Observed::Inconclusive);
        };
        self.crew.clock = self.now() + pause.max(RESEND_PAUSE);
        let (now, tracked) = (self.now(), self.tracked(key));
        tracked.answer = None;
        if now - tracked.issued <= tracked.effect.timeout {
            return Some(self.perform_inline(key));
        }
        assert!(may_withdraw, "the invocation would hold its entity until {key} can be sent");
        self.effects.remove(&key);
        None
    }

    /// Settles an effect on a handler's word, which is never refused.
    pub(super) fn settle_from_handler(&mut self, entity: &Entity, key: EffectKey, performed: bool) {
        let Some(tracked) = self.effects.get_mut(&key).filter(|it| it.entity == *entity) else {
            return;
        };
        match tracked.standing {
            EffectState::Open | EffectState::Waiting => {
                tracked.standing = EffectState::Settled { performed };
                self.tell_outcome(key, News::Settled { performed });
            }
            EffectState::Settled { performed: earlier } if earlier != performed => {
                tracked.standing = EffectState::Conflict;
            }
            _ => {}
        }
    }

    pub(super) fn hear(&mut self, key: EffectKey, answer: Bytes) {
        match self.tracked(key).standing {
            EffectState::Open => self.tell_outcome(key, News::Answered(answer)),
            EffectState::Settled { performed } => {
                self.tell_outcome(key, News::AnsweredAfterSettlement { answer, performed });
            }
            EffectState::Waiting | EffectState::Resolved | EffectState::Conflict => {}
        }
    }

    /// Invokes the repair handler of an inline effect whose invocation did not commit.
    pub(super) fn orphan(&mut self, key: EffectKey) {
        let Tracked { effect, answer, .. } = &self.effects[&key];
        let handler = effect.on_orphan.clone().expect("an inline effect has a repair handler");
        let news = answer.clone().map_or(News::Unknown, News::Answered);
        self.tell(key, handler, news, Purpose::Repair(key));
    }

    pub(super) fn resolve(&mut self, key: EffectKey) {
        let standing = &mut self.tracked(key).standing;
        if *standing == EffectState::Open {
            *standing = EffectState::Resolved;
        }
    }

    pub(super) fn rule(&mut self, key: EffectKey, ruling: Ruling) {
        let standing = &mut self.tracked(key).standing;
        match (*standing, ruling) {
            (EffectState::Open, Ruling::TryLater(pause)) => {
                *standing = EffectState::Waiting;
                self.schedule(self.now() + pause.max(RESEND_PAUSE), Due::Perform(key));
            }
            (EffectState::Open, _) => self.plan_lookup(key, Duration::ZERO),
            (EffectState::Settled { performed: false }, Ruling::Performed)
            | (EffectState::Settled { performed: true }, Ruling::Refused | Ruling::TryLater(_)) => {
                *standing = EffectState::Conflict;
            }
            _ => {}
        }
    }

    /// The effect is unknown after `wait`, unless an answer decides it first.
    fn plan_lookup(&mut self, key: EffectKey, wait: Duration) {
        let due = self.now() + wait + LOOK_UP.pause(self.tracked(key).lookups);
        self.tracked(key).lookup_due = Some(due);
        self.schedule(due, Due::LookUp(key));
    }

    pub(super) fn look_up(&mut self, key: EffectKey, due: Timestamp) {
        if let Some(Tracked { effect, entity, standing: EffectState::Open, lookup_due, .. }) =
            self.effects.get_mut(&key)
            && lookup_due.take_if(|it| *it == due).is_some()
        {
            let (to, handler, body) =
                (entity.clone(), effect.on_outcome.clone(), LookupBody::encode(effect));
            let request = self.send(to, handler, body, Purpose::Lookup(key));
            self.deliver(request);
        }
    }

    pub(super) fn looked_up(&mut self, key: EffectKey, result: Option<LookupResult>) {
        let Some(LookupResult { performed, .. }) = result else { return };
        self.tracked(key).lookups += 1;
        let entity = self.effects[&key].entity.clone();
        match performed {
            Some(performed) => self.settle_from_handler(&entity, key, performed),
            None => self.plan_lookup(key, Duration::ZERO),
        }
    }

    fn tell_outcome(&mut self, key: EffectKey, news: News) {
        let handler = self.effects[&key].effect.on_outcome.clone();
        self.tell(key, handler, news, Purpose::Outcome(key));
    }

    /// Delivers at once, as an orphaned effect holds its entity until it is repaired.
    fn tell(&mut self, key: EffectKey, handler: Name, news: News, purpose: Purpose) {
        let Tracked { effect, entity, .. } = &self.effects[&key];
        let body = codec::encode(&Notice { memo: effect.memo.clone(), news });
        let request = self.send(entity.clone(), handler, body, purpose);
        self.deliver(request);
    }

    fn tracked(&mut self, key: EffectKey) -> &mut Tracked {
        self.effects.get_mut(&key).expect("the key names an effect of this kit")
    }
}
