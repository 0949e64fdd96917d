//! Fake services.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::{App, Wire};

/// What a fake service does with a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<A> {
    Now(A),
    /// Past the caller's timeout, this makes a late answer.
    After(Duration, A),
    Never,
}

/// Gives the answer with its delay, unless there is none.
type Fake = Box<dyn FnMut(&Bytes) -> Option<(Duration, Bytes)>>;

type ExpectAnswers = fn(&mut App, &str);

#[derive(Default)]
pub(super) struct Fakes {
    fakes: BTreeMap<String, (Fake, ExpectAnswers)>,
    calls: BTreeMap<String, usize>,
}

impl Fakes {
    pub fn insert<Q: Wire, A: Wire>(
        &mut self,
        name: &str,
        mut fake: impl FnMut(Q) -> Reply<A> + 'static,
    ) {
        let raw = move |request: &Bytes| {
            // A request that an injected fault has damaged never reaches the service.
            let (delay, answer) = match fake(Q::from_bytes(request).ok()?) {
                Reply::Now(answer) => (Duration::ZERO, answer),
                Reply::After(delay, answer) => (delay, answer),
                Reply::Never => return None,
            };
            Some((delay, answer.to_checked_bytes().expect("the fake's answer can be encoded")))
        };
        self.fakes.insert(name.into(), (Box::new(raw), App::expect_answers::<A>));
    }

    pub fn declare_answers(&self, app: &mut App) {
        self.fakes.iter().for_each(|(name, (_, expect_answers))| expect_answers(app, name));
    }

    pub fn call(&mut self, service: &str, request: &Bytes) -> Option<(Duration, Bytes)> {
        let Some((fake, _)) = self.fakes.get_mut(service) else {
            panic!("a handler called {service:?}: fake it with TestKit::service");
        };
        *self.calls.entry(service.into()).or_default() += 1;
        fake(request)
    }

    pub fn calls_to(&self, service: &str) -> usize {
        self.calls.get(service).copied().unwrap_or(0)
    }
}
