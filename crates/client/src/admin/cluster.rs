//! The cluster's health, put together from what each keeper says of itself and of its workers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, join3};
use serde::Serialize;
use tokio::time::{sleep, timeout};
use twinrun_proto::activity::{Activity, HOT_WINDOW, LATENCY_BOUNDS_US, LastError, Latency};
use twinrun_proto::admin::{
    AdminAnswer, AdminAsk, Counters, Health, LaneStatus, NodeAsk, ReplicaRole,
};
use twinrun_proto::client::AWAITS_WORKER;
use twinrun_proto::timeline::Affiliation;
use twinrun_proto::view::{Node, REPLICAS, Role, View};
use twinrun_proto::{Entity, Name, NodeId, ShardId};

use super::{Admin, ArchiveReport, QueueReport, ask, disks, natural, rfc3339, sum_queues, zones};
use crate::calls::Destination;
use crate::{Error, Question, survey};

const HOT_ENTITIES: usize = 10;
/// A survey costs a connection, so it is kept for keepers that have not answered by then.
const SURVEY_AFTER: Duration = Duration::from_millis(100);
/// As long as a paused keeper's status is awaited.
const SURVEY_UNTIL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct Cluster {
    pub copies: u8,
    pub nodes: Vec<NodeReport>,
    /// Summed over the keepers that answered, like `latency`.
    pub counters: BTreeMap<String, u64>,
    pub latency: LatencyReport,
    pub hot: Vec<HotEntity>,
    pub last_error: Option<ErrorReport>,
    /// Effects that are in flight or wait to be sent, by service.
    pub effects: BTreeMap<Name, QueueReport>,
    pub shards: Vec<ShardReport>,
    pub recovering: Vec<Recovering>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveReport>,
    /// What an operator should know, in words.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub name: Name,
    pub role: Role,
    pub state: Health,
    pub machine: Name,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub build: Option<String>,
    /// At the rate of the last hours, if a keeper's disk has been filling.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_full_in_days: Option<f64>,
    /// The kind of data that has grown fastest on it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_grows_by: Option<&'static str>,
    /// A keeper's own, since its process started. Absent if it did not answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counters: Option<BTreeMap<String, u64>>,
    /// How often that process has answered an invocation with each HTTP status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub answers: Option<BTreeMap<u16, u64>>,
    /// Why a keeper has not opened its disk, or what else an operator should know about that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<String>,
    /// How long the latest sync of a keeper's log took.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sync_ms: Option<u64>,
    /// How many of a keeper's effects each service has answered since its process started.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effects_answered: Option<BTreeMap<Name, u64>>,
    /// How many attempts at them have ended with no decision.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effects_failed: Option<BTreeMap<Name, u64>>,
}

/// The latest invocation that failed, was put off or was refused.
#[derive(Clone, Debug, Serialize)]
pub struct ErrorReport {
    pub at: String,
    pub handler: String,
    pub message: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct LatencyReport {
    pub bounds_us: &'static [u64],
    #[serde(flatten)]
    pub latency: Latency,
}

#[derive(Clone, Debug, Serialize)]
pub struct HotEntity {
    pub entity: Entity,
    pub shard: ShardId,
    /// An estimate, which counts calls and sends.
    pub per_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    /// `None` if no keeper that answered says that it leads.
    pub leader: Option<String>,
    pub replicas: Vec<String>,
    /// How many more of its keepers may fail at once before it stops.
    pub spare_replicas: usize,
    pub term: u64,
    pub open: u64,
    /// An estimate of the calls and sends that end there.
    pub per_s: f64,
}

/// A replica that neither votes nor answers yet.
#[derive(Clone, Debug, Serialize)]
pub struct Recovering {
    pub keeper: String,
    pub shard: ShardId,
    pub waits_for: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Placement {
    pub shard: ShardId,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
}

/// The lanes that answered, by keeper.
type Statuses = BTreeMap<NodeId, Vec<LaneStatus>>;
/// What keepers make of each worker.
type Opinions = BTreeMap<NodeId, Vec<Health>>;

impl Admin {
    /// Waits a second for a keeper that is paused, and not at all for one that is dead.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        let view = self.view().await?;
        let keepers = || view.with_role(Role::Keeper).map(|(keeper, _)| keeper);
        let lanes = keepers().map(|keeper| async move {
            self.lanes_if_allowed(keeper).await.map(|lanes| (keeper, lanes))
        });
        let answers = keepers().map(|keeper| self.http_answers_of(keeper));
        let disks = keepers().map(|keeper| self.disk_note_of(&view, keeper));
        let (statuses, answers, disks) =
            join3(join_all(lanes), join_all(answers), join_all(disks)).await;
        let mut disks: BTreeMap<_, _> = keepers().zip(disks).collect();
        let (now_known, statuses) =
            (self.client.view(), statuses.into_iter().collect::<Result<_, _>>()?);
        let opinions = self.opinions_of_workers(&now_known, &statuses).await;
        let mut cluster = Cluster::new(&now_known, &statuses, opinions);
        let mut answers: BTreeMap<_, _> = keepers().zip(answers).collect();
        for node in &mut cluster.nodes {
            node.answers = answers.remove(&NodeId::of(&node.name)).flatten();
            node.disk = disks.remove(&NodeId::of(&node.name)).flatten();
        }
        Ok(cluster)
    }

    /// In a large cluster only one keeper watches each worker. Where that one is dead or cut off,
    /// another is asked to reach the worker.
    async fn opinions_of_workers(&self, view: &View, statuses: &Statuses) -> Opinions {
        let stranded: BTreeSet<_> = without_workers(statuses).collect();
        let believed = statuses.iter().filter(|(keeper, _)| !stranded.contains(keeper));
        let mut opinions = Opinions::new();
        for (worker, health) in believed.flat_map(|(_, lanes)| lanes).flat_map(|it| &it.workers) {
            opinions.entry(*worker).or_default().push(*health);
        }
        let relays = statuses.iter().filter(|(_, lanes)| reaches_a_worker(lanes));
        let unwatched = view.with_role(Role::Worker).filter(|(worker, node)| {
            !opinions.contains_key(worker) && !view.is_quarantined(node.machine_id())
        });
        let probes = unwatched.zip(relays.cycle()).map(|((worker, _), (relay, _))| async move {
            let probe = AdminAsk::Node(worker, NodeAsk::Catalog);
            let answer = ask(&self.hasty, Destination::Keeper(*relay), probe).await;
            answer.ok().map(|_| (worker, vec![Health::Up]))
        });
        let reached = join_all(probes.collect::<Vec<_>>()).await;
        opinions.extend(reached.into_iter().flatten());
        opinions
    }

    async fn http_answers_of(&self, keeper: NodeId) -> Option<BTreeMap<u16, u64>> {
        let question = AdminAsk::Node(keeper, NodeAsk::HttpAnswers);
        match ask(&self.hasty, Destination::Keeper(keeper), question).await {
            Ok(AdminAnswer::HttpAnswers(counts)) => Some(counts),
            _ => None,
        }
    }

    /// A keeper that waits to be admitted takes no client's link, and can only be surveyed.
    async fn disk_note_of(&self, view: &View, keeper: NodeId) -> Option<String> {
        let question = AdminAsk::Node(keeper, NodeAsk::DiskCaveat);
        let caveat = ask(&self.hasty, Destination::Keeper(keeper), question);
        let survey = timeout(SURVEY_UNTIL, async {
            sleep(SURVEY_AFTER).await;
            survey::find_keeper(self.client.dialer()?, view, keeper).await
        });
        tokio::select! {
            Ok(AdminAnswer::DiskCaveat(caveat)) = caveat => caveat,
            Ok(Some(Affiliation::Arriving(it))) = survey => Some(it.waits_for),
            else => None,
        }
    }

    /// Where an entity lives. `leader` is `None` if there is none at the moment.
    pub async fn placement(&self, entity: &Entity) -> Placement {
        let shard = self.client.view().shard_of(entity);
        if self.client.leader(shard).is_none() {
            // Only the shard's own lane names its leader, and it does so before it answers a read.
            _ = self.hasty.ask(Question::Read(entity.clone())).await;
        }
        let view = self.client.view();
        Placement {
            shard,
            leader: self.client.leader(shard).map(|leader| view.name_of(leader)),
            replicas: view.replicas(shard).map(|id| view.name_of(id)).collect(),
        }
    }
}

impl Cluster {
    fn new(view: &View, statuses: &Statuses, opinions: Opinions) -> Self {
        let lanes = || statuses.values().flatten();
        let mut latency = Latency::default();
        lanes().for_each(|lane| latency.merge(&lane.activity.latency));
        let mut cluster = Self {
            copies: view.shape.copies,
            nodes: nodes(view, statuses, opinions),
            counters: sum_counters(lanes()),
            latency: LatencyReport { bounds_us: &LATENCY_BOUNDS_US, latency },
            hot: hottest(view, lanes()),
            last_error: last_error(lanes()),
            effects: sum_queues(lanes()),
            shards: shards(view, statuses),
            recovering: recovering(view, statuses),
            archive: ArchiveReport::new(view, lanes()),
            warnings: Vec::new(),
        };
        cluster.warnings = cluster.warnings(view);
        for keeper in without_workers(statuses).map(|keeper| view.name_of(keeper)) {
            let up = |node: &&mut NodeReport| *node.name == *keeper && node.state == Health::Up;
            cluster.nodes.iter_mut().filter(up).for_each(|node| node.state = Health::Slow);
            cluster
                .warnings
                .push(format!("{keeper} reaches no worker, though another keeper does"));
        }
        let usable = cluster.nodes.iter().filter(|it| it.state <= Health::Slow);
        let usable = usable.map(|it| NodeId::of(&it.name)).collect();
        cluster.warnings.extend(zones::warnings(view, &usable));
        cluster.warnings.extend(full_disks(view, statuses));
        cluster.warnings.extend(full_memories(view, statuses));
        cluster.warnings.extend(late_erasures(view, statuses));
        cluster.warnings.extend(unerased_folders(view, statuses));
        cluster.warnings.extend(cluster.archive.as_ref().and_then(ArchiveReport::warning));
        cluster.warnings.extend(waiting_split(view));
        cluster.warnings.extend(lanes().any(|it| it.awaits_worker).then(|| AWAITS_WORKER.into()));
        cluster.warnings.extend(paused_calls(lanes()));
        cluster.warnings.extend(undated_keys_in_doubt(view));
        cluster.warnings.extend(used_quotas(lanes()));
        cluster.warnings.extend(view.alarm.as_ref().map(|alarm| alarm.message.clone()));
        cluster
    }

    fn warnings(&self, view: &View) -> Vec<String> {
        let mut warnings = Vec::new();
        let leaderless = self.shards.iter().filter(|shard| shard.leader.is_none()).count();
        if leaderless > 0 {
            warnings.push(format!("{leaderless} of {} shards have no leader", self.shards.len()));
        }
        for NodeReport { name, .. } in self.nodes.iter().filter(|it| it.state == Health::Down) {
            let holds = |shard: &&ShardReport| shard.replicas.iter().any(|it| **it == **name);
            if self.shards.iter().filter(holds).any(|shard| shard.leader.is_none()) {
                warnings.push(format!("start {name}, as its shards have no leader"));
            }
        }
        let is_usable =
            |node: &&NodeReport| node.role == Role::Worker && node.state <= Health::Slow;
        let active = view.builds.active.map(|build| build.to_string());
        let usable = self.nodes.iter().filter(is_usable);
        let (serving, idle): (Vec<_>, Vec<_>) =
            usable.partition(|node| active.is_none() || node.build == active);
        let have = serving.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len();
        let need = 2 * usize::from(self.copies);
        if have < need {
            let mut warning = format!(
                "{have} worker machines are usable, and a retry on a second crew needs {need}"
            );
            if !idle.is_empty() {
                warning += "; others run a build that is not active (see `twinrun build activate`)";
            }
            warnings.push(warning);
        }
        warnings
    }
}

/// The keepers that can run no handler. If that is all of them, the fault is the workers'.
fn without_workers(statuses: &Statuses) -> impl Iterator<Item = NodeId> {
    let are_any_up = statuses.values().any(|lanes| reaches_a_worker(lanes));
    let stranded =
        move |lanes: &[LaneStatus]| are_any_up && !lanes.is_empty() && !reaches_a_worker(lanes);
    statuses.iter().filter(move |(_, lanes)| stranded(lanes)).map(|(keeper, _)| *keeper)
}

fn reaches_a_worker(lanes: &[LaneStatus]) -> bool {
    lanes.iter().flat_map(|lane| &lane.workers).any(|(_, health)| *health <= Health::Recovering)
}

fn full_disks(view: &View, statuses: &Statuses) -> impl Iterator<Item = String> {
    statuses
        .iter()
        .filter_map(|(keeper, lanes)| disks::warning(&view.name_of(*keeper).to_string(), lanes))
}

fn full_memories(view: &View, statuses: &Statuses) -> impl Iterator<Item = String> {
    statuses.iter().filter_map(|(keeper, lanes)| {
        let memory = lanes.iter().filter_map(|lane| lane.memory).find(|it| it.is_exceeded())?;
        let (name, needed, budget) =
            (view.name_of(*keeper), memory.needed >> 20, memory.budget >> 20);
        Some(format!(
            "{name} refuses new calls, as it needs {needed} MiB and has --memory-mb {budget}"
        ))
    })
}

fn late_erasures(view: &View, statuses: &Statuses) -> impl Iterator<Item = String> {
    statuses.iter().filter_map(|(keeper, lanes)| {
        let late = lanes.iter().flat_map(|lane| &lane.shards).filter(|it| it.is_erasure_late);
        let shards = Vec::from_iter(late.map(|it| it.shard.to_string())).join(", ");
        let name = view.name_of(*keeper);
        (!shards.is_empty())
            .then(|| format!("{name} is late in erasing deleted entities, in shards {shards}"))
    })
}

fn unerased_folders(view: &View, statuses: &Statuses) -> impl Iterator<Item = String> {
    statuses.iter().flat_map(move |(keeper, lanes)| {
        let name = view.name_of(*keeper);
        lanes.iter().flat_map(|lane| &lane.unerased_folders).map(move |folder| {
            format!(
                "no erasure reaches the folder {folder} of {name}, which may have deleted entities"
            )
        })
    })
}

fn waiting_split(view: &View) -> Option<String> {
    let split = view.split().filter(|split| view.is_unstarted_child(split.child))?;
    let keepers: Vec<_> = view.replicas(split.child).map(|it| view.name_of(it)).collect();
    let majority =
        if view.placement.get(&split.child)?.replicas.len() > REPLICAS { "three" } else { "two" };
    Some(format!(
        "the split of shard {} waits until {} of {} are up",
        split.parent,
        if view.is_forking(split.child) { majority } else { "all" },
        keepers.join(", ")
    ))
}

fn paused_calls<'a>(lanes: impl Iterator<Item = &'a LaneStatus>) -> Option<String> {
    let paused = lanes.flat_map(|lane| &lane.shards).filter(|it| it.are_calls_paused);
    let count = BTreeSet::from_iter(paused.map(|it| it.shard)).len();
    (count > 0).then(|| {
        format!(
            "atomic calls wait in {count} of the shards until `twinrun recover` has listed those \
             that are half done, and a recovered shard takes no new key; if that command has ended, run \
             it again"
        )
    })
}

fn undated_keys_in_doubt(view: &View) -> Option<String> {
    let again =
        if view.retention.refuse_undated_keys { ", and then refuse them again" } else { "" };
    view.doubts_undated_keys().then(|| {
        format!(
            "calls with a new undated key, and deletions with no key, get 503, as a restore or a \
             forced recovery may have lost their first run; `twinrun cancel` the key of each lost \
             call that a service's records show, and then run \
             `twinrun retention --undated-keys accept`{again}"
        )
    })
}

fn used_quotas<'a>(lanes: impl Iterator<Item = &'a LaneStatus>) -> Vec<String> {
    let names = lanes.flat_map(|lane| &lane.shards).flat_map(|it| &it.over_quota);
    let warning = |name| {
        format!(
            "what is stored for {name} has filled its quota, so work that adds to it waits or gets \
             429; nothing is lost; end its pause or outage, correct a handler whose sends multiply, \
             or raise the quota with `twinrun sends quota`"
        )
    };
    BTreeSet::from_iter(names).into_iter().map(warning).collect()
}

/// Each of [`Counters`] by its name, summed.
pub fn sum_counters<'a>(lanes: impl Iterator<Item = &'a LaneStatus>) -> BTreeMap<String, u64> {
    let by_name = |counters: Counters| -> BTreeMap<String, u64> {
        serde_json::to_value(counters).and_then(serde_json::from_value).expect("each is a number")
    };
    let mut sums = by_name(Counters::default());
    for lane in lanes {
        for (sum, count) in sums.values_mut().zip(by_name(lane.counters).into_values()) {
            *sum = sum.saturating_add(count);
        }
    }
    sums
}

fn nodes(view: &View, statuses: &Statuses, mut opinions: Opinions) -> Vec<NodeReport> {
    let lanes = |id: &NodeId| statuses.get(id).map(Vec::as_slice).filter(|it| !it.is_empty());
    let report = |(id, node): (&NodeId, &Node)| NodeReport {
        name: node.name.clone(),
        role: node.role,
        state: match node.role {
            Role::Keeper => keeper_health(view, *id, statuses.get(id).map_or(&[], Vec::as_slice)),
            Role::Worker if view.is_quarantined(node.machine_id()) => Health::Quarantined,
            Role::Worker => worker_health(opinions.remove(id).unwrap_or_default()),
        },
        machine: node.machine.clone(),
        disk_full_in_days: lanes(id).and_then(disks::days_until_full),
        disk_grows_by: lanes(id).and_then(disks::fastest_growing).map(|(part, _)| part.name()),
        zone: node.zone.clone(),
        build: node.build.map(|build| build.to_string()),
        counters: lanes(id).map(|it| sum_counters(it.iter())),
        answers: None,
        disk: None,
        sync_ms: lanes(id).and_then(|it| it.iter().map(|lane| lane.sync_ms).max()),
        effects_answered: lanes(id).map(|it| by_service(it, |it| &it.effects_answered)),
        effects_failed: lanes(id).map(|it| by_service(it, |it| &it.effects_failed)),
    };
    let mut nodes: Vec<_> = view.nodes.iter().map(report).collect();
    nodes.sort_by_key(|node| (node.role == Role::Worker, natural(&node.name)));
    nodes
}

fn keeper_health(view: &View, keeper: NodeId, lanes: &[LaneStatus]) -> Health {
    let counts = |shard| !view.is_unstarted_child(shard);
    let replicas = || lanes.iter().flat_map(|lane| &lane.shards).filter(|it| counts(it.shard));
    let is_cut_off = replicas().any(|it| it.leader.is_none());
    let mut due = view.placement.keys().filter(|shard| view.counts_on(**shard, keeper));
    let lacks_a_replica = due.any(|shard| replicas().all(|it| it.shard != *shard));
    if lanes.is_empty() {
        Health::Down
    } else if lacks_a_replica
        || lanes.iter().any(|lane| lane.is_stopping)
        || replicas().any(|it| matches!(it.role, ReplicaRole::Recovering(_)))
    {
        Health::Recovering
    } else if is_cut_off || lanes.iter().any(|lane| lane.is_disk_full) {
        Health::Slow
    } else {
        Health::Up
    }
}

/// The median opinion, because a keeper that is itself partly cut off finds workers down.
fn worker_health(mut opinions: Vec<Health>) -> Health {
    opinions.sort_unstable();
    opinions.get(opinions.len().saturating_sub(1) / 2).copied().unwrap_or(Health::Down)
}

fn by_service(
    lanes: &[LaneStatus],
    counts: fn(&Activity) -> &BTreeMap<Name, u64>,
) -> BTreeMap<Name, u64> {
    let mut sums = BTreeMap::new();
    for (service, count) in lanes.iter().flat_map(|lane| counts(&lane.activity)) {
        *sums.entry(service.clone()).or_default() += count;
    }
    sums
}

fn per_second(in_window: u64) -> f64 {
    in_window as f64 / HOT_WINDOW.as_secs_f64()
}

fn hottest<'a>(view: &View, lanes: impl Iterator<Item = &'a LaneStatus>) -> Vec<HotEntity> {
    let mut counts: Vec<_> = lanes.flat_map(|lane| &lane.activity.hot).collect();
    counts.sort_by_key(|(_, count)| Reverse(*count));
    let rate = |(entity, count): &(Entity, u64)| HotEntity {
        entity: entity.clone(),
        shard: view.shard_of(entity),
        per_s: per_second(*count),
    };
    counts.into_iter().take(HOT_ENTITIES).map(rate).collect()
}

fn last_error<'a>(lanes: impl Iterator<Item = &'a LaneStatus>) -> Option<ErrorReport> {
    let errors = lanes.filter_map(|lane| lane.activity.last_error.clone());
    let LastError { at, handler, message } = errors.max_by_key(|error| error.at)?;
    Some(ErrorReport { at: rfc3339(at), handler, message })
}

fn shards(view: &View, statuses: &Statuses) -> Vec<ShardReport> {
    let blank = |shard| {
        let replicas = view.replicas(shard).map(|id| view.name_of(id)).collect();
        let counts = statuses.values().flatten().filter_map(|it| it.activity.by_shard.get(&shard));
        let per_s = per_second(counts.sum());
        (
            shard,
            ShardReport {
                shard,
                leader: None,
                replicas,
                spare_replicas: 0,
                term: 0,
                open: 0,
                per_s,
            },
        )
    };
    let mut reports: BTreeMap<_, _> = view.placement.keys().copied().map(blank).collect();
    for (keeper, lanes) in statuses {
        for status in lanes.iter().flat_map(|lane| &lane.shards) {
            let Some(report) = reports.get_mut(&status.shard) else { continue };
            // A deposed leader may not know it yet, so the later term wins.
            if status.role == ReplicaRole::Leader && status.term >= report.term {
                report.leader = Some(view.name_of(*keeper));
                (report.term, report.open) = (status.term, status.open);
                // The leader takes a moment to miss a keeper that has just died.
                report.spare_replicas =
                    status.spare_replicas(|it| has_vote(statuses.get(&it), status.shard));
            }
        }
    }
    reports.into_values().filter(|it| !view.is_unstarted_child(it.shard)).collect()
}

fn has_vote(lanes: Option<&Vec<LaneStatus>>, shard: ShardId) -> bool {
    let staying = lanes.into_iter().flatten().filter(|lane| !lane.is_stopping);
    let mut replicas = staying.flat_map(|lane| &lane.shards);
    replicas.any(|it| it.shard == shard && !matches!(it.role, ReplicaRole::Recovering(_)))
}

fn recovering(view: &View, statuses: &Statuses) -> Vec<Recovering> {
    let mut found = Vec::new();
    for (keeper, lanes) in statuses {
        for status in lanes.iter().flat_map(|lane| &lane.shards) {
            if let ReplicaRole::Recovering(waits_for) = &status.role {
                let (keeper, waits_for) = (view.name_of(*keeper), waits_for.clone());
                found.push(Recovering { keeper, shard: status.shard, waits_for });
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use twinrun_proto::BuildId;
    use twinrun_proto::admin::ShardStatus;
    use twinrun_proto::view::Shape;

    use super::*;

    fn replica(shard: ShardId, leader: Option<NodeId>) -> ShardStatus {
        ShardStatus {
            shard,
            role: ReplicaRole::Follower,
            term: 1,
            leader,
            agreed: 1,
            open: 0,
            voters: Vec::new(),
            quorum: twinrun_proto::Quorum::of(3),
            failing: Vec::new(),
            restorable: None,
            are_calls_paused: false,
            is_erasure_late: false,
            over_quota: Vec::new(),
            needs_restore: false,
            is_base_late: false,
            archive_wait: None,
        }
    }

    #[test]
    fn a_late_base_is_warned_of_although_cuts_keep_coming() {
        let mut view = View::founding(
            twinrun_proto::view::Shape { copies: 2, shards: 1 },
            vec![twinrun_proto::view::Node::named("k", twinrun_proto::view::Role::Keeper)],
        );
        view.retention.archive = true;
        for is_base_late in [false, true] {
            let to = twinrun_proto::Timestamp(u64::MAX);
            let restorable = Some(twinrun_proto::archive::Restorable {
                to,
                known_for: Duration::ZERO,
                size: Default::default(),
                keeps_versions: false,
            });
            let shards =
                vec![ShardStatus { restorable, is_base_late, ..replica(ShardId(0), None) }];
            let lanes = [LaneStatus { shards, ..LaneStatus::default() }];
            let warning = ArchiveReport::new(&view, lanes.iter()).unwrap().warning();
            assert_eq!(warning.is_some(), is_base_late, "{warning:?}");
        }
    }

    #[test]
    fn atomic_calls_that_wait_for_a_recovery_are_warned_of() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        for are_calls_paused in [false, true] {
            let shards = vec![ShardStatus { are_calls_paused, ..replica(ShardId(0), None) }];
            let lanes = vec![LaneStatus { shards, ..LaneStatus::default() }];
            let statuses = [(NodeId::of("k0"), lanes)].into();
            let warnings = Cluster::new(&view, &statuses, Opinions::new()).warnings;
            assert_eq!(
                warnings.iter().any(|it| it.contains("atomic calls wait")),
                are_calls_paused
            );
        }
    }

    #[test]
    fn a_keeper_that_waits_for_a_worker_is_warned_of() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        for awaits_worker in [false, true] {
            let lanes = vec![LaneStatus { awaits_worker, ..LaneStatus::default() }];
            let statuses = [(NodeId::of("k0"), lanes)].into();
            let warnings = Cluster::new(&view, &statuses, Opinions::new()).warnings;
            assert_eq!(warnings.iter().any(|it| it == AWAITS_WORKER), awaits_worker);
        }
    }

    #[test]
    fn a_keeper_is_up_only_if_it_can_do_its_work() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let (keeper, view) =
            (keepers[0].id(), View::founding(Shape { copies: 3, shards: 1 }, keepers.into()));
        let [directory, led] = [ShardId::DIRECTORY, ShardId(0)].map(|it| replica(it, Some(keeper)));
        for (shards, is_disk_full, expected) in [
            (vec![directory.clone(), led.clone()], false, Health::Up),
            (vec![directory.clone(), led], true, Health::Slow),
            (vec![directory.clone(), replica(ShardId(0), None)], false, Health::Slow),
            (vec![directory], false, Health::Recovering),
            (vec![], false, Health::Recovering),
        ] {
            let lanes = [LaneStatus { shards, is_disk_full, ..LaneStatus::default() }];
            assert_eq!(keeper_health(&view, keeper, &lanes), expected, "{lanes:?}");
        }
    }

    #[test]
    fn workers_of_a_build_that_is_not_active_are_not_counted_as_usable() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let mut view = View::founding(Shape { copies: 2, shards: 1 }, keepers.into());
        let [old, new] = [1, 2].map(BuildId);
        let mut opinions = Opinions::new();
        for name in ["w0", "w1", "w2", "w3"] {
            let worker = Node { build: Some(new), ..Node::named(name, Role::Worker) };
            opinions.insert(worker.id(), vec![Health::Up]);
            view.nodes.insert(worker.id(), worker);
        }
        let mut warning_with = |active| {
            view.builds.active = Some(active);
            let warnings = Cluster::new(&view, &Statuses::new(), opinions.clone()).warnings;
            warnings.into_iter().find(|warning| warning.contains("worker machines"))
        };
        assert_eq!(warning_with(new), None);
        let warning = warning_with(old).expect("nothing can run");
        assert!(warning.starts_with("0 ") && warning.contains("build activate"), "{warning}");
        // The dashboard looks for these words.
        assert!(warning.contains("0 worker machines are usable") && warning.contains("not active"));
    }

    #[test]
    fn a_shard_has_spare_replicas_only_where_its_leader_and_they_themselves_say_so() {
        let keepers = ["k0", "k1", "k2", "k3", "k4"].map(|name| Node::named(name, Role::Keeper));
        let ids = keepers.clone().map(|it| it.id());
        let view = View::founding(Shape { copies: 3, shards: 1 }, keepers.into());
        for (answering, failing, expected) in
            [(5, 5, 2), (4, 5, 1), (5, 4, 1), (4, 3, 0), (2, 5, 0)]
        {
            let status = |keeper| ShardStatus {
                role: if keeper == ids[0] { ReplicaRole::Leader } else { ReplicaRole::Follower },
                voters: ids.into(),
                quorum: twinrun_proto::Quorum::of(5),
                failing: ids[failing..].into(),
                ..replica(ShardId(0), Some(ids[0]))
            };
            let lanes = |it| vec![LaneStatus { shards: vec![status(it)], ..LaneStatus::default() }];
            let statuses = ids[..answering].iter().map(|it| (*it, lanes(*it))).collect();
            assert_eq!(shards(&view, &statuses)[0].spare_replicas, expected, "{answering} answer");
        }
    }

    #[test]
    fn a_zone_that_shards_or_crews_cannot_do_without_is_warned_of() {
        for (keepers, workers, expected) in [
            ("abc", "abcab", None),
            ("aaa", "aaaaa", None),
            ("aba", "abcab", Some("zone a would stop 2 shards")),
            ("abc", "abcaa", Some("zone a would leave 2 worker machines, and a crew needs 3")),
        ] {
            let nodes = |zones: &'static str, role| {
                zones.chars().enumerate().map(move |(nth, zone)| Node {
                    zone: Some(zone.to_string().into()),
                    ..Node::named(&format!("{role:?}-{nth}"), role)
                })
            };
            let shape = Shape { copies: 3, shards: 1 };
            let mut view = View::founding(shape, nodes(keepers, Role::Keeper).collect());
            view.nodes.extend(nodes(workers, Role::Worker).map(|it| (it.id(), it)));
            let opinions = view.nodes.keys().map(|it| (*it, vec![Health::Up])).collect();
            let mut warnings = Cluster::new(&view, &Statuses::new(), opinions).warnings;
            warnings.retain(|it| it.contains("zone"));
            assert_eq!(warnings.len(), usize::from(expected.is_some()), "{warnings:?}");
            assert!(expected.is_none_or(|it| warnings[0].contains(it)), "{warnings:?}");
        }
    }

    #[test]
    fn each_keeper_with_a_full_disk_is_named_once() {
        let keeper = |name| Node::named(name, Role::Keeper);
        let shape = Shape { copies: 3, shards: 2 };
        let view = View::founding(shape, ["k0", "k1", "k2"].map(keeper).into());
        let lanes = |is_disk_full| vec![LaneStatus { is_disk_full, ..LaneStatus::default() }; 2];
        let statuses = [(NodeId::of("k0"), lanes(false)), (NodeId::of("k1"), lanes(true))].into();
        let mut warnings = Cluster::new(&view, &statuses, Opinions::new()).warnings;
        warnings.retain(|warning| warning.contains("disk"));
        assert_eq!(warnings, ["the disk of k1 is full"]);
    }
}
