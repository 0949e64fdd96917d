//! Finds the effects that the last cut released, when that cut's own record is damaged.
//!
//! A cut is written after its log, so the log is there and a listing finds it. Without the record,
//! nothing shows where the shards fit together, so this log is read for its effects and is not restored.

use anyhow::Context;
use twinrun_proto::disk::{LogEntry, LogId};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::{ShardId, Timestamp};

use super::{Findings, Reader, Replay, Shard};
use crate::layout::{Base, BaseId, Cut};

/// Empty unless a damaged record follows the cut `last`.
pub fn effects_of_damaged_cut(reader: Reader, last: &Cut) -> anyhow::Result<Findings> {
    let mut effects = Findings::default();
    let Some(damage) = reader.runtime.block_on(reader.timeline.damage_after(last))? else {
        return Ok(effects);
    };
    tracing::warn!("{damage}; its commits are left out, and its effects are listed");
    // A chain with no base releases no effect, and nor does one that follows forgotten commits.
    let base = base_of_next_cut(reader, last)?.filter(|_| last.chain.abandoned.is_none());
    let Some(base) = base else { return Ok(effects) };
    let mut replay = Replay::load(reader, base)?;
    replay.advance_to(last.number)?;
    for id in (0..).map(ShardId) {
        if usize::from(id.0) == replay.shards.len() {
            if !replay.shards.iter().any(|parent| parent.charters.contains_key(&id)) {
                break;
            }
            replay.start_child(id)?;
        }
        let after = last.part(id).map_or(0, |part| part.head.index());
        replay.shards[usize::from(id.0)].replay_listed_log(reader, after, &mut effects)?;
    }
    Ok(effects)
}

/// The damaged cut may have been the first of its chain to name a base.
fn base_of_next_cut(reader: Reader, last: &Cut) -> anyhow::Result<Option<BaseId>> {
    let Reader { timeline, runtime, .. } = reader;
    if last.chain.latest_base.is_some() {
        return Ok(last.chain.latest_base);
    }
    let names = runtime.block_on(timeline.location.list(&format!("{}/bases", timeline.id)))?;
    for base in names.iter().filter_map(|name| base_named(name)) {
        if (last.chain.first_cut..=last.number).contains(&base.after_cut)
            && runtime.block_on(timeline.find::<Base>(&base.manifest_name()))?.is_some()
        {
            return Ok(Some(base));
        }
    }
    Ok(None)
}

fn base_named(name: &str) -> Option<BaseId> {
    let (after_cut, random) = name.split_once('-')?;
    let (after_cut, random) = (after_cut.parse().ok()?, u64::from_str_radix(random, 16).ok()?);
    Some(BaseId { after_cut, begun: Timestamp::default(), random })
}

fn end_of_segment(name: &str) -> Option<LogId> {
    let mut numbers = name.split('-').skip(1).map(str::parse);
    Some(LogId { index: numbers.next()?.ok()?, term: numbers.next()?.ok()? })
}

impl Shard {
    fn replay_listed_log(
        &mut self,
        reader: Reader,
        after: u64,
        effects: &mut Findings,
    ) -> anyhow::Result<()> {
        let Reader { timeline, runtime, .. } = reader;
        let (folder, reached) = (format!("log/{}", self.id.0), self.state.head().last_entry());
        let names = runtime.block_on(timeline.names_after(&format!("{folder}/{after:020}")))?;
        let mut segments: Vec<_> =
            names.iter().filter_map(|name| Some((end_of_segment(name)?, name))).collect();
        // Those of an earlier term were lost in a forced recovery.
        segments.retain(|(end, _)| end.term >= reached.term);
        segments.sort_unstable();
        self.findings = Some(Findings::default());
        // The cut lay at the end of one of them, and a split may have moved its open effects since.
        for name in [None].into_iter().chain(segments.iter().map(|(_, name)| Some(name))) {
            if let Some(name) = name.map(|name| format!("{folder}/{name}")) {
                let entries: Vec<LogEntry> = runtime.block_on(timeline.read(&name))?;
                let applied = entries.iter().try_for_each(|entry| self.apply(entry));
                applied.with_context(|| format!("cannot replay {}", timeline.show(&name)))?;
            }
            for row in self.state.tables.all_applied::<EffectKey>()? {
                // `get` hides the stale rows of a split's other half.
                effects
                    .add_open(self.state.tables.get(&row.key)?.filter(|it| it.may_have_happened()));
            }
        }
        effects.merge(self.findings.take().unwrap_or_default());
        Ok(())
    }
}
