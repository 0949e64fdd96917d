//! The HTTP port: its threads and its TLS. `twinrun_http` answers the requests.

use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use twinrun_client::Client;
use twinrun_http::{Api, Budgets, Caller, Host, IDLE_TIME, Vitals};
use twinrun_net::{Node, accept_tcp};

use crate::Args;
use crate::certificates::{self, FirstExpiry};
use crate::lane::Lanes;

pub(crate) const THREAD_NAME: &str = "http";
/// Any more are closed at once. [`Budgets`] keeps half of these for callers with a token.
const CONNECTIONS: usize = 32_768;
/// More threads would each have smaller batches, and a link of their own to every keeper.
const CORES_PER_THREAD: usize = 8;
/// One thread cannot serve a keeper's third of 120,000 requests a second.
const THREADS_MIN: usize = 2;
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

/// The parts of the process that the API is made from.
#[derive(Clone)]
struct Keeper {
    node: Node,
    lanes: Lanes,
    workers: FirstExpiry,
}

impl Keeper {
    fn vitals(&self) -> Vitals {
        Vitals {
            certificate_expires: self.node.identity().expires,
            https_expires: self.node.https_expires(),
            worker_expires: self.workers.borrow().clone(),
            rejected_files: self.node.rejected_files(),
            vain_reads: twinrun_storage::vain_reads(),
            last_disk_damage: twinrun_storage::last_damage(),
        }
    }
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
        _ = node.http_answers().set(twinrun_http::invocation_answers);
        let workers = certificates::follow_workers(node.clone(), lanes.watch_view());
        let keeper = Keeper { node: node.clone(), lanes: lanes.clone(), workers };
        let start_thread = |number| {
            let (hand_over, accepted) = mpsc::unbounded_channel();
            // Made at the first connection, as its links cost every keeper something.
            let api = Arc::new(OnceLock::new());
            let mut runtime = Builder::new_current_thread();
            twinrun_http::take_turns(&mut runtime, api.clone());
            let runtime = runtime.enable_all().build()?;
            let serve = serve_all(accepted, api, keeper.clone(), args.serves_https());
            let thread = std::thread::Builder::new().name(format!("{THREAD_NAME}-{number}"));
            thread.spawn(move || runtime.block_on(serve)).map(|_| hand_over)
        };
        let count = twinrun_net::cores().div_ceil(CORES_PER_THREAD).max(THREADS_MIN);
        let threads = (0..count).map(start_thread).collect::<io::Result<_>>()?;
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
    keeper: Keeper,
    is_https: bool,
) {
    while let Some(Accepted { socket, caller, closing }) = accepted.recv().await {
        let api = api.get_or_init(|| make_api(&keeper)).clone();
        let tls = is_https.then(|| keeper.node.clone());
        caller.spawn(|caller| async move {
            if let Err(error) = serve(&api, socket, &caller, closing, tls).await {
                tracing::debug!(%error, "refused an HTTP connection");
            }
        });
    }
    // The port is closed, but the open connections still need this thread.
    std::future::pending().await
}

fn make_api(keeper: &Keeper) -> Api {
    let Keeper { node, lanes, .. } = keeper;
    let client = Client::from_view(lanes.view(), node.dialer());
    let (follower, mut views) = (client.clone(), lanes.watch_view());
    tokio::spawn(async move {
        loop {
            let view = views.borrow_and_update().clone();
            follower.adopt_view(&view);
            let Ok(()) = views.changed().await else { return };
        }
    });
    let (tokens, lanes, keeper) = (node.clone(), lanes.clone(), keeper.clone());
    let host = Host {
        keeper: node.id(),
        allows_faults: node.allows_faults(),
        scope_of: Box::new(move |token| tokens.scope_of(token)),
        is_ready: Box::new(move || lanes.are_ready()),
        vitals: Box::new(move || keeper.vitals()),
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
    let mut closing = pin!(async { drop(closing.wait_for(|is_closing| *is_closing).await) });
    await_bytes(&socket, closing.as_mut()).await?;
    caller.begin_talking().await;
    let Some(node) = tls else {
        api.serve_until(socket, caller, closing).await;
        return Ok(());
    };
    let stream = timeout(HANDSHAKE_TIME, node.https().accept(socket)).await??;
    if let (socket, session) = stream.get_ref()
        && session.wants_read()
    {
        caller.fall_silent();
        await_bytes(socket, closing.as_mut()).await?;
        caller.begin_talking().await;
    }
    api.serve_until(stream, caller, closing).await;
    Ok(())
}

async fn await_bytes(socket: &TcpStream, closing: impl Future<Output = ()>) -> io::Result<()> {
    let mut first = [0];
    tokio::select! {
        biased;
        peeked = timeout(IDLE_TIME, socket.peek(&mut first)) => peeked?.map(drop),
        () = closing => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}
