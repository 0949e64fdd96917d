//! What a shard stores about one effect.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::admin::{EffectInfo, EffectState};
use twinrun_proto::commits::Rerun;
use twinrun_proto::effect::{
    BY_LOOKUP, BY_RESTORE, ClaimReport, Effect, EffectKey, Fate, LOOK_UP, Settlement,
    TRANSMIT_TIME, Token, claim_lifetime,
};
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::order::Declaration;
use twinrun_proto::{BuildId, Entity, Extras, Name, NodeId, Timestamp};

/// How long after its timeout an effect whose sender is alive cannot be settled as not performed.
/// Most answers that come at all come within it, and then no operator is needed.
const LATE_ANSWER: Duration = Duration::from_secs(30);
/// Stands for the operator's name in a settlement that a handler made.
pub const BY_HANDLER: &str = "(a handler of its entity)";
const KEY_IN_DOUBT: &str = "the cluster that was backed up may have sent this request or a different \
    one under this key, so settle it as performed only if the service has performed this very request";
const NEVER_TOLD: &str = "its entity hears no outcome, so once it is settled, correct the entity \
    and close it with `--close`";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EffectRow {
    pub key: EffectKey,
    pub entity: Entity,
    pub idempotency_key: Option<Name>,
    /// The key of the client's invocation that led to it, also by way of sends.
    pub cause: Option<Name>,
    pub effect: Effect,
    pub origin: Origin,
    /// By the leader's clock alone.
    pub issued: Timestamp,
    /// The time of its latest step, which two machines bore out. All its deadlines count from this.
    pub witnessed: Timestamp,
    pub stage: Stage,

    /// Claims that have no final report, oldest first.
    pub claims: Vec<OpenClaim>,
    /// Answers that no crew has judged yet, oldest first.
    pub answers: Vec<Received>,
    /// Whether the first of `answers` has been handed to a handler.
    pub is_judging: bool,
    /// Whether an attempt that has ended may have performed the effect.
    pub maybe_performed: bool,
    /// A refusal that came while other attempts were open. It counts if none of those was performed.
    pub refusal: Option<Received>,
    /// An inline effect's latest answer that proved nothing, for its handler to look at.
    pub inconclusive: Option<Bytes>,

    /// Whether it gets no more claims while it may have been performed.
    pub is_stopped: bool,
    /// How many attempts may have reached the service.
    pub attempts: u32,
    /// The earliest time for the next attempt.
    pub not_before: Timestamp,
    /// When it was claimed for the first attempt that may have performed it, if its service was then
    /// declared to deduplicate. With none, it fits no window.
    pub first_sent: Option<Timestamp>,
    pub last_sender: Option<NodeId>,

    /// A handler's settlement that waits for an open attempt or for an answer to be judged. In a
    /// settled row it is the settlement that the outcome handler is being told, until that commits.
    pub deferred: Option<Settlement>,
    /// The position of the send that invokes its repair handler, unless that was called off.
    pub repair: Option<u64>,
    /// Why it is in its present state, for operators.
    pub detail: String,
    pub extras: Extras<EffectExtra>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EffectExtra {
    /// An effect without this field is never looked up.
    Lookups(Lookups),
    /// Its outcome handler was discarded after effects of its own, which another run would repeat under
    /// new keys. So its entity is never told, and it is listed until an operator closes it.
    Discarded,
    /// The cluster that was backed up may have told the entity its outcome, after this time.
    MayBeToldSince(Timestamp),
    /// The restored books lack it, and its service has since said that it was performed.
    ReportedPerformed(Settlement),
    /// It has [`Self::MayBeToldSince`] if it needs that, as it was issued or restored under release 0.6
    /// or later.
    CheckedByRestore,
    /// See [`EffectRow::may_be_booked`].
    MayBeBooked,
    /// What release 0.6 stored in place of [`Self::Declared`]: the seconds of the window.
    FirstWindow(u64),
    /// Its service's declaration at [`EffectRow::first_sent`].
    Declared(Declaration),
    /// The settlement that its entity's books were made by, which an operator has since closed with another.
    FirstSettlement(Settlement),
}

/// The questions to an effect's service about what became of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookups {
    /// How many have ended.
    pub count: u32,
    pub is_open: bool,
    /// That of the latest.
    pub evidence: String,
    /// The service only accepted the request, so a lookup is the effect's ordinary end.
    pub is_routine: bool,
    /// How many forced recoveries its shard had had when release 0.5 issued it, or else [`Self::UNCOUNTED`].
    pub recoveries: u64,
}

impl Lookups {
    pub const UNCOUNTED: u64 = u64::MAX;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedOrigin", into = "EncodedOrigin")]
pub struct Origin {
    pub kind: Kind,
    /// The build that issued the effect. Earlier releases did not record that.
    pub build: Option<BuildId>,
}

/// An origin with no build is encoded as its [`Kind`] alone, so the rows of earlier releases keep their bytes.
#[derive(Serialize, Deserialize)]
enum EncodedOrigin {
    Committed,
    Inline,
    Inherited,
    KeyInDoubt { is_inline: bool },
    Built(BuildId, Kind),
    Unbooked,
}

impl From<Origin> for EncodedOrigin {
    fn from(Origin { kind, build }: Origin) -> Self {
        match (build, kind) {
            (Some(build), kind) => Self::Built(build, kind),
            (None, Kind::Committed) => Self::Committed,
            (None, Kind::Unbooked) => Self::Unbooked,
            (None, Kind::Inline) => Self::Inline,
            (None, Kind::Inherited) => Self::Inherited,
            (None, Kind::KeyInDoubt { is_inline }) => Self::KeyInDoubt { is_inline },
        }
    }
}

impl From<EncodedOrigin> for Origin {
    fn from(encoded: EncodedOrigin) -> Self {
        let (build, kind) = match encoded {
            EncodedOrigin::Built(build, kind) => (Some(build), kind),
            EncodedOrigin::Committed => (None, Kind::Committed),
            EncodedOrigin::Unbooked => (None, Kind::Unbooked),
            EncodedOrigin::Inline => (None, Kind::Inline),
            EncodedOrigin::Inherited => (None, Kind::Inherited),
            EncodedOrigin::KeyInDoubt { is_inline } => (None, Kind::KeyInDoubt { is_inline }),
        };
        Self { kind, build }
    }
}

/// How an effect came about. The first two are encoded as the flag that earlier releases stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// With its handler's writes.
    Committed,
    Inline,
    /// An inline effect whose outcome the cluster that was backed up may have told to its invocation.
    Inherited,
    /// Its invocation made it on being told that an inherited effect is unknown. In that cluster the
    /// invocation may have taken another branch, and sent a different request under this key.
    /// Or its invocation is a [`Rerun`], whose first run may have sent it under any key.
    KeyInDoubt {
        is_inline: bool,
    },
    /// The replaced cluster issued it after the cut, and no invocation of this one did.
    Unbooked,
}

/// Who is to learn the outcome of an effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Its outcome handler.
    Open,
    /// The suspended invocation that issued it.
    Inline,
    /// That invocation was told that the outcome is unknown. Answers wait until it has ended.
    InlineUnknown,
    /// Its repair handler, or an operator.
    Orphaned,
    /// Nobody. Later answers are only compared with the settlement.
    Settled(Settlement),
    /// The entity acted on a settlement that the service's answers contradict.
    Conflict(Settlement),
    /// An operator settled it as not performed, and nobody listens for the answer to a request that
    /// the service may still hold. It is listed as a conflict, as it may be both paid and refunded.
    Unheard(Settlement),
}

impl Stage {
    pub fn settlement(&self) -> Option<&Settlement> {
        match self {
            Self::Settled(it) | Self::Conflict(it) | Self::Unheard(it) => Some(it),
            Self::Open | Self::Inline | Self::InlineUnknown | Self::Orphaned => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenClaim {
    pub token: Token,
    pub granted: Timestamp,
    pub progress: EffectStage,
}

/// It only moves forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EffectStage {
    Sending,
    Overdue,
    SenderLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    pub sender: NodeId,
    pub answer: Bytes,
}

/// Whether an operator says "not performed". A handler or a lookup passes on the service's own word.
pub fn is_presumed_unperformed(settlement: &Settlement) -> bool {
    !settlement.performed && ![BY_HANDLER, BY_LOOKUP].contains(&&*settlement.by)
}

/// Who made a settlement that is not an operator's.
pub fn reporter_of(settlement: &Settlement) -> &'static str {
    if settlement.by == BY_LOOKUP { "a lookup" } else { "a handler" }
}

impl OpenClaim {
    /// From then on, no request under this claim can leave its machine, whatever has become of the
    /// process.
    pub fn unusable_at(&self, timeout: Duration) -> Timestamp {
        self.granted + claim_lifetime(timeout) + CLOCK_SKEW + TRANSMIT_TIME
    }

    /// The same, but a sender that still seems to be alive is also given time to hear a late answer.
    pub fn fenced_at(&self, timeout: Duration) -> Timestamp {
        let silent = self.unusable_at(timeout);
        match self.progress {
            EffectStage::SenderLost => silent,
            EffectStage::Sending | EffectStage::Overdue => {
                silent.max(self.granted + timeout + LATE_ANSWER)
            }
        }
    }
}

impl EffectRow {
    pub fn new(
        key: EffectKey,
        (entity, idempotency_key): (Entity, Option<Name>),
        effect: Effect,
        stage: Stage,
        issued: Timestamp,
    ) -> Self {
        Self {
            key,
            entity,
            cause: idempotency_key.clone(),
            idempotency_key,
            effect,
            origin: Origin {
                kind: if stage == Stage::Inline { Kind::Inline } else { Kind::Committed },
                build: None,
            },
            issued,
            witnessed: Timestamp::default(),
            stage,
            claims: Vec::new(),
            answers: Vec::new(),
            is_judging: false,
            maybe_performed: false,
            refusal: None,
            inconclusive: None,
            is_stopped: false,
            attempts: 0,
            not_before: Timestamp::default(),
            first_sent: None,
            last_sender: None,
            deferred: None,
            repair: None,
            detail: String::new(),
            extras: Extras::default(),
        }
    }

    pub fn lookups(&self) -> Option<&Lookups> {
        self.extras.get(|it| if let EffectExtra::Lookups(it) = it { Some(it) } else { None })
    }

    pub fn lookups_mut(&mut self) -> Option<&mut Lookups> {
        self.extras.get_mut(|it| if let EffectExtra::Lookups(it) = it { Some(it) } else { None })
    }

    pub fn is_discarded(&self) -> bool {
        self.extras.get(|it| (*it == EffectExtra::Discarded).then_some(())).is_some()
    }

    pub fn may_be_told_since(&self) -> Option<Timestamp> {
        self.extras
            .get(|it| if let EffectExtra::MayBeToldSince(at) = it { Some(*at) } else { None })
    }

    pub fn report_as_performed(&self) -> Option<&Settlement> {
        self.extras
            .get(|it| if let EffectExtra::ReportedPerformed(it) = it { Some(it) } else { None })
    }

    pub fn first_settlement(&self) -> Option<&Settlement> {
        self.extras
            .get(|it| if let EffectExtra::FirstSettlement(it) = it { Some(it) } else { None })
    }

    /// Whether a restore has listed it, and no operator has closed it yet.
    pub fn awaits_booking(&self) -> bool {
        matches!(&self.stage, Stage::Conflict(it) if it.by == BY_RESTORE)
    }

    /// Whether the work that issued it, or its outcome handler, may have run in commits that are lost.
    pub fn is_of_rerun(&self) -> bool {
        self.cause.as_deref().is_some_and(|it| Rerun::split_off(it).0.is_some())
    }

    /// For an effect from after a restore's cut. One that was left to an operator may have been a repeat
    /// of another, or paid by hand, and no log tells those apart.
    pub fn may_be_booked(&self) -> bool {
        self.is_stopped && !matches!(self.origin.kind, Kind::Unbooked)
            || self.extras.get(|it| (*it == EffectExtra::MayBeBooked).then_some(())).is_some()
    }

    /// It may have been performed by an attempt of which this shard knows nothing.
    pub fn leave_to_operator(&mut self) {
        self.end_lookups();
        (self.maybe_performed, self.is_stopped) = (true, true);
    }

    /// A lookup's settlement runs the outcome handler with nobody asked, so
    /// there must be none once that handler may have run before: in a call that was discarded, or in
    /// commits that a restore or a forced recovery has undone. It would repeat its effects under new keys.
    pub fn end_lookups(&mut self) {
        self.deferred.take_if(|it| it.by == BY_LOOKUP && self.stage.settlement().is_none());
        self.extras.remove(|it| matches!(it, EffectExtra::Lookups(_)));
    }

    /// When its service should next be asked what became of it, if at all.
    pub fn lookup_due(&self) -> Option<Timestamp> {
        let lookups = self.lookups().filter(|it| !it.is_open)?;
        let is_wanted = self.state() == EffectState::Unknown
            && self.deferred.is_none()
            && !matches!(self.origin.kind, Kind::KeyInDoubt { .. });
        is_wanted.then(|| self.witnessed + LOOK_UP.pause(lookups.count))
    }

    /// False only if every attempt so far is proven not to have performed it.
    pub fn may_have_happened(&self) -> bool {
        self.maybe_performed || !self.claims.is_empty() || !self.answers.is_empty()
    }

    /// Whether an attempt has ended or timed out without showing that it was not performed.
    pub fn is_in_doubt(&self) -> bool {
        self.maybe_performed || self.claims.iter().any(|it| it.progress != EffectStage::Sending)
    }

    /// Whether an attempt is within its timeout, or an answer waits to be judged.
    pub fn is_busy(&self) -> bool {
        !self.answers.is_empty() || self.claims.iter().any(|it| it.progress == EffectStage::Sending)
    }

    pub fn wants_claim(&self) -> bool {
        let is_awaited = matches!(self.stage, Stage::Open | Stage::Inline | Stage::InlineUnknown);
        is_awaited && !self.is_stopped && !self.is_busy()
    }

    /// Whether its first attempt was made under this declaration, and one that is claimed now ends
    /// while the service still remembers that.
    pub fn is_covered_by(&self, declaration: &Declaration, now: Timestamp) -> bool {
        let first = self.extras.get(|it| match it {
            EffectExtra::Declared(first) => Some(first),
            _ => None,
        });
        first == Some(declaration) && self.fits_window(now, declaration.window_s)
    }

    pub(crate) fn fits_window(&self, now: Timestamp, window_s: u64) -> bool {
        let timeout = self.effect.timeout;
        let ends = now + claim_lifetime(timeout) + TRANSMIT_TIME + 2 * CLOCK_SKEW;
        self.first_sent.is_some_and(|first| ends < first + Duration::from_secs(window_s))
    }

    /// When the last of its open claims can no longer be used.
    pub fn fenced_at(&self) -> Timestamp {
        let fences = self.claims.iter().map(|claim| claim.fenced_at(self.effect.timeout));
        fences.max().unwrap_or_default()
    }

    /// Whether it is settled as not performed on an operator's word, which a request that the
    /// service still holds can make wrong.
    pub fn is_presumed_unperformed(&self) -> bool {
        matches!(&self.stage, Stage::Settled(it) if is_presumed_unperformed(it))
    }

    /// A handler's settlement that has committed, and has yet to take effect.
    pub fn waiting_settlement(&self) -> Option<&Settlement> {
        self.deferred.as_ref().filter(|_| self.stage.settlement().is_none())
    }

    /// The settlement that the outcome handler was invoked with, and has yet to commit on.
    pub fn untold_settlement(&self) -> Option<&Settlement> {
        self.stage.settlement().and(self.deferred.as_ref())
    }

    /// The call of the outcome handler has ended.
    pub fn end_telling(&mut self) {
        self.deferred.take_if(|_| self.stage.settlement().is_some());
    }

    /// Whether logging this report would change the row.
    pub fn is_news(&self, report: &ClaimReport) -> bool {
        let claim = self.claims.iter().find(|claim| claim.token == report.token);
        claim.is_some_and(|claim| match report.fate {
            Fate::InFlight => false,
            Fate::Overdue => claim.progress < EffectStage::Overdue,
            Fate::SenderLost => claim.progress < EffectStage::SenderLost,
            Fate::Answered(_) | Fate::Unsent(_) | Fate::Unanswered { .. } => true,
        })
    }

    pub fn state(&self) -> EffectState {
        match self.stage {
            Stage::Open if self.is_stopped && !self.is_busy() => EffectState::Unknown,
            Stage::Open if self.is_discarded() => EffectState::Unknown,
            Stage::Open | Stage::Inline | Stage::InlineUnknown => EffectState::Pending,
            Stage::Orphaned => EffectState::Orphaned,
            Stage::Settled(_) if self.is_discarded() => EffectState::Conflict,
            Stage::Settled(_) => EffectState::Settled,
            Stage::Conflict(_) | Stage::Unheard(_) => EffectState::Conflict,
        }
    }

    pub fn describe(self) -> EffectInfo {
        let (state, is_discarded) = (self.state(), self.is_discarded());
        let is_of_rerun = self.is_of_rerun();
        let witness = self.report_as_performed().map(reporter_of);
        let reported = self
            .waiting_settlement()
            .map(|it| (reporter_of(it), if it.performed { "performed" } else { "not performed" }));
        let lookups = self.lookups().filter(|it| it.count > 0).cloned();
        let Self { key, entity, idempotency_key, effect, origin, issued, detail, .. } = self;
        let settlement = self.stage.settlement().cloned();
        let detail = match self.stage {
            Stage::Unheard(_) => {
                format!("it is settled as not performed, and its answer was never heard: {detail}")
            }
            _ => detail,
        };
        let detail = match reported {
            Some((who, way)) => {
                format!("{who} has settled it as {way}, which has yet to take effect: {detail}")
            }
            None => detail,
        };
        let detail = match witness {
            Some(who) => format!("{who} has reported it as performed: {detail}"),
            None => detail,
        };
        let detail = match lookups {
            Some(Lookups { count, evidence, .. }) => {
                format!("{detail}; lookup {count}: {evidence}")
            }
            None => detail,
        };
        let detail = match origin.kind {
            Kind::KeyInDoubt { .. } if !is_of_rerun => format!("{detail}; {KEY_IN_DOUBT}"),
            _ => detail,
        };
        let detail = if is_discarded { format!("{detail}; {NEVER_TOLD}") } else { detail };
        let inline = !matches!(
            origin.kind,
            Kind::Committed | Kind::Unbooked | Kind::KeyInDoubt { is_inline: false }
        );
        let Effect { service, memo, request, .. } = effect;
        let claimed_by = self.last_sender;
        EffectInfo {
            key,
            entity,
            idempotency_key,
            state,
            service,
            inline,
            issued,
            claimed_by,
            detail,
            memo,
            request,
            settlement,
        }
    }
}
