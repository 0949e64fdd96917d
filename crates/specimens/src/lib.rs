//! Handlers that exercise and abuse the runtime. Unless they say otherwise, they belong to the
//! entity type `specimen` and ignore their input.
//!
//! | Module | Its handlers |
//! | --- | --- |
//! | [`sound`] | use every runtime call, and must never diverge |
//! | [`annotated`] | belong to the type `till`, to which a second build adds a carried field |
//! | [`calling`] | make atomic calls |
//! | [`closing`] | belong to the type `estate`, whose deletion makes a send |
//! | [`drifting`] | go around the runtime, and must be reported as nondeterministic |
//! | [`evolving`] | belong to the type `purse`, which has two schemas |
//! | [`filed`] | belong to the type `slip`, which has an index |
//! | [`harmful`] | fail, or take their worker down with them |
//! | [`lossy`] | store what would not read back, and must be refused |
//! | [`personal`] | belong to the type `person`, which can be deleted |
//! | [`priced`] | belong to the shared type `price`, and to the type `tag`, which reads it |
//! | [`reminding`] | belong to the type `calendar`, and cancel its timers |
//! | [`routed`] | belong to the type `pouch`, and pass coins on in every way |
//! | [`sending`] | make many sends |
//! | [`standing`] | belong to the type `mandate`, whose deletion cancels a timer and pays out |
//! | [`trespassing`] | use files, sockets, processes and threads of their own, and must be stopped |
//! | [`timed`] | are of a chosen size, for benchmarks |

pub mod annotated;
pub mod calling;
pub mod closing;
pub mod drifting;
pub mod evolving;
pub mod filed;
pub mod harmful;
pub mod lossy;
mod notice;
pub mod personal;
pub mod priced;
pub mod reminding;
pub mod routed;
pub mod sending;
pub mod sound;
pub mod standing;
pub mod timed;
pub mod trespassing;

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, State};

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    /// How often each thing has happened to this entity.
    pub tally: HashMap<String, u64>,
}

impl State for Specimen {
    const TYPE: &'static str = "specimen";
}

impl Specimen {
    fn count(&mut self, thing: impl Into<String>) {
        *self.tally.entry(thing.into()).or_default() += 1;
    }
}

pub fn add_to(app: App) -> App {
    add_own_types_to(app).public("pad", timed::pad)
}

/// Leaves out the one that belongs to the Rust ledger's accounts.
pub fn add_own_types_to(app: App) -> App {
    let app = standing::add_to(app);
    let app = closing::add_to(app);
    let app = routed::add_to(app);
    let app = filed::add_to(app);
    let app = priced::add_to(app);
    calling::add_to(sending::add_to(lossy::add_to(personal::add_to(reminding::add_to(app)))))
        .public("trespass", trespassing::trespass)
        .public("medley", sound::medley)
        .public("proclaim", sound::proclaim)
        .public("note", sound::note)
        .public("note_later", sound::note_later)
        .public("wire_later", sound::wire_later)
        .internal("wire", sound::wire)
        .public("wire_reported", sound::wire_reported)
        .outcome("wired", sound::wired)
        .public("offer", sound::offer)
        .internal("refuse", sound::refuse)
        .bounce("refused", sound::refused)
        .public("system_clock", drifting::system_clock)
        .public("host_name", drifting::host_name)
        .public("set_order", drifting::set_order)
        .public("calls", timed::calls)
        .public("panic", harmful::panic)
        .public("hang", harmful::hang)
        .public("abort", harmful::abort)
        .public("abort_while_printing", harmful::abort_while_printing)
        .public("abort_and_wedge", harmful::abort_and_wedge)
        .public("eat_memory", harmful::eat_memory)
        .public("keep_memory", harmful::keep_memory)
        .public("keep_memory_and_hang", harmful::keep_memory_and_hang)
}
