//! A worker's HTTP port, for probes and for Prometheus. The main thread serves it, and runs no handler.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{ALLOW, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use prometheus::{Counter, Gauge, Opts, Registry, TEXT_FORMAT, TextEncoder};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use twinrun_net::{Node, accept_tcp, log_relay};
use twinrun_proto::BuildId;

use super::effects::Effects;
use super::runner::Runner;
use super::watchdog::memory_used;
use crate::service::CallTimes;

/// More would take sockets from the services.
const CONNECTIONS: usize = 32;
const EXCHANGE_TIME: Duration = Duration::from_secs(5);

pub struct Health {
    pub node: Node,
    pub build: BuildId,
    pub threads: u16,
    pub memory_limit: usize,
    pub runner: Rc<Runner>,
    pub effects: Effects,
    pub call_times: CallTimes,
    pub has_joined: Cell<bool>,
    pub is_draining: Cell<bool>,
}

impl Health {
    pub async fn serve(self: Rc<Self>, listener: TcpListener) {
        let slots = Arc::new(Semaphore::new(CONNECTIONS));
        while let Ok(slot) = slots.clone().acquire_owned().await {
            let (socket, health) = (TokioIo::new(accept_tcp(&listener).await.0), self.clone());
            spawn_local(async move {
                let answer = service_fn(|request| std::future::ready(health.answer(&request)));
                let served =
                    http1::Builder::new().keep_alive(false).serve_connection(socket, answer);
                _ = tokio::time::timeout(EXCHANGE_TIME, served).await;
                drop(slot);
            });
        }
    }

    fn answer<B>(&self, request: &Request<B>) -> hyper::http::Result<Response<Full<Bytes>>> {
        let (status, text) = match request.uri().path() {
            _ if !matches!(*request.method(), Method::GET | Method::HEAD) => {
                (405, "use GET\n".into())
            }
            "/livez" => (200, "alive\n".into()),
            "/healthz" => {
                self.why_unready().map_or((200, "ready\n".into()), |why| (503, format!("{why}\n")))
            }
            "/metrics" => self.metrics().map_or_else(|why| (500, why.to_string()), |it| (200, it)),
            _ => (404, "a worker serves /healthz, /livez and /metrics\n".into()),
        };
        let head = Response::builder().status(status).header(ALLOW, "GET, HEAD");
        head.header(CONTENT_TYPE, TEXT_FORMAT).body(text.into())
    }

    fn why_unready(&self) -> Option<&'static str> {
        if self.is_draining.get() {
            Some("this worker is draining")
        } else if !self.has_joined.get() {
            Some("this worker has not joined its cluster")
        } else {
            (!self.runner.has_links()).then_some("no keeper has a link to this worker")
        }
    }

    fn metrics(&self) -> prometheus::Result<String> {
        let page = Registry::new_custom(Some("twinrun_worker".into()), None)?;
        let labelled = |options: Opts, value: f64| {
            let gauge = Gauge::with_opts(options)?;
            gauge.set(value);
            page.register(Box::new(gauge))
        };
        let gauge = |name, help, value: usize| labelled(Opts::new(name, help), value as f64);
        let counter = |name, help, value: f64| {
            let counter = Counter::new(name, help)?;
            counter.inc_by(value);
            page.register(Box::new(counter))
        };
        let info = Opts::new("info", "This worker's name and build");
        let info = info.const_label("name", self.node.name().to_string());
        labelled(info.const_label("build", self.build.to_string()), 1.0)?;
        gauge("ready", "Whether /healthz answers 200", self.why_unready().is_none().into())?;
        gauge("threads", "How many handlers it computes at once", self.threads.into())?;
        let busy = self.runner.time_in_handlers().as_secs_f64();
        counter("busy_seconds_total", "The time that its threads have spent in handlers", busy)?;
        gauge("memory_bytes", "Its resident memory", memory_used())?;
        gauge("memory_limit_bytes", "The memory at which it restarts", self.memory_limit)?;
        let in_flight = self.effects.claims().open();
        gauge("effects_in_flight", "Effects that await their service's answer", in_flight)?;
        let unlogged = self.effects.claims().unlogged_answers().count();
        gauge("unlogged_answers", "Answers to effects that no keeper has confirmed", unlogged)?;
        let rejected = self.node.rejected_files();
        gauge(
            "rejected_files",
            "Credentials and configuration that it could not reload",
            rejected,
        )?;
        let lines = log_relay::dropped_lines() as f64;
        counter("dropped_log_lines_total", "Lines that its log's reader was too slow for", lines)?;
        let spans = twinrun_telemetry::dropped_spans() as f64;
        counter("dropped_spans_total", "Spans that the collector did not take", spans)?;
        page.register(Box::new(self.call_times.0.clone()))?;
        TextEncoder.encode_to_string(&page.gather())
    }
}
