//! Handlers that pass on something which the runtime did not record.

use std::collections::HashSet;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use twinrun_sdk::{Context, Result};

use crate::Specimen;
use crate::sound::note;

pub async fn system_clock(cx: Context<Specimen>, _: Value) -> Result<()> {
    cx.send(cx.key(), note, UNIX_EPOCH.elapsed()?.as_nanos().to_string());
    Ok(())
}

/// Adds the process's ID, since the machines of a local cluster share one host name.
pub async fn host_name(cx: Context<Specimen>, _: Value) -> Result<()> {
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    cx.send(cx.key(), note, format!("{host}/{}", std::process::id()));
    Ok(())
}

pub async fn set_order(cx: Context<Specimen>, _: Value) -> Result<()> {
    let letters: HashSet<char> = ('a'..='z').collect();
    cx.send(cx.key(), note, letters.into_iter().collect());
    Ok(())
}
