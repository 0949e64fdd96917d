//! One entity type in two schemas. Schema 1 stores a purse's coins, and schema 2 hundredths of them
//! in the same field, so a build that read the other's state as its own would be out a hundredfold.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Key, Outcome, Result, State};

use crate::annotated::{add_with_notes, add_without_notes};
use crate::notice::Notice;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Purse<const SCHEMA: u32> {
    pub stored: u64,
}

impl<const SCHEMA: u32> Purse<SCHEMA> {
    pub const COIN: u64 = 100u64.pow(SCHEMA - 1);
}

impl<const SCHEMA: u32> State for Purse<SCHEMA> {
    const TYPE: &'static str = "purse";
    const SCHEMA: u32 = SCHEMA;

    fn migrate(_: u32, stored: serde_json::Value) -> Result<Self> {
        let old: Purse<1> = serde_json::from_value(stored)?;
        Ok(Self { stored: old.stored * Self::COIN })
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counted {
    pub coins: u64,
    /// Of the build that ran the handler.
    pub schema: u32,
}

pub fn add_to<const SCHEMA: u32>(app: App) -> App {
    let app = if SCHEMA == 1 { add_without_notes(app) } else { add_with_notes(app) };
    crate::lossy::add_vault(app, SCHEMA)
        .public("add", add::<SCHEMA>)
        .public("add_after", add_after::<SCHEMA>)
        .public("add_after_notice", add_after_notice::<SCHEMA>)
        .outcome("noticed", noticed::<SCHEMA>)
        .repair("notice_orphaned", notice_orphaned::<SCHEMA>)
        .public("give", give::<SCHEMA>)
        .query("count", count::<SCHEMA>)
}

/// Adds one coin.
async fn add<const SCHEMA: u32>(cx: Context<Purse<SCHEMA>>, _: ()) -> Result<Counted> {
    let mut purse = cx.state().await;
    purse.stored += Purse::<SCHEMA>::COIN;
    Ok(Counted { coins: purse.stored / Purse::<SCHEMA>::COIN, schema: SCHEMA })
}

/// The same, after a prelude of so many milliseconds.
async fn add_after<const SCHEMA: u32>(cx: Context<Purse<SCHEMA>>, ms: u64) -> Result<Counted> {
    cx.sleep(Duration::from_millis(ms)).await;
    add(cx, ()).await
}

/// Adds one coin after an inline effect.
async fn add_after_notice<const SCHEMA: u32>(cx: Context<Purse<SCHEMA>>, _: ()) -> Result<Counted> {
    cx.effect_now(Notice {}, noticed::<SCHEMA>, notice_orphaned::<SCHEMA>).await;
    add(cx, ()).await
}

async fn noticed<const SCHEMA: u32>(_: Context<Purse<SCHEMA>>, _: Outcome<Notice>) -> Result<()> {
    Ok(())
}

async fn notice_orphaned<const SCHEMA: u32>(
    cx: Context<Purse<SCHEMA>>,
    _: Outcome<Notice>,
) -> Result<()> {
    add(cx, ()).await.map(drop)
}

async fn count<const SCHEMA: u32>(cx: Context<Purse<SCHEMA>>, _: ()) -> Result<Counted> {
    Ok(Counted { coins: cx.state().await.stored / Purse::<SCHEMA>::COIN, schema: SCHEMA })
}

/// Sends a new coin to a purse, after so many milliseconds.
async fn give<const SCHEMA: u32>(cx: Context<Purse<SCHEMA>>, (to, ms): (Key, u64)) -> Result<()> {
    cx.send(&to, add::<SCHEMA>, ()).after(Duration::from_millis(ms));
    Ok(())
}
