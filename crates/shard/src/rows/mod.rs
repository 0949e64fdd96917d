//! The rows that a shard stores, and their keys. Their format is versioned with the store's head.

mod deletions;
mod distant;
mod effects;
mod history;
mod home;
mod ids;
mod indexes;
mod key;
mod later_effects;
mod loans;
mod sends;
mod shared;
mod split;
mod timers;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::audit::AuditKey;
use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::Crew;
use twinrun_proto::positions::Positions;
use twinrun_proto::request::{Purpose, Request, Subject};
use twinrun_proto::slots::Slot;
use twinrun_proto::stream::Epoch;
use twinrun_proto::tape::Tape;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, Entity, Extras, InvocationId, Seal, TokenId};

pub use self::deletions::{Closure, ClosureKey, Deletion, DeletionKey, ErasableKey, ErasedKey};
pub use self::distant::{
    Cancelled, CancelledKey, Distance, DistanceKey, HorizonKey, OrderedRow, TimerLocation,
    TimerMark,
};
pub use self::effects::{
    BY_HANDLER, EffectExtra, EffectRow, EffectStage, Kind, Lookups, OpenClaim, Origin, Received,
    Stage, is_presumed_unperformed, reporter_of,
};
pub use self::history::{BLOCK_PAGES, ExtentKey, Links, OpenPage, PageId, SpanKey};
pub use self::home::Home;
pub use self::ids::{Bar, Bucket, BucketKey, IdRow, KeyRow, KeyWindow, KeyWindowKey, LostKeysKey};
pub use self::indexes::{Coverage, IndexedType, IndexedTypeKey};
pub(crate) use self::key::decode;
pub use self::key::{BookKey, Key, RawKey};
pub use self::later_effects::{
    AfterCut, DecidedEffect, DecidedEffectKey, IssuedEffect, LaterCall, LaterCallKey, LaterEffects,
    LaterEffectsKey, LostCallKey, LostSince, LostSinceKey, LostTimeKey, ReachedKey, UnbookedKey,
    UndatedDoubtKey,
};
pub use self::loans::{
    Borrowed, BorrowedKey, CallPause, CallPauseKey, Delegation, DelegationKey, Loan, LoanKey,
    SearchedKey,
};
pub use self::sends::*;
pub use self::shared::{
    Comparison, ComparisonKey, Round, SharedStateKey, SharedTypeKey, Sharing, SharingKey,
    Unconfirmed, UnconfirmedKey,
};
pub use self::split::*;
pub use self::timers::{
    LiveTimer, LiveTimerExtra, LiveTimerKey, Timer, TimerBase, TimerBaseKey, TimerKey, TimerName,
};

/// Each kind of row must say what a split does with it.
macro_rules! book {
    (
        stays { $($prefix:literal $key:ident $(<$life:lifetime>)? => $row:ty,)* }
        is_copied { $($copied:literal $copied_key:ident $(<$copied_life:lifetime>)? => $copied_row:ty,)* }
        moves { $($moved:literal $moved_key:ident $(<$moved_life:lifetime>)? => $moved_row:ty: $($entity:ident).+,)* }
    ) => {
        /// The kinds of row in the book, named after their keys. Match on it with no default arm, so
        /// that the compiler asks about each new kind.
        #[derive(Clone, Copy)]
        pub enum BookKind { $($key,)* $($copied_key,)* $($moved_key,)* }

        impl BookKind {
            pub fn of(prefix: u8) -> Option<Self> {
                match prefix {
                    $($prefix => Some(Self::$key),)*
                    $($copied => Some(Self::$copied_key),)*
                    $($moved => Some(Self::$moved_key),)*
                    _ => None,
                }
            }
        }

        $(impl BookKey for $key $(<$life>)? { type Row = $row; const PREFIX: u8 = $prefix; })*
        $(impl BookKey for $copied_key $(<$copied_life>)? { type Row = $copied_row; const PREFIX: u8 = $copied; })*
        $(impl BookKey for $moved_key $(<$moved_life>)? {
            type Row = $moved_row;
            const PREFIX: u8 = $moved;

            fn entity(row: &$moved_row) -> Option<&Entity> {
                Some(&row.$($entity).+)
            }
        })*

        pub(crate) const STAYING_PREFIXES: &[u8] = &[$($prefix),*];

        fn home_in_book(key: &[u8], value: Option<&[u8]>, roots: u16) -> Result<Home, Damaged> {
            Ok(match (key.first(), value) {
                $((Some($moved), Some(value)) => {
                    Home::of_entity(&decode::<$moved_row>(value)?.$($entity).+, roots)
                })*
                (Some($($moved)|* | $($copied)|*), _) => Home::Both,
                $((Some($prefix), _))|* => Home::Shard,
                _ => return Err(Damaged(format!("the book has a row {key:?} of no known kind"))),
            })
        }
    };
}

book! {
    stays {
        b'A' AuditKey => twinrun_proto::audit::AuditRecord,
        b'C' CharterKey => Charter,
        b'D' InterventionKey => twinrun_proto::admin::InterventionRecord,
        b'E' EpochKey => Epoch,
        b'G' KeptKey => twinrun_proto::slots::SlotRange,
        b'H' OpenPageKey => OpenPage,
        b'I' InboundKey => Inbound,
        b'K' BucketKey => Bucket,
        b'L' LossesKey => Losses,
        b'M' LayoutKey => Layout,
        b'O' OutboundKey => Outbound,
        b'P' PastStreamKey => u64,
        b'R' ReleasedKey => Positions,
        b'S' BatchKey => Unacknowledged,
        b'T' RecordedKey => twinrun_proto::Timestamp,
        b'U' UnsettledReleaseKey => UnsettledRelease,
        b'V' SalvageKey => Salvage,
        b'X' SplittingKey => Splitting,
        b'Y' InheritanceKey => Inheritance,
        b'Z' CancellationKey => twinrun_proto::slots::Cancellation,
        b'a' LastCutKey => twinrun_proto::archive::CutMark,
        b'(' ServedStartKey => twinrun_proto::Seal,
        b'1' CatchUpKey => CatchUp,
        b'+' ForcedInKey => u64,
        b'4' ClaimedInKey => u64,
        b'2' ParentsEndsKey => ParentsEnds,
        b'=' FeedTermsKey => Vec<FeedTerm>,
        b'3' LostReleaseKey => LostRelease,
        b'<' RecoveredEndsKey => RecoveredEnds,
        b'>' UndoneKey => Vec<twinrun_proto::commits::Undone>,
        b'8' ReachedKey => twinrun_proto::Timestamp,
        b'7' SearchedKey => u64,
        b'0' LostSinceKey => LostSince,
        b'?' HorizonKey => bytes::Bytes,
        b's' SharingKey => Sharing,
        b'^' UnconfirmedKey => Unconfirmed,
        b'v' ViewKey => View,
        b'x' ExtentKey => twinrun_proto::commits::Extent,
        b'w' SpanKey => twinrun_proto::commits::Span,
    }
    is_copied {
        b'F' FencesKey => Vec<twinrun_proto::deployment::Fence>,
        b'j' CallPauseKey => CallPause,
        b'm' SharedStateKey<'_> => twinrun_proto::shared::SharedState,
        b'_' SharedTypeKey<'_> => twinrun_proto::shared::SharedType,
        b'[' IndexedTypeKey<'_> => IndexedType,
        b'n' ComparisonKey => Comparison,
        b'd' StrikesKey => Strikes,
        b'k' KeyWindowKey => KeyWindow,
        b'6' LostKeysKey => u64,
        b'%' UndatedDoubtKey => bool,
        b'p' PoliciesKey => twinrun_proto::order::Policies,
        b'u' UnbookedKey => Vec<twinrun_proto::Name>,
        b'9' LostTimeKey => std::time::Duration,
        b'@' DistanceKey => Distance,
        b'y' DeletionKey<'_> => Deletion,
        b'z' ErasedKey => twinrun_proto::Timestamp,
        b'~' ErasableKey => twinrun_proto::Timestamp,
    }
    moves {
        b'B' BorrowedKey<'_> => Borrowed: host,
        b'J' DelegationKey => Delegation: request.subject.entity,
        b'o' LoanKey<'_> => Loan: entity,
        b'Q' QueuedKey => Queued: send.to,
        b'N' InLineKey<'_> => InLine: to,
        b'W' OutstandingKey => Outstanding: send.from,
        b'b' TimerBaseKey<'_> => TimerBase: entity,
        b'c' UncancelledKey<'_> => Uncancelled: entity,
        b'e' EffectKey => EffectRow: entity,
        b'f' LaterEffectsKey<'_> => LaterEffects: entity,
        b'g' LaterCallKey => LaterCall: entity,
        b'!' LostCallKey => LaterCall: entity,
        b'i' DecidedEffectKey => DecidedEffect: entity,
        b'h' HoldKey<'_> => Hold: entity,
        b'r' BackoffsKey<'_> => Backoffs: entity,
        b'l' LiveTimerKey<'_> => LiveTimer: entity,
        b'q' ClosureKey<'_> => Closure: entity,
        b'|' CancelledKey<'_> => Cancelled: entity,
        b't' TimerKey => Timer: from,
    }
}

impl Home {
    /// `value` is `None` for a row that has been deleted.
    pub fn of(table: Table, key: &[u8], value: Option<&[u8]>, roots: u16) -> Result<Self, Damaged> {
        Ok(match table {
            Table::State => {
                let entity = str::from_utf8(key).map_err(|error| Damaged(error.to_string()))?;
                Self::Slot(Slot::of_name(entity, roots).offset)
            }
            Table::Ids | Table::DatedIds => {
                value.and_then(|it| IdRow::offset(key, it)).map_or(Self::Both, Self::Slot)
            }
            Table::History => Self::Both,
            // Each store derives its own.
            Table::Names => Self::Shard,
            Table::Ordered => match value {
                Some(value) => OrderedRow::decode(key, value)?.home(roots),
                None => Self::Both,
            },
            Table::Metadata => home_in_book(key, value, roots)?,
        })
    }
}

#[derive(Serialize)]
pub struct StrikesKey(pub InvocationId);

/// The crews on which an invocation has diverged. Logged, so that a failover forgives nothing.
#[derive(Serialize, Deserialize)]
pub struct Strikes {
    pub id: InvocationId,
    pub crews: Vec<Crew>,
}

#[derive(Serialize)]
pub struct OpenPageKey;

/// Finds when the operation with this ID was put in the audit log.
#[derive(Serialize)]
pub struct RecordedKey(pub Seal);

#[derive(Serialize)]
pub struct ViewKey;

#[derive(Serialize)]
pub struct PoliciesKey;

#[derive(Serialize)]
pub struct FencesKey;

#[derive(Serialize)]
pub struct LastCutKey;

/// Names the last cold start after which a leader has taken office.
#[derive(Serialize)]
pub struct ServedStartKey;

#[derive(Serialize)]
pub struct HoldKey<'a>(pub &'a Entity);

/// Keeps other handlers off an entity whose state does not yet reflect its inline effects.
#[derive(Serialize, Deserialize)]
pub struct Hold {
    pub entity: Entity,
    pub suspended: Option<Box<Suspended>>,
    /// While there are any, only repair handlers run.
    pub orphans: Vec<EffectKey>,
    pub extras: Extras<HoldExtra>,
}

#[derive(Serialize, Deserialize)]
pub enum HoldExtra {
    /// That of the client whose invocation is suspended.
    Token(TokenId),
    /// The suspended invocation may have gone on in commits that are lost.
    Rerun(Rerun),
    PutOff(PutOff),
}

/// For how long leaders have tried to resume an invocation. Time with no leader does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PutOff {
    /// The latest reading on the tape that they tried. It says nothing about any other tape.
    pub since: twinrun_proto::Timestamp,
    pub time: Duration,
}

impl Hold {
    pub fn put_off(&self) -> Option<PutOff> {
        self.extras.get(|it| if let HoldExtra::PutOff(it) = it { Some(*it) } else { None })
    }

    pub fn token(&self) -> Option<TokenId> {
        self.extras.get(|it| if let HoldExtra::Token(it) = it { Some(*it) } else { None })
    }

    pub fn rerun(&self) -> Option<Rerun> {
        self.extras.get(|it| if let HoldExtra::Rerun(it) = it { Some(*it) } else { None })
    }

    /// Whether this invocation may take a turn.
    pub fn admits(&self, subject: &Subject) -> bool {
        match &self.suspended {
            Some(suspended) => suspended.request.subject == *subject && suspended.awaits.is_none(),
            None => subject.purpose().is_some_and(Purpose::is_repair),
        }
    }
}

/// An invocation that has issued inline effects and has not ended.
#[derive(Serialize, Deserialize)]
pub struct Suspended {
    pub request: Request,
    pub build: BuildId,
    pub tape: Tape,
    /// The effect that it waits for. With none, it is ready to run again.
    pub awaits: Option<Awaited>,
    /// Its inline effects that may have happened, with their ordinals.
    pub effects: Vec<(u16, EffectKey)>,
    /// An entry from before protocol 6 can issue no ordinal below this.
    pub next_ordinal: u32,
}

#[derive(Serialize)]
pub struct BackoffsKey<'a>(pub &'a Entity);

/// The pauses that services have asked of this entity's withdrawn inline effects. A repeat of the
/// invocation issues the same key again, and waits out the rest.
#[derive(Serialize, Deserialize)]
pub struct Backoffs {
    pub entity: Entity,
    pub not_before: Vec<(EffectKey, twinrun_proto::Timestamp)>,
}

#[derive(Serialize)]
pub struct UncancelledKey<'a>(pub &'a Entity);

/// A caller was told that it is too late to cancel this entity's suspended invocation. That must stay
/// true, so the invocation may no longer be forgotten.
#[derive(Serialize, Deserialize)]
pub struct Uncancelled {
    pub entity: Entity,
}

#[derive(Serialize, Deserialize)]
pub struct Awaited {
    pub key: EffectKey,
    pub call: u32,
    pub asked: Seal,
}
