//! Dockets, which an index finds by the last call that has stamped them.

use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Context, Index, Result, State};
use twinrun_proto::BuildId;

pub const KIND: &str = "docket";
pub const INDEX: &str = "by_shelf";
pub const SHELVES: usize = 3;

const AS_AT_FIRST: u64 = 0;
const OTHERWISE: u64 = 1;
const WITHOUT: u64 = 2;

/// `BUILD` says how it defines the index.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Docket<const BUILD: u64 = AS_AT_FIRST> {
    /// The calls that have stamped it, in the order of their commits.
    pub stamps: Vec<usize>,
    shelf: Option<usize>,
    last: usize,
}

impl<const BUILD: u64> State for Docket<BUILD> {
    const TYPE: &'static str = KIND;
    const INDEXES: &'static [Index<'static>] = match BUILD {
        AS_AT_FIRST => &[Index::new(INDEX, &["shelf", "last"])],
        OTHERWISE => &[Index::new(INDEX, &["shelf", "last", "shelf"])],
        _ => &[],
    };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub call: usize,
    pub docket: usize,
    pub way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    Stamp,
    /// A commit that does not take the state.
    Touch,
    Delete,
    /// It stamps this other docket too.
    Call(usize),
    Send(usize),
}

/// Where this call leaves a docket. With no shelf, it has no entry.
pub fn shelf_of(call: usize) -> Option<usize> {
    Some(call % (SHELVES + 1)).filter(|it| *it < SHELVES)
}

fn definition_in(BuildId(build): BuildId) -> u64 {
    if build <= 1 { AS_AT_FIRST } else { build % 3 }
}

pub fn has_index(build: BuildId) -> bool {
    definition_in(build) != WITHOUT
}

pub fn has_first_index(build: BuildId) -> bool {
    definition_in(build) == AS_AT_FIRST
}

pub fn register(app: App, build: BuildId) -> App {
    match definition_in(build) {
        AS_AT_FIRST => register_as::<AS_AT_FIRST>(app),
        OTHERWISE => register_as::<OTHERWISE>(app),
        _ => register_as::<WITHOUT>(app),
    }
}

fn register_as<const B: u64>(app: App) -> App {
    app.public("File", file::<B>)
        .internal("Stamp", stamp::<B>)
        .deletion(async |_: Context<Docket<B>>, ()| Ok(()))
}

async fn stamp<const B: u64>(cx: Context<Docket<B>>, call: usize) -> Result<()> {
    let mut docket = cx.state().await;
    docket.stamps.push(call);
    (docket.shelf, docket.last) = (shelf_of(call), call);
    Ok(())
}

async fn file<const B: u64>(cx: Context<Docket<B>>, Order { call, way, .. }: Order) -> Result<()> {
    match way {
        Way::Touch => return Ok(()),
        Way::Call(other) => cx.call(&other.to_string(), stamp::<B>, call).await?,
        Way::Send(other) => _ = cx.send(&other.to_string(), stamp::<B>, call),
        Way::Stamp | Way::Delete => {}
    }
    stamp(cx, call).await
}
