//! An authenticated TLS stream, before it carries messages.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;
use std::{fmt, io};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use twinrun_proto::NodeId;
use twinrun_proto::version::Version;
use twinrun_proto::view::Role;

use crate::access::Evidence;
use crate::link::{self, Cut};
use crate::{Identity, Message, Node, Outbox, Purpose, Receiver, Scope, Sender, outbox};

/// TLS asks its socket for 4 KiB at a time, so without a buffer a batch would cost many reads.
const SOCKET_BUFFER_BYTES: usize = 32 << 10;
/// How much TLS may encrypt for one write.
const TLS_BUFFER_BYTES: usize = 256 << 10;
/// A link whose host acknowledges nothing for this long is closed. Dialling again finds a healed
/// network far sooner than TCP's own backoff would.
const SILENCE: Duration = Duration::from_secs(5);

pub(crate) type Stream = tokio_rustls::TlsStream<BufReader<TcpStream>>;

/// The other end of a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Node(Identity),
    Client(Scope),
}

impl Peer {
    /// `None` for a client.
    pub fn id(&self) -> Option<NodeId> {
        self.identity().map(Identity::id)
    }

    pub fn role(&self) -> Option<Role> {
        self.identity().map(|identity| identity.role)
    }

    fn identity(&self) -> Option<&Identity> {
        match self {
            Self::Node(identity) => Some(identity),
            Self::Client(_) => None,
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(identity) => identity.name.fmt(f),
            Self::Client(scope) => write!(f, "a client with the {scope} scope"),
        }
    }
}

pub struct Connection {
    pub purpose: Purpose,
    /// The newest that both ends speak.
    pub version: Version,
    pub peer: Peer,
    /// If a node dialled this link to us, the address at which that node is reached.
    pub dialled_from: Option<String>,
    stream: Box<Stream>,
    evidence: Evidence,
    /// This end, unless it is a client.
    node: Option<Node>,
}

impl Connection {
    pub(crate) fn new(
        mut stream: Stream,
        (purpose, version): (Purpose, Version),
        evidence: Evidence,
        node: Option<Node>,
    ) -> Self {
        match &mut stream {
            Stream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
            Stream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES)),
        }
        let peer = match &evidence {
            Evidence::Certificate(_, identity) => Peer::Node(identity.clone()),
            Evidence::Token(_, scope) => Peer::Client(*scope),
        };
        Self {
            purpose,
            version,
            peer,
            dialled_from: None,
            stream: Box::new(stream),
            evidence,
            node,
        }
    }

    /// A second handle on the socket, with which another thread can shut the link down.
    pub fn socket(&self) -> io::Result<std::net::TcpStream> {
        duplicate(self.stream.get_ref().0.get_ref())
    }

    /// Starts carrying messages. From here on the socket belongs to the calling thread's runtime,
    /// whichever one made the connection.
    ///
    /// The link closes when the receiver is dropped, after a last try at writing what is queued.
    pub fn split<Out: Message, In: Message>(self) -> (Sender<Out>, Receiver<In>) {
        let (sender, outbox) = outbox();
        (sender, self.attach(outbox))
    }

    /// Like [`Connection::split`], for messages that were queued while dialling.
    pub fn attach<Out: Message, In: Message>(mut self, outbox: Outbox<Out>) -> Receiver<In> {
        if let Err(error) = adopt(self.stream.get_mut().0.get_mut()) {
            outbox.fail(error.into());
        }
        let ends = self.node.as_ref().zip(self.peer.id()).filter(|(node, peer)| node.id() != *peer);
        let cut = ends.map(|(node, peer)| Cut { faults: node.faults().clone(), peer });
        link::start(*self.stream, outbox, cut, until_distrusted(self.node, self.evidence))
    }
}

async fn until_distrusted(node: Option<Node>, evidence: Evidence) {
    if let Some(mut access) = node.as_ref().map(Node::watch_access)
        && access.wait_for(|access| !access.still_admits(&evidence)).await.is_ok()
    {
        return;
    }
    std::future::pending().await
}

/// Registers a socket with the current runtime in place of the one that opened it.
fn adopt(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(duplicate(socket)?)?;
    Ok(())
}

fn duplicate(socket: &TcpStream) -> io::Result<std::net::TcpStream> {
    Ok(socket.as_fd().try_clone_to_owned()?.into())
}

pub(crate) fn prepare(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE).with_interval(SILENCE / 5))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(SILENCE))?;
    Ok(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket))
}

/// The kernel's estimate from the handshakes so far, or zero if it gives none.
#[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
pub(crate) fn round_trip(socket: &TcpStream) -> Duration {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut info).cast(), &raw mut size);
        info
    };
    Duration::from_micros(info.tcpi_rtt.into())
}

/// The certificate that TLS has verified, if the other end showed one.
pub(crate) fn certificate_of(stream: &Stream) -> Result<Option<(Evidence, Identity)>, String> {
    let Some([certificate, ..]) = stream.get_ref().1.peer_certificates() else { return Ok(None) };
    let identity = Identity::of(certificate).map_err(|error| error.to_string())?;
    Ok(Some((Evidence::Certificate(certificate.clone(), identity.clone()), identity)))
}
