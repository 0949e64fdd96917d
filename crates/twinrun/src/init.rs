//! `twinrun init`: a cluster's authority, configuration, credentials and tokens.
//!
//! It only writes files in one folder. Running nodes notice when their copies are replaced.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use twinrun_net::config::{DEFAULT_COPIES, Founder, KEEPER_PORT, split_address};
use twinrun_net::provision::{CERTIFICATE_DAYS, Folder};
use twinrun_net::{Identity, Scope};
use twinrun_proto::view::{REPLICAS, Replicas, Role};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    later: Option<Later>,
    #[command(flatten)]
    place: NodeSite,
    /// A founding keeper's address, and its zone if it has one. Give at least one for each replica
    /// [default: keeper-0, keeper-1 and so on]
    #[arg(long = "keeper", value_name = "HOST[:PORT][@ZONE]")]
    keepers: Vec<String>,
    /// How many keepers hold each shard. Five bear two faults at once, and are advised for production
    #[arg(long, value_name = "3|5", default_value_t = REPLICAS, value_parser = replica_count)]
    replicas: usize,
    /// A further name under which every founder serves HTTPS, such as a load balancer's. Repeatable
    #[arg(long = "host", value_name = "HOST")]
    shared_hosts: Vec<String>,
    /// Also make credentials for this many workers
    #[arg(long, value_name = "N", default_value_t = 0)]
    workers: u16,
    /// How many workers run each handler
    #[arg(long, value_name = "2|3", default_value_t = DEFAULT_COPIES)]
    copies: u8,
    /// How many shards to start with. They split as the cluster grows, so few need this
    #[arg(long, value_name = "N")]
    shards: Option<u16>,
}

#[derive(clap::Args)]
struct NodeSite {
    /// The folder that holds the cluster's files
    #[arg(long, default_value = "twinrun-cluster")]
    dir: PathBuf,
}

#[derive(clap::Args)]
struct Issuing {
    #[command(flatten)]
    place: NodeSite,
    /// How long the new certificates last
    #[arg(long, default_value_t = CERTIFICATE_DAYS, value_parser = clap::value_parser!(u32).range(1..=3650))]
    days: u32,
}

#[derive(clap::Subcommand)]
enum Later {
    /// Make credentials for a keeper
    Keeper {
        name: String,
        /// A name or IP address under which it serves HTTPS. Repeatable
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        #[command(flatten)]
        issuing: Issuing,
    },
    /// Make credentials for workers
    Worker {
        #[arg(required = true)]
        names: Vec<String>,
        #[command(flatten)]
        issuing: Issuing,
    },
    /// Make a token, and add its digest to the configuration
    Token {
        /// What commits and the audit log call it
        name: String,
        /// What it allows
        #[arg(long)]
        scope: Scope,
        /// Allow nothing but this handler or query, and those named with it. Repeatable
        #[arg(long = "handler", value_name = "TYPE/HANDLER")]
        handlers: Option<Vec<twinrun_proto::Name>>,
        /// How long it lasts, such as 90d or 8h, and at most 10 years [default: for ever]
        #[arg(long, value_name = "TIME", value_parser = token_life)]
        expires_in: Option<Duration>,
        #[command(flatten)]
        place: NodeSite,
    },
    /// Shut out a node by its name, or one certificate by its serial number
    Revoke {
        name_or_serial: String,
        /// Take one that twinrun.toml does not list
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        place: NodeSite,
    },
    /// List in twinrun.toml the credentials in nodes/ that an earlier release has made
    Register(NodeSite),
    /// Make new credentials for every node
    Renew(Issuing),
    /// Take one step in replacing the certificate authority, and renew every node's credentials
    Authority {
        step: Step,
        #[command(flatten)]
        issuing: Issuing,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Trust a new authority beside the old one
    Add,
    /// Sign with the new authority
    Switch,
    /// Stop trusting the old authority
    Retire,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.later {
        None => create(&args),
        Some(Later::Keeper { name, hosts, issuing }) => issuing.issue(Role::Keeper, &name, &hosts),
        Some(Later::Worker { names, issuing }) => {
            names.iter().try_for_each(|name| issuing.issue(Role::Worker, name, &[]))
        }
        Some(Later::Token { name, scope, handlers, expires_in, place }) => {
            let folder = place.folder();
            let expires = expires_in.map(|life| SystemTime::now() + life);
            let id = folder.add_token(&name, scope, handlers, expires)?.rights.token;
            println!("wrote {}", folder.token_file(&name).display());
            println!("Commits and the audit log will name it {id}.");
            if let Some(end) = expires {
                println!("It expires at {}.", humantime::format_rfc3339_seconds(end));
            }
            println!("Copy {} to every keeper.", folder.config_file().display());
            Ok(())
        }
        Some(Later::Revoke { name_or_serial, force, place }) => {
            let folder = place.folder();
            folder.revoke(&name_or_serial, force)?;
            let file = folder.config_file();
            println!(
                "Copy {} to every keeper, and for a keeper to every worker too.",
                file.display()
            );
            Ok(())
        }
        Some(Later::Register(place)) => {
            let folder = place.folder();
            let count = folder.fill_register()?.len();
            println!("added {count} certificates to {}", folder.config_file().display());
            Ok(())
        }
        Some(Later::Renew(issuing)) => issuing.renew(),
        Some(Later::Authority { step, issuing }) => replace_authority(step, &issuing),
    }
}

fn create(args: &Args) -> anyhow::Result<()> {
    let keepers = match args.keepers.is_empty() {
        true => (0..args.replicas).map(|n| format!("keeper-{n}")).collect(),
        false => args.keepers.clone(),
    };
    let founders: Vec<Founder> = keepers.iter().enumerate().map(founder).collect();
    let mut hosts = Vec::new();
    for (Founder { address, .. }, given) in founders.iter().zip(&keepers) {
        let (host, _) =
            split_address(address).map_err(|fix| anyhow::anyhow!("--keeper {given:?}: {fix}"))?;
        ensure!(
            !hosts.contains(&host),
            "two keepers are on {host}; each needs a machine of its own"
        );
        hosts.push(host);
    }
    let folder = args.place.folder();
    folder.create(args.copies, args.replicas, args.shards, founders.clone())?;
    for (Founder { name, .. }, host) in founders.iter().zip(hosts) {
        let hosts = [&[host.into()], &args.shared_hosts[..]].concat();
        folder.issue(Role::Keeper, name, &hosts, CERTIFICATE_DAYS)?;
    }
    for n in 0..args.workers {
        folder.issue(Role::Worker, &format!("worker-{n}"), &[], CERTIFICATE_DAYS)?;
    }

    println!("Made a cluster in {}. Keep its ca.key off the nodes.\n", args.place.dir.display());
    println!("Copy twinrun.toml and nodes/NAME.pem to each keeper, and run:");
    for Founder { name, address, .. } in &founders {
        println!(
            "  at {address}: twinrun keeper --config twinrun.toml --credentials {name}.pem --data-dir DIR --archive URL"
        );
    }
    println!(
        "When all of them run, found the cluster, once. If they have no archive, add --without-archive:"
    );
    println!(
        "  twinrun found --seed {} --ca {} --token-file {}",
        founders[0].address,
        folder.authority_file().display(),
        folder.token_file("admin").display()
    );
    println!(
        "Make a worker's credentials with `twinrun init worker NAME`, copy them and twinrun.toml, and run your own worker program, as made by `twinrun new`:"
    );
    println!("  YOUR-WORKER --config twinrun.toml --credentials NAME.pem");
    println!("Give each client ca.pem and a file from tokens/.");
    Ok(())
}

pub fn replica_count(text: &str) -> Result<usize, String> {
    let count = text.parse().unwrap_or(0);
    Replicas::check_size(count).map(|()| count)
}

fn token_life(text: &str) -> anyhow::Result<Duration> {
    const LONGEST: Duration = Duration::from_secs(3653 * 86_400);
    let life = humantime::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=LONGEST).contains(&life), "give from 1 second to 10 years");
    Ok(life)
}

fn founder((n, text): (usize, &String)) -> Founder {
    let (place, zone) =
        text.split_once('@').map_or((&text[..], None), |(it, zone)| (it, Some(zone)));
    let has_port = place.contains(':') && !place.ends_with(']');
    let address = if has_port { place.into() } else { format!("{place}:{KEEPER_PORT}") };
    Founder { name: format!("keeper-{n}").into(), address, zone: zone.map(Into::into) }
}

fn replace_authority(step: Step, issuing: &Issuing) -> anyhow::Result<()> {
    let folder = issuing.place.folder();
    let next = match step {
        Step::Add => folder.add_authority().map(
            |()| "Give every client the new ca.pem. When all that is done, run the step `switch`.",
        ),
        Step::Switch => {
            folder.switch_authority().map(|()| "When that is done, run the step `retire`.")
        }
        Step::Retire => folder.retire_authority().map(|()| "Give every client the new ca.pem."),
    }?;
    issuing.renew()?;
    println!("{next}");
    Ok(())
}

impl NodeSite {
    fn folder(&self) -> Folder {
        Folder::at(&self.dir)
    }
}

impl Issuing {
    fn issue(&self, role: Role, name: &str, hosts: &[String]) -> anyhow::Result<()> {
        self.report(&self.place.folder().issue(role, name, hosts, self.days)?);
        Ok(())
    }

    fn renew(&self) -> anyhow::Result<()> {
        self.place.folder().renew(self.days)?.iter().for_each(|node| self.report(node));
        println!("Copy each file to its node. No restart is needed.");
        Ok(())
    }

    fn report(&self, node: &Identity) {
        let file = self.place.folder().credentials_file(&node.name);
        println!("wrote {} (serial {})", file.display(), node.serial);
    }
}
