//! Lists effects and parked sends for an operator, and settles effects.

use bytes::Bytes;
use twinrun_proto::admin::{AdminAnswer, EffectInfo, EffectState, Page, ParkedSend, ShardAsk};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits;
use twinrun_proto::request::Purpose;
use twinrun_proto::view::Change;

use super::Leader;
use super::claims::fence_gone_workers;
use crate::lane::{Asker, Context};
use crate::machine::entry::Item;
use crate::machine::rows::{BookKey, EffectRow, Parcel, SendKey, Stage};
use crate::machine::{Tables, check_settlement};

/// How many rows one page looks at, which bounds how long a listing keeps the lane.
const ROWS_PER_PAGE: usize = 2000;

impl Leader {
    pub fn change_view(&mut self, cx: &mut Context, asker: Asker, change: Change) {
        if self.has_room_for_question(cx, asker) {
            let bytes = twinrun_proto::codec::with_encoded(&change, <[u8]>::len);
            self.proposal.questions.push(asker, 0);
            self.proposal.push_sized(Item::Change(Box::new(change)), bytes);
        }
    }

    pub fn administer(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        (asker, ask): (Asker, ShardAsk),
    ) -> Result<(), Damaged> {
        let answer = match ask {
            ShardAsk::Effects { state, after, limit } => {
                let pick = |row| Some(describe_effect(row)).filter(|info| info.state == state);
                AdminAnswer::Effects(page::<EffectKey, _>(tables, &after, limit, pick)?)
            }
            ShardAsk::ParkedSends { after, limit } => AdminAnswer::ParkedSends(page::<SendKey, _>(
                tables,
                &after,
                limit,
                describe_parked,
            )?),
            ShardAsk::Withhold(key) => {
                if self.has_room_for_question(cx, asker) {
                    self.proposal.ask(asker, Item::Withhold(key));
                }
                return Ok(());
            }
            ShardAsk::CatchUp => AdminAnswer::CaughtUp { term: self.proposal.term },
            ShardAsk::Effect(key) => match tables.get(&key)? {
                Some(row) => AdminAnswer::Effect(describe_effect(row)),
                None => check_settlement(None, true).expect("there is nothing to settle"),
            },
            ShardAsk::Settle { settlement, .. }
                if settlement.note.len().max(settlement.by.len()) > limits::MESSAGE_BYTES =>
            {
                AdminAnswer::Refused(format!("a note may have {} bytes", limits::MESSAGE_BYTES))
            }
            ShardAsk::Settle { key, settlement, dry_run } => {
                let row = tables.get(&key)?;
                if dry_run {
                    check_settlement(row.as_ref(), settlement.performed)
                        .unwrap_or(AdminAnswer::Done)
                } else {
                    if self.has_room_for_question(cx, asker) {
                        row.inspect(|row| fence_gone_workers(cx, &mut self.proposal, row));
                        self.proposal.ask(asker, Item::Settle { key, settlement });
                    }
                    return Ok(());
                }
            }
        };
        cx.reply_admin(asker, answer);
        Ok(())
    }
}

fn page<K: BookKey, T: serde::Serialize>(
    tables: &mut Tables,
    after: &[u8],
    limit: u32,
    pick: impl Fn(K::Row) -> Option<T>,
) -> Result<Page<T>, Damaged> {
    let rows = tables.list::<K>(after, ROWS_PER_PAGE)?;
    let is_last_page = rows.len() < ROWS_PER_PAGE;
    let (mut items, mut bytes, mut seen) = (Vec::new(), 0, Bytes::copy_from_slice(after));
    for (key, row) in rows {
        if let Some(item) = pick(row) {
            if items.len() >= limit.max(1) as usize || bytes > limits::BATCH_BYTES {
                return Ok(Page { items, next: Some(seen) });
            }
            bytes += twinrun_proto::codec::with_encoded(&item, <[u8]>::len);
            items.push(item);
        }
        seen = key;
    }
    Ok(Page { items, next: (!is_last_page).then_some(seen) })
}

pub fn describe_effect(row: EffectRow) -> EffectInfo {
    let (state, settlement) = match row.stage {
        Stage::Open | Stage::Inline | Stage::Notifying => (EffectState::Pending, None),
        Stage::Unknown => (EffectState::Unknown, None),
        Stage::Orphaned => (EffectState::Orphaned, None),
        Stage::Settled(settlement) => (EffectState::Settled, Some(settlement)),
        Stage::Conflict(settlement) => (EffectState::Conflict, Some(settlement)),
    };
    let EffectRow { key, entity, idempotency_key, inline, issued, detail, .. } = row;
    let (service, memo) = (row.effect.service, row.effect.memo);
    let claimed_by = row.claim.map(|token| token.worker);
    EffectInfo {
        key,
        entity,
        idempotency_key,
        state,
        service,
        inline,
        issued,
        claimed_by,
        detail,
        memo,
        settlement,
    }
}

fn describe_parked(Parcel { from, request, parked, .. }: Parcel) -> Option<ParkedSend> {
    let (reason, since) = parked?;
    let is_json = matches!(request.subject.purpose(), Some(Purpose::Plain | Purpose::Bouncing));
    let (to, handler, input) =
        (request.subject.entity, request.handler, is_json.then_some(request.body));
    Some(ParkedSend { from, to, handler, input, reason, since })
}
