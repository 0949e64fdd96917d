//! A worker's life: start, serve, drain, and then exit or restart.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, interval_at, sleep};
use twinrun_handler::App;
use twinrun_handler::engine::Identity;
use twinrun_net::{Listener, Node, shutdown_signal};
use twinrun_proto::effect::SLOWEST_INQUIRY;
use twinrun_proto::outcome::Member;
use twinrun_proto::view::Role;

use super::args::{MOST_THREADS, WorkerArgs};
use super::bequest::FilesOf;
use super::effects::Effects;
use super::fence_file::FenceFile;
use super::health::Health;
use super::join::{await_another_history, join};
use super::program::Program;
use super::runner::Runner;
use super::sample::{TakeoverCheck, install_reader};
use super::serving::Setting;
use super::threads::runtime;
use super::watchdog::{Alarm, Watchdog};
use super::{backtraces, crashes, halt, last_resort};
use crate::service::Services;

/// A worker that no keeper has dialled joins again this often, in case the directory was restored.
const REJOIN: Duration = Duration::from_secs(30);
/// How long a draining worker waits for its open effects, and for keepers to commit its reports. It
/// stays for longer only while it has an answer that no keeper has committed.
const DRAIN: Duration = Duration::from_secs(90);
/// How long it then waits for handlers to end.
const HANDOVER: Duration = SLOWEST_INQUIRY.saturating_mul(3);
/// How long keepers are given to learn that it drains, and so to stop claiming effects for it.
const LINGER: Duration = Duration::from_secs(1);
/// How long a restart waits for shards to list undelivered claims. It outlasts an election. A shard
/// that stays down must not keep its workers from the shards that serve.
const RESTART_PATIENCE: Duration = Duration::from_secs(5);

struct Process {
    listener: Listener,
    runner: Rc<Runner>,
    effects: Effects,
    watchdog: Watchdog,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    Exit,
    Restart,
}

pub fn run(app: App, services: Services, args: WorkerArgs) -> anyhow::Result<()> {
    // Each open effect or lookup holds a socket.
    twinrun_net::allow_many_sockets()?;
    crate::Allocator::keep_freed_memory();
    crashes::install();
    halt::install();
    let program = Program::current()?;
    runtime()?.block_on(async {
        backtraces::prepare();
        let mut stop = pin!(shutdown_signal());
        let credentials = args.node.credentials.clone();
        let node = Node::start_or_resume(args.node, Role::Worker, &FilesOf::Node)?;
        let exporting = twinrun_telemetry::start(&args.traces, &node)?;
        let http = args.http.map(twinrun_net::bind).transpose()?;
        let description = node.describe(Some(program.build));
        let member = Member { node: node.id(), machine: description.machine_id() };
        let identity = Identity { member, incarnation: node.incarnation(), build: program.build };

        node.catalog().get_or_init(|| app.catalog(program.build, services.names()));
        install_reader(&node, app.clone())?;
        let listener = node.listen().await?;
        let effects = Effects::start(&node, services.clone())?;
        let memory_limit = (args.memory_limit_mib as usize) << 20;
        let watchdog = Watchdog::new(memory_limit);
        let (threads, call_times) = (args.threads.map_or_else(cores, Ok)?, services.call_times());
        let setting = Setting {
            app,
            identity,
            node: node.clone(),
            services,
            effects: effects.clone(),
            watchdog: watchdog.clone(),
            cores: threads,
            hang_limit: Duration::from_millis(args.hang_limit_ms.into()),
        };
        let runner = Runner::start(setting, FenceFile::of(node.name(), &credentials))?;
        runner.name_culprit(Program::culprit());
        tracing::info!(name = %node.name(), address = %description.address, build = %program.build, "serving");

        let health = Rc::new(Health {
            node: node.clone(),
            build: program.build,
            threads,
            memory_limit,
            runner: runner.clone(),
            effects: effects.clone(),
            call_times,
            has_joined: false.into(),
            is_draining: false.into(),
        });
        if let Some(http) = http {
            tracing::info!(http = %http.local_addr()?, "answering probes");
            spawn_local(health.clone().serve(http));
        }
        let mut process = Process { listener, runner, effects, watchdog: watchdog.clone() };
        let check = TakeoverCheck::new(node.clone(), program.build, args.force_build);
        let start_joining = || {
            let joining = join(node.clone(), description.clone(), check.clone());
            let health = health.clone();
            spawn_local(async move {
                joining.await;
                health.has_joined.set(true);
            })
        };
        let alarm = tokio::select! {
            () = &mut stop => None,
            // It has not joined with this build, so it has no work to finish.
            refusal = check.refusal() => return Err(refusal),
            () = await_another_history(node.clone(), description.clone(), check.clone()) => Some(Alarm::AnotherHistory),
            alarm = process.serve(start_joining) => Some(alarm),
        };
        health.is_draining.set(true);
        let next = process.drain(alarm).await?;
        for effect in process.effects.claims().unlogged_answers() {
            tracing::error!(%effect, "stopping with an answer that no keeper has confirmed");
        }
        drop(exporting);
        match next {
            Next::Exit if last_resort::is_armed() || watchdog.culprit().is_some() => crashes::exit(),
            Next::Exit => Ok(()),
            Next::Restart => Err(program.restart(watchdog.culprit())),
        }
    })
}

/// This heeds the process's affinity and its cgroup's quota.
fn cores() -> std::io::Result<u16> {
    Ok(std::thread::available_parallelism()?.get().min(MOST_THREADS.into()) as u16)
}

impl Process {
    /// Keepers that know this worker dial it whether or not the directory can be reached.
    async fn serve(&mut self, start_joining: impl Fn() -> JoinHandle<()>) -> Alarm {
        let mut joining = start_joining();
        let mut rejoin = interval_at(Instant::now() + REJOIN, REJOIN);
        let mut alarm = pin!(self.watchdog.alarm());
        loop {
            tokio::select! {
                connection = self.listener.accept() => self.runner.serve(connection),
                _ = rejoin.tick() => if joining.is_finished() && !self.runner.has_links() {
                    joining = start_joining();
                },
                alarm = &mut alarm => return alarm,
            }
        }
    }

    /// Stays reachable until what it knows of its effects is safe with the keepers.
    async fn drain(&mut self, alarm: Option<Alarm>) -> anyhow::Result<Next> {
        match alarm {
            None => tracing::info!("finishing open effects, then stopping"),
            Some(Alarm::Hung) => {
                tracing::error!("a handler has crashed or hangs; restarting (see --hang-limit-ms)")
            }
            Some(Alarm::AnotherHistory) => {
                tracing::error!("the keepers have another timeline; restarting to join it")
            }
            Some(_) => {
                tracing::error!("over the memory limit; restarting (see --memory-limit-mib)")
            }
        }
        let mut next = if alarm.is_some() { Next::Restart } else { Next::Exit };
        // The shards of another timeline have no use for this one's answers.
        let keeps_answers = !matches!(alarm, Some(Alarm::AnotherHistory));
        let (mut alarm, mut warn_at) = (alarm, Instant::now() + HANDOVER);
        let mut stop = Box::pin(shutdown_signal());
        let mut alarms = Box::pin(self.watchdog.alarm());
        let (began, mut last_sending) = (Instant::now(), Instant::now());
        let mut may_have_claims = keeps_answers && self.runner.has_had_links();
        let mut declining = pin!(async {
            sleep(LINGER).await;
            self.effects.decline_undelivered().await;
        });
        self.effects.claims().drain();
        self.runner.drain();
        loop {
            match alarm.take() {
                Some(Alarm::OutOfMemory) => return Ok(next),
                Some(Alarm::FarOverMemory) => {
                    self.runner.drain();
                    self.runner.hang_up();
                }
                Some(Alarm::Hung) => self.runner.drain(),
                Some(Alarm::OverMemory | Alarm::AnotherHistory) | None => {}
            }
            tokio::select! {
                connection = self.listener.accept() => self.runner.serve(connection),
                raised = &mut alarms => {
                    alarm = Some(raised);
                    alarms = Box::pin(self.watchdog.alarm());
                }
                () = &mut stop => match next {
                    Next::Exit => return Ok(next),
                    Next::Restart => (next, stop) = (Next::Exit, Box::pin(shutdown_signal())),
                },
                () = &mut declining, if may_have_claims => may_have_claims = false,
                () = sleep(Duration::from_millis(10)) => {}
            }
            let claims = self.effects.claims();
            if claims.open() > 0 {
                last_sending = Instant::now();
            }
            let has_answers = keeps_answers && claims.unlogged_answers().next().is_some();
            if has_answers && last_sending.elapsed() > HANDOVER && Instant::now() >= warn_at {
                tracing::warn!(
                    "waiting for keepers to take answers, which a second signal would lose"
                );
                warn_at = Instant::now() + DRAIN;
            }
            let is_idle = self.runner.is_idle() || last_sending.elapsed() > HANDOVER;
            let may_go = claims.open() + claims.unforgotten() == 0 && is_idle;
            let is_overdue = began.elapsed() > DRAIN && !has_answers;
            let is_needed_back = next == Next::Restart && began.elapsed() > RESTART_PATIENCE;
            if (may_go && (!may_have_claims || is_needed_back)) || is_overdue {
                return Ok(next);
            }
        }
    }
}
