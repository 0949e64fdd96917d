//! A segment file: a header, then one frame for each record.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Ballot, Damaged, LogEntry, Tombstone};

use crate::directory::{FORMAT, OLDEST_FORMAT};
use crate::frame::{self, FramePosition};
use crate::volume;

pub const EXTENSION: &str = "segment";

/// An entry's data follows its record in the same frame.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces everything at or after its index.
    Entry {
        shard: u16,
        index: u64,
        term: u64,
    },
    /// A copy of an entry from an old segment, made so that the segment can go. Replaces only it.
    Moved {
        shard: u16,
        index: u64,
        term: u64,
    },
    Ballot {
        shard: u16,
        ballot: Ballot,
    },
    Compact {
        shard: u16,
        through: u64,
    },
    Clear {
        shard: u16,
    },
    Remove {
        shard: u16,
    },
    /// Segments with lower numbers are no longer part of the log, and may be overwritten.
    Floor {
        segment: u64,
    },
    /// Outlasts `Remove`.
    Tombstone {
        shard: u16,
        tombstone: Tombstone,
    },
}

/// A record, and where its frame is in its segment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Placed {
    pub record: Record,
    pub offset: u64,
    pub bytes: u32,
}

/// Where a segment's records end. The next segment's header repeats it, so that a segment that
/// lost its tail is not taken for a whole one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct End {
    pub number: u64,
    pub salt: u64,
    pub offset: u64,
}

/// The first frame. Its own salt is the segment's number; `salt` is for all later frames.
#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    salt: u64,
    previous: End,
}

pub struct Segment {
    pub number: u64,
    pub salt: u64,
    pub file: File,
    pub path: PathBuf,
}

impl Segment {
    pub fn place(&self, offset: u64) -> FramePosition {
        FramePosition { salt: self.salt, offset }
    }

    pub fn append_header(&self, buffer: &mut Vec<u8>, previous: End) {
        let header = Header { format: FORMAT, salt: self.salt, previous };
        frame::append(buffer, FramePosition { salt: self.number, offset: 0 }, &header, &[]);
    }
}

/// The intact records at the start of a segment.
pub struct Contents {
    pub previous: End,
    pub records: Vec<Placed>,
    pub end: End,
    /// Whether something that was written to this segment lies beyond `end`.
    pub has_debris: bool,
}

/// Whether the file is still a blank, or still an earlier segment. It gets its name before its header,
/// so a kill can leave that.
pub fn is_unstarted(bytes: &[u8], number: u64) -> bool {
    let has_header_of = |salt| frame::parse(bytes, FramePosition { salt, offset: 0 }).is_some();
    bytes.iter().all(|it| *it == 0) || (1..number).rev().any(has_header_of)
}

pub fn parse(bytes: &[u8], number: u64) -> Option<Contents> {
    let body = frame::parse(bytes, FramePosition { salt: number, offset: 0 })?;
    let Header { format: OLDEST_FORMAT..=FORMAT, salt, previous } =
        postcard::from_bytes(body).ok()?
    else {
        return None;
    };
    let mut place = FramePosition { salt, offset: 0 }.after(frame::HEADER_BYTES + body.len());
    let mut records = Vec::new();
    while let Some(body) = frame::parse(&bytes[place.offset as usize..], place)
        && let Ok(record) = postcard::from_bytes(body)
    {
        let bytes = frame::HEADER_BYTES + body.len();
        records.push(Placed { record, offset: place.offset, bytes: bytes as u32 });
        place = place.after(bytes);
    }
    let rest = &bytes[place.offset as usize..];
    let has_debris = memchr::memmem::find_iter(rest, &place.marker())
        .any(|at| at == 0 || frame::parse(&rest[at..], place.after(at)).is_some());
    Some(Contents {
        previous,
        records,
        end: End { number, salt, offset: place.offset },
        has_debris,
    })
}

/// An entry that can be read without the index's lock. It keeps its segment from being reused.
pub struct Located {
    pub segment: Arc<Segment>,
    pub shard: u16,
    pub index: u64,
    pub offset: u64,
    pub bytes: u32,
}

impl Located {
    pub fn read(&self) -> Result<LogEntry, Damaged> {
        let damaged = |cause: &str| {
            crate::note_damage();
            let Self { shard, index, segment, .. } = self;
            let segment = segment.number;
            Damaged(format!("entry {index} of shard {shard}, in log segment {segment:x}: {cause}"))
        };
        let Segment { file, path, .. } = &*self.segment;
        let buffer =
            volume::read_part(file, path, self.offset..self.offset + u64::from(self.bytes));
        let buffer = Bytes::from(buffer.ok_or_else(|| damaged("the file ends early"))?);
        let body = frame::parse(&buffer, self.segment.place(self.offset))
            .ok_or_else(|| damaged("its checksum fails"))?;
        match postcard::take_from_bytes(body) {
            Ok((
                Record::Entry { shard, index, term } | Record::Moved { shard, index, term },
                data,
            )) if (shard, index) == (self.shard, self.index) => {
                Ok(LogEntry { index, term, data: buffer.slice_ref(data) })
            }
            _ => Err(damaged("another record is in its place")),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::tests::seeded(2000))]

        /// Valid frames around noise, as a fault in memory before the checksum would leave.
        #[test]
        fn parsing_noise_yields_adjacent_records(
            bodies in prop::collection::vec(prop::collection::vec(0..9u8, 0..9), 0..9),
            tail: Vec<u8>,
        ) {
            let mut bytes = Vec::new();
            let header = Header { format: FORMAT, salt: 5, previous: End::default() };
            frame::append(&mut bytes, FramePosition { salt: 1, offset: 0 }, &header, &[]);
            let mut offset = bytes.len() as u64;
            for body in &bodies {
                frame::append(&mut bytes, FramePosition { salt: 5, offset: 0 }, &(), body);
            }
            bytes.extend(tail);

            prop_assert!(parse(&bytes, 2).is_none());
            let contents = parse(&bytes, 1).unwrap();
            prop_assert_eq!(contents.has_debris, contents.records.len() < bodies.len());
            for placed in contents.records {
                prop_assert_eq!(placed.offset, offset);
                offset += u64::from(placed.bytes);
            }
            prop_assert_eq!(contents.end.offset, offset);
        }
    }
}
