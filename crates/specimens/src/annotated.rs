//! One entity type in two builds of one schema. The second adds a note, which the first carries along,
//! and an index.

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Index, Key, Outcome, Result, State};

use crate::notice::Notice;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Till {
    pub balance: i64,
}

impl State for Till {
    const TYPE: &'static str = "till";
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NotedTill {
    pub balance: i64,
    #[serde(default)]
    pub note: Option<Note>,
}

impl State for NotedTill {
    const TYPE: &'static str = "till";
    const CARRIED: &'static [&'static str] = &["note"];
    const INDEXES: &'static [Index<'static>] = &[Index::new("by_balance", &["balance"])];
}

/// A reference and a text.
pub type Note = (u128, String);

trait HasBalance: State {
    fn balance(&mut self) -> &mut i64;
}

impl HasBalance for Till {
    fn balance(&mut self) -> &mut i64 {
        &mut self.balance
    }
}

impl HasBalance for NotedTill {
    fn balance(&mut self) -> &mut i64 {
        &mut self.balance
    }
}

pub fn add_without_notes(app: App) -> App {
    add_handlers::<Till>(app)
}

pub fn add_with_notes(app: App) -> App {
    add_handlers::<NotedTill>(app)
        .public("annotate", annotate)
        .public("announce", announce)
        .outcome("announced", announced)
}

fn add_handlers<S: HasBalance>(app: App) -> App {
    app.public("pay", pay::<S>)
        .internal("credit", credit::<S>)
        .posting("fee", fee::<S>)
        .query("show", show::<S>)
}

async fn annotate(cx: Context<NotedTill>, note: Note) -> Result<()> {
    cx.state().await.note = Some(note);
    Ok(())
}

/// Issues an effect whose outcome the first build has no handler for.
async fn announce(cx: Context<NotedTill>, (): ()) -> Result<()> {
    cx.effect(Notice {}, announced);
    Ok(())
}

async fn announced(_: Context<NotedTill>, _: Outcome<Notice>) -> Result<()> {
    Ok(())
}

/// Pays 100 by an atomic call, 10 by a send and 1 by a posting.
async fn pay<S: HasBalance>(cx: Context<S>, [called, sent, posted]: [Key; 3]) -> Result<()> {
    *cx.state().await.balance() -= 111;
    cx.call(&called, credit::<S>, 100).await?;
    cx.send(&sent, credit::<S>, 10);
    cx.post(&posted, fee::<S>, 1);
    Ok(())
}

async fn credit<S: HasBalance>(cx: Context<S>, amount: i64) -> Result<()> {
    fee(cx, amount).await;
    Ok(())
}

async fn fee<S: HasBalance>(cx: Context<S>, amount: i64) {
    *cx.state().await.balance() += amount;
}

/// The state as this build sees it.
pub(crate) async fn show<S: State>(cx: Context<S>, _: ()) -> Result<String> {
    Ok(serde_json::to_string(&*cx.state().await)?)
}
