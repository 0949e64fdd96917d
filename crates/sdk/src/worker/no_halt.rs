//! Stands in for `halt.rs` on systems whose timers cannot signal one thread.

use std::io;

pub fn install() {}

pub struct Halting;

impl Halting {
    pub fn start(_: i32) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
