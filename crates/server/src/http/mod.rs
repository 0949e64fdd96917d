//! The HTTP port: its threads and its TLS. `twinrun_http` answers the requests.

mod refusal;
mod socket;
mod threads;

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use twinrun_http::{Api, Budgets, Caller, Host, IDLE_TIME, Vitals, serve_until};
use twinrun_net::{Node, SocketUse, accept_tcp};

pub(crate) use self::refusal::refuse_all;
use self::socket::Socket;
pub(crate) use self::threads::THREAD_NAME;
use self::threads::{THREADS_MIN, Threads};
use crate::Args;
use crate::certificates::{self, FirstExpiry};
use crate::lane::Lanes;
use crate::sidecar::own_client;

/// However many requests come, the port leaves most of the cores to the lanes.
const CORES_PER_THREAD: usize = 3;
const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// How long a request's next step may wait, in a stopping keeper's last moments.
const LAST_WAIT: Duration = Duration::from_millis(250);

pub(crate) struct Server {
    accepting: AbortHandle,
    /// Each open connection holds a receiver.
    closing: watch::Sender<bool>,
    port: Arc<Port>,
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
            dropped_spans: twinrun_telemetry::dropped_spans(),
            vain_reads: twinrun_storage::vain_reads(),
            lost_spans: self.node.lost_spans().load(std::sync::atomic::Ordering::Relaxed),
            last_disk_damage: twinrun_storage::last_damage(),
        }
    }
}

/// What all the connections share.
struct Port {
    keeper: Keeper,
    is_https: bool,
    /// One for each thread. It is made at the first request, as its links cost every keeper something.
    apis: Vec<Arc<OnceLock<Api>>>,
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
        let count = twinrun_net::cores().div_ceil(CORES_PER_THREAD).max(THREADS_MIN);
        let apis: Vec<Arc<OnceLock<Api>>> = (0..count).map(|_| Arc::default()).collect();
        let runtimes = apis.iter().map(|api| {
            let mut runtime = crate::threads::runtime_builder();
            twinrun_http::take_turns(&mut runtime, api.clone());
            runtime.build()
        });
        let threads = Threads::start(runtimes, lanes.polling())?;
        let port = Arc::new(Port { keeper, is_https: args.serves_https(), apis });
        let closing = watch::Sender::new(false);
        let accepting =
            tokio::spawn(deal(listener, threads, port.clone(), closing.clone())).abort_handle();
        Ok(Self { accepting, closing, port })
    }

    /// Closes the port, and returns when every open request has been answered.
    pub async fn drain(&self) {
        self.accepting.abort();
        self.closing.send_replace(true);
        self.closing.closed().await;
    }

    /// From `grace` on, no request waits for the cluster any longer. Each gets the answer that the end
    /// of its own wait would give it.
    pub async fn end_waits_after(&self, grace: Duration) -> Infallible {
        sleep(grace).await;
        loop {
            self.port.apis.iter().filter_map(|api| api.get()).for_each(Api::end_waits);
            sleep(LAST_WAIT).await;
        }
    }
}

async fn deal(
    listener: TcpListener,
    threads: Arc<Threads>,
    port: Arc<Port>,
    closing: watch::Sender<bool>,
) {
    let connections = SocketUse::HttpCaller.limit();
    let budgets = Budgets::new(connections);
    for number in 0.. {
        let (socket, _) = accept_tcp(&listener).await;
        let (caller, eviction) = budgets.admit().await;
        if closing.receiver_count() < connections
            && let Ok(socket) = socket.into_std()
        {
            let (port, closing) = (port.clone(), closing.subscribe());
            let connection = eviction.ends(async move {
                if let Err(error) = port.serve(socket, &caller, closing).await {
                    tracing::debug!(%error, "refused an HTTP connection");
                }
            });
            threads.clone().serve(number, Box::pin(connection));
        }
    }
}

fn make_api(keeper: &Keeper) -> Api {
    let Keeper { node, lanes, .. } = keeper;
    let client = own_client(node, lanes);
    let (tokens, lanes, keeper) = (node.clone(), lanes.clone(), keeper.clone());
    let host = Host {
        keeper: node.id(),
        allows_faults: node.allows_faults(),
        disk_caveat: node.disk_caveat().get().copied(),
        rights_of: Box::new(move |token| tokens.rights_of(token)),
        passes: Box::new(move |check| lanes.pass(check)),
        vitals: Box::new(move || keeper.vitals()),
    };
    Api::new(client, host)
}

impl Port {
    async fn serve(
        &self,
        accepted: std::net::TcpStream,
        caller: &Caller,
        mut closing: watch::Receiver<bool>,
    ) -> io::Result<()> {
        let socket = Socket::new(accepted)?;
        let api = || self.apis[threads::current()].get_or_init(|| make_api(&self.keeper));
        let mut closing = pin!(async { drop(closing.wait_for(|is_closing| *is_closing).await) });
        await_bytes(&socket, closing.as_mut()).await?;
        caller.begin_talking().await;
        if !self.is_https {
            serve_until(api, socket, caller, closing).await;
            return Ok(());
        }
        let stream = timeout(HANDSHAKE_TIME, self.keeper.node.https().accept(socket)).await??;
        if let (socket, session) = stream.get_ref()
            && session.wants_read()
        {
            caller.fall_silent();
            await_bytes(socket, closing.as_mut()).await?;
            caller.begin_talking().await;
        }
        serve_until(api, stream, caller, closing).await;
        Ok(())
    }
}

async fn await_bytes(socket: &Socket, closing: impl Future<Output = ()>) -> io::Result<()> {
    tokio::select! {
        biased;
        readable = timeout(IDLE_TIME, socket.readable()) => readable?,
        () = closing => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}
