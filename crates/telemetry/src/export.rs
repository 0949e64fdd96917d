//! A bounded queue, and the one thread that ever waits for the collector.
//!
//! The SDK's batch processor would have lanes build the spans, and does not tell how many it drops.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::time::Duration;

use anyhow::Context;
use opentelemetry_otlp::SpanExporter;
use opentelemetry_sdk::trace::SpanExporter as _;
use tokio::runtime::{Builder, Runtime};
use twinrun_net::Node;

use crate::{Finished, TraceArgs, collector};

pub const THREAD_NAME: &str = "spans";
/// How many calls may wait for the collector. Each takes a few hundred bytes.
const QUEUE: usize = 8192;
/// How many go in one request.
const BATCH: usize = 512;
/// The thread looks at the queue this often, so that nobody has to wake it.
const EXPORT_EVERY: Duration = Duration::from_millis(100);
const WAIT_AT_EXIT: Duration = Duration::from_millis(500);

static WAITING: OnceLock<SyncSender<Finished>> = OnceLock::new();
static DROPPED: AtomicU64 = AtomicU64::new(0);

/// Dropping it sends the last spans, if the collector takes them at once.
#[must_use]
pub struct Exporting {
    stop: Sender<()>,
    stopped: Receiver<()>,
}

/// Does nothing unless the flags name a collector, which need not be up.
pub fn start(args: &TraceArgs, node: &Node) -> anyhow::Result<Option<Exporting>> {
    let Some(endpoint) = args.otlp_endpoint.as_ref().filter(|it| !it.is_empty()) else {
        return Ok(None);
    };
    let exporter =
        collector::exporter(endpoint, node, &DROPPED).context("cannot use --otlp-endpoint")?;
    let runtime = Builder::new_current_thread().thread_name(THREAD_NAME).enable_all().build()?;
    let (queue, waiting) = sync_channel(QUEUE);
    WAITING.set(queue).ok().context("this process already sends spans")?;
    let ((stop, told_to_stop), (is_running, stopped)) = (channel(), channel());
    let mut courier = Courier { exporter, runtime, waiting, is_failing: false };
    std::thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        while told_to_stop.recv_timeout(EXPORT_EVERY) == Err(RecvTimeoutError::Timeout) {
            courier.empty_queue();
        }
        courier.empty_queue();
        drop(is_running);
    })?;
    Ok(Some(Exporting { stop, stopped }))
}

#[inline]
pub fn is_on() -> bool {
    WAITING.get().is_some()
}

/// Never waits.
pub fn record(call: Finished) {
    let spans = call.span_count();
    if WAITING.get().is_some_and(|queue| queue.try_send(call).is_err()) {
        DROPPED.fetch_add(spans as u64, Relaxed);
    }
}

/// The spans that found the queue full, or that the collector did not take.
pub fn dropped_spans() -> u64 {
    DROPPED.load(Relaxed)
}

struct Courier {
    exporter: SpanExporter,
    runtime: Runtime,
    waiting: Receiver<Finished>,
    is_failing: bool,
}

impl Courier {
    fn empty_queue(&mut self) {
        loop {
            let calls = Vec::from_iter(self.waiting.try_iter().take(BATCH));
            let (is_last, mut spans) = (calls.len() < BATCH, Vec::new());
            calls.into_iter().for_each(|call| call.add_spans(&mut spans));
            let count = spans.len() as u64;
            if count == 0 {
                return;
            }
            let sent = self.runtime.block_on(self.exporter.export(spans));
            match (&sent, std::mem::replace(&mut self.is_failing, sent.is_err())) {
                (Err(error), false) => {
                    tracing::warn!(%error, "dropping spans until --otlp-endpoint takes them")
                }
                (Ok(()), true) => tracing::info!("the collector takes spans again"),
                _ => {}
            }
            if sent.is_err() {
                DROPPED.fetch_add(count, Relaxed);
            }
            // Going on after a short batch would make a request for every few calls.
            if is_last {
                return;
            }
        }
    }
}

impl Drop for Exporting {
    fn drop(&mut self) {
        _ = self.stop.send(());
        _ = self.stopped.recv_timeout(WAIT_AT_EXIT);
    }
}

#[test]
fn a_full_queue_drops_spans_and_holds_nobody_up() {
    let (queue, unread) = sync_channel(QUEUE);
    assert!(WAITING.set(queue).is_ok());
    let field = format!("00-{:032}-{:016}-01", 1, 2);
    let caller = twinrun_proto::trace::TraceParent::parse(&field).unwrap();
    for span in 0..QUEUE as u64 + 7 {
        let (service, time) = ("bank".into(), std::time::UNIX_EPOCH..std::time::UNIX_EPOCH);
        let call = crate::ServiceCall { caller, span, service, effect: None, time, failure: None };
        record(Finished::Service(call));
    }
    assert_eq!((unread.try_iter().count(), dropped_spans()), (QUEUE, 7));
}
