//! The HTTP API that every keeper serves.
//!
//! It has no way into a keeper but a [`Client`], so its answers pass the same proof checks as any
//! Rust caller's, and any keeper can answer for any shard.

mod access;
mod api;
mod batch;
mod binding;
mod body;
mod budget;
mod cancel;
mod commits;
mod connection;
mod dashboard;
mod entities;
mod exchange;
mod gathering;
mod hang_up;
mod host;
mod indexes;
mod line;
mod listings;
mod metrics;
mod openapi;
mod operator;
mod paging;
mod preconditions;
mod problem;
mod reads;
mod relay;
mod request;
mod response;
mod route;
mod turns;

pub use crate::api::Api;
pub use crate::budget::{Budgets, Caller, Eviction};
pub use crate::cancel::CancelAnswer;
pub use crate::connection::{IDLE_TIME, refuse, serve_until};
pub use crate::host::{Host, Vitals};
pub use crate::metrics::invocation_answers;
pub use crate::problem::{Code, Problem};
pub use crate::reads::{Reading, Readings};
pub use crate::turns::{busy_time, take_turns};
pub use route::HealthCheck;
