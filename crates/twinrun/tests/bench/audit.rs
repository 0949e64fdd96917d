//! The audit passes on an honest cluster, and fails on each error that is planted behind its back.

use serde_json::{Value, json};
use twinrun_bench::workload::{Kind, Operation};
use twinrun_bench::{Bench, Reply};
use twinrun_client::{Ended, Invocation};
use twinrun_mocks::bank::Action;

use crate::{RATE, funded};

pub async fn assert_finds(bench: &Bench, expected: &[&str]) {
    let findings = bench.audit().await.findings;
    assert_eq!(findings.len(), expected.len(), "{findings:#?}");
    for text in expected {
        assert!(findings.iter().any(|it| it.contains(text)), "no {text:?} in {findings:#?}");
    }
}

pub async fn commit(bench: &Bench, invocation: Invocation) {
    let ended = bench.client.invoke::<Value>(invocation).await.unwrap();
    assert!(matches!(ended, Ended::Committed(_)), "{ended:?}");
}

#[tokio::test]
async fn a_lost_commit_and_an_invented_one_are_found() {
    let bench = funded(1).await;
    let accounts = &bench.books.accounts;
    let acknowledged = Reply::Committed { payout: None };
    bench.books.record(&Operation::new(Kind::Transfer, 1, Some(2), 5), &acknowledged);
    bench.books.record(&Operation::new(Kind::Withdraw, 3, None, 1), &Reply::Declined);
    commit(
        &bench,
        Invocation::new(accounts.entity(3), "withdraw", "k", &json!({"amount": 1})).unwrap(),
    )
    .await;
    assert_finds(&bench, &["acct-1 holds", "acct-2 holds", "acct-3 holds"]).await;
}

#[tokio::test]
async fn requests_in_doubt_count_once_whether_or_not_they_ran() {
    let bench = funded(2).await;
    let [ran, lost] = [1, 2].map(|account| Operation::new(Kind::Transfer, account, Some(3), 7));
    commit(&bench, ran.invocation(&bench.books.accounts)).await;
    for operation in [ran, lost] {
        bench.books.record(&operation, &Reply::InDoubt("no answer".into()));
    }
    let audit = bench.audit().await;
    assert_eq!((audit.resolved, audit.accounts, audit.findings), (2, 3, vec![]));
}

#[tokio::test]
async fn a_payout_that_reaches_the_bank_twice_is_found() {
    let bench = funded(3).await;
    bench.steady(RATE, 2).await.unwrap();
    assert_finds(&bench, &[]).await;

    let log = bench.banks.entries().await.unwrap();
    let paid = log.into_iter().find_map(|entry| match entry.action {
        Action::Paid(payout) => Some(payout),
        _ => None,
    });
    let payout = paid.expect("this seed has payouts");
    let body = serde_json::to_vec(&payout).unwrap();
    ureq::post(format!("{}/payouts", bench.site.banks().unwrap()[0]))
        .header("idempotency-key", "again")
        .header("content-digest", twinrun_mocks::content_digest(&body))
        .config()
        .proxy(None)
        .build()
        .send(&body[..])
        .unwrap();
    let findings = bench.audit().await.findings;
    let expected = format!("{} from {} reached the bank 2 times", payout.reference, payout.account);
    assert!(findings[0].contains(&expected), "{findings:#?}");
}
