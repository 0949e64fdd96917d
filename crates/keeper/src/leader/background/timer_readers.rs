//! Holds the operators' questions that read distant timers, until those are in memory.

use bytes::Bytes;
use twinrun_proto::Seal;
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::disk::Damaged;
use twinrun_proto::lists::{List, ListAsk};
use twinrun_shard::rows::HorizonKey;
use twinrun_shard::{RangeFetch, Tables};

use crate::asker::Asker;
use crate::leader::context::Context;
use crate::leader::questions::put_off;

/// Bounds the memory of their fetches.
const WAITING_MAX: usize = 16;

#[derive(Default)]
pub struct TimerReaders(Vec<TimerReader>);

pub struct TimerReader {
    pub question: Question,
    /// The raw key that its timers follow.
    last: Bytes,
    pub fetch: RangeFetch,
}

pub struct Question {
    pub asker: Asker,
    pub ask: ShardAsk,
    pub nonce: Seal,
}

impl TimerReaders {
    /// Gives the question back if it need not wait.
    pub fn hold(
        &mut self,
        cx: &mut Context,
        question: Question,
    ) -> Result<Option<Question>, Damaged> {
        let last = match &question.ask {
            ShardAsk::List(ListAsk::Page { list: List::Timers, after, .. })
            | ShardAsk::Estimate(ListAsk::Page { list: List::Timers, after, .. }) => after.clone(),
            _ => return Ok(Some(question)),
        };
        if cx.tables.get_agreed(&HorizonKey)?.is_none() {
            return Ok(Some(question));
        } else if self.0.len() == WAITING_MAX {
            put_off(question.asker, cx.out);
        } else {
            let fetch = cx.tables.fetch_timers(&last, cx.env.config.tuning.chunk_bytes)?;
            self.0.push(TimerReader { question, last, fetch });
        }
        Ok(None)
    }

    /// The store wakes the lane when there may be another.
    pub fn take_ready(
        &mut self,
        tables: &mut Tables,
        max_bytes: usize,
    ) -> Result<Option<TimerReader>, Damaged> {
        for (at, TimerReader { last, fetch, .. }) in self.0.iter_mut().enumerate() {
            if tables.has_fetched_timers(fetch, last, max_bytes)? {
                return Ok(Some(self.0.remove(at)));
            }
        }
        Ok(None)
    }
}
