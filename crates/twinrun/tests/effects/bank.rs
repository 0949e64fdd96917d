//! A cluster with its mock bank, as an operator of both sees them.

use std::ops::{Deref, DerefMut};

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::admin::{Listing, PAGE_ITEMS};
use twinrun_mocks::bank::Stats;
use twinrun_proto::admin::EffectState;

use crate::site::{Site, eventually};

pub const FUNDS: u64 = 1000;

pub struct Banked {
    site: Site,
    _dir: TempDir,
}

impl Deref for Banked {
    type Target = Site;

    fn deref(&self) -> &Site {
        &self.site
    }
}

impl DerefMut for Banked {
    fn deref_mut(&mut self) -> &mut Site {
        &mut self.site
    }
}

pub fn payout() -> Value {
    json!({"amount": 1, "destination": "iban"})
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).build().into()
}

impl Banked {
    /// The accounts `a0` and up each hold [`FUNDS`].
    pub fn start(accounts: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let site = Site::start(dir.path(), |_| {});
        (0..accounts).for_each(|account| site.fund(&format!("a{account}"), FUNDS));
        Self { site, _dir: dir }
    }

    pub fn bank_url(&self) -> &str {
        &self.cluster.manifest().services["bank"]
    }

    pub fn behave(&self, behaviour: Value) {
        agent().put(format!("{}/behaviour", self.bank_url())).send(behaviour.to_string()).unwrap();
    }

    pub fn delay_answers(&self, ms: u64) {
        agent()
            .put(format!("{}/delay", self.bank_url()))
            .send(json!({"ms": ms}).to_string())
            .unwrap();
    }

    pub fn bank(&self) -> Stats {
        let mut stats = agent().get(format!("{}/stats", self.bank_url())).call().unwrap();
        serde_json::from_slice(&stats.body_mut().read_to_vec().unwrap()).unwrap()
    }

    /// Every keeper's page, one after another.
    pub fn metrics(&self) -> String {
        let manifest = self.cluster.manifest();
        let bearer = format!("Bearer {}", manifest.token.expose());
        let page = |url| {
            let request = agent().get(format!("{url}/metrics")).header("authorization", &bearer);
            request.call().unwrap().body_mut().read_to_string().unwrap()
        };
        manifest.nodes.iter().filter_map(|node| node.http.as_ref()).map(page).collect()
    }

    /// Commits payouts with these numbers, spread over the first eight accounts.
    pub fn pay_out(&self, numbers: std::ops::Range<usize>) {
        for number in numbers {
            self.invoke(&format!("account/a{} payout", number % 8), &number.to_string(), payout());
        }
    }

    pub fn listed(&self, state: EffectState) -> Vec<twinrun_client::admin::EffectReport> {
        let admin = self.client.admin();
        self.runtime.block_on(Listing::gather(|at| admin.effects(state, at, PAGE_ITEMS))).unwrap()
    }

    pub fn await_outcomes(&self) {
        eventually("no effect is pending", || self.listed(EffectState::Pending).is_empty());
    }
}
