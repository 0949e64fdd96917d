//! How an HTTP answer is encoded on a tape, where it travels to every copy.
//!
//! The usual headers of a small answer are several times as long as its body, so they have short
//! forms. An answer reads back with the very headers that it had, in their order.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use twinrun_proto::Name;
use twinrun_proto::codec::{self, Malformed};
use twinrun_proto::digest::{CONTENT_DIGEST, Sha256Field};
use twinrun_proto::effect::HTTP_ANSWER_MARK as MARK;

use super::HttpResponse;

const CONTENT_TYPE: &str = "content-type";
const JSON: &str = "application/json";

#[derive(Serialize, Deserialize)]
struct Packed<'a> {
    status: u16,
    #[serde(borrow)]
    headers: SmallVec<[Header<'a>; 4]>,
    #[serde(serialize_with = "as_bytes")]
    body: &'a [u8],
}

fn as_bytes<S: Serializer>(body: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(body)
}

/// Tapes are logged, so add variants only at the end.
#[derive(Serialize, Deserialize)]
enum Header<'a> {
    Other(&'a str, &'a str),
    Json,
    Sha256(Sha256Field),
}

impl<'a> Header<'a> {
    fn of(name: &'a str, value: &'a str) -> Self {
        let short = match name {
            CONTENT_TYPE if value == JSON => Some(Self::Json),
            CONTENT_DIGEST => Sha256Field::parse(value).map(Self::Sha256),
            _ => None,
        };
        short.unwrap_or(Self::Other(name, value))
    }
}

pub(super) fn encode(HttpResponse { status, headers, body }: &HttpResponse) -> Bytes {
    let headers = headers.iter().map(|(name, value)| Header::of(name, value)).collect();
    codec::encode(&(MARK, Packed { status: *status, headers, body }))
}

pub(super) fn decode(bytes: &Bytes) -> Result<HttpResponse, Malformed> {
    decode_matching(bytes).map(|(answer, _)| answer)
}

/// Also says whether its body is known to match every digest. That is seen here only for those in
/// their short form, which need not be written out to be compared.
pub(super) fn decode_matching(bytes: &Bytes) -> Result<(HttpResponse, bool), Malformed> {
    let Some(packed) = bytes.strip_prefix(&<[u8; 2]>::from(MARK)) else {
        return codec::decode(bytes).map(|answer| (answer, false));
    };
    let Packed { status, headers, body } = codec::decode(packed)?;
    let is_matched = headers.iter().all(|header| match *header {
        Header::Other(name, _) => !name.eq_ignore_ascii_case(CONTENT_DIGEST),
        Header::Json => true,
        Header::Sha256(digest) => digest == Sha256Field::of(body),
    });
    let unpack = |header: &Header| match *header {
        Header::Other(name, value) => (name.into(), value.into()),
        Header::Json => (Name::const_new(CONTENT_TYPE), JSON.into()),
        Header::Sha256(digest) => (Name::const_new(CONTENT_DIGEST), digest.text().as_str().into()),
    };
    let (headers, body) = (headers.iter().map(unpack).collect(), bytes.slice_ref(body));
    Ok((HttpResponse { status, headers, body }, is_matched))
}

#[cfg(test)]
mod tests {
    use twinrun_proto::digest::content_digest;

    use super::*;
    use crate::Wire;

    const BODY: &str = r#"{"score":10}"#;

    fn answer(status: u16, headers: &[(&str, &str)]) -> HttpResponse {
        let headers = headers.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        HttpResponse { status, headers, body: BODY.into() }
    }

    #[test]
    fn an_answer_reads_back_as_it_was_in_either_encoding() {
        let digest = content_digest(BODY.as_bytes());
        let (spaced, unpadded) = (format!("{digest} "), digest.replace("=:", ":"));
        // This differs from some digest's own text only in bits that base64 does not use.
        let loose = format!("sha-256=:{}B=:", "A".repeat(42));
        let headers = [
            (CONTENT_DIGEST, &*digest),
            (CONTENT_TYPE, JSON),
            ("Content-Type", JSON),
            (CONTENT_TYPE, "text/plain"),
            (CONTENT_DIGEST, &spaced),
            (CONTENT_DIGEST, &unpadded),
            (CONTENT_DIGEST, &loose),
            ("etag", &digest),
        ];
        for (count, status) in (0..=headers.len()).zip([0, 128, 200, 256, u16::MAX].iter().cycle())
        {
            let answer = answer(*status, &headers[..count]);
            assert_eq!(decode(&encode(&answer)).as_ref(), Ok(&answer));
            assert_eq!(decode(&codec::encode(&answer)), Ok(answer));
        }
    }

    #[test]
    fn a_keeper_can_read_an_answers_status() {
        for status in [100, 200, 504] {
            let bytes = encode(&answer(status, &[(CONTENT_TYPE, JSON)]));
            assert_eq!(twinrun_proto::effect::http_status(&bytes), Some(status));
        }
    }

    #[test]
    fn a_wrong_digest_in_any_form_is_found_beside_a_right_one() {
        let [right, wrong] = [BODY, ""].map(|body| content_digest(body.as_bytes()));
        let spaced = format!("{wrong} ");
        for other in
            [(CONTENT_DIGEST, &*wrong), (CONTENT_DIGEST, &spaced), ("Content-Digest", &wrong)]
        {
            let answer = answer(200, &[(CONTENT_DIGEST, &right), other]);
            assert!(HttpResponse::from_bytes(&encode(&answer)).is_err(), "{other:?}");
        }
    }

    #[test]
    fn the_usual_answer_is_short_and_its_digest_is_still_checked() {
        let digest = content_digest(BODY.as_bytes());
        let usual = answer(200, &[(CONTENT_TYPE, JSON), (CONTENT_DIGEST, &digest)]);
        let mut bytes = usual.to_bytes().unwrap().to_vec();
        assert_eq!((bytes.len(), codec::encode(&usual).len()), (52, 116));
        *bytes.last_mut().unwrap() ^= 1;
        assert!(HttpResponse::from_bytes(&bytes.into()).is_err());
    }
}
