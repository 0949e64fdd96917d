//! Applies one entry's items, each by the module that knows its kind.

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::effect::Salt;
use twinrun_proto::proof::{Reading, Statement};
use twinrun_proto::request::Subject;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, Shape, View};
use twinrun_proto::{Entity, Seal, ShardId, Timestamp};

use super::entry::{Item, Turn, Witnesses};
use super::rows::ViewKey;
use super::sends::Streams;
use super::split::Layout;
use super::tables::Slot;
use super::{Answer, AnyStatement, Note, Tables, WARM_KEYS};
use crate::{directory, history};

pub struct Applying<'a> {
    pub shard: ShardId,
    pub shape: Shape,
    pub salt: Salt,
    /// Of the entry.
    pub version: Version,
    pub index: u64,
    pub at: Timestamp,
    pub tables: &'a mut Tables,
    pub seals: Vec<Seal>,
    /// `None` on a follower.
    pub statements: Option<Vec<AnyStatement>>,
    pub notes: Vec<Note>,
    pub voided: u64,
    pub timers_set: u32,
    pub streams: Streams,
    pub layout: Arc<Layout>,
    /// The rows that this entry has listed for a split.
    pub listed: Vec<(Table, Bytes)>,
    pub history: history::Writer,
    /// Decoded once however many changes the entry holds, as when hundreds of workers join.
    view: Option<Slot<View>>,
}

/// Why an item was not applied.
pub enum Halt {
    /// It failed a check, and changed nothing. Every healthy replica finds the same.
    Void(&'static str),
    Damaged(Damaged),
}

impl From<Damaged> for Halt {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

pub fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Halt> {
    if holds { Ok(()) } else { Err(Halt::Void(otherwise)) }
}

impl<'a> Applying<'a> {
    pub fn new(
        shard: ShardId,
        shape: Shape,
        salt: Salt,
        (index, at): (u64, Timestamp),
        tables: &'a mut Tables,
    ) -> Result<Self, Damaged> {
        let (seals, statements, notes, voided, timers_set, streams, view) = Default::default();
        let history = history::Writer::new(shard);
        Ok(Self {
            layout: tables.layout()?,
            listed: Vec::new(),
            shard,
            shape,
            salt,
            version: Version::default(),
            index,
            at,
            tables,
            history,
            seals,
            statements,
            notes,
            voided,
            timers_set,
            streams,
            view,
        })
    }

    pub fn items(&mut self, items: Vec<Item>) -> Result<(), Damaged> {
        for item in items {
            let result = self.item(item);
            self.tolerate_void(result)?;
        }
        self.finish_streams();
        self.history.finish(self.tables);
        self.finish_splitting()?;
        if let Some(view) =
            self.view.take().inspect(|slot| self.tables.save(slot)).and_then(|slot| slot.row)
        {
            self.declare(AnyStatement::View(Box::new(view)));
        }
        Ok(())
    }

    /// The shard that sends to this entity go to.
    pub fn shard_of(&self, entity: &Entity) -> ShardId {
        self.layout.routes.shard_of(entity)
    }

    pub fn declare(&mut self, statement: AnyStatement) {
        self.seals.push(statement.seal());
        if let Some(all) = &mut self.statements {
            all.push(statement);
        }
    }

    fn turns(&mut self, witnesses: &Witnesses, turns: Vec<Turn>) -> Result<(), Damaged> {
        let mut turns = turns.into_iter();
        while turns.len() > 0 {
            let subjects =
                turns.as_slice().iter().take(WARM_KEYS).map(|turn| &turn.candidate.subject);
            let ids: SmallVec<[_; WARM_KEYS]> = subjects.clone().map(Subject::id).collect();
            let of_clients =
                ids.iter().zip(subjects.clone()).filter(|(_, s)| s.purpose().is_none());
            self.tables.warm(Table::Ids, of_clients.map(|(id, _)| &id.0[..]));
            self.tables
                .warm(Table::State, subjects.map(|subject| subject.entity.as_str().as_bytes()));
            for (id, turn) in ids.into_iter().zip(&mut turns) {
                let result = self.turn(witnesses, id, turn);
                self.tolerate_void(result)?;
            }
        }
        Ok(())
    }

    fn item(&mut self, item: Item) -> Result<(), Halt> {
        match item {
            Item::Turns { witnesses, turns } => self.turns(&witnesses, turns)?,
            Item::Diverged { candidate, crew, evidence } => {
                self.diverged(candidate, crew, &evidence)?
            }
            Item::Fatal { candidate, incidents } => self.fatal(candidate, &incidents)?,
            Item::Expired { witnesses, turn, time } => self.expired(&witnesses, *turn, time)?,
            Item::Read { entity, .. } | Item::Recall { entity, .. }
                if !self.layout.owns(&entity) =>
            {
                return Err(Halt::Void("a question about another shard's entity"));
            }
            Item::Read { entity, nonce } => {
                let record = self.tables.record(&entity)?;
                self.answer(Answer::Reading(Reading { entity, nonce, record }));
            }
            Item::Recall { entity, id, nonce } => self.recall(entity, id, nonce)?,
            Item::Cancel(cancellation) => self.cancel(cancellation)?,
            Item::Unpad { request, padded } => self.unpad(&request, &padded)?,
            Item::Split(step) => self.split_step(step)?,
            Item::Sending(item) => self.sending(item)?,
            Item::Intervene(order) => {
                let answer = match order.open() {
                    Some(order) => self.intervene(order)?,
                    None => AdminAnswer::Refused("the order was damaged on its way".into()),
                };
                self.answer(Answer::Admin(Box::new(answer)));
            }
            Item::Receiving(item) => self.receiving(item)?,
            Item::Fire { timers, time } => {
                let now =
                    time.get().ok_or(Halt::Void("a time that two machines do not bear out"))?;
                ensure(timers.iter().all(|timer| timer.due <= now.0), "a timer that is not due")?;
                timers.into_iter().try_for_each(|timer| self.fire(timer))?;
            }
            Item::Effects { time, steps } => self.effect_steps(time, steps)?,
            Item::Barrier => self.answer(Answer::Admin(Box::new(AdminAnswer::Done))),
            Item::Commits(ask) => {
                let answer = self.commits_of_protocol_4(ask)?;
                self.answer(Answer::Admin(Box::new(answer)));
            }
            Item::Past(ask) => {
                let answer = self.past_commits(ask)?;
                self.answer(Answer::Admin(Box::new(answer)));
            }
            Item::Restored(key) => self.restored(key)?,
            Item::Withhold(key) => {
                let answer = self.withhold(key)?;
                self.answer(Answer::Admin(Box::new(answer)));
            }
            Item::Settle { key, settlement, seal, time } => {
                let answer = self.settle(key, (settlement, seal), time)?;
                self.answer(Answer::Admin(Box::new(answer)));
            }
            Item::Publish(view, seal) => self.publish(*view, seal)?,
            Item::Change(change) => {
                let answer = self.change(&change)?;
                self.answer(Answer::Admin(Box::new(answer)));
            }
        }
        Ok(())
    }

    fn publish(&mut self, leaders: View, seal: Seal) -> Result<(), Halt> {
        ensure(Statement::seal(&leaders) == seal, "a damaged view")?;
        let (history, beginning) = (leaders.history, leaders.beginning);
        // Shards have acted on the newer view. Going back could forget a split, and a shard with it.
        let stored = self.view()?;
        stored.take_if(|stored| stored.version < leaders.version);
        let view = stored.get_or_insert(leaders);
        // A view that the release stored names no history.
        if view.history == Default::default() {
            (view.history, view.beginning) = (history, beginning);
        }
        Ok(())
    }

    fn change(&mut self, change: &Change) -> Result<AdminAnswer, Halt> {
        let at = self.at;
        let view = self.view()?.as_mut().ok_or(Halt::Void("a change before any view"))?;
        let mut changed = view.clone();
        if let Err(why) = directory::apply(&mut changed, change, at) {
            return Ok(AdminAnswer::Refused(why));
        }
        if changed != *view {
            *view = View { version: view.version + 1, ..changed };
        }
        Ok(AdminAnswer::Done)
    }

    fn view(&mut self) -> Result<&mut Option<View>, Damaged> {
        let slot = self.view.take().map_or_else(|| self.tables.open(&ViewKey), Ok)?;
        Ok(&mut self.view.insert(slot).row)
    }

    pub fn answer(&mut self, answer: Answer) {
        self.declare(AnyStatement::Answer(answer));
    }

    fn tolerate_void(&mut self, result: Result<(), Halt>) -> Result<(), Damaged> {
        match result {
            Ok(()) => {}
            Err(Halt::Damaged(damage)) => return Err(damage),
            Err(Halt::Void(why)) => {
                if self.voided == 0 {
                    tracing::warn!(shard = %self.shard, why, "a log item is void");
                }
                self.voided += 1;
            }
        }
        Ok(())
    }
}
