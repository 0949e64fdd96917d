//! Leaves every kind of work in flight, and ends it as an operator would.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::admin::Decision;
use twinrun_local::Options;
use twinrun_mocks::{Server, bank};
use twinrun_specimens::routed::{Coin, Hop};

use super::books::{self, coin_of};
use super::calendars;
use super::indexes;
use super::journeys::Journey;
use super::{prices, rounds};
use crate::calls::balanced_tokens;
use crate::site::{Export, Site, eventually};

const OUTCOME_HANDLER: &str = "pouch/settled";
const RECEIVING_HANDLERS: [&str; 3] = ["pouch/receive", "pouch/collect", "pouch/take_back"];

pub struct Flight {
    dir: TempDir,
    /// It outlives each cluster, and does not deduplicate.
    bank: Server,
    journeys: Vec<Journey>,
    /// The keys of the effects that the operator has withheld. To settle one as not performed lists a conflict.
    withheld: BTreeSet<String>,
    round_key: String,
}

impl Flight {
    pub fn new() -> Self {
        let bank = bank::start(([127, 0, 0, 1], 0).into(), Duration::ZERO).unwrap();
        Self {
            dir: TempDir::new().unwrap(),
            bank,
            journeys: Vec::new(),
            withheld: BTreeSet::new(),
            round_key: String::new(),
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn start(&self, name: &str, adjust: impl FnOnce(&mut Options)) -> Site {
        Site::start(&self.path(name), |options| {
            options.services.insert("bank".into(), self.bank.url());
            adjust(options);
        })
    }

    /// Afterwards, pauses hold sends, timers, postings and bounces, and effects are in each stage.
    pub fn take_off(&mut self, site: &Site) {
        prices::revise(site);
        for handler in RECEIVING_HANDLERS.iter().chain([&OUTCOME_HANDLER]) {
            site.run(&format!("handler pause {handler}"));
        }
        let to_the_bank = |batch| {
            let all = Journey::all(batch, 1).into_iter();
            Vec::from_iter(all.filter(Journey::goes_straight_to_the_bank))
        };

        self.launch(site, to_the_bank("answered"));
        eventually("the bank has answered", || site.payouts() == self.journeys.len());

        let payouts =
            |batch| Vec::from_iter(Journey::all(batch, 0).into_iter().filter(Journey::is_paid_out));
        let lost = payouts("lost");
        self.tell_bank("behaviour", json!({"loses_answers": lost.len(), "hides_payouts": true}));
        self.launch(site, lost);
        eventually("the bank has lost its answers", || site.payouts() == self.journeys.len());

        // On a slow host these answers come before the operation, which then only meets less.
        self.tell_bank("delay", json!({"ms": 20_000}));
        self.launch(site, payouts("sent"));
        eventually("the bank is at work", || site.payouts() == self.journeys.len());
        self.tell_bank("delay", json!({"ms": 0}));

        site.run("service pause bank");
        for (batch, is_settled) in [("withheld", false), ("settled", true)] {
            let earlier = site.effect_keys("pending");
            self.launch(site, to_the_bank(batch));
            let mut keys = site.effect_keys("pending");
            keys.retain(|it| !earlier.contains(it));
            // All at once, as an inline effect is withdrawn once it has waited for 30 s.
            let admin = site.client.admin();
            let orders = keys.iter().map(|key| admin.withhold(key.parse().unwrap()));
            site.runtime.block_on(try_join_all(orders)).unwrap();
            for key in keys.iter().filter(|_| is_settled) {
                eventually("it is settled", || {
                    site.runtime.block_on(settle(site, key, false, false))
                });
            }
            self.withheld.extend(keys);
        }
        // A call that waits for a paused service is given up after a time, and has then never run.
        let mut held = Journey::all("held", 2);
        held.retain(|it| it.coin.route != [Hop::InlinePayout]);
        self.launch(site, held);
        calendars::plan(site);
        self.round_key = rounds::begin(site);
        self.assert_whole(site);
    }

    fn tell_bank(&self, setting: &str, value: Value) {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        agent.put(format!("{}/{setting}", self.bank.url())).send(value.to_string()).unwrap();
    }

    /// Returns once each coin has made its first hop.
    fn launch(&mut self, site: &Site, journeys: Vec<Journey>) {
        let start = async |journey: &Journey| {
            let mut calls = journey.calls();
            let last = calls.pop().unwrap();
            for call in calls {
                site.client.invoke_raw(call).await.unwrap();
            }
            site.client.submit(last, drop);
        };
        let has_committed = async |journey: &&Journey| {
            let pouch = format!("pouch/{}", journey.coin.name).parse().unwrap();
            let read = site.client.get_raw(&pouch).await.unwrap();
            read.is_some_and(|it| it.version >= journey.calls().len() as u64)
        };
        for journeys in journeys.chunks(64) {
            site.runtime.block_on(join_all(journeys.iter().map(start)));
            eventually("the coins are on their way", || {
                let in_effects = books::in_effects(&site.export());
                let others = journeys.iter().filter(|it| !in_effects.contains(&it.coin.name));
                let others = Vec::from_iter(others);
                !site.runtime.block_on(join_all(others.iter().map(has_committed))).contains(&false)
            });
        }
        self.journeys.extend(journeys);
    }

    pub fn assert_whole(&self, site: &Site) {
        let export = site.export();
        books::assert_whole(&export, site, &self.journeys);
        balanced_tokens(&export);
    }

    /// Ends all pauses, settles by the bank's log, and audits. It withholds nothing.
    /// Gives the coins that had yet to reach the bank, and whose payouts became unknown all the same,
    /// and the key of each effect that was in conflict and had not been withheld.
    pub fn land(&self, site: &Site) -> Vec<String> {
        self.assert_whole(site);
        prices::assert_agreed(site);
        prices::revise(site);
        calendars::call_off(site);
        rounds::finish(site, &self.round_key);
        for handler in RECEIVING_HANDLERS.iter().chain([&OUTCOME_HANDLER]) {
            site.run(&format!("handler resume {handler}"));
        }
        let (mut unpaid, mut conflicts) = (Vec::new(), BTreeSet::new());
        eventually("all work has ended", || !attend(site, &mut unpaid, &mut conflicts));
        books::assert_arrived(&site.export(), site, &self.journeys, &unpaid);

        books::assert_true_answers(site, &self.journeys);
        let dir = TempDir::new().unwrap();
        let backup = dir.path().join("backup");
        site.backup(&backup);
        let export = Export::of(&backup);
        books::assert_arrived(&export, site, &self.journeys, &unpaid);
        balanced_tokens(&export);
        indexes::assert_agreed(site, &export);

        let open =
            Vec::from_iter(export.all("effect").into_iter().filter(|it| it["state"] != "settled"));
        assert!(open.is_empty(), "conflicts or other effects are left: {open:?}");

        let name = format!("new{}", site.payouts());
        let coin = Coin { name: name.clone(), route: vec![Hop::Payout] };
        site.invoke(&format!("pouch/{name} forward"), "new", json!(coin));
        eventually("a new payout is made", || {
            site.payout_references().iter().any(|(_, reference)| coin_of(reference) == name)
        });
        unpaid.retain(|coin| coin.starts_with("held."));
        unpaid.extend(conflicts.difference(&self.withheld).cloned());
        unpaid
    }
}

/// Makes one round of an operator's work. Returns whether anything was still open.
fn attend(site: &Site, unpaid: &mut Vec<String>, conflicts: &mut BTreeSet<String>) -> bool {
    let export = site.export();
    let paid = BTreeSet::from_iter(site.payout_references().into_iter().map(|it| it.1));
    let mut settlements = Vec::new();
    for effect in export.all("effect") {
        let (key, state) = (effect["key"].as_str().unwrap(), effect["state"].as_str().unwrap());
        let reference = effect["memo"]["reference"].as_str().unwrap();
        if matches!(state, "unknown" | "orphaned" | "conflict") {
            let is_paid = paid.contains(reference);
            unpaid.extend((!is_paid).then(|| coin_of(reference)));
            conflicts.extend((state == "conflict").then(|| key.to_owned()));
            settlements.push(settle(site, key, is_paid, state == "conflict"));
        }
    }
    site.runtime.block_on(join_all(settlements));
    // This is refused while a restore's conflicts are open.
    _ = site.try_run(&[&"service", &"resume", &"bank"]);
    export.all("effect").iter().any(|it| it["state"] != "settled")
        || ["send", "timer"].iter().any(|kind| !export.all(kind).is_empty())
}

/// A settlement is refused while a worker may still send the effect, or its invocation runs.
async fn settle(site: &Site, key: &str, performed: bool, close: bool) -> bool {
    let (note, by) = (if close { "closed" } else { "settled" }.into(), "test".into());
    let decision = Decision { performed, note, by, close, dry_run: false };
    site.client.admin().settle(key.parse().unwrap(), decision).await.is_ok()
}
