//! Appends to a file past the page cache.
//!
//! The log is synced after every write and is seldom read. Through the cache, each byte would be
//! copied into a fresh page, which a virtual machine must first be given, and then be written back by
//! way of another thread.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::OFlags;

use crate::volume::Volume;

/// A multiple of every common device's sector, and what the page cache would write too.
const BLOCK_BYTES: usize = 4096;

/// Writes one file from its start, in whole blocks. Zeros fill the last, until more is appended.
#[derive(Default)]
pub struct Appender {
    /// `None` on a file system that has no direct writes.
    direct: Option<File>,
    /// What has been appended since the start of the last block that is not full.
    tail: Vec<u8>,
    /// Has room for the blocks of one write at an aligned address.
    scratch: Vec<u8>,
}

impl Appender {
    pub fn new(file: &File) -> Self {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let direct =
            File::options().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path);
        Self { direct: direct.ok(), ..Self::default() }
    }

    /// Appends `bytes` at `offset`, where the last ones ended, and writes `padding` zeros after them.
    /// After an error, nothing counts as appended.
    pub fn append(
        &mut self,
        volume: &Volume,
        file: &File,
        offset: u64,
        bytes: &[u8],
        padding: usize,
    ) -> io::Result<()> {
        let used = self.tail.len() + bytes.len();
        let length = (used + padding).next_multiple_of(BLOCK_BYTES);
        self.scratch.clear();
        self.scratch.shrink_to(4 * length.max(1 << 20));
        self.scratch.reserve(length + BLOCK_BYTES);
        let start = self.scratch.as_ptr().align_offset(BLOCK_BYTES);
        self.scratch.resize(start, 0);
        self.scratch.extend_from_slice(&self.tail);
        self.scratch.extend_from_slice(bytes);
        self.scratch.resize(start + length, 0);

        let (blocks, offset) = (&self.scratch[start..], offset - self.tail.len() as u64);
        match volume.write(self.direct.as_ref().unwrap_or(file), blocks, offset) {
            // The device has larger sectors.
            Err(error)
                if error.kind() == io::ErrorKind::InvalidInput && self.direct.take().is_some() =>
            {
                volume.write(file, blocks, offset)?;
            }
            written => written?,
        }
        self.tail.clear();
        self.tail.extend_from_slice(&blocks[used - used % BLOCK_BYTES..used]);
        Ok(())
    }
}

#[test]
fn appends_of_any_length_read_back_through_the_cache() {
    let dir = tempfile::tempdir().unwrap();
    let (path, volume) = (dir.path().join("file"), Volume::new(dir.path()).unwrap());
    let file = crate::volume::create(&path).unwrap();
    let (mut appender, mut expected) = (Appender::new(&file), Vec::new());
    for (fill, length) in (1..).zip([1, 4095, 4096, 10, 9000, 0, 3]) {
        let bytes = vec![fill; length];
        appender.append(&volume, &file, expected.len() as u64, &bytes, length % 7 * 1000).unwrap();
        expected.extend(bytes);
        let read = std::fs::read(&path).unwrap();
        assert_eq!(read[..expected.len()], expected);
        assert!(read[expected.len()..].iter().all(|byte| *byte == 0));
    }
}
