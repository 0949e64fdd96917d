//! Reads one HTTP/1.1 answer from its bytes, as they arrive.

use std::mem::MaybeUninit;

use httparse::Status;
use twinrun_handler::http::HttpResponse;
use twinrun_proto::Name;
use twinrun_proto::framing::{BadFraming, BodyReader, Framing, Length};

use super::request::FRAMING;
use crate::service::Failure;

const HEAD_BYTES: usize = 64 << 10;
const HEADERS: usize = 100;

#[derive(Default)]
pub struct Reader {
    is_to_head: bool,
    /// The start of a head or a line, or whatever came after the answer.
    unread: Vec<u8>,
    status: u16,
    headers: Vec<(Name, String)>,
    /// `None` until the head has arrived.
    body: Option<BodyReader>,
    keeps_alive: bool,
}

impl Reader {
    pub fn new(is_to_head: bool) -> Self {
        Self { is_to_head, ..Self::default() }
    }

    /// Takes what one read gave, which is nothing if the server has closed. Says whether the answer is whole.
    pub fn push(&mut self, arrived: &[u8]) -> Result<bool, Failure> {
        if arrived.is_empty() {
            let is_whole = self.body.as_ref().is_some_and(BodyReader::lasts_until_close);
            let closed = || Failure::Unknown("the server closed the connection".into());
            return is_whole.then_some(true).ok_or_else(closed);
        }
        // An answer nearly always arrives whole, and is then read where it lies.
        let (mut joined, mut rest) = (std::mem::take(&mut self.unread), arrived);
        if !joined.is_empty() {
            joined.extend_from_slice(arrived);
            rest = &joined;
        }
        while self.body.is_none() && self.read_head(&mut rest)? {}
        if let Some(body) = &mut self.body {
            body.read(&mut rest).map_err(misframed)?;
        }
        self.unread = rest.to_vec();
        Ok(self.body.as_ref().is_some_and(BodyReader::is_whole))
    }

    /// Whether the connection can carry another request, once the answer is whole.
    pub fn is_reusable(&self) -> bool {
        self.keeps_alive && self.unread.is_empty()
    }

    pub fn into_answer(self) -> HttpResponse {
        let body = self.body.map(BodyReader::into_body).unwrap_or_default();
        HttpResponse { status: self.status, headers: self.headers, body: body.into() }
    }

    /// Takes a head from the front of `bytes`, and says whether there was a whole one.
    fn read_head(&mut self, bytes: &mut &[u8]) -> Result<bool, Failure> {
        let (mut room, mut head) =
            ([MaybeUninit::uninit(); HEADERS], httparse::Response::new(&mut []));
        let parser = httparse::ParserConfig::default();
        match parser.parse_response_with_uninit_headers(&mut head, bytes, &mut room) {
            Ok(Status::Complete(length)) => *bytes = &bytes[length..],
            Ok(Status::Partial) if bytes.len() < HEAD_BYTES => return Ok(false),
            Ok(Status::Partial) => {
                return Err(Failure::unreadable(format_args!(
                    "its head is over {HEAD_BYTES} bytes"
                )));
            }
            Err(error) => return Err(Failure::unreadable(error)),
        }
        self.status = match head.code {
            // The real answer follows an interim one.
            Some(100 | 102..200) => return Ok(true),
            Some(status @ 101..) => status,
            _ => return Err(Failure::unreadable("invalid response status")),
        };
        for httparse::Header { name, value } in &*head.headers {
            // Cookies are left out because they are credentials, and this goes on a tape.
            if !FRAMING.iter().chain(&["set-cookie"]).any(|it| name.eq_ignore_ascii_case(it)) {
                let mut name = Name::from(*name);
                name.make_ascii_lowercase();
                self.headers.push((name, String::from_utf8_lossy(value).into()));
            }
        }
        let Framing { length, keeps_alive } = Framing::of(head.headers, head.version == Some(0));
        let is_empty = self.is_to_head || matches!(self.status, 101 | 204 | 304);
        let length = if is_empty { Ok(Length::Exact(0)) } else { length };
        let body = length.and_then(BodyReader::new).map_err(misframed)?;
        self.keeps_alive = keeps_alive && self.status != 101 && !body.lasts_until_close();
        self.body = Some(body);
        Ok(true)
    }
}

fn misframed(error: BadFraming) -> Failure {
    match error {
        BadFraming::TooLarge => Failure::too_large(),
        BadFraming::Length | BadFraming::OldEncoding => Failure::unreadable(error),
        // The head was sound, so another attempt may well be answered whole.
        BadFraming::ChunkSize | BadFraming::ChunkEnd | BadFraming::Line => {
            Failure::Unknown(format!("the answer broke off: {error}"))
        }
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::limits::BODY_BYTES;

    use super::*;

    const OK: &str = "HTTP/1.1 200 OK\r\n";
    const CHUNKED: &str = "HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n";

    /// The server closes after its text. Gives the answer, and whether the connection is reusable.
    fn read(text: &str, piece: usize, is_to_head: bool) -> Result<(HttpResponse, bool), Failure> {
        let (mut reader, mut pieces) = (Reader::new(is_to_head), text.as_bytes().chunks(piece));
        while !reader.push(pieces.next().unwrap_or_default())? {}
        let is_reusable = reader.is_reusable() && pieces.next().is_none();
        Ok((reader.into_answer(), is_reusable))
    }

    #[test]
    fn every_framing_reads_alike_in_pieces_of_any_size() {
        let interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hints\r\nlink: a\r\n\r\n";
        let old = "HTTP/1.0 200 OK\r\ncontent-length: 2\r\n";
        let both = format!("{OK}content-length: 9\r\ntransfer-encoding: chunked\r\n\r\n");
        for (text, status, body, is_reusable) in [
            (format!("{OK}Content-Length: 2\r\n\r\nok"), 200, "ok", true),
            (format!("{OK}content-length: 0\r\n\r\n"), 200, "", true),
            (format!("{OK}content-length: 2, 2\r\ncontent-length: 2\r\n\r\nok"), 200, "ok", true),
            (format!("{OK}content-length: 2\r\n\r\nokay"), 200, "ok", false),
            (format!("{OK}content-length: 2\r\nconnection: a, Close\r\n\r\nok"), 200, "ok", false),
            (format!("{interim}{OK}content-length: 2\r\n\r\nok"), 200, "ok", true),
            (
                format!("{CHUNKED}1;a=b\r\no\r\nA\r\nk\r\n0\r\n\r\nab\r\n0\r\n\r\n"),
                200,
                "ok\r\n0\r\n\r\nab",
                true,
            ),
            (format!("{CHUNKED}2\r\nok\r\n0\r\na: b\r\nc: d\r\n\r\n"), 200, "ok", true),
            (format!("{both}2\r\nok\r\n0\r\n\r\n"), 200, "ok", false),
            (format!("{OK}\r\nto the end"), 200, "to the end", false),
            (format!("{OK}transfer-encoding: chunked, other\r\n\r\n0\r\n"), 200, "0\r\n", false),
            (format!("{old}\r\nok"), 200, "ok", false),
            (format!("{old}connection: keep-alive\r\n\r\nok"), 200, "ok", true),
            ("HTTP/1.1 204\r\n\r\n".into(), 204, "", true),
            ("HTTP/1.1 304 Same\r\ncontent-length: 9\r\n\r\n".into(), 304, "", true),
            ("HTTP/1.1 101 Other\r\n\r\n".into(), 101, "", false),
        ] {
            for piece in 1..=text.len() {
                let expected = (HttpResponse::new(status, body), is_reusable);
                assert_eq!(read(&text, piece, false), Ok(expected), "{text:?} by {piece}");
            }
        }
    }

    #[test]
    fn an_answer_to_head_has_only_headers() {
        let text = format!("{OK}ETag:  a \r\nSet-Cookie: b\r\ncontent-length: 999999999\r\n\r\n");
        let headers = vec![("etag".into(), "a".into())];
        let answer = HttpResponse { headers, ..HttpResponse::new(200, "") };
        assert_eq!(read(&text, 7, true), Ok((answer, true)));
    }

    #[test]
    fn an_answer_that_is_cut_short_is_no_answer() {
        for text in
            [format!("{OK}content-length: 2\r\n\r\nok"), format!("{CHUNKED}1\r\na\r\n0\r\n\r\n")]
        {
            for length in 0..text.len() {
                let cut = Failure::Unknown("the server closed the connection".into());
                assert_eq!(read(&text[..length], 5, false), Err(cut));
            }
        }
    }

    #[test]
    fn a_malformed_or_endless_answer_is_refused_with_its_cause() {
        let (long, over) = ("x".repeat(BODY_BYTES), "over 262144 bytes");
        for (text, cause) in [
            ("HTTP/1.1 099 Low\r\n\r\n".into(), "status"),
            ("HTTP/1.0 200 OK\r\ntransfer-encoding: chunked\r\n\r\n".into(), "HTTP/1.0"),
            (format!("{OK}content-length: +2\r\n\r\nok"), "Content-Length"),
            (format!("{OK}{}\r\n", "a: b\r\n".repeat(HEADERS + 1)), "too many headers"),
            (format!("{OK}a: {long}"), "its head is over"),
            (format!("{OK}\r\n{long}x"), over),
            (format!("{CHUNKED}1\r\nab\r\n"), "longer than it says"),
        ] {
            let failure = read(&text, 4096, false).unwrap_err().to_string();
            assert!(failure.contains(cause), "{failure}");
        }
    }
}
