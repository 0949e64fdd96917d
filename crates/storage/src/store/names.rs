//! Gives a store of an earlier release its [table of names](Table::Names), before a lane has it.

use std::mem;
use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::listing::name_row;

use super::changes::Changes;
use super::layers::{Layer, Layers};
use super::merge::merge;
use super::output::{Destination, Failure};
use super::run_writer::RunPlan;

/// So many bytes of names are sorted at a time, for each of the shards that are loaded together.
const SORTED_BYTES: usize = if cfg!(test) { 2048 } else { 16 << 20 };

/// The runs that it writes are in no checkpoint yet, so after a crash it begins again.
pub fn derive_if_absent(layers: &Layers, to: Destination) {
    if !layers.of(Table::Names).is_empty() {
        return;
    }
    let plan = RunPlan {
        to,
        table: Table::Names,
        expected_bytes: 0,
        keeps_deletions: false,
        leaves_out: &|_, _| false,
    };
    let save = |names: Changes| {
        if names.rows() > 0 {
            let names = Arc::new(names);
            layers.push_frozen(Table::Names, names.clone());
            let sources = [Layer::Frozen(names)];
            layers.replace(Table::Names, &sources, plan.write(&sources, layers.hasher)?);
        }
        Ok(())
    };
    let (states, mut names) = (Layer::sources(&layers.of(Table::State)), Changes::ordered());
    let derived = merge(&states, layers.hasher, |key, state| {
        name_row(state).inspect(|row| names.push(key, Some(row)));
        if names.bytes() < SORTED_BYTES {
            return Ok(());
        }
        save(mem::replace(&mut names, Changes::ordered()))
    });
    match derived.and_then(|()| save(names)) {
        Ok(()) => {}
        Err(Failure::Damaged(damage)) => layers.report(damage),
        Err(Failure::GaveUp) => layers.report(Damaged("the storage is closed".into())),
    }
}
