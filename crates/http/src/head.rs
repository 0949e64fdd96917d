//! A request's line and headers, read where they lie.

use std::mem::MaybeUninit;

use http::{Method, StatusCode, Uri};
use httparse::{Header, Status};
use twinrun_proto::framing::{Framing, Length};

/// The longest request line and headers.
pub(crate) const HEAD_BYTES: usize = 16 << 10;
const HEADERS: usize = 100;

pub(crate) struct Head<'a> {
    pub method: Method,
    pub uri: Uri,
    bytes: &'a [u8],
    headers: Vec<Header<'a>>,
    /// [`Length::Exact`] or [`Length::Chunked`].
    pub length: Length,
    /// It came as HTTP/1.0.
    pub is_old: bool,
    pub keeps_alive: bool,
}

impl<'a> Head<'a> {
    /// The head at the start of `bytes` and what follows it, or `None` if it has not all arrived.
    pub fn parse(bytes: &'a [u8]) -> Result<Option<(Self, &'a [u8])>, StatusCode> {
        const BAD: StatusCode = StatusCode::BAD_REQUEST;
        let (mut room, mut request) =
            ([MaybeUninit::uninit(); HEADERS], httparse::Request::new(&mut []));
        let within_limit = &bytes[..bytes.len().min(HEAD_BYTES)];
        let rest = match request.parse_with_uninit_headers(within_limit, &mut room) {
            Ok(Status::Complete(length)) => &bytes[length..],
            Ok(Status::Partial) if bytes.len() < HEAD_BYTES => return Ok(None),
            Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                return Err(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE);
            }
            Err(_) => return Err(BAD),
        };
        let is_old = request.version == Some(0);
        let Framing { length, keeps_alive } = Framing::of(request.headers, is_old);
        let length = match length {
            Ok(Length::Unstated) => Length::Exact(0),
            Ok(Length::OtherCoding) | Err(_) => return Err(BAD),
            Ok(length) => length,
        };
        let method = request.method.and_then(|method| method.parse().ok()).ok_or(BAD)?;
        let uri = request.path.and_then(|target| target.parse().ok()).ok_or(BAD)?;
        let headers = request.headers.to_vec();
        Ok(Some((Self { method, uri, bytes, headers, length, is_old, keeps_alive }, rest)))
    }

    /// The value of each header with this name.
    #[inline]
    pub fn fields(&self, name: &'static str) -> impl Iterator<Item = &'a [u8]> {
        self.headers.iter().filter(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value)
    }

    #[inline]
    pub fn field(&self, name: &'static str) -> Option<&'a [u8]> {
        self.fields(name).next()
    }

    /// The first such header with the spaces round it, but for the usual one after the colon.
    pub fn untrimmed_field(&self, name: &'static str) -> Option<&'a [u8]> {
        let header = self.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name))?;
        let line = &self.bytes[header.name.as_ptr().addr() - self.bytes.as_ptr().addr()..];
        let value = line[name.len() + 1..].split(|byte| matches!(byte, b'\r' | b'\n')).next()?;
        Some(value.strip_prefix(b" ").unwrap_or(value))
    }

    /// Whether the caller waits for a `100 Continue` before it sends its body.
    pub fn awaits_consent(&self) -> bool {
        !self.is_old && self.fields("expect").any(|it| it.eq_ignore_ascii_case(b"100-continue"))
    }
}

#[test]
fn a_field_can_be_had_with_its_spaces() {
    let text = b"GET / HTTP/1.1\r\nX-A: other \r\nA:   left\r\nb:right  \nc: \r\n\r\nd: body \r\n";
    let (head, _) = Head::parse(text).unwrap().unwrap();
    let untrimmed = ["a", "b", "c", "d"].map(|name| head.untrimmed_field(name));
    assert_eq!(untrimmed, [Some(&b"  left"[..]), Some(b"right  "), Some(b""), None]);
    assert_eq!(head.field("b"), Some(&b"right"[..]));
}
