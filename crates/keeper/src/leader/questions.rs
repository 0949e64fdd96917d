//! The questions that a leader has logged and not yet answered.
//!
//! A read is a few bytes and its answer may be a megabyte, which every replica hashes and the leader
//! holds until it is proven. So questions are limited by their answers as well as by their number.
//! Part of that room is kept for small questions, so that a few large ones shut no other caller out.

use std::collections::VecDeque;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::audit::Operation;
use twinrun_proto::client::Reply;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::sends::{RecallBytes, recall_bytes};

use crate::Tuning;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

/// A question is small if this many like it would fit into the room.
const SMALL_PER_ROOM: usize = 256;
/// One part in this many of the room is kept for small questions.
const KEPT_SHARE: usize = 4;

/// The sizes that answers are expected to have.
#[derive(Clone, Copy, Default)]
struct Charge {
    small: usize,
    large: usize,
}

#[derive(Default)]
pub struct Questions {
    /// In log order, each with any answer that the leader has made itself.
    askers: VecDeque<(Asker, Charge, Option<Box<AdminAnswer>>)>,
    charged: Charge,
    pub answered: usize,
    /// Operators' changes that have arrived, and whose items have not been logged.
    unlogged_operations: Vec<(Asker, Operation)>,
    /// That of the last question, whose item is to be logged next.
    next_operation: Option<Box<Operation>>,
}

impl Questions {
    /// Takes a question whose item is to be logged next, or tells its asker to come again.
    pub fn admit(&mut self, env: &Env, asker: Asker, answer_bytes: usize, out: &mut Out) -> bool {
        if !self.has_room_for(env, answer_bytes) {
            put_off(asker, out);
            false
        } else if !env.has_room_for_log {
            out.reply(asker, disk_is_full(env));
            false
        } else {
            self.push(env, asker, answer_bytes);
            true
        }
    }

    /// The same for a question about how a key has ended. Its size is known only from the key's row,
    /// so the rows that are read in vain take room too. With no room, none is read.
    pub fn admit_recall(
        &mut self,
        env: &Env,
        (asker, key): (Asker, KeyId),
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<bool, Damaged> {
        if !self.has_room(env) {
            put_off(asker, out);
            return Ok(false);
        }
        let RecallBytes { row, all } = recall_bytes(tables, key)?;
        let is_admitted = self.admit(env, asker, all, out);
        if !is_admitted && let Some((_, last, _)) = self.askers.back_mut() {
            last.small += row;
            self.charged.small += row;
        }
        Ok(is_admitted)
    }

    pub fn asked(&self) -> usize {
        self.answered + self.askers.len()
    }

    /// Whether a small question has room. The last large one may have gone beyond their share, and
    /// that takes nothing from the rest.
    pub fn has_room(&self, env: &Env) -> bool {
        let Tuning { open_invocations, answer_bytes, .. } = env.config.tuning;
        let Charge { small, large } = self.charged;
        self.askers.len() < open_invocations && small + large.min(large_share(env)) < answer_bytes
    }

    /// Whether a question of any size has room, beside those that are yet to be admitted.
    pub fn has_room_for_large(&self, env: &Env, waiting_bytes: usize) -> bool {
        self.has_room(env) && self.charged.large + waiting_bytes < large_share(env)
    }

    fn has_room_for(&self, env: &Env, bytes: usize) -> bool {
        if is_small(env, bytes) { self.has_room(env) } else { self.has_room_for_large(env, 0) }
    }

    pub fn push(&mut self, env: &Env, asker: Asker, bytes: usize) {
        let (small, large) = if is_small(env, bytes) { (bytes, 0) } else { (0, bytes) };
        self.askers.push_back((asker, Charge { small, large }, None));
        self.charged.small += small;
        self.charged.large += large;
        if let Some(at) = self.unlogged_operations.iter().position(|(of, _)| *of == asker) {
            self.next_operation = Some(Box::new(self.unlogged_operations.swap_remove(at).1));
        }
    }

    /// Whatever item is logged to answer this asker, however late and by whichever part of the leader,
    /// will carry this operation into the audit log.
    pub fn audit(&mut self, asker: Asker, operation: Operation) {
        self.unlogged_operations.retain(|(of, _)| *of != asker);
        self.unlogged_operations.push((asker, operation));
    }

    /// Joins the item that is logged next to its operation, if it has one.
    pub fn audited(&mut self, item: Item) -> Item {
        match self.next_operation.take() {
            Some(operation) => Item::Audited(operation, Box::new(item)),
            None => item,
        }
    }

    /// Keeps the leader's own answer to the last question, to be given in place of the log's.
    pub fn hold_answer(&mut self, answer: AdminAnswer) {
        // Its item is a barrier, which changes nothing.
        self.next_operation = None;
        self.askers.back_mut().expect("a question was admitted").2 = Some(Box::new(answer));
    }

    /// Whoever the log's next answer is for, and the answer that was held for them.
    pub fn pop(&mut self) -> Option<(Asker, Option<Box<AdminAnswer>>)> {
        let (asker, Charge { small, large }, held) = self.askers.pop_front()?;
        self.charged.small -= small;
        self.charged.large -= large;
        self.answered += 1;
        Some((asker, held))
    }
}

fn is_small(env: &Env, bytes: usize) -> bool {
    bytes <= env.config.tuning.answer_bytes / SMALL_PER_ROOM
}

fn large_share(env: &Env) -> usize {
    let room = env.config.tuning.answer_bytes;
    room - room / KEPT_SHARE
}

pub fn put_off(asker: Asker, out: &mut Out) {
    tracing::debug!("a question is put off");
    // Not `Overloaded`, which would say of a repeated ID that it never started.
    out.reply(asker, Reply::Unavailable { message: "too many reads are waiting".into() });
}

pub fn disk_is_full(env: &Env) -> Reply {
    Reply::Unavailable {
        message: format!("the disk of {} is full", env.view.name_of(env.config.node)),
    }
}

pub fn still_running() -> Reply {
    Reply::Unavailable { message: twinrun_proto::client::STILL_RUNNING.into() }
}

pub fn lost() -> Reply {
    Reply::Unavailable { message: twinrun_proto::client::OUTCOME_LOST.into() }
}

pub fn out_of_reach() -> Reply {
    Reply::Forbidden { message: twinrun_proto::reach::OUT_OF_REACH.into() }
}
