//! Reads a request's body, within its limit and its connection's budget.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::{Body, Incoming};
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use twinrun_net::budget::Lease;

use crate::budget::{NoRoom, SMALL_BYTES};
use crate::request::Content;
use crate::{Caller, Code, Problem};

const BODY_TIME: Duration = Duration::from_secs(30);

/// A large body comes with a lease, to be held for as long as the body is.
pub(crate) async fn read_body(
    head: &Parts,
    body: &mut Incoming,
    limit: usize,
    caller: &Caller,
) -> Result<(Content, Option<Lease>), Problem> {
    check_coding(head)?;
    let announced = body.size_hint().exact().map_or(Ok(limit), |it| check_length(it, limit))?;
    let mut lease = caller.room.reserve(announced).map_err(|NoRoom| Problem::no_room_for_body())?;
    let late = |_| Problem::new(Code::RequestTimeout, format!("the body took over {BODY_TIME:?}"));
    let content = tokio::time::timeout(BODY_TIME, collect(body, limit)).await.map_err(late)??;
    // A body that came in chunks was given room for the largest.
    lease.take_if(|_| content.body.len() <= SMALL_BYTES);
    lease.iter_mut().for_each(|lease| lease.keep_only(content.body.len()));
    Ok((content, lease))
}

/// Copies each piece as it comes, because a piece keeps its whole read buffer alive.
async fn collect(body: &mut Incoming, limit: usize) -> Result<Content, Problem> {
    let (mut whole, mut trailers) = (Vec::new(), HeaderMap::new());
    while let Some(frame) = body.frame().await {
        let broken = |error| Problem::bad_request(format!("the body broke off: {error}"));
        let piece = frame.map_err(broken)?.into_data().unwrap_or_else(|frame| {
            trailers.extend(frame.into_trailers().unwrap_or_default());
            Bytes::new()
        });
        if whole.is_empty() && body.is_end_stream() {
            return Ok(Content { body: piece, trailers });
        }
        check_length((whole.len() + piece.len()) as u64, limit)?;
        whole.extend_from_slice(&piece);
    }
    Ok(Content { body: whole.into_boxed_slice().into(), trailers })
}

fn check_coding(head: &Parts) -> Result<(), Problem> {
    let fields = head.headers.get_all(CONTENT_ENCODING).iter();
    let mut codings =
        fields.flat_map(|it| it.as_bytes().split(|byte| *byte == b',')).map(<[u8]>::trim_ascii);
    if codings.all(|coding| coding.is_empty() || coding.eq_ignore_ascii_case(b"identity")) {
        return Ok(());
    }
    Err(Problem::new(Code::UnsupportedEncoding, "a body with a Content-Encoding is not supported"))
}

fn check_length(bytes: u64, limit: usize) -> Result<usize, Problem> {
    usize::try_from(bytes).ok().filter(|bytes| *bytes <= limit).ok_or_else(|| {
        Problem::new(Code::TooLarge, format!("the body is over the limit of {limit} bytes"))
    })
}
