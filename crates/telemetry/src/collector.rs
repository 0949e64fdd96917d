//! Where spans go, and in whose name.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use opentelemetry::KeyValue;
use opentelemetry_http::{Bytes, HttpClient, HttpError, Request, Response};
use opentelemetry_otlp::{Protocol, SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceResponse;
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::trace::SpanExporter as _;
use prost::Message;
use reqwest::Url;
use twinrun_net::Node;
use twinrun_proto::view::Role;

const ANSWER_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TraceArgs {
    /// Send spans of sampled calls to this OTLP/HTTP collector, such as http://collector:4318
    // Parsed later, because clap would quote a bad value, with any password in it.
    #[arg(long, value_name = "URL", env = "TWINRUN_OTLP_ENDPOINT", hide_env_values = true)]
    pub otlp_endpoint: Option<String>,
}

/// A collector may answer 200 and still reject some spans, which the exporter does not pass on.
#[derive(Debug)]
struct CountingRejections {
    client: reqwest::Client,
    rejected: &'static AtomicU64,
}

#[async_trait::async_trait]
impl HttpClient for CountingRejections {
    async fn send_bytes(&self, request: Request<Bytes>) -> Result<Response<Bytes>, HttpError> {
        let response = self.client.send_bytes(request).await?;
        if response.status().is_success()
            && let Ok(answer) = ExportTraceServiceResponse::decode(response.body().as_ref())
            && let Some(partial) = answer.partial_success
        {
            self.rejected.fetch_add(partial.rejected_spans.try_into().unwrap_or(0), Relaxed);
        }
        Ok(response)
    }
}

pub(crate) fn exporter(
    endpoint: &str,
    node: &Node,
    rejected: &'static AtomicU64,
) -> anyhow::Result<SpanExporter> {
    let url = traces_url(endpoint)?;
    // A program that has chosen a provider keeps its own.
    _ = twinrun_net::ring_provider().install_default();
    let client = reqwest::Client::builder().timeout(ANSWER_TIME).no_proxy();
    let client = client.redirect(reqwest::redirect::Policy::none());
    // Loading the system's authorities fails where it has none.
    let client = if url.scheme() == "http" { client.tls_certs_only([]) } else { client };
    let mut exporter = SpanExporter::builder()
        .with_http()
        .with_protocol(Protocol::HttpBinary)
        .with_endpoint(url)
        .with_timeout(ANSWER_TIME)
        .with_http_client(CountingRejections { client: client.build()?, rejected })
        .build()?;
    exporter.set_resource(&resource(node));
    Ok(exporter)
}

fn traces_url(endpoint: &str) -> anyhow::Result<Url> {
    let url = Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let mut url = url.context("it must be an http or https URL, such as http://collector:4318")?;
    ensure!(
        url.username().is_empty() && url.password().is_none(),
        "credentials go in OTEL_EXPORTER_OTLP_HEADERS, not in the URL"
    );
    let base = url.path().trim_end_matches('/').trim_end_matches("/v1/traces");
    url.set_path(&format!("{base}/v1/traces"));
    Ok(url)
}

fn resource(node: &Node) -> Resource {
    let service = if node.role() == Role::Keeper { "twinrun-keeper" } else { "twinrun-worker" };
    let attributes = [
        KeyValue::new("service.instance.id", node.name().to_string()),
        KeyValue::new("service.version", env!("CARGO_PKG_VERSION")),
    ];
    Resource::builder().with_service_name(service).with_attributes(attributes).build()
}

#[test]
fn an_endpoint_may_be_given_with_or_without_the_path_for_traces() {
    for given in ["https://c:1/otlp", "https://c:1/otlp/", "https://c:1/otlp/v1/traces"] {
        assert_eq!(traces_url(given).unwrap().as_str(), "https://c:1/otlp/v1/traces");
    }
    assert_eq!(traces_url("http://c:4318").unwrap().as_str(), "http://c:4318/v1/traces");
    for (bad, cause) in [("c:4318", "http or https"), ("http://me:secret@c", "credentials")] {
        let error = traces_url(bad).unwrap_err().to_string();
        assert!(error.contains(cause) && !error.contains("secret"), "{error}");
    }
}
