//! Holds the pouches to the bank's log, and to what callers and the operator were told.

use std::collections::BTreeMap;

use twinrun_check::PayoutOutcome;
use twinrun_client::{Answer, Question};

use super::handlers::{Pouch, coin_in};
use super::keys::Act;
use super::{Coins, entity, routes};
use crate::audit::unfinished;
use crate::runbook::FORCED_ELECTION;
use crate::workload::PATIENT;
use crate::{Cluster, Failure, marks};

/// How often each key, and the coin with its number, is found.
#[derive(Clone, Copy, Debug, Default)]
struct Found {
    runs: usize,
    /// In a pouch, or as a receipt.
    places: usize,
    /// The payouts that the books have.
    booked: usize,
    paid: usize,
}

impl Cluster {
    pub(crate) fn check_paid_once(&self, when: &str) -> Result<(), Failure> {
        match self.paid_coins().into_iter().find(|(_, times)| *times > 1) {
            Some((coin, _)) => {
                let detail =
                    format!("{when}, the bank has twice paid {:?}", self.record.coins.story(coin));
                Err(Failure::new("PaidTwice", detail))
            }
            None => Ok(()),
        }
    }

    fn paid_coins(&self) -> BTreeMap<usize, usize> {
        let mut paid = BTreeMap::new();
        let payouts = self.payouts().iter().filter(|it| it.outcome == PayoutOutcome::Paid);
        payouts
            .filter_map(|it| coin_in(&it.reference))
            .for_each(|it| *paid.entry(it).or_default() += 1);
        paid
    }

    /// Fails for as long as a coin is on its way.
    pub(crate) fn check_coins(&mut self) -> Result<(), Failure> {
        if self.record.coins.keys.is_empty() {
            return Ok(());
        }
        let found = self.find_coins()?;
        // No wait would mend these.
        if let Err(failure) = self.check_paid_once("in the end").and(self.check_keys(&found)) {
            return Err(self.record.failure.get_or_insert(failure).clone());
        }
        let (coins, mut astray) = (&self.record.coins, Vec::new());
        for (coin, found) in
            found.into_iter().enumerate().filter(|(it, _)| coins.keys[*it].act == Act::Mint)
        {
            let is_booked = found.booked == found.paid
                || self.was_settled_falsely(coin, found.paid > 0)
                || found.booked < found.paid && coins.is_payout_known(coin);
            if !(found.places == found.runs && is_booked || coins.listed_sends.contains(&coin)) {
                astray.push((coin, found));
            }
        }
        match astray.first().filter(|_| astray.len() > coins.unnamed_sends) {
            None => Ok(()),
            Some((coin, _)) => {
                let (listed, story) = (coins.unnamed_sends, coins.story(*coin));
                let detail =
                    format!("{listed} are listed with no name, for {astray:?}, such as {story:?}");
                Err(Failure::new("Coins", detail))
            }
        }
    }

    fn check_keys(&self, found: &[Found]) -> Result<(), Failure> {
        let coins = &self.record.coins;
        let may_doubt = self.founding.beginning.is_backup() || marks::count_of(FORCED_ELECTION) > 0;
        for (key, found) in coins.keys.iter().zip(found) {
            let fault = if key.was_cancelled() && found.paid > 0 {
                Some("is said to be cancelled, and has paid")
            } else if key.has_expired() && !key.is_dated && !may_doubt {
                Some("has expired with no date")
            } else {
                key.fault(found.runs, &coins.losses)
            };
            if let Some(fault) = fault {
                let detail = format!("a key {fault}: {key:?}, with {:?}", coins.losses);
                return Err(Failure::new("Keys", detail));
            }
        }
        Ok(())
    }

    /// An operator who does not wait for the bank can make the books differ from its log.
    fn was_settled_falsely(&self, coin: usize, is_paid: bool) -> bool {
        let mut settlements = self.record.history.settlements.iter();
        settlements.any(|it| coin_in(&it.key) == Some(coin) && it.performed != is_paid)
    }

    fn find_coins(&mut self) -> Result<Vec<Found>, Failure> {
        let keys = &self.record.coins.keys;
        let mut found = vec![Found::default(); keys.len()];
        let caskets = keys.iter().filter(|it| it.act == Act::Delete).map(|it| it.entity.clone());
        let pouches = (0..routes::POUCHES).map(|it| entity(&routes::pouch(it))).chain(caskets);
        // A small door lets in only a few at a time.
        for reads in Vec::from_iter(pouches.map(Question::Read)).chunks(4) {
            for answer in self.ask(PATIENT, reads.to_vec()) {
                let Ok(Answer::State(record)) = answer else {
                    return Err(unfinished(answer, "a pouch cannot be read"));
                };
                let state = twinrun_client::State::<Pouch>::decode_if_any(record.as_ref());
                let state = state.map_err(|why| Failure::new("Coins", why.to_string()))?;
                let Pouch { calls, held, resting, receipts, repairs } =
                    state.map(|it| it.state).unwrap_or_default();
                calls.iter().for_each(|key| found[*key].runs += 1);
                let resting = resting.iter().map(|(coin, _)| &coin.id);
                held.iter().chain(resting).chain(&receipts).for_each(|it| found[*it].places += 1);
                receipts.iter().chain(&repairs).for_each(|coin| found[*coin].booked += 1);
            }
        }
        self.paid_coins().into_iter().for_each(|(coin, times)| found[coin].paid = times);
        Ok(found)
    }
}

impl Coins {
    fn story(&self, coin: usize) -> Vec<&super::Key> {
        self.keys.iter().filter(|it| it.ask.coin.id == coin).collect()
    }

    /// Whether anyone was told of a payout that the books lack. Where no archive has it, the cluster can
    /// only tell its caller that the key may have run.
    fn is_payout_known(&self, coin: usize) -> bool {
        self.listed_payouts.contains(&coin)
            || self.losses.iter().any(|it| !it.is_archived)
                && self.story(coin).iter().any(|key| key.has_expired())
    }
}
