//! A custom service that signs each request. The secret stays here, and never reaches a tape.

use hmac::{Hmac, Mac};
use sha2::Sha256;
use twinrun_sdk::http::HttpRequest;
use twinrun_sdk::service::{Call, Failure, Service};

/// Adds `X-Signature` to each request of another service.
///
/// The signature is the hexadecimal HMAC-SHA256 of the method, the path, the idempotency key and
/// the body, with a newline after each of the first three.
pub struct Signed<S> {
    inner: S,
    keyed: Hmac<Sha256>,
}

impl<S> Signed<S> {
    pub fn new(inner: S, secret: &[u8]) -> Self {
        Self { inner, keyed: Hmac::new_from_slice(secret).expect("HMAC takes a key of any length") }
    }
}

impl<S: Service<Request = HttpRequest>> Service for Signed<S> {
    type Request = HttpRequest;
    type Answer = S::Answer;

    async fn call(&self, request: HttpRequest, call: &Call) -> Result<S::Answer, Failure> {
        let key = call.effect.map(|effect| effect.key.to_string()).unwrap_or_default();
        let head = format!("{}\n{}\n{key}\n", request.method, request.path);
        let signature =
            self.keyed.clone().chain_update(head).chain_update(&request.body).finalize();
        self.inner
            .call(request.header("x-signature", format!("{:x}", signature.into_bytes())), call)
            .await
    }
}
