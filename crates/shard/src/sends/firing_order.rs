//! Lists timers in the order in which they must fire: by time, and then as they were set.
//!
//! The keys of timers that were set before protocol 6 sort by time alone. So where more are due
//! together than one batch holds, all those keys are first read, a batch at a time, and sorted.

use bytes::Bytes;
use twinrun_proto::Timestamp;
use twinrun_proto::disk::Damaged;

use crate::Tables;
use crate::rows::TimerKey;

#[derive(Default)]
pub struct FiringOrder {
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
    /// Ask again at once.
    Sorting,
}

impl FiringOrder {
    pub fn next(
        &mut self,
        tables: &mut Tables,
        now: Timestamp,
        batch: usize,
    ) -> Result<NextTimers, Damaged> {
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

        let listed = tables.list::<TimerKey>(&[], batch)?;
        let following = match listed.last() {
            Some((last, _)) => tables.list::<TimerKey>(last, 1)?.pop().map(|(_, it)| it.key.due),
            None => None,
        };
        let mut keys: Vec<_> = listed.into_iter().map(|(_, timer)| timer.key).collect();
        match following {
            Some(due) if keys[0].due != due => keys.retain(|key| key.due != due),
            Some(due) if due <= now.0 && self.due != following => {
                (self.due, self.read_to) = (following, Some(Bytes::new()));
                return Ok(NextTimers::Sorting);
            }
            _ => {}
        }
        // The sort is stable, and the newer keys are in order already.
        keys.sort_by_key(|key| (key.due, is_newer(key), (!is_newer(key)).then_some(key.set)));
        Ok(NextTimers::Listed(keys))
    }

    fn read_on(&mut self, tables: &mut Tables, after: &[u8], batch: usize) -> Result<(), Damaged> {
        for (raw, timer) in tables.list::<TimerKey>(after, batch)? {
            self.read_to = (Some(timer.key.due) <= self.due).then_some(raw);
            self.older
                .extend(self.read_to.as_ref().and(Some(timer.key)).filter(|it| !is_newer(it)));
        }
        if self.read_to.is_none() {
            self.older.sort_unstable_by_key(|key| std::cmp::Reverse((key.due, key.set)));
        }
        Ok(())
    }
}

/// Whether it was set under protocol 6 or later, which always sets this bit.
fn is_newer(key: &TimerKey) -> bool {
    key.set.0 >> 63 == 1
}
