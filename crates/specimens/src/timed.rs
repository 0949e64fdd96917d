//! Handlers that give a benchmark something of a chosen size to time.

use twinrun_ledger::Account;
use twinrun_sdk::{Context, Result, limits};

use crate::Specimen;

/// The JSON around the notes, with the longest balance.
const FRAME_BYTES: usize = r#"{"balance":9223372036854775807,"notes":""}"#.len();

/// Makes a ledger account's state as large as its input, in bytes, whatever the balance becomes.
pub async fn pad(cx: Context<Account>, bytes: usize) -> Result<()> {
    cx.state().await.notes = "x".repeat(bytes.min(limits::STATE_BYTES).saturating_sub(FRAME_BYTES));
    Ok(())
}

/// Makes as many runtime calls as its input says: clock reads and random draws, and then its state.
pub async fn calls(cx: Context<Specimen>, count: u32) -> Result<u64> {
    let call = |number: u32| if number.is_multiple_of(2) { cx.now().0 } else { cx.random() };
    let mixed = (1..count).map(call).fold(0, |mixed, value| mixed ^ value);
    cx.state().await.count("calls");
    Ok(mixed)
}
