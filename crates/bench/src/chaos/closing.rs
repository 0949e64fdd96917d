//! Completes the record once the faults have stopped, as an operator with the bank's log would.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::time::sleep;
use twinrun_check::{
    Answer, BankRequest, History, ListedEffect, Micros, PayoutOutcome, Settled, State,
};
use twinrun_client::admin::{
    Admin, Decision, EffectReport, Listing, PAGE_ITEMS, SettlementReport, rfc3339,
};
use twinrun_client::proto::admin::EffectState;
use twinrun_client::proto::{Name, Timestamp};
use twinrun_mocks::bank::{Action, Entry, Payout};

use super::TIME_TO_FINISH;
use super::findings::Findings;
use super::workload::entity;
use crate::audit::Banks;
use crate::load::{Lanes, insist};

const POLL: Duration = Duration::from_millis(500);
/// Time for the last stalled payout's answer to reach its leader, by the slowest way.
const LATE_ANSWER: Duration = Duration::from_secs(3);

/// A keeper that wakes from a pause may give a claim to a worker that died meanwhile.
const CLAIM_AFTER_DEATH: Duration = Duration::from_secs(5);

pub struct Kills {
    /// When the record's clock read 0.
    pub start: Timestamp,
    pub kills: Vec<(String, Timestamp)>,
}

impl Kills {
    /// Whether the worker that was to send a payout was killed between its call and its settlement.
    fn may_have_taken_sender(&self, effect: &EffectReport, called: Option<Micros>) -> bool {
        let Some((called, settlement)) = called.zip(effect.settlement.as_ref()) else {
            return false;
        };
        // Whole seconds sort as their text does.
        let second = |time: &str| time[.."2026-01-01T00:00:00".len()].to_owned();
        self.kills.iter().any(|(node, at)| {
            effect.claimed_by.as_ref() == Some(node)
                && *at + CLAIM_AFTER_DEATH >= self.start + Duration::from_micros(called)
                && second(&rfc3339(*at)) <= second(&settlement.at)
        })
    }
}

pub async fn complete(
    history: &mut History,
    lanes: &Lanes,
    banks: &Banks,
    kills: &Kills,
    findings: &Findings,
) -> anyhow::Result<()> {
    let admin = lanes.0[0].client.admin();
    let deadline = Instant::now() + TIME_TO_FINISH;
    while banks.stalled().await? > 0 {
        sleep(POLL).await;
    }
    while let Some(unfinished) = unfinished(&admin).await? {
        if Instant::now() > deadline {
            findings.note(format!("long after the faults stopped, this is open: {unfinished}"));
            break;
        }
        settle_unknown(&admin, banks).await?;
        sleep(POLL).await;
    }
    // The payouts that the bank itself put in doubt, by stalling or by losing the answer.
    let mut troubled = HashSet::new();
    for entry in banks.entries().await? {
        let is_troubled = entry.troubled;
        match bank_request(entry) {
            Ok(request) => {
                troubled.extend(is_troubled.then(|| request.reference.clone()));
                history.bank.push(request);
            }
            Err(why) => findings.note(format!("a damaged request reached the bank: {why}")),
        }
    }
    if !troubled.is_empty() {
        sleep(LATE_ANSWER).await;
    }
    let paid = paid(&history.bank);
    close_unheard(&admin, &paid).await?;
    for state in
        [EffectState::Pending, EffectState::Unknown, EffectState::Conflict, EffectState::Settled]
    {
        for effect in effects(&admin, state).await? {
            let (account, key) = payout_id(&effect)?;
            let is_troubled = troubled.contains(&key);
            if let Some(SettlementReport { performed, .. }) = effect.settlement {
                if !is_troubled
                    && !kills.may_have_taken_sender(&effect, history.began(&account, &key))
                {
                    findings
                        .note(format!("its sender lived, yet a payout was unknown: {effect:?}"));
                }
                if !is_troubled && paid.contains(&(&account, &key)) != performed {
                    findings
                        .note(format!("{key} of {account} was paid after its sender was fenced"));
                }
                history.settlements.push(Settled {
                    account: account.clone(),
                    key: key.clone(),
                    performed,
                });
            }
            // Each settlement agreed with the bank's log, so only a stalled payout can contradict one.
            if state != EffectState::Settled {
                if state != EffectState::Conflict || !is_troubled {
                    findings.note(format!("an effect is still listed: {effect:?}"));
                }
                history.effects.push(ListedEffect { account, key, state });
            }
        }
    }
    for call in history.calls.iter().filter(|call| call.answer == Answer::Failed) {
        findings.note(format!("a sound request has failed: {call:?}"));
    }
    history.closing = read_accounts(history, lanes).await?;
    Ok(())
}

/// Takes a second look at each refund whose answer was never heard, now that the bank holds no request.
/// One that the bank has paid stays listed.
async fn close_unheard(admin: &Admin, paid: &HashSet<(&Name, &Name)>) -> anyhow::Result<()> {
    for effect in effects(admin, EffectState::Conflict).await? {
        let ((account, reference), key) = (payout_id(&effect)?, effect.key.parse()?);
        if effect.detail.contains("never heard") && !paid.contains(&(&account, &reference)) {
            let (by, note) = ("chaos".to_owned(), "looked again".to_owned());
            let decision = Decision { performed: false, note, by, close: true, dry_run: false };
            insist(|| admin.settle(key, decision.clone())).await?;
        }
    }
    Ok(())
}

/// Looks in the order in which an effect can pass through the states, so that it misses none.
async fn unfinished(admin: &Admin) -> anyhow::Result<Option<String>> {
    use EffectState::{Orphaned, Pending, Unknown};
    for state in [Pending, Orphaned, Unknown] {
        if let Some(effect) = effects(admin, state).await?.pop() {
            return Ok(Some(format!("{effect:?}")));
        }
    }
    let parked = Listing::gather(|at| insist(move || admin.parked_sends(at.clone(), PAGE_ITEMS)));
    Ok(parked.await?.pop().map(|send| format!("{send:?}")))
}

/// A payout is settled as not performed only by a reading of the bank's log that began after the
/// cluster had said that its sender is fenced.
pub async fn settle_unknown(admin: &Admin, banks: &Banks) -> anyhow::Result<()> {
    let settle = async |effect: &EffectReport, performed, dry_run| {
        let (key, by, note) = (effect.key.parse()?, "chaos".to_owned(), String::new());
        let decision = Decision { performed, note, by, close: false, dry_run };
        anyhow::Ok(insist(|| admin.settle(key, decision.clone())).await)
    };
    let mut unknown = Vec::new();
    for effect in effects(admin, EffectState::Unknown).await? {
        unknown.push((settle(&effect, false, true).await?.is_ok(), effect));
    }
    if unknown.is_empty() {
        return Ok(());
    }
    // What a dead sender wrote may still lie in the bank's socket.
    sleep(POLL).await;
    let requests: Vec<_> = banks.entries().await?.into_iter().flat_map(bank_request).collect();
    let paid = paid(&requests);
    for (is_fenced, effect) in unknown {
        let (account, key) = payout_id(&effect)?;
        let performed = paid.contains(&(&account, &key));
        if performed || is_fenced {
            match settle(&effect, performed, false).await? {
                // A late answer may have got there first.
                Ok(())
                | Err(twinrun_client::Error::Conflict(_) | twinrun_client::Error::NotFound(_)) => {}
                Err(error) => return Err(error).context("cannot settle an effect"),
            }
        }
    }
    Ok(())
}

async fn effects(admin: &Admin, state: EffectState) -> anyhow::Result<Vec<EffectReport>> {
    let page = |at: twinrun_client::admin::Cursor| {
        insist(move || admin.effects(state, at.clone(), PAGE_ITEMS))
    };
    Listing::gather(page).await.context("cannot list the effects")
}

fn payout_id(effect: &EffectReport) -> anyhow::Result<(Name, Name)> {
    let key = effect.idempotency_key.clone().context("only clients ask for payouts")?;
    Ok((effect.entity.key().into(), key))
}

fn paid(requests: &[BankRequest]) -> HashSet<(&Name, &Name)> {
    let paid = requests.iter().filter(|request| request.outcome == PayoutOutcome::Paid);
    paid.map(|request| (&request.account, &request.reference)).collect()
}

fn bank_request(entry: Entry) -> Result<BankRequest, String> {
    let (Payout { account, reference, amount, destination }, outcome) = match entry.action {
        Action::Paid(payout) => (payout, PayoutOutcome::Paid),
        Action::Refused(payout) => (payout, PayoutOutcome::Refused),
        Action::Invalid { why } => return Err(why),
    };
    let (account, reference, destination) = (account.into(), reference.into(), destination.into());
    Ok(BankRequest { account, reference, destination, amount: amount.cast_signed(), outcome })
}

async fn read_accounts(history: &History, lanes: &Lanes) -> anyhow::Result<Vec<(Name, State)>> {
    let mut named: BTreeSet<_> = history.opening.iter().map(|(account, _)| account).collect();
    for call in &history.calls {
        named.insert(&call.account);
        named.extend(call.operation.credits().into_iter().map(|(to, _)| to));
    }
    let names: Arc<[Name]> = named.into_iter().cloned().collect();
    let count = names.len();
    let read = move |client: twinrun_client::Client, index: usize| {
        let name = names[index].clone();
        async move {
            let entity = entity(&name);
            let record = insist(|| client.get_raw(&entity)).await?;
            Ok(Some((name, State::of(record.as_ref())?)))
        }
    };
    lanes.bulk("reading the accounts", count, read).await
}
