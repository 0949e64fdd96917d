//! One copy's reports on some runs of a dispatch, as columns.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Report, RunReport};
use crate::Seal;
use crate::cursor::{Cursor, Put};

/// It takes the same three allocations to decode however many runs it holds, and the keeper reads
/// it in place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunReports {
    #[serde(with = "heads")]
    pub heads: Vec<ReportHead>,
    /// One for each step of each run.
    pub attestations: Vec<Seal>,
    /// Each step's encoded outcome, after its length. Empty in brief reports.
    pub outcomes: Bytes,
}

/// A [`RunReport`] without its steps.
#[derive(Clone, Copy, Debug)]
pub struct ReportHead {
    pub run: u32,
    pub steps: u32,
    pub added: u32,
    pub busy_us: u32,
}

/// The column of heads as one string of varints, which takes a fifth of serde's instructions to read.
mod heads {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::ReportHead;
    use crate::cursor::{Cursor, Put};

    pub fn serialize<S: Serializer>(heads: &[ReportHead], to: S) -> Result<S::Ok, S::Error> {
        let mut column = Vec::with_capacity(5 * heads.len());
        for &ReportHead { run, steps, added, busy_us } in heads {
            [run, steps, added, busy_us].into_iter().for_each(|it| column.put_varint(it.into()));
        }
        to.serialize_bytes(&column)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<ReportHead>, D::Error> {
        let column = Cursor(Deserialize::deserialize(from)?);
        read(column).ok_or_else(|| serde::de::Error::custom("the heads of reports are malformed"))
    }

    fn read(mut rest: Cursor) -> Option<Vec<ReportHead>> {
        let mut heads = Vec::with_capacity(rest.0.len() / 4);
        while !rest.0.is_empty() {
            let mut next = || u32::try_from(rest.varint()?).ok();
            heads.push(ReportHead {
                run: next()?,
                steps: next()?,
                added: next()?,
                busy_us: next()?,
            });
        }
        Some(heads)
    }
}

/// Where one run's steps lie in the columns.
#[derive(Clone, Copy, Debug)]
pub struct ReportPlace {
    pub steps: u32,
    first_step: u32,
    first_byte: u32,
}

impl RunReports {
    /// Whether it has only attestations.
    #[inline]
    pub fn is_brief(&self) -> bool {
        self.outcomes.is_empty()
    }

    /// Stops at the first run that the columns are too short for.
    #[inline]
    pub fn places(&self) -> impl Iterator<Item = (ReportHead, ReportPlace)> {
        let (mut attestations, mut outcomes) = (&self.attestations[..], Cursor(&self.outcomes));
        self.heads.iter().map_while(move |head| {
            let place = ReportPlace {
                steps: head.steps,
                first_step: (self.attestations.len() - attestations.len()) as u32,
                first_byte: (self.outcomes.len() - outcomes.0.len()) as u32,
            };
            attestations = attestations.get(head.steps as usize..)?;
            if !self.is_brief() {
                (0..head.steps).try_for_each(|_| outcomes.bytes().map(drop))?;
            }
            Some((*head, place))
        })
    }

    #[inline]
    pub fn attestations_at(&self, place: ReportPlace) -> &[Seal] {
        &self.attestations[place.first_step as usize..][..place.steps as usize]
    }

    /// They are empty if it is brief.
    #[inline]
    pub fn outcomes_at(&self, place: ReportPlace) -> impl Iterator<Item = &[u8]> {
        let mut rest = Cursor(&self.outcomes[place.first_byte as usize..]);
        (0..place.steps).map(move |_| rest.bytes().unwrap_or_default())
    }

    pub fn steps_at(&self, place: ReportPlace) -> impl Iterator<Item = Report> {
        let steps = self.outcomes_at(place).zip(self.attestations_at(place));
        steps.map(|(outcome, &attestation)| Report {
            outcome: self.outcomes.slice_ref(outcome),
            attestation,
        })
    }

    /// The steps of every run, in order.
    pub fn steps(&self) -> impl Iterator<Item = Report> {
        self.places().flat_map(|(_, place)| self.steps_at(place))
    }
}

/// The reports must be all brief or all full.
impl FromIterator<RunReport> for RunReports {
    fn from_iter<I: IntoIterator<Item = RunReport>>(reports: I) -> Self {
        let reports = reports.into_iter();
        let mut heads = Vec::with_capacity(reports.size_hint().0);
        let (mut attestations, mut outcomes) = (Vec::with_capacity(heads.capacity()), Vec::new());
        for RunReport { run, steps, added, busy_us } in reports {
            heads.push(ReportHead { run, steps: steps.len() as u32, added, busy_us });
            for Report { outcome, attestation } in &steps {
                attestations.push(*attestation);
                if !outcome.is_empty() {
                    outcomes.put_bytes(outcome);
                }
            }
        }
        Self { heads, attestations, outcomes: outcomes.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_give_back_each_run_that_they_hold_whole() {
        let step = |n: usize| Report { outcome: vec![7; n].into(), attestation: Seal(n as u64) };
        let runs = [vec![step(1)], vec![step(300), step(2)]].map(|steps| RunReport {
            run: 0,
            steps: steps.into(),
            added: 0,
            busy_us: 0,
        });
        let full: RunReports = runs.iter().cloned().collect();
        assert_eq!(full.steps().collect::<Vec<_>>(), [1, 300, 2].map(step));

        let brief: RunReports = runs.iter().map(RunReport::brief).collect();
        assert!(brief.is_brief() && brief.steps().all(|step| step.outcome.is_empty()));
        assert_eq!(brief.attestations, full.attestations);

        let cut = RunReports { outcomes: full.outcomes.slice(..100), ..full.clone() };
        let short = RunReports { attestations: vec![Seal(1); 2], ..full };
        assert_eq!([cut, short].map(|it| it.steps().count()), [1, 1]);
    }
}
