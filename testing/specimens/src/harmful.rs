//! Handlers that never return.

use std::hint::{black_box, spin_loop};

use serde::de::IgnoredAny;
use twinrun_sdk::{Context, Result};

use crate::Specimen;

pub async fn panic(cx: Context<Specimen>, _: IgnoredAny) -> Result<()> {
    cx.state().await.count("never written");
    panic!("on purpose")
}

pub async fn hang(_: Context<Specimen>, _: IgnoredAny) -> Result<()> {
    loop {
        spin_loop();
    }
}

pub async fn abort(_: Context<Specimen>, _: IgnoredAny) -> Result<()> {
    std::process::abort()
}

/// Stops at 3 GiB, so that a worker whose limit fails does not take its host along.
pub async fn eat_memory(cx: Context<Specimen>, input: IgnoredAny) -> Result<()> {
    let eaten: Vec<Vec<u8>> = (0..3 << 10).map(|_| black_box(vec![1; 1 << 20])).collect();
    black_box(&eaten);
    hang(cx, input).await
}
