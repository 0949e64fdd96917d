//! One HTTP/1.1 connection, which makes progress only while its holder polls it.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;
use twinrun_handler::http::{HEAD_BYTES, HttpResponse};
use twinrun_net::SocketPermit;
use twinrun_proto::limits;

#[cfg(test)]
use super::endpoint::KEEPALIVE;
use super::endpoint::{Endpoint, LIFETIME};
use super::fenced::{Fence, Fenced};
use super::first_byte::Begun;
use super::message::{self, Outgoing};
use super::tls::{self, Tls};
use crate::service::{Call, Failure};

/// Hyper reserves room for this many headers in each answer. Its default is 100.
const HEADERS: usize = 1024;

pub struct Connection {
    sender: SendRequest<Full<Bytes>>,
    socket: Socket,
    fence: Fence,
    opened: Instant,
    /// Whether its latest answer said that the server also speaks HTTP/2 without TLS.
    pub offers_http2: bool,
    _permit: Option<SocketPermit>,
}

pub enum Exchange {
    Answered(HttpResponse),
    /// The connection turned out to be closed before any of this request was written.
    Closed,
    /// It ended with no answer begun, after some of the request may have been written.
    Broken(Failure),
}

/// hyper's reading and writing, or `None` once that has ended.
struct Socket(Option<BoxFuture<'static, hyper::Result<()>>>);

impl Connection {
    /// `effect` is the request that it will carry first, if that is an effect.
    pub async fn open(
        endpoint: &Endpoint,
        patience: Duration,
        effect: Option<&Outgoing>,
    ) -> io::Result<Self> {
        let first_byte = effect.and_then(|request| request.method().as_str().bytes().next());
        let start = |stream| async move {
            match (endpoint.tls.as_deref(), first_byte) {
                (None, Some(byte)) => Self::over(Begun::with(byte, stream).await?, None).await,
                (tls, _) => Self::over(stream, tls).await,
            }
        };
        let (opened, permit) = endpoint.connect(patience, start).await?;
        Ok(Self { _permit: Some(permit), ..opened })
    }

    /// The fence goes below TLS, which keeps what the socket has not taken and writes it at a later flush.
    async fn over(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        tls: Option<&Tls>,
    ) -> io::Result<Self> {
        let fence = Fence::default();
        let stream = Fenced { stream, fence: fence.clone() };
        match tls {
            None => Self::start(stream, fence).await,
            Some(tls) => Self::start(tls.connect(stream).await?, fence).await,
        }
    }

    async fn start(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        fence: Fence,
    ) -> io::Result<Self> {
        let mut http = http1::Builder::new();
        // An answer that cannot be read leaves an effect unknown. RFC 9112, section 5.2, has a client unfold headers.
        http.max_headers(HEADERS).allow_obsolete_multiline_headers_in_responses(true);
        // Copying a small request beside its head is cheaper than a vectored write.
        let handshake = http.max_buf_size(HEAD_BYTES).writev(false).handshake(TokioIo::new(stream));
        let (sender, socket) = handshake.await.map_err(io::Error::other)?;
        Ok(Self {
            sender,
            socket: Socket(Some(Box::pin(socket))),
            fence,
            opened: Instant::now(),
            offers_http2: false,
            _permit: None,
        })
    }

    pub fn can_be_reused(&self) -> bool {
        self.socket.0.is_some() && self.opened.elapsed() < LIFETIME
    }

    pub async fn exchange(&mut self, request: Outgoing, call: &Call) -> Result<Exchange, Failure> {
        let Self { sender, socket, fence, offers_http2, .. } = self;
        fence.lock().clone_from(&call.claim);
        let exchange = async {
            // The socket is polled before this, and so has seen any close that came while it idled.
            if sender.ready().await.is_err() {
                return Ok(Exchange::Closed);
            }
            call.check_claim()?;
            let (head, body) = match sender.try_send_request(request.map(Full::new)).await {
                Ok(response) => response.into_parts(),
                Err(mut error) => {
                    return match error.take_message() {
                        Some(_unwritten) => Ok(Exchange::Closed),
                        None => unanswered(error.into_error()),
                    };
                }
            };
            *offers_http2 = message::offers_http2(&head);
            let body = Limited::new(body, limits::BODY_BYTES).collect().await;
            let body = body.map_err(|error| {
                message::incomplete(&head, Some(error).filter(|it| !it.is::<LengthLimitError>()))
            })?;
            let trailers = body.trailers().cloned();
            Ok(Exchange::Answered(message::answer(&head, body.to_bytes(), trailers.as_ref())))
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

/// Some of the request may be written, so no error proves it unsent. That holds for a TLS alert too: a
/// server may act on a request, and only then find that the certificate has expired or is revoked.
fn unanswered(error: hyper::Error) -> Result<Exchange, Failure> {
    if error.is_parse() {
        return Err(Failure::unreadable(error));
    }
    if tls::is_failed_renegotiation(&error) {
        return Err(Failure::unreadable(
            "the server wanted to renegotiate TLS, which is not supported: \
             have it ask for a client certificate in its first handshake",
        ));
    }
    Ok(Exchange::Broken(message::broken(error.into())))
}

#[tokio::test]
async fn a_certificate_alert_proves_nothing_once_the_request_is_written() {
    use std::pin::Pin;
    use std::task::{Context, Poll, ready};

    use rustls::AlertDescription::{self, CertificateRevoked, HandshakeFailure};
    use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadBuf};

    /// Reads the server's close as an alert.
    struct Alerting<R>(R, AlertDescription);

    impl<R: AsyncRead + Unpin> AsyncRead for Alerting<R> {
        fn poll_read(
            mut self: Pin<&mut Self>,
            cx: &mut Context,
            buf: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            ready!(Pin::new(&mut self.0).poll_read(cx, buf))?;
            let alert = rustls::Error::AlertReceived(self.1);
            Poll::Ready(if buf.filled().is_empty() { Err(io::Error::other(alert)) } else { Ok(()) })
        }
    }

    for (answers, alert, cause) in [
        (0, CertificateRevoked, "Revoked"),
        (1, CertificateRevoked, "Revoked"),
        (0, HandshakeFailure, "renegotiate"),
    ] {
        let (client, mut server) = tokio::io::duplex(4096);
        tokio::spawn(async move {
            for nth in 0..=answers {
                assert!(server.read(&mut [0; 4096]).await.unwrap() > 0);
                if nth < answers {
                    server.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
                }
            }
        });
        let (reader, writer) = tokio::io::split(client);
        let mut connection =
            Connection::over(tokio::io::join(Alerting(reader, alert), writer), None).await.unwrap();
        let call =
            Call::effect("0".repeat(36).parse().unwrap(), std::time::Instant::now() + KEEPALIVE);
        for _ in 0..answers {
            let exchange = connection.exchange(Outgoing::default(), &call).await;
            assert!(matches!(exchange, Ok(Exchange::Answered(_))));
        }
        let (Ok(Exchange::Broken(failure)) | Err(failure)) =
            connection.exchange(Outgoing::default(), &call).await
        else {
            panic!("it was answered, or taken for unsent");
        };
        assert!(matches!(&failure, Failure::Unknown(why) if why.contains(cause)), "{failure:?}");
    }
}

#[tokio::test]
async fn a_cut_or_oversize_answer_keeps_its_status_and_its_pause() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use twinrun_proto::effect::{Fate, Setback};

    let (cut, whole) = (5, limits::BODY_BYTES + 1);
    let busy = |seconds| Setback::Busy(Duration::from_secs(seconds));
    for (head, sent, expected) in [
        ("429 Slow\r\nretry-after: 7", cut, busy(7)),
        ("503 Down\r\nretry-after: 7", whole, busy(7)),
        ("503 Down", cut, busy(0)),
        ("500 Oops", whole, Setback::Transient),
        ("202 Accepted", cut, Setback::Accepted),
        ("200 OK", cut, Setback::Transient),
        ("200 OK", whole, Setback::Unreadable),
    ] {
        let (client, mut server) = tokio::io::duplex(2 * whole);
        let answer =
            format!("HTTP/1.1 {head}\r\ncontent-length: {whole}\r\n\r\n{}", "x".repeat(sent));
        tokio::spawn(async move {
            assert!(server.read(&mut [0; 4096]).await.unwrap() > 0);
            server.write_all(answer.as_bytes()).await.unwrap();
        });
        let mut connection = Connection::over(client, None).await.unwrap();
        let failure =
            connection.exchange(Outgoing::default(), &Call::lookup()).await.err().unwrap();
        let Fate::Unanswered { why, setback } = failure.into_fate() else { panic!("it was sent") };
        assert_eq!(setback, expected, "{why}");
        assert!(why.contains(&head[..3]), "{why}");
    }
}

#[tokio::test(start_paused = true)]
#[allow(deprecated, reason = "ring is the provider that the service uses")]
async fn what_tls_has_buffered_does_not_leave_once_the_claim_has_expired() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use tokio::io::AsyncReadExt;
    use tokio::time::timeout;

    const BODY_BYTES: usize = 20_000;

    let identity = rcgen::generate_simple_self_signed(["bank".to_owned()]).unwrap();
    let chain = vec![identity.cert.der().clone()];
    let tls = Tls::new("bank".try_into().unwrap(), chain.clone()).unwrap();
    let config = rustls::ServerConfig::builder().with_no_client_auth();
    let config = config.with_single_cert(chain, identity.signing_key.into()).unwrap();
    let (client, server) = tokio::io::duplex(4096);
    let accepting = tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(server);
    let (connection, server) = tokio::join!(Connection::over(client, Some(&tls)), accepting);
    let (mut connection, mut server) = (connection.unwrap(), server.unwrap());

    let has_expired = Arc::new(AtomicBool::new(false));
    let expiry = has_expired.clone();
    let claim = Some(crate::service::ClaimCheck(Arc::new(move || expiry.load(Relaxed))));
    let call = Call { claim, ..Call::lookup() };
    let request = Outgoing::new(vec![b'x'; BODY_BYTES].into());
    // The clock is paused, so each wait ends once nothing else can happen.
    let mut sending = pin!(connection.exchange(request, &call));
    assert!(timeout(KEEPALIVE, &mut sending).await.is_err());
    has_expired.store(true, Relaxed);
    let mut received = Vec::new();
    _ = timeout(KEEPALIVE, async { tokio::join!(sending, server.read_to_end(&mut received)) })
        .await;
    assert!(received.len() < BODY_BYTES, "the service has the whole request");
}
