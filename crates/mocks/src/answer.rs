//! JSON answers that carry a `Content-Digest` (RFC 9530).

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use hyper::header::{CONNECTION, CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER, UPGRADE};
use hyper::{Response, StatusCode};
use serde::Serialize;
use sha2::{Digest, Sha256};

pub const CONTENT_DIGEST: HeaderName = HeaderName::from_static("content-digest");

/// The value of the `Content-Digest` header for this body.
pub fn content_digest(body: &[u8]) -> String {
    format!("sha-256=:{}:", BASE64_STANDARD.encode(Sha256::digest(body)))
}

/// Cheap to clone, so that common answers are encoded and hashed once.
#[derive(Clone)]
pub struct Answer {
    status: StatusCode,
    body: Bytes,
    digest: HeaderValue,
    retry_after_s: Option<u64>,
    is_lost: bool,
    offers_http2: bool,
}

impl Answer {
    pub fn new(status: StatusCode, value: &impl Serialize) -> Self {
        Self::of_bytes(
            status,
            serde_json::to_vec(value).expect("answers have only string keys").into(),
        )
    }

    pub fn empty() -> Self {
        Self::of_bytes(StatusCode::OK, Bytes::new())
    }

    fn of_bytes(status: StatusCode, body: Bytes) -> Self {
        let digest = content_digest(&body).try_into().expect("base64 is fit for a header");
        Self { status, body, digest, retry_after_s: None, is_lost: false, offers_http2: false }
    }

    pub fn ok(value: &impl Serialize) -> Self {
        Self::new(StatusCode::OK, value)
    }

    pub fn error(status: StatusCode, message: impl ToString) -> Self {
        Self::new(status, &serde_json::json!({ "error": message.to_string() }))
    }

    pub fn retry_after(self, retry_after_s: Option<u64>) -> Self {
        Self { retry_after_s, ..self }
    }

    /// The connection is closed instead.
    pub fn lost(self, is_lost: bool) -> Self {
        Self { is_lost, ..self }
    }

    pub fn offering_http2(self) -> Self {
        Self { offers_http2: true, ..self }
    }

    pub fn into_response(self) -> Result<Response<Bytes>, &'static str> {
        if self.is_lost {
            return Err("the answer is lost on purpose");
        }
        let mut response = Response::new(self.body);
        *response.status_mut() = self.status;
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(CONTENT_DIGEST, self.digest);
        headers.extend(self.retry_after_s.map(|seconds| (RETRY_AFTER, seconds.into())));
        if self.offers_http2 {
            headers.insert(UPGRADE, HeaderValue::from_static("h2c"));
            headers.insert(CONNECTION, HeaderValue::from_static("upgrade"));
        }
        Ok(response)
    }
}
