//! Handlers of the type `estate`, whose deletion sends its balance to the estate `heir`.

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Bounced, Context, Result, State};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Estate {
    balance: u64,
}

impl State for Estate {
    const TYPE: &'static str = "estate";
}

async fn inherit(cx: Context<Estate>, amount: u64) -> Result<()> {
    cx.state().await.balance += amount;
    Ok(())
}

async fn take_back(cx: Context<Estate>, bounced: Bounced<u64>) -> Result<()> {
    inherit(cx, bounced.input).await
}

async fn wind_up(cx: Context<Estate>, (): ()) -> Result<()> {
    let balance = cx.state().await.balance;
    if balance > 0 {
        cx.send("heir", inherit, balance).bounce(take_back);
    }
    Ok(())
}

pub fn add_to(app: App) -> App {
    app.public("inherit", inherit).bounce("take_back", take_back).deletion(wind_up)
}
