//! The HTTP port: its threads and its TLS. `twinrun_http` answers the requests.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use twinrun_client::Client;
use twinrun_http::{Api, Budgets, Caller, Host};
use twinrun_net::{Node, accept_tcp};

use crate::Args;
use crate::lane::Lanes;

pub(crate) const THREAD_NAME: &str = "http";
/// Any more are closed at once. [`Budgets`] keeps most of these for callers with a token.
const CONNECTIONS: usize = 32_768;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// The kernel ends a connection whose caller has taken none of its answer for this long.
const WRITE_TIME: Duration = Duration::from_secs(30);
/// The kernel would otherwise take megabytes of an unread answer, which no budget would count.
const UNSENT_BYTES: u32 = 64 << 10;

pub(crate) struct Server {
    accepting: AbortHandle,
    /// Each open connection holds a receiver.
    closing: watch::Sender<bool>,
}

struct Accepted {
    socket: std::net::TcpStream,
    caller: Caller,
    closing: watch::Receiver<bool>,
}

impl Server {
    pub fn start(
        args: &Args,
        listener: TcpListener,
        node: &Node,
        lanes: &Lanes,
    ) -> io::Result<Self> {
        let start_thread = |number| {
            let (hand_over, accepted) = mpsc::unbounded_channel();
            // Made at the first connection, as its links cost every keeper something.
            let api = Arc::new(OnceLock::new());
            let mut runtime = Builder::new_current_thread();
            twinrun_http::take_turns(&mut runtime, api.clone());
            let runtime = runtime.enable_all().build()?;
            let serve = serve_all(accepted, api, node.clone(), lanes.clone(), args.serves_https());
            let thread = std::thread::Builder::new().name(format!("{THREAD_NAME}-{number}"));
            thread.spawn(move || runtime.block_on(serve)).map(|_| hand_over)
        };
        let count = args.http_threads;
        let threads = (0..count.get()).map(start_thread).collect::<io::Result<_>>()?;
        let closing = watch::Sender::new(false);
        let accepting = tokio::spawn(deal(listener, threads, closing.clone())).abort_handle();
        Ok(Self { accepting, closing })
    }

    /// Closes the port, and returns when every open request has been answered.
    pub async fn drain(self) {
        self.accepting.abort();
        self.closing.send_replace(true);
        self.closing.closed().await;
    }
}

async fn deal(
    listener: TcpListener,
    threads: Vec<mpsc::UnboundedSender<Accepted>>,
    closing: watch::Sender<bool>,
) {
    let budgets = Budgets::default();
    for thread in threads.iter().cycle() {
        let (socket, _) = accept_tcp(&listener).await;
        let caller = budgets.admit().await;
        if closing.receiver_count() < CONNECTIONS
            && let Ok(socket) = socket.into_std()
        {
            let _ = thread.send(Accepted { socket, caller, closing: closing.subscribe() });
        }
    }
}

async fn serve_all(
    mut accepted: mpsc::UnboundedReceiver<Accepted>,
    api: Arc<OnceLock<Api>>,
    node: Node,
    lanes: Lanes,
    is_https: bool,
) {
    while let Some(Accepted { socket, caller, closing }) = accepted.recv().await {
        let api = api.get_or_init(|| make_api(&node, &lanes)).clone();
        let tls = is_https.then(|| node.clone());
        caller.spawn(|caller| async move {
            if let Err(error) = serve(&api, socket, &caller, closing, tls).await {
                tracing::debug!(%error, "refused an HTTP connection");
            }
        });
    }
    // The port is closed, but the open connections still need this thread.
    std::future::pending().await
}

fn make_api(node: &Node, lanes: &Lanes) -> Api {
    let client = Client::from_view(lanes.view(), node.dialer());
    let (tokens, lanes) = (node.clone(), lanes.clone());
    let host = Host {
        keeper: node.id(),
        allows_faults: node.allows_faults(),
        scope_of: Box::new(move |token| tokens.scope_of(token)),
        is_ready: Box::new(move || lanes.are_ready()),
    };
    Api::new(client, host)
}

/// `tls` is the node whose certificate to show, if the port serves HTTPS.
async fn serve(
    api: &Api,
    socket: std::net::TcpStream,
    caller: &Caller,
    mut closing: watch::Receiver<bool>,
    tls: Option<Node>,
) -> io::Result<()> {
    let socket = TcpStream::from_std(socket)?;
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_TIME))?;
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    let closing = async { drop(closing.wait_for(|is_closing| *is_closing).await) };
    match tls {
        None => api.serve_until(socket, caller, closing).await,
        Some(node) => {
            let handshake = node.https().accept(socket);
            api.serve_until(timeout(HANDSHAKE_TIME, handshake).await??, caller, closing).await;
        }
    }
    Ok(())
}
