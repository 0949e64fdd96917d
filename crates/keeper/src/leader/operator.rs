//! Lists effects and parked sends for an operator, and settles effects.

use twinrun_proto::admin::{AdminAnswer, EffectInfo, ShardAsk};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::EffectRow;
use twinrun_shard::{Tables, check_settlement};

use super::effects::{Effects, handle_brought_report};
use super::listing::{page, parked_sends};
use super::proposal::Proposal;
use crate::env::Env;
use crate::out::{Asker, Out};

pub fn handle(
    env: &Env,
    (asker, ask): (Asker, ShardAsk),
    tables: &mut Tables,
    (effects, proposal): (&Effects, &mut Proposal),
    out: &mut Out,
) -> Result<(), Damaged> {
    let answer = match ask {
        ShardAsk::Effects { state, after, limit } => {
            let pick = |row| {
                let info = describe_effect(env, effects, row);
                (info.state == state).then(|| EffectInfo { request: Default::default(), ..info })
            };
            AdminAnswer::Effects(page::<EffectKey, _, _>(tables, &after, limit, pick)?)
        }
        ShardAsk::ParkedSends { after, limit } => {
            AdminAnswer::ParkedSends(parked_sends(tables, env.wall(), &after, limit)?)
        }
        ShardAsk::Withhold(key) => {
            proposal.ask(env, (asker, 0), Item::Withhold(key), out);
            return Ok(());
        }
        ShardAsk::Commits(ask) => {
            let bytes = (128 * ask.limit as usize).min(twinrun_shard::history::ANSWER_BYTES);
            proposal.ask(env, (asker, bytes), Item::Commits(ask), out);
            return Ok(());
        }
        ShardAsk::Report(report) => {
            handle_brought_report(env, asker, report, proposal, out);
            return Ok(());
        }
        ShardAsk::CatchUp => AdminAnswer::CaughtUp { term: proposal.term },
        ShardAsk::Effect(key) => match tables.get(&key)? {
            Some(row) => AdminAnswer::Effect(describe_effect(env, effects, row)),
            None => check_settlement(None, true, None).expect("there is nothing to settle"),
        },
        ShardAsk::Settle { settlement, .. }
            if settlement.note.len().max(settlement.by.len()) > limits::MESSAGE_BYTES =>
        {
            AdminAnswer::Refused(format!("a note may have {} bytes", limits::MESSAGE_BYTES))
        }
        ShardAsk::Settle { key, settlement, seal, dry_run } => {
            let time = env.witnessed;
            if dry_run {
                check_settlement(tables.get(&key)?.as_ref(), settlement.performed, time)
                    .unwrap_or(AdminAnswer::Done)
            } else {
                proposal.ask(env, (asker, 0), Item::Settle { key, settlement, seal, time }, out);
                return Ok(());
            }
        }
    };
    out.reply_admin(asker, answer);
    Ok(())
}

/// Adds what only the leader knows: why the effect waits to be sent.
fn describe_effect(env: &Env, effects: &Effects, row: EffectRow) -> EffectInfo {
    let mut info = row.describe();
    if let Some(reason) = effects.claims.wait_reason(env.now.moment, &env.view, info.key) {
        let separator = if info.detail.is_empty() { "" } else { "; " };
        info.detail = format!("{}{separator}{}", reason.describe(), info.detail);
    }
    info
}
