//! The questions that a leader has logged and not yet answered.
//!
//! A read is a few bytes and its answer may be a megabyte, which every replica hashes and the leader
//! holds until it is proven. So questions are limited by their answers as well as by their number.

use std::collections::VecDeque;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::audit::Operation;
use twinrun_proto::client::Reply;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::sends::recall_bytes;

use crate::Tuning;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

#[derive(Default)]
pub struct Questions {
    /// In log order, each with the size that its answer is expected to have, and any answer that the
    /// leader has made itself.
    askers: VecDeque<(Asker, usize, Option<Box<AdminAnswer>>)>,
    answer_bytes: usize,
    pub answered: usize,
    /// Operators' changes that have arrived, and whose items have not been logged.
    unlogged_operations: Vec<(Asker, Operation)>,
    /// That of the last question, whose item is to be logged next.
    next_operation: Option<Box<Operation>>,
}

impl Questions {
    /// Takes a question whose item is to be logged next, or tells its asker to come again.
    pub fn admit(&mut self, env: &Env, asker: Asker, answer_bytes: usize, out: &mut Out) -> bool {
        if !self.has_room(env) {
            put_off(asker, out);
            false
        } else if env.is_disk_full {
            out.reply(asker, disk_is_full(env));
            false
        } else {
            self.push(asker, answer_bytes);
            true
        }
    }

    /// The same for a question about how a key has ended. One that is put off reads no row.
    pub fn admit_recall(
        &mut self,
        env: &Env,
        (asker, key): (Asker, KeyId),
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<bool, Damaged> {
        let bytes = if self.has_room(env) { recall_bytes(tables, key)? } else { 0 };
        Ok(self.admit(env, asker, bytes, out))
    }

    pub fn asked(&self) -> usize {
        self.answered + self.askers.len()
    }

    pub fn has_room(&self, env: &Env) -> bool {
        self.has_room_beside(env, 0)
    }

    /// `waiting_bytes` are those of the questions that are yet to be admitted.
    pub fn has_room_beside(&self, env: &Env, waiting_bytes: usize) -> bool {
        let Tuning { open_invocations, answer_bytes, .. } = env.config.tuning;
        self.askers.len() < open_invocations && self.answer_bytes + waiting_bytes < answer_bytes
    }

    pub fn push(&mut self, asker: Asker, answer_bytes: usize) {
        self.askers.push_back((asker, answer_bytes, None));
        self.answer_bytes += answer_bytes;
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
        let (asker, answer_bytes, held) = self.askers.pop_front()?;
        self.answer_bytes -= answer_bytes;
        self.answered += 1;
        Some((asker, held))
    }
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

pub fn out_of_reach() -> Reply {
    Reply::Forbidden { message: twinrun_proto::reach::OUT_OF_REACH.into() }
}
