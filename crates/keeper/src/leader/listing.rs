//! Prepares an operator's list for the log, through which every replica answers it.

use bytes::Bytes;
use twinrun_proto::admin::{AdminAnswer, Page};
use twinrun_proto::disk::Damaged;
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::view::View;
use twinrun_proto::{Seal, Timestamp, codec};
use twinrun_shard::Tables;
use twinrun_shard::entry::ListQuestion;

use super::effects::Effects;
use super::timing::LIST_SEND_AFTER;
use crate::env::Env;

pub struct Draft {
    pub question: ListQuestion,
    /// What the leader's own rows say now.
    pub answer: AdminAnswer,
    /// An empty page takes as long as a full one, so the rows that it looks at count as well.
    pub cost_in_bytes: usize,
}

pub fn draft(
    env: &Env,
    ask: ListAsk,
    nonce: Seal,
    through: Option<Bytes>,
    effects: &Effects,
    view: &View,
    tables: &mut Tables,
) -> Result<Draft, Damaged> {
    let late_before = Timestamp(env.wall().0.saturating_sub(LIST_SEND_AFTER.as_micros() as u64));
    let paused_handlers = match ask {
        ListAsk::Page { list: List::ParkedSends, .. } => view.paused_handlers.clone(),
        _ => Default::default(),
    };
    let waits = Default::default();
    let question = ListQuestion { ask, nonce, through, late_before, paused_handlers, waits };
    let (answer, row_bytes) = question.draft(tables)?;
    let (through, listed) = match &answer {
        AdminAnswer::Effects(Page { next, items, .. }) => (next.clone(), &items[..]),
        AdminAnswer::Effect(effect) => (None, std::slice::from_ref(effect)),
        AdminAnswer::ParkedSends(Page { next, .. })
        | AdminAnswer::Interventions(Page { next, .. })
        | AdminAnswer::Timers(Page { next, .. })
        | AdminAnswer::Audit(Page { next, .. })
        | AdminAnswer::Loans(Page { next, .. }) => (next.clone(), &[][..]),
        AdminAnswer::Names(names) => (names.last.clone().map(Bytes::from), &[][..]),
        _ => (None, &[][..]),
    };
    let reason = |key| Some((key, effects.claims.wait_reason(env.now.moment, &effects.view, key)?));
    let waits = listed.iter().filter_map(|effect| reason(effect.key)).collect();
    let cost_in_bytes = row_bytes + codec::with_encoded(&answer, <[u8]>::len);
    Ok(Draft { question: ListQuestion { through, waits, ..question }, answer, cost_in_bytes })
}
