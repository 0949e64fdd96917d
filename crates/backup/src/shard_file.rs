//! One shard's file: a frame with its head, frames of rows, and an empty frame that ends it.
//!
//! A frame is its length, its content, and a seal that chains it to all the frames before it.

use std::fs::File;
use std::io::{BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use twinrun_keeper::image::{Head, Sum, convert};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::{Seal, ShardId, codec, limits};

/// A long queue of unsynced pages would hold up the log of a keeper that shares the disk.
const SYNC_BYTES: usize = 1 << 20;

/// Takes one shard's rows. It may block.
pub trait RowSink: Send + 'static {
    /// A running cluster's rows are shown here first, decoded.
    fn note(&mut self, _rows: &[Row]) -> anyhow::Result<()> {
        Ok(())
    }

    /// `rows` is an encoded list.
    fn add(&mut self, rows: Bytes) -> anyhow::Result<()>;
    fn finish(self) -> anyhow::Result<()>;
}

pub struct Writer {
    file: BufWriter<File>,
    chain: Seal,
    unsynced: usize,
}

impl Writer {
    pub fn create(dir: &Path, shard: ShardId, head: &Head) -> std::io::Result<Self> {
        let path = path_of(dir, shard);
        // Not truncated: the last write of an abandoned cut may still be on its way into it.
        twinrun_files::if_present(&path, std::fs::remove_file)?;
        let file = BufWriter::new(File::create_new(path)?);
        let mut writer = Self { file, chain: Seal::default(), unsynced: 0 };
        writer.append(&head.encode())?;
        Ok(writer)
    }

    fn append(&mut self, content: &[u8]) -> std::io::Result<()> {
        self.chain = self.chain.then(Seal::of_bytes(content));
        let length = u32::try_from(content.len()).expect("it came in one message");
        for part in [&length.to_le_bytes()[..], content, &self.chain.0.to_le_bytes()] {
            self.file.write_all(part)?;
        }
        self.unsynced += content.len();
        if self.unsynced >= SYNC_BYTES { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> std::io::Result<()> {
        self.unsynced = 0;
        self.file.flush()?;
        self.file.get_ref().sync_data()
    }
}

impl RowSink for Writer {
    fn add(&mut self, rows: Bytes) -> anyhow::Result<()> {
        Ok(self.append(&rows)?)
    }

    fn finish(mut self) -> anyhow::Result<()> {
        self.append(&[])?;
        Ok(self.sync()?)
    }
}

pub struct Reader {
    shard: ShardId,
    frames: Frames,
    head: Head,
}

impl Reader {
    /// Checks the head's proof.
    pub fn open(dir: &Path, shard: ShardId) -> anyhow::Result<Self> {
        let path = path_of(dir, shard);
        let file = twinrun_files::if_present(&path, File::open)?;
        let file =
            file.with_context(|| format!("cannot read {}: it is missing", path.display()))?;
        let mut frames =
            Frames { path, file: BufReader::new(file), chain: Seal::default(), content: vec![] };
        let head = Head::decode(shard, frames.next()?)?;
        Ok(Self { shard, frames, head })
    }

    pub fn head(&self) -> Head {
        self.head
    }

    /// Gives the rows in the current format, and fails at the end unless the stored ones add up.
    pub fn for_each_current(
        self,
        mut visit: impl FnMut(&[Row]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (shard, head, mut sum, mut book) = (self.shard, self.head, Sum::default(), Vec::new());
        self.for_each(|rows| {
            sum.add_rows(rows);
            if !head.is_released() {
                return visit(rows);
            }
            let (of_book, others): (Vec<_>, _) =
                rows.iter().cloned().partition(|row| row.table == Table::Metadata);
            book.extend(of_book);
            visit(&others)
        })?;
        ensure!(sum == head.sum, "its rows are not those that two replicas agreed on");
        if head.is_released() { visit(&convert(shard, &book)?) } else { Ok(()) }
    }

    /// Gives the rows as they were stored.
    pub fn for_each(
        mut self,
        mut visit: impl FnMut(&[Row]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        loop {
            match self.frames.next()? {
                [] => return Ok(()),
                content => visit(&codec::decode::<Vec<Row>>(content)?)?,
            }
        }
    }
}

struct Frames {
    path: PathBuf,
    file: BufReader<File>,
    chain: Seal,
    content: Vec<u8>,
}

impl Frames {
    fn next(&mut self) -> anyhow::Result<&[u8]> {
        let path = self.path.display();
        let mut fill = |buffer: &mut [u8]| match self.file.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => bail!("{path} ends early"),
            read => read.with_context(|| format!("cannot read {path}")),
        };
        let (mut length, mut seal) = ([0; 4], [0; 8]);
        fill(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length <= limits::FRAME_BYTES, "{path} fails its checksum");
        self.content.resize(length, 0);
        fill(&mut self.content)?;
        fill(&mut seal)?;
        self.chain = self.chain.then(Seal::of_bytes(&self.content));
        ensure!(self.chain.0.to_le_bytes() == seal, "{path} fails its checksum");
        Ok(&self.content)
    }
}

fn path_of(dir: &Path, shard: ShardId) -> PathBuf {
    dir.join(format!("shard-{shard}.rows"))
}
