//! Measures a Twinrun cluster from outside, and checks its answers while doing so.
//!
//! A [`Bench`] funds the accounts of a [`workload`] on a [`Site`], offers it stages of open-loop
//! [`load`], and ends with an [`audit`]. A [`sweep`], a [`scenario`] and the [`demo`] are each a
//! way to use one. [`measure`] counts, and [`report`] and [`plot`] show.

pub mod audit;
mod bench;
pub mod cards;
pub mod chaos;
pub mod demo;
mod ledger;
pub mod load;
pub mod measure;
pub mod parts;
pub mod plot;
mod progress;
mod reply;
pub mod report;
pub mod scenario;
mod site;
pub mod sweep;
pub mod timings;
pub mod traces;
mod web;
pub mod workload;

pub use bench::{Bench, Measured, Opening, Options, Stage};
pub use reply::Reply;
pub use site::{Site, serve_specimens};

/// The p99 within which a rate counts as sustained.
pub const LATENCY_GOAL: measure::Millis = measure::Millis(20.0);
