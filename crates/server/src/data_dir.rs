//! The files that the shell keeps beside the shards: whose they are, which history they belong to,
//! the last view, the divergence reports, and the requests that are withheld.
//!
//! Any may be missing, old or damaged, like anything else on a keeper's disk. So the history is
//! written three times: in `owner`, in `view`, and as the name of an empty file.

#[cfg(test)]
mod erasure_tests;
mod format_1;
mod home;
mod lock;
mod unowned;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use twinrun_files::{AccessError, exists};
use twinrun_net::config::Config;
use twinrun_net::provision::private_folder;
use twinrun_net::{Identity, Retries, files};
use twinrun_proto::divergence::Divergence;
use twinrun_proto::incident::Withheld;
use twinrun_proto::timeline::{Beginning, RestoreId};
use twinrun_proto::view::View;
use twinrun_proto::{Name, NodeId, Seal, TimelineId, codec};

pub(crate) use self::home::{HomeRecord, boot_seal, machine_seal};
pub(crate) use self::lock::Folder;

const FORMAT: u32 = 2;
const MOST_LANES_EVER: u16 = 256;
const OWNER: &str = "owner";
const VIEW: &str = "view";
const HISTORY_PREFIX: &str = "history-";
/// Exists while a restore fills the folder. A keeper would take its missing shards for empty ones.
const RESTORING: &str = "restoring";
/// These bound what a wave of joining workers, or of divergences, asks of the disk.
const VIEW_PAUSE: Duration = Duration::from_millis(20);
const DIVERGENCES_PAUSE: Duration = Duration::from_secs(1);
const WITHHELD_PAUSE: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
struct Owner {
    cluster: Name,
    node: Name,
    /// The view that this disk started with.
    view: View,
}

/// What a data directory says of the cluster that wrote it.
#[derive(Debug, PartialEq)]
pub enum Past {
    Nothing,
    /// It has data, from a backup or from an upgrade, for a history that has yet to be drawn.
    Unstarted(View),
    Member(View),
    /// Both copies of the view are damaged.
    Viewless(TimelineId),
}

impl Past {
    fn of(view: View) -> Self {
        if view.history == TimelineId::default() {
            Self::Unstarted(view)
        } else {
            Self::Member(view)
        }
    }

    pub(crate) fn history(&self) -> Option<TimelineId> {
        match self {
            Self::Nothing | Self::Unstarted(_) => None,
            Self::Member(view) => Some(view.history),
            Self::Viewless(history) => Some(*history),
        }
    }

    /// The restore that filled this keeper's disk, if no history has begun on it.
    pub(crate) fn restore_of(&self, keeper: NodeId) -> Option<RestoreId> {
        let Self::Unstarted(view) = self else { return None };
        view.added.restores.get(&keeper).copied()
    }

    /// The data that it would bring to a history.
    pub(crate) fn holds(&self) -> Beginning {
        if let Self::Unstarted(view) = self { view.beginning } else { Beginning::Empty }
    }
}

#[derive(Clone)]
pub struct DataDir(PathBuf);

impl DataDir {
    pub fn at(path: &Path) -> Self {
        Self(path.to_owned())
    }

    /// Fails if the folder is another node's.
    pub fn past(&self, node: &Identity, config: &Config) -> anyhow::Result<Past> {
        let path = self.0.display();
        ensure!(
            !exists(&self.0.join(RESTORING))?,
            "a restore into {path} has not finished; if it was stopped, empty the folder and \
             restore again"
        );
        let owner = self.load::<Owner>(OWNER, FORMAT)?;
        let names = owner.as_ref().map(|owner| (owner.cluster.clone(), owner.node.clone()));
        let names = if names.is_some() { names } else { self.owner_in_format_1()? };
        if let Some((cluster, name)) = &names {
            ensure!(*cluster == node.cluster, "{path} holds the data of another cluster");
            ensure!(*name == node.name, "{path} holds the data of {name}");
        }

        let views = owner.map(|owner| owner.view).into_iter().chain(self.load(VIEW, FORMAT)?);
        let (views, mut histories): (Vec<View>, _) = (views.collect(), self.marked_histories()?);
        histories.extend(views.iter().map(|view| view.history));
        histories.remove(&TimelineId::default());
        ensure!(histories.len() <= 1, "{path} mixes the files of two timelines; set it aside");
        let history = histories.pop_first();
        // The one that was saved last. It may have replaced a wrong one with a higher version.
        let view = views.into_iter().rfind(|view| history.is_none_or(|it| it == view.history));
        Ok(match (view, history) {
            (Some(view), _) => Past::of(view),
            (None, Some(history)) => Past::Viewless(history),
            (None, None) if names.is_some() || exists(&self.0.join("stores"))? => {
                Past::of(self.view_in_format_1(&node.cluster, config)?)
            }
            (None, None) => Past::Nothing,
        })
    }

    /// Binds the folder to this node and to the view's history, if that has been drawn.
    pub fn enter(&self, node: &Identity, view: &View) -> anyhow::Result<()> {
        private_folder(&self.0)?;
        let (cluster, node) = (node.cluster.clone(), node.name.clone());
        self.save(OWNER, &Owner { cluster, node, view: view.clone() })?;
        self.save(VIEW, view)?;
        if view.history != TimelineId::default() {
            files::replace(&self.0.join(format!("{HISTORY_PREFIX}{}", view.history)), "")?;
        }
        Ok(())
    }

    /// Whether [`DataDir::enter`] has nothing to repair.
    pub(crate) fn is_bound(&self) -> Result<bool, AccessError> {
        let marked = self.marked_histories()?;
        Ok(self.load::<Owner>(OWNER, FORMAT)?.is_some_and(|it| marked.contains(&it.view.history)))
    }

    fn marked_histories(&self) -> Result<BTreeSet<TimelineId>, AccessError> {
        let history = |path: PathBuf| {
            let number = path.file_name()?.to_str()?.strip_prefix(HISTORY_PREFIX)?;
            u64::from_str_radix(number, 16).ok().map(TimelineId)
        };
        Ok(twinrun_files::list(&self.0)?.into_iter().filter_map(history).collect())
    }

    pub fn begin_restore(&self) -> anyhow::Result<()> {
        files::replace(&self.0.join(RESTORING), "")
    }

    pub fn finish_restore(&self) -> anyhow::Result<()> {
        fs::remove_file(self.0.join(RESTORING))?;
        Ok(fs::File::open(&self.0)?.sync_all()?)
    }

    pub async fn keep_view(
        self,
        views: watch::Receiver<Arc<View>>,
        note_saved: impl Fn(Arc<View>),
    ) {
        self.keep(VIEW.into(), views, VIEW_PAUSE, note_saved).await;
    }

    /// Also those of lanes that the keeper had when it ran on more cores. These move to this lane's
    /// file, which is the only one that its erasures reach.
    pub fn divergences(&self, lane: u16, lanes: u16) -> Result<Vec<Divergence>, AccessError> {
        let files = (lane..MOST_LANES_EVER).step_by(lanes.into()).map(divergences_file);
        let (own, mut reports, mut inherited) = (divergences_file(lane), Vec::new(), Vec::new());
        for file in files {
            if file != own && exists(&self.0.join(&file))? {
                inherited.push(self.0.join(&file));
            }
            reports.extend(match self.load(&file, FORMAT)? {
                Some(saved) => saved,
                None => self.divergences_in_format_1(&file)?,
            });
        }
        reports.sort_by_key(|report| (report.at, report.id.to_string()));
        reports.dedup_by_key(|report| report.id);
        if !inherited.is_empty() {
            // On a full disk the reports live on only in memory, which is better than to outlive an erasure.
            let saved = self.save(&own, &reports);
            let removed = inherited.iter().try_for_each(fs::remove_file);
            if let Err(error) = saved.and(removed.map_err(Into::into)) {
                tracing::warn!(error = format!("{error:#}"), "cannot move divergence reports");
            }
        }
        Ok(reports)
    }

    pub async fn keep_divergences(self, lane: u16, reports: watch::Receiver<Vec<Arc<Divergence>>>) {
        self.keep(divergences_file(lane), reports, DIVERGENCES_PAUSE, drop).await;
    }

    pub fn withheld(&self, lane: u16) -> Result<Withheld, AccessError> {
        Ok(self.load(&withheld_file(lane), FORMAT)?.unwrap_or_default())
    }

    pub async fn keep_withheld(self, lane: u16, withheld: watch::Receiver<Withheld>) {
        self.keep(withheld_file(lane), withheld, WITHHELD_PAUSE, drop).await;
    }

    /// Saves the newest value whenever there is one, and then pauses.
    async fn keep<T>(
        self,
        name: String,
        mut values: watch::Receiver<T>,
        pause: Duration,
        note_saved: impl Fn(T),
    ) where
        T: Clone + Serialize + Send + 'static,
    {
        let mut retries = Retries::up_to(Duration::from_secs(10));
        while values.changed().await.is_ok() {
            let (dir, name, value) =
                (self.clone(), name.clone(), values.borrow_and_update().clone());
            let save = move || dir.save(&name, &value).map(|()| value);
            match tokio::task::spawn_blocking(save).await {
                Ok(Ok(value)) => note_saved(value),
                Ok(Err(error)) => {
                    tracing::warn!(
                        error = format!("{error:#}"),
                        "cannot save a file; trying again"
                    );
                    values.mark_changed();
                    retries.wait().await;
                }
                Err(_) => {}
            }
            tokio::time::sleep(pause).await;
        }
    }

    fn save(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        let content = &codec::encode(value)[..];
        files::replace(&self.0.join(name), codec::encode(&(FORMAT, Seal::of(&content), content)))
    }

    /// `None` if the file is missing, damaged, or in another format.
    fn load<T: DeserializeOwned>(&self, name: &str, format: u32) -> Result<Option<T>, AccessError> {
        let path = self.0.join(name);
        let Some(bytes) = twinrun_files::read(&path)? else { return Ok(None) };
        let value = match codec::decode::<(u32, Seal, &[u8])>(&bytes) {
            Ok((found, seal, content)) if seal == Seal::of(&content) => {
                if found != format {
                    return Ok(None);
                }
                codec::decode(content).ok()
            }
            _ => None,
        };
        if value.is_none() {
            twinrun_storage::note_damage();
            tracing::error!(?path, "carrying on without a file that is damaged");
        }
        Ok(value)
    }
}

fn withheld_file(lane: u16) -> String {
    format!("withheld-{lane}")
}

fn divergences_file(lane: u16) -> String {
    format!("divergences-{lane}")
}

#[cfg(test)]
mod tests;
