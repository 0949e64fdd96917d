//! The threads that run handlers, as the main thread sees them.

use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::mpsc;
use twinrun_net::Connection;
use twinrun_proto::Seal;
use twinrun_proto::incident::Harm;

use super::runner::{self, Order, Setting};
use super::threads::spawn_thread;
use super::watchdog::Pulse;

pub struct Runners {
    setting: Arc<Setting>,
    hang_limit: Duration,
    threads: Vec<Thread>,
}

struct Thread {
    orders: mpsc::UnboundedSender<Order>,
    pulse: Arc<Pulse>,
    idle: Arc<AtomicBool>,
    /// A second handle on each link's socket, by which to close it if the thread hangs.
    sockets: Vec<Weak<TcpStream>>,
}

impl Runners {
    pub fn start(setting: Setting, count: u16, hang_limit: Duration) -> anyhow::Result<Self> {
        let setting = Arc::new(setting);
        let threads = (0..count).map(|_| Thread::start(&setting, hang_limit));
        Ok(Self { threads: threads.collect::<Result<_, _>>()?, setting, hang_limit })
    }

    /// Gives the link to the thread that has fewest.
    pub fn serve(&mut self, connection: Connection) {
        let socket = match connection.socket() {
            Ok(socket) => Arc::new(socket),
            Err(error) => return tracing::warn!(%error, "cannot serve a keeper's link"),
        };
        let thread = self.threads.iter_mut().min_by_key(|thread| thread.links());
        let thread = thread.expect("there is at least one thread");
        thread.sockets.retain(|socket| socket.strong_count() > 0);
        thread.sockets.push(Arc::downgrade(&socket));
        let _ = thread.orders.send(Order::Serve(connection, socket));
    }

    /// Also replaces any thread that hangs, so that its keepers dial again and can ask after their
    /// claims.
    pub fn drain(&mut self) -> anyhow::Result<()> {
        for thread in self.threads.iter_mut().filter(|thread| thread.pulse.is_hung()) {
            for socket in thread.sockets.iter().filter_map(Weak::upgrade) {
                let _ = socket.shutdown(Shutdown::Both);
            }
            *thread = Thread::start(&self.setting, self.hang_limit)?;
        }
        self.name_culprit(self.setting.watchdog.culprit());
        self.threads.iter().for_each(|thread| drop(thread.orders.send(Order::Drain)));
        Ok(())
    }

    /// Has pongs say that this request stopped one of the worker's threads.
    pub fn name_culprit(&self, culprit: Option<(Seal, Harm)>) {
        if let Some((request, harm)) = culprit {
            self.threads.iter().for_each(|it| drop(it.orders.send(Order::Name(request, harm))));
        }
    }

    pub fn has_links(&self) -> bool {
        self.threads.iter().any(|thread| thread.links() > 0)
    }

    pub fn are_idle(&self) -> bool {
        self.threads.iter().all(|thread| thread.idle.load(Ordering::Relaxed))
    }
}

impl Thread {
    fn start(setting: &Arc<Setting>, hang_limit: Duration) -> anyhow::Result<Self> {
        let (orders, inbox) = mpsc::unbounded_channel();
        let (pulse, idle) = (setting.watchdog.watch(hang_limit), Arc::new(AtomicBool::new(true)));
        let thread = Self { orders, pulse: pulse.clone(), idle: idle.clone(), sockets: Vec::new() };
        let setting = setting.clone();
        spawn_thread("links", move || runner::run(setting, pulse, idle, inbox))?;
        Ok(thread)
    }

    fn links(&self) -> usize {
        self.sockets.iter().filter(|socket| socket.strong_count() > 0).count()
    }
}
