//! The claims that one worker process has seen.
//!
//! At most once rests on one rule: a token is destroyed before its effect is sent or handed back,
//! and a destroyed token never leads to a send. The set of destroyed tokens is small and is kept
//! for the life of the process. What became of each is larger, and is kept until a shard has
//! committed it. A worker that holds too many such records takes no new claims.
//!
//! Whoever gets a [`Permit`] redeems it, and writes the request only before its [`Expiry`]. They
//! call [`Claims::overdue`] when its timeout passes, listen on for up to [`LISTEN_TIME`] or until
//! [`Claims::poll_forgotten`] is ready, and call [`Claims::finish`] once nothing more can be sent or heard.

use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::Duration;

use twinrun_proto::effect::{
    Claim, ClaimReport, EffectKey, Fate, SLOWEST_INQUIRY, Setback, Token, Unsent, claim_lifetime,
};
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Proven;
use twinrun_proto::{Entity, Incarnation, Moment, Name, NodeId, Now, ShardId, Timestamp};

/// How long after an effect's timeout its worker still listens. A service that stalls and then
/// performs the effect says so only in that answer, and by then it may have been settled otherwise.
pub const LISTEN_TIME: Duration = Duration::from_secs(3600);
/// How long a worker waits to be told that a report is committed before it looks for the shard's
/// leader itself. It is long so that a failover does not make every worker dial the keepers.
const ACKNOWLEDGEMENT: Duration = Duration::from_secs(10);
/// The same for a claim that was overdue or had expired. Its leader may have stopped asking.
const LATE_ACKNOWLEDGEMENT: Duration = Duration::from_millis(500);
/// The same while the worker drains, as it cannot stop before.
const LAST_ACKNOWLEDGEMENT: Duration = Duration::from_millis(100);
/// Claims are handed back while this many are open at their service. The limit is for each service,
/// so that one which stalls does not stop the others.
pub const OPEN_MAX: usize = 16_384;
/// Claims are handed back while the records of ended ones take up this much.
const ENDED_BYTES_MAX: usize = 64 << 20;
/// How many reports a worker takes to the leaders itself at one time.
const PUSH_MAX: usize = 256;

/// `L` names the link that a message came by. Reports go to the link that last asked.
pub struct Claims<L> {
    worker: NodeId,
    incarnation: Incarnation,
    faults: Faults,
    draining: bool,
    /// By shard and term.
    destroyed: BTreeMap<(ShardId, u64), Positions>,
    /// Those of them that gave rise to no permit. A damaged message can use up a token that has yet
    /// to be issued, and its real claim may come long after the record is gone.
    handed_back: BTreeMap<(ShardId, u64), Positions>,
    open: BTreeMap<Token, Open<L>>,
    open_by_service: BTreeMap<Name, usize>,
    ended: Ended,
}

pub enum Claimed {
    Send(Permit),
    /// Nothing is to be sent. This goes back on the link that the claim came by.
    Answer(ClaimReport),
}

/// The only way to an effect's request. A token gives rise to one at most.
#[must_use]
pub struct Permit {
    claim: Proven<Claim>,
    received: Moment,
}

/// When a claim may be used. Operators are allowed to settle its effect as not performed soon after.
#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    granted: Timestamp,
    received: Moment,
    lifetime: Duration,
}

impl Expiry {
    /// Either clock can end a claim. The monotonic one misses the time that a claim spent in a frozen
    /// process's socket, and a wall clock that is behind would extend it.
    pub fn has_passed(&self, now: Now) -> bool {
        let is_behind = self.granted - now.wall > CLOCK_SKEW;
        is_behind || (now.wall - self.granted).max(now.moment - self.received) >= self.lifetime
    }
}

/// A claim of which more may yet be sent.
struct Open<L> {
    link: L,
    service: Name,
    record: Record,
    /// Another attempt has ended its effect, so no answer can matter.
    is_forgotten: bool,
    /// When [`Claims::unasked`] first saw it after the latest inquiry.
    unasked_since: Option<Moment>,
    listener: Option<Waker>,
}

struct Record {
    report: ClaimReport,
    /// Only for faults that are tied to an entity.
    entity: Option<Entity>,
    is_late: bool,
    /// When [`Claims::unacknowledged`] first saw that it had ended.
    ended: Option<Moment>,
}

impl<L: Clone> Claims<L> {
    pub fn new(worker: NodeId, incarnation: Incarnation, faults: Faults) -> Self {
        let (destroyed, handed_back, open, open_by_service, ended) = Default::default();
        Self {
            worker,
            incarnation,
            faults,
            draining: false,
            destroyed,
            handed_back,
            open,
            open_by_service,
            ended,
        }
    }

    pub fn claim(&mut self, now: Moment, link: L, claim: Proven<Claim>) -> Claimed {
        let Claim { token, key, .. } = claim.statement;
        if !self.destroy(token) {
            return Claimed::Answer(self.recall(link, token, key));
        }
        if !claim.is_valid(token.shard) {
            return Claimed::Answer(self.hand_back(token, key, Unsent::Corrupted));
        }
        let service = claim.statement.service.clone();
        let open = self.open_by_service.entry(service.clone()).or_default();
        if self.draining || *open >= OPEN_MAX || self.ended.bytes >= ENDED_BYTES_MAX {
            return Claimed::Answer(self.hand_back(token, key, Unsent::HandedBack));
        }
        *open += 1;
        let report = ClaimReport::new(token, key, Fate::InFlight);
        let record = Record::new(report, Some(claim.statement.entity.clone()));
        let (is_forgotten, unasked_since, listener) = Default::default();
        self.open
            .insert(token, Open { link, service, record, is_forgotten, unasked_since, listener });
        Claimed::Send(Permit { claim, received: now })
    }

    /// The claim may still be on its way, so a token that was never seen is destroyed here.
    pub fn inquire(&mut self, link: L, token: Token, key: EffectKey) -> ClaimReport {
        self.decline(token, key).unwrap_or_else(|| self.recall(link, token, key))
    }

    /// Hands back a claim if it has not arrived.
    pub fn decline(&mut self, token: Token, key: EffectKey) -> Option<ClaimReport> {
        self.destroy(token).then(|| self.hand_back(token, key, Unsent::HandedBack))
    }

    /// An open claim stays on record, or a later inquiry would be told that it has ended.
    pub fn forget(&mut self, tokens: &[Token]) {
        for token in tokens {
            self.destroy(*token);
            self.ended.remove(token);
            if let Some(open) = self.open.get_mut(token) {
                open.is_forgotten = true;
                open.listener.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Ready once nobody needs the answer to this open claim.
    pub fn poll_forgotten(&mut self, token: Token, listener: &Waker) -> Poll<()> {
        let Some(open) = self.open.get_mut(&token).filter(|it| !it.is_forgotten) else {
            return Poll::Ready(());
        };
        open.listener = Some(listener.clone());
        Poll::Pending
    }

    /// The effect's timeout has passed, and its sender still listens.
    pub fn overdue(&mut self, token: Token) -> Option<(L, ClaimReport)> {
        let Open { link, record, .. } = self.open.get_mut(&token)?;
        record.report = ClaimReport::new(token, record.report.key, Fate::Overdue);
        record.is_late = true;
        Some((link.clone(), record.report.clone()))
    }

    /// Nothing more of this effect can be sent. The caller seals the report where the answer
    /// arrives, so that no queue or lock lies between the socket and the seal.
    pub fn finish(&mut self, report: ClaimReport) -> Option<(L, ClaimReport)> {
        let Open { link, service, record, .. } = self.open.remove(&report.token)?;
        self.open_by_service.entry(service).and_modify(|open| *open -= 1);
        let is_late = record.is_late || report.fate == Fate::Unsent(Unsent::Expired);
        let record = Record { report, is_late, ..record };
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

    /// How many final reports no keeper is yet known to have committed.
    pub fn unforgotten(&self) -> usize {
        self.ended.records.len()
    }

    /// Some of those that have waited too long. The worker takes each to its shard's leader, as no
    /// keeper may ever dial this process again, and then forgets it. Call this a few times a second.
    pub fn unacknowledged(&mut self, now: Moment) -> Vec<ClaimReport> {
        let is_due = |record: &mut Record| {
            let patience = match (self.draining, record.is_late) {
                (true, _) => LAST_ACKNOWLEDGEMENT,
                (false, true) => LATE_ACKNOWLEDGEMENT,
                (false, false) => ACKNOWLEDGEMENT,
            };
            now - *record.ended.get_or_insert(now) >= patience
        };
        let records = self.ended.records.values_mut();
        let due = records.filter_map(|record| is_due(record).then(|| record.tell(&self.faults)));
        due.take(PUSH_MAX).collect()
    }

    /// Some overdue claims that no leader asks about any more. The word to hang up may have been lost
    /// with a leader, so the worker looks each effect up, and forgets the claim if it has ended.
    pub fn unasked(&mut self, now: Moment) -> Vec<(Token, EffectKey)> {
        let listening = self.open.values_mut().filter(|it| it.record.is_late && !it.is_forgotten);
        let due = listening.filter_map(|open| {
            open.unasked_since.get_or_insert(now);
            open.unasked_since
                .take_if(|since| now - *since >= SLOWEST_INQUIRY + ACKNOWLEDGEMENT)?;
            Some((open.record.report.token, open.record.report.key))
        });
        due.take(PUSH_MAX).collect()
    }

    /// The effects whose answers only this process is known to have.
    pub fn unlogged_answers(&self) -> impl Iterator<Item = EffectKey> {
        let reports = self.ended.records.values().map(|record| &record.report);
        reports.filter(|it| matches!(it.fate, Fate::Answered(_))).map(|it| it.key)
    }

    fn owns(&self, token: Token) -> bool {
        token.worker == self.worker && token.incarnation == self.incarnation
    }

    /// Returns true only once for each of this process's tokens, and never for another's.
    fn destroy(&mut self, token: Token) -> bool {
        self.owns(token)
            && self.destroyed.entry((token.shard, token.term)).or_default().insert(token.number)
    }

    fn hand_back(&mut self, token: Token, key: EffectKey, why: Unsent) -> ClaimReport {
        self.handed_back.entry((token.shard, token.term)).or_default().insert(token.number);
        let report = ClaimReport::new(token, key, Fate::Unsent(why));
        self.ended.insert(Record::new(report.clone(), None));
        report
    }

    fn recall(&mut self, link: L, token: Token, key: EffectKey) -> ClaimReport {
        if !self.owns(token) {
            // That process may only be paused, on another machine that had this worker's name.
            return ClaimReport::new(token, key, Fate::SenderLost);
        }
        if let Some(open) = self.open.get_mut(&token) {
            (open.link, open.unasked_since) = (link, None);
            return open.record.report.clone();
        }
        let handed_back = self.handed_back.get(&(token.shard, token.term));
        match self.ended.get(&token) {
            Some(record) if record.report.key == key => record.tell(&self.faults),
            // A damaged message used up this token under another key, and nothing at all was sent.
            Some(Record { report, .. })
                if report.is_intact() && matches!(report.fate, Fate::Unsent(_)) =>
            {
                ClaimReport::new(token, key, report.fate.clone())
            }
            None if handed_back.is_some_and(|it| it.contains(token.number)) => {
                ClaimReport::new(token, key, Fate::Unsent(Unsent::HandedBack))
            }
            _ => {
                let why = "the worker no longer has a record of the claim".into();
                ClaimReport::new(token, key, Fate::Unanswered { why, setback: Setback::Transient })
            }
        }
    }
}

impl Permit {
    pub fn token(&self) -> Token {
        self.claim.statement.token
    }

    pub fn key(&self) -> EffectKey {
        self.claim.statement.key
    }

    pub fn timeout(&self) -> Duration {
        self.claim.statement.timeout
    }

    /// Checks the proof once more. Call this as close to the socket as possible, and check the
    /// expiry again just before writing.
    pub fn redeem(mut self, now: Now, faults: &Faults) -> Result<(Claim, Expiry), Unsent> {
        let claim = &mut self.claim.statement;
        if let Some(hit) = faults.chance(FaultKind::FlipEffect, Some(&claim.entity)) {
            claim.request = hit.corrupt(&claim.request);
        }
        let (shard, lifetime) = (claim.token.shard, claim_lifetime(claim.timeout));
        let expiry = Expiry { granted: claim.granted, received: self.received, lifetime };
        if !self.claim.is_valid(shard) {
            return Err(Unsent::Corrupted);
        }
        if expiry.has_passed(now) {
            return Err(Unsent::Expired);
        }
        Ok((self.claim.statement, expiry))
    }
}

impl Record {
    fn new(report: ClaimReport, entity: Option<Entity>) -> Self {
        Self { report, entity, is_late: false, ended: None }
    }

    /// The copy of the report that goes to a keeper.
    fn tell(&self, faults: &Faults) -> ClaimReport {
        let mut report = self.report.clone();
        if let Fate::Answered(answer) = &mut report.fate
            && let Some(hit) = faults.chance(FaultKind::FlipOutcome, self.entity.as_ref())
        {
            *answer = hit.corrupt(answer);
        }
        report
    }

    fn size(&self) -> usize {
        size_of::<Self>()
            + match &self.report.fate {
                Fate::Answered(answer) => answer.len(),
                Fate::Unanswered { why, .. }
                | Fate::Unsent(Unsent::Unreachable(why) | Unsent::Unreadable(why)) => why.len(),
                _ => 0,
            }
    }
}

/// The records of ended claims.
#[derive(Default)]
struct Ended {
    records: BTreeMap<Token, Record>,
    bytes: usize,
}

impl Ended {
    fn get(&self, token: &Token) -> Option<&Record> {
        self.records.get(token)
    }

    fn insert(&mut self, record: Record) {
        self.bytes += record.size();
        self.records.insert(record.report.token, record);
    }

    fn remove(&mut self, token: &Token) {
        self.bytes -= self.records.remove(token).map_or(0, |record| record.size());
    }
}
