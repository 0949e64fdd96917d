//! What a lane does to keep one store within the keeper's budget.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use twinrun_proto::disk::{RowFn, Table, Task};

use super::background::Background;
use super::layers::Layers;
use super::live_states::LiveStates;
use super::merge::Source;
use super::tables::Tables;
use crate::Shared;
use crate::budget::Share;

/// A store looks at the budget whenever it has taken in this much, as all lanes share its counters.
const TENDED_BYTES: usize = if cfg!(test) { 64 } else { 16 << 10 };

pub struct CacheUpkeep {
    share: Share,
    /// A table's changes are frozen at this size.
    pub spill_bytes: usize,
    usual_spill_bytes: usize,
    /// These two are as of the last look at the budget.
    written_bytes: usize,
    cached_bytes: u64,
    is_unwanted: Option<RowFn<bool>>,
    estimate: Option<Background<LiveStates>>,
    /// The newest run that an estimate has covered.
    estimated_run: Option<u64>,
}

impl CacheUpkeep {
    pub fn new(shared: &Shared, share: Option<Share>, layers: &Layers, tables: &Tables) -> Self {
        let (budget, usual_spill_bytes) = (&shared.stores.cache.budget, shared.stores.spill_bytes);
        layers.has_cold_states.store(tables.states.is_cold(), Relaxed);
        Self {
            share: share.unwrap_or_else(|| Share::of(budget)),
            spill_bytes: budget.spill_bytes(usual_spill_bytes),
            usual_spill_bytes,
            written_bytes: 0,
            cached_bytes: tables.states.rows().memory(),
            is_unwanted: None,
            estimate: None,
            estimated_run: None,
        }
    }

    /// Call this after each write and each fetch. So a store that is only being filled stays bounded too.
    #[inline]
    pub fn note_added(&mut self, written_bytes: usize, layers: &Layers, tables: &mut Tables) {
        self.written_bytes += written_bytes;
        if self.written_bytes >= TENDED_BYTES
            || written_bytes == 0 && self.growth(tables) >= TENDED_BYTES as u64
        {
            self.tend(layers, tables);
        }
    }

    fn growth(&self, tables: &Tables) -> u64 {
        tables.states.rows().memory().saturating_sub(self.cached_bytes)
    }

    /// Tells the budget what the store holds, and evicts a few states. Returns whether more should go.
    pub fn tend(&mut self, layers: &Layers, tables: &mut Tables) -> bool {
        let added = self.growth(tables).max(std::mem::take(&mut self.written_bytes) as u64);
        let frozen_bytes = layers.frozen_bytes.load(Relaxed) as u64;
        self.share.set_books_and_changes(tables.memory_of_book_and_changes(), frozen_bytes);
        let budget = &self.share.budget;
        budget.note_added(added);
        self.spill_bytes = budget.spill_bytes(self.usual_spill_bytes);
        let is_behind = tables.states.sweep(budget.hand(), || layers.frozen(Table::State));
        layers.has_cold_states.store(tables.states.is_cold(), Relaxed);
        self.cached_bytes = tables.states.rows().memory();
        self.share.set_states(self.cached_bytes);
        is_behind
    }

    pub fn note_shed(&mut self, is_unwanted: RowFn<bool>, layers: &Layers) {
        (self.is_unwanted, self.estimate, self.estimated_run) = (Some(is_unwanted), None, None);
        if layers.has_cold_states.load(Relaxed) {
            layers.state_bytes.store(0, Relaxed);
        }
    }

    /// A cold store cannot count its states, so it has them estimated whenever it has a new run.
    pub fn estimate_states(&mut self, shared: &Arc<Shared>, layers: &Layers) {
        if let Some(estimate) = &mut self.estimate {
            match estimate.poll() {
                Ok(None) => return,
                Ok(Some(live)) => layers.state_bytes.store(live.bytes, Relaxed),
                Err(damage) => layers.report(damage),
            }
            self.estimate = None;
        }
        if !layers.has_cold_states.load(Relaxed) {
            return;
        }
        let runs = layers.runs(Table::State);
        let newest = runs.last().map(|run| run.file.id);
        if std::mem::replace(&mut self.estimated_run, newest) != newest {
            let (hasher, is_unwanted) = (layers.hasher, self.is_unwanted.clone());
            self.estimate = Some(Background::start(shared, layers.shard, move |_| {
                let sources = Vec::from_iter(runs.into_iter().map(Source::Run));
                LiveStates::estimate(&sources, hasher, |key, value| {
                    is_unwanted.as_ref().is_some_and(|it| it(Table::State, key, value))
                })
            }));
        }
    }
}
