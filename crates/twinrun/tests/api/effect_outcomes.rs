//! Looking up a payout's key shows what the bank did.

use serde_json::{Value, json};

use crate::cli::run;
use crate::rig::{Rig, eventually};

fn pay(rig: &Rig, handler: &str, key: &str, destination: &str) {
    let payout = json!({"amount": 1, "destination": destination});
    rig.invoke(&format!("account/ann/{handler}"), key, payout);
}

fn await_outcome(rig: &Rig, key: &str, outcome: &str) -> Value {
    eventually(outcome, || {
        let answer = rig.get(&format!("/v1/entities/account/ann/invocations/{key}/effects")).ok();
        let [effect] = &answer["effects"].as_array().unwrap()[..] else { panic!("{answer}") };
        (effect["outcome"] == outcome).then(|| effect.clone())
    })
}

#[test]
fn a_key_shows_whether_the_bank_paid_refused_or_was_never_asked() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 10);
    for handler in ["payout", "payout_now"] {
        for (destination, outcome) in [("iban", "performed"), ("refuse-me", "refused")] {
            let key = format!("{handler}-{outcome}");
            pay(&rig, handler, &key, destination);
            assert_eq!(await_outcome(&rig, &key, outcome)["attempts"], 1);
        }
    }
    run(&rig, 0, "service pause bank");
    pay(&rig, "payout", "held", "iban");
    assert_eq!(await_outcome(&rig, "held", "pending")["attempts"], 0);
    assert!(run(&rig, 0, "get account/ann --key payout-refused --effects").contains("refused"));
    let of_deposit = rig.get("/v1/entities/account/ann/invocations/funds/effects").ok();
    assert_eq!(of_deposit, json!({"effects": []}));
}

#[test]
fn a_key_shows_an_effect_in_doubt_and_then_who_settled_it() {
    let (rig, _bank) = Rig::with_a_senseless_bank();
    rig.fund("ann", 10);
    pay(&rig, "payout", "k", "iban");
    let key = await_outcome(&rig, "k", "unknown")["key"].as_str().unwrap().to_owned();
    rig.post(&format!("/v1/effects/{key}/settle"), json!({"performed": true, "by": "eve"})).ok();
    assert_eq!(await_outcome(&rig, "k", "performed")["settlement"]["by"], "eve");
}
