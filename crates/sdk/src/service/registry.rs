//! A worker's services by name, with their requests and answers as bytes.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use twinrun_handler::{App, BadWire, Wire};
use twinrun_proto::{Name, limits};

use super::timing::ServiceTimes;
use super::{Call, CallTimes, Failure, Service};

#[derive(Clone, Default)]
pub(crate) struct Services {
    app: App,
    by_name: BTreeMap<Name, Arc<Timed<dyn Erased>>>,
    call_times: CallTimes,
}

struct Timed<S: ?Sized> {
    times: ServiceTimes,
    service: S,
}

trait Erased: Send + Sync {
    fn readable_request(&self, app: &App, stored: &Bytes) -> Result<Bytes, BadWire>;
    fn call<'a>(&'a self, request: &'a Bytes, call: &'a Call) -> Answering<'a>;
}

type Answering<'a> = LocalBoxFuture<'a, Result<Bytes, Failure>>;

impl<S: Service> Erased for S {
    fn readable_request(&self, app: &App, stored: &Bytes) -> Result<Bytes, BadWire> {
        app.readable_request::<S::Request>(stored)
    }

    fn call<'a>(&'a self, request: &'a Bytes, call: &'a Call) -> Answering<'a> {
        Box::pin(async move {
            // A lookup may have written its request in another type than the service's.
            S::Request::check_stored(request).map_err(Failure::unsendable)?;
            let request = S::Request::from_bytes(request).map_err(Failure::unsendable)?;
            let answer = Service::call(self, request, call).await?;
            let answer = answer.to_checked_bytes().map_err(Failure::unreadable)?;
            if answer.len() > S::Answer::MAX_BYTES { Err(Failure::too_large()) } else { Ok(answer) }
        })
    }
}

impl Services {
    pub fn new(app: App) -> Self {
        Self { app, by_name: BTreeMap::new(), call_times: CallTimes::default() }
    }

    /// Fails if an effect on this service has other types than the service.
    pub fn insert<S: Service>(&mut self, name: Name, service: S) -> Result<(), BadWire> {
        self.app.check_service::<S::Request, S::Answer>(&name)?;
        self.app.expect_answers::<S::Answer>(&name);
        let times = ServiceTimes::new(self.call_times(), name.clone());
        self.by_name.insert(name, Arc::new(Timed { times, service }));
        Ok(())
    }

    /// The handlers, which now know the types of these services' answers.
    pub fn app(&self) -> App {
        self.app.clone()
    }

    pub fn call_times(&self) -> CallTimes {
        self.call_times.clone()
    }

    pub fn names(&self) -> Vec<Name> {
        self.by_name.keys().cloned().collect()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    /// The request to send for one that another build may have stored. Fails if that would not reach
    /// its service whole.
    pub fn readable_request(&self, name: &str, stored: &Bytes) -> Result<Bytes, String> {
        let Some(timed) = self.by_name.get(name) else { return Ok(stored.clone()) };
        (timed.service.readable_request(&self.app, stored))
            .map_err(|why| cut(format!("it waits for a build that can read its request: {why}")))
    }

    /// Whatever the service does, the result is within the limits of a tape.
    pub async fn call(&self, name: &str, request: &Bytes, call: &Call) -> Result<Bytes, Failure> {
        let Some(Timed { times, service }) = self.by_name.get(name).map(Arc::as_ref) else {
            return Err(Failure::Unsent(format!("this worker has no service named {name:?}")));
        };
        let stopwatch = times.start(call);
        let traced =
            stopwatch.traceparent().map(|own| Call { traceparent: Some(own), ..call.clone() });
        let call = traced.as_ref().unwrap_or(call);
        let result = match AssertUnwindSafe(service.call(request, call)).catch_unwind().await {
            Ok(Ok(answer)) => Ok(answer),
            Ok(Err(Failure::Unsent(why))) => Err(Failure::Unsent(cut(why))),
            Ok(Err(Failure::Unknown(why))) => Err(Failure::Unknown(cut(why))),
            // The panic's own message may quote a credential.
            Err(_) => Err(Failure::Unknown(format!("the service {name:?} panicked"))),
        };
        stopwatch.stop(&result);
        result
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
    use twinrun_handler::{Context, Effect, Finding, Outcome, State};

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

    fn request_under(app: App, stored: &'static str) -> Result<Bytes, String> {
        let mut services = Services::new(app);
        services.insert("bank".into(), Bank).unwrap();
        services.readable_request("bank", &stored.into())
    }

    fn check(stored: &'static str) -> Result<(), String> {
        request_under(App::new(), stored).map(|request| assert_eq!(request, stored))
    }

    #[test]
    fn a_request_is_sent_as_its_hook_rewrites_it() {
        let app = App::new().upgrade::<Amount>(|stored| Ok(stored.replace("amount", "cents")));
        assert_eq!(request_under(app, r#"{"amount":5}"#).unwrap(), r#"{"cents":5}"#);
    }

    #[test]
    fn a_service_and_its_effects_share_their_types() {
        #[derive(Default, PartialEq, Serialize, Deserialize)]
        struct Wallet;
        impl State for Wallet {
            const TYPE: &'static str = "wallet";
        }
        #[derive(PartialEq, Serialize, Deserialize)]
        struct Pay<Q, A>(std::marker::PhantomData<(Q, A)>);
        impl<Q: Wire, A: Wire> Effect for Pay<Q, A> {
            const SERVICE: &'static str = "bank";
            type Request = Q;
            type Answer = A;

            fn request(&self) -> Q {
                unreachable!("no handler runs")
            }

            fn judge(_: &A) -> Finding {
                Finding::Unknown
            }
        }
        fn serve<Q: Wire, A: Wire>(name: &str) -> Result<(), String> {
            let paid = async |_: Context<Wallet>, _: Outcome<Pay<Q, A>>| Ok(());
            let mut services = Services::new(App::new().outcome("paid", paid));
            services.insert(name.into(), Bank).map_err(|why| why.to_string())
        }
        assert_eq!(serve::<Json<Amount>, Bytes>("bank"), Ok(()));
        assert_eq!(serve::<Bytes, Bytes>("another"), Ok(()));
        assert!(serve::<Bytes, Bytes>("bank").unwrap_err().contains("its `Request` is"));
        assert!(serve::<Json<Amount>, Json<u8>>("bank").unwrap_err().contains("its `Answer` is"));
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
    async fn a_service_is_not_asked_a_part_of_a_lookup() {
        let mut services = Services::default();
        services.insert("bank".into(), Bank).unwrap();
        let in_yen = r#"{"cents":5,"currency":"JPY"}"#.into();
        let failure = services.call("bank", &in_yen, &Call::lookup()).await.unwrap_err();
        assert!(failure.to_string().contains("`currency`"), "{failure}");
    }

    #[tokio::test]
    async fn an_answer_that_would_read_back_as_another_leaves_its_effect_unknown() {
        #[derive(PartialEq)]
        struct IsPaid(bool);
        impl Wire for IsPaid {
            fn to_bytes(&self) -> Result<Bytes, BadWire> {
                Ok(Bytes::new())
            }

            fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
                Ok(Self(bytes == "paid"))
            }
        }
        struct Pays;
        impl Service for Pays {
            type Request = Bytes;
            type Answer = IsPaid;

            async fn call(&self, _: Bytes, _: &Call) -> Result<IsPaid, Failure> {
                Ok(IsPaid(true))
            }
        }
        let mut services = Services::default();
        services.insert("bank".into(), Pays).unwrap();
        let answer = services.call("bank", &Bytes::new(), &Call::lookup()).await;
        assert!(
            matches!(&answer, Err(Failure::Unknown(why)) if why.contains("to_bytes")),
            "{answer:?}"
        );
    }

    #[tokio::test]
    async fn headers_do_not_count_against_the_limit_on_an_answer() {
        let mut services = Services::default();
        services.insert("bank".into(), Verbose).unwrap();
        services.call("bank", &Bytes::new(), &Call::lookup()).await.unwrap();
    }

    #[tokio::test]
    async fn a_service_cannot_break_the_worker_or_its_limits() {
        let mut services = Services::default();
        services.insert("unruly".into(), Unruly).unwrap();
        let ask = async |request: &'static str| {
            services.call("unruly", &request.into(), &Call::lookup()).await.unwrap_err()
        };
        assert_eq!(ask("flood").await, Failure::too_large());
        assert_eq!(ask("ramble").await.to_string().len(), limits::MESSAGE_BYTES);
        assert_eq!(ask("panic").await, Failure::Unknown("the service \"unruly\" panicked".into()));
    }
}
