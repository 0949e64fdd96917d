//! An example ledger, written against the public SDK only.

mod account;
mod authorize;
mod checkout;
mod cost;
mod pay;
mod payout;
mod sweep;
mod transfer;

use std::time::Duration;

pub use account::{Account, Amount, Balance, Change, Close, Posting, Refusal};
pub use authorize::{Authorization, Authorize, Currency, Score};
pub use checkout::{MerchantStatus, UNCLAIMED};
pub use pay::{FeeAccount, Purchase};
pub use payout::{BankPayout, PaidOut, Payout, PayoutStatus};
pub use sweep::Sweep;
pub use transfer::{Split, Transfer};
use twinrun_sdk::App;

/// The handlers of accounts, fee accounts and merchants' statuses. They use the services `risk` and `bank`.
pub fn app() -> App {
    app_with_cost(Duration::ZERO, 1)
}

/// The same handlers for a benchmark: each copy of `transfer`, `authorize`, `withdraw` and `payout`
/// spends this much processor time while it holds the payer, in `one_in` so many invocations.
pub fn app_with_cost(time: Duration, one_in: u64) -> App {
    let cost = cost::Cost { time, one_in };
    App::new()
        .public_with_schema("deposit", account::deposit)
        .public_with_schema("withdraw", move |cx, body| account::withdraw(cx, body, cost))
        .public_with_schema("close", account::close)
        .public_with_schema("transfer", move |cx, body| transfer::transfer(cx, body, cost))
        .public_with_schema("split", transfer::split)
        .public_with_schema("pay", pay::pay)
        .public_with_schema("purchase", pay::purchase)
        .public_with_schema("checkout", checkout::checkout)
        .public_with_schema("set_status", checkout::set_status)
        .public_with_schema("authorize", move |cx, body| authorize::authorize(cx, body, cost))
        .public_with_schema("payout", move |cx, body| payout::payout(cx, body, cost))
        .public_with_schema("payout_now", payout::payout_now)
        .public_with_schema("sweep", sweep::sweep)
        .deletion(account::delete)
        .query_with_schema("covers", account::covers)
        .internal("credit", transfer::credit)
        .internal("probe", sweep::probe)
        .posting("surrender", sweep::surrender)
        .posting("collect", pay::collect)
        .posting("take_sale", checkout::take_sale)
        .bounce("refund", transfer::refund)
        .outcome("payout_settled", payout::payout_settled)
        .repair("payout_orphaned", payout::payout_orphaned)
}
