//! A build adds an index to a type that has entities, and is then rolled back.

use futures_util::future::join_all;
use twinrun_client::{IndexLookup, Invocation, Query, new_key};
use twinrun_proto::Entity;

use crate::builds::{NewWorkers, WORKERS, await_new_build, eventually, operate, output_of};
use crate::lab::{Lab, committed};

const PAYMENTS: usize = 50;

/// The payer's balance falls by 111, and the others get 100, 10 and 1.
async fn pay(lab: &Lab, nth: usize) {
    let [payer, payees @ ..] = ["payer", "called", "sent", "posted"].map(|it| format!("{it}{nth}"));
    let payment = Invocation::new(Entity::new("till", &payer).unwrap(), "pay", &new_key(), &payees);
    committed::<()>(lab.client.invoke(payment.unwrap()).await.unwrap());
}

async fn switch(lab: &Lab, command: &str, has_index: bool) {
    operate(lab, &format!("build {command}")).await;
    let shows = async |nth: usize| {
        let query = Query::new(Entity::new("till", &nth.to_string()).unwrap(), "show", &());
        let shown = committed::<String>(lab.client.query(query.unwrap()).await.unwrap());
        shown.result.contains("note") == has_index
    };
    eventually(command, async || !join_all((0..100).map(shows)).await.contains(&false)).await;
}

#[tokio::test]
async fn an_index_is_incomplete_until_it_is_filled_and_once_a_build_without_it_has_written() {
    let lab = Lab::start(WORKERS, &[]).await;
    let _workers = NewWorkers::start(&lab);
    let build = await_new_build(&lab).await;
    let with_balance = async |balance: i64| {
        let lookup = IndexLookup::new("till", "by_balance").prefix(balance);
        lab.client.lookup(&lookup, None).await.map(|page| (page.entries.len(), page.complete))
    };
    join_all((0..PAYMENTS).map(|nth| pay(&lab, nth))).await;
    let unknown = with_balance(100).await.unwrap_err().to_string();
    assert!(unknown.contains(r#"till has no index "by_balance""#), "{unknown}");

    switch(&lab, &format!("activate {build}"), true).await;
    assert_eq!(with_balance(100).await, Ok((0, false)));
    pay(&lab, PAYMENTS).await;
    assert_eq!(with_balance(100).await, Ok((1, false)));

    output_of(&lab, "each till --rewrite --wait 60").await;
    for balance in [-111, 100, 10, 1] {
        assert_eq!(with_balance(balance).await, Ok((PAYMENTS + 1, true)));
    }

    switch(&lab, "rollback", false).await;
    assert_eq!(with_balance(100).await, Ok((PAYMENTS + 1, true)));
    pay(&lab, 0).await;
    assert_eq!(with_balance(100).await, Ok((PAYMENTS, false)));
}
