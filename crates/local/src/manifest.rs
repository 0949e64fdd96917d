//! `cluster.json`: how to reach a local cluster, and how to start each of its nodes again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use twinrun_net::{Token, files};
use twinrun_proto::view::Role;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    /// An admin token.
    pub token: Token,
    /// Where a Rust client finds the keepers.
    pub seeds: Vec<String>,
    /// The certificate authority that a Rust client trusts, in PEM.
    pub ca: String,
    /// The URL of each outside service.
    pub services: BTreeMap<String, String>,
    pub nodes: Vec<Member>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    /// A keeper's URL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// Running this starts the node, from any folder and whatever its `data_dir` holds.
    pub argv: Vec<String>,
    /// Where its output goes when a [`Cluster`](crate::Cluster) starts it.
    pub log: PathBuf,
}

impl Manifest {
    pub(crate) const FORMAT: u32 = 1;

    pub fn read(path: impl AsRef<Path>) -> anyhow::Result<Self> {
        let path = path.as_ref();
        serde_json::from_str(&files::read(path)?)
            .with_context(|| format!("{} is not a cluster.json", path.display()))
    }

    pub(crate) fn write(&self, path: &Path) -> anyhow::Result<()> {
        files::replace(path, serde_json::to_string_pretty(self)? + "\n")
    }

    pub fn node(&self, name: &str) -> anyhow::Result<&Member> {
        let found = self.nodes.iter().find(|node| node.name == name);
        found.with_context(|| format!("the cluster has no node named {name:?}"))
    }

    pub fn keepers(&self) -> impl Iterator<Item = &Member> {
        self.nodes.iter().filter(|node| node.role == Role::Keeper)
    }

    pub fn workers(&self) -> impl Iterator<Item = &Member> {
        self.nodes.iter().filter(|node| node.role == Role::Worker)
    }
}
