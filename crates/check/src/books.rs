//! Promises 1, 3 and 7: each account closes on what the replies imply.
//!
//! Every debit that sends a credit is counted on both sides, so this also conserves money: a send
//! that was dropped or delivered twice, or a write by a rejected handler, leaves an account off.

use crate::account::Account;
use crate::{Check, Report};

pub fn check(account: &Account<'_>, report: &mut Report) {
    let changes = || account.sightings.iter().filter_map(|sighting| sighting.change);
    let Some(closing) = account.closing else {
        if changes().next().is_some() || !account.unseen.is_empty() {
            report.fail(Check::Finished, account.name, format_args!("it has no closing state"));
        }
        return;
    };
    let parked: i64 = account.parked.iter().sum();
    let seen = account.opening.balance + changes().sum::<i64>() - parked;
    let balances = account.unseen.iter().fold(seen..=seen, |sum, unseen| {
        sum.start() + unseen.change.start()..=sum.end() + unseen.change.end()
    });
    let seen = account.opening.version.cast_signed() + changes().count() as i64
        - account.parked.len() as i64;
    let versions = account.unseen.iter().fold(seen..=seen, |sum, unseen| {
        sum.start() + unseen.commits.start()..=sum.end() + unseen.commits.end()
    });
    if !balances.contains(&closing.balance) || !versions.contains(&closing.version.cast_signed()) {
        let detail = format_args!(
            "it closed at {closing:?}; the replies imply version {versions:?}, balance {balances:?}"
        );
        report.fail(Check::Books, account.name, detail);
    }
}
