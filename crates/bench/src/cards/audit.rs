//! Checks that every card, merchant and index entry is exactly what the replies imply.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{bail, ensure};
use twinrun_client::admin::PAGE_ITEMS;
use twinrun_client::{Client, Entity, Error, IndexEntry, IndexLookup};

use super::books::{Payment, Status};
use super::names::PaymentId;
use super::{Cards, Funds, INDEX, fee_account};
use crate::audit::Audit;
use crate::ledger::balance;
use crate::load::{Lanes, insist};
use crate::reply::Reply;

/// The values of an index entry.
pub(super) struct Listed {
    merchant: String,
    pub status: Status,
    pub at: u64,
}

impl Listed {
    pub fn of(entry: &IndexEntry) -> anyhow::Result<Self> {
        let [merchant, status, at] = &entry.values[..] else { bail!("it has not three values") };
        Ok(Self {
            merchant: serde_json::from_str(merchant.get())?,
            status: serde_json::from_str(status.get())?,
            at: serde_json::from_str(at.get())?,
        })
    }
}

/// Which payments the index has shown, by till and number.
struct Seen(Vec<Vec<AtomicBool>>);

impl Cards {
    /// An audit that cannot be finished has failed.
    pub(crate) async fn audit(self: &Arc<Self>, lanes: &Lanes) -> Audit {
        let mut audit = Audit::default();
        if let Err(error) = self.examine(lanes, &mut audit).await {
            audit.findings.push(format!("{error:#}"));
        }
        audit
    }

    pub(super) fn payment(&self, PaymentId { till, number }: PaymentId) -> Option<Payment> {
        self.payments.get(till as usize)?.lock().payments.get(number as usize).copied()
    }

    async fn examine(self: &Arc<Self>, lanes: &Lanes, audit: &mut Audit) -> anyhow::Result<()> {
        audit.resolved = self.resolve_doubts(lanes).await?;
        audit.findings = self.wrong_answers.lock().clone();
        let implied = self.implied_balances();
        audit.accounts = implied.len();
        let compare = move |client: Client, nth: usize| {
            let (entity, implied) = implied[nth].clone();
            async move {
                let held = funds_of(&client, &entity).await?;
                Ok((held != implied)
                    .then(|| format!("{entity} holds {held}, and the replies imply {implied}")))
            }
        };
        audit.findings.extend(lanes.bulk("auditing balances", audit.accounts, compare).await?);
        self.check_index(lanes, audit).await
    }

    /// Sends each request in doubt again under its key, until it has a final answer.
    async fn resolve_doubts(self: &Arc<Self>, lanes: &Lanes) -> anyhow::Result<usize> {
        let take =
            |book: &parking_lot::Mutex<super::PaymentBook>| std::mem::take(&mut book.lock().doubts);
        let (doubts, shared) = (Vec::from_iter(self.payments.iter().flat_map(take)), self.clone());
        let count = doubts.len();
        let resolve = move |client: Client, nth: usize| {
            let (request, cards) = (doubts[nth], shared.clone());
            async move {
                let payment = cards.payment(request.id).expect("it was sent");
                let send = || async {
                    let answer =
                        client.ask(request.invocation(&payment, &cards.names).into()).await?;
                    match Reply::of_answer(request.kind, Ok(answer.clone())) {
                        Reply::InDoubt(why) => Err(Error::Unavailable(why)),
                        _ => Ok(answer),
                    }
                };
                match insist(send).await {
                    Ok(answer) => cards.settle(request, Ok(answer)),
                    Err(error) => bail!("{request:?} has no final answer: {error}"),
                };
                Ok(None::<()>)
            }
        };
        lanes.bulk("resolving requests in doubt", count, resolve).await?;
        Ok(count)
    }

    /// Of all that a payment names. One that was refused must have changed nothing, so it counts too.
    fn implied_balances(&self) -> Vec<(Entity, i64)> {
        let (mut spent, mut earned) = (HashMap::<_, i64>::new(), HashMap::<_, i64>::new());
        let mut fees = self.opening_fees;
        for book in &self.payments {
            for payment in &book.lock().payments {
                let (paid, sold, fee) = match payment.status {
                    Status::Absent => (0, 0, 0),
                    Status::Authorized => (payment.price(), 0, 0),
                    Status::Captured => (payment.price(), payment.price(), payment.fee()),
                    Status::Refunded => (0, 0, payment.fee()),
                };
                *spent.entry(payment.card).or_default() += paid;
                *earned.entry(payment.merchant).or_default() += sold - fee;
                fees += fee;
            }
        }
        let left = |card, spent| self.openings.balance_before_payouts(card) - spent;
        let cards = spent.into_iter().map(|(card, sum)| (self.names.card(card), left(card, sum)));
        let merchants = earned.into_iter().map(|(it, sum)| (self.names.merchant(it), sum));
        cards.chain(merchants).chain([(fee_account(), fees)]).collect()
    }

    /// Reads all the entries of this run's merchants.
    async fn check_index(self: &Arc<Self>, lanes: &Lanes, audit: &mut Audit) -> anyhow::Result<()> {
        let seen = Arc::new(self.nothing_seen());
        let (ranges, shared) = (self.names.merchant_ranges(), (self.clone(), seen.clone()));
        let count = ranges.len();
        let read = move |client: Client, nth: usize| {
            let (range, (cards, seen)) = (ranges[nth].clone(), shared.clone());
            let lookup = IndexLookup::new("payment", INDEX).from(range.start).before(range.end);
            async move {
                let (lookup, mut cursor, mut findings) =
                    (lookup.limit(PAGE_ITEMS), None, Vec::new());
                loop {
                    let page = insist(|| client.lookup(&lookup, cursor.as_deref())).await?;
                    ensure!(page.complete, "the index says that it is incomplete");
                    findings.extend(page.entries.iter().filter_map(|it| cards.fault_in(it, &seen)));
                    cursor = page.next;
                    if cursor.is_none() {
                        return Ok(Some(findings));
                    }
                }
            }
        };
        audit.findings.extend(lanes.bulk("auditing the index", count, read).await?.concat());
        audit.findings.extend(self.unlisted(&seen));
        audit.index_entries = seen.0.iter().flatten().filter(|it| it.load(Relaxed)).count();
        Ok(())
    }

    fn nothing_seen(&self) -> Seen {
        let counts = self.payments.iter().map(|book| book.lock().payments.len());
        Seen(counts.map(|count| (0..count).map(|_| AtomicBool::new(false)).collect()).collect())
    }

    fn fault_in(&self, entry: &IndexEntry, seen: &Seen) -> Option<String> {
        let IndexEntry { entity, values } = entry;
        let id = self.names.id_of(entity);
        let Some((id, payment)) = id.and_then(|id| Some((id, self.payment(id)?))) else {
            return Some(format!("the index has {entity}, which was never sent"));
        };
        if seen.0[id.till as usize][id.number as usize].swap(true, Relaxed) {
            return Some(format!("the index has {entity} twice"));
        }
        let (merchant, status) = (self.names.merchant_key(payment.merchant), payment.status);
        let is_right =
            Listed::of(entry).is_ok_and(|it| it.merchant == merchant && it.status == status);
        (!is_right).then(|| {
            format!("the index has {entity} under {values:?}, and the replies imply {merchant} and {status:?}")
        })
    }

    fn unlisted(&self, seen: &Seen) -> Vec<String> {
        let mut findings = Vec::new();
        for (till, (book, seen)) in (0..).zip(self.payments.iter().zip(&seen.0)) {
            for (number, (payment, is_seen)) in (0..).zip(book.lock().payments.iter().zip(seen)) {
                if payment.status != Status::Absent && !is_seen.load(Relaxed) {
                    let entity = self.names.payment(PaymentId { till, number });
                    findings.push(format!("the index lacks {entity}"));
                }
            }
        }
        findings
    }
}

async fn funds_of(client: &Client, entity: &Entity) -> anyhow::Result<i64> {
    if entity.kind() != "card" {
        return balance(client, entity).await;
    }
    Ok(insist(|| client.get::<Funds>(entity)).await?.map_or(0, |it| it.state.available))
}

#[test]
fn an_entry_that_is_missing_repeated_or_misplaced_is_found() {
    use serde_json::value::to_raw_value;

    use crate::workload::Accounts;

    let accounts = Accounts::new("a", 9).unwrap();
    let status = Status::Captured;
    let payment = Payment { card: 1, merchant: 2, amount: 3, rate: 4, status, is_open: false };
    let mut payments = vec![payment; 4];
    payments.push(Payment { status: Status::Absent, ..payment });
    let cards = Cards {
        names: super::Names::new(accounts.clone()),
        capture_within: 1,
        seed: 0,
        rates: Default::default(),
        openings: crate::audit::Books::new(accounts).into(),
        opening_fees: 0,
        payments: vec![super::PaymentBook { payments, doubts: Vec::new() }.into()],
        wrong_answers: Default::default(),
    };
    let (seen, name) =
        (cards.nothing_seen(), |number| cards.names.payment(PaymentId { till: 0, number }));
    let fault = |number, merchant, status: &str| {
        let values = [
            cards.names.merchant_key(merchant).as_str().into(),
            status.into(),
            serde_json::json!(5),
        ];
        let values = values.iter().map(|it| to_raw_value(it).unwrap()).collect();
        cards.fault_in(&IndexEntry { entity: name(number), values }, &seen).unwrap_or_default()
    };
    assert_eq!(fault(0, 2, "captured"), "");
    assert!(fault(0, 2, "captured").ends_with("twice"));
    assert!(fault(1, 2, "authorized").ends_with("and Captured"));
    assert!(fault(2, 7, "captured").ends_with("and Captured"));
    assert!(fault(4, 2, "authorized").ends_with("and Absent"));
    assert!(fault(5, 2, "captured").ends_with("never sent"));
    assert_eq!(cards.unlisted(&seen), [format!("the index lacks {}", name(3))]);
}
