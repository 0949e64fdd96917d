//! Gets effects sent: claims each for one worker process, and finds out what became of the claim.
//!
//! A new leader needs no special path. It finds claimed effects in the store and asks their workers,
//! as any leader does when an account is slow to come.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Account, EffectKey, Fate, SLOWEST_INQUIRY, Token, Unsent};
use twinrun_proto::worker::ToWorker;
use twinrun_proto::{Incarnation, Moment, Name, NodeId, Sealed, limits};

use super::Leader;
use super::gate::Gate;
use super::proposal::Proposal;
use crate::Map;
use crate::lane::Context;
use crate::machine::Tables;
use crate::machine::entry::Item;
use crate::machine::rows::{Delivery, EffectRow, Stage};

/// The pause before an effect that was not sent is claimed again.
const RECLAIM_AFTER: Duration = Duration::from_millis(50);
const FIRST_INQUIRY: Duration = Duration::from_millis(200);
/// How long past an effect's timeout its worker may stay silent before the outcome is unknown.
const GRACE: Duration = Duration::from_secs(5);

/// An effect that needs a claim, or that a worker may still be sending.
struct Watch {
    service: Name,
    due: Moment,
    /// Its latest claim, and when this leader first knew of it.
    claim: (Option<Token>, Moment),
}

#[derive(Default)]
pub struct Claims {
    watches: Map<EffectKey, Watch>,
    schedule: BTreeSet<(Moment, EffectKey)>,
    gates: BTreeMap<Name, Gate>,
    /// The number of the next token of each worker process.
    tokens: Map<(NodeId, Incarnation), u64>,
    forgettable: BTreeMap<NodeId, Vec<Token>>,
}

impl Claims {
    pub fn load(cx: &Context, tables: &mut Tables) -> Result<Self, Damaged> {
        let mut claims = Self::default();
        for row in tables.all::<EffectKey>()?.filter(needs_watching) {
            claims.watch(cx, &row, cx.now.moment);
        }
        Ok(claims)
    }

    /// Called when an effect's row has changed.
    pub fn review(
        &mut self,
        cx: &Context,
        tables: &mut Tables,
        key: EffectKey,
    ) -> Result<(), Damaged> {
        match tables.get(&key)?.filter(needs_watching) {
            None => self.unwatch(key),
            Some(row) => {
                let pause = match (&row.delivery, row.claim) {
                    (Delivery::Unclaimed, None) => Duration::ZERO,
                    (Delivery::Unclaimed, Some(_)) => RECLAIM_AFTER,
                    _ => FIRST_INQUIRY,
                };
                self.watch(cx, &row, cx.now.moment + pause);
            }
        }
        Ok(())
    }

    pub fn note_service(&mut self, name: Name, well: bool) {
        self.gates.entry(name).or_default().note_result(well);
    }

    pub fn note_accounted(&mut self, token: Token) {
        self.forgettable.entry(token.worker).or_default().push(token);
    }

    pub fn handle_account(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        proposal: &mut Proposal,
        (worker, account): (NodeId, Account),
    ) -> Result<(), Damaged> {
        let is_sound = account.is_intact() && account.token.worker == worker;
        if !is_sound || account.fate == Fate::Unsent(Unsent::Corrupted) {
            tracing::warn!(is_sound, "a worker damaged an effect or its answer");
            cx.scheduler.distrust_sender(cx.now, worker);
        }
        // A damaged account is asked for again.
        let Some(row) = tables.get(&account.key)?.filter(|_| is_sound) else { return Ok(()) };
        let is_latest = row.claim == Some(account.token);
        let is_news = match &account.fate {
            Fate::InFlight => false,
            Fate::Unknown { fenced: false, .. } => is_latest && row.delivery == Delivery::Claimed,
            Fate::Answered(_) if is_latest && row.delivery == Delivery::Doubtful => true,
            _ => row.unfenced.contains(&account.token),
        };
        if is_news {
            log_account(cx, proposal, &row, account);
        }
        Ok(())
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        while let Some(&(due, key)) = self.schedule.first()
            && due <= cx.now.moment
        {
            match tables.get(&key)?.filter(needs_watching) {
                Some(row) => self.check_on(cx, proposal, &row),
                None => self.unwatch(key),
            }
        }
        self.claim_waiting(cx, tables, proposal)?;
        for (worker, tokens) in std::mem::take(&mut self.forgettable) {
            cx.send_to_worker(worker, ToWorker::Forget(Sealed::new(tokens)));
        }
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        self.schedule.first().map_or(Moment::NEVER, |(due, _)| *due)
    }

    fn check_on(&mut self, cx: &mut Context, proposal: &mut Proposal, row: &EffectRow) {
        let (key, now) = (row.key, cx.now.moment);
        let age = self.watches.get(&key).map_or(Duration::ZERO, |watch| now - watch.claim.1);
        fence_gone_workers(cx, proposal, row);
        for &token in &row.unfenced {
            cx.send_to_worker(token.worker, ToWorker::Inquire { token, key });
        }
        match (&row.delivery, row.claim) {
            (Delivery::Claimed, Some(token)) if age > row.effect.timeout.saturating_add(GRACE) => {
                let fate = Fate::Unknown {
                    why: "its worker has not been heard from".into(),
                    fenced: false,
                };
                log_account(cx, proposal, row, Account::new(token, key, fate));
            }
            (Delivery::Unclaimed, _) if row.resent && !may_resend(cx, row) => {
                let why = "it can no longer be sent again safely".into();
                proposal.push(Item::GiveUp { key, why });
            }
            // It holds its entity, so it cannot wait for its service for ever.
            (Delivery::Unclaimed, _)
                if row.stage == Stage::Inline && cx.wall() - row.issued > row.effect.timeout =>
            {
                let why = format!("it could not be sent in time: {}", row.detail);
                proposal.push(Item::GiveUp { key, why });
            }
            (Delivery::Unclaimed, _) => self.gate(&row.effect.service).enqueue(key),
            _ => {}
        }
        self.watch(cx, row, now + (age / 2).clamp(FIRST_INQUIRY, SLOWEST_INQUIRY));
    }

    fn claim_waiting(
        &mut self,
        cx: &mut Context,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        for (service, gate) in &mut self.gates {
            let is_paused = cx.view.policy(service).paused;
            while !is_paused
                && gate.has_next(cx.now.moment)
                && let Some(key) = gate.take_next()
            {
                let row = tables.get(&key)?.filter(|row| row.delivery == Delivery::Unclaimed);
                let Some(row) = row.filter(|row| !row.resent || may_resend(cx, row)) else {
                    continue;
                };
                let last_sender = row.claim.map(|token| token.worker);
                // With no worker at hand, its next check queues it again.
                let Some((worker, incarnation)) = cx.scheduler.pick_sender(last_sender) else {
                    break;
                };
                let next = self.tokens.entry((worker, incarnation)).or_default();
                let (shard, term) = (proposal.shard, proposal.term);
                proposal.push(Item::Claim {
                    key,
                    token: Token { worker, incarnation, shard, term, number: *next },
                });
                *next += 1;
                gate.note_claimed(key, cx.now.moment);
            }
        }
        Ok(())
    }

    fn watch(&mut self, cx: &Context, row: &EffectRow, due: Moment) {
        let (service, claim) = (&row.effect.service, (row.claim, cx.now.moment));
        let watch = self.watches.entry(row.key);
        let watch = watch.or_insert_with(|| Watch { service: service.clone(), due, claim });
        if watch.claim.0 != row.claim {
            watch.claim = claim;
        }
        self.schedule.remove(&(std::mem::replace(&mut watch.due, due), row.key));
        self.schedule.insert((due, row.key));
        if row.delivery != Delivery::Claimed {
            self.gate(service).note_unclaimed(row.key);
        }
    }

    fn unwatch(&mut self, key: EffectKey) {
        if let Some(watch) = self.watches.remove(&key) {
            self.schedule.remove(&(watch.due, key));
            self.gate(&watch.service).note_unclaimed(key);
        }
    }

    fn gate(&mut self, service: &Name) -> &mut Gate {
        self.gates.entry(service.clone()).or_default()
    }
}

impl Leader {
    /// Answers a worker that was never told to forget a claim, as when its leader lost office just
    /// after the commit. That the claim is accounted for may itself be uncommitted, so the answer
    /// waits for an account that changes nothing to pass through the log.
    pub fn release_claim(
        &mut self,
        tables: &mut Tables,
        (token, key): (Token, EffectKey),
    ) -> Result<(), Damaged> {
        if tables.get(&key)?.is_none_or(|row| !row.unfenced.contains(&token)) {
            let fate = Fate::Unknown { why: "it was accounted for before".into(), fenced: true };
            let account = Account::new(token, key, fate);
            self.proposal.push(Item::Account { account, deduplicates: None });
        }
        Ok(())
    }
}

/// Logs, for each of the effect's claims whose process has ended, that it can send no more.
pub fn fence_gone_workers(cx: &mut Context, proposal: &mut Proposal, row: &EffectRow) {
    for &token in &row.unfenced {
        // A name that was removed before the claim has since come back.
        let is_removed = cx.view.removed.get(&token.worker).copied() > row.first_sent;
        if is_removed || cx.scheduler.is_gone(token.worker, token.incarnation) {
            let fate = Fate::Unknown { why: "its worker's process has ended".into(), fenced: true };
            log_account(cx, proposal, row, Account::new(token, row.key, fate));
        }
    }
}

fn needs_watching(row: &EffectRow) -> bool {
    row.delivery == Delivery::Unclaimed || !row.unfenced.is_empty()
}

fn log_account(cx: &Context, proposal: &mut Proposal, row: &EffectRow, account: Account) {
    let bytes = if let Fate::Answered(answer) = &account.fate { answer.len() } else { 0 };
    let deduplicates = may_resend(cx, row).then(|| row.effect.service.clone());
    proposal.push_sized(Item::Account { account, deduplicates }, bytes);
}

/// Whether a send that starts now would end while the service still remembers the first.
fn may_resend(cx: &Context, row: &EffectRow) -> bool {
    let window = cx.view.policy(&row.effect.service).deduplicates_for_s;
    window.zip(row.first_sent).is_some_and(|(window, first_sent)| {
        cx.wall() + row.effect.timeout + 2 * limits::CLOCK_SKEW
            < first_sent + Duration::from_secs(window)
    })
}
