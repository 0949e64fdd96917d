//! Handlers of the type `slip`, which is found by its merchant, its status and its time.

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Index, Result, State};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Slip {
    merchant: String,
    status: String,
    at: i128,
}

impl State for Slip {
    const TYPE: &'static str = "slip";
    const INDEXES: &'static [Index<'static>] =
        &[Index::new("by_merchant", &["merchant", "status", "at"])];
}

async fn file(cx: Context<Slip>, slip: Slip) -> Result<()> {
    *cx.state().await = slip;
    Ok(())
}

pub fn add_to(app: App) -> App {
    app.public("file", file)
}
