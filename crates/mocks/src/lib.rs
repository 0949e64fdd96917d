//! The outside world of the example ledger: a [`risk`] scorer and a [`bank`], as real HTTP servers.
//! A [`collector`] takes the spans of a traced run.
//!
//! They stand for other companies' systems, so they share no code with Twinrun. They have no
//! authentication and move no money.

mod alarm;
mod answer;
pub mod bank;
pub mod collector;
mod delay;
mod gateway;
pub mod risk;
mod server;

pub use alarm::Alarm;
pub use answer::content_digest;
pub use server::Server;
