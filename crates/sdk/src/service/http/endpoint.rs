//! Where a service is, and how a socket is opened to it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use twinrun_net::resolver::{connect_to_any, resolve};
use twinrun_net::{ServiceSockets, SocketPermit};
use twinrun_proto::effect::TRANSMIT_TIME;

use super::tls::Tls;

pub const CONNECT_TIME: Duration = Duration::from_secs(5);
/// A connection that waits long for an answer is probed, so that no firewall forgets it.
pub const KEEPALIVE: Duration = Duration::from_secs(60);
/// An older connection is replaced however busy it is. A service that fails over by DNS may keep its
/// old address's connections open, and only a new one looks the name up again.
pub const LIFETIME: Duration = Duration::from_secs(30);

pub struct Endpoint {
    pub host: String,
    pub port: u16,
    pub tls: Option<Arc<Tls>>,
    pub sockets: ServiceSockets,
}

impl Endpoint {
    /// Tries the host's addresses in turn, until `handshake` succeeds with one.
    pub async fn connect<T, F: Future<Output = io::Result<T>>>(
        &self,
        patience: Duration,
        handshake: impl Fn(TcpStream) -> F,
    ) -> io::Result<(T, SocketPermit)> {
        let deadline = Instant::now() + patience;
        let permit = self.sockets.permit().ok_or_else(|| {
            io::Error::other("it has all the sockets that the limit on open files allows")
        })?;
        let addresses = timeout_at(deadline, resolve(&self.host, self.port)).await;
        let addresses =
            addresses.map_err(|_| io::Error::other("no name server has answered yet"))??;
        let handshake = &handshake;
        let open = |address| async move {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            // The kernel would otherwise go on trying to deliver a request for minutes, after a close or
            // while this process is frozen. By then its effect may be settled as not performed.
            stream.set_zero_linger()?;
            SockRef::from(&stream).set_tcp_user_timeout(Some(TRANSMIT_TIME))?;
            SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
            handshake(stream).await
        };
        Ok((connect_to_any(&addresses, deadline, open).await?, permit))
    }
}
