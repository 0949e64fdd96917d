//! One pass over several layers in the order of their rows, in which the newest version of each row wins.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Hasher, Key};

use super::changes::Changes;
use super::run::Run;
use super::tournament::Tournament;
use super::{ordered, row};

/// A pass reads this far ahead in all its runs together, and at most the second in each.
const READ_AHEAD_BYTES: u64 = 2 << 20;
const READ_BYTES_MAX: u64 = 128 << 10;

/// Encoded rows in hash order.
type Blocks<'a> = Box<dyn Iterator<Item = Result<Bytes, Damaged>> + 'a>;

pub enum Source {
    Frozen(Arc<Changes>),
    Run(Arc<Run>),
}

impl Source {
    pub fn rows(&self) -> u64 {
        match self {
            Self::Frozen(changes) => changes.rows() as u64,
            Self::Run(run) => run.info.rows,
        }
    }

    fn is_in_key_order(&self) -> bool {
        match self {
            Self::Frozen(changes) => changes.is_in_key_order(),
            Self::Run(run) => run.key_index.is_some(),
        }
    }

    /// At least the size of its keys and values.
    pub fn row_bytes(&self) -> u64 {
        match self {
            Self::Frozen(changes) => changes.bytes() as u64,
            Self::Run(run) => run.trailer.row_bytes,
        }
    }

    fn blocks(&self, hasher: Hasher, ahead_bytes: u64) -> Blocks<'_> {
        match self {
            Self::Frozen(changes) => match changes.sorted_blocks(hasher) {
                Ok(blocks) => Box::new(blocks.map(Ok)),
                Err(damage) => Box::new(std::iter::once(Err(damage))),
            },
            Self::Run(run) => Box::new(run.read_blocks(ahead_bytes)),
        }
    }
}

/// Visits each key of `sources`, which are oldest first, once. A `None` value is a deletion.
pub fn merge<E: From<Damaged>>(
    sources: &[Source],
    hasher: Hasher,
    mut visit: impl FnMut(Key, Option<&[u8]>) -> Result<(), E>,
) -> Result<(), E> {
    let ahead_bytes = ahead_bytes(sources.len());
    if sources.iter().any(Source::is_in_key_order) {
        return ordered::changes_from(sources, ordered::Start::FIRST, ahead_bytes)?.try_for_each(
            |change| {
                let (key, value) = change?;
                visit(hasher.key(&key), value.as_deref())
            },
        );
    }
    // The newest comes first, and so wins among equal hashes.
    let cursors =
        sources.iter().rev().map(|source| Cursor::new(source.blocks(hasher, ahead_bytes)));
    let mut cursors: Vec<_> = cursors.collect();
    let hashes = cursors.iter_mut().map(|cursor| cursor.advance(hasher));
    let mut heads = Tournament::new(hashes.collect::<Result<Vec<_>, _>>()?);
    let (mut last_hash, mut keys_with_last_hash) = (0, Vec::<SmallVec<[u8; 64]>>::new());
    while let Some((hash, at)) = heads.winner() {
        if hash < last_hash {
            return Err(Damaged("a store's rows are out of order".into()).into());
        } else if hash > last_hash {
            keys_with_last_hash.clear();
            last_hash = hash;
        }
        let cursor = &mut cursors[at];
        let bytes = cursor.key();
        if !keys_with_last_hash.iter().any(|visited| **visited == *bytes) {
            visit(Key { hash, bytes }, cursor.value())?;
            keys_with_last_hash.push(SmallVec::from_slice(bytes));
        }
        heads.advance(cursor.advance(hasher)?);
    }
    Ok(())
}

/// The hash of each row of a run, in order. It is read beside about `runs` others.
pub fn hashes_of(
    run: &Run,
    runs: usize,
    hasher: Hasher,
) -> impl Iterator<Item = Result<u64, Damaged>> {
    let mut cursor = Cursor::new(Box::new(run.read_blocks(ahead_bytes(runs))));
    std::iter::from_fn(move || cursor.advance(hasher).transpose())
}

fn ahead_bytes(runs: usize) -> u64 {
    READ_BYTES_MAX.min(READ_AHEAD_BYTES / runs.max(1) as u64)
}

struct Cursor<'a> {
    blocks: Blocks<'a>,
    block: Bytes,
    key: Range<usize>,
    is_deletion: bool,
    row_end: usize,
}

impl<'a> Cursor<'a> {
    fn new(blocks: Blocks<'a>) -> Self {
        Self { blocks, block: Bytes::new(), key: 0..0, is_deletion: false, row_end: 0 }
    }

    fn key(&self) -> &[u8] {
        &self.block[self.key.clone()]
    }

    fn value(&self) -> Option<&[u8]> {
        (!self.is_deletion).then(|| &self.block[self.key.end..self.row_end])
    }

    /// The hash of the next row, if there is one.
    fn advance(&mut self, hasher: Hasher) -> Result<Option<u64>, Damaged> {
        while self.row_end == self.block.len() {
            let Some(block) = self.blocks.next() else { return Ok(None) };
            (self.block, self.row_end) = (block?, 0);
        }
        let row = row::decode(&self.block[self.row_end..])
            .ok_or_else(|| Damaged("a stored row is malformed".into()))?;
        self.row_end += row.encoded_bytes;
        let key_end = self.row_end - row.value.map_or(0, <[u8]>::len);
        self.key = key_end - row.key.len()..key_end;
        self.is_deletion = row.value.is_none();
        Ok(Some(hasher.key(row.key).hash))
    }
}

#[test]
fn each_of_several_keys_with_one_hash_is_visited_once_with_its_newest_value() {
    // With a seed of 0, XXH3 multiplies by zero the eight bytes that follow these.
    const VOIDING: [u8; 8] = [0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe];
    let hasher = Hasher { seed: 0 };
    let [a, b, c] = [b'a', b'b', b'c'].map(|name| [VOIDING, [name; 8], [0; 8], [0; 8]].concat());
    assert!([&b, &c].iter().all(|other| hasher.key(other).hash == hasher.key(&a).hash));

    let source = |rows: &[(&[u8], Option<&[u8]>)]| {
        let mut changes = Changes::default();
        rows.iter().for_each(|(key, value)| changes.push(hasher.key(key), *value));
        Source::Frozen(Arc::new(changes))
    };
    let (old, new) = (Some(&b"old"[..]), Some(&b"new"[..]));
    let older = source(&[(&a, old), (&b, old), (&c, old), (&a, new)]);
    let newer = source(&[(&b, old), (&c, None), (&b, new)]);
    let mut visited = Vec::new();
    merge::<Damaged>(&[older, newer], hasher, |key, value| {
        visited.push((key.bytes.to_vec(), value.map(<[u8]>::to_vec)));
        Ok(())
    })
    .unwrap();
    visited.sort();
    assert_eq!(visited, [(a, new.map(Vec::from)), (b, new.map(Vec::from)), (c, None)]);
}
