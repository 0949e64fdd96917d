//! Times each call to a service, for the worker's metrics and for the caller's trace.

use std::sync::OnceLock;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use prometheus::{Histogram, HistogramOpts, HistogramVec};
use twinrun_proto::Name;
use twinrun_proto::activity::LATENCY_BOUNDS_US;
use twinrun_proto::trace::TraceParent;
use twinrun_telemetry::{Finished, ServiceCall};

use super::{Call, EffectKey, Failure};

#[derive(Clone)]
pub(crate) struct CallTimes(pub HistogramVec);

/// The times of one service's calls.
pub(super) struct ServiceTimes {
    all: CallTimes,
    service: Name,
    /// Finding a histogram by its labels takes a lock and a hash, so the busiest one is kept.
    answered_lookups: OnceLock<Histogram>,
}

/// Records its call when it is dropped, as a call that is given up never returns.
pub(super) struct Stopwatch<'a> {
    times: &'a ServiceTimes,
    effect: Option<EffectKey>,
    began: Instant,
    failure: Option<&'static str>,
    /// If it is sampled, its parent and its own span's ID.
    span: Option<(TraceParent, u64)>,
}

impl Default for CallTimes {
    fn default() -> Self {
        let help = "Lookups and attempts at effects, by how they ended";
        let bounds = LATENCY_BOUNDS_US.map(|micros| micros as f64 / 1e6);
        let options = HistogramOpts::new("service_call_seconds", help).buckets(bounds.into());
        Self(HistogramVec::new(options, &["service", "kind", "result"]).expect("valid names"))
    }
}

impl ServiceTimes {
    pub fn new(all: CallTimes, service: Name) -> Self {
        Self { all, service, answered_lookups: OnceLock::new() }
    }

    pub fn start(&self, call: &Call) -> Stopwatch<'_> {
        let field = call.traceparent.as_deref().filter(|_| twinrun_telemetry::is_on());
        let caller = field.and_then(TraceParent::if_sampled);
        Stopwatch {
            times: self,
            effect: call.effect.map(|it| it.key),
            began: Instant::now(),
            failure: Some("abandoned"),
            span: caller.map(|caller| (caller, twinrun_telemetry::new_span_id())),
        }
    }
}

impl Stopwatch<'_> {
    /// What the service gets in place of the caller's `traceparent`, if this call has a span.
    pub fn traceparent(&self) -> Option<Box<str>> {
        self.span.map(|(caller, own)| caller.with_span(own).to_string().into())
    }

    pub fn stop(mut self, result: &Result<Bytes, Failure>) {
        self.failure = result.as_ref().err().map(|failure| match failure {
            Failure::Unsent(_) => "unsent",
            Failure::Unknown(_) => "unknown",
        });
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let Self {
            times: ServiceTimes { all, service, answered_lookups }, effect, failure, ..
        } = *self;
        let took = self.began.elapsed();
        let kind = if effect.is_some() { "effect" } else { "lookup" };
        let find = || all.0.with_label_values(&[service, kind, failure.unwrap_or("answered")]);
        match (effect, failure) {
            (None, None) => answered_lookups.get_or_init(find).observe(took.as_secs_f64()),
            _ => find().observe(took.as_secs_f64()),
        }
        if let Some((caller, span)) = self.span {
            let (service, now) = (service.as_str().into(), SystemTime::now());
            let call =
                ServiceCall { caller, span, service, effect, time: now - took..now, failure };
            twinrun_telemetry::record(Finished::Service(call));
        }
    }
}
