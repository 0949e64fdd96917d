//! The timers and delayed sends in both kinds of export.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinSet;

use crate::site::{Site, eventually, invocation};

const WEEK_MS: u64 = 7 * 86_400_000;

/// The inputs of the sends in an export of the calendars.
fn sends_of_type(site: &Site) -> Vec<Value> {
    let export = site.run("export --type calendar");
    let lines = export.lines().map(|line| line.parse::<Value>().unwrap());
    lines.filter(|line| line["type"] == "send").map(|mut line| line["input"].take()).collect()
}

#[test]
fn a_timer_that_is_cancelled_after_it_has_fired_is_in_no_export() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |_| {});
    site.run("handler pause calendar/remind");
    for name in ["kept", "cancelled"] {
        site.invoke("calendar/ann plan", name, json!([name, 1]));
    }
    eventually("both have fired", || site.export().all("send").len() == 2);
    site.invoke("calendar/ann call_off", "off", json!("cancelled"));
    let whole = Vec::from_iter(site.export().all("send").iter().map(|it| it["input"].clone()));
    assert_eq!([whole, sends_of_type(&site)], [["kept"]; 2]);
}

#[test]
fn an_export_of_a_type_has_its_delayed_sends() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |_| {});
    site.invoke("calendar/ann plan", "own", json!(["own", WEEK_MS]));
    site.invoke("calendar/ann invite", "other", json!(["bob", WEEK_MS]));
    site.invoke("calendar/ann plan", "cancelled", json!(["cancelled", WEEK_MS]));
    site.invoke("calendar/ann call_off", "off", json!("cancelled"));
    let mut sends = sends_of_type(&site);
    sends.sort_by_key(Value::to_string);
    assert_eq!(sends, ["invitation", "own"]);
    assert_eq!(site.export().all("timer").len(), 2);
}

#[test]
fn an_export_has_just_the_timers_of_its_states_while_atomic_calls_cancel_them() {
    let dir = TempDir::new().unwrap();
    let (site, mut callers) = (Site::start(dir.path(), |_| {}), JoinSet::new());
    for caller in 0..16 {
        let client = site.client.clone();
        let calls = async move {
            for nth in 0u64.. {
                let delay = nth.is_multiple_of(2).then_some(WEEK_MS);
                let input =
                    json!([format!("card{caller}"), format!("{caller}-{}", nth / 2), delay]);
                let target = format!("calendar/shop{caller} arrange");
                _ = client.invoke_raw(invocation(&target, &nth.to_string(), input)).await;
            }
        };
        callers.spawn_on(calls, site.runtime.handle());
    }
    eventually("a timer is set", || !site.export().all("timer").is_empty());
    for _ in 0..10 {
        let export = site.export();
        let states =
            export.all("entity").into_iter().filter_map(|it| it["state"]["timers"].as_object());
        let planned = states.flat_map(|timers| timers.keys().map(String::as_str));
        let listed = export.all("timer").into_iter().map(|it| it["input"].as_str().unwrap());
        assert_eq!(BTreeSet::from_iter(listed), BTreeSet::from_iter(planned));
    }
}

#[test]
fn an_export_of_types_has_a_delayed_send_whose_receiver_is_its_sender() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |_| {});
    site.invoke("calendar/ann invite", "own", json!(["ann", WEEK_MS]));
    assert_eq!(sends_of_type(&site), ["invitation"], "the export lacks the send");
}
