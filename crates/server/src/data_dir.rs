//! The files that the shell keeps beside the shards: whose they are, the last view, and each lane's
//! divergence reports.
//!
//! Any may be missing, old or damaged, like anything else on a keeper's disk. The founding view
//! comes from the configuration, so nothing here is needed in order to start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::ensure;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use twinrun_net::{Retries, files};
use twinrun_proto::divergence::Divergence;
use twinrun_proto::view::View;
use twinrun_proto::{Name, Seal, codec};

const FORMAT: u32 = 1;
const MOST_LANES_EVER: u16 = 256;
const VIEW: &str = "view";
/// Exists while a restore fills the folder. A keeper would take its missing shards for empty ones.
const RESTORING: &str = "restoring";
/// These bound what a wave of joining workers, or of divergences, asks of the disk.
const VIEW_PAUSE: Duration = Duration::from_millis(100);
const DIVERGENCES_PAUSE: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub cluster: Name,
    pub node: Name,
    /// See [`twinrun_net::config::Config::founding_seal`].
    pub founding: Seal,
}

#[derive(Clone)]
pub struct DataDir(PathBuf);

impl DataDir {
    pub fn at(path: &Path) -> Self {
        Self(path.to_owned())
    }

    /// Fails if the folder is someone else's, and tells whether it is marked as `owner`'s.
    pub fn check(&self, owner: &Owner) -> anyhow::Result<bool> {
        let path = self.0.display();
        ensure!(
            !self.0.join(RESTORING).try_exists()?,
            "a restore into {path} has not finished; if it was stopped, empty the folder and \
             restore again"
        );
        let Some(found) = self.load::<Owner>("owner") else { return Ok(false) };
        ensure!(found.cluster == owner.cluster, "{path} holds the data of another cluster");
        ensure!(found.node == owner.node, "{path} holds the data of {}", found.node);
        ensure!(
            found.founding == owner.founding,
            "{path} was written with other copies, shards, lanes or founders than the \
             configuration now has; put those back"
        );
        Ok(true)
    }

    pub fn mark(&self, owner: &Owner) -> anyhow::Result<()> {
        self.save("owner", owner)
    }

    pub fn begin_restore(&self) -> anyhow::Result<()> {
        files::replace(&self.0.join(RESTORING), "")
    }

    pub fn finish_restore(&self) -> anyhow::Result<()> {
        fs::remove_file(self.0.join(RESTORING))?;
        Ok(fs::File::open(&self.0)?.sync_all()?)
    }

    pub fn view(&self) -> Option<View> {
        self.load(VIEW)
    }

    pub fn save_view(&self, view: &View) -> anyhow::Result<()> {
        self.save(VIEW, view)
    }

    pub async fn keep_view(self, views: watch::Receiver<Arc<View>>) {
        self.keep(VIEW.into(), views, VIEW_PAUSE).await;
    }

    /// Also those of lanes that the keeper had when it ran on more cores.
    pub fn divergences(&self, lane: u16, lanes: u16) -> Vec<Divergence> {
        let files = (lane..MOST_LANES_EVER).step_by(lanes.into()).map(divergences_file);
        let mut reports: Vec<_> =
            files.filter_map(|file| self.load::<Vec<Divergence>>(&file)).flatten().collect();
        reports.sort_by_key(|report| (report.at, report.id.to_string()));
        reports.dedup_by_key(|report| report.id);
        reports
    }

    pub async fn keep_divergences(self, lane: u16, reports: watch::Receiver<Vec<Arc<Divergence>>>) {
        self.keep(divergences_file(lane), reports, DIVERGENCES_PAUSE).await;
    }

    /// Saves the newest value whenever there is one, and then pauses.
    async fn keep<T>(self, name: String, mut values: watch::Receiver<T>, pause: Duration)
    where
        T: Clone + Serialize + Send + 'static,
    {
        let mut retries = Retries::up_to(Duration::from_secs(10));
        while values.changed().await.is_ok() {
            let (dir, name, value) =
                (self.clone(), name.clone(), values.borrow_and_update().clone());
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || dir.save(&name, &value)).await
            {
                tracing::warn!(error = format!("{error:#}"), "cannot save a file; trying again");
                values.mark_changed();
                retries.wait().await;
            }
            tokio::time::sleep(pause).await;
        }
    }

    fn save(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let content = &codec::encode(value)[..];
        files::replace(&self.0.join(name), codec::encode(&(FORMAT, Seal::of(&content), content)))
    }

    fn load<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let path = self.0.join(name);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            read => read.unwrap_or_default(),
        };
        let value = match codec::decode::<(u32, Seal, &[u8])>(&bytes) {
            Ok((FORMAT, seal, content)) if seal == Seal::of(&content) => {
                codec::decode(content).ok()
            }
            _ => None,
        };
        if value.is_none() {
            tracing::error!(?path, "carrying on without a file that is damaged");
        }
        value
    }
}

fn divergences_file(lane: u16) -> String {
    format!("divergences-{lane}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(cluster: &str, node: &str, founding: u8) -> Owner {
        Owner { cluster: cluster.into(), node: node.into(), founding: Seal::of(&founding) }
    }

    #[test]
    fn another_owner_is_refused_but_damage_is_not() {
        let folder = tempfile::tempdir().unwrap();
        let (dir, ours) = (DataDir::at(folder.path()), owner("a", "keeper-0", 0));
        assert!(!dir.check(&ours).unwrap());
        dir.mark(&ours).unwrap();
        assert!(dir.check(&ours).unwrap());
        for (other, cause) in [
            (owner("b", "keeper-0", 0), "another cluster"),
            (owner("a", "keeper-1", 0), "keeper-0"),
            (owner("a", "keeper-0", 1), "founders"),
        ] {
            assert!(dir.check(&other).unwrap_err().to_string().contains(cause));
        }

        let path = folder.path().join("owner");
        let intact = fs::read(&path).unwrap();
        for bit in 0..intact.len() * 8 {
            let mut damaged = intact.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            assert!(!dir.check(&ours).unwrap());
        }
    }
}
