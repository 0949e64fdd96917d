//! A worker's services by name, with their requests and answers as bytes.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use twinrun_handler::Wire;
use twinrun_proto::{Name, limits};

use super::{Call, Failure, Service};

#[derive(Clone, Default)]
pub(crate) struct Services(BTreeMap<Name, Arc<dyn Erased>>);

trait Erased: Send + Sync {
    fn call<'a>(&'a self, request: &'a Bytes, call: &'a Call) -> Answering<'a>;
}

type Answering<'a> = LocalBoxFuture<'a, Result<Bytes, Failure>>;

impl<S: Service> Erased for S {
    fn call<'a>(&'a self, request: &'a Bytes, call: &'a Call) -> Answering<'a> {
        Box::pin(async move {
            let request = S::Request::from_bytes(request).map_err(Failure::unsendable)?;
            let answer = Service::call(self, request, call).await?;
            let answer = answer.to_bytes().map_err(Failure::unreadable)?;
            if answer.len() > S::Answer::MAX_BYTES { Err(Failure::too_large()) } else { Ok(answer) }
        })
    }
}

impl Services {
    pub fn insert(&mut self, name: Name, service: impl Service) {
        self.0.insert(name, Arc::new(service));
    }

    pub fn names(&self) -> Vec<Name> {
        self.0.keys().cloned().collect()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// Whatever the service does, the result is within the limits of a tape.
    pub async fn call(&self, name: &str, request: &Bytes, call: &Call) -> Result<Bytes, Failure> {
        let Some(service) = self.0.get(name) else {
            return Err(Failure::Unsent(format!("this worker has no service named {name:?}")));
        };
        match AssertUnwindSafe(service.call(request, call)).catch_unwind().await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(Failure::Unsent(why))) => Err(Failure::Unsent(cut(why))),
            Ok(Err(Failure::Unknown(why))) => Err(Failure::Unknown(cut(why))),
            // The panic's own message may quote a credential.
            Err(_) => Err(Failure::Unknown(format!("the service {name:?} panicked"))),
        }
    }
}

fn cut(mut message: String) -> String {
    message.truncate(message.floor_char_boundary(limits::MESSAGE_BYTES));
    message
}

#[cfg(test)]
mod tests {
    use twinrun_handler::http::HttpResponse;

    use super::*;

    struct Unruly;

    impl Service for Unruly {
        type Request = Bytes;
        type Answer = Bytes;

        async fn call(&self, request: Bytes, _: &Call) -> Result<Bytes, Failure> {
            match &request[..] {
                b"flood" => Ok(vec![0; limits::BODY_BYTES + 1].into()),
                b"ramble" => Err(Failure::Unsent("é".repeat(limits::MESSAGE_BYTES))),
                _ => panic!("the password is swordfish"),
            }
        }
    }

    struct Verbose;

    impl Service for Verbose {
        type Request = Bytes;
        type Answer = HttpResponse;

        async fn call(&self, _: Bytes, _: &Call) -> Result<HttpResponse, Failure> {
            let mut answer = HttpResponse::new(200, vec![0; limits::BODY_BYTES]);
            answer.headers.push(("server".into(), "a bank".into()));
            Ok(answer)
        }
    }

    #[tokio::test]
    async fn headers_do_not_count_against_the_limit_on_an_answer() {
        let mut services = Services::default();
        services.insert("bank".into(), Verbose);
        services.call("bank", &Bytes::new(), &Call::lookup()).await.unwrap();
    }

    #[tokio::test]
    async fn a_service_cannot_break_the_worker_or_its_limits() {
        let mut services = Services::default();
        services.insert("unruly".into(), Unruly);
        let ask = async |request: &'static str| {
            services.call("unruly", &request.into(), &Call::lookup()).await.unwrap_err()
        };
        assert_eq!(ask("flood").await, Failure::too_large());
        assert_eq!(ask("ramble").await.to_string().len(), limits::MESSAGE_BYTES);
        assert_eq!(ask("panic").await, Failure::Unknown("the service \"unruly\" panicked".into()));
    }
}
