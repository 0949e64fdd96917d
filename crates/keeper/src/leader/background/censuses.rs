//! The counts of unreadable entities that run in the background, while their clients ask again and again.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::Page;
use twinrun_proto::deployment::{Census, Unreadable};
use twinrun_proto::disk::{Damaged, Task};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Moment, codec};
use twinrun_shard::Tables;

/// These bound a shard's memory and threads, however many censuses run.
const KEPT_SCANS: usize = 4;
const KEPT_FOR: Duration = Duration::from_secs(60);
use crate::leader::timing::CENSUS_IN_USE_FOR;

#[derive(Default)]
pub struct Censuses {
    running: Vec<Count>,
    tickets: u64,
}

struct Count {
    ticket: u64,
    task: Box<dyn Task<Vec<Unreadable>>>,
    used_at: Moment,
}

/// A count's `next`. Another leader, or one whose slots have changed, starts again.
#[derive(Serialize, Deserialize)]
struct Cursor {
    tenure: Tenure,
    ticket: u64,
}

/// A leader's term, and the slots that its shard holds.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Tenure {
    term: u64,
    owned: Option<SlotRange>,
}

impl Censuses {
    /// Only the last page has items. The first starts nothing, as its answer waits for a barrier, after
    /// which the store has every commit that was acknowledged.
    pub fn page(
        &mut self,
        now: Moment,
        term: u64,
        census: Census,
        after: Bytes,
        tables: &mut Tables,
    ) -> Result<Page<Unreadable>, Damaged> {
        let owned = tables.layout()?.owned;
        let tenure = Tenure { term, owned };
        let unfinished = |next| Ok(Page { items: Vec::new(), next: Some(next), owned });
        let cursor = codec::decode(&after).ok().filter(|it: &Cursor| it.tenure == tenure);
        let Some(Cursor { ticket, .. }) = cursor else {
            self.tickets += 1;
            return unfinished(codec::encode(&Cursor { tenure, ticket: self.tickets }));
        };
        let Some(at) = self.running.iter().position(|it| it.ticket == ticket) else {
            if self.running.len() == KEPT_SCANS {
                self.running.retain(|it| now - it.used_at < CENSUS_IN_USE_FOR);
            }
            if self.running.len() < KEPT_SCANS {
                self.running.push(Count { ticket, task: tables.census(census)?, used_at: now });
            }
            return unfinished(after);
        };
        self.running[at].used_at = now;
        let Some(items) = self.running[at].task.poll()? else { return unfinished(after) };
        self.running.swap_remove(at);
        Ok(Page { items, next: None, owned })
    }

    pub fn drop_abandoned(&mut self, now: Moment) {
        self.running.retain(|it| now - it.used_at < KEPT_FOR);
    }
}

#[test]
fn another_leader_starts_a_census_again() {
    let (env, mut state) = crate::leader::rig::keeper_with(Default::default());
    let mut next = |term, after| {
        let census = Census { readable: Default::default(), except: None };
        let page = Censuses::default().page(env.now.moment, term, census, after, &mut state.tables);
        page.unwrap().next.unwrap()
    };
    let earlier = next(1, Bytes::new());
    assert_ne!(next(2, earlier.clone()), earlier);
    assert_eq!(next(2, earlier), next(2, Bytes::new()));
}
