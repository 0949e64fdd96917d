//! Postcard stores a variant as its number, and fields in their order with no names. So a change that
//! compiles, or a clean merge, can make stored data mean something else. `released.txt` lists what the
//! releases have stored, and these tests allow only additions that leave their data readable.

mod source;

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

const ADVICE: &str = "\
Stored data must keep its meaning. Add a variant at the end of its enum, give a new kind of row an unused
prefix, and add a field to a row through `Extras`, as docs/internals/formats.md says.
If you only renamed or moved something, or its reader handles the old encoding itself, make the same
change in crates/shard/tests/stored_formats/released.txt.";
const UPDATE: &str = "RECORD_FORMATS=1 cargo test -p twinrun-shard --test stored_formats";

/// Each line is its owner, then `variant`, `field` or `prefix`, its number, and its definition.
fn breaches(released: &[&str], now: &[&str]) -> Vec<String> {
    let owner = |line: &str| line.split(' ').next().map(str::to_owned);
    let owners: BTreeSet<_> = released.iter().map(|line| owner(line)).collect();
    let gone = released.iter().filter(|line| !now.contains(line));
    let grown = now.iter().filter(|line| {
        let is_field = line.split(' ').nth(1) == Some("field") && !line.contains(": Extras<");
        is_field && !released.contains(line) && owners.contains(&owner(line))
    });
    let gone = gone.map(|line| format!("changed or gone: {line}"));
    gone.chain(grown.map(|line| format!("stored data lacks this field: {line}"))).collect()
}

#[test]
fn what_the_releases_stored_keeps_its_meaning() {
    let shard = Path::new(env!("CARGO_MANIFEST_DIR"));
    let now = source::stored_definitions(shard.parent().unwrap());
    let logs = fs::read_dir(shard.join("tests/released-logs")).unwrap();
    let names = logs.map(|file| file.unwrap().file_name().into_string().unwrap());
    let releases: BTreeSet<_> =
        names.filter_map(|name| name.strip_suffix(".tar.gz").map(str::to_owned)).collect();
    let heading = format!("# Covers {}.", Vec::from_iter(releases).join(", "));

    let file = shard.join("tests/stored_formats/released.txt");
    let text = fs::read_to_string(&file).unwrap();
    let released: Vec<_> = text.lines().skip(1).collect();
    let breaches = breaches(&released, &now.iter().map(String::as_str).collect::<Vec<_>>());
    assert!(breaches.is_empty(), "{}\n\n{ADVICE}", breaches.join("\n"));
    if env::var_os("RECORD_FORMATS").is_some() {
        fs::write(file, format!("{heading}\n{}\n", now.join("\n"))).unwrap();
    } else {
        assert!(text.starts_with(&heading), "add the new release's formats with `{UPDATE}`");
    }
}

#[test]
fn only_additions_that_old_data_survives_are_allowed() {
    let released =
        ["E variant 0 A", "E variant 1 B(u8)", "S field 0 a: u8", "rows prefix Q K => S"];
    let with = |line| breaches(&released, &[&released[..], &[line]].concat()).len();
    for line in
        ["E variant 2 C", "T field 0 a: u8", "rows prefix R L => T", "S field 1 extras: Extras<X>"]
    {
        assert_eq!(with(line), 0, "{line}");
    }
    assert_eq!(with("S field 1 b: u8"), 1);
    for (at, line) in [
        (1, "E variant 2 B(u8)"),
        (1, "E variant 1 B(u8, u8)"),
        (2, "S field 0 a: u16"),
        (3, "rows prefix q K => S"),
    ] {
        let mut now = released;
        now[at] = line;
        assert!(!breaches(&released, &now).is_empty(), "{line}");
    }
}
