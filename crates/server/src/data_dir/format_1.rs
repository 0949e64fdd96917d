//! Reads the files of Twinrun 0.1, which knew of no history.

use std::collections::BTreeSet;

use twinrun_net::config::Config;
use twinrun_proto::divergence::Divergence;
use twinrun_proto::history::Beginning;
use twinrun_proto::view::View;
use twinrun_proto::{HistoryId, Name, NodeId, Seal};

use super::{DataDir, OWNER, VIEW};

const FORMAT: u32 = 1;
/// Release 0.1 forgets retired builds beyond so many, the oldest first.
const RETIRED_BUILDS: usize = 16;

impl DataDir {
    /// The cluster and the node.
    pub(super) fn owner_in_format_1(&self) -> Option<(Name, Name)> {
        self.load::<(Name, Name, Seal)>(OWNER, FORMAT).map(|(cluster, node, _)| (cluster, node))
    }

    pub(super) fn divergences_in_format_1(&self, file: &str) -> Option<Vec<Divergence>> {
        let reports = self.load::<Vec<twinrun_released::divergence::Divergence>>(file, FORMAT)?;
        Some(reports.into_iter().map(twinrun_shard::migration::divergence::report).collect())
    }

    pub(super) fn view_in_format_1(&self, cluster: &str, config: &Config) -> View {
        let saved = self.load::<twinrun_released::view::View>(VIEW, FORMAT);
        let view =
            saved.map_or_else(|| config.founding_view(), twinrun_shard::migration::view::view);
        let history = history_of(cluster, &view, config).unwrap_or_default();
        View { history, beginning: Beginning::Migration, ..view }
    }
}

/// Each keeper works out the history alone, so it must follow from what all of them store.
/// Two clusters with the same credentials still differ in the microsecond at which their first
/// worker joined. A keeper that never heard of a worker leaves the history to its peers.
///
/// So does one that may have forgotten the first build, as a keeper with an older view has forgotten
/// fewer. A founder then draws the history, which it can only if the founders hold all the shards.
pub(super) fn history_of(cluster: &str, view: &View, config: &Config) -> Option<HistoryId> {
    let holders: BTreeSet<_> = view.placement.values().flat_map(|it| it.holders()).collect();
    let can_draw = holders == config.founders.iter().map(|it| NodeId::of(&it.name)).collect();
    let builds = &view.builds.registered;
    let first_joined = builds.values().min().filter(|_| builds.len() < RETIRED_BUILDS || !can_draw);
    first_joined.map(|at| HistoryId(Seal::of(&(cluster, at)).0))
}
