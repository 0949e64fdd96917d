//! A run: an immutable file of rows, in the order of their hashes or, in an [ordered](super::ordered) table, their keys.
//!
//! ```text
//! block | block | ... | footer
//! ```
//!
//! Each is a frame, salted with the random ID that the file was first given. The manifest says where
//! the footer is, and a trailer in the same frame gives the run's format. A block is compressed with LZ4, which about
//! halves it.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};
use rustix::io::{ReadWriteFlags, preadv2};
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Key};

use super::bundle::{Bundle, Guide};
use super::dates::Dates;
use super::index_cache::note_vain_read;
use super::ordered::KeyIndex;
use super::recycler::Recycler;
use super::row;
use crate::directory::numbered_file;
use crate::frame::{self, FramePosition};
use crate::volume::{self, Volume};

pub const EXTENSION: &str = "run";
const SEARCH_AHEAD_BYTES: u64 = 64 << 10;

/// Goes to the recycler when its last user lets go, unless the saved checkpoint includes it.
/// So only background threads may drop one.
pub struct RunFile {
    pub id: u64,
    /// The same as `id`, unless this is a link to another shard's run.
    pub salt: u64,
    pub file: File,
    path: PathBuf,
    is_saved: AtomicBool,
    recycler: Arc<Recycler>,
    /// Is dropped only after the recycler has the file.
    presence: Arc<()>,
}

impl RunFile {
    /// `bytes` is about how long it will be.
    pub fn create(dir: &Path, bytes: u64, recycler: &Arc<Recycler>) -> io::Result<Self> {
        let id = rand::random();
        let path = numbered_file(dir, id, EXTENSION);
        let file = recycler.take(&path, bytes)?;
        Ok(Self {
            id,
            salt: id,
            file,
            path,
            is_saved: false.into(),
            recycler: recycler.clone(),
            presence: Arc::default(),
        })
    }

    pub fn open_saved(
        dir: &Path,
        id: u64,
        salt: u64,
        recycler: &Arc<Recycler>,
    ) -> io::Result<Self> {
        let path = numbered_file(dir, id, EXTENSION);
        let file = twinrun_files::access(&path, volume::open)?;
        Ok(Self {
            id,
            salt,
            file,
            path,
            is_saved: true.into(),
            recycler: recycler.clone(),
            presence: Arc::default(),
        })
    }

    /// The same file in another shard's folder. It gets a new name, because an earlier fork may have
    /// a link there that it is about to delete.
    pub fn link_into(
        &self,
        dir: &Path,
        volume: &Volume,
        recycler: &Arc<Recycler>,
    ) -> Result<Self, Damaged> {
        let id = rand::random();
        let path = numbered_file(dir, id, EXTENSION);
        // Some file systems have no hard links.
        let copy = |_| fs::copy(&self.path, &path).and_then(|_| File::open(&path)?.sync_all());
        let link = || {
            if !twinrun_files::exists(&self.path)? {
                return Ok(None);
            }
            fs::hard_link(&self.path, &path).or_else(copy)?;
            Self::open_saved(dir, id, self.salt, recycler).map(Some)
        };
        let linked = volume.retry("link a run", || link().inspect_err(|_| volume::delete(&path)));
        let linked = linked.map_err(|_| Damaged("the storage is closed".into()))?;
        linked.inspect(|file| file.set_saved(false)).ok_or_else(|| self.damaged("it is missing"))
    }

    /// Has a strong count for as long as the file is in its folder.
    pub fn presence(&self) -> Weak<()> {
        Arc::downgrade(&self.presence)
    }

    pub fn set_saved(&self, is_saved: bool) {
        self.is_saved.store(is_saved, Ordering::Relaxed);
    }

    pub fn place(&self, offset: u64) -> FramePosition {
        FramePosition { salt: self.salt, offset }
    }

    pub fn damaged(&self, cause: impl Display) -> Damaged {
        crate::note_damage();
        Damaged(format!("{:?}: {cause}", self.path))
    }

    /// Has the kernel start reading, and does not wait for it.
    pub fn prefetch(&self, Range { start, end }: Range<u64>) {
        _ = fadvise(&self.file, start, (end - start).try_into().ok(), Advice::WillNeed);
    }

    /// `None` unless the page cache has all of it, and the file system can tell.
    pub fn read_cached(&self, range: Range<u64>) -> Option<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let buffers = &mut [io::IoSliceMut::new(&mut bytes)];
        let length = preadv2(&self.file, buffers, range.start, ReadWriteFlags::NOWAIT).ok()?;
        (length == bytes.len()).then(|| bytes.into())
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes, Damaged> {
        let bytes = volume::read_part(&self.file, &self.path, range);
        bytes.map(Bytes::from).ok_or_else(|| self.damaged("the file ends early"))
    }

    /// The body of the frame that starts `bytes`, which were read at `offset`.
    pub fn body(&self, bytes: &Bytes, offset: u64) -> Result<Bytes, Damaged> {
        let body = frame::parse(bytes, self.place(offset));
        let fails = || self.damaged(format_args!("the checksum at byte {offset} fails"));
        Ok(bytes.slice_ref(body.ok_or_else(fails)?))
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        if !*self.is_saved.get_mut() {
            self.recycler.keep(self.id, &self.path, &self.file);
        }
    }
}

/// What the manifest holds for a run.
#[derive(Clone, Serialize, Deserialize)]
pub struct RunInfo {
    pub id: u64,
    pub rows: u64,
    pub footer: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub blocks: Box<[BlockStart]>,
    pub guide: Guide,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trailer {
    pub format: u32,
    /// Of all keys and values, before compression.
    pub row_bytes: u64,
}

/// Rows with one hash are never split between blocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BlockStart {
    pub hash: u64,
    pub offset: u64,
}

pub struct Run {
    pub file: Arc<RunFile>,
    pub info: RunInfo,
    /// Of every `stride`th block. From one of these to the next is a *span*.
    pub blocks: Box<[BlockStart]>,
    pub stride: u64,
    pub trailer: Trailer,
    /// Only in a dated table. They follow the trailer.
    pub dates: Option<Dates>,
    /// In place of `blocks`, if its rows are in key order. It follows the dates.
    pub key_index: Option<Arc<KeyIndex>>,
}

impl Run {
    pub fn open(file: Arc<RunFile>, info: RunInfo) -> Result<Bundle, Damaged> {
        let body = file.body(&file.read(info.footer.clone())?, info.footer.start)?;
        let ((Footer { blocks, guide }, trailer), rest) =
            postcard::take_from_bytes(&body).map_err(|error| file.damaged(error))?;
        // Formats 2 to 5 end with the trailer, and 6 and 7 with the dates. A zero is `None`.
        let (dates, key_index): (_, Option<KeyIndex>) =
            postcard::from_bytes(&[rest, &[0; 2]].concat()).map_err(|error| file.damaged(error))?;
        let key_index = key_index.map(|it| Arc::new(it.shrunk()));
        Ok(Bundle::of_one(Self { file, info, blocks, stride: 1, trailer, dates, key_index }, guide))
    }

    pub fn bytes(&self) -> u64 {
        self.info.footer.end
    }

    /// The same run with less of its index in memory. `stride` is a multiple of the present one.
    pub fn thinned(&self, stride: u64) -> Self {
        let blocks = self.blocks.iter().step_by((stride / self.stride) as usize).copied().collect();
        let (file, info, key_index) =
            (self.file.clone(), self.info.clone(), self.key_index.clone());
        Self { file, info, blocks, stride, key_index, ..*self }
    }

    fn span_of(&self, hash: u64) -> Option<Range<u64>> {
        let after = self.blocks.partition_point(|block| block.hash <= hash);
        Some(self.offset_of(after.checked_sub(1)?)..self.offset_of(after))
    }

    /// Has the kernel start reading what [`Run::get`] will, and does not wait for it.
    pub fn prefetch(&self, hash: u64) {
        if let Some(span) = self.span_of(hash) {
            self.file.prefetch(span);
        }
    }

    /// Whether the page cache shows that it has no row with this key.
    pub fn is_seen_to_lack(&self, key: Key) -> bool {
        self.span_of(key.hash).is_none_or(|span| self.file.read_cached(span).is_some())
            && self.get(key) == Ok(None)
    }

    /// Reads one span. `Some(None)` is a deletion.
    pub fn get(&self, key: Key) -> Result<Option<Option<Vec<u8>>>, Damaged> {
        if self.key_index.is_some() {
            return self.get_in_key_order(key.bytes);
        }
        let Some(span) = self.span_of(key.hash) else { return Ok(None) };
        let block = self.rows_in(&self.file.read(span.clone())?, span.start)?;
        let mut rest = &block[..];
        while !rest.is_empty() {
            let row = row::decode(rest).ok_or_else(|| self.file.damaged("a row is malformed"))?;
            if row.key == key.bytes {
                return Ok(Some(row.value.map(<[u8]>::to_vec)));
            }
            rest = &rest[row.encoded_bytes..];
        }
        note_vain_read();
        Ok(None)
    }

    /// Whether every key is of this kind. It reads no further than the first that is not.
    pub fn has_only(&self, is_of_kind: impl Fn(&[u8]) -> bool) -> Result<bool, Damaged> {
        for block in self.read_blocks(SEARCH_AHEAD_BYTES) {
            let block = block?;
            let mut rest = &block[..];
            while !rest.is_empty() {
                let row =
                    row::decode(rest).ok_or_else(|| self.file.damaged("a row is malformed"))?;
                if !is_of_kind(row.key) {
                    return Ok(false);
                }
                rest = &rest[row.encoded_bytes..];
            }
        }
        Ok(true)
    }

    /// The rows of the span that was read at `offset`.
    fn rows_in(&self, span: &Bytes, offset: u64) -> Result<Bytes, Damaged> {
        let (mut rows, mut at) = (Vec::new(), 0);
        while at < span.len() {
            let body = self.file.body(&span.slice(at..), offset + at as u64)?;
            at += frame::HEADER_BYTES + body.len();
            let block = lz4::block::decompress(&body, None);
            let block = block.map_err(|error| self.file.damaged(error))?;
            if rows.is_empty() { rows = block } else { rows.extend(block) }
        }
        Ok(rows.into())
    }

    fn offset_of(&self, block: usize) -> u64 {
        self.blocks.get(block).map_or(self.info.footer.start, |block| block.offset)
    }

    pub fn read_blocks(&self, ahead_bytes: u64) -> impl Iterator<Item = Result<Bytes, Damaged>> {
        let mut ahead = Bytes::new();
        (0..self.blocks.len()).map(move |block| {
            let (start, end) = (self.offset_of(block), self.offset_of(block + 1));
            let length = (end - start) as usize;
            if ahead.len() < length {
                let far = (start + ahead_bytes).clamp(end, self.info.footer.start);
                ahead = self.file.read(start..far)?;
            }
            self.rows_in(&ahead.split_to(length), start)
        })
    }
}
