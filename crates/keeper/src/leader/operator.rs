//! Lists effects and parked sends for an operator, and settles effects.

use twinrun_proto::admin::{AdminAnswer, EffectInfo, EffectState, ShardAsk};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits;
use twinrun_proto::view::Change;

use super::Leader;
use super::claims::fence_gone_workers;
use super::listing::{page, parked_sends};
use crate::lane::{Asker, Context};
use crate::machine::entry::Item;
use crate::machine::rows::{EffectRow, Stage};
use crate::machine::{Tables, check_settlement};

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
                AdminAnswer::Effects(page::<EffectKey, _, _>(tables, &after, limit, pick)?)
            }
            ShardAsk::ParkedSends { after, limit } => {
                AdminAnswer::ParkedSends(parked_sends(tables, cx.wall(), &after, limit)?)
            }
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
