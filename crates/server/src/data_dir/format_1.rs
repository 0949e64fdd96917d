//! Reads the files of Twinrun 0.1, which knew of no history.

use twinrun_files::Result;
use twinrun_net::config::Config;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::timeline::Beginning;
use twinrun_proto::view::View;
use twinrun_proto::{Name, Seal, TimelineId};

use super::{DataDir, OWNER, VIEW};

const FORMAT: u32 = 1;

impl DataDir {
    /// The cluster and the node.
    pub(super) fn owner_in_format_1(&self) -> Result<Option<(Name, Name)>> {
        let owner = self.load::<(Name, Name, Seal)>(OWNER, FORMAT)?;
        Ok(owner.map(|(cluster, node, _)| (cluster, node)))
    }

    pub(super) fn divergences_in_format_1(&self, file: &str) -> Result<Vec<Divergence>> {
        let reports = self.load::<Vec<twinrun_released::divergence::Divergence>>(file, FORMAT)?;
        Ok(reports
            .into_iter()
            .flatten()
            .map(twinrun_shard::migration::divergence::report)
            .collect())
    }

    pub(super) fn view_in_format_1(&self, cluster: &str, config: &Config) -> Result<View> {
        let saved = self.load::<twinrun_released::view::View>(VIEW, FORMAT)?;
        let view =
            saved.map_or_else(|| config.founding_view(), twinrun_shard::migration::view::view);
        let history = history_of(cluster, &view).unwrap_or_default();
        Ok(View { history, beginning: Beginning::Migration, ..view })
    }
}

/// Each keeper works out the history alone, so it must follow from what all of them store.
/// Two clusters with the same credentials still differ in the microsecond at which their first
/// worker joined. A keeper that never heard of a worker leaves the history to its peers.
pub(super) fn history_of(cluster: &str, view: &View) -> Option<TimelineId> {
    let first_joined = view.builds.registered.values().min();
    first_joined.map(|at| TimelineId(Seal::of(&(cluster, at)).0))
}
