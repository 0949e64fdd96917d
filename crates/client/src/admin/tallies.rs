//! Counts of a shard's rows that may take longer than one caller waits.

use std::collections::HashMap;
use std::mem::Discriminant;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{EffectState, Page};

use super::PAGE_ITEMS;
use crate::Error;

/// A count that nobody has gone on with for this long says too little about the present.
const STALE_AFTER: Duration = Duration::from_secs(600);

/// A shard's effects in one state, or else its parked sends.
type Subject = (ShardId, Option<Discriminant<EffectState>>);

/// Where the counts of [`Admin::backlog`](super::Admin::backlog) stand between its calls.
#[derive(Default)]
pub struct Tallies {
    counts: Mutex<HashMap<Subject, (Tally, Instant)>>,
    terms: Mutex<HashMap<ShardId, u64>>,
}

#[derive(Clone, Default)]
struct Tally {
    /// Where the present pass goes on. It is empty at the start of one.
    after: Bytes,
    found: u64,
    found_in_last_pass: u64,
}

impl Tallies {
    /// Forgets a shard's counts from an earlier term, as another leader may have given newer ones.
    pub fn note_term(&self, shard: ShardId, term: u64) {
        if self.terms.lock().insert(shard, term) != Some(term) {
            self.counts.lock().retain(|(counted, _), _| *counted != shard);
        }
    }

    /// Goes on where the last call stopped. It gives a zero only if a pass has just ended with one.
    pub(super) async fn count<Asked: Future<Output = Result<Page<()>, Error>>>(
        &self,
        subject: Subject,
        until: Instant,
        page_after: impl Fn(Bytes) -> Asked,
    ) -> Result<Option<u64>, Error> {
        let kept =
            self.counts.lock().get(&subject).filter(|it| it.1.elapsed() < STALE_AFTER).cloned();
        let mut tally = kept.map(|(tally, _)| tally).unwrap_or_default();
        let (mut began_earlier, mut has_ended) = (!tally.after.is_empty(), false);
        loop {
            let Page { items, next, .. } = page_after(tally.after).await?;
            let found = tally.found + items.len() as u64;
            let next = next.filter(|_| found < PAGE_ITEMS.into());
            // The start of a pass that began earlier may be out of date, so another follows it.
            let is_current = next.is_none() && !std::mem::take(&mut began_earlier);
            has_ended |= next.is_none();
            tally = match next {
                Some(after) => Tally { after, found, ..tally },
                None => Tally { found_in_last_pass: found, ..Tally::default() },
            };
            self.counts.lock().insert(subject, (tally.clone(), Instant::now()));
            if is_current || Instant::now() >= until {
                let count = tally.found.max(tally.found_in_last_pass);
                return Ok((count > 0 || has_ended).then_some(count));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The shard has as many pages as `on_each_page` has numbers.
    async fn count(tallies: &Tallies, patience: Duration, on_each_page: &[usize]) -> Option<u64> {
        let page = |after: Bytes| async move {
            let next =
                (after.len() + 1 < on_each_page.len()).then(|| vec![0; after.len() + 1].into());
            Ok(Page { items: vec![(); on_each_page[after.len()]], next, owned: None })
        };
        tallies.count((ShardId(0), None), Instant::now() + patience, page).await.unwrap()
    }

    #[tokio::test]
    async fn a_count_ends_when_its_time_is_up_and_then_claims_no_zero() {
        for (patience, on_each_page, expected) in [
            (HOUR, 0, Some(0)),
            (HOUR, 1, Some(10)),
            (Duration::ZERO, 1, Some(1)),
            (Duration::ZERO, 0, None),
        ] {
            assert_eq!(count(&Tallies::default(), patience, &[on_each_page; 10]).await, expected);
        }
    }

    #[tokio::test]
    async fn an_effect_in_doubt_is_counted_behind_more_pages_than_one_call_has_time_for() {
        let tallies = Tallies::default();
        for expected in [None, Some(1), Some(1), Some(1), Some(1), Some(1)] {
            assert_eq!(count(&tallies, Duration::ZERO, &[0, 1, 0]).await, expected);
        }
        // It has been settled.
        for expected in [Some(1), Some(1), Some(0), None] {
            assert_eq!(count(&tallies, Duration::ZERO, &[0, 0, 0]).await, expected);
        }
    }

    #[tokio::test]
    async fn a_leader_that_returns_reports_no_count_of_its_earlier_term() {
        let tallies = Tallies::default();
        tallies.note_term(ShardId(0), 1);
        assert_eq!(count(&tallies, HOUR, &[0, 6, 0]).await, Some(6));
        for (term, expected) in [(1, Some(6)), (3, None)] {
            tallies.note_term(ShardId(0), term);
            assert_eq!(count(&tallies, Duration::ZERO, &[0, 0, 0]).await, expected);
        }
    }

    #[tokio::test]
    async fn a_count_that_has_time_for_every_page_owes_nothing_to_earlier_ones() {
        let tallies = Tallies::default();
        assert_eq!(count(&tallies, Duration::ZERO, &[5, 0, 0]).await, Some(5));
        assert_eq!(count(&tallies, HOUR, &[0, 0, 1]).await, Some(1));
        assert_eq!(count(&tallies, HOUR, &[0, 0, 0]).await, Some(0));
    }
}
