//! One HTTP/1.1 connection, which makes progress only while its holder polls it.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout, timeout_at};
use twinrun_handler::http::HttpResponse;
use twinrun_proto::effect::TRANSMIT_TIME;

use super::answer::Reader;
use super::request::Outgoing;
use super::tls::{Tls, is_certificate_alert};
use crate::service::{Call, Failure};

/// The most that one read takes.
const READ_BYTES: usize = 16 << 10;
/// A connection that waits long for an answer is probed, so that no firewall forgets it.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub struct Endpoint {
    pub host: String,
    pub port: u16,
    pub tls: Option<Tls>,
}

pub struct Connection(Box<dyn Stream>);

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

impl Connection {
    pub async fn open(endpoint: &Endpoint, patience: Duration) -> io::Result<Self> {
        let deadline = Instant::now() + patience;
        let addresses =
            timeout_at(deadline, lookup_host((&*endpoint.host, endpoint.port))).await??;
        Self::open_any(endpoint, &addresses.collect::<Vec<_>>(), deadline).await
    }

    /// Each address gets its share of the time that is left, so that a silent one hides no other.
    async fn open_any(
        endpoint: &Endpoint,
        addresses: &[SocketAddr],
        deadline: Instant,
    ) -> io::Result<Self> {
        let mut failure = io::Error::other("its name has no address");
        for (tried, address) in addresses.iter().enumerate() {
            let share = deadline.duration_since(Instant::now()) / (addresses.len() - tried) as u32;
            match timeout(share, Self::open_at(endpoint, *address)).await {
                Ok(Ok(connection)) => return Ok(connection),
                Ok(Err(error)) => failure = error,
                Err(elapsed) => failure = elapsed.into(),
            }
        }
        Err(failure)
    }

    async fn open_at(endpoint: &Endpoint, address: SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // The kernel would otherwise go on trying to deliver a request for minutes, after a close or
        // while this process is frozen. By then its effect may be settled as not performed.
        stream.set_zero_linger()?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(TRANSMIT_TIME))?;
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        Ok(Self(match &endpoint.tls {
            None => Box::new(stream),
            Some(tls) => Box::new(tls.connect(stream).await?),
        }))
    }

    /// A connection with no request on it has nothing to read, unless the server has given it up.
    pub fn is_open(&mut self) -> bool {
        unconstrained(self.0.read(&mut [0])).now_or_never().is_none()
    }

    /// Gives the answer, and this connection if it can carry another request.
    ///
    /// It reads while it writes, because a server may refuse a large request before it has read it all.
    pub async fn exchange(
        mut self,
        request: Outgoing,
        call: &Call,
    ) -> Result<(HttpResponse, Option<Self>), Failure> {
        call.check_claim()?;
        let (mut reader, mut unsent) = (Reader::new(request.is_head), &request.bytes[..]);
        let mut is_sent = false;
        poll_fn(|context| {
            let sending =
                if is_sent { Poll::Pending } else { self.send(context, &mut unsent, call) };
            is_sent |= matches!(sending, Poll::Ready(Ok(())));
            match (self.receive(context, &mut reader), sending) {
                (Poll::Pending, Poll::Ready(Err(error))) => Poll::Ready(Err(broken(error))),
                (received, _) => received,
            }
        })
        .await?;
        let reusable = (is_sent && reader.is_reusable()).then_some(self);
        Ok((reader.into_answer(), reusable))
    }

    /// A process can freeze at any point between taking a claim and the last byte of its request, so the
    /// check that counts is the one just before each write. Reading goes on, for a late answer's sake.
    fn send(
        &mut self,
        context: &mut Context,
        unsent: &mut &[u8],
        call: &Call,
    ) -> Poll<io::Result<()>> {
        loop {
            if call.check_claim().is_err() {
                return Poll::Ready(Err(io::Error::other(
                    "the claim expired while it was being sent",
                )));
            }
            if !unsent.is_empty() {
                match ready!(Pin::new(&mut self.0).poll_write(context, unsent))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => *unsent = &unsent[written..],
                }
            }
            if unsent.is_empty() {
                return Pin::new(&mut self.0).poll_flush(context);
            }
        }
    }

    fn receive(&mut self, context: &mut Context, reader: &mut Reader) -> Poll<Result<(), Failure>> {
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        loop {
            let mut arrived = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.0).poll_read(context, &mut arrived)).map_err(broken)?;
            if reader.push(arrived.filled())? {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

fn broken(error: io::Error) -> Failure {
    match is_certificate_alert(&error) {
        true => Failure::Unsent(error.to_string()),
        false => Failure::Unknown(format!("the connection broke: {error}")),
    }
}

#[tokio::test]
async fn writes_stop_when_the_claim_expires_and_reads_go_on() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use tokio::io::AsyncWriteExt;

    use crate::service::ClaimCheck;

    for (request, is_answered) in [("PO", true), ("POST", false)] {
        let ((stream, mut server), has_expired) =
            (tokio::io::duplex(2), Arc::new(AtomicBool::new(false)));
        let expiry = has_expired.clone();
        let claim = Some(ClaimCheck(Arc::new(move || expiry.load(SeqCst))));
        let (call, mut received) = (Call { claim, ..Call::lookup() }, Vec::new());
        let request = Outgoing { bytes: request.into(), is_head: false };
        let mut exchange = Box::pin(Connection(Box::new(stream)).exchange(request, &call));
        assert!((&mut exchange).now_or_never().is_none());
        has_expired.store(true, SeqCst);
        let (answer, _) = tokio::join!(async { exchange.await.map(drop) }, async {
            received.push(server.read_u8().await.unwrap());
            let _ = server.write_all(b"HTTP/1.0 204\r\n\r\n").await;
            server.read_to_end(&mut received).await
        });
        assert_eq!((answer.is_ok(), &received[..]), (is_answered, &b"PO"[..]), "{answer:?}");
        assert!(!matches!(answer, Err(Failure::Unsent(_))));
    }
}

#[tokio::test]
async fn a_silent_address_leaves_time_for_the_next() {
    // Once a listener's backlog is full, the kernel drops further attempts without an answer.
    let silent = tokio::net::TcpSocket::new_v4().unwrap();
    silent.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let silent = silent.listen(0).unwrap();
    let _backlog = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
    let sound = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();

    let endpoint = Endpoint { host: "bank".into(), port: 0, tls: None };
    let addresses = [silent.local_addr().unwrap(), sound.local_addr().unwrap()];
    let deadline = Instant::now() + Duration::from_secs(2);
    Connection::open_any(&endpoint, &addresses, deadline).await.unwrap();
    timeout(KEEPALIVE, sound.accept()).await.unwrap().unwrap();
}
