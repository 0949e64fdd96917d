//! Finds where the body of an HTTP/1.1 message ends (RFC 9112, sections 6 and 7).
//!
//! `httparse` reads heads and the sizes of chunks, and leaves this to its user. Whatever two programs
//! could frame differently is refused, since the rest of such a body could pass for another message.

use httparse::{Header, Status};

use crate::limits::BODY_BYTES;

/// The limit for a chunk's size with its extensions, and for a trailer.
const LINE_BYTES: usize = 16 << 10;

/// What a head says about its body and its connection.
#[derive(Clone, Copy)]
pub struct Framing {
    pub length: Result<Length, BadFraming>,
    /// Whether another message may follow this one.
    pub keeps_alive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    /// A request then has no body, and an answer's lasts until the connection is closed.
    Unstated,
    Exact(u64),
    Chunked,
    /// The last transfer coding is not `chunked`, so only closing can end the body.
    OtherCoding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFraming {
    #[error("the Content-Length is not one valid number")]
    Length,
    #[error("HTTP/1.0 has no Transfer-Encoding")]
    OldEncoding,
    #[error("a chunk has no valid size")]
    ChunkSize,
    #[error("a chunk is longer than it says")]
    ChunkEnd,
    #[error("a line between chunks is too long, or does not end with CRLF")]
    Line,
    #[error("the body is over the limit of {BODY_BYTES} bytes")]
    TooLarge,
}

impl Framing {
    /// `is_old` stands for HTTP/1.0.
    pub fn of(headers: &[Header], is_old: bool) -> Self {
        let (mut stated, mut coded) = (Ok(None), None);
        let (mut closes, mut keeps_alive) = (false, !is_old);
        for Header { name, value } in headers {
            let mut items = value.split(|byte| *byte == b',').map(<[u8]>::trim_ascii);
            if name.eq_ignore_ascii_case("content-length") {
                for length in items.map(number) {
                    let agrees = |earlier: Option<u64>| earlier.is_none() || earlier == length;
                    let is_valid = length.is_some() && stated.is_ok_and(agrees);
                    stated = if is_valid { Ok(length) } else { Err(BadFraming::Length) };
                }
            } else if name.eq_ignore_ascii_case("transfer-encoding") {
                coded = items.next_back().map(|last| last.eq_ignore_ascii_case(b"chunked"));
            } else if name.eq_ignore_ascii_case("connection") {
                for item in items {
                    closes |= item.eq_ignore_ascii_case(b"close");
                    keeps_alive |= item.eq_ignore_ascii_case(b"keep-alive");
                }
            }
        }
        let length = match coded {
            Some(_) if is_old => Err(BadFraming::OldEncoding),
            Some(true) => Ok(Length::Chunked),
            Some(false) => Ok(Length::OtherCoding),
            None => stated.map(|length| length.map_or(Length::Unstated, Length::Exact)),
        };
        // A proxy may have framed a message that has two lengths by the other one.
        let has_two_lengths = coded.is_some() && stated != Ok(None);
        Self { length, keeps_alive: keeps_alive && !closes && !has_two_lengths }
    }
}

fn number(digits: &[u8]) -> Option<u64> {
    digits.first()?;
    digits.iter().try_fold(0_u64, |number, digit| {
        number.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
    })
}

/// Gathers one body from its bytes, as they arrive.
pub struct BodyReader {
    expected: Expected,
    body: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Expected {
    Bytes { left: usize },
    BytesUntilClose,
    ChunkSize,
    Chunk { left: usize },
    ChunkEnd,
    Trailer,
}

const NOTHING: Expected = Expected::Bytes { left: 0 };

impl BodyReader {
    /// A body with no length is read until the connection is closed.
    pub fn new(length: Length) -> Result<Self, BadFraming> {
        let expected = match length {
            Length::Exact(bytes) => Expected::Bytes { left: within_limit(bytes)? },
            Length::Chunked => Expected::ChunkSize,
            Length::Unstated | Length::OtherCoding => Expected::BytesUntilClose,
        };
        Ok(Self { expected, body: Vec::new() })
    }

    /// Takes what it can from the front of `bytes`. Until the body is whole, what is left is the start
    /// of a line, and must be given again with the bytes that follow it.
    pub fn read(&mut self, bytes: &mut &[u8]) -> Result<(), BadFraming> {
        while !self.is_whole() && !bytes.is_empty() {
            self.expected = match self.expected {
                Expected::Bytes { left } => {
                    Expected::Bytes { left: left - self.keep(bytes, left)? }
                }
                Expected::BytesUntilClose => self.keep(bytes, usize::MAX).and(Ok(self.expected))?,
                Expected::Chunk { left } => match left - self.keep(bytes, left)? {
                    0 => Expected::ChunkEnd,
                    left => Expected::Chunk { left },
                },
                Expected::ChunkEnd if !b"\r\n".starts_with(&bytes[..bytes.len().min(2)]) => {
                    return Err(BadFraming::ChunkEnd);
                }
                expected => match (expected, take_line(bytes)?) {
                    (_, None) => break,
                    (Expected::ChunkSize, Some(line)) => chunk_of(line)?,
                    (Expected::ChunkEnd, Some(_)) => Expected::ChunkSize,
                    (_, Some(b"\r\n")) => NOTHING,
                    (_, Some(_)) => Expected::Trailer,
                },
            };
        }
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.expected == NOTHING
    }

    /// Whether the end of the connection is the end of this body.
    pub fn lasts_until_close(&self) -> bool {
        self.expected == Expected::BytesUntilClose
    }

    pub fn into_body(self) -> Vec<u8> {
        self.body
    }

    /// Moves at most so many bytes to the body, and says how many that was.
    fn keep(&mut self, bytes: &mut &[u8], most: usize) -> Result<usize, BadFraming> {
        let kept;
        (kept, *bytes) = bytes.split_at(bytes.len().min(most));
        within_limit((self.body.len() + kept.len()) as u64)?;
        self.body.extend_from_slice(kept);
        Ok(kept.len())
    }
}

/// With its CRLF, or `None` if it has not all arrived.
fn take_line<'a>(bytes: &mut &'a [u8]) -> Result<Option<&'a [u8]>, BadFraming> {
    let searched = &bytes[..bytes.len().min(LINE_BYTES)];
    match memchr::memchr2(b'\r', b'\n', searched).map(|end| (end, &bytes[end..])) {
        Some((end, [b'\r', b'\n', ..])) => Ok(bytes.split_off(..end + 2)),
        Some((_, b"\r")) => Ok(None),
        None if searched.len() < LINE_BYTES => Ok(None),
        _ => Err(BadFraming::Line),
    }
}

fn chunk_of(line: &[u8]) -> Result<Expected, BadFraming> {
    match httparse::parse_chunk_size(line) {
        // `httparse` takes a line without a digit for the last chunk.
        _ if !line[0].is_ascii_hexdigit() => Err(BadFraming::ChunkSize),
        Ok(Status::Complete((_, 0))) => Ok(Expected::Trailer),
        Ok(Status::Complete((_, size))) => Ok(Expected::Chunk { left: within_limit(size)? }),
        _ => Err(BadFraming::ChunkSize),
    }
}

fn within_limit(bytes: u64) -> Result<usize, BadFraming> {
    usize::try_from(bytes).ok().filter(|bytes| *bytes <= BODY_BYTES).ok_or(BadFraming::TooLarge)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_has_one_length_or_its_connection_ends() {
        const LENGTH: &str = "Content-Length";
        const CODING: &str = "Transfer-Encoding";
        let bad = Err(BadFraming::Length);
        for case @ (headers, is_old, length, keeps_alive) in [
            (&[][..], false, Ok(Length::Unstated), true),
            (&[(LENGTH, "02, 2"), (LENGTH, "2")], false, Ok(Length::Exact(2)), true),
            (&[(LENGTH, "1, 2"), (LENGTH, "2")], false, bad, true),
            (&[(LENGTH, "+2")], false, bad, true),
            (&[(LENGTH, "")], false, bad, true),
            (&[(LENGTH, "18446744073709551617")], false, bad, true),
            (&[(CODING, "gzip, Chunked")], false, Ok(Length::Chunked), true),
            (&[(CODING, "chunked"), (CODING, "gzip")], false, Ok(Length::OtherCoding), true),
            (&[(CODING, "")], false, Ok(Length::OtherCoding), true),
            (&[(LENGTH, "2"), (CODING, "chunked")], false, Ok(Length::Chunked), false),
            (&[(CODING, "chunked")], true, Err(BadFraming::OldEncoding), false),
            (&[("connection", "a, Close")], false, Ok(Length::Unstated), false),
            (&[("connection", "Keep-Alive")], true, Ok(Length::Unstated), true),
        ] {
            let header =
                |&(name, value): &(_, &'static str)| Header { name, value: value.as_bytes() };
            let framing = Framing::of(&headers.iter().map(header).collect::<Vec<_>>(), is_old);
            assert_eq!((framing.length, framing.keeps_alive), (length, keeps_alive), "{case:?}");
        }
    }

    /// The body and what follows it, or `None` if the text ends first.
    fn read_chunks(text: &str, piece: usize) -> Result<Option<[Vec<u8>; 2]>, BadFraming> {
        let (mut reader, mut unread) = (BodyReader::new(Length::Chunked)?, Vec::new());
        for piece in text.as_bytes().chunks(piece) {
            unread.extend_from_slice(piece);
            let mut rest = &unread[..];
            reader.read(&mut rest)?;
            unread = rest.to_vec();
        }
        Ok(reader.is_whole().then(|| [reader.into_body(), unread]))
    }

    #[test]
    fn chunks_read_alike_in_pieces_of_any_size() {
        let text = "1;a=b\r\no\r\nA\r\nk\r\n0\r\n\r\nab\r\n00\r\na: b\r\nc: d\r\n\r\n";
        for piece in 1..=text.len() {
            let whole = ["ok\r\n0\r\n\r\nab".into(), "next".into()];
            assert_eq!(read_chunks(&format!("{text}next"), piece), Ok(Some(whole)));
            assert_eq!(read_chunks(&text[..piece - 1], 5), Ok(None));
        }
    }

    #[test]
    fn chunks_that_could_be_read_in_two_ways_or_for_ever_are_refused() {
        let long = "x".repeat(BODY_BYTES);
        for (text, error) in [
            ("\r\n\r\n", BadFraming::ChunkSize),
            ("-1\r\n", BadFraming::ChunkSize),
            ("0x1\r\n", BadFraming::ChunkSize),
            ("10000000000000001\r\n", BadFraming::ChunkSize),
            ("1\r\nab\r\n", BadFraming::ChunkEnd),
            ("1\r\na\n", BadFraming::ChunkEnd),
            ("1;a\nb\r\n", BadFraming::Line),
            ("1;a\rb\r\n", BadFraming::Line),
            ("0\r\n\n", BadFraming::Line),
            (&format!("1;{long}"), BadFraming::Line),
            (&format!("0\r\n{long}"), BadFraming::Line),
            ("ffffffffffffffff\r\n", BadFraming::TooLarge),
            (&format!("40000\r\n{long}\r\n1\r\nx"), BadFraming::TooLarge),
        ] {
            assert_eq!(read_chunks(text, 4096), Err(error), "{text:.30?}");
        }
    }

    proptest::proptest! {
        #[test]
        fn how_any_text_is_divided_changes_nothing(
            text in "([012a;x ]{0,2}(\r\n|\r\n|\r\n|\r|\n)){0,8}",
            piece in 1..5_usize,
        ) {
            assert_eq!(read_chunks(&text, piece), read_chunks(&text, usize::MAX));
        }
    }
}
