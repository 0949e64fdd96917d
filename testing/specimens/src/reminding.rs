//! Handlers of the type `calendar`, which set timers and cancel them by name.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_sdk::{App, Context, Result, State, TimerId};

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

pub fn add_to(app: App) -> App {
    app.public("plan", plan).public("call_off", call_off).internal("remind", remind)
}
