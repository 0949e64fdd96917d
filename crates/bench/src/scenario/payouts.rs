//! Every way to retry an inline payout, all at once. The audit says whether any was paid twice.
//!
//! The bank is made slow, so that thousands are open together. Each caller sends its payout a second
//! time. Workers corrupt their writes after the effect, so that keepers retry too. Then a keeper dies.

use std::cell::Cell;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::proto::view::Role;
use twinrun_client::{Error, Outcome, Patience};
use twinrun_mocks::bank;

use super::script::ONSET;
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::load::insist;
use crate::reply::Reply;
use crate::workload::{Kind, Operation, Schedule};

const PAYOUTS: u32 = 10_000;
const REQUIRED_RETRIES: u32 = 5000;
const BANK_DELAY: Duration = Duration::from_secs(3);
const RESEND_AT: f64 = ONSET + 1.5;
/// The bank has answered the first payouts, so keepers are retrying those while the rest wait.
const FAILOVER_AT: f64 = ONSET + 3.3;
/// Of one copy's writes after an effect. With 3 copies, 39% of attempts then diverge.
const CORRUPT_SHARE: f64 = 0.15;

pub async fn storm(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let accounts = &bench.books.accounts;
    ensure!(accounts.count() >= PAYOUTS, "this scenario needs {PAYOUTS} accounts at least");
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(25))).await?;
    let client = bench.client.with_patience(Patience::insisting(Duration::from_secs(90)));
    let retrying = Cell::new(0);
    let pay = async |number: u32| {
        let account = number * (accounts.count() / PAYOUTS);
        let payout = Operation::new(Kind::PayoutNow, account, None, i64::from(number) + 1);
        let send = || insist(|| client.invoke_raw(payout.invocation(accounts)));
        let resend = async {
            script.at(RESEND_AT).await;
            retrying.set(retrying.get() + 1);
            let answer = send().await;
            retrying.set(retrying.get() - 1);
            answer
        };
        script.at(ONSET + f64::from(number) / f64::from(PAYOUTS)).await;
        let (first, second) = tokio::join!(send(), resend);
        let agree = matches!((&first, &second), (Ok(a), Ok(b)) if a.conclusion == b.conclusion);
        bench.books.record(&payout, &reply(first));
        agree
    };
    let faults = async {
        script.at(ONSET - 0.5).await;
        let order = FaultOrder::new("workers", FaultKind::FlipLate);
        script.inject(FaultOrder { rate: CORRUPT_SHARE, ..order }).await?;
        bench.banks.set_delay(BANK_DELAY).await?;
        script.at(ONSET).await;
        script.note(format!("{PAYOUTS} inline payouts start"));
        script.at(FAILOVER_AT).await;
        let in_flight = retrying.get();
        script.kill(&script.victim(Role::Keeper))?;
        script.at(ONSET + 2.0 * BANK_DELAY.as_secs_f64()).await;
        let at_bank = bench.banks.peak_in_flight().await?;
        bench.banks.set_delay(bank::DELAY).await?;
        anyhow::Ok((in_flight, at_bank))
    };
    let both = async {
        let (answers, counts) = tokio::join!(join_all((0..PAYOUTS).map(pay)), faults);
        script.note("the last has ended".into());
        script.admin.clear_faults().await?;
        Ok((answers.into_iter().filter(|agree| *agree).count() as u32, counts?))
    };
    let (measured, (agreed, (in_flight, at_bank))) = script.play(both).await?;
    let retries = script.counters().await?["retries"];
    let requirements = vec![
        Requirement::new(
            format!("{REQUIRED_RETRIES} callers' retries in flight at the failover"),
            in_flight,
            in_flight >= REQUIRED_RETRIES,
        ),
        Requirement::new(
            "each retry gets the first's outcome",
            format!("{agreed} of {PAYOUTS}"),
            agreed == PAYOUTS,
        ),
        Requirement::new("keepers retried after the effect", retries, retries > 0),
        Requirement::shown("most payouts at the bank at once", at_bank),
    ];
    Ok(script.finish(measured, requirements))
}

/// After two tries, no error proves that nothing was started.
fn reply(answer: Result<Outcome, Error>) -> Reply {
    answer.map_or_else(
        |error| Reply::InDoubt(error.to_string()),
        |outcome| Reply::of_outcome(Kind::PayoutNow, outcome),
    )
}
