//! One HTTP/1.1 connection, which makes progress only while its holder polls it.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use twinrun_handler::http::HttpResponse;
use twinrun_proto::limits;

use super::message::{self, Outgoing};
use crate::service::Failure;

const HEAD_BYTES: usize = 64 << 10;

pub struct Endpoint {
    pub host: String,
    pub port: u16,
    pub tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

pub struct Connection {
    sender: SendRequest<Full<Bytes>>,
    socket: Socket,
}

pub enum Exchange {
    Answered(HttpResponse),
    /// The connection turned out to be closed before any of this request was written.
    Closed(Outgoing),
}

/// hyper's reading and writing, or `None` once that has ended.
struct Socket(Option<BoxFuture<'static, hyper::Result<()>>>);

impl Connection {
    pub async fn open(endpoint: &Endpoint) -> io::Result<Self> {
        let stream = TcpStream::connect((&*endpoint.host, endpoint.port)).await?;
        stream.set_nodelay(true)?;
        // After an ordinary close the kernel keeps trying to deliver what it holds, for minutes.
        // A request that was reported as fenced must not arrive then.
        stream.set_zero_linger()?;
        match &endpoint.tls {
            None => Self::over(stream).await,
            Some((config, name)) => {
                let connector = TlsConnector::from(config.clone());
                Self::over(connector.connect(name.clone(), stream).await?).await
            }
        }
    }

    async fn over(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> io::Result<Self> {
        let mut http = http1::Builder::new();
        // Copying a small request beside its head is cheaper than a vectored write.
        let handshake = http.max_buf_size(HEAD_BYTES).writev(false).handshake(TokioIo::new(stream));
        let (sender, socket) = handshake.await.map_err(io::Error::other)?;
        Ok(Self { sender, socket: Socket(Some(Box::pin(socket))) })
    }

    pub fn is_open(&self) -> bool {
        self.socket.0.is_some()
    }

    pub async fn exchange(&mut self, request: Outgoing) -> Result<Exchange, Failure> {
        let Self { sender, socket } = self;
        let exchange = async {
            // The socket is polled before this, and so has seen any close that came while it idled.
            if sender.ready().await.is_err() {
                return Ok(Exchange::Closed(request));
            }
            let (head, body) = match sender.try_send_request(request).await {
                Ok(response) => response.into_parts(),
                Err(mut error) => {
                    let unwritten = error.take_message().map(Exchange::Closed);
                    return unwritten.ok_or_else(|| broken(error.into_error().into()));
                }
            };
            let body = Limited::new(body, limits::BODY_BYTES).collect().await.map_err(broken)?;
            Ok(Exchange::Answered(message::answer(&head, body.to_bytes())))
        };
        socket.drive(exchange).await
    }
}

impl Socket {
    async fn drive<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            // Dropping it fails whatever still waits on it, so its own error is not needed.
            self.0.take_if(|socket| socket.as_mut().poll(context).is_ready());
            work.as_mut().poll(context)
        })
        .await
    }
}

fn broken(error: Box<dyn std::error::Error + Send + Sync>) -> Failure {
    if error.is::<LengthLimitError>() {
        return Failure::too_large();
    }
    Failure::Unknown(format!("{:#}", anyhow::Error::from_boxed(error)))
}
