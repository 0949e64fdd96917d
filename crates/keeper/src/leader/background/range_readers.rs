//! Holds the questions that read names or distant timers, until those are in memory.

use std::collections::VecDeque;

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
const WAITING_MAX: usize = 64;

#[derive(Default)]
pub struct RangeReaders(VecDeque<RangeReader>);

pub struct RangeReader {
    pub question: Question,
    pub fetch: RangeFetch,
}

pub struct Question {
    pub asker: Asker,
    pub ask: ShardAsk,
    pub nonce: Seal,
}

impl RangeReaders {
    /// Gives the question back if it need not wait.
    pub fn hold(
        &mut self,
        cx: &mut Context,
        question: Question,
    ) -> Result<Option<Question>, Damaged> {
        let max_bytes = cx.env.config.tuning.chunk_bytes;
        let fetch = match question.list() {
            Some(ListAsk::Page { list: List::Timers, .. })
                if cx.tables.get_agreed(&HorizonKey)?.is_none() =>
            {
                return Ok(Some(question));
            }
            Some(ListAsk::Page { list: List::Timers, .. } | ListAsk::Names(_))
                if self.0.len() == WAITING_MAX =>
            {
                put_off(question.asker, cx.out);
                return Ok(None);
            }
            Some(ListAsk::Page { list: List::Timers, after, .. }) => {
                cx.tables.fetch_timers(after, max_bytes)?
            }
            Some(ListAsk::Names(ask)) => cx.tables.fetch_names(ask, max_bytes),
            _ => return Ok(Some(question)),
        };
        self.0.push_back(RangeReader { question, fetch });
        Ok(None)
    }

    /// The store wakes the lane when there may be another.
    pub fn take_ready(
        &mut self,
        tables: &mut Tables,
        max_bytes: usize,
    ) -> Result<Option<RangeReader>, Damaged> {
        let Some(RangeReader { question, fetch }) = self.0.front_mut() else { return Ok(None) };
        let is_ready = match question.list() {
            Some(ListAsk::Page { after, .. }) => {
                tables.has_fetched_timers(fetch, after, max_bytes)?
            }
            _ => tables.has_fetched(fetch)?,
        };
        Ok(self.0.pop_front_if(|_| is_ready))
    }
}

impl Question {
    fn list(&self) -> Option<&ListAsk> {
        let (ShardAsk::List(ask) | ShardAsk::Estimate(ask)) = &self.ask else { return None };
        Some(ask)
    }
}
