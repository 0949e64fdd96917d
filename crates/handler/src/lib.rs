//! Handlers, and the part of a worker that runs them. No I/O happens here.
//!
//! | Module | Holds |
//! | --- | --- |
//! | [`author`] | all that a handler's author uses |
//! | [`runtime`] | the runtime calls and all their rules, by names and JSON text |
//! | `context` | the same calls, named by Rust's types |
//! | `invocation` | one copy of one handler: its tasks, its calls and its place on the tape, and the registry in which it finds its code |
//! | `lossless` | the checks that what is stored reads back whole |
//! | [`boundary`] | the seccomp filter that keeps handlers from sockets, processes and changing files |
//! | [`engine`] | a worker's side of the scheduler |
//! | [`claims`] | the tokens that let a worker send each effect once |
//! | [`testing`] | a cluster in miniature, for unit tests of handlers |

mod app;
pub mod boundary;
pub mod claims;
mod context;
pub mod engine;
mod error;
mod finding;
pub mod http;
mod input;
mod invocation;
mod key;
mod lossless;
mod outside;
pub mod runtime;
mod schemas;
mod state;
pub mod testing;
mod wire;

/// All that a handler's author uses. The SDK re-exports it.
pub mod author {
    pub use bytes::Bytes;
    pub use futures_util::future::{join, join_all, try_join, try_join_all};
    pub use twinrun_proto::effect::{EffectId, EffectKey, Setback};
    pub use twinrun_proto::index::Index;
    pub use twinrun_proto::timer::TimerId;
    pub use twinrun_proto::{Entity, Timestamp, TokenId, limits};

    pub use crate::app::App;
    pub use crate::context::{Context, DAY, HOUR, MINUTE, SECOND, Sent, race};
    pub use crate::context::{Handler, Posting};
    pub use crate::error::{BadWire, Declined, Error, Result, Unavailable};
    pub use crate::finding::Finding;
    pub use crate::key::Key;
    pub use crate::outside::{Effect, Lookup, Outcome};
    pub use crate::runtime::{Bounced, StateGuard};
    pub use crate::state::State;
    pub use crate::wire::{Json, Wire};
    pub use crate::{http, testing};
}

pub use author::*;
pub use engine::Engine;
