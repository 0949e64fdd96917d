//! Holds a question about the whole shard until the parts of all confirmed calls have come.
//!
//! A call is confirmed at its host, before its parts reach their entities. Each such part belongs to a
//! loan that was out when the question came, so the question waits for those loans. Most are soon back.
//!
//! To recall the others would make their calls start again, and wait for any handler that hangs. So
//! each gets a probe, whose echo comes behind all that its host has decided.

use std::collections::VecDeque;

use twinrun_proto::atomic::loan::ProbeId;
use twinrun_proto::{Entity, Moment};
use twinrun_shard::entry::{Atomic, IndexStep, Item};

use super::lender::Question;
use super::{Actions, Loans, too_many_waiting};
use crate::Map;
use crate::env::Env;
use crate::leader::proposal::Proposal;
use crate::leader::timing::PROBE_AGAIN;
use crate::out::Out;

/// How many questions may wait. Any more are told to ask again.
const MOST_WAITING: usize = 1024;

#[derive(Default)]
pub struct Readers {
    /// How many have had to wait so far. They are numbered from 0.
    count: u64,
    waiting: VecDeque<(u64, Question)>,
    awaited: Map<Entity, Awaited>,
}

/// A lent entity whose parts may be on their way.
#[derive(Default)]
struct Awaited {
    /// This reader waits for them, and so do all later ones.
    first_reader: u64,
    probe_at: Moment,
    probes: u32,
}

impl Readers {
    pub fn note_back(&mut self, entity: &Entity) {
        self.awaited.remove(entity);
    }

    /// The parts before the echo must be logged before the next [`Readers::release`].
    pub fn note_echo(&mut self, entity: &Entity, ProbeId { readers, .. }: ProbeId) {
        match self.awaited.get_mut(entity).filter(|it| it.first_reader < readers) {
            Some(_) if readers == self.count => self.note_back(entity),
            Some(awaited) => *awaited = Awaited { first_reader: readers, ..Awaited::default() },
            None => {}
        }
    }

    pub fn probe(&mut self, now: Moment, term: u64, actions: &mut Actions) {
        for (entity, it) in self.awaited.iter_mut().filter(|(_, it)| it.probe_at <= now) {
            tracing::debug!("a loan is probed for a reader");
            (it.probe_at, it.probes) = (now + PROBE_AGAIN.pause(it.probes), it.probes + 1);
            actions
                .items
                .push(Atomic::Probe(entity.clone(), ProbeId { term, readers: self.count }));
        }
        crate::tighten(&mut self.awaited);
    }

    pub fn release(&mut self, env: &Env, proposal: &mut Proposal, out: &mut Out) {
        let is_free = |reader| self.awaited.values().all(|it| reader < it.first_reader);
        while let Some((_, (asker, item))) = self.waiting.pop_front_if(|it| is_free(it.0)) {
            proposal.ask(env, asker, item, out);
        }
    }
}

impl Loans {
    pub fn bytes_of_waiting_readers(&self) -> usize {
        self.readers.waiting.iter().map(|(_, ((_, bytes), _))| bytes).sum()
    }

    pub fn waiting_lookups(&self) -> usize {
        self.readers.waiting.iter().filter(|(_, (_, item))| matches!(item, Item::Index(_))).count()
    }

    /// Logs a question once the shard has its parts of every atomic call that is confirmed by now.
    /// A part writes only the entity that was lent, so a lookup in an index waits only for its own type.
    pub fn ask_after_parts(
        &mut self,
        env: &Env,
        (asker, item): Question,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        let only_type = match &item {
            Item::Index(IndexStep::Lookup(question)) => Some(question.ask.kind.clone()),
            _ => None,
        };
        let matters = |it: &&Entity| only_type.as_ref().is_none_or(|kind| it.kind() == *kind);
        let (readers, mut lent) =
            (&mut self.readers, self.lender.lent().filter(matters).peekable());
        if lent.peek().is_none() {
            return proposal.ask(env, asker, item, out);
        } else if readers.waiting.len() >= MOST_WAITING {
            return out.reply(asker.0, too_many_waiting());
        }
        let first_reader = readers.count;
        for entity in lent {
            let awaited = Awaited { first_reader, ..Awaited::default() };
            readers.awaited.entry(entity.clone()).or_insert(awaited);
        }
        readers.waiting.push_back((first_reader, (asker, item)));
        readers.count += 1;
    }
}
