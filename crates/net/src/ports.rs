//! Listening on TCP ports.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const BACKLOG: u32 = 4096;

pub fn bind(address: SocketAddr) -> anyhow::Result<TcpListener> {
    reserve(address)?.listen(BACKLOG).with_context(|| format!("cannot listen on {address}"))
}

/// Holds a port without listening on it, so that [`bind`] can still take it.
pub(crate) fn reserve(address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        if address.is_ipv6() {
            // `::` takes both families, whatever the system's default is.
            socket2::SockRef::from(&socket).set_only_v6(false)?;
        }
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
