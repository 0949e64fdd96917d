//! Decides when this shard's entities are lent, to whom, and when they are asked back.
//!
//! An entity alternates between one run of its own and one loan, for as long as both are wanted. The
//! host that has waited longest borrows first.

use twinrun_proto::atomic::loan::{Parties, Priority, Signal};
use twinrun_proto::{Entity, Moment};
use twinrun_shard::entry::{Atomic, Item};

use super::waiters::Waiters;
use super::{Actions, Resend};
use crate::Map;
use crate::asker::Asker;
use crate::leader::timing::REMIND_AFTER;

/// How many questions may wait for one entity. Any more are told to ask again.
const MOST_QUESTIONS: usize = 4096;

/// A read of a lent entity, with the size that its answer is expected to have.
pub type Question = ((Asker, usize), Item);

#[derive(Default)]
pub struct Lender {
    /// The entities that are lent, or that a host wants.
    entities: Map<Entity, Lending>,
    /// Those that may need an item or a signal.
    changed: Vec<Entity>,
    /// Those that will be lent once their runs have ended, or their hold.
    busy: Vec<Entity>,
}

#[derive(Default)]
struct Lending {
    /// Set from the logging of the loan until the return has been applied.
    host: Option<Entity>,
    /// The loan is logged, and may yet turn out not to have been made.
    is_unconfirmed: bool,
    /// Each with the term of its request.
    hosts_waiting: Waiters<(Priority, Entity, u64)>,
    /// Of the oldest of its own invocations and reads that wait for it.
    own_work: Option<Priority>,
    /// It is just back, and has a run of its own before it is lent again.
    is_own_turn: bool,
    questions: Vec<Question>,
    recall: Resend,
    /// Its host has asked for it again, and so may have lost it.
    is_asked_again: bool,
    remind_at: Option<Moment>,
    is_listed: bool,
}

impl Lender {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.entities.is_empty()
    }

    #[inline]
    pub fn is_lent(&self, entity: &Entity) -> bool {
        !self.is_empty() && self.entities.get(entity).is_some_and(|it| it.host.is_some())
    }

    /// The entities that the rows show as lent.
    pub fn lent(&self) -> impl Iterator<Item = &Entity> {
        let lent = self.entities.iter().filter(|(_, it)| it.host.is_some() && !it.is_unconfirmed);
        lent.map(|(entity, _)| entity)
    }

    pub fn is_lent_to(&self, Parties { entity, host }: &Parties) -> bool {
        self.entities.get(entity).is_some_and(|it| it.host.as_ref() == Some(host))
    }

    pub fn hosts_waiting(&self, entity: &Entity) -> usize {
        self.entities.get(entity).map_or(0, |it| it.hosts_waiting.len())
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// An entity that is its own host is not lent. It is only kept from running for one entry.
    pub fn add_request(
        &mut self,
        Parties { entity, host }: Parties,
        priority: Priority,
        term: u64,
    ) {
        self.change(entity).hosts_waiting.insert((priority, host, term));
    }

    /// Returns whether the loan that this repeated request asks for is on its way. Lending again would
    /// double the work of shards that are slow already.
    pub fn note_repeat(&mut self, parties: &Parties) -> bool {
        let is_lent = self.is_lent_to(parties);
        if is_lent {
            self.change(parties.entity.clone()).is_asked_again = true;
        }
        is_lent
    }

    /// Keeps a question about a lent entity until that is back. Returns false if there is no room.
    pub fn add_question(&mut self, entity: Entity, priority: Priority, question: Question) -> bool {
        let lending = self.change(entity);
        lending.note_own_work(priority);
        let has_room = lending.questions.len() < MOST_QUESTIONS;
        lending.questions.extend(has_room.then_some(question));
        has_room
    }

    /// Something waits for this entity's turn, so it is asked back if it is lent.
    pub fn note_own_work(&mut self, entity: &Entity, priority: Priority) {
        let lending = self.entities.get(entity);
        if lending.is_some_and(|it| it.own_work.is_none_or(|oldest| priority < oldest)) {
            self.change(entity.clone()).note_own_work(priority);
        }
    }

    /// Whether an entity that no inline effect holds may start a run now.
    pub fn take_turn(&mut self, entity: &Entity) -> bool {
        match self.entities.get(entity) {
            None => true,
            Some(it) if !it.is_own_turn => it.host.is_none() && it.hosts_waiting.is_empty(),
            Some(_) => std::mem::take(&mut self.change(entity.clone()).is_own_turn),
        }
    }

    /// The rows show the entity as lent to this host.
    pub fn confirm(&mut self, Parties { entity, host }: Parties) {
        let lending = self.change(entity);
        if std::mem::take(&mut lending.is_unconfirmed) {
            lending.hosts_waiting.retain(|(_, waiting, _)| *waiting != host);
        }
        lending.host = Some(host);
    }

    /// The rows show the entity as not lent. `has_queue` says whether a run of its own may be due.
    pub fn note_back(&mut self, entity: Entity, has_queue: bool) {
        let lending = self.change(entity);
        if lending.host.take().is_some() {
            (lending.is_unconfirmed, lending.is_own_turn) = (false, has_queue);
            (lending.own_work, lending.recall, lending.remind_at) = Default::default();
        }
    }

    /// Has the next poll repeat the recalls that are overdue.
    pub fn sweep(&mut self) {
        for (entity, lending) in &mut self.entities {
            if lending.remind_at.is_some() && !std::mem::replace(&mut lending.is_listed, true) {
                self.changed.push(entity.clone());
            }
        }
        crate::tighten(&mut self.entities);
    }

    /// `is_busy` says whether an entity has a run under way, or is held for an inline effect.
    pub fn poll<E>(
        &mut self,
        now: Moment,
        mut is_busy: impl FnMut(&Entity) -> Result<bool, E>,
        actions: &mut Actions,
    ) -> Result<(), E> {
        let (mut due, mut changed) =
            (std::mem::take(&mut self.busy), std::mem::take(&mut self.changed));
        due.append(&mut changed);
        self.changed = changed;
        for entity in due {
            let Some(lending) = self.entities.get_mut(&entity) else { continue };
            lending.is_listed = false;
            if lending.host.is_some() {
                lending.ask_back(now, entity, actions);
                continue;
            }
            actions.questions.append(&mut lending.questions);
            match lending.hosts_waiting.first() {
                None => drop(self.entities.remove(&entity)),
                Some(_) if lending.is_own_turn => {}
                Some(_) if is_busy(&entity)? => {
                    lending.is_listed = true;
                    self.busy.push(entity);
                }
                Some((_, host, term)) => {
                    (lending.host, lending.is_unconfirmed) = (Some(host.clone()), true);
                    match *host == entity {
                        true => {
                            lending.hosts_waiting.pop_first();
                            actions.idle.push(entity)
                        }
                        false => actions.items.push(Atomic::Lend {
                            entity,
                            host: host.clone(),
                            term: *term,
                        }),
                    }
                }
            }
        }
        Ok(())
    }

    fn change(&mut self, entity: Entity) -> &mut Lending {
        let lending = self.entities.entry(entity.clone()).or_default();
        if !std::mem::replace(&mut lending.is_listed, true) {
            self.changed.push(entity);
        }
        lending
    }
}

impl Lending {
    fn note_own_work(&mut self, priority: Priority) {
        self.own_work = Some(self.own_work.map_or(priority, |oldest| oldest.min(priority)));
    }

    fn ask_back(&mut self, now: Moment, entity: Entity, actions: &mut Actions) {
        let Some(host) = self.host.clone().filter(|_| !self.is_unconfirmed) else { return };
        if !std::mem::take(&mut self.is_asked_again)
            && self.hosts_waiting.is_empty()
            && self.own_work.is_none()
        {
            return;
        }
        if now >= *self.remind_at.get_or_insert(now + REMIND_AFTER) {
            self.remind_at = Some(now + REMIND_AFTER);
            actions.items.push(Atomic::Remind(entity.clone()));
        }
        // A host's next request often passes its return, and is no reason for a recall.
        let other_host = self.hosts_waiting.iter().find(|(_, waiting, _)| *waiting != host);
        let waiting = other_host.map(|(priority, ..)| *priority).into_iter().chain(self.own_work);
        let Some(oldest) = waiting.min() else { return };
        if self.recall.is_due(now, oldest) {
            let parties = Parties { entity, host };
            actions.signals.push((parties, Signal::Recall(oldest), self.recall.silences()));
        }
    }
}
