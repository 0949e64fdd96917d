//! Splits that release 0.2 left before their handover. `write-split-fixture` made the folders.

use serde_json::json;

use crate::answers::lines;
use crate::fixture::{Fixture, essence, view};
use crate::site::{Site, eventually};

fn the_split_ends_and_both_halves_can_fork(folder: &str) {
    let fixture = Fixture::unpack_file("0.2", "early-splits-0.2");
    let site = Site::start(&fixture.path(folder), |it| (it.shards, it.copies) = (None, None));
    let expected = essence(&fixture.lines(&format!("{folder}.jsonl")));
    let assert_whole = || {
        site.invoke("account/ann deposit", "funds", json!({"amount": 5}));
        assert_eq!(essence(&lines(&site.run("export"))), expected);
    };
    eventually("the split ends", || view(&site).slots.count() == 2);
    assert_whole();
    site.run("shard split 0");
    site.run("shard split 1");
    assert_whole();
}

#[test]
fn a_child_that_was_never_founded() {
    the_split_ends_and_both_halves_can_fork("unfounded");
}

#[test]
fn a_child_that_has_some_of_its_rows() {
    the_split_ends_and_both_halves_can_fork("copying");
}
