//! Lookups in indexes, over HTTP and on the command line.

use serde_json::{Value, json};

use crate::cli;
use crate::rig::Rig;

const INDEX: &str = "/v1/indexes/slip/by_merchant";

fn path(parameters: &[(&str, &str)]) -> String {
    let pair = |(name, value): &(_, &str)| format!("{name}={}", value.replace('"', "%22"));
    format!("{INDEX}?{}", Vec::from_iter(parameters.iter().map(pair)).join("&"))
}

fn times(page: &Value) -> Vec<i64> {
    page["entries"].as_array().unwrap().iter().map(|it| it["values"][2].as_i64().unwrap()).collect()
}

fn file(rig: &Rig, merchant: &str, status: &str, at: i64) {
    let slip = json!({"merchant": merchant, "status": status, "at": at});
    rig.invoke(&format!("slip/{merchant}.{at}/file"), status, slip).ok();
}

#[test]
fn pages_of_a_lookup_outlast_a_split_and_a_failover() {
    let mut rig = Rig::faulty(3, 6);
    let fields = json!(["merchant", "status", "at"]);
    let empty = json!({"entries": [], "next": null, "complete": true, "fields": fields});
    assert_eq!(rig.get(INDEX).ok(), empty);
    let listed = json!({"type": "slip", "name": "by_merchant", "fields": fields});
    assert!(rig.get("/v1/indexes").ok()["indexes"].as_array().unwrap().contains(&listed));
    for at in -5..40 {
        ["m", "m2"].iter().for_each(|merchant| file(&rig, merchant, "open", at));
        file(&rig, "m", "paid", at);
        let newest =
            rig.get(&path(&[("prefix", r#"["m"]"#), ("order", "desc"), ("limit", "1")])).ok();
        assert_eq!((times(&newest), &newest["complete"]), (vec![at], &json!(true)));
    }
    assert_eq!(times(&rig.get(&path(&[("prefix", r#"["m","open"]"#)])).ok()), [0; 0]);

    let asked =
        [("prefix", r#"["m","paid"]"#), ("from", "-2"), ("before", "30"), ("order", "desc")];
    let page = |rig: &Rig, cursor: &Value| {
        let cursor = [("limit", "12"), ("cursor", cursor.as_str().unwrap_or_default())];
        rig.get(&path(&[&asked[..], &cursor].concat())).ok()
    };
    let first = page(&rig, &Value::Null);
    assert_eq!(first["entries"][0], json!({"entity": "slip/m.29", "values": ["m", "paid", 29]}));
    cli::run(&rig, 0, "shard split 0 --at 32768");
    let second = page(&rig, &first["next"]);
    rig.cluster.kill(&rig.keepers.remove(0)).unwrap();
    let last = page(&rig, &second["next"]);
    assert_eq!([&first, &second, &last].map(times).concat(), Vec::from_iter((-2..30).rev()));
    assert_eq!(last["next"], Value::Null);
    let elsewhere = path(&[("cursor", first["next"].as_str().unwrap())]);
    rig.get(&elsewhere).problem(400, "bad_request", "another lookup");

    let lines =
        cli::run(&rig, 0, "lookup slip by_merchant m2 open --from -1 --before 9 --desc --limit 2");
    assert_eq!(lines, "slip/m2.8\t\"m2\"\t\"open\"\t8\nslip/m2.7\t\"m2\"\t\"open\"\t7\n");
    assert_eq!(cli::run(&rig, 0, "lookup slip by_merchant --json").lines().count(), 90);
}

#[test]
fn a_lookup_needs_the_right_to_read_everything_and_names_its_mistakes() {
    let rig = Rig::faulty(3, 6);
    file(&rig, "m", "open", 1);
    let status = |token: String| rig.request("GET", INDEX).token(Some(&token)).send("").status;
    let limited = rig.named_token("limited", "invoke", Some(&["slip/file"]));
    assert_eq!(
        [rig.new_token("read"), rig.new_token("metrics"), limited].map(status),
        [200, 403, 403]
    );

    let long = format!("{:?}", "x".repeat(600));
    for (name, value, why) in [
        ("prefix", "m", "must be JSON"),
        ("prefix", "[null]", "a text, a number or a boolean"),
        ("prefix", "[1,2,3,4]", "values for 4 fields"),
        ("from", "[1]", "a text, a number or a boolean"),
        ("before", &long, "limit of 512 bytes"),
        ("limit", "1001", "1 to 1000"),
        ("order", "up", "asc or desc"),
        ("cursor", "x", "cursor"),
    ] {
        rig.get(&path(&[(name, value)])).problem(400, "bad_request", why);
    }
    rig.get("/v1/indexes/slip/by_shop").problem(404, "not_found", "slip has no index");
    rig.get("/v1/indexes/slap/by_merchant").problem(404, "unknown_type", "slap");
}
