//! Starting, stopping and looking after a cluster of real processes, as an operator would.

mod addresses;
mod copies;
mod credentials;
mod dev;
mod five_replicas;
mod histories;
mod homes;
mod init;
mod joining;
mod membership;
mod recoveries;
mod restarts;
mod support;
mod survivors;
#[path = "../api/turns.rs"]
mod turns;
