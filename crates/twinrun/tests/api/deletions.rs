//! A deletion is an invocation like any other, with its key, its 202 and its 424.

use serde_json::json;

use crate::cli::run;
use crate::rig::{Answer, Rig, eventually};

fn delete(rig: &Rig, entity: &str, key: Option<&str>, wait: &str) -> Answer {
    let request = rig.request("DELETE", &format!("/v1/entities/{entity}")).header("prefer", wait);
    key.into_iter().fold(request, |it, key| it.header("idempotency-key", key)).send("")
}

#[test]
fn a_late_copy_of_a_declined_deletion_deletes_nothing() {
    let rig = Rig::start(|_| {});
    let delete = |key| delete(&rig, "account/ann", key, "wait=60");
    rig.fund("ann", 1);
    for key in [None, Some("first")] {
        delete(key).problem(409, "declined", "balance_not_zero");
    }
    rig.invoke("account/ann/withdraw", "out", json!({"amount": 1})).ok();

    delete(Some("first")).problem(409, "declined", "balance_not_zero");
    delete(None).problem(400, "bad_request", "new idempotency key");
    run(&rig, 3, "delete account/ann --key first");
    run(&rig, 2, "delete account/ann");
    delete(Some("out")).problem(422, "key_reused", "different request");
    assert_eq!(rig.balance("ann"), 0);

    // A restored cluster would refuse a dated key, and a new one would pay again.
    run(&rig, 0, "retention --undated-keys refuse");
    for key in [Some("second"), Some("second"), Some("third"), None] {
        assert_eq!(delete(key).ok(), json!({"deleted": true}));
    }
    assert_eq!(delete(Some("first")).problem(410, "reply_erased", "")["committed"], false);
}

#[test]
fn a_deletion_and_its_repeats_tell_how_far_its_send_has_come() {
    let rig = Rig::faulty(3, 6);
    let estates = [("estate/ann", None), ("estate/bob", Some("closing"))];
    run(&rig, 0, "delete estate/heir");
    for (estate, _) in estates {
        rig.invoke(&format!("{estate}/inherit"), "funds", json!(100)).ok();
    }
    run(&rig, 0, "handler pause estate/inherit");
    for (estate, key) in estates.repeat(2) {
        let answer = || Some(delete(&rig, estate, key, "wait=0.3")).filter(|it| it.status != 503);
        assert_eq!(eventually("the deletion commits", answer).status, 202);
    }
    run(&rig, 0, "handler resume estate/inherit");
    let have_bounced = || {
        for (estate, key) in estates {
            delete(&rig, estate, key, "wait=60").problem(424, "bounced", "estate/heir is deleted");
        }
        run(&rig, 7, "delete estate/ann");
        run(&rig, 7, "delete estate/bob --key closing");
    };
    have_bounced();

    run(&rig, 0, "retention --erase-within 4s");
    eventually("the commits are erased", || {
        let feed = rig.get("/v1/changes").body;
        feed["commits"].as_array()?.iter().all(|it| it["erased"] == true).then_some(())
    });
    have_bounced();
}

#[test]
fn a_deletion_with_no_key_gets_no_stale_outcome_however_briefly_it_waits() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    delete(&rig, "account/ann", None, "wait=60").problem(409, "declined", "balance_not_zero");
    rig.invoke("account/ann/withdraw", "out", json!({"amount": 1})).ok();
    for _ in 0..2000 {
        assert_ne!(delete(&rig, "account/ann", None, "wait=0").status, 409);
    }
}

#[test]
fn a_deletion_with_no_key_that_has_committed_is_never_said_not_to_have_run() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    run(&rig, 0, "service pause bank");
    rig.invoke("account/ann/payout", "out", json!({"amount": 1, "destination": "refuse"})).ok();
    delete(&rig, "account/ann", None, "wait=60").ok();
    run(&rig, 0, "service resume bank");
    eventually("the refund comes", || {
        (rig.get("/v1/entities/account/ann").status == 200).then_some(())
    });
    delete(&rig, "account/ann", None, "wait=60").problem(422, "key_reused", "may have committed");
}

#[test]
fn a_deletion_that_has_found_nothing_to_delete_never_runs_later() {
    let rig = Rig::start(|_| {});
    let delete = |key| delete(&rig, "account/ann", key, "wait=60");
    rig.fund("ann", 1);
    run(&rig, 0, "service pause bank");
    rig.invoke("account/ann/payout", "out", json!({"amount": 1, "destination": "refuse"})).ok();
    for key in [Some("first"), Some("second"), None] {
        delete(key).ok();
    }
    run(&rig, 0, "service resume bank");
    eventually("the refund comes", || {
        (rig.get("/v1/entities/account/ann").status == 200).then_some(())
    });
    delete(Some("second")).ok();
    delete(None).problem(422, "key_reused", "the deletion of an earlier state");
    delete(Some("third")).problem(409, "declined", "balance_not_zero");
}
