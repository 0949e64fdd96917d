//! Says which of many runs may hold a key, in about 20 bits a key.
//!
//! It is a sorted list with an entry for each row: the first bits of the row's hash, and the number
//! of its run. The list is in Elias-Fano coding. A prefix's first bits are its bucket, which holds
//! one or two entries on average, and only the rest of the prefix is stored.
//!
//! Two lists merge without a look at the disk, and an entry stays as long as it was: with twice
//! the runs its run's number takes one more bit, and with twice the buckets its rest takes one less.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::bits::{BitWriter, Bits};

/// An entry in transit is one word, with the prefix at the top and this much for the run.
pub const RUN_BITS_MAX: u32 = 18;
pub const PREFIX_BITS_MAX: u32 = u64::BITS - RUN_BITS_MAX;
const BUCKETS_PER_GROUP: u64 = 64;
/// A merge sorts a slice of the hashes at a time, small enough to stay in the cache.
const ENTRIES_PER_SLICE: u64 = if cfg!(test) { 64 } else { 1024 };
const GUESS_ERROR: u64 = 8;
const START_BITS: u32 = 32;

#[derive(Serialize, Deserialize)]
pub struct Locator {
    shape: Shape,
    entries: u64,
    /// For each bucket, a one for each of its entries and then a zero.
    sizes: Bits,
    /// For each group of buckets and for the end, how many entries come before.
    starts: Bits,
    /// For each entry, the rest of its prefix above its run.
    fields: Bits,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shape {
    bucket_bits: u32,
    rest_bits: u32,
    run_bits: u32,
}

impl Shape {
    fn new(entries: u64, runs: usize, prefix_bits: u32) -> Self {
        let prefix_bits = prefix_bits.min(PREFIX_BITS_MAX);
        let bucket_bits = entries.max(2).ilog2().min(prefix_bits);
        let run_bits = runs.next_power_of_two().ilog2();
        Self { bucket_bits, rest_bits: prefix_bits - bucket_bits, run_bits }
    }

    fn field_bits(self) -> u32 {
        self.rest_bits + self.run_bits
    }

    fn prefix_bits(self) -> u32 {
        self.bucket_bits + self.rest_bits
    }

    /// A hash's bucket, and the rest of its prefix.
    #[inline]
    fn split(self, hash: u64) -> (u64, u64) {
        let prefix = hash >> (u64::BITS - self.prefix_bits());
        (prefix >> self.rest_bits, low_bits(prefix, self.rest_bits))
    }
}

impl Locator {
    /// The memory that such a list takes.
    pub fn bytes_for(entries: u64, runs: usize, prefix_bits: u32) -> u64 {
        let shape = Shape::new(entries, runs, prefix_bits);
        let buckets = (1 << shape.bucket_bits).max(BUCKETS_PER_GROUP);
        let starts = (buckets / BUCKETS_PER_GROUP + 1) * u64::from(START_BITS);
        // Each of the three rows of bits ends in two spare words.
        (entries * u64::from(1 + shape.field_bits()) + buckets + starts) / 8 + 3 * 16
    }

    #[cfg(test)]
    pub fn measured_bytes(&self) -> u64 {
        8 * [&self.sizes, &self.starts, &self.fields].into_iter().flat_map(Bits::words).count()
            as u64
    }

    pub fn prefix_bits(&self) -> u32 {
        self.shape.prefix_bits()
    }

    /// The runs with a row whose hash starts like this one, in no order.
    #[inline]
    pub fn runs_of(&self, hash: u64) -> SmallVec<[usize; 2]> {
        let (bucket, rest) = self.shape.split(hash);
        let group = bucket / BUCKETS_PER_GROUP;
        let group_position = self.start(group) + group * BUCKETS_PER_GROUP;
        let mut position = self.skip_buckets(group_position, (bucket % BUCKETS_PER_GROUP) as u32);
        let mut runs = SmallVec::new();
        while self.sizes.word_at(position) >> (position % 64) & 1 == 1 {
            // Every bucket before this one has added a zero to the position.
            let (found, run) = self.field(position - bucket);
            if found == rest {
                runs.push(run as usize);
            }
            position += 1;
        }
        runs
    }

    /// A search misses the cache for its group's start, and then for its sizes and its fields. This
    /// takes all the searches a step at a time, so that the misses overlap.
    pub fn warm(&self, hashes: &[u64]) {
        let group = |hash| self.shape.split(hash).0 / BUCKETS_PER_GROUP;
        hashes.iter().for_each(|it| self.starts.prefetch(group(*it) * u64::from(START_BITS)));
        let guess = |&hash: &u64| {
            let (bucket, _) = self.shape.split(hash);
            let group = bucket / BUCKETS_PER_GROUP;
            let (start, end) = (self.start(group), self.start(group + 1));
            (bucket, start + (end - start) * (bucket % BUCKETS_PER_GROUP) / BUCKETS_PER_GROUP)
        };
        for (bucket, entry) in hashes.iter().map(guess) {
            // The guess is a few entries out, so either of two cache lines may be the one.
            for entry in [entry.saturating_sub(GUESS_ERROR), self.entries.min(entry + GUESS_ERROR)]
            {
                self.fields.prefetch(entry * u64::from(self.shape.field_bits()));
            }
            self.sizes.prefetch(entry + bucket);
            self.sizes.prefetch((entry + bucket).saturating_sub(2 * BUCKETS_PER_GROUP));
        }
    }

    /// One list for all of `parts`. Each comes with its number of runs, which are renumbered to
    /// follow those of the parts before it. Its prefixes are no longer than `precision`.
    pub fn merge(parts: &[(&Self, usize)], precision: u32) -> Self {
        let prefix_bits =
            parts.iter().map(|(part, _)| part.prefix_bits()).fold(precision, u32::min);
        let entries = parts.iter().map(|(part, _)| part.entries).sum();
        let (mut lists, mut runs) = (Vec::new(), 0);
        for (part, count) in parts {
            lists.push(Reader::new(part, runs as u64));
            runs += count;
        }
        let mut builder = Builder::new(entries, runs, prefix_bits);
        let slice_bits = (entries / ENTRIES_PER_SLICE).max(2).ilog2();
        let mut slice = Vec::new();
        for number in 0..1 << slice_bits {
            let last = number << (u64::BITS - slice_bits) | u64::MAX >> slice_bits;
            lists.iter_mut().for_each(|list| list.read_through(last, &mut slice));
            // A stable sort, as it merges what is in order already.
            slice.sort();
            slice.drain(..).for_each(|entry| builder.push(entry, low_bits(entry, RUN_BITS_MAX)));
        }
        builder.finish()
    }

    #[inline]
    fn start(&self, group: u64) -> u64 {
        let position = group * u64::from(START_BITS);
        low_bits(self.starts.word_at(position) >> (position % 64), START_BITS)
    }

    /// An entry's rest and run.
    #[inline]
    fn field(&self, entry: u64) -> (u64, u64) {
        let Shape { rest_bits, run_bits, .. } = self.shape;
        let window = self.fields.window(entry * u64::from(self.shape.field_bits()));
        (low_bits(window >> run_bits, rest_bits), low_bits(window, run_bits))
    }

    /// The position in `sizes` that is `buckets` zeros after `position`.
    #[inline]
    fn skip_buckets(&self, mut position: u64, mut buckets: u32) -> u64 {
        while buckets > 0 {
            let zeros = !self.sizes.window(position);
            match zeros.count_ones() {
                count if count < buckets => (position, buckets) = (position + 64, buckets - count),
                _ => return position + u64::from(nth_one(zeros, buckets - 1)) + 1,
            }
        }
        position
    }
}

/// Reads a list in order, each entry as one word.
struct Reader<'a> {
    list: &'a Locator,
    first_run: u64,
    entry: u64,
    /// A word of `sizes` without the ones that have been read, and its position.
    ones: (u64, u64),
}

impl<'a> Reader<'a> {
    fn new(list: &'a Locator, first_run: u64) -> Self {
        Self { list, first_run, entry: 0, ones: (list.sizes.word_at(0), 0) }
    }

    fn read_through(&mut self, last: u64, words: &mut Vec<u64>) {
        let Self { list, first_run, mut entry, ones: (mut ones, mut position) } = *self;
        while entry < list.entries {
            while ones == 0 {
                position += 64;
                ones = list.sizes.word_at(position);
            }
            let bucket = position + u64::from(ones.trailing_zeros()) - entry;
            let (rest, run) = list.field(entry);
            let prefix = bucket << list.shape.rest_bits | rest;
            let word = prefix << (u64::BITS - list.shape.prefix_bits()) | (first_run + run);
            if word > last {
                break;
            }
            words.push(word);
            (entry, ones) = (entry + 1, ones & (ones - 1));
        }
        (self.entry, self.ones) = (entry, (ones, position));
    }
}

pub struct Builder {
    shape: Shape,
    entries: u64,
    /// That of the last entry.
    bucket: u64,
    groups: u64,
    sizes: BitWriter,
    starts: BitWriter,
    fields: BitWriter,
}

impl Builder {
    /// A key that is absent will be mistaken for a row `entries` times in 2 to the `prefix_bits`.
    /// The count of entries may be an estimate.
    pub fn new(entries: u64, runs: usize, prefix_bits: u32) -> Self {
        assert!(runs <= 1 << RUN_BITS_MAX && entries < 1 << START_BITS, "a merge is bounded");
        let shape = Shape::new(entries, runs, prefix_bits);
        let [sizes, starts, fields] = Default::default();
        Self { shape, entries: 0, bucket: 0, groups: 0, sizes, starts, fields }
    }

    /// Prefixes must come in order.
    #[inline]
    pub fn push(&mut self, hash: u64, run: u64) {
        let (bucket, rest) = self.shape.split(hash);
        self.advance_to(bucket);
        self.fields.push(rest << self.shape.run_bits | run, self.shape.field_bits());
        self.entries += 1;
    }

    #[inline(always)]
    fn advance_to(&mut self, bucket: u64) {
        while self.groups <= bucket / BUCKETS_PER_GROUP {
            self.starts.push(self.entries, START_BITS);
            self.groups += 1;
        }
        self.sizes.push_unary(bucket - self.bucket);
        self.bucket = bucket;
    }

    pub fn finish(mut self) -> Locator {
        self.advance_to((1 << self.shape.bucket_bits).max(BUCKETS_PER_GROUP));
        let [sizes, starts, fields] = [self.sizes, self.starts, self.fields].map(BitWriter::finish);
        Locator { shape: self.shape, entries: self.entries, sizes, starts, fields }
    }
}

#[inline]
fn low_bits(word: u64, count: u32) -> u64 {
    word & ((1 << count) - 1)
}

/// The position of the one in `word` that has `rank` ones below it. It has no branch to mispredict.
#[inline]
fn nth_one(word: u64, mut rank: u32) -> u32 {
    let twos = word - (word >> 1 & 0x5555_5555_5555_5555);
    let fours = (twos & 0x3333_3333_3333_3333) + (twos >> 2 & 0x3333_3333_3333_3333);
    let eights = (fours + (fours >> 4)) & 0x0f0f_0f0f_0f0f_0f0f;
    let sixteens = (eights + (eights >> 8)) & 0x00ff_00ff_00ff_00ff;
    let halves = sixteens + (sixteens >> 16);
    let mut position = 0;
    for (counts, width) in
        [(halves, 32), (sixteens, 16), (eights, 8), (fours, 4), (twos, 2), (word, 1)]
    {
        let below = low_bits(counts >> position, width.min(8)) as u32;
        let is_above = u32::from(rank >= below);
        (position, rank) = (position + is_above * width, rank - is_above * below);
    }
    position
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn of_one_run(mut hashes: Vec<u64>, estimate: u64, prefix_bits: u32) -> Locator {
        hashes.sort_unstable();
        let mut builder = Builder::new(estimate, 1, prefix_bits);
        hashes.into_iter().for_each(|hash| builder.push(hash, 0));
        builder.finish()
    }

    fn hash() -> impl Strategy<Value = u64> {
        prop_oneof![8 => any::<u64>(), 2 => 0..1_u64 << 56, 1 => Just(0), 1 => Just(u64::MAX)]
    }

    proptest! {
        #![proptest_config(crate::tests::seeded(200))]

        #[test]
        fn merged_lists_match_a_plain_search(
            runs in vec((vec(hash(), 0..300), 0..600_u64, 1..=PREFIX_BITS_MAX), 1..10),
            others in vec(hash(), 50),
            at_a_time in 1..4_usize,
            precision in 1..=2 * PREFIX_BITS_MAX,
        ) {
            let singles: Vec<_> = runs.iter().map(|(all, n, bits)| of_one_run(all.clone(), *n, *bits)).collect();
            let singles: Vec<_> = singles.iter().map(|single| (single, 1)).collect();
            let some: Vec<_> = singles.chunks(at_a_time).map(|it| (Locator::merge(it, u32::MAX), it.len())).collect();
            let all = Locator::merge(&some.iter().map(|(part, runs)| (part, *runs)).collect::<Vec<_>>(), precision);

            let shift = u64::BITS - runs.iter().map(|(.., bits)| *bits).fold(precision, u32::min);
            for &hash in runs.iter().flat_map(|(hashes, ..)| hashes.iter().step_by(3)).chain(&others) {
                let expected = runs.iter().enumerate().flat_map(|(run, (hashes, ..))| {
                    hashes.iter().filter(|row| **row >> shift == hash >> shift).map(move |_| run)
                });
                singles.iter().for_each(|(single, _)| single.warm(&[hash]));
                all.warm(&[hash]);
                let mut found = all.runs_of(hash).to_vec();
                found.sort_unstable();
                prop_assert_eq!(found, expected.collect::<Vec<_>>());
            }
        }
    }

    #[test]
    fn a_large_bundle_takes_under_21_bits_a_key_and_mistakes_few() {
        // The proportions of 256 runs of 130,000 rows with 35 bits, at a 128th of the size.
        let hash = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let run = |run: u64| of_one_run((run << 10..(run + 1) << 10).map(hash).collect(), 1024, 28);
        let runs: Vec<_> = (0..256).map(run).collect();
        let all = Locator::merge(&runs.iter().map(|run| (run, 1)).collect::<Vec<_>>(), u32::MAX);
        assert!(
            (0..1 << 18).all(|number| all.runs_of(hash(number)).contains(&(number as usize >> 10)))
        );
        let bytes = all.measured_bytes();
        assert!(bytes * 8 < 21 << 18 && bytes <= Locator::bytes_for(1 << 18, 256, 28), "{bytes}");
        let absent = 1 << 20..2 << 20;
        let mistaken = absent.filter(|&number| !all.runs_of(hash(number)).is_empty()).count();
        assert!(mistaken < 1200, "{mistaken} in a million");
    }
}
