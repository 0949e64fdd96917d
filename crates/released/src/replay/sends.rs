//! The sending shard's side of a send: its position, its parcel, its timer and its receipt.

use crate::outcome::Outgoing;
use crate::proof::{Conclusion, End, Proven, Receipt};
use crate::request::{Bounce, Origin, Purpose, Request};
use crate::{Entity, Name, ShardId, Timestamp, codec};
use bytes::Bytes;
use twinrun_proto::disk::Damaged;

use super::inbox::Unused;
use super::turns::refusal;
use super::{Applying, Halt, ensure};
use crate::rows::{NextPositionKey, Parcel, SendKey, Timer, TimerKey};

impl Applying<'_> {
    /// Commits a handler's send. Returns its key, unless it is delayed.
    pub(super) fn send(
        &mut self,
        from: &Entity,
        mut send: Outgoing,
        at: Timestamp,
    ) -> Result<Option<SendKey>, Damaged> {
        if let Some(delay) = send.delay.take() {
            let key = TimerKey { due: (at + delay).0, set: (self.index, self.timers_set) };
            self.timers_set += 1;
            self.tables.insert(&key, &Timer { key, from: from.clone(), send });
            return Ok(None);
        }
        let Outgoing { to, handler, body, bounce, .. } = send;
        let purpose = if bounce.is_some() { Purpose::Bouncing } else { Purpose::Plain };
        self.post(from, to, (handler, body), purpose, bounce).map(Some)
    }

    pub(super) fn fire(&mut self, key: TimerKey) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&key)?;
        if let Some(Timer { from, send, .. }) = slot.row.take() {
            self.tables.save(&slot);
            self.send(&from, send, self.at)?;
        }
        Ok(())
    }

    /// Invokes one of an entity's own handlers, exactly once.
    pub(super) fn post_to_self(
        &mut self,
        entity: &Entity,
        call: (Name, Bytes),
        purpose: Purpose,
    ) -> Result<SendKey, Damaged> {
        self.post(entity, entity.clone(), call, purpose, None)
    }

    fn post(
        &mut self,
        from: &Entity,
        to: Entity,
        (handler, body): (Name, Bytes),
        purpose: Purpose,
        bounce: Option<Name>,
    ) -> Result<SendKey, Damaged> {
        let shard = crate::names::shard_of(&to, self.shards);
        let mut next = self.tables.open(&NextPositionKey(shard))?;
        let position = next.row.unwrap_or(0);
        next.row = Some(position + 1);
        self.tables.save(&next);

        let key = SendKey { to: shard, position };
        let origin = Origin::Send { from: self.shard, to: shard, position, purpose };
        let request = Request::new(to, origin, handler, body);
        let parcel = Parcel { from: from.clone(), request, bounce, parked: None };
        self.tables.insert(&key, &parcel);
        self.say(&parcel.request.subject);
        Ok(key)
    }

    pub(super) fn reoffer(&mut self, key: SendKey) -> Result<(), Damaged> {
        if let Some(parcel) = self.tables.get(&key)? {
            self.say(&parcel.request.subject);
        }
        Ok(())
    }

    pub(super) fn reacknowledge(&mut self, from: ShardId, position: u64) -> Result<(), Halt> {
        ensure(Unused::find(&mut self.tables, from, position)?.is_none())?;
        let ended = self.tables.get(&crate::names::id_of_send(from, self.shard, position))?;
        let declined = ended.and_then(|conclusion| refusal(&conclusion.end));
        self.say(&Receipt { from, position, declined });
        Ok(())
    }

    pub(super) fn delivered(&mut self, to: ShardId, receipt: Proven<Receipt>) -> Result<(), Halt> {
        ensure(receipt.is_valid(to) && receipt.statement.from == self.shard)?;
        let Receipt { position, declined, .. } = receipt.statement;
        let key = SendKey { to, position };
        let Some(reason) = declined else { return Ok(self.tables.remove(&key)?) };
        match self.tables.get(&key)? {
            Some(Parcel { from, request, bounce: Some(bounce), .. }) => {
                self.tables.remove(&key)?;
                self.bounce(&from, request, bounce, reason)?;
            }
            _ => self.park(key, reason)?,
        }
        Ok(())
    }

    fn bounce(
        &mut self,
        from: &Entity,
        declined: Request,
        bounce: Name,
        reason: String,
    ) -> Result<(), Damaged> {
        // Kept so that a repeat of the sender's invocation can say that its send bounced.
        let mut mark = self.tables.open(&declined.subject.id())?;
        let (request, end) = (declined.subject.seal, End::Declined { reason: reason.clone() });
        mark.row.get_or_insert(Conclusion { request, attempts: 1, end, orphans: Vec::new() });
        self.tables.save(&mark);

        let Request { subject, handler, body, .. } = declined;
        let input = codec::encode(&Bounce { to: subject.entity, handler, body, reason });
        self.post_to_self(from, (bounce, input), Purpose::Bounce).map(drop)
    }

    pub(super) fn park(&mut self, key: SendKey, reason: String) -> Result<(), Damaged> {
        let mut slot = self.tables.open(&key)?;
        if let Some(parcel) = &mut slot.row {
            let since = parcel.parked.take().map_or(self.at, |(_, since)| since);
            parcel.parked = Some((reason, since));
        }
        self.tables.save(&slot);
        Ok(())
    }
}
