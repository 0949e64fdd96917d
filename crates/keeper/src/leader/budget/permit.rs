//! What a budget gives out, and to whom.

use std::iter::Sum;
use std::ops::{Add, Sub};

use smallvec::SmallVec;
use twinrun_proto::Seal;
use twinrun_proto::encoded_request::EncodedRequest;

use crate::ClientId;

/// A body or a state of more than this is limited by its bytes, and a smaller one only by its count.
pub const LARGE_BYTES: usize = 2048;

/// Each class has a pool of its own, so no amount of one holds up another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Clients' calls and their large bodies, until they are answered.
    Call,
    /// The calls that wait for room among those.
    WaitingCall,
    /// Clients' reads, until they are answered. Their owners are their callers.
    Read,
    /// The sends in runs that a client waits for.
    DirectSend,
    /// All other sends in runs, such as timers.
    BackgroundSend,
    /// Sends in their preludes.
    Prelude,
    /// The bytes that runs on large states may write, until they are logged.
    State,
    /// The large bodies and foreseen results of calls in runs, until they are logged.
    Payload,
    /// The bytes of large outcomes, from when they are logged until they are proven.
    Outcome,
    /// Calls that busy entities run for this shard, until they end. Their owners are those hosts.
    Delegation,
}

/// One owner's part of a class. The owner is most often a handler's [kind](EncodedRequest::kind).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account {
    pub class: Class,
    pub owner: Seal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Amount {
    pub count: usize,
    pub bytes: usize,
}

/// It counts until it is given to [`Budget::release`](super::Budget::release).
#[derive(Debug)]
#[must_use]
pub struct Permit {
    // Every invocation has one, so its parts are narrow and lie flat.
    class: Class,
    owner: Seal,
    caller: ClientId,
    has_caller: bool,
    count: u32,
    bytes: u32,
    pub(super) is_aside: bool,
}

/// Those of one run, which has one for each account.
pub type Permits = SmallVec<[Permit; 1]>;

impl Class {
    pub(super) const ALL: [Self; 10] = {
        use Class::*;
        [
            Call,
            WaitingCall,
            Read,
            DirectSend,
            BackgroundSend,
            Prelude,
            State,
            Payload,
            Outcome,
            Delegation,
        ]
    };

    pub const fn of(self, owner: Seal) -> Account {
        Account { class: self, owner }
    }

    /// The least that work of this class takes.
    #[inline]
    pub(super) fn unit(self) -> Amount {
        match self {
            Self::Call
            | Self::WaitingCall
            | Self::Read
            | Self::DirectSend
            | Self::BackgroundSend
            | Self::Prelude
            | Self::Delegation => Amount::ONE,
            Self::State | Self::Payload | Self::Outcome => Amount::bytes(1),
        }
    }
}

impl Amount {
    pub const NONE: Self = Self::count(0);
    pub const ONE: Self = Self::count(1);

    pub const fn count(count: usize) -> Self {
        Self { count, bytes: 0 }
    }

    pub const fn bytes(bytes: usize) -> Self {
        Self { count: 0, bytes }
    }

    /// A small call takes no bytes, so large ones cannot crowd it out.
    #[inline]
    pub fn of_call(request: &EncodedRequest) -> Self {
        let bytes = request.body_bytes();
        Self { count: 1, bytes: if bytes > LARGE_BYTES { bytes } else { 0 } }
    }
}

impl Add for Amount {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Amount {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self { count: self.count - other.count, bytes: self.bytes - other.bytes }
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::NONE, Self::add)
    }
}

impl Permit {
    #[inline]
    pub(super) fn new(account: Account, caller: Option<ClientId>, amount: Amount) -> Self {
        let narrow = |measure| u32::try_from(measure).expect("no work is that large");
        Self {
            class: account.class,
            owner: account.owner,
            caller: caller.unwrap_or(ClientId(0)),
            has_caller: caller.is_some(),
            count: narrow(amount.count),
            bytes: narrow(amount.bytes),
            is_aside: false,
        }
    }

    #[inline]
    pub fn account(&self) -> Account {
        self.class.of(self.owner)
    }

    #[inline]
    pub(super) fn caller(&self) -> Option<ClientId> {
        self.has_caller.then_some(self.caller)
    }

    #[inline]
    pub fn amount(&self) -> Amount {
        Amount { count: self.count as usize, bytes: self.bytes as usize }
    }

    pub fn is_aside(&self) -> bool {
        self.is_aside
    }
}
