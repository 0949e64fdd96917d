//! What the replicas of a group say to each other. Any message may be lost, delayed or repeated.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::disk::{LogEntry, LogId};
use twinrun_proto::{Incarnation, Moment, NodeId, Seal, ShardId};

use crate::entry::{Election, Vote};
use crate::landmarks::Landmarks;
use crate::membership::{DiskId, ReplicaId};
use crate::{Lineage, Membership};

/// No honest replica gets here, and counting on from it cannot overflow.
const LAST_TERM: u64 = u64::MAX / 2;

/// A message as it travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Packet {
    message: Message,
    piggyback: Piggyback,
    descent: Descent,
    /// An abstention has none, as it is no replica's. Nor has a question for a lineage, which needs no vote.
    ages: Option<Ages>,
    /// Over all but the entries, which have their own.
    seal: Seal,
}

impl Packet {
    /// Whether it asks for a vote in a forced election. Its seal has not been checked.
    pub fn is_forced(&self) -> bool {
        matches!(self.message.body, Body::RequestVote(candidacy) if candidacy.is_forced)
    }

    pub fn new(
        shard: ShardId,
        (from, ages): (NodeId, Option<Ages>),
        message: Message,
        piggyback: Piggyback,
        descent: Descent,
    ) -> Self {
        let mut packet = Self { message, piggyback, descent, ages, seal: Seal::default() };
        packet.seal = packet.seal_from(shard, from);
        packet
    }

    /// Whether it is an append, or is of use only after those that were sent before it.
    pub fn is_in_log_order(&self) -> bool {
        matches!(self.message.body, Body::Append { .. } | Body::TimeoutNow(_) | Body::Abdicate)
    }

    pub fn is_of_an_election(&self) -> bool {
        matches!(self.message.body, Body::RequestVote(_) | Body::Vote { .. } | Body::TimeoutNow(_))
    }

    /// If this asks for a vote or a pledge: the one that `voter` gives, which stands for an empty disk.
    ///
    /// A keeper whose disk has forked answers so. The others can then hold a cold election before an
    /// operator has emptied that disk. It is the faulty keeper, so no quorum relies on its word.
    /// A forced election does without it.
    pub fn abstention(&self, shard: ShardId, from: NodeId, voter: ReplicaId) -> Option<Self> {
        let body = match self.message.body {
            Body::RequestVote(candidacy) if !candidacy.is_forced => {
                let vote = Some(Vote::new(shard, candidacy.term, voter.node, LogId::default()));
                Body::Vote { candidacy, voter, vote }
            }
            Body::AskPledge(first) => Body::Pledge(voter, first),
            _ => return None,
        };
        let message = Message { term: 0, body, entries: Vec::new() };
        (self.seal == self.seal_from(shard, from)).then(|| {
            Self::new(shard, (voter.node, None), message, Piggyback::Abstention, Descent::default())
        })
    }

    /// `None` if it was damaged on its way.
    pub fn open(
        self,
        shard: ShardId,
        from: NodeId,
    ) -> Option<(Message, Piggyback, Descent, Option<Ages>)> {
        let is_sound = self.seal == self.seal_from(shard, from) && self.message.term <= LAST_TERM;
        is_sound.then_some((self.message, self.piggyback, self.descent, self.ages))
    }

    fn seal_from(&self, shard: ShardId, from: NodeId) -> Seal {
        let Self { message, piggyback, descent, ages, .. } = self;
        Seal::of(&(shard, from, message.term, &message.body, piggyback, descent, ages))
    }
}

/// Two readings of a replica that never go back, unless its machine is reverted with its memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Age {
    pub incarnation: Incarnation,
    pub clock: Moment,
    /// How many it has sent.
    pub packets: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ages {
    pub sender: Age,
    /// The least that the receiver's can be, and its clock in the last packet that the sender has seen.
    pub receiver: Option<(Age, Moment)>,
    /// Now and then, those of the sender's other peers, as two followers do not hear each other.
    pub others: Vec<(NodeId, Age)>,
}

/// Where the sender's log comes from. The default is an empty log's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Descent {
    /// Names the log's last cold election.
    pub tip: Seal,
    /// Left out if the receiver is taken to have the same tip.
    pub lineage: Option<Box<Lineage>>,
    /// With a lineage that does not go back to the log's beginning.
    pub landmarks: Option<Box<Landmarks>>,
    /// The log is empty, although the sender has held the shard. So the sender is a faulty keeper.
    pub has_lost_log: bool,
    /// The log ends at a damaged entry, which shows the same.
    pub is_cut_short: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's term.
    pub term: u64,
    pub body: Body,
    /// Only with [`Body::Append`], which without any is a heartbeat.
    pub entries: Vec<LogEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// `round` counts the times that the leader has gone back in its log for this follower.
    Append {
        after: LogId,
        round: u8,
        /// Every one in the leader's log that it does not know to be committed, so none while it serves.
        elections: Vec<Election>,
    },
    Ack(ReplicaId, Ack),
    /// The leader cannot continue a log from `hint`, and its own starts after `base`.
    TakeSnapshot {
        hint: LogId,
        base: u64,
    },
    /// A follower has found that this entry begins the term of a leader that was not elected.
    Unelected(LogId),

    RequestVote(Candidacy),
    /// `vote` is `None` for a refusal.
    Vote {
        candidacy: Candidacy,
        voter: ReplicaId,
        vote: Option<Vote>,
    },
    /// The leader, whose log ends here, asks the receiver to take over.
    TimeoutNow(LogId),
    /// The leader has stepped down, which spares the group an election timeout.
    Abdicate,

    /// This disk has been replaced. `is_vacant` if its replacement has long been silent.
    Fenced {
        disk: DiskId,
        is_vacant: bool,
    },
    /// From a replica that has lost its store, and with it the membership at the start of its log.
    AskMembership(ReplicaId, LogId),
    Membership(LogId, Membership),
    /// Only carries the sender's [`Descent`], which is not what the receiver took it for. With no
    /// lineage in that, it asks for the receiver's.
    Lineage,

    /// A heartbeat that says nothing of the log, and so may pass the appends that are on their way.
    Pulse,
    /// Only carries the packet's [`Ages`].
    Ages,

    /// The winner of a cold election asks a supporter to refuse every log that ends before this entry.
    AskPledge(LogId),
    Pledge(ReplicaId, LogId),
}

impl Body {
    /// The sender, if the message says which process that is.
    pub fn sender(&self) -> Option<ReplicaId> {
        match self {
            Self::Ack(sender, _)
            | Self::AskMembership(sender, _)
            | Self::Pledge(sender, _)
            | Self::Vote { voter: sender, .. }
            | Self::RequestVote(Candidacy { candidate: sender, .. }) => Some(*sender),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ack {
    /// The follower has the leader's log up to `received`, and on disk up to `durable`. While it
    /// `is_staging`, it writes nothing until it is sent more.
    Accepted { received: u64, durable: u64, is_staging: bool },
    /// The follower lacks the entry before those that it was sent, and may share `hint`.
    Conflict { round: u8, hint: LogId, is_committed: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Candidacy {
    pub candidate: ReplicaId,
    /// The term that it would lead.
    pub term: u64,
    pub last: LogId,
    /// The [`Membership::epoch`] at the end of its log.
    pub epoch: u64,
    /// A pre-vote only asks whether the vote would be given, and changes nothing.
    pub is_pre_vote: bool,
    /// An operator has accepted the loss of whatever the keepers that are gone alone hold.
    pub is_forced: bool,
}

/// What rides on a message, instead of costing a packet of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piggyback {
    None,
    /// With each append.
    Leader {
        /// It has proven an entry of its own term, and takes requests.
        is_serving: bool,
        /// It has waited long for the verdicts after this index.
        repeat_after: Option<u64>,
        /// While the shard moves: the receiver, if no earlier process of its node is still an elector.
        /// Whatever that node may have lost is then no longer counted on.
        cleared: Option<Incarnation>,
        /// The receiver has written and applied nearly all of the log.
        is_level: bool,
        /// Some elector is absent, and has yet to be logged out.
        misses_elector: bool,
    },
    /// With each acknowledgement.
    Follower {
        verdicts: Verdicts,
        applied: u64,
        health: Health,
        /// See [`Host::run`](crate::Host::run).
        run: Option<Seal>,
    },
    /// With the vote of a keeper whose disk has forked, and which votes as an empty disk would.
    Abstention,
}

/// A follower that keeps up gives one at a time.
pub type Verdicts = SmallVec<[EntryVerdict; 1]>;

/// One voter's word on one entry, however many statements the entry gave rise to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryVerdict {
    pub index: u64,
    /// The sum of the seals of those statements. It shows which replicas agree with each other.
    pub total: Seal,
    /// The seal of its [`Verdict`](twinrun_proto::proof::Verdict) on that sum.
    pub seal: Seal,
}

/// How good a leader a replica would make.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub fitness: Fitness,
    /// It has no usable store, and is copying a snapshot.
    pub is_copying: bool,
    /// It answers, but its disk takes no writes or its copy gets no further.
    pub is_stuck: bool,
    /// What its machine adds to a commit's latency: a sync, a round trip to its quickest peer, and the
    /// stalls of its process. Each counts only once it has lasted.
    pub delay_ms: u16,
    /// The most that those have come to in the last seconds, lasting or not.
    pub peak_delay_ms: u16,
    /// It has lately been slow as a leader, which need not show while it only follows.
    pub is_backed_off: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fitness {
    #[default]
    Fit,
    /// It should lead only if no other can.
    Unfit,
    /// It has only just computed something wrongly, and is taken to be corrupt still.
    Caught,
}
