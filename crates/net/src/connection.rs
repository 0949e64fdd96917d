//! An authenticated TLS stream, before it carries messages.

use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use twinrun_proto::NodeId;
use twinrun_proto::version::Version;
use twinrun_proto::view::Role;

use crate::access::Evidence;
use crate::tls::Stream;
use crate::{
    Frames, Identity, Message, Node, Outbox, Purpose, Receiver, Rights, Sender, link, outbox,
};

/// A link whose host acknowledges nothing for this long is closed. Dialling again finds a healed
/// network far sooner than TCP's own backoff would.
const SILENCE: Duration = Duration::from_secs(5);

/// The other end of a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Node(Identity),
    Client(Arc<Rights>),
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
            Self::Client(rights) => write!(f, "a client with the token {}", rights.token),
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
        stream: Stream,
        (purpose, version): (Purpose, Version),
        evidence: Evidence,
        node: Option<Node>,
    ) -> Self {
        let peer = match &evidence {
            Evidence::Certificate(_, identity) => Peer::Node(identity.clone()),
            Evidence::Token(_, rights) => Peer::Client(rights.clone()),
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

    /// Starts carrying messages. From here on the socket belongs to the calling thread's runtime,
    /// whichever one made the connection.
    ///
    /// The link closes when the receiver is dropped, after a last try at writing what is queued.
    pub fn split<Out: Message, In: Message>(self) -> (Sender<Out>, Receiver<In>) {
        let (sender, outbox) = outbox();
        (sender, Receiver::new(self.attach::<_, In>(outbox)))
    }

    /// Like [`Connection::split`], for a [`Poller`](crate::Poller), and for messages that were queued
    /// while dialling.
    pub fn attach<Out, In: Message>(self, outbox: Outbox<Out>) -> io::Result<Frames> {
        let ends = self.node.as_ref().zip(self.peer.id()).filter(|(node, peer)| node.id() != *peer);
        let outbox =
            ends.into_iter().fold(outbox, |it, (node, peer)| it.cut_by(node.faults(), peer));
        let distrusted = until_distrusted(self.node, self.evidence);
        link::start(*self.stream, outbox.0, In::MAX_BYTES, distrusted)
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

pub(crate) fn prepare(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(SILENCE).with_interval(SILENCE / 5))?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(SILENCE))?;
    Ok(socket)
}

/// The certificate that TLS has verified, if the other end showed one.
pub(crate) fn certificate_of(stream: &Stream) -> Result<Option<(Evidence, Identity)>, String> {
    let Some([certificate, ..]) = stream.get_ref().1.peer_certificates() else { return Ok(None) };
    let identity = Identity::of(certificate).map_err(|error| error.to_string())?;
    Ok(Some((Evidence::Certificate(certificate.clone(), identity.clone()), identity)))
}
