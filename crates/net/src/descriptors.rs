//! Room for many sockets.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// How many descriptors the kernel's table holds from the start, at 8 bytes each.
const EXPECTED: u64 = 8192;

/// Raises the limit on open files as far as allowed, and grows the table of them now.
///
/// Linux doubles that table when it is full. Once there are threads, that holds up whoever opens
/// a socket for some 25 ms.
pub fn allow_many_sockets() -> io::Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let last = most.map_or(EXPECTED, |most| most.min(EXPECTED)) - 1;
    fcntl_dupfd_cloexec(io::stderr(), last as i32)?;
    Ok(())
}
