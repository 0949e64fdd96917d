//! Compresses log entries.
//!
//! An entry is sent to two peers and synced on three disks, and half of its bytes repeat: names of
//! entities and handlers, the keys of JSON objects, and times. Compressing it once costs less than
//! moving those.

use bumpalo::Bump;
use twinrun_proto::Seal;
use twinrun_proto::limits::FRAME_BYTES;

use crate::arena::with_arena;

const PLAIN: u8 = 0;
/// The length of the content as a little-endian `u32`, and then one LZ4 block.
const LZ4: u8 = 1;

/// Anything shorter holds too few turns to repeat much.
const SHORTEST: usize = 512;
/// Replicas bound their work and their memory by the bytes of the log, so content that would shrink
/// more than this stays as it is.
const GREATEST_RATIO: usize = 8;

/// An entry's content as its leader has seen it unpack, so that it need not unpack it again.
/// The other replicas unpack what was logged, so no proof rests on this copy alone.
pub struct Unpacked {
    /// Of the whole payload, so that it never stands in for one that has been damaged since.
    payload: Seal,
    content: Vec<u8>,
}

impl Unpacked {
    /// `data` has the payload from `start` on, and this content in packed form from `packed` on.
    ///
    /// The entry may leave before its leader applies it. If a bit had flipped in the packing, the log would seal
    /// that, and no replica could ever get past the entry. So such content goes as it is.
    pub(super) fn checked(
        data: &mut Vec<u8>,
        start: usize,
        packed: usize,
        content: Vec<u8>,
    ) -> Self {
        let mut payload = Seal::of_bytes(&data[start..]);
        if !with_arena(|arena| unpack(&data[packed..], arena) == Ok(&content)) {
            data.truncate(packed);
            data.push(PLAIN);
            data.extend_from_slice(&content);
            payload = Seal::of_bytes(&data[start..]);
        }
        Self { payload, content }
    }

    pub(crate) fn content_of(&self, payload: &[u8]) -> Option<&[u8]> {
        (self.payload == Seal::of_bytes(payload)).then_some(&self.content)
    }
}

pub fn pack(content: &[u8], data: &mut Vec<u8>) {
    with_arena(|arena| {
        let worthwhile = content.len() / GREATEST_RATIO..content.len();
        let (kind, bytes) = match compress(content, arena) {
            Some(packed) if worthwhile.contains(&packed.len()) => (LZ4, packed),
            _ => (PLAIN, content),
        };
        data.push(kind);
        data.extend_from_slice(bytes);
    });
}

pub fn unpack<'a>(data: &'a [u8], arena: &'a Bump) -> Result<&'a [u8], String> {
    match data {
        [PLAIN, content @ ..] => Ok(content),
        [LZ4, packed @ ..] => {
            let length = packed.first_chunk().map(|it| u32::from_le_bytes(*it) as usize);
            let length =
                length.filter(|it| *it <= FRAME_BYTES).ok_or("its length is impossible")?;
            let content = arena.alloc_slice_fill_copy(length, 0);
            let length = lz4::block::decompress_to_buffer(packed, None, content);
            Ok(&content[..length.map_err(|it| it.to_string())?])
        }
        _ => Err("it is packed in an unknown way".into()),
    }
}

fn compress<'a>(content: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    if content.len() < SHORTEST {
        return None;
    }
    // With less room than the worst case, the library checks for room at every step.
    let room = size_of::<u32>() + lz4::block::compress_bound(content.len()).ok()?;
    let packed = arena.alloc_slice_fill_copy(room, 0);
    let length = lz4::block::compress_to_buffer(content, None, true, packed).ok()?;
    Some(&packed[..length])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packed_length(content: &[u8]) -> usize {
        let mut data = Vec::new();
        pack(content, &mut data);
        assert_eq!(unpack(&data, &Bump::new()).unwrap(), content);
        data.len() - 1
    }

    #[test]
    fn only_content_that_shrinks_within_reason_is_compressed() {
        let turn = |n: u64| format!(r#"account/acct-{:?} {{"balance":{n}}} deposit"#, Seal::of(&n));
        let turns: String = (0..100).map(turn).collect();
        assert!(packed_length(turns.as_bytes()) < turns.len() * 2 / 3);
        assert_eq!(packed_length(&turns.as_bytes()[..100]), 100);
        assert_eq!(packed_length(&[7; 100_000]), 100_000);
        let noise: Vec<u8> = (0..1000_u64).flat_map(|n| Seal::of(&n).0.to_le_bytes()).collect();
        assert_eq!(packed_length(&noise), noise.len());
    }

    /// The reference library is strict about how a block ends, so this tries many endings.
    #[test]
    fn what_release_0_2_compressed_with_another_library_is_read() {
        for case in 0..30_000 {
            let draw = |n: u64| Seal::of_words([case, n]).0;
            let (length, letters, run) = (1 + draw(0) % 300, 1 + draw(1) % 4, 1 + draw(2) % 9);
            let content: Vec<_> = (0..length).map(|at| (draw(at / run) % letters) as u8).collect();
            let data = [&[LZ4], &lz4_flex::block::compress_prepend_size(&content)[..]].concat();
            assert_eq!(unpack(&data, &Bump::new()).unwrap(), content);
        }
    }

    #[test]
    fn content_whose_packing_has_a_flipped_bit_is_logged_as_it_is() {
        let content = Vec::from_iter((0..200_u64).flat_map(|n| Seal::of(&(n / 2)).0.to_le_bytes()));
        let mut sound = Vec::new();
        pack(&content, &mut sound);
        assert_eq!(sound[0], LZ4);
        for bit in 0..8 * sound.len() {
            let mut data = sound.clone();
            data[bit / 8] ^= 1 << (bit % 8);
            let own = Unpacked::checked(&mut data, 0, 0, content.clone());
            assert_eq!(unpack(&data, &Bump::new()), Ok(&content[..]), "bit {bit}");
            assert_eq!(own.content_of(&data), Some(&content[..]));
        }
    }

    #[test]
    fn a_damaged_length_allocates_nothing() {
        assert_eq!(
            unpack(&[LZ4, 255, 255, 255, 255, 0], &Bump::new()),
            Err("its length is impossible".into())
        );
    }
}
