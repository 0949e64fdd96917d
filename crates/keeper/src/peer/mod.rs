//! Messages between keepers' lanes.

pub mod effects;
pub mod postings;
pub mod replica;
pub mod streams;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::admin::CutId;
use twinrun_proto::client::Leadership;
use twinrun_proto::incident::Withholding;
use twinrun_proto::time::ClockReading;
use twinrun_proto::view::{Change, View};
use twinrun_proto::{Incarnation, NodeId, Seal, Sealed, ShardId};
use twinrun_shard::split::{ChildReport, ShedReport};

use self::effects::EffectMessage;
use self::replica::{Discharge, ReplicaMessage};
use self::streams::Envelope;
use crate::census::Census;
use crate::view_trust::ViewSummary;

/// Opaque to the shell, which only carries it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Peer);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Peer {
    /// Between the replicas of one shard.
    Replica(ShardId, ReplicaMessage),
    Stream(Envelope),
    /// A stream's message on its way from `origin` to `target`, by way of a third keeper.
    Relayed {
        origin: NodeId,
        target: NodeId,
        envelope: Box<Envelope>,
    },
    /// Tries the direct link while streams take a detour. Answered with `Pong`.
    Ping,
    Pong,
    /// Announces a new leader, or redirects an offer or a change.
    /// Sealed, as one with a damaged term would outrank every later one.
    Leader(Sealed<Leadership>),
    /// For the directory's leader, which answers `Changed`.
    Change {
        number: u64,
        change: Box<Change>,
        /// That of the sender's view. A keeper may have to join before any directory has proven one.
        lineage: Option<Seal>,
    },
    Changed {
        number: u64,
    },
    /// For the directory's replicas.
    Census(Census),
    /// Whichever of the two has the newer view, or more trust in the same one, sends it to the other.
    ViewSummary(Sealed<ViewSummary>),
    /// From the directory's leader, it also names the `AskView`s that it answers.
    View {
        view: Arc<View>,
        about: Sealed<(ViewSummary, Vec<u64>)>,
        /// With answers: every lineage that the directory has had since its founding, if it knows them all.
        past: Option<Sealed<Vec<Seal>>>,
    },
    /// The lineages that the directory has had while the sender's run of the cluster has lasted.
    Lineages(Sealed<Vec<Seal>>),
    /// Asks the directory's leader to prove its view anew. The number is random.
    AskView(Sealed<u64>),
    /// From a keeper whose replica of the shard the view has placed elsewhere.
    AskDischarge(ShardId),
    Discharge(ShardId, Sealed<Discharge>),
    /// The marker of a backup's cut. What the sender says after it is not in the cut.
    /// Sealed because it is passed on: damaged markers would each start a cut, and never die out.
    Cut(Sealed<Marker<CutKey>>),
    /// The same for a cut of the archive.
    ArchiveCut(Sealed<Marker<CutId>>),
    /// For this shard's leader, about the limits and senders of effects.
    Effects(ShardId, EffectMessage),
    /// For this shard's leader.
    Split(ShardId, SplitReport),
    /// This worker should send no effects for so long.
    AvoidSender(Sealed<(NodeId, Duration)>),
    /// The sender has dialled the receiver as a caller would.
    Dialled {
        has_connected: bool,
    },
    /// As `Effects`, from a keeper that got it and does not lead the shard.
    PassedEffects(ShardId, EffectMessage),
    /// For every scheduler: requests that have cost workers under these builds.
    Withheld(Sealed<(Seal, Vec<Withholding>)>),
    /// Times a round trip between this shard's lanes. The answer repeats when it was sent.
    Probe(ShardId, u64),
    ProbeAnswer(ShardId, u64),
    /// Answered with `Clock`, for this shard's lane.
    AskClock(ShardId, twinrun_proto::Moment),
    /// `asked` is the moment that the question had.
    Clock {
        shard: ShardId,
        reading: ClockReading,
        asked: twinrun_proto::Moment,
    },
}

/// What a replica tells the leader of a shard that splits. The leader logs the seal with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SplitReport {
    Child(Sealed<ChildReport>),
    Shed(Sealed<ShedReport>),
    /// This keeper's disk has this child's store, and its log up to the adoption of its slots.
    Adoption(Sealed<(NodeId, ShardId)>),
}

/// A cut, with the types that it is limited to. They are part of its name, so that whoever may only
/// export states cannot read a backup.
pub type CutKey = (CutId, Option<Vec<twinrun_proto::Name>>);

/// Tells every lane to take its part of a cut. It is passed on unchanged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Marker<K> {
    pub cut: K,
    pub origin: MarkerOrigin,
    /// It rises with each marker of that origin.
    pub number: u64,
}

/// The lane that a client asked for a cut: its keeper's process, and its number there.
pub type MarkerOrigin = (Incarnation, u16);
