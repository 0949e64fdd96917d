//! Converts eight decimal digits at a time. They are the bytes of a word, with the highest digit first.

/// The first number that has too many digits for one word.
const WORD_LIMIT: u64 = 100_000_000;
const ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

#[inline(always)]
pub(super) fn value_of(digits: u64) -> u64 {
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// Each multiplication and shift divides all the parts of a word at once, by 100 and then by 10.
#[inline(always)]
fn digits_of(value: u64) -> u64 {
    let fours = (value / 10_000) | (value % 10_000) << 32;
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let pairs = hundreds | (fours - 100 * hundreds) << 16;
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (pairs - 10 * tens) << 8
}

/// Appends a number's text. Whole words are stored, as a piece of unknown length would take a call.
pub(super) fn write(value: u64, out: &mut Vec<u8>) {
    let put = |word: u64, out: &mut Vec<u8>| out.extend_from_slice(&(word | ZEROS).to_le_bytes());
    let put_first = |value, out: &mut Vec<u8>| {
        let digits = digits_of(value);
        // The last digit is kept even if it is a zero.
        let leading_zeros = (digits | 1 << 56).trailing_zeros() as usize / 8;
        put(digits >> (8 * leading_zeros), out);
        out.truncate(out.len() - leading_zeros);
    };
    match value / WORD_LIMIT {
        0 => return put_first(value, out),
        high @ ..WORD_LIMIT => put_first(high, out),
        high => write(high, out),
    }
    put(digits_of(value % WORD_LIMIT), out);
}

#[test]
fn numbers_have_the_digits_that_the_standard_library_gives_them() {
    // Each half of a word is divided by itself, so this covers every division.
    let halves = (0..10_000).flat_map(|half| [half, half * 10_000, half * 10_001]);
    let powers = (0..20).flat_map(|power| [10_u64.pow(power) - 1, 10_u64.pow(power)]);
    for value in halves.chain(powers).chain([u64::MAX]) {
        let mut text = vec![b'-'];
        write(value, &mut text);
        assert_eq!(text, format!("-{value}").as_bytes());
        assert_eq!(value_of(digits_of(value % WORD_LIMIT)), value % WORD_LIMIT);
    }
}
