//! Lets a long job outlast a passing error of the storage.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A base keeps the keepers from freeing files meanwhile, so it must not wait for ever.
const PATIENCE: Duration = Duration::from_secs(300);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Repeats one step of a job that `is_wanted`. The library does not repeat an upload whose connection broke.
pub async fn patiently<T, F: Future<Output = anyhow::Result<T>>>(
    is_wanted: impl Fn() -> bool,
    step: impl Fn() -> F,
) -> anyhow::Result<T> {
    let (until, mut pause) = (Instant::now() + PATIENCE, FIRST_PAUSE);
    loop {
        match step().await {
            Err(error) if Instant::now() < until && is_wanted() => {
                tracing::warn!(error = format!("{error:#}"), "a request to the archive is repeated")
            }
            outcome => return outcome,
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_outlasts_an_outage_but_not_its_job_or_its_patience() {
    for (outage, is_wanted, succeeds) in [(60, true, true), (60, false, false), (400, true, false)]
    {
        let ends = Instant::now() + Duration::from_secs(outage);
        let step = async || {
            anyhow::ensure!(Instant::now() >= ends, "it is down");
            Ok(())
        };
        assert_eq!(patiently(|| is_wanted, step).await.is_ok(), succeeds, "{outage} s");
    }
}
