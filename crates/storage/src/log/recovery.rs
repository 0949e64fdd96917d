//! Rebuilds the index from the segments on disk.
//!
//! A lost record may have replaced entries of any shard, so the records after a gap cannot be
//! joined to those before it. Recovery keeps one unbroken chain of records. What it reports is
//! therefore part of a state that the log once had, as if the disk were an old one.

use std::cell::RefCell;
use std::fs;
use std::io;
use std::path::Path;
use std::sync::Arc;

use twinrun_files::access;

use super::index::Index;
use super::segment::{self, Contents, EXTENSION, End, Record, Segment};
use crate::damage;
use crate::directory::{delete_numbered_files, numbered_file, numbered_files};
use crate::threads::map_parallel;
use crate::volume;

pub const SET_ASIDE: &str = "damaged";
const READERS_MAX: usize = 8;
/// Each holds a whole segment, so together they take at most a quarter of the budget.
const MEMORY_PER_READER: u64 = 256 << 20;

pub struct Recovered {
    pub index: Index,
    pub end: End,
}

/// What a segment's file held, once all of it had been read.
pub enum Found {
    Started(Segment, Contents),
    Unstarted,
    DamagedHeader,
}

/// Reads every segment, in the order of their numbers, and changes nothing.
pub fn read_segments(dir: &Path, memory_bytes: u64) -> io::Result<Vec<(u64, Found)>> {
    let numbers = numbered_files(dir, EXTENSION)?;
    let newest = numbers.last().copied();
    let read = |number, bytes: &mut Vec<u8>| {
        let path = numbered_file(dir, number, EXTENSION);
        let file = access(&path, volume::open)?;
        access(&path, |_| volume::read_durable(&file, bytes))?;
        io::Result::Ok(match segment::parse(bytes, number) {
            Some(it) => Found::Started(Segment { number, salt: it.end.salt, file, path }, it),
            None if Some(number) == newest && segment::is_unstarted(bytes, number) => {
                Found::Unstarted
            }
            None => Found::DamagedHeader,
        })
    };
    let readers = ((memory_bytes / MEMORY_PER_READER) as usize).clamp(1, READERS_MAX);
    let found = map_parallel(numbers, readers, |number| {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::default());
        Ok((number, BUFFER.with_borrow_mut(|buffer| read(number, buffer))?))
    });
    found.into_iter().collect()
}

pub fn recover(dir: &Path, found: Vec<(u64, Found)>) -> io::Result<Recovered> {
    let floor = found.iter().filter_map(|(_, found)| floor_in(found)).max().unwrap_or(1);

    let mut chain: Vec<(Segment, Contents)> = Vec::new();
    let mut cut_off = Vec::new();
    for (number, read) in found {
        match read {
            // A crash may have kept a purge from deleting it, so it is not reused.
            _ if number < floor => volume::delete(&numbered_file(dir, number, EXTENSION)),
            Found::Unstarted => {
                tracing::warn!(
                    ?dir,
                    "log segment {number:x} is empty, as after a kill when it began"
                );
                volume::delete(&numbered_file(dir, number, EXTENSION));
            }
            Found::Started(segment, next)
                if chain.last().is_none_or(|(_, last)| continues(last, &next)) =>
            {
                chain.push((segment, next));
            }
            Found::Started(..) => cut_off.push(number),
            Found::DamagedHeader => {
                damage::report!(?dir, "the header of log segment {number:x} is damaged");
                cut_off.push(number);
            }
        }
    }
    report_damage(dir, floor, &chain, &cut_off);
    set_aside(dir, &cut_off)?;

    // A process that was killed may not have synced the name of its last segment.
    volume::sync_folder(dir)?;

    let no_segment = End { number: floor - 1, ..End::default() };
    let end = chain.last().map_or(no_segment, |(_, contents)| contents.end);
    Ok(Recovered { index: replay(chain), end })
}

fn floor_in(found: &Found) -> Option<u64> {
    let Found::Started(_, contents) = found else { return None };
    contents.records.iter().rev().find_map(|placed| match placed.record {
        Record::Floor { segment } => Some(segment),
        _ => None,
    })
}

/// A segment may hold more than its successor says, if an earlier recovery could not read it all.
fn continues(last: &Contents, next: &Contents) -> bool {
    let (end, stated) = (last.end, next.previous);
    (end.number, end.salt) == (stated.number, stated.salt) && end.offset >= stated.offset
}

fn replay(chain: Vec<(Segment, Contents)>) -> Index {
    let stated_ends: Vec<_> = chain.iter().skip(1).map(|(_, next)| next.previous.offset).collect();
    let ends = stated_ends.into_iter().chain([u64::MAX]);
    let mut index = Index::default();
    for ((segment, contents), end) in chain.into_iter().zip(ends) {
        index.push_segment(Arc::new(segment));
        for placed in contents.records.into_iter().take_while(|placed| placed.offset < end) {
            index.apply(placed);
        }
    }
    index
}

fn report_damage(dir: &Path, floor: u64, chain: &[(Segment, Contents)], cut_off: &[u64]) {
    let (Some((first, _)), Some((_, last))) = (chain.first(), chain.last()) else { return };
    if first.number > floor {
        damage::report!(?dir, "the log lacks its oldest segments, from {floor:x}");
    }
    let End { number, offset, .. } = last.end;
    if last.has_debris || cut_off.last().is_some_and(|&cut| cut > number) {
        damage::report!(
            ?dir,
            "the log is torn or damaged after byte {offset} of segment {number:x}; \
             what followed must come from the other replicas"
        );
    }
}

/// Keeps the segments of the latest incident for an operator, and frees their numbers.
fn set_aside(dir: &Path, numbers: &[u64]) -> io::Result<()> {
    if numbers.is_empty() {
        return Ok(());
    }
    delete_numbered_files(dir, SET_ASIDE)?;
    numbers.iter().try_for_each(|&number| {
        fs::rename(numbered_file(dir, number, EXTENSION), numbered_file(dir, number, SET_ASIDE))
    })
}
