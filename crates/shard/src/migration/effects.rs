//! Converts effects, and the holds of inline ones.

use twinrun_proto::NodeId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Effect, Settlement};
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_released as released;

use super::{sends, unchanged};
use crate::rows::{Awaited, EffectRow, Hold, Kind, Origin, Received, Stage, Suspended};

/// The upgrade is a full stop, so no worker of the release will report on its claims. An effect that
/// was being sent may have been performed, as after the loss of its sender.
pub fn row(old: released::rows::EffectRow) -> EffectRow {
    use released::rows::{Delivery, Stage as Old};

    let settlement = |released::effect::Settlement { performed, by, note, at }| Settlement {
        performed,
        by,
        note,
        at,
    };
    let is_untold = match old.delivery {
        Delivery::Unclaimed | Delivery::Claimed => false,
        Delivery::Doubtful => true,
        Delivery::Answered(_) => !old.answer_told,
    };
    let (stage, is_judging, is_stopped) = match old.stage.clone() {
        Old::Open => (Stage::Open, false, false),
        Old::Notifying => (Stage::Open, true, false),
        Old::Unknown => (Stage::Open, false, true),
        Old::Inline if is_untold => (Stage::InlineUnknown, false, true),
        Old::Inline => (Stage::Inline, old.answer_told, false),
        Old::Orphaned => (Stage::Orphaned, old.answer_told, true),
        Old::Settled(old) => (Stage::Settled(settlement(old)), false, true),
        Old::Conflict(old) => (Stage::Conflict(settlement(old)), false, true),
    };
    let last_sender = old.claim.map(|token| token.worker);
    let (answers, maybe_performed) = match old.delivery {
        Delivery::Unclaimed => (Vec::new(), old.resent),
        Delivery::Answered(answer) if old.stage != Old::Unknown => {
            (vec![Received { sender: last_sender.unwrap_or(NodeId(0)), answer }], old.resent)
        }
        Delivery::Answered(_) | Delivery::Claimed | Delivery::Doubtful => (Vec::new(), true),
    };
    let was_sent = maybe_performed || !answers.is_empty();
    let issuer = (old.entity, old.idempotency_key);
    EffectRow {
        origin: Origin {
            kind: if old.inline { Kind::Inline } else { Kind::Committed },
            build: None,
        },
        is_judging: is_judging && !answers.is_empty(),
        answers,
        maybe_performed,
        is_stopped,
        attempts: was_sent.into(),
        first_sent: old.first_sent.filter(|_| was_sent),
        last_sender,
        repair: old.repair,
        detail: old.detail,
        ..EffectRow::new(unchanged(&old.key), issuer, effect(old.effect), stage, old.issued)
    }
}

pub fn hold(old: released::rows::Hold) -> Result<Hold, Damaged> {
    Ok(Hold {
        extras: Default::default(),
        entity: old.entity,
        suspended: old.suspended.map(|old| suspended(*old).map(Box::new)).transpose()?,
        orphans: old.orphans.iter().map(unchanged).collect(),
    })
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
