//! Drops the commits and replies that the operator no longer wants kept.
//!
//! A leader only says when to look. Each replica works out what is due from its own rows and its own
//! copy of the [`Retention`], at a time that two machines bear out, so no one machine can have
//! anything dropped early. Rows leave the shard's sum as they go, so the scrub, snapshots and backups
//! need nothing else. Nothing is counted on a payment's path: the pages are read here, oldest first.

mod erasure;

use std::time::Duration;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::Retention;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Sealed, ShardId, Timestamp};

use crate::context::{Context, Halt, ensure};
use crate::entry::Sweep;
use crate::history::{Writer, parse};
use crate::output::Note;
use crate::replies;
use crate::rows::{
    DroppedPages, ErasureKey, KeptPages, KeptPagesKey, OpenPageKey, PageId, ReplyHorizonKey,
    RetentionKey,
};
use crate::sends::Outbox;
use crate::tables::Tables;

/// About how many rows one sweep reads from the disk. It bounds how long commits wait behind it.
const ROWS_PER_SWEEP: usize = 128;
/// A commit or a reply may outlive its age by one part in so many.
const SLACK: u32 = 8;
const ERASURES_PER_SWEEP: usize = 32;

enum Step {
    /// A quiet shard's last page would never fill, and so never grow old.
    CloseOpenPage,
    MoveReplyHorizon(Timestamp),
    DropReplies(PageId),
    DropPage(PageId),
    Measure(PageId),
}

impl Sweep {
    /// What the shard's leader should log now, if anything.
    pub fn due(
        tables: &mut Tables,
        shard: ShardId,
        time: WitnessedTime,
    ) -> Result<Option<Self>, Damaged> {
        let retention = tables.get(&RetentionKey)?.unwrap_or_default();
        let waiting = tables.list::<ErasureKey>(&[], ERASURES_PER_SWEEP)?.into_iter();
        let keys = waiting.map(|(_, erasure)| erasure.key);
        let erasures: Vec<_> = keys.filter(|key| is_due(key, &retention, time.at)).collect();
        let is_due =
            !erasures.is_empty() || next_step(tables, shard, &retention, time.at)?.is_some();
        Ok(is_due.then_some(Self { time, erasures }))
    }

    pub(crate) fn apply(
        mut self,
        cx: &mut Context,
        writer: &mut Writer,
        outbox: &mut Outbox,
    ) -> Result<(), Halt> {
        let now = self.time.get().ok_or(Halt::Void("a time that two machines do not bear out"))?;
        ensure(cx.layout().owned.is_some(), "a sweep of a shard that has no slots")?;
        let retention = cx.tables.get(&RetentionKey)?.unwrap_or_default();
        writer.flush(cx);
        self.erasures.retain(|key| is_due(key, &retention, now));
        erasure::advance(cx, writer, outbox, &self.erasures)?;
        let mut rows = 0;
        while rows < ROWS_PER_SWEEP
            && let Some(step) = next_step(cx.tables, cx.entry.shard, &retention, now)?
        {
            rows += take(step, cx, writer)?;
        }
        cx.output.note(Note::Swept);
        Ok(())
    }
}

pub(crate) fn set_retention(
    cx: &mut Context,
    order: Sealed<Retention>,
) -> Result<AdminAnswer, Damaged> {
    let retention = order.open().ok_or("the order was damaged on its way");
    Ok(match retention.and_then(|it| it.check().map(|()| it)) {
        Ok(retention) => {
            cx.tables.put(&RetentionKey, &retention)?;
            AdminAnswer::Retention(Sealed::new(retention))
        }
        Err(why) => AdminAnswer::Refused(why.into()),
    })
}

fn is_due(key: &ErasureKey, retention: &Retention, now: Timestamp) -> bool {
    now - Timestamp(key.deleted_at) >= retention.erasure_delay
}

fn next_step(
    tables: &mut Tables,
    shard: ShardId,
    retention: &Retention,
    now: Timestamp,
) -> Result<Option<Step>, Damaged> {
    let Retention { history_age, history_bytes, reply_age, .. } = *retention;
    let layout = tables.layout()?;
    let is_limited = history_age.or(reply_age).is_some() || history_bytes.is_some();
    let Some(owned) = layout.owned.filter(|_| is_limited) else { return Ok(None) };

    if let Some(age) = reply_age {
        let horizon = Timestamp(now.0.saturating_sub(micros(age)));
        if horizon - tables.get(&ReplyHorizonKey)?.unwrap_or_default() > age / SLACK {
            return Ok(Some(Step::MoveReplyHorizon(horizon)));
        }
    }
    if let Some(age) = reply_age.or(history_age)
        && let Some(open) = tables.get(&OpenPageKey)?
        && parse(&open.commits)?.first().is_some_and(|oldest| now - oldest.at > age / SLACK)
    {
        return Ok(Some(Step::CloseOpenPage));
    }

    // A shard has a higher number than those that it split off, so this puts the oldest pages first.
    let mut writers: Vec<_> = layout.routes.family(owned.root).filter(|it| *it <= shard).collect();
    writers.sort_unstable();
    let kept = writers.iter().map(|it| Ok(tables.get(&KeptPagesKey(*it))?.unwrap_or_default()));
    let kept: Vec<KeptPages> = kept.collect::<Result<_, Damaged>>()?;
    let share = history_bytes.map(|bytes| bytes / u64::from(layout.routes.count()));
    let mut is_too_large = share.is_some_and(|it| kept.iter().map(|it| it.bytes).sum::<u64>() > it);
    for (writer, kept) in writers.into_iter().zip(kept) {
        let page = |number| PageId { shard: writer, number };
        let (first, replies) = (page(kept.first()), page(kept.replies_from.max(kept.first())));
        let mut age_of = |id: PageId| page_age(tables, id, now);
        if reply_age.is_some() && age_of(replies)? > reply_age {
            return Ok(Some(Step::DropReplies(replies)));
        }
        if (is_too_large || history_age.is_some())
            && let Some(age) = age_of(first)?
        {
            let has_replies = reply_age.is_some() && replies == first;
            let is_surplus = std::mem::take(&mut is_too_large);
            if !has_replies && (is_surplus || history_age.is_some_and(|most| age > most)) {
                return Ok(Some(Step::DropPage(first)));
            }
        }
        let unmeasured = page(kept.measured_to.max(kept.first()));
        if share.is_some() && age_of(unmeasured)?.is_some() {
            return Ok(Some(Step::Measure(unmeasured)));
        }
    }
    Ok(None)
}

/// Of a full page's latest commit. `None` if the shard has no such page.
fn page_age(tables: &mut Tables, id: PageId, now: Timestamp) -> Result<Option<Duration>, Damaged> {
    let age = |page: &[u8]| Ok(parse(page)?.iter().map(|commit| now - commit.at).min());
    tables.read_bytes(Table::History, &id.key(), |page| page.map_or(Ok(None), age))?
}

/// Returns how many rows it read.
fn take(step: Step, cx: &mut Context, writer: &mut Writer) -> Result<usize, Damaged> {
    let id = match step {
        Step::CloseOpenPage => {
            writer.close_page(cx)?;
            writer.flush(cx);
            return Ok(1);
        }
        Step::MoveReplyHorizon(time) => return cx.tables.put(&ReplyHorizonKey, &time).map(|()| 1),
        Step::DropReplies(id) | Step::DropPage(id) | Step::Measure(id) => id,
    };
    let page = cx.tables.get_raw(Table::History, &id.key())?.unwrap_or_default();
    let (commits, bytes, mut rows) = (parse(&page)?, page.len() as u64, 1);
    let mut slot = cx.tables.open(&KeptPagesKey(id.shard))?;
    let kept = slot.row.get_or_insert_default();
    match step {
        Step::DropReplies(_) => {
            replies::drop_all(cx, commits.iter())?;
            (kept.replies_from, rows) = (id.number + 1, 1 + commits.len());
        }
        Step::DropPage(_) => {
            cx.tables.replace_bytes(Table::History, &id.key(), Some(&page), None);
            kept.dropped = Some(DroppedPages::with(kept.dropped, id, &commits));
            kept.bytes -= if id.number < kept.measured_to { bytes } else { 0 };
        }
        _ => (kept.measured_to, kept.bytes) = (id.number + 1, kept.bytes + bytes),
    }
    cx.tables.save(&slot);
    Ok(rows)
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(u64::MAX)
}
