//! `/metrics`. Each keeper reports its own share, so that sums over keepers count nothing twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use hyper::{Method, StatusCode};
use prometheus::proto::{
    Bucket, Counter, Gauge, Histogram, LabelPair, Metric, MetricFamily, MetricType,
};
use serde::Serialize;
use twinrun_client::Client;
use twinrun_client::admin::{ArchiveReport, Backlog, Tallies, sum_counters, sum_queues, word};
use twinrun_proto::activity::{
    Activity, CallResult, HandlerActivity, LATENCY_BOUNDS_US, Latency, STAGES,
};
use twinrun_proto::admin::{Health, LaneStatus, ReplicaRole, ShardStatus, WaitReason};
use twinrun_proto::disk_use::{DiskUse, PartUse, disk_use};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Name, NodeId, ShardId};

use crate::response::{self, Response};
use crate::{Code, Host, Problem, Vitals};

/// Half of the time for which Prometheus waits by default.
const BACKLOG_PATIENCE: Duration = Duration::from_secs(5);

/// For the whole process, as the next scrape may come to another thread, and so to another client.
static TALLIES: LazyLock<Tallies> = LazyLock::new(Tallies::default);

/// This process's answers to invocations, by status,
static INVOCATION_ANSWERS: [AtomicU64; 600] = [const { AtomicU64::new(0) }; 600];
/// and to all other requests.
static OTHER_ANSWERS: [AtomicU64; 600] = [const { AtomicU64::new(0) }; 600];
/// Its answers of 500 and above to any request about an entity, reads included.
static FAILED_CALLS: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_response(method: &Method, path: &str, status: StatusCode) {
    let is_call = path.starts_with("/v1/entities/");
    if is_call && status.is_server_error() {
        FAILED_CALLS.fetch_add(1, Relaxed);
    }
    let is_invocation = is_call && method == Method::POST;
    let counts = if is_invocation { &INVOCATION_ANSWERS } else { &OTHER_ANSWERS };
    counts[usize::from(status.as_u16())].fetch_add(1, Relaxed);
}

/// How often this process has answered an invocation with each status.
pub fn invocation_answers() -> BTreeMap<u16, u64> {
    let counts = INVOCATION_ANSWERS.iter().map(|count| count.load(Relaxed));
    (0..).zip(counts).filter(|(_, count)| *count > 0).collect()
}

pub(crate) async fn scrape(client: &Client, host: &Host) -> Result<Response, Problem> {
    let admin = client.admin();
    let view = admin.view().await?;
    let lanes = admin.lanes_of(host.keeper).await;
    // A sum that missed a lane would look like a counter's reset, and then like a burst.
    if lanes.is_empty() {
        return Err(Problem::new(Code::Unavailable, "this keeper did not answer"));
    }
    let mut replicas: Vec<&ShardStatus> = lanes.iter().flat_map(|lane| &lane.shards).collect();
    replicas.retain(|replica| !view.is_unstarted_child(replica.shard));
    let led = replicas
        .iter()
        .filter(|it| it.role == ReplicaRole::Leader && it.shard != ShardId::DIRECTORY);
    let backlogs = join_all(led.map(|replica| {
        TALLIES.note_term(replica.shard, replica.term);
        admin.backlog(replica.shard, BACKLOG_PATIENCE, &TALLIES)
    }))
    .await;

    let mut page = Page::default();
    let is_ready = (host.passes)(crate::HealthCheck::Ready);
    page.gauge("ready", "Whether /healthz answers 200", [(None, is_ready.into())]);
    let is_disk_full = lanes.iter().any(|lane| lane.is_disk_full);
    page.gauge("disk_full", "Whether this keeper's disk is full", [(None, is_disk_full.into())]);
    let full_in = lanes.iter().filter_map(|lane| lane.disk_full_in).min();
    let help = "How long this keeper's disk will last at its recent growth, or 2^64 with none";
    page.gauge(
        "disk_full_in_seconds",
        help,
        [(None, full_in.map_or(u64::MAX, |time| time.as_secs()))],
    );
    page.disk_use(&disk_use(&lanes));
    page.vitals((host.vitals)());
    page.memory(lanes.iter().find_map(|lane| lane.memory).unwrap_or_default());
    page.counters(&lanes);
    page.replicas(&replicas, &lanes);
    page.workers(&lanes, &view);
    page.backlog(&backlogs);
    page.queues(&lanes);
    page.directory(&view);
    page.archive(&lanes, &view);
    page.latency(&lanes);
    page.handlers(&lanes);
    let text = prometheus::TextEncoder.encode_to_string(&page.0).expect("no family is empty");
    Ok(response::bytes(StatusCode::OK, prometheus::TEXT_FORMAT, text.into()))
}

#[derive(Default)]
struct Page(Vec<MetricFamily>);

/// A value, with a label's name and value if it has one.
type Sample = (Option<(&'static str, String)>, u64);

impl Page {
    fn disk_use(&mut self, parts: &DiskUse) {
        let by_part = |value: fn(&PartUse) -> u64| {
            parts.iter().map(move |(part, it)| (Some(("part", part.name().to_owned())), value(it)))
        };
        self.gauge("stored_bytes", "The files of this keeper's stores", by_part(|it| it.bytes));
        let help = "How fast those have grown in the last hours";
        self.gauge("stored_growth_bytes_per_day", help, by_part(|it| it.growth_per_day));
    }

    fn memory(&mut self, memory: twinrun_proto::disk::Memory) {
        self.gauge("memory_budget_bytes", "This keeper's --memory-mb", [(None, memory.budget)]);
        let help = "The least memory that it could do with. Over its budget, it refuses new calls";
        self.gauge("memory_needed_bytes", help, [(None, memory.needed)]);
        self.gauge("cached_state_bytes", "The memory that states take", [(None, memory.states)]);
        let readers = [("background", memory.fetched_states), ("lane", memory.unfetched_states)];
        let reads = readers.map(|(by, count)| (Some(("by", by.to_owned())), count));
        self.counter("cold_states_total", "States that were looked up on the disk", reads);
    }

    fn vitals(&mut self, vitals: Vitals) {
        let own = [(vitals.certificate_expires, "keeper"), (vitals.https_expires, "https")];
        let worker = vitals.worker_expires.map(|(at, name)| (at, format!("worker {name}")));
        let expiries = own.into_iter().map(|(at, of)| (at, of.to_owned())).chain(worker);
        self.gauge(
            "certificate_expiry_timestamp_seconds",
            "When this keeper's certificates expire, and the first of the workers'",
            expiries.map(|(at, of)| (Some(("of", of)), at.max(0) as u64)),
        );
        let help = "Credentials and configuration files that this keeper could not take up";
        self.gauge("rejected_files", help, [(None, vitals.rejected_files as u64)]);
        let help = "When this process last found damage on its disk, or 0";
        self.gauge("disk_damage_timestamp_seconds", help, [(None, vitals.last_disk_damage)]);
        let help = "Spans of archived history that this keeper's last scrub could not read";
        self.gauge("archive_damaged_spans", help, [(None, vitals.lost_spans)]);
        let help = "Reads of the disk for an ID, a state or a history page that was not there";
        self.counter("vain_reads_total", help, [(None, vitals.vain_reads)]);
        let help = "Spans that the collector did not take";
        self.counter("dropped_spans_total", help, [(None, vitals.dropped_spans)]);
    }

    fn counters(&mut self, lanes: &[LaneStatus]) {
        for (name, count) in sum_counters(lanes.iter()) {
            let help = format!("This keeper's part of the cluster's `{name}` counter");
            self.counter(&format!("{name}_total"), &help, [(None, count)]);
        }
        let both = INVOCATION_ANSWERS.iter().zip(&OTHER_ANSWERS);
        let counts = both.map(|(one, other)| one.load(Relaxed) + other.load(Relaxed)).enumerate();
        let seen = counts.filter(|(_, count)| *count > 0);
        let samples = seen.map(|(status, count)| (Some(("status", status.to_string())), count));
        self.counter("http_responses_total", "HTTP answers", samples);
        let help = "Invocations and reads over HTTP that got a status of 500 or above";
        self.counter("http_failed_calls_total", help, [(None, FAILED_CALLS.load(Relaxed))]);
        let help = "Lines of the log that were dropped because its reader fell behind";
        self.counter(
            "dropped_log_lines_total",
            help,
            [(None, twinrun_net::log_relay::dropped_lines())],
        );
    }

    fn replicas(&mut self, replicas: &[&ShardStatus], lanes: &[LaneStatus]) {
        let count = |chosen: &dyn Fn(&ShardStatus) -> bool| {
            replicas.iter().filter(|replica| chosen(replica)).count() as u64
        };
        let role_of = |replica: &ShardStatus| match replica.role {
            ReplicaRole::Leader => "leader",
            ReplicaRole::Follower => "follower",
            ReplicaRole::Recovering(_) => "recovering",
        };
        let roles = ["leader", "follower", "recovering"]
            .map(|role| (Some(("role", role.into())), count(&|it| role_of(it) == role)));
        self.gauge("replicas", "This keeper's replicas", roles);
        let leaderless = count(&|replica| replica.leader.is_none());
        self.gauge("leaderless_replicas", "Replicas that know of no leader", [(None, leaderless)]);
        let led = replicas.iter().filter(|it| it.role == ReplicaRole::Leader);
        let spare = led.map(|it| (None, it.spare_replicas(|_| true) as u64)).min();
        let help = "How many more keepers may fail at once before a shard that it leads stops";
        self.gauge("spare_replicas", help, spare);
        let help = "Replicas and stray folders whose files may have a deleted entity past its time";
        let folders = lanes.iter().flat_map(|lane| &lane.unerased_folders).count() as u64;
        self.gauge("late_erasures", help, [(None, count(&|it| it.is_erasure_late) + folders)]);
        let help = "Shards that it leads in which the quota of stored sends stops work";
        let stopped = count(&|replica| !replica.over_quota.is_empty());
        self.gauge("shards_with_stopped_sends", help, [(None, stopped)]);
        let open = replicas.iter().map(|replica| replica.open).sum();
        self.gauge("open_invocations", "Invocations that are queued or running", [(None, open)]);
    }

    fn workers(&mut self, lanes: &[LaneStatus], view: &View) {
        let mut worst = BTreeMap::<NodeId, Health>::new();
        for &(worker, health) in lanes.iter().flat_map(|lane| &lane.workers) {
            worst.entry(worker).and_modify(|seen| *seen = health.max(*seen)).or_insert(health);
        }
        discount_inactive_builds(&mut worst, view);
        let all = [Health::Up, Health::Slow, Health::Recovering, Health::Quarantined, Health::Down];
        let states = all.map(|state| {
            (state_label(state), worst.values().filter(|health| **health == state).count() as u64)
        });
        self.gauge("workers", "The workers that this keeper draws crews from", states);
    }

    /// Left out if a shard did not answer, because a zero would end an alert.
    fn backlog<E>(&mut self, backlogs: &[Result<Backlog, E>]) {
        if backlogs.iter().any(Result::is_err) {
            return;
        }
        let all = || backlogs.iter().flatten();
        let effects = Backlog::STATES.into_iter().enumerate().filter_map(|(at, state)| {
            Some((state_label(state), total(all().map(|backlog| backlog.effects[at]))?))
        });
        self.gauge("effects", "Open effects in the shards that this keeper leads", effects);
        let parked = all().map(|backlog| backlog.parked_sends);
        let parked = total(parked).map(|count| (None, count));
        self.gauge("parked_sends", "Parked sends in the shards that it leads", parked);
    }

    fn queues(&mut self, lanes: &[LaneStatus]) {
        let queues = sum_queues(lanes.iter());
        let service = |name: &Name| ("service", name.to_string());
        let in_flight = queues.iter().map(|(name, it)| (Some(service(name)), it.in_flight));
        self.gauge("effects_in_flight", "Open requests of the shards that it leads", in_flight);
        let waiting = queues.iter().flat_map(|(name, queue)| {
            let labels = move |reason| [service(name), ("reason", word(reason))];
            queue.waiting.iter().map(move |(reason, count)| (labels(reason), *count))
        });
        let help = "Effects that wait to be sent in the shards that it leads";
        self.add("effects_waiting", help, MetricType::GAUGE, metrics(waiting, set_gauge));
        let blocked = queues.values().flat_map(|queue| &queue.waiting);
        let blocked = blocked
            .filter(|(why, _)| matches!(why, WaitReason::NoWorker | WaitReason::CircuitOpen));
        let help = "Those of them whose service keeps failing, or that no worker can send";
        self.gauge("effects_blocked", help, [(None, blocked.map(|(_, count)| count).sum())]);
    }

    fn archive(&mut self, lanes: &[LaneStatus], view: &View) {
        // A keeper that holds no shard is told of no cut.
        let mut replicas = lanes.iter().flat_map(|lane| &lane.shards);
        let is_told = replicas.any(|it| it.shard != twinrun_proto::ShardId::DIRECTORY);
        let report = ArchiveReport::new(view, lanes.iter()).filter(|_| is_told);
        let is_behind = report.as_ref().is_some_and(|it| it.warning().is_some());
        let help =
            "Whether the cluster has an archive, and this keeper knows of no recent cut in it";
        self.gauge("archive_behind", help, [(None, is_behind.into())]);
        let age = report.and_then(|it| it.behind_s).map(|seconds| (None, seconds));
        self.gauge("archive_lag_seconds", "The age of the last cut that can be restored", age);
    }

    fn directory(&mut self, view: &View) {
        let keepers = view.with_role(Role::Keeper).count();
        self.gauge("keepers", "The cluster's keepers, up or down", [(None, keepers as u64)]);
        let quarantined = view.machines_in_quarantine().len();
        self.gauge("quarantined_machines", "In the whole cluster", [(None, quarantined as u64)]);
        let help = "Whether so many machines look guilty that quarantine has stopped";
        self.gauge("quarantine_alarm", help, [(None, view.alarm.is_some().into())]);
        let services = view.services.iter();
        let paused =
            services.map(|(name, it)| (Some(("service", name.to_string())), it.paused.into()));
        let handlers = view.paused_handlers.iter().map(|it| (Some(("handler", it.to_string())), 1));
        self.gauge("handler_paused", "The handlers that an operator has paused", handlers);
        self.gauge("service_paused", "Whether an operator has paused a service", paused);
    }

    fn latency(&mut self, lanes: &[LaneStatus]) {
        let total = histogram(lanes, |activity| &activity.latency);
        let help = "From an invocation's arrival at its leader to its reply";
        self.add("invocation_seconds", help, MetricType::HISTOGRAM, vec![total]);

        let mut stages = Vec::new();
        for (nth, stage) in STAGES.into_iter().enumerate() {
            let calls = ("call", histogram(lanes, |activity| &activity.call_stages[nth]));
            let sends = ("send", histogram(lanes, |activity| &activity.send_stages[nth]));
            for (origin, mut metric) in [calls, sends] {
                metric.set_label(
                    [("origin", origin.into()), ("stage", stage.into())].map(label).into(),
                );
                stages.push(metric);
            }
        }
        let help = "What invocations wait for at their leader: prelude, queue, crew and log";
        self.add("stage_seconds", help, MetricType::HISTOGRAM, stages);
    }

    fn handlers(&mut self, lanes: &[LaneStatus]) {
        let mut handlers = BTreeMap::<&str, HandlerActivity>::new();
        for part in lanes.iter().flat_map(|lane| lane.activity.by_handler.values()) {
            let sum = handlers.entry(&part.name).or_default();
            sum.latency.merge(&part.latency);
            sum.results.iter_mut().zip(part.results).for_each(|(sum, count)| *sum += count);
        }
        let handler = |name: &str| ("handler", name.to_owned());
        let counts = handlers.iter().flat_map(|(name, it)| {
            let labels = CallResult::WORDS.map(|word| [handler(name), ("outcome", word.into())]);
            labels.into_iter().zip(it.results)
        });
        let (counts, help) = (metrics(counts, set_counter), "Calls and sends, by how they ended");
        self.add("handler_invocations_total", help, MetricType::COUNTER, counts);
        let times = handlers.iter().map(|(name, it)| {
            let mut metric = histogram_of(&it.latency);
            metric.set_label(vec![label(handler(name))]);
            metric
        });
        let help = "From a call's or a send's arrival at its leader to its proven outcome";
        self.add("handler_seconds", help, MetricType::HISTOGRAM, times.collect());
    }

    fn counter(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = Sample>) {
        self.add(name, help, MetricType::COUNTER, metrics(samples, set_counter));
    }

    fn gauge(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = Sample>) {
        self.add(name, help, MetricType::GAUGE, metrics(samples, set_gauge));
    }

    fn add(&mut self, name: &str, help: &str, kind: MetricType, metrics: Vec<Metric>) {
        if metrics.is_empty() {
            return;
        }
        let mut family = MetricFamily::default();
        family.set_name(format!("twinrun_{name}"));
        family.set_help(help.into());
        family.set_field_type(kind);
        family.set_metric(metrics);
        self.0.push(family);
    }
}

/// Sound workers of a build that is neither active nor on trial get no work, and are left out. While
/// the active build has no crew, all those of other builds count as unusable, so that an alert fires.
fn discount_inactive_builds(workers: &mut BTreeMap<NodeId, Health>, view: &View) {
    let Some(active) = view.builds.active else { return };
    let sound = workers.iter().filter(|(_, health)| **health <= Health::Slow);
    let (serving, others): (Vec<_>, Vec<_>) =
        sound.filter_map(|(id, _)| view.nodes.get(id)).partition(|it| it.build == Some(active));
    let machines: BTreeSet<_> = serving.iter().map(|worker| &worker.machine).collect();
    for worker in others {
        if machines.len() < view.shape.copies.into() {
            workers.insert(worker.id(), Health::Recovering);
        } else if view.builds.trial.is_none_or(|trial| worker.build != Some(trial.build)) {
            workers.remove(&worker.id());
        }
    }
}

/// `None` for a zero that a count which was given up could make untrue.
fn total(counts: impl Iterator<Item = Option<u64>> + Clone) -> Option<u64> {
    let found = counts.clone().flatten().sum();
    if found > 0 { Some(found) } else { counts.sum() }
}

fn set_counter(metric: &mut Metric, value: f64) {
    let mut counter = Counter::default();
    counter.set_value(value);
    metric.set_counter(counter);
}

fn set_gauge(metric: &mut Metric, value: f64) {
    let mut gauge = Gauge::default();
    gauge.set_value(value);
    metric.set_gauge(gauge);
}

fn metrics<Labels: IntoIterator<Item = (&'static str, String)>>(
    samples: impl IntoIterator<Item = (Labels, u64)>,
    set: fn(&mut Metric, f64),
) -> Vec<Metric> {
    let metric = |(labels, value): (Labels, u64)| {
        let mut metric = Metric::default();
        metric.set_label(labels.into_iter().map(label).collect());
        set(&mut metric, value as f64);
        metric
    };
    samples.into_iter().map(metric).collect()
}

fn state_label(state: impl Serialize) -> Option<(&'static str, String)> {
    Some(("state", word(&state)))
}

fn histogram(lanes: &[LaneStatus], pick: impl Fn(&Activity) -> &Latency) -> Metric {
    let mut latency = Latency::default();
    lanes.iter().for_each(|lane| latency.merge(pick(&lane.activity)));
    histogram_of(&latency)
}

fn histogram_of(latency: &Latency) -> Metric {
    let mut so_far = 0;
    let buckets = LATENCY_BOUNDS_US.iter().zip(latency.buckets).map(|(bound, count)| {
        so_far += count;
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(*bound as f64 / 1e6);
        bucket.set_cumulative_count(so_far);
        bucket
    });
    let mut histogram = Histogram::default();
    histogram.set_bucket(buckets.collect());
    histogram.set_sample_count(latency.buckets.iter().sum());
    histogram.set_sample_sum(latency.sum_us as f64 / 1e6);
    let mut metric = Metric::default();
    metric.set_histogram(histogram);
    metric
}

fn label((name, text): (&str, String)) -> LabelPair {
    let mut pair = LabelPair::default();
    pair.set_name(name.into());
    pair.set_value(text);
    pair
}

#[cfg(test)]
mod tests {
    use twinrun_proto::BuildId;
    use twinrun_proto::view::{Node, Role, Shape, Trial};

    use super::*;

    fn text(page: &Page) -> String {
        prometheus::TextEncoder.encode_to_string(&page.0).unwrap()
    }

    #[test]
    fn workers_count_as_up_only_if_their_build_gets_work() {
        let keepers = ["k0", "k1", "k2"].map(|name| Node::named(name, Role::Keeper));
        let mut view = View::founding(Shape { copies: 2, shards: 1 }, keepers.into());
        let mut lane = LaneStatus::default();
        for (name, build) in [("w0", 1), ("w1", 1), ("w2", 2)] {
            let worker = Node { build: Some(BuildId(build)), ..Node::named(name, Role::Worker) };
            lane.workers.push((worker.id(), Health::Up));
            view.nodes.insert(worker.id(), worker);
        }
        for (active, trial, up, recovering) in
            [(3, None, 0, 3), (2, None, 1, 2), (1, None, 2, 0), (1, Some(2), 3, 0)]
        {
            view.builds.active = Some(BuildId(active));
            view.builds.trial = trial.map(|it| Trial { build: BuildId(it), percent: 5 });
            let mut page = Page::default();
            page.workers(std::slice::from_ref(&lane), &view);
            let text = text(&page);
            assert!(text.contains(&format!("\"up\"}} {up}\n")), "{text}");
            assert!(text.contains(&format!("\"recovering\"}} {recovering}\n")), "{text}");
        }
    }

    #[test]
    fn a_count_that_was_given_up_hides_no_other_and_is_not_a_zero() {
        let backlog = |effects: [_; 4]| Backlog { effects: effects.into(), parked_sends: Some(0) };
        let shards = [[Some(1000), None, None, Some(0)], [Some(1), Some(2), Some(0), Some(0)]];
        let mut page = Page::default();
        page.backlog::<()>(&shards.map(backlog).map(Ok));
        let text = text(&page);
        assert!(!text.contains("orphaned"), "{text}");
        for sample in ["\"pending\"} 1001\n", "\"unknown\"} 2\n", "\"conflict\"} 0\n"] {
            assert!(text.contains(sample), "{text}");
        }
    }
}
