//! Checks what clients and the bank saw against Twinrun's promises.
//!
//! The checks know the example ledger's rules and nothing of the cluster's insides, so the same
//! [`History`] can come from the simulator or from real processes.
//!
//! | Check | Promises | Holds that |
//! | --- | --- | --- |
//! | [`Check::Copies`] | 1, 5 | every commit names enough copies, on distinct machines |
//! | [`Check::Retries`] | 3 | a rejection follows 3 retries, each on other machines |
//! | [`Check::Repeats`] | 1, 2 | an ID has one outcome, and keeps it |
//! | [`Check::Order`] | 1, 4 | versions are unique and follow real time |
//! | [`Check::Balances`] | 3, 4, 6 | every balance and decline fits that order |
//! | [`Check::Books`] | 1, 3, 7 | final balances are what the replies imply, so money is conserved |
//! | [`Check::Payouts`] | 2, 6, 7 | no payout is sent twice, altered, invented or dropped |
//! | [`Check::Feed`] | | the change feed rebuilds every balance that a client saw |
//! | [`Check::Atomicity`] | | an atomic payment has all its legs or none |
//! | [`Check::Totals`] | | a read of all the accounts of a circle adds up to their funds |
//! | [`Check::Serializability`] | 4 | all commits and reads have one order, which follows real time |
//! | [`Check::Finished`] | | the history is complete enough to judge |
//!
//! Time and memory are near-linear, because each reply's version says where it belongs in the order.

mod account;
mod atomicity;
mod balances;
mod books;
mod copies;
mod feed;
mod history;
mod order;
mod payouts;
mod repeats;
mod report;
mod retries;
mod serializability;

pub use history::*;
pub use report::{Check, Report, Violation};

/// Runs every check.
pub fn check(history: &History) -> Report {
    let mut report = Report::default();
    for call in &history.calls {
        copies::check(history, call, &mut report);
        retries::check(history, call, &mut report);
    }
    let invocations = repeats::collapse(history, &mut report);
    let mut accounts = account::gather(history, &invocations);
    payouts::check(history, &invocations, &mut accounts, &mut report);
    for account in accounts.iter_mut() {
        // A balance means nothing without a sound order and a full list of what moved it.
        if order::check(account, &mut report) && !account.in_doubt {
            balances::check(account, &mut report);
            books::check(account, &mut report);
        }
    }
    atomicity::check_totals(history, &mut report);
    if let Some(feed) = &history.feed {
        atomicity::check_legs(&invocations, feed, &mut report);
        if let Some(rebuilt) = feed::check(history, feed, &mut report) {
            serializability::check(history, &invocations, feed, &rebuilt, &mut report);
        }
    }
    report
}
