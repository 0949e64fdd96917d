//! Handlers that end things: they cancel timers, and delete their entity.

use std::time::Duration;

use twinrun_sdk::{App, Context, Result, TimerId};

use crate::{Specimen, sound};

pub fn add_to(app: App) -> App {
    app.public("scribble", scribble)
        .public("set_timer", set_timer)
        .public("cancel_timer", cancel_timer)
        .public("delete", delete)
        .public("set_timers_of", set_timers_of)
        .public("close", close)
}

/// Emits and returns about so many random digits, which hardly compress.
async fn scribble(cx: Context<Specimen>, digits: usize) -> Result<String> {
    let text: String =
        (0..digits.div_ceil(16)).map(|_| format!("{:016x}", cx.random::<u64>())).collect();
    cx.state().await.count("scribbled");
    cx.emit(&text);
    Ok(text)
}

/// Notes `rang` after so many milliseconds.
async fn set_timer(cx: Context<Specimen>, ms: u64) -> Result<TimerId> {
    Ok(cx.send_after(Duration::from_millis(ms), sound::note, "rang".to_owned()))
}

async fn cancel_timer(cx: Context<Specimen>, timer: TimerId) -> Result<()> {
    cx.cancel(timer);
    Ok(())
}

async fn delete(cx: Context<Specimen>, _: ()) -> Result<()> {
    cx.delete();
    Ok(())
}

/// Sets three timers of another specimen, and cancels the first, all in one commit.
async fn set_timers_of(cx: Context<Specimen>, (key, ms): (String, u64)) -> Result<Vec<TimerId>> {
    let mut timers = Vec::new();
    for _ in 0..3 {
        timers.push(cx.call(&key, set_timer, ms).await?);
    }
    cx.call(&key, cancel_timer, timers.remove(0)).await?;
    Ok(timers)
}

/// Deletes another specimen and itself in one commit.
async fn close(cx: Context<Specimen>, key: String) -> Result<()> {
    cx.call(&key, scribble, 16).await?;
    cx.call(&key, delete, ()).await?;
    cx.delete();
    Ok(())
}
