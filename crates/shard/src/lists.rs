//! Answers operators' lists. Every replica does so on its own rows, at the same place in the log.
//!
//! Verdicts cover the answers, with their texts and the places at which their pages end. So any change
//! to those must depend on the entry's version.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::admin::{AdminAnswer, EffectInfo, EffectState, Page, ParkedSend, TimerInfo};
use twinrun_proto::audit::AuditKey;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::lists::{List, ListAsk, Listed};
use twinrun_proto::view::is_handler_of;
use twinrun_proto::{Timestamp, codec, limits};

use crate::effects::no_such_effect;
use crate::entry::ListQuestion;
use crate::rows::{
    BatchKey, BookKey, EffectRow, InterventionKey, Key, LoanKey, Loss, Losses, LossesKey, Queued,
    QueuedKey, Timer, TimerKey, Unacknowledged,
};
use crate::tables::{PORTION_BYTES, Tables};

/// The most rows that one page looks at. It looks at fewer if they are large.
const ROWS_PER_PAGE: usize = 2000;

impl ListQuestion {
    /// One replica's own answer, which takes bounded time with no `through`. Its `next` can be that.
    /// With it comes the size of the rows that it has looked at.
    pub fn draft(&self, tables: &mut Tables) -> Result<(AdminAnswer, usize), Damaged> {
        let mut row_bytes = 0;
        Ok((self.answer(tables, true, &mut row_bytes)?, row_bytes))
    }

    pub(crate) fn state(&self, tables: &mut Tables) -> Result<Listed, Damaged> {
        let answer = codec::encode(&self.answer(tables, false, &mut 0)?);
        Ok(Listed { question: self.ask.seal(self.nonce), answer })
    }

    fn answer(
        &self,
        tables: &mut Tables,
        is_draft: bool,
        row_bytes: &mut usize,
    ) -> Result<AdminAnswer, Damaged> {
        let (list, seen, limit) = match self.ask.clone() {
            ListAsk::Page { list, after, limit } => (list, after, limit.max(1) as usize),
            ListAsk::Effect(key) => {
                let found = tables.get(&key)?.map(|row| self.describe_effect(row));
                return Ok(found.map_or_else(no_such_effect, AdminAnswer::Effect));
            }
            ListAsk::Names(ask) => {
                return tables.names(&ask, self.through.as_ref()).map(AdminAnswer::Names);
            }
            ListAsk::Index(_) => {
                return Ok(AdminAnswer::Refused("a lookup in an index has no estimate".into()));
            }
            ListAsk::FirstSettlement(key) => {
                let first = |row: EffectRow| row.first_settlement().cloned();
                let found = tables.get(&key)?.map(first);
                return Ok(found.map_or_else(no_such_effect, AdminAnswer::FirstSettlement));
            }
        };
        let through = self.through.as_ref().filter(|it| **it > seen);
        let (rows, item_bytes, has_more) = Default::default();
        let pager =
            Pager { tables, is_draft, limit, through, seen, rows, row_bytes, item_bytes, has_more };
        Ok(match list {
            List::Effects(state) => AdminAnswer::Effects(pager.page::<EffectKey, _>(|row| {
                let info = (row.state() == state).then(|| self.describe_effect(row))?;
                Some(EffectInfo { request: Bytes::new(), ..info })
            })?),
            List::ParkedSends => AdminAnswer::ParkedSends(self.parked_sends(pager)?),
            List::Interventions => {
                AdminAnswer::Interventions(pager.page::<InterventionKey, _>(Some)?)
            }
            List::Timers => AdminAnswer::Timers(pager.page::<TimerKey, _>(|timer| {
                let Timer { key, from, send, .. } = timer;
                let (to, handler, input) = (send.to, send.handler, send.body);
                Some(TimerInfo { due: Timestamp(key.due), from, to, handler, input })
            })?),
            List::Audit(after) => {
                let seen = pager.seen.max(Bytes::copy_from_slice(&after.raw()));
                AdminAnswer::Audit(Pager { seen, ..pager }.page::<AuditKey, _>(Some)?)
            }
            List::Loans => AdminAnswer::Loans(pager.page::<LoanKey, _>(|it| Some(it.entity))?),
        })
    }

    fn describe_effect(&self, row: EffectRow) -> EffectInfo {
        // The leader's reason is of an earlier moment than the row.
        let reason = self.waits.get(&row.key).filter(|_| row.state() == EffectState::Pending);
        let mut info = row.describe();
        if let Some(reason) = reason {
            let separator = if info.detail.is_empty() { "" } else { "; " };
            info.detail = format!("{}{separator}{}", reason.describe(), info.detail);
        }
        info
    }

    /// Lost sends, then those in this shard's queue that are parked or have waited long, and then this
    /// shard's own that their receiver has long left untaken.
    fn parked_sends(&self, mut pager: Pager) -> Result<Page<ParkedSend>, Damaged> {
        const { assert!(LossesKey::PREFIX < QueuedKey::PREFIX && QueuedKey::PREFIX < BatchKey::PREFIX) };
        let (is_late, paused) = (|since| since < self.late_before, &self.paused_handlers);
        let lost = |loss: Loss| ParkedSend {
            id: loss.id(),
            send: None,
            reason: loss.describe(),
            since: loss.since,
            mark: None,
        };
        let queued = |Queued { id, send, since, parked }| {
            let waits = || match paused.iter().any(|it| is_handler_of(it, &send.to, &send.handler))
            {
                true => Some("its handler is paused".into()),
                false => is_late(since).then(|| "its receiver has not finished it yet".into()),
            };
            let marked = parked.as_ref().filter(|it| it.needs_mark(send.bounce.is_some()));
            let mark = marked.and_then(|parked| parked.mark());
            let reason = parked.map(|parked| parked.reason).or_else(waits)?;
            Some(ParkedSend { id, send: Some(send), reason, since, mark })
        };
        let untaken = |Unacknowledged { batch, since, parked }| {
            let waits = || format!("shard {} has not acknowledged it yet", batch.stream.to);
            let reason = || parked.clone().unwrap_or_else(waits);
            let sends = batch.sends().take_while(|_| is_late(since)).flatten();
            sends
                .map(|(id, send)| ParkedSend {
                    id,
                    send: Some(send),
                    reason: reason(),
                    since,
                    mark: None,
                })
                .collect::<Vec<_>>()
        };

        let mut items = Vec::new();
        pager.add::<LossesKey, _>(&mut items, |Losses(all)| {
            all.into_iter().filter(|loss| loss.is_listed).map(lost)
        })?;
        pager.add::<QueuedKey, _>(&mut items, queued)?;
        pager.add::<BatchKey, _>(&mut items, untaken)?;
        pager.finish(items)
    }
}

/// Fills one page from rows of one kind, or of several in the order of their prefixes.
struct Pager<'a> {
    tables: &'a mut Tables,
    is_draft: bool,
    limit: usize,
    through: Option<&'a Bytes>,
    /// The key up to which it has looked.
    seen: Bytes,
    rows: usize,
    row_bytes: &'a mut usize,
    item_bytes: usize,
    has_more: bool,
}

impl Pager<'_> {
    fn page<K: BookKey, T: Serialize>(
        mut self,
        pick: impl Fn(K::Row) -> Option<T>,
    ) -> Result<Page<T>, Damaged> {
        let mut items = Vec::new();
        self.add::<K, _>(&mut items, pick)?;
        self.finish(items)
    }

    /// Adds the items that `pick` makes of each row. A page never ends within a row's items.
    fn add<K: BookKey, I: IntoIterator<Item: Serialize>>(
        &mut self,
        items: &mut Vec<I::Item>,
        pick: impl Fn(K::Row) -> I,
    ) -> Result<(), Damaged> {
        if self.has_more {
            return Ok(());
        }
        let distant = match K::PREFIX {
            TimerKey::PREFIX => self.tables.listed_distant_timers(&self.seen, self.through)?,
            _ => Default::default(),
        };
        self.tables.walk_with::<K>(distant, &self.seen.clone(), |key, bytes, row| {
            if let Some(through) = self.through.filter(|it| **it < key) {
                (self.seen, self.has_more) = (through.clone(), true);
            } else if row.is_some() || self.is_draft {
                let mut picked = row.into_iter().flat_map(&pick).peekable();
                let is_full = items.len() >= self.limit || self.item_bytes > limits::BATCH_BYTES;
                self.has_more = is_full && picked.peek().is_some()
                    || self.rows >= ROWS_PER_PAGE
                    || *self.row_bytes >= PORTION_BYTES;
                if !self.has_more {
                    let size = |it: &_| self.item_bytes += codec::with_encoded(it, <[u8]>::len);
                    items.extend(picked.inspect(size));
                    (self.seen, self.rows) = (key, self.rows + 1);
                    *self.row_bytes += bytes;
                }
            }
            !self.has_more
        })
    }

    fn finish<T>(self, items: Vec<T>) -> Result<Page<T>, Damaged> {
        // Whether any row follows `through` may differ between replicas, so it must make no difference.
        let next = if self.has_more { Some(self.seen) } else { self.through.cloned() };
        Ok(Page { items, next, owned: self.tables.layout()?.owned })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinrun_proto::admin::WaitReason;
    use twinrun_proto::disk::{Store, Table};
    use twinrun_proto::outcome::{Ending, Outgoing};
    use twinrun_proto::slots::SlotRange;

    use super::*;
    use crate::rig::{Rig, SHARD, account, payout, request};
    use crate::rows::{Layout, Stage};

    /// It has 50 timers, of which the first `stored` are in its store and the rest in its overlay. It then
    /// gives half of its slots away.
    fn replica(stored: u64, has_dropped_rows: bool) -> Rig {
        let mut rig = Rig::new();
        for nth in 0..50 {
            let to = account(&nth.to_string());
            let (mut commit, subject) = (rig.commit(&to), request(&to, "key").subject);
            let (handler, delay) = ("due".into(), Some(Duration::from_secs(1 + nth * 7 % 50)));
            commit.sends = vec![Outgoing { to, handler, body: "1".into(), delay, bounce: None }];
            let items = vec![rig.turn(&subject, Ending::Commit(commit))];
            if nth < stored { _ = rig.apply(items) } else { _ = rig.propose(items) }
        }
        let owned = Some(SlotRange { last: u16::MAX / 2, ..SlotRange::whole(SHARD) });
        let layout = Layout { owned, ..Layout::unsplit(SHARD, 1) };
        for row in rig.store.rows() {
            if has_dropped_rows
                && (row.table, row.key[0]) == (Table::Metadata, TimerKey::PREFIX)
                && !layout.owns(&TimerKey::decode(&row.value).unwrap().from)
            {
                rig.store.put(row.table, &row.key, None);
            }
        }
        rig.propose(Vec::new());
        rig.state.tables.set_layout(layout).unwrap();
        rig
    }

    #[test]
    fn an_effect_that_has_just_become_unknown_is_not_said_to_wait_for_an_attempt() {
        let key = EffectKey::new(SHARD, request(&account("ann"), "key").subject.id(), 0);
        let (nonce, through, late_before, paused_handlers) = Default::default();
        let (ask, waits) = (ListAsk::Effect(key), [(key, WaitReason::Backoff)].into());
        let question = ListQuestion { ask, nonce, through, late_before, paused_handlers, waits };
        let detail = |is_stopped| {
            let row =
                EffectRow::new(key, (account("ann"), None), payout(), Stage::Open, late_before);
            question.describe_effect(EffectRow { is_stopped, ..row }).detail
        };
        assert_eq!([false, true].map(detail), [WaitReason::Backoff.describe(), ""]);
    }

    #[test]
    fn replicas_agree_on_each_page_whatever_they_have_stored_or_dropped() {
        let mut replicas =
            [(50, false), (50, true), (30, true), (0, false)].map(|it| replica(it.0, it.1));
        let layout = replicas[0].state.tables.layout().unwrap();
        let own = (0..50).filter(|nth| layout.owns(&account(&nth.to_string()))).count();
        for (leader, limit) in (0..4).flat_map(|leader| [1, 5, 99].map(|limit| (leader, limit))) {
            let (mut dues, mut next) = (Vec::new(), Some(Bytes::new()));
            while let Some(after) = next {
                let ask = ListAsk::Page { list: List::Timers, after, limit };
                let (nonce, through, late_before, paused_handlers, waits) = Default::default();
                let mut it =
                    ListQuestion { ask, nonce, through, late_before, paused_handlers, waits };
                let page_of = |answer| match answer {
                    AdminAnswer::Timers(page) => page,
                    other => panic!("{other:?}"),
                };
                it.through = page_of(it.draft(&mut replicas[leader].state.tables).unwrap().0).next;
                let stated =
                    replicas.each_mut().map(|rig| it.state(&mut rig.state.tables).unwrap());
                assert!(stated.iter().all(|it| *it == stated[0]));
                let page = page_of(codec::decode(&stated[0].answer).unwrap());
                dues.extend(page.items.iter().map(|timer| timer.due));
                next = page.next;
            }
            assert!(dues.len() == own && dues.is_sorted_by(|a, b| a < b), "{dues:?}");
        }
    }
}
