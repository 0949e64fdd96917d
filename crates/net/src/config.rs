//! The cluster's configuration file, which is the same on every machine.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::ops::Range;

use serde::Deserialize;
use toml::Spanned;
use twinrun_proto::names::check_identifier;
use twinrun_proto::slots::{SlotMap, Split};
use twinrun_proto::view::{Node, REPLICAS, Replicas, Role, View};
use twinrun_proto::{Name, Seal};

use crate::identity::role_name;
use crate::{Grant, Identity};

pub const KEEPER_PORT: u16 = 7400;
pub const WORKER_PORT: u16 = 7500;
const FORMAT: u32 = 1;
pub const DEFAULT_COPIES: u8 = 3;
/// What a founding seal covers, in words.
pub const FOUNDING: &str = "copies, replicas, shards and the founders' names";
/// How many shards each founder leads. One thread leads a shard, so fewer would leave its cores idle.
/// Each further shard makes every batch smaller, and busy shards split if there are cores for more.
const FIRST_LEADERS: usize = 2;
const MAX_SHARDS: u16 = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    pub copies: u8,
    /// How many keepers hold each shard when the cluster is founded or restored.
    pub replicas: usize,
    /// How many shards to found the cluster with, if not the default.
    pub shards: Option<u16>,
    /// The keepers that the cluster was founded with.
    pub founders: Vec<Founder>,
    /// Where to find the cluster, besides the founders' addresses.
    pub seeds: Vec<String>,
    pub tokens: Vec<Grant>,
    /// Node names, and serial numbers of certificates.
    pub revoked: Vec<String>,
    /// The [register](crate::register).
    pub certificates: Vec<Issued>,
}

/// A certificate that the cluster's authority has issued.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issued {
    pub name: Name,
    pub role: Role,
    pub serial: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founder {
    pub name: Name,
    pub address: String,
    pub zone: Option<Name>,
}

/// It does not quote the line, where someone may have pasted a secret.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {fix}")]
pub struct Mistake {
    line: usize,
    pub(crate) fix: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    format: Spanned<u32>,
    #[serde(default)]
    seeds: Vec<Spanned<String>>,
    #[serde(default)]
    revoked: Vec<String>,
    copies: Spanned<u8>,
    replicas: Option<Spanned<usize>>,
    shards: Option<Spanned<u16>>,
    /// Older files have it. A keeper now chooses its own number of threads.
    #[serde(rename = "lanes")]
    _lanes: Option<u16>,
    founders: Spanned<Vec<WrittenFounder>>,
    #[serde(default)]
    tokens: Vec<Spanned<Grant>>,
    #[serde(default)]
    certificates: Vec<Issued>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenFounder {
    name: Spanned<Name>,
    address: Spanned<String>,
    zone: Option<Spanned<Name>>,
}

impl Config {
    pub fn parse(text: &str) -> Result<Self, Mistake> {
        let at = |span: Range<usize>, fix: String| {
            let line = 1 + text.bytes().take(span.start).filter(|byte| *byte == b'\n').count();
            // The parser quotes a value that is in the wrong place.
            Mistake { line, fix: twinrun_proto::token::redact(&fix) }
        };
        let written: Written = toml::from_str(text)
            .map_err(|error| at(error.span().unwrap_or_default(), error.message().into()))?;
        written.check().map_err(|(span, fix)| at(span, fix))?;
        let founder = |written: WrittenFounder| Founder {
            name: written.name.into_inner(),
            address: written.address.into_inner(),
            zone: written.zone.map(Spanned::into_inner),
        };
        Ok(Self {
            copies: written.copies.into_inner(),
            replicas: written.replicas.map_or(REPLICAS, Spanned::into_inner),
            shards: written.shards.map(Spanned::into_inner),
            founders: written.founders.into_inner().into_iter().map(founder).collect(),
            seeds: written.seeds.into_iter().map(Spanned::into_inner).collect(),
            tokens: written.tokens.into_iter().map(Spanned::into_inner).collect(),
            revoked: written.revoked,
            certificates: written.certificates,
        })
    }

    pub fn founding_view(&self) -> View {
        let usual = (FIRST_LEADERS * self.founders.len()).min(MAX_SHARDS.into()) as u16;
        self.view_with(SlotMap::unsplit(self.shards.unwrap_or(usual)), None)
    }

    /// The first view of a cluster that has these shards on its founders.
    pub fn view_with(&self, slots: SlotMap, split: Option<Split>) -> View {
        let keeper = |Founder { name, address, zone }| {
            // It says which machine it is really on when it joins.
            let machine = Name::clone(&name);
            Node {
                name,
                role: Role::Keeper,
                address,
                machine,
                zone,
                build: None,
                versions: Default::default(),
            }
        };
        let keepers = self.founders.iter().cloned().map(keeper).collect();
        View::dealt(self.copies, self.replicas, slots, split, keepers)
    }

    pub fn revokes(&self, node: &Identity) -> bool {
        self.revokes_either(&node.name, &node.serial)
    }

    pub fn lists_serial(&self, serial: &str) -> bool {
        self.certificates.iter().any(|it| it.serial.eq_ignore_ascii_case(serial))
    }

    /// The keepers that have a certificate which is not revoked, and so may hold data.
    pub fn registered_keepers(&self) -> BTreeSet<Name> {
        let keepers = self.certificates.iter().filter(|it| it.role == Role::Keeper);
        let valid = keepers.filter(|it| !self.revokes_either(&it.name, &it.serial));
        valid.map(|it| it.name.clone()).collect()
    }

    fn revokes_either(&self, name: &str, serial: &str) -> bool {
        self.revoked.iter().any(|it| it == name || it.eq_ignore_ascii_case(serial))
    }

    /// Covers what decides the first placement, on which all keepers must agree.
    pub fn founding_seal(&self) -> Seal {
        let names: Vec<&Name> = self.founders.iter().map(|founder| &founder.name).collect();
        Seal::of(&(self.copies, self.replicas, self.shards, names))
    }

    /// The file's text, with a comment on each setting.
    pub fn render(&self) -> String {
        let quote = |text: &str| toml::Value::from(text);
        let shards = self.shards.map(|count| {
            format!("# How many shards it starts with. They split as it grows.\nshards = {count}\n")
        });
        let replicas = (self.replicas != REPLICAS).then(|| {
            let comment =
                "How many keepers hold each shard at first. `twinrun replicas` changes that.";
            format!("# {comment}\nreplicas = {}\n", self.replicas)
        });
        let mut text = format!(
            include_str!("config.template"),
            format = FORMAT,
            seeds = toml::Value::from(self.seeds.clone()),
            revoked = toml::Value::from(self.revoked.clone()),
            copies = self.copies,
            replicas = replicas.unwrap_or_default(),
            shards = shards.unwrap_or_default(),
        );
        for Founder { name, address, zone } in &self.founders {
            let (name, address) = (quote(name), quote(address));
            let _ = writeln!(text, "[[founders]]\nname = {name}\naddress = {address}");
            if let Some(zone) = zone {
                let _ = writeln!(text, "zone = {}", quote(zone));
            }
            text.push('\n');
        }
        text += "# Clients' tokens, by digest. The scopes are read, invoke and admin, and each\n";
        text +=
            "# includes the ones before it. `twinrun init token` adds one. Delete one to end it.";
        text.extend(self.tokens.iter().map(Grant::render));
        text.extend(self.certificates.iter().map(Issued::render));
        text
    }
}

impl Issued {
    pub fn to(node: &Identity) -> Self {
        Self { name: node.name.clone(), role: node.role, serial: node.serial.clone() }
    }

    /// An entry to append to the file.
    pub fn render(&self) -> String {
        let [name, role, serial] =
            [&*self.name, role_name(self.role), &self.serial].map(toml::Value::from);
        format!("\n[[certificates]]\nname = {name}\nrole = {role}\nserial = {serial}\n")
    }
}

impl Written {
    fn check(&self) -> Result<(), (Range<usize>, String)> {
        fn at<T>(
            value: &Spanned<T>,
            checked: Result<(), String>,
        ) -> Result<(), (Range<usize>, String)> {
            checked.map_err(|fix| (value.span(), fix))
        }
        let format = *self.format.get_ref();
        at(&self.format, require(format == FORMAT, format!("this program reads format {FORMAT}")))?;
        at(&self.copies, check_copies(*self.copies.get_ref()))?;
        self.shards.iter().try_for_each(|shards| at(shards, check_shards(*shards.get_ref())))?;
        self.replicas.iter().try_for_each(|it| at(it, Replicas::check_size(*it.get_ref())))?;
        let replicas = self.replicas.as_ref().map_or(REPLICAS, |it| *it.get_ref());
        at(&self.founders, check_founders(self.founders.get_ref().len(), replicas))?;
        self.seeds.iter().try_for_each(|seed| at(seed, check_address(seed.get_ref())))?;

        for limited in self.tokens.iter().filter(|it| it.get_ref().rights.handlers.is_some()) {
            let entries =
                self.tokens.iter().filter(|it| it.get_ref().sha256 == limited.get_ref().sha256);
            let fix = "this token has a second entry, which would undo its limit; delete one";
            at(limited, require(entries.count() == 1, fix.into()))?;
        }

        let mut seen = BTreeSet::new();
        let mut unique = |what, value: &str| {
            let fix = format!("two founders have the {what} {value:?}; give each its own");
            require(seen.insert((what, value.to_owned())), fix)
        };
        for WrittenFounder { name, address, zone } in self.founders.get_ref() {
            at(name, check_name("name", name.get_ref()))?;
            at(name, unique("name", name.get_ref()))?;
            at(address, check_address(address.get_ref()))?;
            at(address, unique("address", address.get_ref()))?;
            zone.iter().try_for_each(|zone| at(zone, check_name("zone", zone.get_ref())))?;
        }
        Ok(())
    }
}

/// Splits `host:port`. An IPv6 address loses its brackets.
pub fn split_address(address: &str) -> Result<(&str, u16), String> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| {
        let host = host.trim_start_matches('[').trim_end_matches(']');
        let is_host = rustls::pki_types::ServerName::try_from(host).is_ok();
        Some((host, port.parse().ok().filter(|port| is_host && *port != 0)?))
    });
    parts.ok_or_else(|| "write an address as host:port, such as 10.0.0.1:7400".into())
}

fn check_name(what: &'static str, name: &str) -> Result<(), String> {
    check_identifier(what, name).map_err(|bad| bad.to_string())
}

fn check_address(address: &str) -> Result<(), String> {
    split_address(address).map(drop)
}

fn check_copies(copies: u8) -> Result<(), String> {
    require(matches!(copies, 2 | 3), "copies must be 2 or 3".into())
}

fn check_shards(shards: u16) -> Result<(), String> {
    require((1..=MAX_SHARDS).contains(&shards), format!("shards must be 1 to {MAX_SHARDS}"))
}

fn check_founders(count: usize, replicas: usize) -> Result<(), String> {
    let fix =
        format!("a cluster needs at least {replicas} keepers, one for each replica of a shard");
    require(count >= replicas, fix)
}

fn require(holds: bool, fix: String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(fix) }
}
