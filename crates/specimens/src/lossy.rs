//! The entity type `locker`, whose serde attributes lose data.
//!
//! [`evolving`](crate::evolving)'s builds add the type `vault`, whose field is renamed in schema 2.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Result, State};

use crate::annotated::show;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Locker {
    #[serde(flatten)]
    holds: BTreeMap<u32, u64>,
}

impl State for Locker {
    const TYPE: &'static str = "locker";
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Fee {
    #[serde(skip_deserializing)]
    fee: u64,
}

pub fn add_to(app: App) -> App {
    app.public("hold", hold).public("charge", charge).internal("charged", charged)
}

/// Holds 1 under each of these IDs. Only an empty map reads back.
async fn hold(cx: Context<Locker>, ids: Vec<u32>) -> Result<()> {
    cx.state().await.holds.extend(ids.into_iter().map(|id| (id, 1)));
    Ok(())
}

async fn charge(cx: Context<Locker>, fee: u64) -> Result<()> {
    cx.send(cx.key(), charged, Fee { fee });
    Ok(())
}

async fn charged(_: Context<Locker>, _: Fee) -> Result<()> {
    Ok(())
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Vault {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    balance: Option<u64>,
    reserve: u128,
}

impl State for Vault {
    const TYPE: &'static str = "vault";
}

/// Has no migration, although `balance` has become `funds`.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct RenamedVault {
    #[serde(default)]
    funds: u64,
    reserve: u128,
}

impl State for RenamedVault {
    const TYPE: &'static str = "vault";
    const SCHEMA: u32 = 2;
}

/// The first build's `vault` has `fill`. Both builds' have `show`, which gives the state as text.
pub fn add_vault(app: App, schema: u32) -> App {
    async fn fill(cx: Context<Vault>, (balance, reserve): (Option<u64>, u128)) -> Result<()> {
        *cx.state().await = Vault { balance, reserve };
        Ok(())
    }
    match schema {
        1 => app.public("fill", fill).public("show", show::<Vault>),
        _ => app.public("show", show::<RenamedVault>),
    }
}
