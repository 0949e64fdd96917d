//! Turns options into credentials, a configuration and a command line for each process.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use twinrun_net::config::{DEFAULT_COPIES, Founder};
use twinrun_net::files;
use twinrun_net::provision::{CERTIFICATE_DAYS, Folder};
use twinrun_proto::view::{REPLICAS, Role};

use crate::ports::Ports;
use crate::{Manifest, Member};

const MOCKS: [&str; 2] = ["risk", "bank"];
const MAX_NODES: usize = 2000;

#[derive(Clone, Debug)]
pub struct Options {
    /// The `twinrun` binary.
    pub program: PathBuf,
    /// Holds all data. A second start on it resumes the cluster.
    pub dir: PathBuf,
    pub keepers: usize,
    /// More keepers, which run only once [`Cluster::restart`](crate::Cluster::restart) starts them.
    pub spare_keepers: usize,
    pub workers: usize,
    /// So many first workers run on the machine of the first keeper. Every other node has its own.
    pub sharing_workers: usize,
    /// Keepers and workers are each dealt to so many zones in turn, from `a` on. With 0 they have none.
    pub zones: u8,
    /// These three count only at the first start. `None` takes what `dir` has, or else the default.
    pub copies: Option<u8>,
    pub replicas: Option<usize>,
    pub shards: Option<u16>,
    /// The first of a consecutive range. `None` finds a free one.
    pub port: Option<u16>,
    /// A worker binary to run in place of `twinrun worker`.
    pub app: Option<PathBuf>,
    pub allow_faults: bool,
    /// Lets a busy cluster divide the cores among its processes and this one, which must then have no
    /// other cluster.
    pub takes_cores: bool,
    /// URLs by name. `risk` and `bank` are mocked unless they are here.
    pub services: BTreeMap<String, String>,
    /// More flags for each process of that kind.
    pub keeper_args: Vec<String>,
    /// Whether the keepers have an archive in the cluster's own folder.
    pub archives: bool,
    pub worker_args: Vec<String>,
    pub mock_args: Vec<String>,
}

impl Options {
    pub const KEEPERS: usize = 3;
    pub const WORKERS: usize = 15;

    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            dir: dir.into(),
            keepers: Self::KEEPERS,
            spare_keepers: 0,
            workers: Self::WORKERS,
            sharing_workers: 0,
            zones: 0,
            copies: None,
            replicas: None,
            shards: None,
            port: None,
            app: None,
            allow_faults: false,
            takes_cores: false,
            services: BTreeMap::new(),
            keeper_args: Vec::new(),
            archives: false,
            worker_args: Vec::new(),
            mock_args: Vec::new(),
        }
    }

    /// How many replicas the cluster in this folder began with, or the default if there is none.
    pub fn replicas_in(dir: &Path) -> anyhow::Result<usize> {
        let folder = config_folder(dir);
        Ok(if folder.exists()? { folder.config()?.replicas } else { REPLICAS })
    }

    fn zone_of(&self, nth: usize) -> Option<String> {
        let place = nth.checked_rem(self.zones.into())?;
        ('a'..).nth(place).map(String::from)
    }

    /// Has every node send its spans to this OTLP/HTTP collector.
    pub fn send_spans_to(&mut self, endpoint: &str) {
        for args in [&mut self.keeper_args, &mut self.worker_args] {
            args.push(format!("--otlp-endpoint={endpoint}"));
        }
    }

    /// Refuses what can be refused before anything is written.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let replicas = self.replicas.unwrap_or(REPLICAS);
        ensure!(
            self.keepers >= replicas,
            "--keepers must be at least {replicas}: each shard has {replicas} replicas, and no \
             two share a keeper"
        );
        let nodes = self.keepers.saturating_add(self.workers);
        ensure!(nodes <= MAX_NODES, "a local cluster has {MAX_NODES} nodes at most");
        for program in self.app.iter().chain([&self.program]) {
            ensure!(
                twinrun_files::is_file(program)?,
                "there is no program at {}",
                program.display()
            );
        }
        Ok(())
    }
}

pub(crate) struct Plan {
    pub manifest: Manifest,
    /// The command that serves the mocks, if any is needed.
    pub mocks: Option<Vec<String>>,
    pub ports: Ports,
}

impl Plan {
    /// `dir` is `options.dir`, made absolute.
    pub fn prepare(options: &Options, dir: &Path) -> anyhow::Result<Self> {
        let keepers = options.keepers + options.spare_keepers;
        let count = 2 * keepers + MOCKS.len() + options.workers;
        let ports = Ports::claim(options.port, count as u16)?;
        let addresses: Vec<String> = ports.addresses().collect();
        let (https, rest) = addresses.split_at(keepers);
        let (seeds, rest) = rest.split_at(keepers);
        let (mocks, workers) = rest.split_at(MOCKS.len());

        let folder = config_folder(dir);
        configure(&folder, options, &seeds[..options.keepers])?;
        let mut services = options.services.clone();
        let mocks = mock_missing(options, mocks, &mut services)?;

        let planner = Planner { options, dir, folder: &folder };
        let keepers = seeds.iter().zip(https).enumerate();
        let keepers = keepers.map(|(n, (address, http))| planner.keeper(n, address, http));
        let workers = workers.iter().enumerate().map(|(n, it)| planner.worker(n, it, &services));
        let manifest = Manifest {
            format: Manifest::FORMAT,
            token: files::read(&folder.token_file("admin"))?.as_str().into(),
            seeds: seeds[..options.keepers].to_vec(),
            ca: files::read(&folder.authority_file())?,
            nodes: keepers.chain(workers).collect::<Result<_, _>>()?,
            services,
        };
        Ok(Self { manifest, mocks, ports })
    }
}

/// Writes a new configuration, or points the existing one at this start's ports.
fn configure(folder: &Folder, options: &Options, addresses: &[String]) -> anyhow::Result<()> {
    let keeper = |(n, address)| Founder {
        name: keeper_name(n).into(),
        address,
        zone: options.zone_of(n).map(Into::into),
    };
    let keepers = addresses.iter().cloned().enumerate().map(keeper);
    let resumed = folder.exists()?.then(|| folder.config()).transpose()?;
    let copies = options.copies.or(resumed.as_ref().map(|it| it.copies)).unwrap_or(DEFAULT_COPIES);
    ensure!(
        options.workers >= copies.into(),
        "--workers must be at least {copies}, one for each copy of a handler"
    );
    let Some(mut config) = resumed else {
        let replicas = options.replicas.unwrap_or(REPLICAS);
        return folder.create(copies, replicas, options.shards, keepers.collect());
    };

    let founders = config.founders.len();
    ensure!(
        copies == config.copies,
        "this cluster cannot change to {copies} copies; leave that flag out, or use a new --dir"
    );
    ensure!(
        options.replicas.is_none_or(|count| count == config.replicas),
        "--replicas counts only at the first start; use `twinrun replicas`, or a new --dir"
    );
    ensure!(
        options.shards.is_none() || config.shards.is_none() || options.shards == config.shards,
        "--shards counts only at the first start; use `twinrun shard split`, or a new --dir"
    );
    ensure!(
        options.keepers >= founders,
        "this cluster has {founders} keepers; pass --keepers {founders}"
    );
    config.founders = keepers.take(founders).collect();
    files::replace(&folder.config_file(), config.render())
}

fn mock_missing(
    options: &Options,
    addresses: &[String],
    services: &mut BTreeMap<String, String>,
) -> anyhow::Result<Option<Vec<String>>> {
    let mut flags = Vec::new();
    for (name, address) in MOCKS.into_iter().zip(addresses) {
        services.entry(name.into()).or_insert_with(|| {
            flags.extend([format!("--{name}"), address.clone()]);
            format!("http://{address}")
        });
    }
    let command = [text(&options.program)?, "mocks".into()];
    Ok((!flags.is_empty()).then(|| [&command[..], &flags, &options.mock_args].concat()))
}

struct Planner<'a> {
    options: &'a Options,
    dir: &'a Path,
    folder: &'a Folder,
}

impl Planner<'_> {
    fn keeper(&self, n: usize, address: &str, http: &str) -> anyhow::Result<Member> {
        let command = vec![text(&self.options.program)?, "keeper".into()];
        let mut keeper = self.node(Role::Keeper, keeper_name(n), command, address)?;
        let data_dir = self.dir.join(&keeper.name);
        keeper.argv.extend(["--data-dir".into(), text(&data_dir)?, "--http".into(), http.into()]);
        // A founder's zone is in the configuration.
        if n >= self.folder.config()?.founders.len() {
            keeper.argv.extend(self.options.zone_of(n).map(|zone| format!("--zone={zone}")));
        }
        keeper.argv.extend_from_slice(&self.options.keeper_args);
        if self.options.archives {
            let archive = self.dir.join("archive");
            std::fs::create_dir_all(&archive)?;
            keeper.argv.extend(["--archive".into(), text(&archive)?]);
        }
        Ok(Member { http: Some(format!("http://{http}")), data_dir: Some(data_dir), ..keeper })
    }

    fn worker(
        &self,
        n: usize,
        address: &str,
        services: &BTreeMap<String, String>,
    ) -> anyhow::Result<Member> {
        let command = match &self.options.app {
            Some(app) => vec![text(app)?],
            None => vec![text(&self.options.program)?, "worker".into()],
        };
        let mut worker = self.node(Role::Worker, format!("worker-{n}"), command, address)?;
        for (name, url) in services {
            worker.argv.extend(["--service".into(), format!("{name}={url}")]);
        }
        worker.argv.extend(self.options.zone_of(n).map(|zone| format!("--zone={zone}")));
        worker.argv.extend_from_slice(&self.options.worker_args);
        Ok(worker)
    }

    fn node(
        &self,
        role: Role,
        name: String,
        mut argv: Vec<String>,
        address: &str,
    ) -> anyhow::Result<Member> {
        self.folder.issue(role, &name, &[], CERTIFICATE_DAYS)?;
        let shares = (0..self.options.sharing_workers).any(|n| name == format!("worker-{n}"));
        for (flag, value) in [
            ("--credentials", text(&self.folder.credentials_file(&name))?),
            ("--config", text(&self.folder.config_file())?),
            ("--listen", address.into()),
            ("--machine", if shares { keeper_name(0) } else { name.clone() }),
        ] {
            argv.extend([flag.into(), value]);
        }
        argv.extend(self.options.allow_faults.then(|| "--allow-faults".into()));
        let log = log_file(self.dir, &name);
        Ok(Member { name, role, pid: 0, http: None, data_dir: None, argv, log })
    }
}

pub(crate) fn config_folder(dir: &Path) -> Folder {
    Folder::at(dir.join("config"))
}

pub(crate) fn log_file(dir: &Path, process: &str) -> PathBuf {
    dir.join("logs").join(format!("{process}.log"))
}

fn keeper_name(n: usize) -> String {
    format!("keeper-{n}")
}

/// A path as an argument that means the same in any working folder.
fn text(path: &Path) -> anyhow::Result<String> {
    let absolute = std::path::absolute(path)?.into_os_string().into_string();
    absolute.ok().with_context(|| format!("the path {} is not UTF-8", path.display()))
}
