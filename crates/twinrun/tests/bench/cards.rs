//! The `cards` mix passes its audit, which fails on each error that is planted behind its back.

use serde_json::{Value, json};
use twinrun_bench::workload::{Accounts, Kind, Mix, Workload};
use twinrun_bench::{Bench, Options, cards};
use twinrun_client::{Entity, IndexLookup, Invocation};

use crate::audit::{assert_finds, commit};
use crate::{RATE, small_cluster_with};

#[tokio::test]
async fn a_voided_payment_and_an_invented_one_are_found() {
    let workload = Workload::new(Mix::Cards, Accounts::new("acct-", 50).unwrap(), 1);
    let options = Options { capture_within: 2, ..Options::new(workload) };
    let bench = Bench::open(small_cluster_with(cards::serve).await, options).await.unwrap();
    let tally = bench.steady(RATE, 3).await.unwrap().tally;
    assert!(
        [Kind::Authorize, Kind::Capture, Kind::Lookup]
            .iter()
            .all(|it| tally.by_kind.contains_key(it))
    );
    let audit = bench.audit().await;
    assert!(audit.passed() && audit.index_entries > 0, "{audit:?}");

    let all = IndexLookup::new("payment", "by_merchant").limit(1000);
    let entries = bench.client.lookup(&all, None).await.unwrap().entries;
    let open = entries.iter().find(|it| it.values[1].get() == r#""authorized""#).unwrap();
    let state = bench.client.get::<Value>(&open.entity).await.unwrap().unwrap().state;
    let card = format!("card/{} holds", state["card"].as_str().unwrap());
    commit(&bench, Invocation::new(open.entity.clone(), "void", "planted", &()).unwrap()).await;
    let voided = format!("the index has {} under", open.entity);
    assert_finds(&bench, &[&card, &voided]).await;

    // It is declined, so only the index shows it.
    let input =
        json!({"card": "none", "merchant": state["merchant"], "amount": 1, "currency": "EUR"});
    let invented = Entity::new("payment", "invented").unwrap();
    commit(&bench, Invocation::new(invented, "authorize", "planted", &input).unwrap()).await;
    assert_finds(&bench, &[&card, &voided, "payment/invented, which was never sent"]).await;
}
