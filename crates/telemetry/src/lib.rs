//! Sends a node's spans to an OpenTelemetry collector. Like logging, it is set up once for the process.

mod collector;
mod export;
mod spans;

pub use self::collector::TraceArgs;
pub use self::export::{Exporting, THREAD_NAME, dropped_spans, is_on, record, start};
pub use self::spans::{Finished, ServiceCall, new_span_id};
