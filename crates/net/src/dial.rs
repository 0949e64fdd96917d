//! Opening links.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use twinrun_proto::version::Versions;
use twinrun_proto::view::Role;
use twinrun_proto::{NodeId, TimelineId};

use crate::config::split_address;
use crate::connection::{certificate_of, prepare};
use crate::hello::{self, Hello, Welcome};
use crate::identity::{NODE_NAME, role_name};
use crate::resolver::{connect_to_any, resolve};
use crate::tls::Stream;
use crate::{Connection, Identity, Node, Purpose, Token, tls};

const DIAL_TIME: Duration = Duration::from_secs(3);
/// For a name with no known address. By default, glibc spends 5 s on each name server that is down.
const LOOKUP_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, thiserror::Error)]
pub enum DialError {
    /// The host is up and nothing listens on that port, so the process is gone.
    #[error("the connection was refused")]
    Refused,
    /// The node may be dead, paused or cut off.
    #[error("{0}")]
    Lost(String),
    /// The node understood and said no: a wrong token, a revoked node, another history or
    /// another wire version.
    #[error("{0}")]
    Rejected(String),
    /// One end's certificate is not acceptable to the other, or another node has that address.
    #[error("{0}")]
    Untrusted(String),
}

impl DialError {
    pub fn is_unknown_token(&self) -> bool {
        matches!(self, Self::Rejected(why) if why == hello::UNKNOWN_TOKEN)
    }
}

impl From<io::Error> for DialError {
    fn from(error: io::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate};
        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(why @ (InvalidCertificate(_) | AlertReceived(_))) => Self::Untrusted(format!(
                "a certificate is expired or belongs to another cluster ({why})"
            )),
            _ if error.kind() == io::ErrorKind::ConnectionRefused => Self::Refused,
            _ => Self::Lost(error.to_string()),
        }
    }
}

/// Opens links as a client or as a node. Cheap to clone.
#[derive(Clone)]
pub struct Dialer {
    caller: Caller,
    history: Option<TimelineId>,
}

#[derive(Clone)]
enum Caller {
    Client(Arc<ClientConfig>, Token),
    Node(Node),
}

impl Node {
    pub fn dialer(&self) -> Dialer {
        Dialer { caller: Caller::Node(self.clone()), history: None }
    }
}

impl Dialer {
    /// `authority` is the cluster's certificate authority, in PEM.
    pub fn client(authority: &str, token: &str) -> anyhow::Result<Self> {
        Ok(Self { caller: Caller::Client(tls::anonymous(authority)?, token.into()), history: None })
    }

    /// Keepers of any other history refuse its links.
    #[must_use]
    pub fn bound_to(&self, history: TimelineId) -> Self {
        Self { history: Some(history), ..self.clone() }
    }

    /// A node's dialer has that node's history, once it has one.
    pub fn history(&self) -> Option<TimelineId> {
        match &self.caller {
            Caller::Client(..) => self.history,
            Caller::Node(node) => node.history(),
        }
    }

    /// One attempt, of a few seconds at most once the name is known. With no `expected` node, any in
    /// the right role will do.
    pub async fn dial(
        &self,
        address: &str,
        expected: Option<NodeId>,
        purpose: Purpose,
    ) -> Result<Connection, DialError> {
        let node = match &self.caller {
            Caller::Client(..) => None,
            Caller::Node(node) => Some(node),
        };
        if purpose == Purpose::Work && node.is_some_and(Node::shuns_workers) {
            return Err(DialError::Rejected("a keeper on a copied disk uses no worker".into()));
        }
        let access = node.map(Node::access);
        let address = access.as_ref().and_then(|it| it.address_of(expected?)).unwrap_or(address);
        let (host, port) = split_address(address).map_err(DialError::Lost)?;
        let silent = |_| DialError::Lost(format!("no name server answered in {LOOKUP_TIME:?}"));
        let addresses = timeout(LOOKUP_TIME, resolve(host, port)).await.map_err(silent)??;
        let dialled = timeout(DIAL_TIME, self.connect(&addresses, expected, purpose)).await;
        dialled.map_err(|_| DialError::Lost(format!("no answer in {DIAL_TIME:?}")))?
    }

    async fn connect(
        &self,
        addresses: &[SocketAddr],
        expected: Option<NodeId>,
        purpose: Purpose,
    ) -> Result<Connection, DialError> {
        let (config, token, node) = match &self.caller {
            Caller::Client(config, token) => (config.clone(), Some(token.clone()), None),
            Caller::Node(node) => (node.access().credentials.client.clone(), None, Some(node)),
        };
        let access = node.map(Node::access);
        let access = access.as_deref();
        let deadline = Instant::now() + DIAL_TIME;
        let socket = prepare(connect_to_any(addresses, deadline, TcpStream::connect).await?)?;
        let name = ServerName::try_from(NODE_NAME).expect("it is a valid name");
        let mut stream = Stream::from(TlsConnector::from(config).connect(name, socket).await?);

        // Before the hello, so that a worker's certificate never earns a client's token.
        let shown = certificate_of(&stream).and_then(|it| it.ok_or("no certificate".into()));
        let (evidence, peer) = shown.map_err(DialError::Untrusted)?;
        check_peer(&peer, expected, purpose).map_err(DialError::Untrusted)?;
        access.map_or(Ok(()), |access| access.admit(&peer)).map_err(DialError::Untrusted)?;

        let history = self.history();
        let address = node.map(|node| node.address().to_owned());
        let ours = node.map_or(Versions::OF_THIS_BUILD, Node::versions);
        hello::write(&mut stream, ours, &Hello { purpose, token, history, address }).await?;
        let answer = hello::read::<Welcome>(&mut stream, ours).await?;
        let version = answer.and_then(|(version, welcome)| welcome.map(|()| version));
        let version = version.map_err(DialError::Rejected)?;
        Ok(Connection::new(stream, (purpose, version), evidence, node.cloned()))
    }
}

fn check_peer(peer: &Identity, expected: Option<NodeId>, purpose: Purpose) -> Result<(), String> {
    let role = match purpose {
        Purpose::Client | Purpose::Peer | Purpose::Affiliation | Purpose::BuildCheck => {
            Role::Keeper
        }
        Purpose::Work => Role::Worker,
        Purpose::Ops => peer.role,
    };
    if peer.role != role {
        Err(format!("the node there is {}, which is not a {}", peer.name, role_name(role)))
    } else if expected.is_some_and(|expected| expected != peer.id()) {
        Err(format!("the node there is {}, and another was expected", peer.name))
    } else {
        Ok(())
    }
}
