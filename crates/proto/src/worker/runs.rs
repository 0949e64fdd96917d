//! The runs of a dispatch, or the steps of a batch of preludes, as one block of bytes.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Run, Stamp, Step};
use crate::codec;
use crate::cursor::Put;
use crate::tape::Tape;

/// The encodings of some [`Run`]s, end to end. A keeper writes them once for all the copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Runs {
    pub count: u32,
    pub encoded: Bytes,
}

impl Runs {
    /// `None` if they are malformed.
    pub fn decode(&self) -> Option<Vec<Run>> {
        let mut rest = &self.encoded[..];
        let mut runs = Vec::with_capacity(rest.len().min(self.count as usize));
        for _ in 0..self.count {
            let run;
            (run, rest) = postcard::take_from_bytes(rest).ok()?;
            runs.push(run);
        }
        rest.is_empty().then_some(runs)
    }

    /// Begins a run of so many `steps` on an encoded record, which is empty if there is none.
    /// Returns where the record lies in `out`.
    #[inline]
    pub fn put_start(record: &[u8], steps: usize, out: &mut Vec<u8>) -> Range<usize> {
        out.push(u8::from(!record.is_empty()));
        let place = out.len()..out.len() + record.len();
        out.extend_from_slice(record);
        out.put_varint(steps as u64);
        place
    }

    /// Appends a [`StepSpec`](super::StepSpec), given the encoding of its request.
    #[inline]
    pub fn put_step(request: &[u8], tape: Option<&Tape>, resumed: bool, out: &mut Vec<u8>) {
        out.extend_from_slice(request);
        out.push(tape.is_some().into());
        tape.inspect(|tape| codec::encode_into(tape, out));
        out.push(resumed.into());
    }
}

impl From<Vec<Run>> for Runs {
    fn from(runs: Vec<Run>) -> Self {
        let mut encoded = Vec::new();
        runs.iter().for_each(|run| codec::encode_into(run, &mut encoded));
        Self { count: runs.len() as u32, encoded: encoded.into() }
    }
}

/// The encoding of a list of [`Step`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Steps(Bytes);

impl Steps {
    /// From the encodings of their requests, which are about so long together.
    pub fn on_blank_tapes<'a>(
        requests: impl ExactSizeIterator<Item = &'a [u8]>,
        bytes: usize,
        stamp: Stamp,
    ) -> Self {
        let mut encoded = Vec::with_capacity(bytes + (1 + requests.len()) * size_of::<Tape>());
        encoded.put_varint(requests.len() as u64);
        for (index, request) in (0..).zip(requests) {
            encoded.extend_from_slice(request);
            codec::encode_into(&(stamp.tape(index, 0), false), &mut encoded);
        }
        Self(encoded.into())
    }

    /// `None` if they are malformed.
    pub fn decode(&self) -> Option<Vec<Step>> {
        codec::decode(&self.0).ok()
    }
}

impl From<Vec<Step>> for Steps {
    fn from(steps: Vec<Step>) -> Self {
        Self(codec::encode(&steps))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::{Origin, Record, Request};
    use crate::worker::StepSpec;
    use crate::{Entity, Timestamp};

    #[test]
    fn runs_that_are_written_in_pieces_have_the_derived_encoding() {
        let entity = Entity::new("account", "ann").unwrap();
        let record = Record::new(&entity, 300, 1, Timestamp(5), "{}".into());
        let request =
            Request::new(entity, Origin::Client { key: "k".into() }, "a".into(), "1".into());
        let tape = Some(Box::new(Tape::blank(Timestamp(7), [3; 16])));
        let resumed = StepSpec { request: request.clone(), tape, resumed: true };
        let runs = vec![
            Run { record: Some(record), steps: vec![resumed] },
            Run { record: None, steps: vec![StepSpec::fresh(request); 200] },
        ];
        let mut written = Vec::new();
        for Run { record, steps } in &runs {
            let record = record.as_ref().map(codec::encode).unwrap_or_default();
            let place = Runs::put_start(&record, steps.len(), &mut written);
            assert_eq!(written[place], record);
            for StepSpec { request, tape, resumed } in steps {
                Runs::put_step(&codec::encode(request), tape.as_deref(), *resumed, &mut written);
            }
        }
        let runs = Runs::from(runs);
        assert_eq!(runs.encoded, written);
        assert_eq!(runs.decode().unwrap()[1].steps.len(), 200);
        assert!(Runs { count: 1, ..runs.clone() }.decode().is_none());
        assert!(Runs { count: u32::MAX, ..runs }.decode().is_none());
    }
}
