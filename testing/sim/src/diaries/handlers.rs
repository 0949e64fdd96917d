//! The diaries as a worker runs them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_handler::{App, Context, Result, State, TimerId};

pub const DIARIES: [&str; 2] = ["x", "y"];
/// The diary that is told of a timer which rang although it was cancelled. It must stay unwritten.
pub const WITNESS: &str = "witness";

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Diary {
    /// How many handlers have committed.
    pub entries: u64,
    /// The timers that are neither cancelled nor have rung, by the calls that set them.
    pub reminders: BTreeMap<usize, TimerId>,
}

impl State for Diary {
    const TYPE: &'static str = "diary";
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    pub id: usize,
    pub delay: Duration,
}

/// An injected fault changes 48 bits of a field's number. It could change only one byte of a bare
/// digit, and two corrupt workers would then often agree.
#[derive(Serialize, Deserialize)]
pub struct Count {
    pub entries: u64,
}

pub fn register(app: App) -> App {
    app.public("Remind", remind)
        .public("Forget", forget)
        .query("Count", async |cx: Context<Diary>, _: Note| {
            Ok(Count { entries: cx.state().await.entries })
        })
        .internal("reminded", reminded)
        .internal("write", write)
}

async fn write(cx: Context<Diary>, note: Note) -> Result<Count> {
    let mut diary = cx.state().await;
    diary.entries += 1;
    cx.emit(&note.id);
    Ok(Count { entries: diary.entries })
}

async fn remind(cx: Context<Diary>, note: Note) -> Result<Count> {
    let timer = cx.send_after(note.delay, reminded, note);
    cx.state().await.reminders.insert(note.id, timer);
    write(cx, note).await
}

async fn reminded(cx: Context<Diary>, note: Note) -> Result<Count> {
    if cx.state().await.reminders.remove(&note.id).is_none() {
        cx.send(WITNESS, write, note);
    }
    write(cx, note).await
}

async fn forget(cx: Context<Diary>, note: Note) -> Result<Count> {
    let reminders = std::mem::take(&mut cx.state().await.reminders);
    reminders.into_values().for_each(|timer| cx.cancel(timer));
    write(cx, note).await
}
