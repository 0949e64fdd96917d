//! Decides when each of a shard's unknown effects is looked up at its service.
//!
//! An outage can leave thousands unknown, so each service's lookups have a slow, fixed pace. A paused
//! service gets none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::effect::EffectKey;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Name, Now};
use twinrun_shard::rows::EffectRow;

use super::timing::{LEAST_LOOKUP_RATE, LOOKUP_RATE};

#[derive(Default)]
pub struct LookupSchedule(BTreeMap<Name, Line>);

/// The lookups that one service is yet to get.
#[derive(Default)]
struct Line {
    due: BTreeMap<EffectKey, Moment>,
    in_order: BTreeSet<(Moment, EffectKey)>,
    /// When the pace allows the next.
    next: Moment,
}

impl Line {
    fn ready_at(&self) -> Moment {
        self.in_order.first().map_or(Moment::NEVER, |(due, _)| self.next.max(*due))
    }
}

impl LookupSchedule {
    /// Call this when an effect's row has been loaded, has changed, or is gone.
    pub fn review(&mut self, now: Now, key: EffectKey, row: Option<&EffectRow>) {
        for line in self.0.values_mut() {
            if let Some(due) = line.due.remove(&key) {
                line.in_order.remove(&(due, key));
            }
        }
        if let Some(row) = row
            && let Some(due) = row.lookup_due()
        {
            let line = self.0.entry(row.effect.service.clone()).or_default();
            let due = now.moment + (due - now.wall);
            line.due.insert(key, due);
            line.in_order.insert((due, key));
        }
    }

    /// The effects to look up now. Each is forgotten until its row changes.
    pub fn take_due(&mut self, now: Moment, view: &View) -> impl Iterator<Item = EffectKey> {
        self.0.iter_mut().filter_map(move |(service, line)| {
            if line.ready_at() > now || view.policy(service).paused {
                return None;
            }
            let share = LOOKUP_RATE / f64::from(view.slots.count().max(1));
            line.next = now + Duration::from_secs_f64(1.0 / share.max(LEAST_LOOKUP_RATE));
            let (_, key) = line.in_order.pop_first()?;
            line.due.remove(&key);
            Some(key)
        })
    }

    pub fn next_wake(&self, view: &View) -> Moment {
        let lines = self.0.iter().filter(|(service, _)| !view.policy(service).paused);
        lines.map(|(_, line)| line.ready_at()).min().unwrap_or(Moment::NEVER)
    }
}
