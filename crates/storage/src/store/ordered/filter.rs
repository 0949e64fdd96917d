//! A Bloom filter of the [stems](STEM_BYTES) in one block.
//!
//! It stays on the disk, so it takes no memory. Reading it costs a tenth of what unpacking its block does,
//! and the filters are a small part of a run, so the page cache keeps them long after the blocks.

use twinrun_proto::disk::STEM_BYTES;
use xxhash_rust::xxh3::xxh3_64;

/// About 10 bits for each row of a block of timers. With its frame it takes 256 bytes.
pub const FILTER_BYTES: usize = 240;
const PROBES: u64 = 5;

pub type Filter = [u8; FILTER_BYTES];

/// The stem that all keys from `first` up to `end` have, if there is one.
pub fn shared_stem<'a>(first: &'a [u8], end: &[u8]) -> Option<&'a [u8]> {
    first.get(..STEM_BYTES).filter(|stem| end.starts_with(stem))
}

pub fn add(filter: &mut Filter, key: &[u8]) {
    key.get(..STEM_BYTES).into_iter().flat_map(probes).for_each(|(at, bit)| filter[at] |= bit);
}

pub fn may_have(filter: &[u8], stem: &[u8]) -> bool {
    probes(stem).all(|(at, bit)| filter.get(at).is_none_or(|byte| byte & bit != 0))
}

fn probes(stem: &[u8]) -> impl Iterator<Item = (usize, u8)> {
    let hash = xxh3_64(stem);
    (0..PROBES).map(move |probe| {
        let bit = ((hash >> (12 * probe) & 0xfff) as usize * FILTER_BYTES * 8) >> 12;
        (bit / 8, 1 << (bit % 8))
    })
}
