//! Checks that the cluster and the bank hold exactly what the replies imply.
//!
//! It keeps a number for each account and nothing for each invocation, so that it scales to any
//! run. It therefore sees what was lost, repeated or altered, and not the order of commits.

mod bank;
mod books;
mod closings;
mod payouts;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::bail;
use twinrun_client::admin::{Admin, Listing, PAGE_ITEMS};
use twinrun_client::proto::admin::EffectState;
use twinrun_client::{Client, Error};

pub use self::bank::Banks;
pub use self::books::{Books, Extract};
pub use self::payouts::PayoutCounts;
use crate::ledger::balance;
use crate::load::{Lanes, insist};
use crate::progress::showing;
use crate::reply::Reply;
use crate::workload::{Account, Operation};

/// The ledger waits 30 seconds for the bank, so by now a payout has an outcome or is listed.
const PAYOUT_TIME: Duration = Duration::from_secs(60);
/// A refund is a send, which nobody waits for, so it may be on its way when the audit first looks.
const REFUND_TIME: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default)]
pub struct Audit {
    pub accounts: usize,
    /// Invocations that had no final answer when their wait ended.
    pub resolved: usize,
    pub payouts: PayoutCounts,
    pub index_entries: usize,
    /// Empty if the audit passed.
    pub findings: Vec<String>,
}

impl Audit {
    pub fn passed(&self) -> bool {
        self.findings.is_empty()
    }
}

pub struct Auditor<'a> {
    pub lanes: &'a Lanes,
    pub books: &'a Arc<Books>,
    pub banks: &'a Banks,
}

impl Auditor<'_> {
    /// An audit that cannot be finished has failed.
    pub async fn audit(&self) -> Audit {
        let mut audit = Audit::default();
        if let Err(error) = self.examine(&mut audit).await {
            audit.findings.push(format!("{error:#}"));
        }
        audit
    }

    async fn examine(&self, audit: &mut Audit) -> anyhow::Result<()> {
        audit.resolved = self.resolve_doubts().await?;
        let (admin, payouts) = (self.lanes.0[0].client.admin(), self.books.payouts());
        let mut unconfirmed = self.books.touched();
        audit.accounts = unconfirmed.len();
        let mut refunds_due = None;
        loop {
            let listed = self.listed_effects(&admin).await?;
            let log = self.banks.entries().await?;
            let bank = payouts::reconcile(&self.books.accounts, &payouts, &log, &listed);
            let debits = Arc::new(bank.debits);
            let wrong = self.wrong_balances(unconfirmed, debits.clone()).await?;
            let may_change = wrong.iter().all(|(account, _)| debits.contains_key(account));
            let due = *refunds_due.get_or_insert_with(|| Instant::now() + REFUND_TIME);
            if wrong.is_empty() || !may_change || Instant::now() > due {
                audit.payouts = bank.counts;
                audit.findings = bank.findings;
                audit.findings.extend(wrong.into_iter().map(|(_, finding)| finding));
                let misjudged = self.books.misjudged().into_iter();
                let finding = |it| format!("{it:?} was answered against its merchant's status");
                audit.findings.extend(misjudged.map(finding));
                return Ok(());
            }
            tokio::time::sleep(POLL).await;
            unconfirmed = wrong.into_iter().map(|(account, _)| account).collect();
        }
    }

    /// Sends each request in doubt again under its ID, until it has a final answer.
    ///
    /// Only asking after it would not do: the first copy may still lie in a paused keeper's socket.
    pub async fn resolve_doubts(&self) -> anyhow::Result<usize> {
        let (doubts, books) = (self.books.take_doubts(), self.books.clone());
        let count = doubts.len();
        let resolve = move |client: Client, index: usize| {
            let (operation, books): (Operation, _) = (doubts[index], books.clone());
            async move {
                let send = || async {
                    let outcome = client.invoke_raw(operation.invocation(&books.accounts)).await?;
                    match Reply::of_outcome(operation.kind, outcome) {
                        Reply::InDoubt(why) => Err(Error::Unavailable(why)),
                        reply => Ok(reply),
                    }
                };
                match insist(send).await {
                    Ok(reply) => books.record(&operation, &reply),
                    Err(error) => bail!("{operation:?} has no final answer: {error}"),
                }
                Ok(None::<()>)
            }
        };
        self.lanes.bulk("resolving requests in doubt", count, resolve).await?;
        Ok(count)
    }

    /// Waits for pending payouts, and returns those that still have no outcome.
    async fn listed_effects(&self, admin: &Admin) -> anyhow::Result<HashMap<String, EffectState>> {
        let list = async |state| {
            let page = |cursor| admin.effects(state, cursor, PAGE_ITEMS);
            let effects = insist(|| Listing::gather(page)).await?.into_iter();
            let ours = effects.filter(|it| self.books.accounts.number(it.entity.key()).is_some());
            let keys = ours.filter_map(|effect| Some((effect.idempotency_key?.into(), state)));
            anyhow::Ok(keys.collect::<HashMap<String, _>>())
        };
        let started = Instant::now();
        let listing = async {
            let mut listed = list(EffectState::Pending).await?;
            while !listed.is_empty() && started.elapsed() < PAYOUT_TIME {
                tokio::time::sleep(POLL).await;
                listed = list(EffectState::Pending).await?;
            }
            for state in [EffectState::Orphaned, EffectState::Unknown, EffectState::Conflict] {
                listed.extend(list(state).await?);
            }
            Ok(listed)
        };
        showing(|_| "waiting for payouts to finish".into(), listing).await
    }

    async fn wrong_balances(
        &self,
        accounts: Vec<Account>,
        debits: Arc<HashMap<Account, i64>>,
    ) -> anyhow::Result<Vec<(Account, String)>> {
        let (count, books) = (accounts.len(), self.books.clone());
        let compare = move |client: Client, index: usize| {
            let account = accounts[index];
            let debit = debits.get(&account).unwrap_or(&0);
            let implied = books.balance_before_payouts(account).wrapping_sub(*debit);
            let entity = books.accounts.entity(account);
            async move {
                let held = balance(&client, &entity).await?;
                let finding = || format!("{entity} holds {held}, and the replies imply {implied}");
                Ok((held != implied || held < 0).then(|| (account, finding())))
            }
        };
        self.lanes.bulk("auditing balances", count, compare).await
    }
}
