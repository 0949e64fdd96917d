//! What each span says. None has a key, a body or an error's message, as those may hold anybody's secret.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use opentelemetry::trace::{SpanContext, SpanKind, Status, TraceFlags, TraceState};
use opentelemetry::{InstrumentationScope, KeyValue, StringValue, Value};
use opentelemetry_sdk::trace::{IdGenerator, RandomIdGenerator, SpanData};
use twinrun_proto::trace::{TraceParent, TracedCall};
use twinrun_proto::{Moment, Name, Now, effect::EffectKey};

/// A sampled call that has ended.
pub enum Finished {
    /// With the time of its end.
    Invocation(TracedCall, Now),
    Service(ServiceCall),
}

/// A lookup, or one attempt at an effect.
pub struct ServiceCall {
    pub caller: TraceParent,
    /// The service was given it as its parent.
    pub span: u64,
    pub service: Name,
    pub effect: Option<EffectKey>,
    pub time: Range<SystemTime>,
    /// A word for why it has no answer.
    pub failure: Option<&'static str>,
}

pub fn new_span_id() -> u64 {
    u64::from_be_bytes(RandomIdGenerator::default().new_span_id().to_bytes())
}

impl Finished {
    pub(crate) fn span_count(&self) -> usize {
        match self {
            Self::Invocation(call, end) => 1 + call.stages(end.moment).count(),
            Self::Service(_) => 1,
        }
    }

    pub(crate) fn add_spans(self, spans: &mut Vec<SpanData>) {
        match self {
            Self::Invocation(call, end) => add_invocation(&call, end, spans),
            Self::Service(call) => spans.push(of_service(call)),
        }
    }
}

fn add_invocation(call: &TracedCall, end: Now, spans: &mut Vec<SpanData>) {
    let ended = SystemTime::UNIX_EPOCH + Duration::from_micros(end.wall.0);
    let wall = |moment: Moment| ended - (end.moment - moment);
    let (id, name) = (new_span_id(), call.handler.clone());
    let mut whole = span(call.caller, id, name, SpanKind::Server, wall(call.began[0])..ended);
    whole.attributes = vec![
        KeyValue::new("twinrun.shard", i64::from(call.shard.0)),
        KeyValue::new("twinrun.outcome", call.result.word()),
        KeyValue::new("twinrun.divergences", call.divergences as i64),
    ];
    if call.result.is_error() {
        whole.status = Status::error(call.result.word());
    }
    spans.push(whole);
    for (stage, time) in call.stages(end.moment) {
        let (parent, time) = (call.caller.with_span(id), wall(time.start)..wall(time.end));
        let mut part = span(parent, new_span_id(), stage.into(), SpanKind::Internal, time);
        if stage == "crew" && !call.crew.is_empty() {
            let crew = Vec::from_iter(call.crew.iter().map(|it| StringValue::from(it.to_string())));
            part.attributes.push(KeyValue::new("twinrun.workers", Value::Array(crew.into())));
        }
        spans.push(part);
    }
}

fn of_service(call: ServiceCall) -> SpanData {
    let kind = if call.effect.is_some() { "effect" } else { "lookup" };
    let name = format!("{kind} {}", call.service);
    let key = call.effect.map(|key| KeyValue::new("twinrun.effect.key", key.to_string()));
    SpanData {
        attributes: key.into_iter().collect(),
        status: call.failure.map_or(Status::Unset, Status::error),
        ..span(call.caller, call.span, name, SpanKind::Client, call.time)
    }
}

fn span(
    parent: TraceParent,
    id: u64,
    name: String,
    span_kind: SpanKind,
    time: Range<SystemTime>,
) -> SpanData {
    let (trace, flags) = (parent.trace.into(), TraceFlags::SAMPLED);
    SpanData {
        span_context: SpanContext::new(trace, id.into(), flags, false, TraceState::NONE),
        parent_span_id: parent.span.into(),
        parent_span_is_remote: span_kind != SpanKind::Internal,
        span_kind,
        name: name.into(),
        start_time: time.start,
        end_time: time.end,
        attributes: Vec::new(),
        dropped_attributes_count: 0,
        events: Default::default(),
        links: Default::default(),
        status: Status::Unset,
        instrumentation_scope: InstrumentationScope::builder("twinrun").build(),
    }
}
