//! Converts effects, and the holds of inline ones.

use twinrun_proto::Incarnation;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Effect, News, Notice, Settlement, Token};
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_released as released;

use super::{sends, unchanged};
use crate::rows::{Awaited, Delivery, EffectRow, Hold, Stage, Suspended};

pub fn row(old: released::rows::EffectRow) -> EffectRow {
    EffectRow {
        key: unchanged(&old.key),
        entity: old.entity,
        idempotency_key: old.idempotency_key,
        effect: effect(old.effect),
        inline: old.inline,
        issued: old.issued,
        delivery: delivery(old.delivery),
        stage: stage(old.stage),
        claim: old.claim.map(token),
        unfenced: old.unfenced.into_iter().map(token).collect(),
        first_sent: old.first_sent,
        resent: old.resent,
        answer_told: old.answer_told,
        repair: old.repair,
        detail: old.detail,
    }
}

pub fn hold(old: released::rows::Hold) -> Result<Hold, Damaged> {
    Ok(Hold {
        entity: old.entity,
        suspended: old.suspended.map(|old| suspended(*old).map(Box::new)).transpose()?,
        orphans: old.orphans.iter().map(unchanged).collect(),
    })
}

pub fn notice(released::effect::Notice { memo, news }: released::effect::Notice) -> Notice {
    use released::effect::News as Old;

    let news = match news {
        Old::Answered(answer) => News::Answered(answer),
        Old::Settled { performed } => News::Settled { performed },
        Old::AnsweredAfterSettlement { answer, performed } => {
            News::AnsweredAfterSettlement { answer, performed }
        }
        Old::Unknown => News::Unknown,
    };
    Notice { memo, news }
}

fn effect(old: released::effect::Effect) -> Effect {
    Effect {
        ordinal: old.ordinal,
        service: old.service,
        request: old.request,
        timeout: old.timeout,
        on_outcome: old.on_outcome,
        on_orphan: old.on_orphan,
        memo: old.memo,
        trace: old.trace,
    }
}

fn delivery(old: released::rows::Delivery) -> Delivery {
    use released::rows::Delivery as Old;

    match old {
        Old::Unclaimed => Delivery::Unclaimed,
        Old::Claimed => Delivery::Claimed,
        Old::Doubtful => Delivery::Doubtful,
        Old::Answered(answer) => Delivery::Answered(answer),
    }
}

fn stage(old: released::rows::Stage) -> Stage {
    use released::rows::Stage as Old;

    let settlement = |released::effect::Settlement { performed, by, note, at }| Settlement {
        performed,
        by,
        note,
        at,
    };
    match old {
        Old::Open => Stage::Open,
        Old::Inline => Stage::Inline,
        Old::Orphaned => Stage::Orphaned,
        Old::Notifying => Stage::Notifying,
        Old::Unknown => Stage::Unknown,
        Old::Settled(old) => Stage::Settled(settlement(old)),
        Old::Conflict(old) => Stage::Conflict(settlement(old)),
    }
}

fn token(old: released::effect::Token) -> Token {
    let released::effect::Token { worker, incarnation, shard, term, number } = old;
    Token { worker, incarnation: Incarnation(incarnation.0), shard, term, number }
}

fn suspended(old: released::rows::Suspended) -> Result<Suspended, Damaged> {
    let awaited = |released::rows::Awaited { key, call, asked }| Awaited {
        key: unchanged(&key),
        call,
        asked,
    };
    Ok(Suspended {
        request: sends::request(old.request)?,
        build: old.build,
        tape: tape(old.tape),
        awaits: old.awaits.map(awaited),
        effects: old.effects.iter().map(|(ordinal, key)| (*ordinal, unchanged(key))).collect(),
        next_ordinal: old.next_ordinal,
    })
}

pub fn tape(
    released::tape::Tape { began, turn, seed, prelude, events }: released::tape::Tape,
) -> Tape {
    use released::tape::Observed as Old;

    let event = |released::tape::Event { call, asked, at, observed, .. }| {
        let observed = match observed {
            Old::Answer(answer) => Observed::Answer(answer),
            Old::NoAnswer(why) => Observed::NoAnswer(why),
            Old::Done => Observed::Done,
            Old::NotSent(why) => Observed::NotSent(why),
        };
        Event::new(call, asked, at, observed)
    };
    Tape { began, turn, seed, prelude, events: events.into_iter().map(event).collect() }
}
