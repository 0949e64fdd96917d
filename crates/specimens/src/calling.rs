//! Handlers that make atomic calls.

use serde::{Deserialize, Serialize};
use twinrun_ledger::Amount;
use twinrun_sdk::{App, Context, Key, Result, TokenId, join_all};

use crate::{Specimen, drifting, harmful, sound};

/// What a call does besides giving its entity a token.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Extra {
    Nothing,
    /// Emits an event, sets a timer and has the bank pay.
    Everything,
    Decline,
    Drift,
    Abort,
}

pub fn add_to(app: App) -> App {
    app.public("give", give)
        .internal("receive", receive)
        .public("sign", sign)
        .internal("sign_alone", sign_alone)
        .query("signer", sign_alone)
}

/// Gives the caller's token as it and any callee see it.
async fn sign(cx: Context<Specimen>, callee: Option<Key>) -> Result<Vec<Option<TokenId>>> {
    let mut seen = vec![cx.caller()];
    if let Some(callee) = callee {
        cx.sleep(std::time::Duration::from_millis(1)).await;
        seen.extend(cx.call(&callee, sign_alone, ()).await?);
    }
    Ok(seen)
}

async fn sign_alone(cx: Context<Specimen>, (): ()) -> Result<[Option<TokenId>; 1]> {
    Ok([cx.caller()])
}

/// Gives each of these entities a token, so all entities' `given` and `received` add up to the same.
async fn give(cx: Context<Specimen>, to: Vec<(Key, Extra)>) -> Result<()> {
    for received in join_all(to.iter().map(|(key, extra)| cx.call(key, receive, *extra))).await {
        received?;
        cx.state().await.count("given");
    }
    Ok(())
}

async fn receive(cx: Context<Specimen>, extra: Extra) -> Result<()> {
    cx.state().await.count("received");
    match extra {
        Extra::Nothing => Ok(()),
        Extra::Everything => {
            cx.emit("received");
            sound::note_later(cx.clone(), 1).await?;
            sound::wire(cx, Amount::try_from(1).expect("it is positive")).await
        }
        Extra::Decline => sound::refuse(cx, ()).await,
        Extra::Drift => drifting::system_clock(cx, Default::default()).await.map(drop),
        Extra::Abort => harmful::abort(cx, Default::default()).await.map(drop),
    }
}
