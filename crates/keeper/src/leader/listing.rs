//! Pages through a shard's rows for an operator.

use bytes::Bytes;
use serde::Serialize;
use twinrun_proto::admin::{Page, ParkedSend};
use twinrun_proto::disk::Damaged;
use twinrun_proto::view::View;
use twinrun_proto::{codec, limits};
use twinrun_shard::rows::{
    BatchKey, BookKey, Loss, Losses, LossesKey, Queued, QueuedKey, Unacknowledged,
};
use twinrun_shard::{Portion, Tables};

use super::timing::LIST_SEND_AFTER;
use crate::env::Env;

/// The most rows that one page looks at. It looks at fewer if they are large.
const ROWS_PER_PAGE: usize = 2000;

/// The items that `pick` makes of the rows after `after`. A page never ends within a row's items.
pub fn page<K: BookKey, T: Serialize, I: IntoIterator<Item = T>>(
    tables: &mut Tables,
    after: &[u8],
    limit: u32,
    pick: impl Fn(K::Row) -> I,
) -> Result<Page<T>, Damaged> {
    let Portion { rows, next, .. } = tables.portion::<K>(after, ROWS_PER_PAGE)?;
    let owned = tables.layout()?.owned;
    let (mut items, mut bytes, mut seen) = (Vec::new(), 0, Bytes::copy_from_slice(after));
    for (key, row) in rows {
        let mut picked = pick(row).into_iter().peekable();
        let is_full = items.len() >= limit.max(1) as usize || bytes > limits::BATCH_BYTES;
        if is_full && picked.peek().is_some() {
            return Ok(Page { items, next: Some(seen), owned });
        }
        items.extend(picked.inspect(|item| bytes += codec::with_encoded(item, <[u8]>::len)));
        seen = key;
    }
    Ok(Page { items, next, owned })
}

/// Lost sends, then those in this shard's queue that are parked or have waited long, and then this
/// shard's own that their receiver has long left untaken.
pub fn parked_sends(
    tables: &mut Tables,
    env: &Env,
    view: &View,
    after: &[u8],
    limit: u32,
) -> Result<Page<ParkedSend>, Damaged> {
    const _: () =
        assert!(LossesKey::PREFIX < QueuedKey::PREFIX && QueuedKey::PREFIX < BatchKey::PREFIX);

    let is_late = |since| env.wall() - since > LIST_SEND_AFTER;
    let lost = |loss: Loss| ParkedSend {
        id: loss.id(),
        send: None,
        reason: loss.describe(),
        since: loss.since,
        mark: None,
    };
    let queued = |Queued { id, send, since, parked }| {
        let waits = || match view.is_paused(&send.to, &send.handler) {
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

    let losses = page::<LossesKey, _, _>(tables, after, limit, |Losses(all)| {
        all.into_iter().filter(|loss| loss.is_listed).map(lost)
    })?;
    if let Some(page) = unless_empty::<QueuedKey>(losses) {
        return Ok(page);
    }
    let queued = unless_empty::<BatchKey>(page::<QueuedKey, _, _>(tables, after, limit, queued)?);
    queued.map_or_else(|| page::<BatchKey, _, _>(tables, after, limit, untaken), Ok)
}

/// A page of one kind of row, after whose last the listing goes on with the rows of kind `Next`.
fn unless_empty<Next: BookKey>(page: Page<ParkedSend>) -> Option<Page<ParkedSend>> {
    let has_any = !page.items.is_empty() || page.next.is_some();
    let next = page.next.or_else(|| Some(vec![Next::PREFIX].into()));
    has_any.then_some(Page { items: page.items, next, owned: page.owned })
}
