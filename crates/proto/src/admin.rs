//! What operators ask of a cluster.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::activity::Activity;
use crate::audit::AuditRecord;
use crate::catalog::Catalog;
use crate::deployment::{Census, Fence, Unreadable};
use crate::disk::LogId;
use crate::divergence::{Divergence, DivergenceId};
use crate::effect::{ClaimReport, EffectKey, Settlement};
use crate::fault::{Fault, FiredFault};
use crate::order::{Policies, Revision};
use crate::sample::StoredValue;
use crate::slots::SlotRange;
use crate::stream::{PendingSend, SendId};
use crate::view::{Change, View};
use crate::{Entity, Name, NodeId, ShardId, Timestamp, commits};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminAsk {
    /// For the leader of a shard.
    Shard(ShardId, ShardAsk),
    /// For the leader of the directory. Answered once it is committed.
    Directory(Change),
    /// For a keeper, about its lanes.
    Lane(LaneAsk),
    /// For a node's process. Any keeper passes it on, over a link that no injected fault cuts.
    Node(NodeId, NodeAsk),
    /// For one shard's part of a cut.
    Backup(CutId, ShardId, BackupAsk),
    /// For a replica of the shard, from the keeper that archives it.
    Archive(ShardId, crate::archive::ArchiveAsk),
    /// As `Backup`, for a cut that has only sends and the states of these types.
    Export(CutId, ShardId, BackupAsk, Vec<Name>),
}

/// Names one consistent cut across all shards. Whoever wants the cut draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(pub u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BackupAsk {
    /// For the shard's leader. Takes the cut, unless it is taken. Answered with `Cut`.
    Cut,
    /// For the keeper that `Cut` named, whether or not it still leads. Chunks count from 1, and
    /// only the latest can be asked for again. Answered with `Rows`.
    Rows { chunk: u64 },
    /// For the same keeper, which gives up a cut that nobody asks about. Answered with `Done`.
    KeepOpen,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardAsk {
    /// Answered with a proof.
    List(crate::lists::ListAsk),
    /// The same by the leader's word alone, which costs the other replicas nothing. It is for metrics.
    Estimate(crate::lists::ListAsk),
    Settle {
        key: EffectKey,
        settlement: Settlement,
        /// Made for a closing if `closes` is set, so that no flipped bit turns one into the other.
        seal: crate::Seal,
        closes: bool,
        dry_run: bool,
    },
    /// Sealed, so that no flipped bit ends another send.
    Intervene(crate::Sealed<Intervention>),
    /// Makes an effect that waits to be sent unknown instead, so that it can be settled.
    Withhold(EffectKey),
    /// From a worker whose leader has not acknowledged this report. Answered once it is committed.
    Report(ClaimReport),
    /// Answered once the leader's store has every commit that a follower may have told a client of.
    CatchUp,
    Past(commits::PastAsk),
    /// Answered once the shard's feed has news, or after [`commits::WATCH_TIME`]. It is not logged.
    WatchFeed(commits::FeedTip),
    /// Answered with `PoliciesLogged`.
    LogPolicies(crate::Sealed<Policies>),
    /// Which slots the shard holds.
    Slots,
    /// From a worker process that is about to end: which of its claims are open?
    Claims(NodeId, crate::Incarnation),
    /// A page of a sample of the shard's stored data.
    Sample {
        after: Bytes,
    },
    CallSearch(crate::Sealed<crate::atomic::search::SearchAsk>),
    Relocate(crate::Sealed<commits::Relocation>),
    /// From a keeper: copies of the directory's records, which backups would otherwise lack.
    KeepAudit(Vec<AuditRecord>),
    /// A page of a count of the entities that a build cannot read.
    Census {
        census: crate::Sealed<Census>,
        after: Bytes,
    },
    /// Logs a fence that lasts this long. Answered with `Fenced`.
    Fence(crate::Sealed<(Fence, std::time::Duration)>),
    LastCut(crate::Sealed<crate::archive::LastCutAsk>),
    /// Answered with `Fenced`, as for a fence against this build, but none is put up.
    Resumptions(crate::BuildId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneAsk {
    Status,
    /// For the replica that is to be the source of a forced recovery.
    Recover(RecoveryOrder),
    /// The reports that this lane keeps, newest first and without their replays.
    Divergences,
    /// One report with its replay, or `NotFound`.
    Divergence(DivergenceId),
    /// Pings every keeper, and gives those that have lately answered an earlier ping.
    Ping,
    /// Gives what a forced recovery is planned from.
    RollCall,
    /// The newest view that such a roll call has found.
    TakeView(crate::Sealed<std::sync::Arc<View>>),
    /// Empties a replica that has no store, so that a forced recovery can fill it from its parent.
    EmptyReplica(ShardId),
}

/// An operator's leave for one replica to be elected without the keepers that are gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOrder {
    pub shard: ShardId,
    /// The end of the log that the operator has chosen. The order is void for any other log.
    pub source: LogId,
    /// The keepers that must vote, however long they are silent.
    pub voters: Vec<NodeId>,
    /// Most of that log's electors have lost their disks, and may have gone on under another leader.
    pub lacks_majority: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeAsk {
    Inject(Fault),
    ClearFaults,
    Faults,
    /// For a worker.
    Catalog,
    /// For a keeper.
    HttpAnswers,
    /// What an operator should know about a keeper's disk.
    DiskCaveat,
    /// For a worker of this build. It is refused if the build cannot read one of the values whole.
    ReadSample(crate::BuildId, Vec<StoredValue>),
    /// For a keeper that has an archive.
    ColdHistory(Box<crate::Sealed<commits::ColdAsk>>),
    /// For a keeper, before the archive is given up.
    MarkArchive,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminAnswer {
    Done,
    NotFound(String),
    /// Understood, and not done, for the reason given.
    Refused(String),
    Effects(Page<EffectInfo>),
    Effect(EffectInfo),
    ParkedSends(Page<ParkedSend>),
    Commits(crate::Sealed<commits::protocol_4::Commits>),
    Interventions(Page<InterventionRecord>),
    Timers(Page<TimerInfo>),
    Status(LaneStatus),
    /// What each lane of a keeper says to a [`LaneAsk`].
    Parts(Vec<AdminAnswer>),
    Faults(Vec<FiredFault>),
    Catalog(Catalog),
    /// How often a keeper's process has answered an invocation with each HTTP status. A Rust client
    /// counts as 401 for each link with an unknown token, and as 403 for each forbidden invocation.
    HttpAnswers(std::collections::BTreeMap<u16, u64>),
    Divergences(Vec<Divergence>),
    Divergence(Box<Divergence>),
    /// `head` describes and proves the shard's rows in the cut.
    Cut {
        keeper: NodeId,
        head: Bytes,
    },
    /// An encoded list of rows, or `None` after the last.
    Rows(Option<Bytes>),
    CaughtUp {
        term: u64,
    },
    History(crate::Sealed<commits::HistoryPart>),
    Feed(crate::Sealed<commits::FeedPart>),
    /// Whether there may be any.
    FeedNews(bool),
    Policies(crate::Sealed<Policies>),
    /// The revision of the shard's policies, and how many shards it knows of.
    PoliciesLogged {
        revision: Revision,
        shards: u16,
    },
    Slots(Option<SlotRange>),
    Claims(crate::Sealed<Vec<(crate::effect::Token, EffectKey)>>),
    /// The keepers that have answered a [`LaneAsk::Ping`].
    Reached(Vec<NodeId>),
    DiskCaveat(Option<String>),
    /// A lane's encoded answer to a [`LaneAsk::RollCall`].
    Presence(Bytes),
    Sample(Page<StoredValue>),
    Outline(crate::Sealed<crate::archive::Outline>),
    Log(Vec<crate::disk::LogEntry>),
    CallSearch(crate::Sealed<crate::atomic::search::SearchAnswer>),
    Spans(crate::Sealed<commits::SpanList>),
    /// The commits are in the archive, and this is the question for it.
    Cold(Box<crate::Sealed<commits::ColdAsk>>),
    Audit(Page<AuditRecord>),
    Names(crate::listing::Names),
    Census(Page<Unreadable>),
    /// How many invocations the fence's builds are to resume here, and how many shards this one knows of.
    Fenced {
        suspended: u64,
        shards: u16,
    },
    Loans(Page<crate::Entity>),
    Deleted(crate::Sealed<commits::DeletedEntities>),
    LastCut(crate::Sealed<Option<crate::archive::CutMark>>),
    /// There is no room for this just now, and nothing was started.
    Overloaded,
    /// The cluster's archive has answered, and a span is missing or damaged there, as this text says.
    LostSpan(String),
    Erasable(crate::Sealed<commits::Erasable>),
    FirstSettlement(Option<Settlement>),
    Index(Box<crate::index::lookup::ShardEntries>),
}

/// A page may be short, or even empty, and still have a next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    pub next: Option<Bytes>,
    /// The slots that the shard held when it answered. The rows of any others have moved.
    pub owned: Option<SlotRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EffectState {
    Pending,
    Unknown,
    Orphaned,
    Conflict,
    Settled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EffectInfo {
    pub key: EffectKey,
    pub entity: Entity,
    /// `None` if a send invoked the handler that issued it.
    pub idempotency_key: Option<Name>,
    pub state: EffectState,
    pub service: Name,
    pub inline: bool,
    pub issued: Timestamp,
    pub claimed_by: Option<NodeId>,
    /// Why it is in this state.
    pub detail: String,
    /// Canonical JSON.
    pub memo: Bytes,
    /// In the service's own encoding. Lists leave it empty.
    pub request: Bytes,
    pub settlement: Option<Settlement>,
}

/// One shard's effects on one service that have not reached an outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceQueue {
    pub service: Name,
    /// Requests that the service may be working on.
    pub in_flight: u64,
    /// How many effects wait to be sent, for each reason that applies.
    pub waiting: Vec<(WaitReason, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// An operator or a restore has paused the service.
    Paused,
    /// No healthy worker can send it.
    NoWorker,
    /// The service keeps failing, so only one effect a second is sent.
    CircuitOpen,
    /// The service has asked for fewer requests.
    ServiceBusy,
    /// A backlog is being released gradually.
    RampUp,
    /// The service is at its limit on rate or concurrency.
    Limit,
    /// The effect pauses between two attempts.
    Backoff,
    /// No cut of the archive has its claim yet.
    Archive,
}

impl WaitReason {
    pub fn describe(self) -> &'static str {
        match self {
            Self::Paused => "its service is paused",
            Self::NoWorker => "no worker can send it",
            Self::CircuitOpen => "its service's circuit breaker is open",
            Self::ServiceBusy => "its service has asked for fewer requests",
            Self::RampUp => "a backlog is being released gradually",
            Self::Limit => "its service is at its limit",
            Self::Backoff => "it pauses before its next attempt",
            Self::Archive => "it waits for the archive",
        }
    }
}

/// An operator's order about a queued send.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intervention {
    pub id: SendId,
    pub action: SendAction,
    pub by: String,
    pub note: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SendAction {
    Bounce,
    Discard,
    Retry,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InterventionRecord {
    pub order: Intervention,
    /// `None` for a range of lost sends.
    pub send: Option<PendingSend>,
    /// Why it was listed.
    pub reason: String,
    pub at: Timestamp,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimerInfo {
    pub due: Timestamp,
    pub from: Entity,
    pub to: Entity,
    pub handler: Name,
    /// Canonical JSON.
    pub input: Bytes,
}

/// A send that an operator should know of, or a range of sends that a shard has lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkedSend {
    pub id: SendId,
    /// `None` for a range of lost sends, of which no more is known than `reason` says.
    pub send: Option<PendingSend>,
    pub reason: String,
    pub since: Timestamp,
    pub mark: Option<Mark>,
}

/// What an operator must quote to bounce a send that may have paid. It is the index of the log entry
/// that parked the send, so an order that was given before the payment cannot have it. An effect's key
/// would not do, as it is the same in each try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub u64);

impl Mark {
    pub fn is_quoted_in(self, note: &str) -> bool {
        let mark = self.to_string();
        note.split(|it: char| !it.is_ascii_alphanumeric()).any(|word| word == mark)
    }
}

impl std::fmt::Display for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "m{}", self.0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LaneStatus {
    /// The version of the view that the lane works from.
    pub view_version: u64,
    pub counters: Counters,
    pub shards: Vec<ShardStatus>,
    /// The workers that this lane draws crews from.
    pub workers: Vec<(NodeId, Health)>,
    pub activity: Activity,
    /// Of the shards that it leads.
    pub queues: Vec<ServiceQueue>,
    pub is_disk_full: bool,
    /// At the rate of the last hours, if the disk has been filling.
    pub disk_full_in: Option<std::time::Duration>,
    /// By the stores of this lane's replicas.
    pub disk_use: crate::disk_use::DiskUse,
    /// Of the whole keeper.
    pub memory: Option<crate::disk::Memory>,
    /// How long the latest sync of its log took.
    pub sync_ms: u64,
    /// The keeper has been told to stop, and only finishes what is open.
    pub is_stopping: bool,
    /// It leads a shard, and gives none of its data until a worker has said that this disk was not replaced.
    pub awaits_worker: bool,
    /// In its data directory. They may have deleted entities, and may also be the last copy of a shard.
    pub unerased_folders: Vec<Name>,
}

/// Since the process started. Each event is counted by the leader alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Handlers committed, whether a client or a send invoked them.
    pub committed: u64,
    pub declined: u64,
    pub failed: u64,
    /// Sends that were handed back to their senders.
    pub bounced: u64,
    pub divergences: u64,
    /// Invocations dispatched again after a divergence.
    pub retries: u64,
    /// Invocations whose attempt was given up because of a slow or dead worker.
    pub abandoned: u64,
    /// Invocations that ended as `diverged`.
    pub rejected: u64,
    /// Copies of handlers dispatched, preludes and replays aside.
    pub executions: u64,
    pub overloaded: u64,
    /// Invocations that were put off without an outcome, as when a handler asks to be tried again.
    pub unavailable: u64,
    /// Invocations with an unknown handler, or with input that the handler does not accept.
    pub refused: u64,
    /// Calls that were turned away because their key has no date,
    pub undated_keys: u64,
    /// a date that has yet to come,
    pub early_keys: u64,
    /// or one that is too long ago.
    pub expired_keys: u64,
    /// Calls that were put off because their undated key may have run in lost commits.
    pub doubted_keys: u64,
    /// Calls that were refused because another request had used their key.
    pub reused_keys: u64,
    pub reads: u64,
    /// Attempts at effects that their service performed or accepted,
    pub effects_taken: u64,
    /// and those that it refused.
    pub effects_refused: u64,
    /// Sends that were started before their proof had come, and then got it.
    pub early_sends: u64,
    /// Times that a proof was too late for the sends that had been started on it, which ran again.
    pub late_proofs: u64,
    /// Log items that failed the replicas' checks.
    pub voided: u64,
    /// Times that this keeper found one of its own replicas wrong, and rebuilt it.
    pub rebuilds: u64,
    pub elections: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<NodeId>,
    /// The last index on which a quorum of replicas is known to agree.
    pub agreed: u64,
    /// Invocations that are queued or running here.
    pub open: u64,
    /// By the last membership in its log.
    pub voters: Vec<NodeId>,
    /// Of that membership.
    pub quorum: crate::Quorum,
    /// As the leader: the voters that do not answer it, have restarted, or cannot store its log.
    pub failing: Vec<NodeId>,
    /// The last cut that it knows the archive to have, if that can be restored.
    pub restorable: Option<crate::archive::Restorable>,
    /// Whether that cut shows that the cluster has forgotten commits that the archive has.
    pub needs_restore: bool,
    pub is_base_late: bool,
    pub archive_wait: Option<crate::archive::ArchiveWait>,
    /// It leads, and takes part in no atomic call until a recovery has listed the half-done ones.
    pub are_calls_paused: bool,
    /// Its files may still have a deleted entity, although the time for its erasure is up.
    pub is_erasure_late: bool,
    /// It leads, and refuses calls or holds sends, as the quota is used up for these handlers, services or shards.
    pub over_quota: Vec<Name>,
}

impl ShardStatus {
    /// For a leader's status: how many more voters may fail at once, counting only those that are `there`.
    pub fn spare_replicas(&self, is_there: impl Fn(NodeId) -> bool) -> usize {
        let working = self.voters.iter().filter(|it| !self.failing.contains(it) && is_there(**it));
        working.count().saturating_sub(self.quorum.majority())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    Leader,
    Follower,
    /// It neither votes nor answers, and says what it waits for.
    Recovering(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Up,
    Slow,
    /// Of a worker: it answers and is given no work, as it is stopping or its clock is wrong.
    Recovering,
    Quarantined,
    Down,
}
