//! Lists timers in the order in which they must fire: by time, and then as they were set.
//!
//! The keys of timers that were set before protocol 6 sort by time alone. So where more are due
//! together than one batch holds, all those keys are first read, a batch at a time, and sorted.
//!
//! During a split, any number of the rows may be the other shard's. So a step looks at only a batch
//! of rows, whoever they belong to.

use bytes::Bytes;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::Damaged;

use crate::Tables;
use crate::rows::{BookKey, Key, Timer, TimerKey};
use crate::tables::Portion;

#[derive(Default)]
pub struct FiringOrder {
    /// No timer of this shard has a raw key up to this one. A shard that has slots never gains more,
    /// so only a new timer can change that.
    passed: Vec<u8>,
    /// The time of the last group that was too large for a batch.
    due: Option<u64>,
    /// The raw key up to which that group has been read, until all of it has.
    read_to: Option<Bytes>,
    /// Its timers from before protocol 6. Once all are read, the next to fire is the last.
    older: Vec<TimerKey>,
}

pub enum NextTimers {
    /// Up to a batch, of which some may not be due yet.
    Listed(Vec<TimerKey>),
    /// Only another shard's timers were found. This one has none that is due before then.
    NoneBefore(Timestamp),
    /// Ask again at once.
    Sorting,
}

impl FiringOrder {
    /// Call this for each new timer, once it is stored.
    pub fn note_set(&mut self, due: Timestamp) {
        let mut before = [TimerKey::PREFIX; 9];
        before[1..].copy_from_slice(&due.0.to_be_bytes());
        if before[..] < self.passed[..] {
            self.passed = before.into();
        }
    }

    pub fn next(
        &mut self,
        tables: &mut Tables,
        now: Timestamp,
        batch: usize,
    ) -> Result<NextTimers, Damaged> {
        if tables.layout()?.owned.is_none() {
            return Ok(NextTimers::Listed(Vec::new()));
        }
        if let Some(after) = self.read_to.take() {
            self.read_on(tables, &after, batch)?;
            return Ok(NextTimers::Sorting);
        }
        while let Some(key) = self.older.last()
            && tables.get(key)?.is_none()
        {
            self.older.pop();
        }
        if !self.older.is_empty() {
            return Ok(NextTimers::Listed(self.older.iter().rev().take(batch).copied().collect()));
        }
        self.older.shrink_to_fit();

        let Portion { rows, foreign, next } = tables.portion::<TimerKey>(&self.passed, batch)?;
        let mut foreign = foreign.iter().rev().map(|timer| timer.key.raw());
        if let Some(raw) = foreign.find(|raw| rows.first().is_none_or(|it| raw[..] < it.0[..])) {
            self.passed = raw.to_vec();
        }
        // No row that is still unread is due before the next one, whoever that belongs to.
        let following = match next {
            Some(last) => dues(&tables.portion::<TimerKey>(&last, 1)?).next(),
            None => None,
        };
        let mut keys: Vec<_> = rows.into_iter().map(|(_, timer)| timer.key).collect();
        match following {
            Some(due) if keys.is_empty() => return Ok(NextTimers::NoneBefore(Timestamp(due))),
            Some(due) if keys[0].due != due => keys.retain(|key| key.due != due),
            Some(due) if due <= now.0 && self.due != following => {
                (self.due, self.read_to) = (following, Some(self.passed.clone().into()));
                return Ok(NextTimers::Sorting);
            }
            _ => {}
        }
        // The sort is stable, and the newer keys are in order already.
        keys.sort_by_key(|key| (key.due, is_newer(key), (!is_newer(key)).then_some(key.set)));
        Ok(NextTimers::Listed(keys))
    }

    fn read_on(&mut self, tables: &mut Tables, after: &[u8], batch: usize) -> Result<(), Damaged> {
        let portion = tables.portion::<TimerKey>(after, batch)?;
        let is_in_group = |due| Some(due) <= self.due;
        let keys = portion.rows.iter().map(|(_, timer)| timer.key);
        self.older.extend(keys.filter(|key| is_in_group(key.due) && !is_newer(key)));
        self.read_to = portion.next.clone().filter(|_| dues(&portion).all(is_in_group));
        if self.read_to.is_none() {
            self.older.sort_unstable_by_key(|key| std::cmp::Reverse((key.due, key.set)));
        }
        Ok(())
    }
}

fn dues(portion: &Portion<Timer>) -> impl Iterator<Item = u64> {
    portion.rows.iter().map(|(_, timer)| timer).chain(&portion.foreign).map(|timer| timer.key.due)
}

/// Whether it was set under protocol 6 or later, which always sets this bit.
fn is_newer(key: &TimerKey) -> bool {
    key.set.0 >> 63 == 1
}

#[cfg(test)]
mod tests {
    use twinrun_proto::codec::encode;
    use twinrun_proto::outcome::Outgoing;
    use twinrun_proto::slots::SlotMap;
    use twinrun_proto::{Entity, ShardId};

    use super::*;
    use crate::rig::{Rig, account};
    use crate::rows::{Layout, LayoutKey};

    const BATCH: usize = 8;

    /// A shard that has released half of its slots, with an entity that stayed and one that moved.
    struct Parent {
        rig: Rig,
        order: FiringOrder,
        entities: [Entity; 2],
    }

    impl Parent {
        fn new() -> Self {
            let (mut rig, mut routes) = (Rig::new(), SlotMap::unsplit(1));
            routes.split(ShardId(0), 1 << 15);
            let entities = [0, 1].map(|shard| {
                let mut all = (0..).map(|n: u32| account(&n.to_string()));
                all.find(|it| routes.shard_of(it) == ShardId(shard)).unwrap()
            });
            let layout = Layout { owned: routes.range_of(ShardId(0)), routes };
            rig.state.tables.store.put(LayoutKey::TABLE, &LayoutKey.raw(), Some(&encode(&layout)));
            rig.state.tables.roll_back(0, rig.state.tables.sum);
            Self { rig, order: FiringOrder::default(), entities }
        }

        /// Its key is one from before protocol 6, which does not sort by `number`.
        fn set(&mut self, due: u64, number: u64, has_moved: bool) {
            let from = self.entities[usize::from(has_moved)].clone();
            let (to, handler, body) = (from.clone(), "note".into(), "1".into());
            let send = Outgoing { to, handler, body, delay: None, bounce: None };
            let key = TimerKey { due, set: (number, 0) };
            let row = encode(&Timer { key, from, send, cause: None, id: None });
            self.rig.state.tables.store.put(TimerKey::TABLE, &key.raw(), Some(&row));
            self.order.note_set(Timestamp(due));
        }

        /// Returns the numbers of those that fire by `now`, and how many steps that took.
        fn fire(&mut self, now: u64) -> (Vec<u64>, usize) {
            let (tables, mut fired) = (&mut self.rig.state.tables, Vec::new());
            for steps in 1.. {
                match self.order.next(tables, Timestamp(now), BATCH).unwrap() {
                    NextTimers::Sorting => {}
                    NextTimers::NoneBefore(due) if due.0 <= now => {}
                    NextTimers::Listed(keys) if keys.first().is_some_and(|it| it.due <= now) => {
                        for key in keys.iter().filter(|key| key.due <= now) {
                            tables.store.put(TimerKey::TABLE, &key.raw(), None);
                            fired.push(key.set.0);
                        }
                    }
                    _ => return (fired, steps),
                }
            }
            unreachable!()
        }
    }

    #[test]
    fn timers_that_have_moved_are_not_read_until_they_are_due() {
        let mut parent = Parent::new();
        (1..1000).for_each(|number| parent.set(50, number, true));
        parent.set(10, 1000, false);
        // A step that reads as far as this row fails.
        let (tables, key) = (&mut parent.rig.state.tables, TimerKey { due: 60, set: (1, 0) });
        tables.store.put(TimerKey::TABLE, &key.raw(), Some(&[0xff]));
        assert_eq!(parent.fire(20).0, [1000]);
    }

    #[test]
    fn timers_that_have_moved_are_passed_in_steps_and_only_once() {
        let mut parent = Parent::new();
        (1..=800).for_each(|number| parent.set(number, number, true));
        parent.set(900, 900, false);
        let (fired, steps) = parent.fire(1000);
        assert!(fired == [900] && steps >= 800 / BATCH, "{fired:?} in {steps} steps");
        parent.set(950, 950, false);
        assert_eq!(parent.fire(1000), (vec![950], 2));
    }

    #[test]
    fn a_timer_that_is_set_among_those_that_were_passed_fires() {
        let mut parent = Parent::new();
        (1..100).for_each(|number| parent.set(50, number, true));
        for (due, number) in [(60, 127), (50, 128), (40, 129)] {
            parent.set(due, number, false);
            assert_eq!(parent.fire(70).0, [number]);
        }
    }

    #[test]
    fn timers_keep_their_order_among_those_that_have_moved() {
        for (together, one_in) in [(1, 2), (5, 3), (300, 2), (300, 37), (1000, 101)] {
            let mut parent = Parent::new();
            (1..1000).for_each(|it| parent.set(it / together, it, it % one_in != 0));
            let stayed = Vec::from_iter((1..1000).filter(|it| it % one_in == 0));
            assert_eq!(parent.fire(1000).0, stayed, "{together}, {one_in}");
        }
    }
}
