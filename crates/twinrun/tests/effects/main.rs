//! Payouts on a real cluster, through a bank that misbehaves.

mod bank;
mod doubt;
mod pacing;
#[allow(dead_code, reason = "the backup tests use the rest")]
#[path = "../backup/site.rs"]
mod site;
