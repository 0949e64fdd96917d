//! The claims that one worker process has seen.
//!
//! At most once rests on one rule: a token is destroyed before its effect is sent or handed back,
//! and a destroyed token never leads to a send. The set of destroyed tokens is small and is kept
//! for the life of the process. What became of each is larger and may be dropped, which can only
//! turn a known fate into an unknown one.
//!
//! Whoever gets a [`Permit`] redeems it and sends the effect. They call [`Claims::overdue`] when its
//! timeout passes, stop sending [`LATE_WINDOW`] after that, and call [`Claims::finish`] once
//! nothing more can be sent.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::effect::{Account, Claim, EffectKey, Fate, Token, Unsent};
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Proven;
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{Entity, Incarnation, NodeId, Sealed, ShardId};

/// How long after an effect's timeout its worker still listens for an answer.
pub const LATE_WINDOW: Duration = Duration::from_secs(30);
/// Claims are handed back while this many are being sent.
pub const OPEN_MAX: usize = 16_384;
/// What the records of ended claims may take up. The oldest are dropped first.
const ENDED_BYTES_MAX: usize = 64 << 20;
/// How many claims one reminder names.
const REMINDER_MAX: usize = 4096;

/// `L` names the link that a message came by. Accounts go to the link that last asked.
pub struct Claims<L> {
    worker: NodeId,
    incarnation: Incarnation,
    faults: Faults,
    draining: bool,
    /// By shard and term.
    destroyed: BTreeMap<(ShardId, u64), Positions>,
    open: BTreeMap<Token, Open<L>>,
    ended: Ended,
}

pub enum Claimed {
    Send(Permit),
    /// Nothing is to be sent. This goes back on the link that the claim came by.
    Answer(Account),
}

/// The only way to an effect's request. A token gives rise to one at most.
#[must_use]
pub struct Permit(Proven<Claim>);

/// A claim of which more may yet be sent.
struct Open<L> {
    link: L,
    record: Record,
}

struct Record {
    account: Account,
    /// Only for faults that are tied to an entity.
    entity: Option<Entity>,
}

impl<L: Clone> Claims<L> {
    pub fn new(worker: NodeId, incarnation: Incarnation, faults: Faults) -> Self {
        let (destroyed, open, ended) = Default::default();
        Self { worker, incarnation, faults, draining: false, destroyed, open, ended }
    }

    pub fn claim(&mut self, link: L, claim: Proven<Claim>) -> Claimed {
        let Claim { token, key, .. } = claim.statement;
        if !self.destroy(token) {
            return Claimed::Answer(self.recall(link, token, key));
        }
        if !claim.is_valid(token.shard) {
            return Claimed::Answer(self.hand_back(token, key, Unsent::Corrupted));
        }
        if self.draining || self.open.len() >= OPEN_MAX {
            return Claimed::Answer(self.hand_back(token, key, Unsent::HandedBack));
        }
        let account = Account::new(token, key, Fate::InFlight);
        let record = Record { account, entity: Some(claim.statement.entity.clone()) };
        self.open.insert(token, Open { link, record });
        Claimed::Send(Permit(claim))
    }

    /// The claim may still be on its way, so a token that was never seen is destroyed here.
    pub fn inquire(&mut self, link: L, token: Token, key: EffectKey) -> Account {
        if self.destroy(token) {
            self.hand_back(token, key, Unsent::HandedBack)
        } else {
            self.recall(link, token, key)
        }
    }

    /// An open claim stays on record, or a later inquiry would be told that it is fenced.
    pub fn forget(&mut self, tokens: &[Token]) {
        for token in tokens {
            self.destroy(*token);
            self.ended.remove(token);
        }
    }

    /// The effect's timeout has passed, and its sender still listens.
    pub fn overdue(&mut self, token: Token) -> Option<(L, Account)> {
        let Open { link, record } = self.open.get_mut(&token)?;
        let fate = Fate::Unknown { why: "no answer within the timeout".into(), fenced: false };
        record.account = Account::new(token, record.account.key, fate);
        Some((link.clone(), record.account.clone()))
    }

    /// Nothing more of this effect can be sent. The caller seals the account where the answer
    /// arrives, so that no queue or lock lies between the socket and the seal.
    pub fn finish(&mut self, account: Account) -> Option<(L, Account)> {
        let Open { link, record } = self.open.remove(&account.token)?;
        let record = Record { account, ..record };
        let told = record.tell(&self.faults);
        self.ended.insert(record);
        Some((link, told))
    }

    /// From now on, every new claim is handed back.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// How many effects are being sent.
    pub fn open(&self) -> usize {
        self.open.len()
    }

    /// How many final accounts no keeper is yet known to have committed.
    pub fn unforgotten(&self) -> usize {
        self.ended.records.len()
    }

    /// Asks after some of those. A leader that lost office may never say that they are committed.
    pub fn reminder(&self) -> Option<FromWorker> {
        let accounts = self.ended.records.values().map(|(_, record)| &record.account);
        let claims: Vec<_> = accounts.map(|it| (it.token, it.key)).take(REMINDER_MAX).collect();
        (!claims.is_empty()).then(|| FromWorker::Unforgotten(Sealed::new(claims)))
    }

    fn owns(&self, token: Token) -> bool {
        token.worker == self.worker && token.incarnation == self.incarnation
    }

    /// Returns true only once for each of this process's tokens, and never for another's.
    fn destroy(&mut self, token: Token) -> bool {
        self.owns(token)
            && self.destroyed.entry((token.shard, token.term)).or_default().insert(token.number)
    }

    fn hand_back(&mut self, token: Token, key: EffectKey, why: Unsent) -> Account {
        let account = Account::new(token, key, Fate::Unsent(why));
        self.ended.insert(Record { account: account.clone(), entity: None });
        account
    }

    fn recall(&mut self, link: L, token: Token, key: EffectKey) -> Account {
        let unknown =
            |why: &str, fenced| Account::new(token, key, Fate::Unknown { why: why.into(), fenced });
        if !self.owns(token) {
            // That process may only be paused, on another machine that had this worker's name.
            return unknown("the worker has restarted since the claim", false);
        }
        if let Some(open) = self.open.get_mut(&token) {
            open.link = link;
            return open.record.account.clone();
        }
        match self.ended.get(&token) {
            Some(record) if record.account.key == key => record.tell(&self.faults),
            // A damaged message used up this token under another key, and nothing at all was sent.
            Some(Record { account, .. })
                if account.is_intact() && matches!(account.fate, Fate::Unsent(_)) =>
            {
                Account::new(token, key, account.fate.clone())
            }
            _ => unknown("the worker no longer has a record of the claim", true),
        }
    }
}

impl Permit {
    pub fn token(&self) -> Token {
        self.0.statement.token
    }

    pub fn key(&self) -> EffectKey {
        self.0.statement.key
    }

    pub fn timeout(&self) -> Duration {
        self.0.statement.timeout
    }

    /// Checks the proof once more. Call this as close to the socket as possible.
    pub fn redeem(mut self, faults: &Faults) -> Result<Claim, Unsent> {
        let claim = &mut self.0.statement;
        if let Some(hit) = faults.chance(FaultKind::FlipEffect, Some(&claim.entity)) {
            claim.request = hit.corrupt(&claim.request);
        }
        let shard = claim.token.shard;
        if self.0.is_valid(shard) { Ok(self.0.statement) } else { Err(Unsent::Corrupted) }
    }
}

impl Record {
    /// The copy of the account that goes to a keeper.
    fn tell(&self, faults: &Faults) -> Account {
        let mut account = self.account.clone();
        if let Fate::Answered(answer) = &mut account.fate
            && let Some(hit) = faults.chance(FaultKind::FlipOutcome, self.entity.as_ref())
        {
            *answer = hit.corrupt(answer);
        }
        account
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + match &self.account.fate {
                Fate::Answered(answer) => answer.len(),
                Fate::Unknown { why, .. } | Fate::Unsent(Unsent::Unreachable(why)) => why.len(),
                Fate::Unsent(_) | Fate::InFlight => 0,
            }
    }
}

/// The records of ended claims, within [`ENDED_BYTES_MAX`].
#[derive(Default)]
struct Ended {
    records: BTreeMap<Token, (u64, Record)>,
    by_age: BTreeMap<u64, Token>,
    inserted: u64,
    bytes: usize,
}

impl Ended {
    fn get(&self, token: &Token) -> Option<&Record> {
        self.records.get(token).map(|(_, record)| record)
    }

    fn insert(&mut self, record: Record) {
        let token = record.account.token;
        self.inserted += 1;
        self.bytes += record.size();
        self.by_age.insert(self.inserted, token);
        self.records.insert(token, (self.inserted, record));
        while self.bytes > ENDED_BYTES_MAX
            && let Some((_, oldest)) = self.by_age.pop_first()
        {
            self.remove(&oldest);
        }
    }

    fn remove(&mut self, token: &Token) {
        if let Some((age, record)) = self.records.remove(token) {
            self.by_age.remove(&age);
            self.bytes -= record.size();
        }
    }
}
