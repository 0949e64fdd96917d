//! A locator that stays in its file, for the runs whose own locators no longer fit in memory.
//!
//! It is a sorted list with an entry for each row: the first bits of the row's hash, and the number of
//! its run. Hashes are uniform, so an entry's page follows from its hash by a multiplication. A lookup
//! therefore reads one page and needs no index, however many runs and rows there are.
//!
//! ```text
//! page | page | ...        each a frame of 4 KiB: entry | entry | ... | padding
//! ```
//!
//! Taking in more runs rewrites only this list, which is about a sixth of the size of the rows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Hasher};

use super::index_cache::note_vain_read;
use super::locator::{PREFIX_BITS_MAX, RUN_BITS_MAX};
use super::merge::hashes_of;
use super::output::{Destination, Failure, Output};
use super::run::{Run, RunFile};
use super::tournament::Tournament;
use crate::{damage, frame};

const PAGE_BYTES: usize = if cfg!(test) { 80 } else { 4 << 10 };
const ENTRIES_PER_PAGE: usize = (PAGE_BYTES - frame::HEADER_BYTES) / size_of::<u64>();
/// About one page in 200,000 then overflows into the next.
const MEAN_ENTRIES_PER_PAGE: u64 = if cfg!(test) { 6 } else { 416 };
const PAGES_READ_AHEAD: u64 = 64;
const RUN_MASK: u64 = u64::MAX >> PREFIX_BITS_MAX;
/// No entry has this value, as no run has the highest number.
const PADDING: u64 = u64::MAX;
pub const RUNS_MAX: usize = (1 << RUN_BITS_MAX) - 1;

type Entries<'a> = Box<dyn Iterator<Item = Result<u64, Damaged>> + 'a>;

/// What the manifest holds for one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DiskLocatorInfo {
    pub id: u64,
    /// It covers this many of its table's oldest runs.
    pub runs: usize,
    /// The pages over which hashes are spread. Any more hold what the last of those had no room for.
    home_pages: u64,
    pages: u64,
}

pub struct DiskLocator {
    pub file: Arc<RunFile>,
    pub info: DiskLocatorInfo,
    /// Nothing is lost then, since the runs can be searched one by one until it is written again.
    is_damaged: AtomicBool,
}

impl DiskLocator {
    pub fn open(file: Arc<RunFile>, info: DiskLocatorInfo) -> Self {
        // The kernel would read the pages that follow too.
        _ = fadvise(&file.file, 0, None, Advice::Random);
        Self { info: DiskLocatorInfo { id: file.id, ..info }, file, is_damaged: false.into() }
    }

    pub fn bytes_for(rows: u64) -> u64 {
        rows.div_ceil(MEAN_ENTRIES_PER_PAGE).max(1) * PAGE_BYTES as u64
    }

    /// Writes one for `runs`. Those that `earlier` covers are not read again.
    pub fn write(
        to: &Destination,
        earlier: Option<&Self>,
        runs: &[Arc<Run>],
        hasher: Hasher,
    ) -> Result<Self, Failure> {
        let earlier = earlier.filter(|it| !it.is_damaged());
        let mut lists = Vec::from_iter(earlier.map(Self::entries));
        for (run, number) in runs.iter().zip(0..).skip(earlier.map_or(0, |it| it.info.runs)) {
            let hashes = hashes_of(run, runs.len(), hasher);
            lists.push(Box::new(hashes.map(move |hash| Ok(hash? & !RUN_MASK | number))));
        }
        let bytes = Self::bytes_for(runs.iter().map(|run| run.info.rows).sum());
        let info = DiskLocatorInfo {
            id: 0,
            runs: runs.len(),
            home_pages: bytes / PAGE_BYTES as u64,
            pages: 0,
        };
        let writer = PageWriter { output: to.create(bytes)?, info, page: Vec::new() };
        match writer.write(lists) {
            Err(_) if earlier.is_some_and(Self::is_damaged) => Self::write(to, None, runs, hasher),
            written => written,
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Has the kernel start reading what [`DiskLocator::runs_of`] will, and does not wait for it.
    pub fn prefetch(&self, hash: u64) {
        let page = self.info.home_of(hash);
        self.file.prefetch(bytes_of(page..page + 1));
    }

    /// The runs that may have a row with this hash.
    pub fn runs_of(&self, hash: u64) -> SmallVec<[usize; 2]> {
        let read = |page| self.read(page..page + 1).ok()?.pop();
        self.search(hash, read).unwrap_or_else(|| (0..self.info.runs).collect())
    }

    /// Whether the page cache shows that no row has this hash.
    pub fn is_seen_to_lack(&self, hash: u64) -> bool {
        let read = |page| {
            let range = bytes_of(page..page + 1);
            self.file.body(&self.file.read_cached(range.clone())?, range.start).ok()
        };
        self.search(hash, read).is_some_and(|runs| runs.is_empty())
    }

    /// `None` if `read` does not give a page's body.
    fn search(
        &self,
        hash: u64,
        read: impl Fn(u64) -> Option<Bytes>,
    ) -> Option<SmallVec<[usize; 2]>> {
        let mut runs = SmallVec::new();
        'pages: for page in self.info.home_of(hash)..self.info.pages {
            let body = read(page)?;
            let (entries, value) = (body.as_chunks().0, |it: &_| u64::from_le_bytes(*it));
            let start = entries.partition_point(|it| value(it) < hash & !RUN_MASK);
            for entry in entries[start..].iter().map(value) {
                if entry > hash | RUN_MASK || entry == PADDING {
                    break 'pages;
                }
                runs.push((entry & RUN_MASK) as usize);
            }
        }
        runs.is_empty().then(note_vain_read);
        Some(runs)
    }

    fn entries(&self) -> Entries<'_> {
        let starts = (0..self.info.pages).step_by(PAGES_READ_AHEAD as usize);
        Box::new(starts.flat_map(|start| {
            match self.read(start..self.info.pages.min(start + PAGES_READ_AHEAD)) {
                Ok(bodies) => {
                    let words = bodies.iter().flat_map(|body| body.as_chunks().0);
                    let entries = words.map(|word| u64::from_le_bytes(*word));
                    entries.filter(|entry| *entry != PADDING).map(Ok).collect()
                }
                Err(damage) => vec![Err(damage)],
            }
        }))
    }

    fn read(&self, pages: Range<u64>) -> Result<SmallVec<[Bytes; 1]>, Damaged> {
        let range = bytes_of(pages);
        let bodies = self.file.read(range.clone()).and_then(|mut bytes| {
            let body = |offset| self.file.body(&bytes.split_to(PAGE_BYTES), offset);
            range.step_by(PAGE_BYTES).map(body).collect()
        });
        bodies.inspect_err(|damage| {
            if !self.is_damaged.swap(true, Relaxed) {
                damage::report!(%damage, "a locator will be written again from its runs");
            }
        })
    }
}

impl DiskLocatorInfo {
    fn home_of(self, hash: u64) -> u64 {
        ((u128::from(hash & !RUN_MASK) * u128::from(self.home_pages)) >> u64::BITS) as u64
    }
}

fn bytes_of(pages: Range<u64>) -> Range<u64> {
    pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64
}

struct PageWriter<'a> {
    output: Output<'a>,
    /// It counts the pages that have ended.
    info: DiskLocatorInfo,
    page: Vec<[u8; 8]>,
}

impl PageWriter<'_> {
    /// Each of `lists` is in order.
    fn write(mut self, mut lists: Vec<Entries>) -> Result<DiskLocator, Failure> {
        let firsts = lists.iter_mut().map(|list| list.next().transpose());
        let mut heads = Tournament::new(firsts.collect::<Result<Vec<_>, _>>()?);
        while let Some((entry, list)) = heads.winner() {
            while self.info.pages < self.info.home_of(entry) || self.page.len() == ENTRIES_PER_PAGE
            {
                self.end_page()?;
            }
            self.page.push(entry.to_le_bytes());
            heads.advance(lists[list].next().transpose()?);
        }
        while self.info.pages < self.info.home_pages || !self.page.is_empty() {
            self.end_page()?;
        }
        Ok(DiskLocator::open(Arc::new(self.output.finish()?), self.info))
    }

    fn end_page(&mut self) -> Result<(), Failure> {
        self.page.resize(ENTRIES_PER_PAGE, PADDING.to_le_bytes());
        self.output.append(&(), self.page.as_flattened())?;
        self.page.clear();
        self.info.pages += 1;
        Ok(())
    }
}
