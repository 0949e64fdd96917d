//! The HTTP port of a keeper that has not been admitted.

use std::convert::Infallible;

use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use twinrun_http::refuse;
use twinrun_net::{Node, SocketUse, accept_tcp};

use super::HANDSHAKE_TIME;
use crate::Args;

/// Any more are closed at once.
const CONNECTIONS: usize = 1024;

/// Answers every request with 503 and the current reason.
pub(crate) async fn refuse_all(
    args: &Args,
    port: TcpListener,
    node: &Node,
    reason: impl Fn() -> String,
) -> Infallible {
    let mut open = JoinSet::new();
    loop {
        let (socket, _) = accept_tcp(&port).await;
        while open.try_join_next().is_some() {}
        let (tls, reason) = (args.serves_https().then(|| node.https()), reason());
        if open.len() < CONNECTIONS.min(SocketUse::HttpCaller.limit()) {
            open.spawn(timeout(HANDSHAKE_TIME, async move {
                match tls {
                    Some(tls) => refuse(tls.accept(socket).await?, &reason).await,
                    None => refuse(socket, &reason).await,
                }
                std::io::Result::Ok(())
            }));
        }
    }
}
