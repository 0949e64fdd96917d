//! Handlers of the type `calendar`, which set timers and cancel them by name.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Key, Result, State, TimerId};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Calendar {
    timers: BTreeMap<String, TimerId>,
}

impl State for Calendar {
    const TYPE: &'static str = "calendar";
}

async fn plan(cx: Context<Calendar>, (name, ms): (String, u64)) -> Result<()> {
    let timer = cx.send_after(Duration::from_millis(ms), remind, name.clone());
    cx.emit(&name);
    cx.state().await.timers.insert(name, timer);
    Ok(())
}

async fn call_off(cx: Context<Calendar>, name: String) -> Result<()> {
    if let Some(timer) = cx.state().await.timers.remove(&name) {
        cx.cancel(timer);
    }
    cx.emit(&name);
    Ok(())
}

/// It commits even if its name is gone, so a cancelled timer that ran would show in the history.
async fn remind(cx: Context<Calendar>, name: String) -> Result<()> {
    cx.state().await.timers.remove(&name);
    cx.emit(&name);
    Ok(())
}

/// Has another calendar plan something, or with no delay call it off, in an atomic call.
async fn arrange(
    cx: Context<Calendar>,
    (with, name, ms): (Key, String, Option<u64>),
) -> Result<()> {
    match ms {
        Some(ms) => cx.call(&with, plan, (name, ms)).await?,
        None => cx.call(&with, call_off, name).await?,
    }
    Ok(())
}

/// Reminds another calendar after so many milliseconds.
async fn invite(cx: Context<Calendar>, (guest, ms): (Key, u64)) -> Result<()> {
    cx.send(&guest, remind, "invitation".to_owned()).after(Duration::from_millis(ms));
    Ok(())
}

pub fn add_to(app: App) -> App {
    app.public("plan", plan)
        .public("call_off", call_off)
        .public("arrange", arrange)
        .public("invite", invite)
        .internal("remind", remind)
}
