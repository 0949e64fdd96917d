//! The file that describes a backup. It is written last, so a folder without it is incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_net::files;
use twinrun_proto::effect::Salt;
use twinrun_proto::quota::SendQuota;
use twinrun_proto::retention::Retention;
use twinrun_proto::slots::{SlotMap, Split};
use twinrun_proto::view::ServicePolicy;
use twinrun_proto::{Name, Seal, ShardId, TimelineId, Timestamp};
use twinrun_released::view as released;
use twinrun_shard::migration;

const FILE: &str = "manifest.json";
/// The version of the manifest and of the shards' files. The rows have their own, in each head.
const FORMAT: u32 = 7;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: Name,
    /// Format 1 has none.
    pub history: Option<TimelineId>,
    /// Formats 1 and 2 have none. It is then left out of the seal too, so that theirs still hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<Salt>,
    /// Just before the cut, by the clock of the machine that asked for it.
    pub taken: Timestamp,
    pub copies: u8,
    pub slots: SlotMap,
    /// A restored cluster carries on with it.
    pub split: Option<Split>,
    pub services: BTreeMap<Name, ServicePolicy>,
    /// Formats 1 to 3 have none, and it is left out of their seals as the salt is.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub paused_handlers: BTreeSet<Name>,
    /// Whether its data may go back to release 0.1. Formats 1 to 4 do not say.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_have_padded_keys: bool,
    /// Formats 1 to 4 have none.
    #[serde(default, skip_serializing_if = "Retention::is_default")]
    pub retention: Retention,
    /// Release 0.6 and earlier wrote none.
    #[serde(default, skip_serializing_if = "SendQuota::is_default")]
    pub send_quota: SendQuota,
    /// The seal of each shard's head. One more than `slots` has is that of a started child or a spare.
    pub heads: Vec<Seal>,
}

#[derive(Serialize, Deserialize)]
struct Format1 {
    cluster: Name,
    taken: Timestamp,
    shape: released::Shape,
    services: BTreeMap<Name, released::ServicePolicy>,
    heads: Vec<Seal>,
}

#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    format: u32,
    backup: T,
    seal: Seal,
}

impl Manifest {
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        let has_child = self.heads.len() > self.slots.count().into();
        self.slots.shards().chain(has_child.then(|| self.slots.next_shard()))
    }

    pub fn write(&self, dir: &Path) -> anyhow::Result<()> {
        let sealed = Sealed { format: FORMAT, backup: self, seal: Seal::of(self) };
        files::replace(&dir.join(FILE), serde_json::to_string_pretty(&sealed)? + "\n")
    }

    pub fn read(dir: &Path) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct Version {
            format: u32,
        }
        let (path, shown) = (dir.join(FILE), dir.display());
        ensure!(twinrun_files::is_dir(dir)?, "there is no backup at {shown}: it is not a folder");
        ensure!(
            twinrun_files::exists(&path)?,
            "{shown} has no {FILE}: it is incomplete, or not a backup"
        );
        let damaged = || format!("{} is damaged", path.display());
        let text = files::read(&path).map_err(|error| crate::damage::as_damage(error, damaged))?;
        let Version { format } = serde_json::from_str(&text).with_context(damaged)?;
        ensure!(
            format <= FORMAT,
            "{shown} has format {format}, and this build reads up to format {FORMAT}; run a newer \
             build"
        );
        let manifest = match format {
            5..=FORMAT => unseal(&text),
            // Until format 5, only a cluster that was founded empty had a salt.
            2..=4 => {
                unseal(&text).map(|it: Self| Self { may_have_padded_keys: it.salt.is_none(), ..it })
            }
            1 => unseal::<Format1>(&text).filter(|it| it.shape.shards > 0).map(Self::from),
            _ => None,
        };
        manifest.with_context(damaged)
    }
}

impl From<Format1> for Manifest {
    fn from(Format1 { cluster, taken, shape, services, heads }: Format1) -> Self {
        let policy = |(name, policy)| (name, migration::view::policy(policy));
        let (slots, services) =
            (SlotMap::unsplit(shape.shards), services.into_iter().map(policy).collect());
        Self {
            cluster,
            history: None,
            salt: None,
            may_have_padded_keys: true,
            paused_handlers: BTreeSet::new(),
            retention: Retention::default(),
            send_quota: SendQuota::default(),
            taken,
            copies: shape.copies,
            slots,
            split: None,
            services,
            heads,
        }
    }
}

fn unseal<T: Serialize + DeserializeOwned>(text: &str) -> Option<T> {
    let Sealed { backup, seal, .. } = serde_json::from_str(text).ok()?;
    (seal == Seal::of(&backup)).then_some(backup)
}
