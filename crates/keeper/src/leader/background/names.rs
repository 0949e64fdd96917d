//! Gives listings the names of a shard's entities, in order.
//!
//! States are stored by hash, and an index would cost every payment that creates an entity. So a
//! background scan sorts the names that a listing wants next, and its pages are served from those. They
//! are only a cache: any leader can make them again from the last name that was listed.

use std::time::Duration;

use twinrun_proto::disk::{Damaged, Task};
use twinrun_proto::listing::{Names, NamesAnswer, NamesAsk, Tenure};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Entity, Moment};
use twinrun_shard::{FirstNames, Tables};

use crate::env::Env;

/// A scan keeps this many chunks' worth of names, which is 16 MiB by default.
const CHUNKS_PER_SCAN: usize = 128;
/// These bound a shard's memory and threads, however many listings run.
pub const KEPT_SCANS: usize = 4;
pub const KEPT_FOR: Duration = Duration::from_secs(60);
/// A scan that is asked about this often keeps its place, so that listings cannot starve each other.
const IN_USE_FOR: Duration = Duration::from_millis(500);
/// This bounds the time for which an answer keeps its lane from payments.
const NAMES_PER_ANSWER: u32 = 2000;

#[derive(Default)]
pub struct NameScans(Vec<NameScan>);

struct NameScan {
    ask: NamesAsk,
    owned: Option<SlotRange>,
    /// The task, until it has ended.
    names: Result<FirstNames, Box<dyn Task<FirstNames>>>,
    used_at: Moment,
    has_given_last: bool,
}

impl NameScans {
    pub fn answer(
        &mut self,
        env: &Env,
        ask: NamesAsk,
        term: u64,
        tables: &mut Tables,
    ) -> Result<NamesAnswer, Damaged> {
        let now = env.now.moment;
        self.0.retain(|scan| scan.ask.listing != ask.listing || scan.covers(&ask));
        if let Some(scan) = self.0.iter_mut().find(|scan| scan.ask.listing == ask.listing) {
            scan.used_at = now;
            return scan.answer(&ask);
        }
        let owned = tables.layout()?.owned;
        if owned.is_none() {
            // The child of a split is about to get its slots.
            return Ok(NamesAnswer::Scanning);
        } else if ask.caught_up != Some(Tenure { term, owned }) {
            return Ok(NamesAnswer::CaughtUp(Tenure { term, owned }));
        }
        if self.0.len() == KEPT_SCANS {
            self.0.sort_by_key(|scan| (!scan.has_given_last, scan.used_at));
            if !self.0[0].has_given_last && now - self.0[0].used_at < IN_USE_FOR {
                return Ok(NamesAnswer::Scanning);
            }
            self.0.remove(0);
        }
        let names = Err(tables.first_names(&ask, CHUNKS_PER_SCAN * env.config.tuning.chunk_bytes)?);
        self.0.push(NameScan { ask, owned, names, used_at: now, has_given_last: false });
        Ok(NamesAnswer::Scanning)
    }

    pub fn drop_abandoned(&mut self, now: Moment) {
        self.0.retain(|scan| now - scan.used_at < KEPT_FOR);
    }
}

impl NameScan {
    fn covers(&self, ask: &NamesAsk) -> bool {
        let is_used_up = |FirstNames { stored: it, .. }: &FirstNames| {
            !it.has_all() && it.after(ask.after.as_bytes()).len() == 0
        };
        self.ask.prefix == ask.prefix
            && self.ask.after <= ask.after
            && !self.names.as_ref().is_ok_and(is_used_up)
    }

    fn answer(&mut self, ask: &NamesAsk) -> Result<NamesAnswer, Damaged> {
        if let Err(task) = &mut self.names
            && let Some(names) = task.poll()?
        {
            self.names = Ok(names);
        }
        let Ok(FirstNames { stored: names, undecided }) = &self.names else {
            return Ok(NamesAnswer::Scanning);
        };
        let mut rest = names.after(ask.after.as_bytes());
        let page = rest.by_ref().take(ask.limit.clamp(1, NAMES_PER_ANSWER) as usize);
        let stored = page.map(|name| Entity::decoded(&String::from_utf8_lossy(name))).collect();
        let has_more = rest.len() > 0 || !names.has_all();
        self.has_given_last = !has_more;
        let undecided = undecided.iter().filter(|it| *it.as_str() > *ask.after).cloned().collect();
        Ok(NamesAnswer::Names(Names { stored, has_more, undecided, owned: self.owned }))
    }
}
