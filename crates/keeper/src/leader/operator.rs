//! Lists effects and parked sends for an operator, and settles effects.

use twinrun_proto::admin::{AdminAnswer, EffectInfo, ShardAsk};
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits;
use twinrun_proto::view::Change;

use super::Leader;
use super::listing::{page, parked_sends};
use crate::lane::{Asker, Context};
use crate::machine::entry::Item;
use crate::machine::rows::EffectRow;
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
        if !matches!(ask, ShardAsk::CatchUp) && self.splitter.is_handing_over(&cx.view) {
            cx.reply(asker, Reply::Moving);
            return Ok(());
        }
        let answer = match ask {
            ShardAsk::Effects { state, after, limit } => {
                let pick = |row| {
                    let info = self.describe_effect(cx, row);
                    (info.state == state)
                        .then(|| EffectInfo { request: Default::default(), ..info })
                };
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
            ShardAsk::Report(report) => {
                self.handle_brought_report(cx, asker, report);
                return Ok(());
            }
            ShardAsk::CatchUp => AdminAnswer::CaughtUp { term: self.proposal.term },
            ShardAsk::Effect(key) => match tables.get(&key)? {
                Some(row) => AdminAnswer::Effect(self.describe_effect(cx, row)),
                None => check_settlement(None, true, None).expect("there is nothing to settle"),
            },
            ShardAsk::Settle { settlement, .. }
                if settlement.note.len().max(settlement.by.len()) > limits::MESSAGE_BYTES =>
            {
                AdminAnswer::Refused(format!("a note may have {} bytes", limits::MESSAGE_BYTES))
            }
            ShardAsk::Settle { key, settlement, seal, dry_run } => {
                let time = cx.scheduler.witnessed_time(cx.now);
                if dry_run {
                    check_settlement(tables.get(&key)?.as_ref(), settlement.performed, time)
                        .unwrap_or(AdminAnswer::Done)
                } else {
                    if self.has_room_for_question(cx, asker) {
                        self.proposal.ask(asker, Item::Settle { key, settlement, seal, time });
                    }
                    return Ok(());
                }
            }
        };
        cx.reply_admin(asker, answer);
        Ok(())
    }

    /// Adds what only the leader knows: why the effect waits to be sent.
    fn describe_effect(&self, cx: &Context, row: EffectRow) -> EffectInfo {
        let mut info = row.describe();
        if let Some(reason) = self.claims.wait_reason(cx.now.moment, &cx.view, info.key) {
            let separator = if info.detail.is_empty() { "" } else { "; " };
            info.detail = format!("{}{separator}{}", reason.describe(), info.detail);
        }
        info
    }
}
