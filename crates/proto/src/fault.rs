//! Faults injected in software. They change real bytes and real timing, and detection is never told.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::view::Role;
use crate::{Entity, Name, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The state as the handler sees it.
    FlipRead,
    FlipWrite,
    /// A runtime call's arguments.
    FlipCall,
    /// The handler's reply.
    WrongResult,
    /// An effect's request, after the copies agreed on it.
    FlipEffect,
    /// A service's answer, once sealed.
    FlipOutcome,
    /// The handler's write, only after an inline effect.
    FlipLate,
    Stall,
    /// A stored value.
    FlipState,
    /// An older valid value in place of the stored one.
    StaleState,
    /// A missed duplicate.
    ForgetId,
    /// A log entry, after the comparison.
    FlipEntry,
    /// The comparison passes wrongly.
    FalseMatch,
    FlipReply,
    SlowDisk,
    /// Part of a write to the log is lost, its sync fails, and the keeper stops.
    FailedSync,
    ClockSkew,
    /// Drops traffic to and from other nodes.
    Cut,
    /// In elections, any candidate's log passes for the better one, this keeper's own included.
    MisjudgeLog,
    /// The worker's copy of a shared state, as a handler reads it.
    FlipShared,
}

impl FaultKind {
    pub fn applies_to(self, role: Role) -> bool {
        use FaultKind::*;
        match self {
            FlipRead | FlipWrite | FlipCall | WrongResult | FlipEffect | FlipOutcome | FlipLate
            | Stall | FlipShared => role == Role::Worker,
            FlipState | StaleState | ForgetId | FlipEntry | FalseMatch | FlipReply
            | MisjudgeLog | SlowDisk | FailedSync => role == Role::Keeper,
            ClockSkew | Cut => true,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    /// The share of its chances that it takes, from 0 to 1.
    pub rate: f64,
    /// It stops after firing so many times.
    pub count: Option<u64>,
    /// It fires only on this entity.
    pub entity: Option<Entity>,
    /// For `stall`, `slow_disk` and `clock_skew`. Only a skew can be negative.
    pub ms: i64,
    /// For `cut`: the nodes cut off. Empty means all.
    pub peers: Vec<Name>,
    pub pattern: Pattern,
}

/// How a fault changes bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pattern {
    /// One random bit.
    #[default]
    Bit,
    /// The same bits of the same byte every time, like a stuck memory cell.
    Mask,
    /// The whole value reads as zero.
    Zero,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FiredFault {
    pub fault: Fault,
    pub fired: u64,
}

impl Fault {
    /// A fault that takes every chance.
    pub fn always(kind: FaultKind) -> Self {
        let (count, entity, peers, pattern) = (None, None, Vec::new(), Pattern::Bit);
        Self { kind, rate: 1.0, count, entity, ms: 0, peers, pattern }
    }
}

/// A node's injected faults, shared by its threads. With none, a chance costs one atomic load.
#[derive(Clone)]
pub struct Faults(Arc<Shared>);

struct Shared {
    any: AtomicBool,
    armed: Mutex<Armed>,
}

struct Armed {
    faults: Vec<FiredFault>,
    rng: ChaCha8Rng,
    /// Differs between nodes, as two machines do not have the same stuck cell.
    stuck: u64,
}

/// A fault that has fired. The site that offered the chance now does the damage.
#[derive(Clone, Copy, Debug)]
pub struct Hit {
    pub ms: i64,
    pub pattern: Pattern,
    /// Random for [`Pattern::Bit`], and fixed for each node otherwise.
    pub dice: u64,
}

impl Faults {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let armed = Armed { faults: Vec::new(), stuck: rng.random(), rng };
        Self(Arc::new(Shared { any: AtomicBool::new(false), armed: Mutex::new(armed) }))
    }

    pub fn inject(&self, fault: Fault) {
        self.0.armed.lock().faults.push(FiredFault { fault, fired: 0 });
        self.0.any.store(true, Ordering::Relaxed);
    }

    pub fn clear(&self) {
        self.0.any.store(false, Ordering::Relaxed);
        self.0.armed.lock().faults.clear();
    }

    pub fn list(&self) -> Vec<FiredFault> {
        self.0.armed.lock().faults.clone()
    }

    /// Whether a fault of this kind is injected, for sites that must prepare its chances.
    #[inline]
    pub fn is_armed(&self, kind: FaultKind) -> bool {
        self.0.any.load(Ordering::Relaxed)
            && self.0.armed.lock().faults.iter().any(|armed| armed.fault.kind == kind)
    }

    /// Offers one chance to faults of this kind.
    #[inline]
    pub fn chance(&self, kind: FaultKind, entity: Option<&Entity>) -> Option<Hit> {
        self.fire(|fault| {
            fault.kind == kind && fault.entity.as_ref().is_none_or(|e| Some(e) == entity)
        })
    }

    /// Whether a message to or from `peer` is dropped.
    #[inline]
    pub fn cuts(&self, peer: NodeId) -> bool {
        let covers =
            |peers: &[Name]| peers.is_empty() || peers.iter().any(|p| NodeId::of(p) == peer);
        self.fire(|fault| fault.kind == FaultKind::Cut && covers(&fault.peers)).is_some()
    }

    #[inline]
    fn fire(&self, applies: impl Fn(&Fault) -> bool) -> Option<Hit> {
        if self.0.any.load(Ordering::Relaxed) { self.fire_armed(applies) } else { None }
    }

    #[cold]
    fn fire_armed(&self, applies: impl Fn(&Fault) -> bool) -> Option<Hit> {
        let Armed { faults, rng, stuck } = &mut *self.0.armed.lock();
        let FiredFault { fault, fired } =
            faults.iter_mut().find(|FiredFault { fault, fired }| {
                applies(fault)
                    && fault.count.is_none_or(|count| *fired < count)
                    && rng.random::<f64>() < fault.rate
            })?;
        *fired += 1;
        let dice = if fault.pattern == Pattern::Bit { rng.random() } else { *stuck };
        Some(Hit { ms: fault.ms, pattern: fault.pattern, dice })
    }
}

impl Hit {
    /// Returns bytes that differ from `bytes`.
    pub fn corrupt(self, bytes: &[u8]) -> Bytes {
        let mut damaged = bytes.to_vec();
        let at = (self.dice >> 8) as usize % bytes.len().max(1);
        match self.pattern {
            _ if bytes.is_empty() => damaged.push(1),
            Pattern::Zero if bytes.iter().any(|byte| *byte != 0) => damaged.fill(0),
            Pattern::Mask => damaged[at] ^= (self.dice as u8).max(1),
            Pattern::Bit | Pattern::Zero => damaged[at] ^= 1 << (self.dice % 8),
        }
        damaged.into()
    }
}
