//! A real cluster, driven from outside: by HTTP, by the Rust client and by the command line.

mod access;
mod bad_requests;
mod batches;
mod cancel;
mod cli;
mod digests;
mod faults;
mod files;
mod history;
mod http_semantics;
mod keys;
mod ledger;
mod mistakes;
mod nodes_down;
mod openapi;
mod operator;
mod orders;
mod queries;
mod rig;
mod rust_client;
mod schemas;
mod sends;
mod stalling;
mod turns;
mod warnings;
mod worker_faults;
