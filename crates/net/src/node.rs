//! What keepers and workers have in common: flags, identity, faults and a clock.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, ensure};
use tokio::net::TcpSocket;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::catalog::Catalog;
use twinrun_proto::commits::ColdAsk;
use twinrun_proto::fault::Faults;
use twinrun_proto::names::check_identifier;
use twinrun_proto::sample::StoredValue;
use twinrun_proto::version::{Version, Versions};
use twinrun_proto::view::{self, Role};
use twinrun_proto::{BuildId, Incarnation, Name, NodeId, TimelineId};

use crate::access::Access;
use crate::config::{Config, KEEPER_PORT, WORKER_PORT, split_address};
use crate::dial_turns::DialTurns;
use crate::identity::role_name;
use crate::ports::reserve;
use crate::refused_callers::RefusedCallers;
use crate::reload::{Files, FilesInForce};
use crate::{Clock, Identity, Rights, TokenDigest, files, own_address};

const STRANGERS: usize = 8;

/// The flags of every node.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeArgs {
    /// This node's key and certificate, from `twinrun init`. They give its name.
    #[arg(long, value_name = "FILE", env = "TWINRUN_CREDENTIALS")]
    pub credentials: PathBuf,
    /// The cluster's configuration file, which every node needs.
    #[arg(long, value_name = "FILE", env = "TWINRUN_CONFIG")]
    pub config: Option<PathBuf>,
    /// A keeper through which to join. Repeat it, in case one is down.
    #[arg(long = "seed", value_name = "HOST:PORT", env = "TWINRUN_SEEDS", value_delimiter = ',')]
    #[arg(value_parser = address)]
    pub seeds: Vec<String>,
    /// Where to accept links [default: 0.0.0.0:7400 for a keeper, 0.0.0.0:7500 for a worker, or
    /// the same ports on `::` if the node's address is IPv6 or a name]
    #[arg(long, value_name = "IP:PORT", env = "TWINRUN_LISTEN")]
    pub listen: Option<SocketAddr>,
    /// Where others reach this node [default: this machine's address on the route to a seed]
    #[arg(long, value_name = "HOST:PORT", env = "TWINRUN_ADVERTISE", value_parser = address)]
    pub advertise: Option<String>,
    /// This node's failure domain. No two copies share one [default: from /etc/machine-id]
    #[arg(long, value_name = "NAME", env = "TWINRUN_MACHINE")]
    pub machine: Option<String>,
    /// A group of machines that can fail together. Replicas are spread over zones.
    #[arg(long, value_name = "NAME", env = "TWINRUN_ZONE")]
    pub zone: Option<String>,
    /// Let an admin token inject faults into this node. Never set this in production.
    #[arg(long)]
    pub allow_faults: bool,
    /// Also speak the next version, as a later build would, to rehearse an upgrade.
    #[arg(long, hide = true, requires = "allow_faults")]
    pub next_version: bool,
}

fn address(text: &str) -> Result<String, String> {
    split_address(text).map(|_| text.to_owned())
}

/// This process, as a member of a cluster. Clones share everything.
#[derive(Clone)]
pub struct Node(Arc<Shared>);

struct Shared {
    description: view::Node,
    /// Only a keeper knows it.
    cluster_version: watch::Sender<Option<Version>>,
    listen: SocketAddr,
    _reserved: Option<TcpSocket>,
    seeds: Vec<String>,
    /// Set once. A process never changes its history.
    history: watch::Sender<Option<TimelineId>>,
    /// Where the latest keepers were that dialled with another history, or before there was one.
    strangers: watch::Sender<VecDeque<String>>,
    incarnation: Incarnation,
    allow_faults: bool,
    catalog: OnceLock<Catalog>,
    sample_reader: OnceLock<SampleReader>,
    archive_reader: OnceLock<ArchiveReader>,
    archive_marker: OnceLock<ArchiveMarker>,
    http_answers: OnceLock<fn() -> BTreeMap<u16, u64>>,
    refused_callers: RefusedCallers,
    disk_caveat: OnceLock<&'static str>,
    lost_spans: AtomicU64,
    shuns_workers: AtomicBool,
    dial_turns: DialTurns,
    faults: Faults,
    clock: Clock,
    access: watch::Receiver<Arc<Access>>,
}

/// Reads stored values as a worker's build would. It fails with the first that the build cannot use.
pub type SampleReader = Box<dyn Fn(Vec<StoredValue>) -> Reading + Send + Sync>;
/// Answers a question about history from the archive.
pub type ArchiveReader = Box<dyn Fn(ColdAsk) -> Answering + Send + Sync>;
/// Marks the archive as given up.
pub type ArchiveMarker = Box<dyn Fn() -> Answering + Send + Sync>;
type Answering = Pin<Box<dyn Future<Output = AdminAnswer> + Send>>;
type Reading = Pin<Box<dyn Future<Output = Result<(), String>> + Send>>;

impl Node {
    pub fn start(args: NodeArgs, role: Role) -> anyhow::Result<Self> {
        Self::start_with_https(args, role, None)
    }

    /// `https` holds a key and certificate chain to serve HTTPS with, in place of the node's own.
    pub fn start_with_https(
        args: NodeArgs,
        role: Role,
        https: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        Self::start_from(args, role, https, None)
    }

    /// For a process that may restart itself, and must then put up with the same faulty files.
    pub fn start_or_resume(
        args: NodeArgs,
        role: Role,
        in_force: &'static dyn FilesInForce,
    ) -> anyhow::Result<Self> {
        Self::start_from(args, role, None, Some(in_force))
    }

    fn start_from(
        args: NodeArgs,
        role: Role,
        https: Option<PathBuf>,
        in_force: Option<&'static dyn FilesInForce>,
    ) -> anyhow::Result<Self> {
        ensure!(
            args.config.is_some(),
            "a node needs --config, which says whom it must no longer trust; `twinrun init` makes the file"
        );
        let files =
            Files { credentials: args.credentials.clone(), config: args.config, https, in_force };
        let access = files.follow()?;
        let loaded = access.borrow().clone();
        let identity = &loaded.credentials.identity;
        check_credentials(identity, role, &args.credentials)?;

        let founders = || loaded.config.iter().flat_map(|config| &config.founders);
        let founder = founders().find(|founder| founder.name == identity.name);
        let mut seeds = args.seeds;
        seeds.extend(loaded.config.iter().flat_map(|config| config.seeds.clone()));
        seeds.extend(founders().map(|founder| founder.address.clone()));

        let advertise = args.advertise.or_else(|| Some(founder?.address.clone()));
        let names = seeds.clone();
        let resolved = LazyCell::new(|| own_address::resolve_seeds(&names));
        let usual_port = if role == Role::Keeper { KEEPER_PORT } else { WORKER_PORT };
        let listen = args.listen.unwrap_or_else(|| match &advertise {
            Some(address) => {
                let port = split_address(address).map_or(usual_port, |(_, port)| port);
                (own_address::wildcard_for(address), port).into()
            }
            None => (own_address::wildcard_towards(&resolved), usual_port).into(),
        });
        // Others are told the port before anything listens, so "any port" must be settled now.
        let reserved = (listen.port() == 0).then(|| reserve(listen)).transpose()?;
        let listen = reserved.as_ref().map_or(Ok(listen), TcpSocket::local_addr)?;
        let address = match advertise {
            Some(address) => address,
            None if listen.ip().is_unspecified() => own_address::on_route_to(&resolved, listen)?,
            None => listen.to_string(),
        };
        let machine = args.machine.map_or_else(this_machine, |name| Ok(name.into()))?;
        // Kubernetes passes an empty one for a pod that has no such label.
        let zone =
            args.zone.filter(|it| !it.is_empty()).map(Name::from).or_else(|| founder?.zone.clone());
        check_identifier("machine", &machine)?;
        zone.iter().try_for_each(|zone| check_identifier("zone", zone))?;

        let name = identity.name.clone();
        let versions = Versions::OF_THIS_BUILD;
        let versions = if args.next_version { versions.and_the_next() } else { versions };
        let faults = Faults::new(rand::random());
        Ok(Self(Arc::new(Shared {
            description: view::Node { name, role, address, machine, zone, build: None, versions },
            cluster_version: watch::Sender::default(),
            listen,
            _reserved: reserved,
            seeds,
            history: watch::Sender::default(),
            strangers: watch::Sender::default(),
            incarnation: Incarnation(rand::random()),
            allow_faults: args.allow_faults,
            catalog: OnceLock::new(),
            sample_reader: OnceLock::new(),
            archive_reader: OnceLock::new(),
            archive_marker: OnceLock::new(),
            http_answers: OnceLock::new(),
            refused_callers: RefusedCallers::default(),
            disk_caveat: OnceLock::new(),
            lost_spans: AtomicU64::new(0),
            shuns_workers: AtomicBool::new(false),
            dial_turns: DialTurns::default(),
            clock: Clock::new(faults.clone()),
            faults,
            access,
        })))
    }

    pub fn id(&self) -> NodeId {
        self.0.description.id()
    }

    pub fn name(&self) -> &Name {
        &self.0.description.name
    }

    /// Where others reach this node.
    pub fn address(&self) -> &str {
        &self.0.description.address
    }

    pub fn machine(&self) -> &Name {
        &self.0.description.machine
    }

    pub fn role(&self) -> Role {
        self.0.description.role
    }

    pub fn identity(&self) -> Identity {
        self.access().credentials.identity.clone()
    }

    pub fn incarnation(&self) -> Incarnation {
        self.0.incarnation
    }

    pub fn versions(&self) -> Versions {
        self.0.description.versions
    }

    pub(crate) fn cluster_version(&self) -> Option<Version> {
        *self.0.cluster_version.borrow()
    }

    /// From now on, nodes that speak only older versions are refused. Fails if this node is one.
    pub fn adopt_version(&self, cluster: Version) -> anyhow::Result<()> {
        self.versions().check(cluster).map_err(anyhow::Error::msg)?;
        self.0.cluster_version.send_replace(Some(cluster));
        Ok(())
    }

    /// What this node tells the directory when it joins.
    pub fn describe(&self, build: Option<BuildId>) -> view::Node {
        view::Node { build, ..self.0.description.clone() }
    }

    /// The addresses of keepers that the flags and the configuration give.
    pub fn seeds(&self) -> &[String] {
        &self.0.seeds
    }

    /// Addresses of keepers. There is at least one. Besides the seeds, which may all have left the
    /// cluster, they include those of keepers that have tried to reach this node.
    pub fn contacts(&self) -> Vec<String> {
        let strangers = self.0.strangers.borrow();
        let all: BTreeSet<&String> = self.0.seeds.iter().chain(&*strangers).collect();
        all.into_iter().cloned().collect()
    }

    pub fn history(&self) -> Option<TimelineId> {
        *self.0.history.borrow()
    }

    /// From now on, every link to or from this node is of this history. Only the first call counts.
    pub fn bind(&self, history: TimelineId) {
        self.0.history.send_modify(|bound| _ = bound.get_or_insert(history));
    }

    pub async fn await_history(&self) -> TimelineId {
        let mut history = self.0.history.subscribe();
        let bound = history.wait_for(Option::is_some).await.ok().and_then(|bound| *bound);
        bound.expect("this node holds the sender")
    }

    /// Returns when a keeper next dials with a history that this node does not have.
    pub async fn await_stranger(&self) {
        let _ = self.0.strangers.subscribe().changed().await;
    }

    pub(crate) fn meet_stranger(&self, address: Option<String>) {
        self.0.strangers.send_modify(|strangers| {
            strangers.retain(|known| Some(known) != address.as_ref());
            address.into_iter().for_each(|address| strangers.push_front(address));
            strangers.truncate(STRANGERS);
        });
    }

    pub fn config(&self) -> Option<Config> {
        self.access().config.clone()
    }

    /// A worker sets this before it listens, and keepers fetch it for callers.
    pub fn catalog(&self) -> &OnceLock<Catalog> {
        &self.0.catalog
    }

    /// A worker sets this before it listens.
    pub fn sample_reader(&self) -> &OnceLock<SampleReader> {
        &self.0.sample_reader
    }

    /// A keeper that has an archive sets this.
    pub fn archive_reader(&self) -> &OnceLock<ArchiveReader> {
        &self.0.archive_reader
    }

    /// How many spans of archived history this keeper's last scrub could not read.
    pub fn lost_spans(&self) -> &AtomicU64 {
        &self.0.lost_spans
    }

    /// A keeper that has ever had an archive sets this.
    pub fn archive_marker(&self) -> &OnceLock<ArchiveMarker> {
        &self.0.archive_marker
    }

    /// A keeper sets this to what counts its HTTP port's answers to invocations, by status.
    pub fn http_answers(&self) -> &OnceLock<fn() -> BTreeMap<u16, u64>> {
        &self.0.http_answers
    }

    pub fn refused_callers(&self) -> &RefusedCallers {
        &self.0.refused_callers
    }

    /// A keeper sets this if an operator should know something about its disk.
    pub fn disk_caveat(&self) -> &OnceLock<&'static str> {
        &self.0.disk_caveat
    }

    pub(crate) fn dial_turns(&self) -> &DialTurns {
        &self.0.dial_turns
    }

    /// From now on this keeper makes no link for work, so it runs no handler and sends no effect.
    pub fn shun_workers(&self) {
        self.0.shuns_workers.store(true, Ordering::Relaxed);
    }

    pub(crate) fn shuns_workers(&self) -> bool {
        self.0.shuns_workers.load(Ordering::Relaxed)
    }

    pub fn allows_faults(&self) -> bool {
        self.0.allow_faults
    }

    pub fn faults(&self) -> &Faults {
        &self.0.faults
    }

    pub fn clock(&self) -> &Clock {
        &self.0.clock
    }

    /// What a client's token allows at this moment, if anything.
    pub fn rights_of(&self, token: TokenDigest) -> Option<Arc<Rights>> {
        self.0.access.borrow().rights_of(token).cloned()
    }

    /// Ask again for each connection, as the certificate can be replaced.
    pub fn https(&self) -> TlsAcceptor {
        self.access().https().config.clone().into()
    }

    /// When the certificates that HTTPS shows stop being valid, in seconds since the Unix epoch.
    pub fn https_expires(&self) -> i64 {
        self.access().https().expires
    }

    /// How many of this node's files have a mistake, so that it goes by their earlier content.
    pub fn rejected_files(&self) -> usize {
        self.access().rejected_files
    }

    pub(crate) fn listen_address(&self) -> SocketAddr {
        self.0.listen
    }

    pub(crate) fn access(&self) -> Arc<Access> {
        self.0.access.borrow().clone()
    }

    pub(crate) fn watch_access(&self) -> watch::Receiver<Arc<Access>> {
        self.0.access.clone()
    }
}

fn check_credentials(identity: &Identity, role: Role, path: &Path) -> anyhow::Result<()> {
    let (has, needs) = (role_name(identity.role), role_name(role));
    ensure!(has == needs, "{} holds a {has}'s credentials, and this is a {needs}", path.display());
    Ok(())
}

fn this_machine() -> anyhow::Result<Name> {
    const ADVICE: &str = "cannot tell which machine this is; pass --machine";
    let id = files::read(Path::new("/etc/machine-id")).context(ADVICE)?;
    ensure!(!id.trim().is_empty(), "{ADVICE}: /etc/machine-id is empty");
    // The ID itself is meant to stay on its machine.
    let hidden = TokenDigest::of(&format!("twinrun machine {}", id.trim())).to_string();
    Ok(hidden[..16].into())
}
