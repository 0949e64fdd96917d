//! Accepting links. Nothing gets past here unauthenticated.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use twinrun_proto::version::Version;
use twinrun_proto::view::Role;

use crate::access::{Access, Evidence};
use crate::connection::{certificate_of, prepare};
use crate::hello::{self, Hello, Welcome};
use crate::tls::Stream;
use crate::{Connection, Node, Purpose, SocketUse, accept_tcp, bind, ops};

const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
const BINDING_TIME: Duration = Duration::from_secs(1);

/// Handshakes run, and [`Purpose::Ops`] links are answered, on the runtime that made this.
/// Dropping it closes the port.
pub struct Listener {
    address: SocketAddr,
    accepted: mpsc::Receiver<Connection>,
    task: AbortHandle,
}

impl Node {
    pub async fn listen(&self) -> anyhow::Result<Listener> {
        Ok(Listener::spawn(self.clone(), bind(self.listen_address())?))
    }
}

impl Listener {
    fn spawn(node: Node, socket: TcpListener) -> Self {
        let address = socket.local_addr().expect("a bound socket has an address");
        let (hand_over, accepted) = mpsc::channel(SocketUse::Handshake.limit());
        let task = tokio::spawn(accept_all(node, socket, hand_over)).abort_handle();
        Self { address, accepted, task }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A worker gets only [`Purpose::Work`] links, and a keeper `Client`, `Peer` and `Affiliation`.
    /// `Work` and `Peer` links always come from keepers. Cancelling loses nothing.
    pub async fn accept(&mut self) -> Connection {
        self.accepted.recv().await.expect("the accepting task lives as long as the listener")
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn accept_all(node: Node, listener: TcpListener, hand_over: mpsc::Sender<Connection>) {
    let slots = Arc::new(Semaphore::new(SocketUse::Handshake.limit()));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let (socket, from) = accept_tcp(&listener).await;
        let (node, hand_over) = (node.clone(), hand_over.clone());
        tokio::spawn(async move {
            let greeted = timeout(HANDSHAKE_TIME, greet(&node, socket)).await;
            match greeted.unwrap_or_else(|late| Err(late.into())) {
                Ok(link) if link.purpose == Purpose::Ops => ops::serve(&node, link).await,
                Ok(link) => drop(hand_over.send(link).await),
                Err(error) => tracing::debug!(%from, %error, "refused a link"),
            }
            drop(slot);
        });
    }
}

async fn greet(node: &Node, socket: TcpStream) -> anyhow::Result<Connection> {
    let access = node.access();
    let tls = TlsAcceptor::from(access.credentials.server.clone());
    let mut stream = Stream::from(tls.accept(prepare(socket)?).await?);
    let ours = node.versions();
    let admitted = hello::read::<Hello>(&mut stream, ours).await?.and_then(|(version, hello)| {
        let evidence = authenticate(&access, &stream, &hello)?;
        check_version(node, &evidence, version)?;
        check_purpose(&access, &evidence, hello.purpose)?;
        Ok((hello, evidence, version))
    });
    let admitted = match admitted {
        Ok(caller) => check_history(node, &caller.0, &caller.1).await.map(|()| caller),
        refused => refused,
    };
    if admitted.as_ref().is_err_and(|why| why == hello::UNKNOWN_TOKEN) {
        node.refused_callers().note_unknown_token();
    }
    let welcome: Welcome = admitted.as_ref().map(drop).map_err(String::clone);
    hello::write(&mut stream, ours, &welcome).await?;
    let (hello, evidence, version) = admitted.map_err(|why| anyhow!(why))?;
    let mut link = Connection::new(stream, (hello.purpose, version), evidence, Some(node.clone()));
    link.dialled_from = hello.address;
    Ok(link)
}

fn authenticate(access: &Access, stream: &Stream, hello: &Hello) -> Result<Evidence, String> {
    if let Some((evidence, peer)) = certificate_of(stream)? {
        return access.admit(&peer).map(|()| evidence);
    }
    let token = hello.token.as_ref().ok_or("a token is needed")?.digest();
    let rights = access.rights_of(token).ok_or(hello::UNKNOWN_TOKEN)?;
    Ok(Evidence::Token(token, rights.clone()))
}

/// A client may stay on an older version. A node may not, once the cluster has left that version.
fn check_version(node: &Node, caller: &Evidence, version: Version) -> Result<(), String> {
    match (caller, node.cluster_version()) {
        (Evidence::Certificate(..), Some(cluster)) if version < cluster => Err(format!(
            "the cluster is at version {cluster}, which the caller does not speak: run a newer build"
        )),
        _ => Ok(()),
    }
}

async fn check_history(node: &Node, hello: &Hello, caller: &Evidence) -> Result<(), String> {
    if hello.purpose == Purpose::Affiliation {
        return Ok(());
    }
    let theirs = hello.history.ok_or("the link names no timeline")?;
    if node.history() != Some(theirs) && is_keeper(caller) {
        node.meet_stranger(hello.address.clone());
    }
    // A node that has just started may be about to learn its history, from this very caller.
    match timeout(BINDING_TIME, node.await_history()).await {
        Ok(ours) if ours == theirs => Ok(()),
        Ok(ours) => Err(format!(
            "{} belongs to timeline {ours}, and the caller to {theirs}: they are different \
             clusters with the same credentials",
            node.name()
        )),
        Err(_) => Err(format!("{} has not joined a cluster yet", node.name())),
    }
}

fn is_keeper(caller: &Evidence) -> bool {
    matches!(caller, Evidence::Certificate(_, peer) if peer.role == Role::Keeper)
}

fn check_purpose(access: &Access, caller: &Evidence, purpose: Purpose) -> Result<(), String> {
    match (access.credentials.identity.role, purpose) {
        (_, Purpose::Peer | Purpose::Work | Purpose::Ops) if !is_keeper(caller) => {
            Err("only a keeper may open this kind of link".into())
        }
        (
            Role::Keeper,
            Purpose::Client | Purpose::Peer | Purpose::Affiliation | Purpose::BuildCheck,
        ) => Ok(()),
        (Role::Worker, Purpose::Work) | (_, Purpose::Ops) => Ok(()),
        _ => Err(format!("this node does not serve {purpose:?}")),
    }
}
