//! A rollback strands no entity unless it is forced.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use serde_json::{Value, json};
use twinrun_client::admin::Deployment;
use twinrun_client::{Error, Invocation, Patience};
use twinrun_proto::{Entity, ShardId};
use twinrun_specimens::evolving::Counted;

use crate::builds::{NewWorkers, WORKERS, await_new_build, eventually, invoke, operate, purse};
use crate::lab::Lab;

async fn activate_new_schema() -> (Lab, NewWorkers, String) {
    let lab = Lab::start(WORKERS, &[]).await;
    invoke::<Counted>(&lab, purse("old"), "add", ()).await;
    let workers = NewWorkers::start(&lab);
    let build = await_new_build(&lab).await;
    operate(&lab, &format!("build activate {build}")).await;
    (lab, workers, build)
}

pub async fn await_payout(lab: &Lab) {
    let pending = async || operate(lab, "effects list --state pending").await;
    eventually("the payout waits", async || pending().await["effects"][0].is_object()).await;
}

pub async fn refusal(lab: &Lab, build: &str, deployment: Deployment) -> String {
    match lab.client.admin().deploy(build, deployment).await {
        Err(Error::Conflict(why)) if why.contains("--force") => why,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn it_is_refused_with_a_count_until_it_is_forced_which_the_audit_log_shows() {
    let (lab, _workers, build) = activate_new_schema().await;
    invoke::<Counted>(&lab, purse(0), "add", ()).await;
    let why = refusal(&lab, &build, Deployment::RollBack).await;
    assert!(why.contains("the state of 1 entity (purse/0, of schema 2)"), "{why}");

    // The halves of a split both hold the parent's rows for a while.
    for key in 1..40 {
        invoke::<Counted>(&lab, purse(key), "add", ()).await;
    }
    let admin = lab.client.admin();
    admin.split(ShardId(0), 32768).await.unwrap();
    let old = admin.builds().await.unwrap().builds.remove(0).id;
    for (build, deployment) in
        [(&build, Deployment::RollBack), (&old, Deployment::Activate), (&old, Deployment::Try(1))]
    {
        let why = refusal(&lab, build, deployment).await;
        assert!(why.contains("40 entities (40 of schema 2, such as purse/"), "{why}");
    }

    assert_eq!(operate(&lab, "build rollback --force").await["builds"][0]["state"], "active");
    let log = operate(&lab, "audit").await;
    let of_builds =
        log["records"].as_array().unwrap().iter().filter(|it| it["action"] != "shard.split");
    assert_eq!(
        Vec::from_iter(of_builds.map(|it| json!([it["action"], it["details"]]))),
        [
            json!(["build.activate", {"build": build}]),
            json!(["build.rollback", {"build": build, "forced": true}])
        ]
    );
}

#[tokio::test]
async fn work_that_the_withdrawn_build_has_begun_stores_no_later_schema_after_it() {
    let (lab, _workers, build) = activate_new_schema().await;
    let (admin, account) = (lab.client.admin(), Entity::new("account", "a").unwrap());
    invoke::<Value>(&lab, account.clone(), "deposit", json!({"amount": 10})).await;
    operate(&lab, "service pause bank").await;
    let payout = json!({"amount": 3, "destination": "iban"});
    let (paid, ()) = tokio::join!(invoke::<Value>(&lab, account, "payout_now", payout), async {
        await_payout(&lab).await;
        let why = refusal(&lab, &build, Deployment::RollBack).await;
        assert!(why.contains("inline effects (1 of them)"), "{why}");
        operate(&lab, "service resume bank").await;
    });
    assert_eq!(paid.result["outcome"], "paid");

    // The new build records the prelude, and so gets the turn whichever build is active by then.
    let (added, rolled_back) =
        tokio::join!(invoke::<Counted>(&lab, purse("old"), "add_after", 2000), async {
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
            admin.deploy(&build, Deployment::RollBack).await
        });
    let schema = match rolled_back {
        Ok(_) => 1,
        Err(Error::Conflict(why)) if why.contains("purse/old") => 2,
        Err(error) => panic!("{error}"),
    };
    assert_eq!(added.result, Counted { coins: 2, schema });
}

#[tokio::test]
#[should_panic(expected = "a rollback that is refused stops other calls")]
async fn known_issue_calls_go_on_while_a_rollback_is_refused_for_an_inline_effect() {
    let (lab, _workers, build) = activate_new_schema().await;
    operate(&lab, "service pause bank").await;
    let (client, notice) =
        (lab.client.clone(), Invocation::new(purse("old"), "add_after_notice", "k", &()));
    let _waiting = tokio::spawn(async move { client.invoke::<Counted>(notice.unwrap()).await });
    await_payout(&lab).await;

    // The rollback runs in this client, and a whole call comes between any two of its steps.
    let mut rollback = pin!(refusal(&lab, &build, Deployment::RollBack));
    let client = lab.client.with_patience(Patience::yielding(Duration::from_secs(60)));
    for key in 0.. {
        if let Some(why) = rollback.as_mut().now_or_never() {
            return assert!(why.contains("inline effects (1 of them)"), "{why}");
        }
        let (account, input) = (Entity::new("account", "a").unwrap(), json!({"amount": 1}));
        let deposit = Invocation::new(account, "deposit", &key.to_string(), &input).unwrap();
        let answer = format!("{:?}", client.invoke::<Value>(deposit).await);
        assert!(
            !answer.contains("is being withdrawn"),
            "a rollback that is refused stops other calls: {answer}"
        );
    }
}

/// As after an upgrade, when nothing but the new build can resume what the old one has suspended.
#[tokio::test]
async fn an_older_build_whose_workers_are_gone_holds_no_activation_up() {
    let mut lab = Lab::start(WORKERS, &[]).await;
    let (_workers, account) = (NewWorkers::start(&lab), Entity::new("account", "a").unwrap());
    let build = await_new_build(&lab).await;
    invoke::<Value>(&lab, account.clone(), "deposit", json!({"amount": 10})).await;
    operate(&lab, "service pause bank").await;
    let payout = json!({"amount": 3, "destination": "iban"});
    let (client, payout) =
        (lab.client.clone(), Invocation::new(account, "payout_now", "k", &payout));
    let _paying = tokio::spawn(async move { client.invoke::<Value>(payout.unwrap()).await });
    await_payout(&lab).await;
    for n in 0..WORKERS {
        lab.cluster.kill(&format!("worker-{n}")).unwrap();
    }
    assert_eq!(
        operate(&lab, &format!("build activate {build}")).await["builds"][1]["state"],
        "active"
    );
}
