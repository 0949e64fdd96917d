//! An HTTP server whose threads share nothing but the listener.
//!
//! A connection stays on one thread for life, as waking another costs more than a whole request.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use http_body_util::Full;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

use crate::answer::Answer;

/// A payout holds a connection while it waits, so thousands may open at once.
const BACKLOG: u32 = 8192;

pub(crate) trait Service: Send + Sync + 'static {
    fn answer(&self, request: Request<Incoming>) -> impl Future<Output = Answer> + Send;

    /// Serves a caller that speaks HTTP/2. By default it is turned away.
    fn multiplex(
        self: Arc<Self>,
        _: TcpStream,
    ) -> impl Future<Output = Result<(), h2::Error>> + Send {
        async { Ok(()) }
    }
}

/// A running mock. Dropping it closes its port and its connections.
pub struct Server {
    address: SocketAddr,
    stop: watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

impl Server {
    /// `service` is called once for each thread, within that thread's runtime.
    pub(crate) fn start<S: Service>(
        name: &str,
        address: SocketAddr,
        threads: NonZeroUsize,
        service: impl Fn() -> io::Result<S>,
    ) -> io::Result<Self> {
        let mut server = Self { address, stop: watch::Sender::new(false), threads: Vec::new() };
        let mut lanes = Vec::new();
        for number in 0..threads.get() {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let mut stop = server.stop.subscribe();
            let thread = thread::Builder::new().name(format!("{name}-{number}"));
            server.threads.push(thread.spawn(move || {
                let _ = runtime.block_on(stop.wait_for(|stop| *stop));
            })?);
            let _within = handle.enter();
            lanes.push((handle.clone(), Arc::new(service()?)));
        }
        let first = lanes[0].0.clone();
        let _within = first.enter();
        let listener = listen(address).map_err(|error| {
            io::Error::new(error.kind(), format!("{name} cannot listen on {address}: {error}"))
        })?;
        server.address = listener.local_addr()?;
        first.spawn(deal(listener, lanes));
        Ok(server)
    }

    /// With the real port, if port 0 was asked for.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.send_replace(true);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Hands connections to the threads in turn.
async fn deal<S: Service>(listener: TcpListener, lanes: Vec<(Handle, Arc<S>)>) {
    for (runtime, service) in lanes.iter().cycle() {
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => drop(runtime.spawn(converse(stream, service.clone()))),
            // Most likely out of file descriptors. Callers wait in the backlog until some close.
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn converse<S: Service>(stream: std::net::TcpStream, service: Arc<S>) -> io::Result<()> {
    let (stream, mut start) = (TcpStream::from_std(stream)?, [0; 3]);
    // HTTP/2 opens with this method, which no request may have.
    if stream.peek(&mut start).await? == start.len() && start == *b"PRI" {
        return service.multiplex(stream).await.map_err(io::Error::other);
    }
    let answer = service_fn(|request| async {
        service.answer(request).await.into_response().map(|it| it.map(Full::new))
    });
    // A request that has arrived is served even if its caller is gone, as a real bank's would be.
    let mut http = http1::Builder::new();
    http.half_close(true).writev(false).auto_date_header(false);
    http.serve_connection(TokioIo::new(stream), answer).await.map_err(io::Error::other)
}
