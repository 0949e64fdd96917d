//! The worker process.
//!
//! | Thread | Runs |
//! | --- | --- |
//! | handlers | the keepers' links and the handlers, which can use no other socket: see [`serving`] |
//! | main | lookups, and the links while handlers run long (see [`runner`]); joining, signals, [`health`] and the [`watchdog`] |
//! | work | the closures of `cx.thread`, confined in the same way |
//! | effects | claimed effects, so that a handler that hangs cannot lose a bank's answer |
//! | fences | the writes of the [`fence_file`] |

mod args;
mod backtraces;
mod bequest;
mod cost;
mod crashes;
mod effects;
mod fence_file;
mod front;
#[cfg(target_os = "linux")]
mod halt;
#[cfg(not(target_os = "linux"))]
#[path = "no_halt.rs"]
mod halt;
mod health;
mod join;
mod last_resort;
mod pool;
mod process;
mod program;
mod run_clock;
mod runner;
mod sample;
mod services_file;
mod serving;
mod thread_time;
mod threads;
mod turns;
mod watchdog;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use twinrun_handler::App;
use twinrun_proto::Name;
use twinrun_proto::names::check_identifier;

pub use self::args::WorkerArgs;
use self::program::Program;
pub use self::program::build_of;
use crate::service::{Http, Service, Services};

/// An application's handlers, with the services that they call.
///
/// ```no_run
/// # fn app() -> twinrun_sdk::App { twinrun_sdk::App::default() }
/// fn main() -> std::process::ExitCode {
///     twinrun_sdk::Worker::new(app()).main()
/// }
/// ```
#[must_use]
pub struct Worker {
    app: App,
    own_services: BTreeMap<Name, Install>,
}

/// Adds one of the user's services, given the HTTP service that is configured under its name.
type Install = Box<dyn FnOnce(&mut Services, Name, Option<Http>) -> anyhow::Result<()>>;

#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Cli {
    #[command(flatten)]
    worker: WorkerArgs,
}

#[derive(Subcommand)]
enum Tool {
    /// Run a saved divergence again, with no outside calls
    Replay { file: PathBuf },
}

impl Worker {
    /// Every service that the flags name is a plain [`Http`] one, unless it is replaced here.
    pub fn new(app: App) -> Self {
        Self { app, own_services: BTreeMap::new() }
    }

    /// Adds a service that reaches the outside by its own means.
    pub fn service<S: Service>(self, name: &str, service: S) -> Self {
        self.install(name, |services, name, _| Ok(services.insert(name, service)?))
    }

    /// Builds a service on the HTTP one that the flags configure under this name.
    pub fn service_over_http<S: Service>(
        self,
        name: &str,
        wrap: impl FnOnce(Http) -> anyhow::Result<S> + 'static,
    ) -> Self {
        self.install(name, |services, name, http| {
            let Some(http) = http else { bail!("it has no URL; pass --service {name}=URL") };
            Ok(services.insert(name, wrap(http)?)?)
        })
    }

    /// Reads the command line, and serves until SIGINT or SIGTERM. Call it on the main thread.
    pub fn main(self) -> ExitCode {
        let line =
            Tool::augment_subcommands(Cli::command()).about("A Twinrun worker").get_matches();
        let ended = match Tool::from_arg_matches(&line) {
            Ok(Tool::Replay { file }) => self.replay(&file),
            Err(_) => self.run(Cli::from_arg_matches(&line).unwrap_or_else(|e| e.exit()).worker),
        };
        match ended {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                eprintln!("error: {error:#}");
                ExitCode::FAILURE
            }
        }
    }

    /// Like [`Self::main`], for a program with a command line of its own.
    ///
    /// To be rid of a handler that hangs, the process may execute its command line again.
    pub fn run(self, args: WorkerArgs) -> anyhow::Result<()> {
        twinrun_net::ignore_reload_signals();
        twinrun_net::logging::init();
        twinrun_net::log_relay::start()?;
        let mut configured =
            services_file::configure_or_resume(args.services_file.as_deref(), &args.services)?;
        let mut services = Services::new(self.app);
        let cannot_set_up = |name: &Name| format!("cannot set up the service {name:?}");
        for (name, install) in self.own_services {
            check_identifier("service name", &name)?;
            install(&mut services, name.clone(), configured.remove(&name))
                .with_context(|| cannot_set_up(&name))?;
        }
        for (name, http) in configured {
            services.insert(name.clone(), http).with_context(|| cannot_set_up(&name))?;
        }
        process::run(services.app(), services, args)
    }

    /// Runs a saved divergence again with no outside calls, and prints what it did.
    pub fn replay(self, file: &Path) -> anyhow::Result<()> {
        let report = crate::replay::replay(&self.app, Program::current()?.build, file)?;
        Ok(std::io::stdout().write_all(report.as_bytes())?)
    }

    fn install(
        mut self,
        name: &str,
        install: impl FnOnce(&mut Services, Name, Option<Http>) -> anyhow::Result<()> + 'static,
    ) -> Self {
        self.own_services.insert(name.into(), Box::new(install));
        self
    }
}
