//! An example ledger, written against the public SDK only.

mod account;
mod authorize;
mod payout;
mod transfer;

pub use account::{Account, Amount, Balance, Change, Refusal};
pub use authorize::{Authorization, Authorize, Currency, Score};
pub use payout::{BankPayout, PaidOut, Payout, PayoutStatus};
pub use transfer::{Split, Transfer};
use twinrun_sdk::App;

/// The handlers of the entity type `account`. They use the services `risk` and `bank`.
pub fn app() -> App {
    App::new()
        .public("deposit", account::deposit)
        .public("withdraw", account::withdraw)
        .public("transfer", transfer::transfer)
        .public("split", transfer::split)
        .public("authorize", authorize::authorize)
        .public("payout", payout::payout)
        .public("payout_now", payout::payout_now)
        .internal("credit", transfer::credit)
        .bounce("refund", transfer::refund)
        .outcome("payout_settled", payout::payout_settled)
        .repair("payout_orphaned", payout::payout_orphaned)
}
