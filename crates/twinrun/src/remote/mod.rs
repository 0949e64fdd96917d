//! The subcommands that talk to a running cluster, for callers and for operators.

mod audit;
mod build;
mod bulk;
mod cancel;
mod changes;
mod delete;
mod divergences;
mod each;
mod effects;
mod exit;
mod fault;
mod found;
mod get;
mod handler;
mod history;
mod invoke;
mod list;
mod lookup;
mod machine;
mod node;
mod output;
mod query;
mod read;
mod recover;
mod replicas;
mod retention;
mod sends;
mod service;
mod settlements;
mod shard;
mod sheet;
mod status;
mod target;
mod upgrade;

use std::time::Duration;

use serde::de::DeserializeOwned;
use twinrun_client::{Client, Entity, Error};

pub use self::found::as_problem;
pub use self::output::{Output, fields, or_blank, remark, table};
pub use self::target::Target;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a new cluster on its founders, once
    Found(Remote<found::Args>),
    /// Run a handler on an entity
    Invoke(Remote<invoke::Args>),
    /// Run a handler once on every entity of a type, at a set pace
    Each(Remote<each::Args>),
    /// End an idempotency key for good, unless its invocation has already run
    Cancel(Remote<cancel::Args>),
    /// Delete an entity for good, with its history and its stored replies
    Delete(Remote<delete::Args>),
    /// Read an entity's state, or the outcome of an invocation
    Get(Remote<get::Args>),
    /// Run a read-only handler on an entity
    Query(Remote<query::Args>),
    /// Read several entities as of one instant
    Read(Remote<read::Args>),
    /// List a type's entities, one to a line, in the order of their keys
    List(Remote<list::Args>),
    /// Find entities in an index, one to a line
    Lookup(Remote<lookup::Args>),
    /// Write an entity's commits as JSON Lines
    History(Remote<history::Args>),
    /// Write the change feed as JSON Lines
    Changes(Remote<changes::Args>),
    /// List operators' changes, each with its time and token
    Audit(Remote<audit::Args>),
    /// Show the health of every node, and the cluster's counters
    Status(Remote<status::Args>),
    /// List and settle effects in doubt
    Effects(Remote<effects::Args>),
    /// List parked sends, and bounce, discard or retry them
    Sends(Remote<sends::Args>),
    /// List the delayed sends that are not yet due
    Timers(Remote<sends::TimerArgs>),
    /// Pause or resume a handler
    Handler(Remote<handler::Args>),
    /// Pause or resume an outside service, or declare that it deduplicates
    Service(Remote<service::Args>),
    /// Show or change how long idempotency keys are kept
    Retention(Remote<retention::Args>),
    /// List divergences, or show one side by side
    Divergences(Remote<divergences::Args>),
    /// Quarantine, inspect and release machines
    Machine(Remote<machine::Args>),
    /// Drain and remove nodes, and ask whether one is safe to stop
    Node(Remote<node::Args>),
    /// List shards, or split one
    Shard(Remote<shard::Args>),
    /// Show or change how many keepers hold each shard
    Replicas(Remote<replicas::Args>),
    /// List, activate, try and roll back builds
    Build(Remote<build::Args>),
    /// Show which versions the nodes speak, and finish a rolling upgrade
    Upgrade(Remote<upgrade::Args>),
    /// Inject, list and clear faults
    Fault(Remote<fault::Args>),
    /// Make shards serve without replicas that are lost for good, at the risk of losing commits
    Recover(Remote<recover::Args>),
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Remote<A: clap::Args> {
    #[command(flatten)]
    args: A,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    target: Target,
}

/// Ends the process with the status that the outcome calls for.
pub fn run(command: Command) -> ! {
    std::process::exit(match command {
        Command::Found(Remote { args, output, target }) => {
            finish(found::run(args, &target, output), output)
        }
        Command::Invoke(remote) => remote.run_about(invoke::Args::only_entity, invoke::run),
        Command::Delete(remote) => remote.run_about(|args| Some(args.entity.clone()), delete::run),
        Command::Cancel(remote) => remote.run_about(|args| Some(args.entity.clone()), cancel::run),
        Command::Get(remote) => remote.run_about(|args| Some(args.entity.clone()), get::run),
        Command::Query(remote) => remote.run_about(|args| Some(args.entity.clone()), query::run),
        Command::History(remote) => {
            remote.run_about(|args| Some(args.entity.clone()), history::run)
        }
        Command::Each(remote) => remote.run(each::run),
        Command::List(remote) => remote.run(list::run),
        Command::Lookup(remote) => remote.run(lookup::run),
        Command::Read(remote) => remote.run(read::run),
        Command::Changes(Remote { args, output, target }) => {
            finish(changes::run(args, &target), output)
        }
        Command::Audit(remote) => remote.run(audit::run),
        Command::Status(remote) => remote.run(status::run),
        Command::Effects(remote) => remote.run(effects::run),
        Command::Sends(remote) => remote.run(sends::run),
        Command::Timers(remote) => remote.run(sends::list_timers),
        Command::Handler(remote) => remote.run(handler::run),
        Command::Service(remote) => remote.run(service::run),
        Command::Retention(remote) => remote.run(retention::run),
        Command::Divergences(remote) => remote.run(divergences::run),
        Command::Machine(remote) => remote.run(machine::run),
        Command::Node(remote) => remote.run_within_wait(node::run),
        Command::Shard(remote) => remote.run_within_wait(shard::run),
        Command::Replicas(remote) => remote.run_within_wait(replicas::run),
        Command::Build(remote) => remote.run(build::run),
        Command::Upgrade(remote) => remote.run(upgrade::run),
        Command::Fault(remote) => remote.run(fault::run),
        Command::Recover(Remote { args, output, target }) => {
            finish(recover::run(args, &target, output), output)
        }
    })
}

impl<A: clap::Args> Remote<A> {
    fn run(self, command: impl AsyncFnOnce(A, Client, Output) -> anyhow::Result<()>) -> i32 {
        self.run_about(|_| None, command)
    }

    /// For a command that waits for the cluster to finish some work, which may take hours.
    fn run_within_wait(
        self,
        command: impl AsyncFnOnce(A, Client, Output) -> anyhow::Result<()>,
    ) -> i32 {
        let wait = self.target.wait.unwrap_or(Duration::MAX);
        self.run(async |args, client, output| {
            let why = "the wait has ended, and what was ordered may go on: see `twinrun status`";
            let ended = tokio::time::timeout(wait, command(args, client, output)).await;
            ended.map_err(|_| Error::Unavailable(why.into()))?
        })
    }

    fn run_about(
        self,
        entity: fn(&A) -> Option<Entity>,
        command: impl AsyncFnOnce(A, Client, Output) -> anyhow::Result<()>,
    ) -> i32 {
        let Self { args, output, target } = self;
        let connected = async {
            let client = target.connect(entity(&args).as_ref()).await?;
            command(args, client, output).await
        };
        finish(connected, output)
    }
}

/// Runs a command, and gives its exit status.
pub fn finish(command: impl Future<Output = anyhow::Result<()>>, output: Output) -> i32 {
    let result = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
        Ok(runtime) => runtime.block_on(command),
        Err(error) => Err(error.into()),
    };
    result.map_or_else(|error| exit::report(error, output), |()| 0)
}

/// Reads an option's value as the word by which JSON knows it.
fn word_as<T: DeserializeOwned>(word: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(word.into())
}
