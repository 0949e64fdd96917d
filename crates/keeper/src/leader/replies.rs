//! Answers clients. A committed invocation's reply waits for its undelayed sends.

use std::time::Duration;

use smallvec::SmallVec;
use twinrun_proto::client::{Reply, Sends};
use twinrun_proto::disk::Damaged;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::proof::{Concluded, End, Proven, Reading};
use twinrun_proto::{Entity, InvocationId, Moment, ShardId};

use super::courier::Courier;
use crate::lane::{Asker, Context};
use crate::machine::Tables;
use crate::machine::rows::SendKey;
use crate::{Map, tighten};

/// After this long, callers are told that the invocation is committed and a send is pending.
const PATIENCE: Duration = Duration::from_millis(100);
/// After this long, a reply is dropped. A caller that still waits asks again.
const FORGET_AFTER: Duration = Duration::from_secs(5);

pub type Askers = SmallVec<[Asker; 1]>;

struct Waiting {
    outcome: Proven<Concluded>,
    askers: Askers,
    /// How many of the askers have been told that a send is pending.
    told: usize,
    sends_left: usize,
    has_bounced: bool,
    since: Moment,
    entity: Option<Entity>,
}

#[derive(Default)]
pub struct Replies {
    waiting: Map<InvocationId, Box<Waiting>>,
    sweep_at: Moment,
}

impl Replies {
    /// `entity` is given for an invocation that has just ended, and not for a repeat.
    pub fn conclude(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        courier: &mut Courier,
        outcome: Proven<Concluded>,
        (askers, entity): (Askers, Option<Entity>),
    ) -> Result<(), Damaged> {
        let (id, shard) = (outcome.statement.id, outcome.proof.place.shard);
        if let Some(waiting) = self.waiting.get_mut(&id) {
            waiting.askers.extend(askers);
            return Ok(());
        }
        let (mut sends_left, mut has_bounced) = (0, false);
        for send in sends_of(&outcome.statement) {
            if courier.await_receipt(send, id) {
                sends_left += 1;
            } else {
                has_bounced |=
                    tables.get(&InvocationId::of_send(shard, send.to, send.position))?.is_some();
            }
        }
        let since = cx.now.moment;
        let waiting = Waiting { outcome, askers, told: 0, sends_left, has_bounced, since, entity };
        if sends_left == 0 {
            waiting.finish(cx);
        } else {
            self.waiting.insert(id, Box::new(waiting));
        }
        Ok(())
    }

    pub fn note_send_ended(&mut self, cx: &mut Context, id: InvocationId, bounced: bool) {
        let Some(waiting) = self.waiting.get_mut(&id) else { return };
        waiting.sends_left -= 1;
        waiting.has_bounced |= bounced;
        if waiting.sends_left == 0 {
            self.waiting.remove(&id).expect("it was just there").finish(cx);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        let now = cx.now.moment;
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + PATIENCE / 2;
        tighten(&mut self.waiting);
        self.waiting.retain(|_, waiting| {
            if now - waiting.since > PATIENCE {
                for asker in &waiting.askers[waiting.told..] {
                    answer(
                        cx,
                        *asker,
                        waiting.outcome.clone(),
                        Sends::Pending,
                        waiting.entity.as_ref(),
                    );
                }
                waiting.told = waiting.askers.len();
            }
            now - waiting.since < FORGET_AFTER
        });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl Waiting {
    fn finish(mut self, cx: &mut Context) {
        let sends = if self.has_bounced { Sends::Bounced } else { Sends::Committed };
        let Some(last) = self.askers.pop() else { return };
        for asker in self.askers {
            answer(cx, asker, self.outcome.clone(), sends, self.entity.as_ref());
        }
        answer(cx, last, self.outcome, sends, self.entity.as_ref());
    }
}

fn sends_of(concluded: &Concluded) -> impl Iterator<Item = SendKey> {
    let sends: &[(ShardId, u64)] = match &concluded.conclusion.end {
        End::Committed { sends, .. } => sends,
        _ => &[],
    };
    sends.iter().map(|&(to, position)| SendKey { to, position })
}

fn answer(
    cx: &mut Context,
    asker: Asker,
    mut outcome: Proven<Concluded>,
    sends: Sends,
    entity: Option<&Entity>,
) {
    damage(cx, &mut outcome.statement, entity);
    cx.reply(asker, Reply::Concluded { outcome, sends });
}

/// Offers a chance to an injected fault.
fn damage(cx: &Context, reply: &mut Concluded, entity: Option<&Entity>) {
    if let Some(hit) = cx.config.faults.chance(FaultKind::FlipReply, entity) {
        match &mut reply.conclusion.end {
            End::Committed { result, .. } => *result = hit.corrupt(result),
            _ => reply.conclusion.attempts ^= 1,
        }
    }
}

pub fn answer_read(cx: &mut Context, asker: Asker, mut reading: Proven<Reading>) {
    if let Some(record) = &mut reading.statement.record
        && let Some(hit) =
            cx.config.faults.chance(FaultKind::FlipReply, Some(&reading.statement.entity))
    {
        record.value = hit.corrupt(&record.value);
    }
    cx.reply(asker, Reply::Read(reading));
}
