//! Handlers of the type `person`, which put a text in every place from which a deletion must take it.

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Error, Index, Result, State};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Person {
    address: String,
}

impl State for Person {
    const TYPE: &'static str = "person";
    const INDEXES: &'static [Index<'static>] = &[Index::new("by_address", &["address"])];
}

async fn register(cx: Context<Person>, address: String) -> Result<String> {
    // An index's entry has a limit, and an event may be far longer.
    cx.state().await.address = address.chars().take(200).collect();
    cx.emit(&address);
    Ok(address)
}

async fn refuse(_: Context<Person>, address: String) -> Result<()> {
    Err(Error::decline(address))
}

pub fn add_to(app: App) -> App {
    app.public("register", register)
        .public("refuse", refuse)
        .deletion(async |_: Context<Person>, ()| Ok(()))
}
