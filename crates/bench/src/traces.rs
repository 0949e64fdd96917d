//! Has a share of the load traced, and counts the spans that come of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use twinrun_client::Invocation;
use twinrun_mocks::{Server, collector};

#[derive(Clone, Copy, Debug)]
pub struct Sampling {
    pub share: f64,
    /// Whether the other invocations have a `traceparent` too.
    pub marks_all: bool,
}

impl Sampling {
    pub(crate) fn apply(self, invocation: Invocation) -> Invocation {
        let is_sampled = rand::random_bool(self.share);
        if !is_sampled && !self.marks_all {
            return invocation;
        }
        let ((trace, span), flags) = (rand::random::<(u128, u64)>(), u8::from(is_sampled));
        invocation.traced(&format!("00-{trace:032x}-{span:016x}-0{flags}"))
    }
}

/// A collector in this process.
pub struct SpanCounter {
    server: Server,
    spans: Arc<AtomicUsize>,
}

impl SpanCounter {
    pub fn start() -> std::io::Result<Self> {
        let spans = Arc::<AtomicUsize>::default();
        let count = spans.clone();
        let server = collector::start(([127, 0, 0, 1], 0).into(), move |batch| {
            count.fetch_add(batch.scope_spans.iter().map(|it| it.spans.len()).sum(), Relaxed);
        })?;
        Ok(Self { server, spans })
    }

    pub fn configure(&self, cluster: &mut twinrun_local::Options) {
        cluster.send_spans_to(&self.server.url());
    }

    pub fn count(&self) -> usize {
        self.spans.load(Relaxed)
    }
}
