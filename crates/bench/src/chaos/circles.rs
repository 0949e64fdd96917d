//! Atomic payments: in circles of a few accounts, where they form cycles, and among the ordinary
//! accounts, where they meet sends, inline effects and floods.

use compact_str::format_compact;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;
use twinrun_check::{Operation, State};
use twinrun_client::proto::Name;
use twinrun_client::{Client, Invocation};

use super::workload::{Request, Workload, entity};
use crate::load::insist;

/// A payment with a leg to this account is declined.
pub const CLOSED: &str = "closed";
/// How many accounts each circle has.
const SIZES: [usize; 5] = [2, 3, 5, 9, MARKET];
/// In this circle the first account takes part in every payment, as a fee account does.
const MARKET: usize = 40;
/// Little enough that some payments are declined.
const FUNDS: i64 = 4000;

/// Payments that are sent at once, and the accounts that are read as of one instant beside them.
pub struct Round {
    pub payments: Vec<Request>,
    pub accounts: Vec<Name>,
}

pub fn all() -> impl Iterator<Item = Vec<Name>> {
    SIZES.into_iter().map(circle)
}

fn circle(size: usize) -> Vec<Name> {
    (0..size).map(|nth| format_compact!("c{size}-{nth}")).collect()
}

/// Funds the circles and closes one account. Gives the states in which that leaves them.
pub async fn open(client: &Client) -> anyhow::Result<Vec<(Name, State)>> {
    let deposits = all().flatten().map(|account| (account, "deposit", json!({"amount": FUNDS})));
    let mut opening = Vec::new();
    for (account, handler, body) in deposits.chain([(CLOSED.into(), "close", json!({}))]) {
        let invocation = Invocation::new(entity(&account), handler, "opening", &body)?;
        insist(|| client.invoke_raw(invocation.clone())).await?;
        let balance = body["amount"].as_i64().unwrap_or_default();
        opening.push((account, State { version: 1, balance }));
    }
    Ok(opening)
}

impl Round {
    pub fn draw(workload: &mut Workload) -> Self {
        let (mut accounts, fee_account) = match workload.rng.random_range(0..8) {
            nth @ 0..4 => (circle(SIZES[nth]), None),
            4 | 5 => (circle(MARKET), circle(MARKET).into_iter().next()),
            _ => ((0..4).map(|_| workload.account()).collect(), None),
        };
        accounts.sort();
        accounts.dedup();
        accounts.shuffle(&mut workload.rng);
        // Each payer pays the next, and the last pays the first.
        let payers = &accounts[..workload.rng.random_range(2..=4).min(accounts.len())];
        let mut payments = Vec::new();
        for (payer, next) in payers.iter().zip(payers.iter().cycle().skip(1)) {
            let more = workload.rng.random_range(0..3);
            let mut payees = vec![next.clone()];
            payees.extend(accounts.choose_multiple(&mut workload.rng, more).cloned());
            payees.extend(fee_account.clone());
            payees.extend(workload.rng.random_ratio(1, 20).then(|| CLOSED.into()));
            payees.retain(|payee| payee != payer);
            payees.shuffle(&mut workload.rng);
            let legs: Vec<_> = payees.into_iter().map(|to| (to, workload.amount())).collect();
            if !legs.is_empty() {
                let (account, operation) = (payer.clone(), Operation::Pay { legs });
                payments.push(Request { account, key: workload.key(), operation });
            }
        }
        if workload.rng.random_ratio(1, 20) {
            accounts = all().flatten().collect();
        }
        Self { payments, accounts }
    }
}
