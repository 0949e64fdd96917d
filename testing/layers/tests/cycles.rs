use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use twinrun_layers::cycles;

const LAYERED_CRATES: &[&str] =
    &["client", "handler", "http", "keeper", "net", "replication", "shard"];

#[test]
fn the_layered_crates_have_no_import_cycle() {
    let mut found = String::new();
    for name in LAYERED_CRATES {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../crates/{name}/src"));
        for cycle in cycles(&|file| fs::read_to_string(source.join(file)).ok()) {
            found += &format!("In {name}, {cycle}");
        }
    }
    assert!(found.is_empty(), "{found}Move what they share into the lower one, or below both.");
}

/// Of a crate in which `a` uses `b`, and `a::upper` uses `a::lower`, with one file replaced.
fn cycles_with(file: &str, text: &str) -> Vec<Vec<String>> {
    let files = BTreeMap::from([
        ("lib.rs", "mod a; mod b; mod c; pub use a::{A, A as Renamed}; pub use c::*;"),
        ("a/mod.rs", "mod lower; mod upper; pub use self::upper::Upper; pub struct A;"),
        ("a/lower.rs", "pub struct Lower; pub use std::io;"),
        ("a/upper.rs", "use super::lower::Lower; use crate::b::B; pub struct Upper;"),
        ("b.rs", "pub struct B;"),
        ("c.rs", "pub use crate::a::Upper; pub use std::fmt;"),
        (file, text),
    ]);
    let found = cycles(&|file| files.get(file).map(|text| text.to_string()));
    found.into_iter().map(|cycle| Vec::from_iter(cycle.modules)).collect()
}

#[test]
fn a_cycle_is_found_however_it_is_spelled() {
    for text in [
        "use crate::a::A;",
        "use crate::a::*;",
        "use crate::a::lower::io;",
        "use crate::Renamed;",
        "use crate::Upper;",
        "use super::{a::{self as other}};",
        "struct B(Vec<crate::A>);",
        "fn b() { use crate::a::upper::Upper; }",
        "fn b() { assert!(matches!(1, crate::a::ONE)); }",
        "mod inner { use super::super::a::A; }",
    ] {
        assert_eq!(cycles_with("b.rs", text), [["a", "b"]], "{text}");
    }
}

#[test]
fn a_cycle_is_found_within_a_module() {
    assert_eq!(cycles_with("a/lower.rs", "use super::Upper;"), [["a::lower", "a::upper"]]);
}

#[test]
fn parents_tests_and_other_crates_make_no_cycle() {
    for (file, text) in [
        ("a/lower.rs", "use super::A;"),
        ("b.rs", "#[cfg(test)] mod tests { use crate::A; }"),
        ("b.rs", "use other::a::A;"),
        ("b.rs", "use crate::fmt;"),
    ] {
        assert!(cycles_with(file, text).is_empty(), "{text}");
    }
}
