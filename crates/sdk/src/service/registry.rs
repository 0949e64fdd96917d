//! A worker's services by name, with their requests and answers as bytes.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use twinrun_handler::{BadWire, Wire};
use twinrun_proto::effect::Claim;
use twinrun_proto::{BuildId, Name, limits};

use super::{Call, Failure, Service};

#[derive(Clone, Default)]
pub(crate) struct Services {
    by_name: BTreeMap<Name, Arc<dyn Erased>>,
}

trait Erased: Send + Sync {
    fn check_stored(&self, request: &Bytes) -> Result<(), BadWire>;
    fn call<'a>(&'a self, request: &'a Bytes, call: &'a Call) -> Answering<'a>;
}

type Answering<'a> = LocalBoxFuture<'a, Result<Bytes, Failure>>;

impl<S: Service> Erased for S {
    fn check_stored(&self, request: &Bytes) -> Result<(), BadWire> {
        S::Request::check_stored(request)
    }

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
        self.by_name.insert(name, Arc::new(service));
    }

    pub fn names(&self) -> Vec<Name> {
        self.by_name.keys().cloned().collect()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    /// Fails if a request that another build may have made would not reach its service whole. A service
    /// reads those of its `own` build as it likes.
    pub fn check_claim(&self, claim: &Claim, own: BuildId) -> Result<(), String> {
        let Claim { service: name, request, build, .. } = claim;
        let Some(service) = self.by_name.get(name).filter(|_| *build != Some(own)) else {
            return Ok(());
        };
        catch_unwind(AssertUnwindSafe(|| service.check_stored(request)))
            .unwrap_or_else(|_| Err(BadWire::new("its type panicked")))
            .map_err(|why| cut(format!("it waits for a build that can read its request: {why}")))
    }

    /// Whatever the service does, the result is within the limits of a tape.
    pub async fn call(&self, name: &str, request: &Bytes, call: &Call) -> Result<Bytes, Failure> {
        let Some(service) = self.by_name.get(name) else {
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
    use serde::{Deserialize, Serialize};
    use twinrun_handler::http::HttpResponse;
    use twinrun_proto::effect::{EffectKey, Token};
    use twinrun_proto::{Incarnation, InvocationId, NodeId, ShardId};

    use super::*;
    use crate::Json;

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

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Amount {
        cents: u64,
    }

    struct Bank;

    impl Service for Bank {
        type Request = Json<Amount>;
        type Answer = Bytes;

        async fn call(&self, _: Json<Amount>, _: &Call) -> Result<Bytes, Failure> {
            unreachable!("a check sends nothing")
        }
    }

    const OWN: BuildId = BuildId(1);

    /// Another build's request.
    fn check(request: &'static str) -> Result<(), String> {
        check_made_by(Some(BuildId(2)), request)
    }

    fn check_made_by(build: Option<BuildId>, request: &'static str) -> Result<(), String> {
        let mut services = Services::default();
        services.insert("bank".into(), Bank);
        let (shard, worker, incarnation) = (ShardId(0), NodeId(9), Incarnation(1));
        let claim = Claim {
            token: Token { worker, incarnation, shard, term: 1, number: 0 },
            key: EffectKey::new(shard, InvocationId([1; 16]), 0),
            service: "bank".into(),
            request: request.into(),
            timeout: Default::default(),
            granted: Default::default(),
            entity: "wallet/ann".parse().unwrap(),
            build,
            trace: None,
        };
        services.check_claim(&claim, OWN)
    }

    #[test]
    fn a_service_may_ignore_a_part_of_a_request_only_if_its_own_build_made_that() {
        let request = r#"{"cents":5,"memo":"rent"}"#;
        assert_eq!(check_made_by(Some(OWN), request), Ok(()));
        assert!(check_made_by(Some(BuildId(2)), request).is_err());
        assert!(check_made_by(None, request).is_err());
    }

    /// The README lists this. The key cannot be told from one that only the other build's service reads.
    #[test]
    #[should_panic = "it waits for a build"]
    fn known_issue_a_request_whose_key_both_builds_ignore_is_sent_after_a_deployment() {
        check(r#"{"cents":5,"memo":"rent"}"#).unwrap();
    }

    #[test]
    fn a_request_that_this_build_cannot_read_whole_is_held_back() {
        let in_yen = check(r#"{"cents":5,"currency":"JPY"}"#);
        assert!(in_yen.unwrap_err().contains("`currency` is stored"));
        assert!(check(r#"{"cents":5,"details":{"currency":"JPY"}}"#).is_err());
        assert!(check(r#"{"amount":5}"#).unwrap_err().contains("missing field"));
        assert_eq!(check(r#"{"cents":5}"#), Ok(()));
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
