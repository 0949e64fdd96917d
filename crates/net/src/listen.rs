//! Accepting links. Nothing gets past here unauthenticated.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use twinrun_proto::view::Role;

use crate::access::{Access, Evidence, FOUNDING};
use crate::connection::{Stream, certificate_of, prepare};
use crate::hello::{self, Hello, Welcome};
use crate::{Connection, Node, Purpose, ops};

/// Together these bound what strangers can make a node hold.
const HANDSHAKES: usize = 1024;
const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
const BACKLOG: u32 = 4096;

/// Handshakes run, and [`Purpose::Ops`] links are answered, on the runtime that made this.
/// Dropping it closes the port.
pub struct Listener {
    address: SocketAddr,
    accepted: mpsc::Receiver<Connection>,
    task: AbortHandle,
}

impl Listener {
    pub(crate) fn spawn(node: Node, socket: TcpListener) -> Self {
        let address = socket.local_addr().expect("a bound socket has an address");
        let (hand_over, accepted) = mpsc::channel(HANDSHAKES);
        let task = tokio::spawn(accept_all(node, socket, hand_over)).abort_handle();
        Self { address, accepted, task }
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A worker gets only [`Purpose::Work`] links, and a keeper only `Client` and `Peer` links.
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

pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    reserve(address)?.listen(BACKLOG).with_context(|| format!("cannot listen on {address}"))
}

/// Holds a port without listening on it, so that [`bind`] can still take it.
pub(crate) fn reserve(address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).map(|()| socket)
    };
    bind().with_context(|| format!("cannot listen on {address}"))
}

/// Waits out failures, such as having no file descriptor to spare.
pub async fn accept_tcp(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

async fn accept_all(node: Node, listener: TcpListener, hand_over: mpsc::Sender<Connection>) {
    let slots = Arc::new(Semaphore::new(HANDSHAKES));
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
    let admitted = hello::read(&mut stream).await?.and_then(|hello: Hello| {
        let evidence = authenticate(&access, &stream, &hello)?;
        check_purpose(&access, &evidence, hello.purpose)?;
        if matches!(hello.purpose, Purpose::Peer) && hello.founding != access.founding() {
            return Err(format!("{FOUNDING} must be the same in every keeper's configuration"));
        }
        Ok((hello, evidence))
    });
    let welcome: Welcome = admitted.as_ref().map(drop).map_err(String::clone);
    hello::write(&mut stream, &welcome).await?;
    let (hello, evidence) = admitted.map_err(|why| anyhow!(why))?;
    let mut link = Connection::new(stream, hello.purpose, evidence, Some(node.clone()));
    link.dialled_from = hello.address;
    Ok(link)
}

fn authenticate(access: &Access, stream: &Stream, hello: &Hello) -> Result<Evidence, String> {
    if let Some((evidence, peer)) = certificate_of(stream)? {
        return access.admit(&peer).map(|()| evidence);
    }
    let token = hello.token.as_ref().ok_or("a token is needed")?.digest();
    let scope = access.scope_of(token).ok_or("the token is not one of this cluster's")?;
    Ok(Evidence::Token(token, scope))
}

fn check_purpose(access: &Access, caller: &Evidence, purpose: Purpose) -> Result<(), String> {
    let by_keeper = matches!(caller, Evidence::Certificate(_, peer) if peer.role == Role::Keeper);
    match (access.credentials.identity.role, purpose) {
        (_, Purpose::Peer | Purpose::Work | Purpose::Ops) if !by_keeper => {
            Err("only a keeper may open this kind of link".into())
        }
        (Role::Keeper, Purpose::Client | Purpose::Peer) => Ok(()),
        (Role::Worker, Purpose::Work) | (_, Purpose::Ops) => Ok(()),
        _ => Err(format!("this node does not serve {purpose:?}")),
    }
}
