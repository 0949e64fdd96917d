//! What goes on beside the payments: the rates change, and support looks payments up.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, json};
use tokio::time::sleep_until;
use twinrun_client::{Client, Entity, IndexLookup, IndexPage, Patience};

use super::audit::Listed;
use super::books::Status;
use super::{Cards, INDEX};
use crate::ledger::commit;
use crate::load::WAIT;
use crate::measure::Tally;
use crate::reply::Reply;
use crate::workload::{Account, Dealer, Kind, Operation};
use crate::{Bench, Stage};

pub(super) const PAR: u32 = 1_000_000;
/// Each with its rate before the first change.
pub(super) const CURRENCIES: [(&str, u32); 4] =
    [("GBP", 1_170_000), ("JPY", 620_000), ("SEK", 88_000), ("USD", 920_000)];
const LOOKUPS_PER_SECOND: u32 = 100;
const LOOKUP_PAGE: u32 = 50;

/// Each change adds one to every rate, so a reply shows which table its handler read.
#[derive(Default)]
pub(super) struct Rates {
    sent: AtomicU32,
    answered: AtomicU32,
}

impl Rates {
    /// Returns once every shard has the new rates.
    pub async fn change(&self, client: &Client) -> anyhow::Result<()> {
        let number = self.sent.fetch_add(1, SeqCst) + 1;
        let rates = Map::from_iter(CURRENCIES.map(|(it, rate)| (it.into(), json!(rate + number))));
        let table = Entity::new("rates", "main")?;
        commit(client, table, "set_rates", json!({"millionths": rates})).await?;
        self.answered.store(number, SeqCst);
        Ok(())
    }

    pub fn in_force(&self) -> u32 {
        self.answered.load(SeqCst)
    }

    /// For a request that has just ended, and was sent while that change was in force.
    pub fn may_have_given(&self, currency: usize, rate: u32, in_force: u32) -> bool {
        let number = rate.checked_sub(CURRENCIES[currency].1);
        number.is_some_and(|it| (in_force..=self.sent.load(SeqCst)).contains(&it))
    }
}

impl Cards {
    pub(crate) async fn run_back_office(
        &self,
        bench: &Bench,
        Stage { schedule, start, .. }: &Stage,
        tally: &Mutex<Tally>,
    ) -> anyhow::Result<()> {
        let (client, seconds) = (
            bench.client.with_patience(Patience::insisting(WAIT)),
            schedule.length().as_secs() as u32,
        );
        let changes = async {
            for second in 0..seconds {
                sleep_until(
                    (*start + Duration::from_millis(500 + 1000 * u64::from(second))).into(),
                )
                .await;
                self.rates.change(&client).await?;
            }
            Ok(())
        };
        let (dealer, mut rng) =
            (Dealer::new(&bench.options.workload), ChaCha8Rng::seed_from_u64(self.seed));
        let lookups = stream::iter(0..seconds * LOOKUPS_PER_SECOND).then(async |nth| {
            let due = Duration::from_secs(nth.into()) / LOOKUPS_PER_SECOND;
            sleep_until((*start + due).into()).await;
            due
        });
        let lookups = lookups.map(|due| (due, dealer.deal(&mut rng).payee.unwrap_or_default()));
        let lookups = lookups.for_each_concurrent(None, async |(due, merchant)| {
            let reply = self.look_up(&client, merchant).await;
            let operation = Operation::new(Kind::Lookup, merchant, None, 0);
            tally.lock().record(&operation, &reply, due, start.elapsed());
        });
        tokio::join!(changes, lookups).0
    }

    /// Asks for a merchant's newest captured payments.
    async fn look_up(&self, client: &Client, merchant: Account) -> Reply {
        let key = self.names.merchant_key(merchant);
        let lookup = IndexLookup::new("payment", INDEX).prefix((&*key, Status::Captured));
        match client.lookup(&lookup.descending().limit(LOOKUP_PAGE), None).await {
            Ok(page) if self.is_answer(&page, merchant) => Reply::Read,
            Ok(page) => {
                self.note_wrong_answer(format!("a lookup of {key} gave {:?}", page.entries));
                Reply::Read
            }
            Err(error) => Reply::NotRun(format!("lookup: {error}")),
        }
    }

    fn is_answer(&self, page: &IndexPage, merchant: Account) -> bool {
        let times = page.entries.iter().map(|entry| {
            let listed = Listed::of(entry).ok().filter(|it| it.status == Status::Captured)?;
            let payment = self.payment(self.names.id_of(&entry.entity)?)?;
            (payment.merchant == merchant).then_some(listed.at)
        });
        Option::<Vec<_>>::from_iter(times).is_some_and(|it| it.is_sorted_by(|a, b| a >= b))
    }
}

#[test]
fn a_rate_is_right_only_from_the_change_in_force_to_the_last_that_was_sent() {
    let rates = Rates { sent: 7.into(), answered: 6.into() };
    let is_right = |number| rates.may_have_given(2, CURRENCIES[2].1 + number, 5);
    assert_eq!([4, 5, 7, 8].map(is_right), [false, true, true, false]);
    assert!(!rates.may_have_given(0, CURRENCIES[2].1 + 6, 5));
}
