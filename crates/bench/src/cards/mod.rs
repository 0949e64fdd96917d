//! The `cards` mix, which runs the cards example.
//!
//! Its requests depend on each other, as a capture needs its authorization. So its books keep every
//! payment, where the ledger's keep only a number for each account.

mod audit;
mod back_office;
mod books;
mod names;
mod steps;
mod till;

use std::sync::Arc;

use anyhow::ensure;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use twinrun_client::{Client, Entity};

use self::back_office::Rates;
use self::books::PaymentBook;
use self::names::Names;
pub(crate) use self::till::Till;
use crate::audit::Books;
use crate::ledger::{balance, commit};
use crate::parts::Part;
use crate::workload::{Account, Accounts};
use crate::{Bench, Opening, Options};

pub const CAPTURE_WITHIN: u32 = 30;
pub(crate) const CAPTURED_SHARE: f64 = 0.9;
pub(crate) const REFUNDED_SHARE: f64 = 0.01;
const INDEX: &str = "by_merchant";

pub(crate) struct Cards {
    names: Names,
    capture_within: u32,
    seed: u64,
    rates: Rates,
    /// These have only what each card held once it was loaded.
    openings: Arc<Books>,
    opening_fees: i64,
    /// One for each of the generator's threads.
    payments: Vec<Mutex<PaymentBook>>,
    /// The answers that were wrong by themselves.
    wrong_answers: Mutex<Vec<String>>,
}

#[derive(Deserialize)]
struct Funds {
    available: i64,
}

/// Has a cluster's workers serve the cards example, in place of the ledger.
pub fn serve(options: &mut twinrun_local::Options) {
    options.worker_args.push("--cards".into());
}

/// Says why the mix cannot run with these options.
pub fn check(options: &Options) -> anyhow::Result<()> {
    let Options { http, sampling, part, opening, .. } = options;
    ensure!(
        !http && sampling.is_none() && *part == Part::WHOLE && *opening == Opening::Fund,
        "the cards mix takes none of --http, --sampled, --part and --opening"
    );
    Ok(())
}

impl Cards {
    /// Loads the cards, and sets the first rates.
    pub(crate) async fn open(bench: &Bench) -> anyhow::Result<Arc<Self>> {
        let Bench { client, options, books, lanes, .. } = bench;
        check(options)?;
        let cards = Arc::new(Self {
            names: Names::new(books.accounts.clone()),
            capture_within: options.capture_within,
            seed: options.workload.seed,
            rates: Rates::default(),
            openings: books.clone(),
            opening_fees: balance(client, &fee_account()).await?,
            payments: lanes.0.iter().map(|_| Mutex::default()).collect(),
            wrong_answers: Mutex::default(),
        });
        cards.rates.change(client).await?;
        let shared = cards.clone();
        let load = move |client: Client, card: usize| {
            let (cards, card) = (shared.clone(), card as Account);
            async move {
                let (entity, input) = (cards.names.card(card), json!({"amount": Accounts::FUNDS}));
                let result = commit(&client, entity, "load", input).await?;
                cards.openings.open(card, serde_json::from_slice::<Funds>(&result)?.available);
                Ok(None::<()>)
            }
        };
        lanes.bulk("loading cards", books.accounts.count() as usize, load).await?;
        Ok(cards)
    }

    fn note_wrong_answer(&self, finding: String) {
        const MOST: usize = 1000;
        let mut findings = self.wrong_answers.lock();
        if findings.len() < MOST {
            findings.push(finding);
        }
    }
}

fn fee_account() -> Entity {
    Entity::new("fees", "house").expect("it is a valid name")
}
