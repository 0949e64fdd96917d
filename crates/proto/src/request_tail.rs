//! The end of an encoded [`Request`]: its trace and its caller, which the request's seal does not cover.
//!
//! One byte says which of the two follow. With no caller that is the encoding of an `Option` of the
//! trace, which is what releases up to 0.6 stored.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cursor::{Cursor, Put, as_text};
use crate::request::{Request, Subject};
use crate::token::SealedToken;
use crate::{Name, Seal, TokenId};

const TRACED: u8 = 1;
const CALLED: u8 = 2;

/// Each variant's number is its flags.
#[derive(Serialize, Deserialize)]
enum Tail<Trace> {
    Bare,
    Traced(Trace),
    Called(SealedToken),
    Both(Trace, SealedToken),
}

/// A tail where it lies. Its texts are checked only when they are decoded.
#[derive(Clone, Copy)]
pub struct TailRef<'a> {
    pub trace: Option<&'a [u8]>,
    caller: Option<(&'a [u8], Seal)>,
}

impl<'a> TailRef<'a> {
    #[inline(always)]
    pub fn read(from: &mut Cursor<'a>) -> Option<Self> {
        let flags = u8::try_from(from.varint()?).ok().filter(|it| *it <= TRACED | CALLED)?;
        let trace = if flags & TRACED != 0 { Some(from.bytes()?) } else { None };
        let caller =
            if flags & CALLED != 0 { Some((from.bytes()?, Seal(from.word()?))) } else { None };
        Some(Self { trace, caller })
    }

    /// `None` if it is malformed.
    #[inline(always)]
    pub fn caller(&self) -> Option<Option<SealedToken>> {
        let Some((id, seal)) = self.caller else { return Some(None) };
        Some(Some(SealedToken { id: TokenId::decoded(as_text(id)?)?, seal }))
    }

    /// The same with another caller.
    #[inline]
    pub fn called_by(self, token: Option<&'a TokenId>) -> Self {
        let sealed = |id: &'a TokenId| (id.as_str().as_bytes(), SealedToken::new(*id).seal);
        Self { caller: token.map(sealed), ..self }
    }

    #[inline]
    pub fn put(self, out: &mut Vec<u8>) {
        out.push(self.trace.map_or(0, |_| TRACED) | self.caller.map_or(0, |_| CALLED));
        self.trace.inspect(|trace| out.put_bytes(trace));
        if let Some((id, seal)) = self.caller {
            out.put_bytes(id);
            out.put_word(seal.0);
        }
    }

    /// How much [`Self::put`] writes.
    #[inline]
    pub fn encoded_bytes(self) -> usize {
        let length = |text: &[u8]| crate::encoded_request::encoded_length(text.len());
        1 + self.trace.map_or(0, length)
            + self.caller.map_or(0, |(id, _)| length(id) + size_of::<Seal>())
    }
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { subject, handler, body, trace, caller } = self;
        let tail = match (trace, *caller) {
            (None, None) => Tail::Bare,
            (Some(trace), None) => Tail::Traced(trace),
            (None, Some(caller)) => Tail::Called(caller),
            (Some(trace), Some(caller)) => Tail::Both(trace, caller),
        };
        (subject, handler, body, tail).serialize(to)
    }
}

impl<'a> Deserialize<'a> for Request {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let (subject, handler, body, tail): (Subject, Name, Bytes, _) =
            Deserialize::deserialize(from)?;
        let (trace, caller) = match tail {
            Tail::Bare => (None, None),
            Tail::Traced(trace) => (Some(trace), None),
            Tail::Called(caller) => (None, Some(caller)),
            Tail::Both(trace, caller) => (Some(trace), Some(caller)),
        };
        Ok(Self { subject, handler, body, trace, caller })
    }
}

#[test]
fn a_request_with_no_caller_is_stored_as_earlier_releases_stored_it() {
    use crate::codec::{decode, encode};
    let origin = crate::request::Origin::Client { key: "k".into() };
    let bare = Request::new("a/b".parse().unwrap(), origin, "pay".into(), "1".into());
    for request in [Request { trace: Some("00".into()), ..bare.clone() }, bare] {
        let stored = encode(&(&request.subject, &request.handler, &request.body, &request.trace));
        assert_eq!(encode(&request), stored);
        assert_eq!(decode(&stored), Ok(request));
    }
}
