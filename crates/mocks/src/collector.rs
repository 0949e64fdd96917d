//! Takes OpenTelemetry spans, as protobuf over HTTP.

use std::io::{self, Read};
use std::net::SocketAddr;
use std::num::NonZeroUsize;

use flate2::read::GzDecoder;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::CONTENT_ENCODING;
use hyper::{Request, StatusCode};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
pub use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, Span};
use prost::Message;

use crate::answer::Answer;
use crate::server::{Server, Service};

/// `take` is given each batch of one process's spans.
pub fn start(
    address: SocketAddr,
    take: impl Fn(ResourceSpans) + Clone + Send + Sync + 'static,
) -> io::Result<Server> {
    Server::start("collector", address, NonZeroUsize::MIN, || Ok(Collector(take.clone())))
}

fn decode(body: &[u8], is_gzip: bool) -> Option<ExportTraceServiceRequest> {
    let mut unpacked = Vec::new();
    if is_gzip {
        GzDecoder::new(body).read_to_end(&mut unpacked).ok()?;
    }
    ExportTraceServiceRequest::decode(if is_gzip { &unpacked } else { body }).ok()
}

struct Collector<F>(F);

impl<F: Fn(ResourceSpans) + Send + Sync + 'static> Service for Collector<F> {
    async fn answer(&self, request: Request<Incoming>) -> Answer {
        if request.uri().path() != "/v1/traces" {
            return Answer::error(StatusCode::NOT_FOUND, "the collector serves POST /v1/traces");
        }
        let is_gzip = request.headers().get(CONTENT_ENCODING).is_some_and(|it| it == "gzip");
        let body = request.into_body().collect().await.ok();
        match body.and_then(|body| decode(&body.to_bytes(), is_gzip)) {
            Some(export) => {
                export.resource_spans.into_iter().for_each(&self.0);
                Answer::empty()
            }
            None => Answer::error(StatusCode::BAD_REQUEST, "the body is no export of spans"),
        }
    }
}
