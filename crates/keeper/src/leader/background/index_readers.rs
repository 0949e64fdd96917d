//! Holds each lookup in an index until its rows are in memory, and then has the replicas answer it.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::Damaged;
use twinrun_proto::index::lookup::IndexAsk;
use twinrun_proto::{Moment, Seal};
use twinrun_shard::entry::{IndexStep, Item};
use twinrun_shard::indexes::LookupFetch;

use crate::asker::Asker;
use crate::leader::context::Context;
use crate::leader::questions::put_off;

/// For their rows or for loans. It bounds the memory of their fetches, and how many share an entry after a stall.
const WAITING_MAX: usize = 64;
/// A lookup is nearly always applied by then. Otherwise the leader reads its rows again.
const KEPT_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct IndexReaders {
    waiting: VecDeque<Reader>,
    /// Those of the lookups that have gone on, each until this time.
    kept: VecDeque<(Moment, LookupFetch)>,
}

struct Reader {
    asker: Asker,
    ask: IndexAsk,
    nonce: Seal,
    fetch: LookupFetch,
}

impl IndexReaders {
    pub fn add(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        ask: IndexAsk,
        nonce: Seal,
    ) -> Result<(), Damaged> {
        let waiting_bytes = cx.queues.loans.bytes_of_waiting_readers();
        if !ask.is_bounded() {
            cx.out.reply_admin(asker, AdminAnswer::NotFound("no index has such entries".into()));
        } else if self.waiting.len() + cx.queues.loans.waiting_lookups() >= WAITING_MAX
            || !cx.proposal.questions.has_room_for_large(cx.env, waiting_bytes)
        {
            put_off(asker, cx.out);
        } else {
            let fetch = cx.tables.fetch_for_lookup(&ask, cx.env.config.tuning.chunk_bytes)?;
            self.waiting.push_back(Reader { asker, ask, nonce, fetch });
        }
        Ok(())
    }

    /// The store wakes the lane when another may be ready.
    #[inline]
    pub fn poll(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        while self.kept.pop_front_if(|(until, _)| *until <= cx.now()).is_some() {}
        while let Some(first) = self.waiting.front()
            && cx.tables.has_fetched(&first.fetch.entries)?
            && let Some(Reader { asker, ask, nonce, fetch }) = self.waiting.pop_front()
        {
            let question = cx.tables.draft_lookup(ask, nonce, &fetch)?;
            let question =
                ((asker, fetch.bytes()), Item::Index(IndexStep::Lookup(question.into())));
            cx.queues.loans.ask_after_parts(cx.env, question, cx.proposal, cx.out);
            self.kept.push_back((cx.now() + KEPT_FOR, fetch));
        }
        Ok(())
    }
}
