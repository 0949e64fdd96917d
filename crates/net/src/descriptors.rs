//! Room for many sockets, and bounds that keep them from using up the limit on open files.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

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

/// The kinds of socket whose number is up to callers or services. Each has a share of the limit on open
/// files. A keeper's shares come to half of it, and the rest is for data files and links between nodes.
#[derive(Clone, Copy, Debug)]
pub enum SocketUse {
    HttpCaller,
    /// A link that has not yet shown a certificate or a token.
    Handshake,
    /// A link that has shown only a token.
    ClientLink,
    /// A client's question that a keeper passes on to another node.
    RelayedQuestion,
    /// A worker's connection to an outside service. A worker has no data files.
    Service,
}

/// One socket's place in its share, until this is dropped.
pub struct SocketPermit {
    open: &'static AtomicUsize,
    _service: Option<Arc<()>>,
}

/// The sockets of one outside service, each of which holds a reference to this.
#[derive(Default)]
pub struct ServiceSockets(Arc<()>);

impl ServiceSockets {
    /// A service leaves one socket free for every three that it holds, so one that stalls cannot
    /// starve the others.
    pub fn permit(&self) -> Option<SocketPermit> {
        self.permit_within(SocketUse::Service.limit())
    }

    fn permit_within(&self, limit: usize) -> Option<SocketPermit> {
        let left_free = (Arc::strong_count(&self.0) - 1) / 3;
        SocketUse::Service.permit_within(limit.saturating_sub(left_free), Some(self.0.clone()))
    }
}

impl SocketUse {
    /// How many such sockets this process may have.
    pub fn limit(self) -> usize {
        let files = getrlimit(Resource::Nofile).current.and_then(|it| it.try_into().ok());
        self.share_of(files.unwrap_or(usize::MAX))
    }

    /// `None` if the share is used up.
    pub fn permit(self) -> Option<SocketPermit> {
        self.permit_within(self.limit(), None)
    }

    fn permit_within(self, limit: usize, service: Option<Arc<()>>) -> Option<SocketPermit> {
        const KINDS: usize = SocketUse::Service as usize + 1;
        static OPEN: [AtomicUsize; KINDS] = [const { AtomicUsize::new(0) }; KINDS];
        let open = &OPEN[self as usize];
        open.fetch_update(Relaxed, Relaxed, |count| (count < limit).then_some(count + 1)).ok()?;
        Some(SocketPermit { open, _service: service })
    }

    /// The fixed numbers bound memory where files are plentiful.
    fn share_of(self, files: usize) -> usize {
        match self {
            Self::HttpCaller => (files / 4).min(32_768),
            Self::Handshake => (files / 8).min(1024),
            Self::ClientLink => (files / 16).min(4096),
            Self::RelayedQuestion => files / 16,
            Self::Service => files / 4 * 3,
        }
    }
}

impl Drop for SocketPermit {
    fn drop(&mut self) {
        self.open.fetch_sub(1, Relaxed);
    }
}

#[test]
fn callers_leave_a_keeper_half_of_its_files() {
    use SocketUse::*;
    for files in [256, 1024, 65_536, 1 << 20] {
        let shares =
            [HttpCaller, Handshake, ClientLink, RelayedQuestion].map(|it| it.share_of(files));
        assert!(shares.iter().sum::<usize>() <= files / 2 && !shares.contains(&0), "{shares:?}");
    }
}

#[test]
fn services_that_stall_leave_sockets_for_another() {
    let take_all = || {
        let service = ServiceSockets::default();
        Vec::from_iter(std::iter::from_fn(|| service.permit_within(192)))
    };
    let held = [take_all(), take_all(), take_all()];
    let [first, second, third] = held.each_ref().map(Vec::len);
    assert!(first >= 140 && second >= 32 && third >= 8 && first + second + third < 192);
}

#[test]
fn a_share_that_is_used_up_has_room_again_once_a_socket_closes() {
    let mut held: Vec<_> = std::iter::from_fn(|| SocketUse::ClientLink.permit()).collect();
    assert_eq!(held.len(), SocketUse::ClientLink.limit());
    assert!(SocketUse::Service.permit().is_some());
    held.pop();
    assert!(SocketUse::ClientLink.permit().is_some());
}
