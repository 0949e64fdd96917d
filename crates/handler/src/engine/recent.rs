//! What a worker's latest runs gave, in case a keeper comes back to them.

use std::collections::VecDeque;

use foldhash::HashMap;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::worker::{ReportHead, RunReports};
use twinrun_proto::{Seal, prefetch_at};

use super::LinkId;
use super::updates::Ran;

/// At a busy worker's pace this is a few hundred milliseconds of runs, and many round trips.
const KEPT_BYTES: usize = 8 << 20;
const NEXT_RUN_BYTES: usize = 192;

type Key = (LinkId, AttemptId);

/// The attempts that have ended.
#[derive(Default)]
pub(super) struct Recent {
    attempts: HashMap<Key, Finished>,
    /// Oldest first.
    order: VecDeque<Key>,
    bytes: usize,
}

impl Recent {
    pub fn insert(&mut self, key: Key, finished: Finished) {
        if finished.runs.is_empty() {
            return;
        }
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.order.pop_front()
        {
            self.bytes -= self.attempts.remove(&oldest).map_or(0, |forgotten| forgotten.size());
        }
        self.bytes += finished.size();
        match self.attempts.insert(key, finished) {
            Some(replaced) => self.bytes -= replaced.size(),
            None => self.order.push_back(key),
        }
    }

    pub fn get(&self, key: Key) -> Option<&Finished> {
        self.attempts.get(&key)
    }
}

/// The finished runs of one attempt. They are written end to end, and are seldom read.
#[derive(Default)]
pub(super) struct Finished {
    runs: Vec<Extent>,
    bytes: Vec<u8>,
}

/// One run's bytes are its attestations and its outcomes, if those were not sent, and its state.
struct Extent {
    head: ReportHead,
    start: u32,
    outcome_bytes: u32,
    /// The start and the end of the state that it left.
    left: Option<[u32; 2]>,
}

impl Finished {
    /// `open` is how many of the attempt's runs may still follow.
    pub fn push(&mut self, head: ReportHead, ran: &Ran, is_disclosed: bool, open: usize) {
        if self.bytes.len() > KEPT_BYTES {
            *self = Self::default();
        }
        let (attestations, kept, left) = match is_disclosed {
            false => (&ran.attestations[..], &ran.bytes[..], ran.left.clone()),
            true => {
                let state = &ran.bytes[ran.left.clone().unwrap_or_default()];
                (&[][..], state, ran.left.as_ref().map(|_| 0..state.len()))
            }
        };
        if self.runs.is_empty() {
            self.runs.reserve_exact(1 + open);
            let room = Ran::room_for_outcomes(size_of_val(attestations) + kept.len(), open);
            // A state is about a third of an outcome.
            self.bytes.reserve_exact(if is_disclosed { room / 3 } else { room });
        }
        let start = self.bytes.len() as u32;
        attestations.iter().for_each(|seal| self.bytes.extend(seal.0.to_le_bytes()));
        let left = left.map(|left| [left.start, left.end].map(|at| (self.bytes.len() + at) as u32));
        self.bytes.extend_from_slice(kept);
        let outcome_bytes = if is_disclosed { 0 } else { ran.outcome_bytes as u32 };
        self.runs.push(Extent { head, start, outcome_bytes, left });
        // This memory was last used megabytes ago, and the next run leaves time to fetch it.
        prefetch_at(self.bytes.as_ptr_range().end, NEXT_RUN_BYTES);
        prefetch_at(self.runs.as_ptr_range().end.cast(), size_of::<Extent>());
    }

    /// See [`Ran::left`].
    pub fn left_by(&self, run: u32) -> Option<&[u8]> {
        let [start, end] = self.place(run)?.left?;
        Some(&self.bytes[start as usize..end as usize])
    }

    /// A run's report with its outcomes, if they were not sent.
    pub fn undisclosed(&self, run: u32) -> Option<RunReports> {
        let place = self.place(run).filter(|place| place.outcome_bytes > 0)?;
        let bytes = &self.bytes[place.start as usize..];
        let (seals, rest) = bytes.split_at(place.head.steps as usize * size_of::<Seal>());
        Some(RunReports {
            heads: vec![place.head],
            attestations: seals
                .as_chunks()
                .0
                .iter()
                .map(|it| Seal(u64::from_le_bytes(*it)))
                .collect(),
            outcomes: rest[..place.outcome_bytes as usize].to_vec().into(),
        })
    }

    fn place(&self, run: u32) -> Option<&Extent> {
        // Runs nearly always end in order.
        let is_it = |place: &&Extent| place.head.run == run;
        self.runs.get(run as usize).filter(is_it).or_else(|| self.runs.iter().find(is_it))
    }

    fn size(&self) -> usize {
        size_of::<(Key, Self)>()
            + self.runs.capacity() * size_of::<Extent>()
            + self.bytes.capacity()
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::ShardId;

    use super::*;

    fn finished(is_disclosed: bool, padding: usize) -> Finished {
        let mut finished = Finished::default();
        // Out of order: one that stopped early, one that left a commit, and one that left no state.
        for (run, left) in [(2, None), (0, Some(1..3)), (1, Some(4..4))] {
            let bytes = [&[3, run, 7, 8][..], &vec![0; padding]].concat();
            let attestations = vec![Seal(run.into())];
            let ran = Ran { attestations, bytes, outcome_bytes: 4, left, added: 0, busy_us: 0 };
            finished.push(ran.head(run.into()), &ran, is_disclosed, 2);
        }
        finished
    }

    #[test]
    fn each_run_keeps_its_state_and_whatever_was_not_sent() {
        for is_disclosed in [false, true] {
            let finished = finished(is_disclosed, 0);
            let left = [0, 1, 2, 3].map(|run| finished.left_by(run));
            assert_eq!(left, [Some(&[0, 7][..]), Some(&[]), None, None]);
            let steps = finished.undisclosed(1).map(|it| it.steps().collect::<Vec<_>>());
            let steps = steps.as_deref().unwrap_or_default().iter();
            let steps: Vec<_> = steps.map(|it| (it.attestation, &it.outcome[..])).collect();
            assert_eq!(steps, [(Seal(1), &[1, 7, 8][..])][..usize::from(!is_disclosed)]);
        }
    }

    #[test]
    fn the_oldest_attempts_are_forgotten() {
        let key = |number| (LinkId(0), AttemptId { shard: ShardId(0), term: 1, number });
        let mut recent = Recent::default();
        for number in (0..100).flat_map(|number| [number; 2]) {
            recent.insert(key(number), finished(false, 100_000));
        }
        assert!(recent.get(key(0)).is_none() && recent.get(key(90)).is_some());
        assert_eq!(recent.bytes, recent.attempts.values().map(Finished::size).sum::<usize>());
        assert!(recent.bytes < KEPT_BYTES + (1 << 20));
    }
}
