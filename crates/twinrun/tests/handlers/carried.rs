//! A build that adds a carried field is tried, activated and rolled back while payments go on.

use std::cell::Cell;

use serde::Deserialize;
use twinrun_client::{Invocation, Query};
use twinrun_proto::Entity;
use twinrun_specimens::annotated::{Note, NotedTill};

use crate::builds::{NewWorkers, WORKERS, await_new_build, eventually, invoke, operate, output_of};
use crate::lab::{Lab, committed};

/// With what each payment adds to them.
const TILLS: [(&str, i64); 4] = [("payer", -111), ("called", 100), ("sent", 10), ("posted", 1)];

fn till(key: &str) -> Entity {
    Entity::new("till", key).unwrap()
}

fn note_on(key: &str) -> Note {
    (u128::MAX, format!("{{ \"{key}\":  é\n"))
}

async fn shown(lab: &Lab, key: &str) -> String {
    committed(lab.client.query(Query::new(till(key), "show", &()).unwrap()).await.unwrap()).result
}

async fn exported(lab: &Lab, key: &str) -> NotedTill {
    #[derive(Deserialize)]
    struct Line {
        entity: Entity,
        state: NotedTill,
    }
    let export = output_of(lab, "export --type till").await;
    let mut states = export.lines().filter_map(|it| serde_json::from_str::<Line>(it).ok());
    states.find(|it| it.entity == till(key)).expect(&export).state
}

#[tokio::test]
async fn the_old_build_pays_and_keeps_every_note_for_the_new_ones_return() {
    let lab = Lab::start(WORKERS, &[]).await;
    let _workers = NewWorkers::start(&lab);
    let build = await_new_build(&lab).await;
    let (paid, stop) = (Cell::new(0), Cell::new(false));
    let pay = async {
        while !stop.get() {
            let (key, payees) = (paid.get().to_string(), ["called", "sent", "posted"]);
            let payment = Invocation::new(till("payer"), "pay", &key, &payees).unwrap();
            committed::<()>(lab.client.invoke(payment).await.unwrap());
            paid.set(paid.get() + 1);
        }
    };
    let switch = async |command: &str, sees_notes: bool| {
        operate(&lab, &format!("build {command}")).await;
        for (key, _) in TILLS {
            // An entity on trial runs on the active build while the trial's workers seem to be down.
            eventually(command, async || shown(&lab, key).await.contains("note") == sees_notes)
                .await;
        }
        let goal = paid.get() + 10;
        eventually("payments go on", async || paid.get() >= goal).await;
    };
    let deploy = async {
        switch(&format!("activate {build}"), true).await;
        for (key, _) in TILLS {
            invoke::<()>(&lab, till(key), "annotate", note_on(key)).await;
        }
        switch("rollback", false).await;
        switch(&format!("try {build} --percent 100"), true).await;
        switch("rollback", false).await;
        stop.set(true);
    };
    tokio::join!(pay, deploy);

    let expected =
        TILLS.map(|(key, each)| NotedTill { balance: each * paid.get(), note: Some(note_on(key)) });
    for ((key, _), expected) in TILLS.iter().zip(&expected) {
        let read = async || lab.client.get::<NotedTill>(&till(key)).await.unwrap().unwrap().state;
        eventually("all has arrived", async || read().await.balance == expected.balance).await;
        assert_eq!(read().await, *expected);
        assert_eq!(exported(&lab, key).await, *expected);
    }
    operate(&lab, &format!("build activate {build}")).await;
    for ((key, _), expected) in TILLS.iter().zip(&expected) {
        assert_eq!(shown(&lab, key).await, serde_json::to_string(expected).unwrap());
    }
    assert_eq!(lab.counter("divergences").await, 0);
}
