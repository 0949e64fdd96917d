//! Decides when each of a shard's unknown effects is looked up at its service.
//!
//! An outage can leave thousands unknown, so each service's lookups have a slow, fixed pace. A paused
//! service gets none, and one that an operator has limited gets them no faster than it gets effects.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::effect::EffectKey;
use twinrun_proto::view::{ServicePolicy, View};
use twinrun_proto::{Moment, Name, Now};
use twinrun_shard::rows::{EffectRow, EffectStage};

use crate::leader::lookup_pace::lookup_interval;

#[derive(Default)]
pub struct LookupSchedule(BTreeMap<Name, Line>);

/// The lookups that one service is yet to get.
#[derive(Default)]
struct Line {
    due: BTreeMap<EffectKey, Moment>,
    /// Those of effects whose requests have ended.
    ended: BTreeSet<(Moment, EffectKey)>,
    /// Those of effects whose requests the service still holds.
    overdue: BTreeSet<(Moment, EffectKey)>,
    /// When the pace allows the next.
    next: Moment,
}

impl Line {
    /// The next lookup, and when it may go. Under a limit on open requests, an effect has only one.
    fn first(&self, policy: ServicePolicy) -> Option<(Moment, EffectKey)> {
        let overdue = self.overdue.first().filter(|_| policy.max_in_flight.is_none());
        let (due, key) = self.ended.first().into_iter().chain(overdue).min()?;
        (!policy.paused).then_some((self.next.max(*due), *key))
    }

    fn remove(&mut self, key: EffectKey) {
        if let Some(due) = self.due.remove(&key) {
            self.ended.remove(&(due, key));
            self.overdue.remove(&(due, key));
        }
    }
}

impl LookupSchedule {
    /// Call this when an effect's row has been loaded, has changed, or is gone.
    pub fn review(&mut self, now: Now, key: EffectKey, row: Option<&EffectRow>) {
        self.0.values_mut().for_each(|line| line.remove(key));
        if let Some(row) = row
            && let Some(due) = row.lookup_due()
        {
            let line = self.0.entry(row.effect.service.clone()).or_default();
            let due = now.moment + (due - now.wall);
            line.due.insert(key, due);
            let is_overdue = row.claims.iter().any(|it| it.progress == EffectStage::Overdue);
            if is_overdue { &mut line.overdue } else { &mut line.ended }.insert((due, key));
        }
    }

    /// The effects to look up now. Each is forgotten until its row changes.
    pub fn take_due(&mut self, now: Moment, view: &View) -> impl Iterator<Item = EffectKey> {
        self.0.iter_mut().filter_map(move |(service, line)| {
            let policy = view.policy(service);
            let (_, key) = line.first(policy).filter(|(at, _)| *at <= now)?;
            line.next = now + lookup_interval(policy, view.slots.count());
            line.remove(key);
            Some(key)
        })
    }

    pub fn next_wake(&self, view: &View) -> Moment {
        let firsts = self.0.iter().filter_map(|(service, line)| line.first(view.policy(service)));
        firsts.min().map_or(Moment::NEVER, |(at, _)| at)
    }
}

#[test]
fn a_limited_service_gets_lookups_slowly_and_none_beside_an_open_request() {
    let free = ServicePolicy::default();
    let in_flight = ServicePolicy { max_in_flight: Some(5), ..free };
    let per_s = ServicePolicy { max_per_s: Some(10), ..free };
    assert_eq!(
        [free, in_flight, per_s].map(|it| lookup_interval(it, 5).as_millis()),
        [100, 5000, 500]
    );

    let key = EffectKey::new(twinrun_proto::ShardId(0), twinrun_proto::InvocationId([1; 16]), 0);
    let line = Line { overdue: [(Moment(1), key)].into(), ..Line::default() };
    assert_eq!([free, in_flight, per_s].map(|it| line.first(it).is_some()), [true, false, true]);
}
