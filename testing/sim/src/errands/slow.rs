//! Errands that take time, up to nearly all that an attempt may.

use std::cell::Cell;
use std::time::Duration;

use twinrun_handler::{App, Context, Result, join};
use twinrun_proto::limits::ATTEMPT_TIME;

use super::Task;
use super::handlers::{Desk, Poll, Slip, stamp};
use crate::Cluster;
use crate::plan::pick;

/// The rest is for the lookup.
const LONGEST: Duration = ATTEMPT_TIME.saturating_sub(Duration::from_secs(2));
/// What a run's slow errands take together. They may all be left for the audit, on one desk.
const BUDGET: Duration = Duration::from_secs(70);

thread_local! {
    static LABOUR: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long the closure of a `cx.thread` that has just run would have computed.
pub(crate) fn take_labour() -> Duration {
    LABOUR.take()
}

pub(super) fn register(app: App) -> App {
    app.public("Dawdle", dawdle).public("Delegate", delegate)
}

/// It spends its time in its prelude or in its turn, asleep or on a thread.
async fn dawdle(cx: Context<Desk>, slip: Slip) -> Result<()> {
    let (is_in_turn, time) = (slip.id.is_multiple_of(2), slip.delay);
    if is_in_turn {
        stamp(&cx, "Dawdle", &slip).await?;
    }
    match slip.id / 2 % 4 {
        0 => cx.sleep(time).await,
        1 => cx.thread(move || LABOUR.set(time)).await,
        2 => _ = join(cx.sleep(time), cx.thread(move || LABOUR.set(time / 2))).await,
        _ => {
            cx.sleep(time / 2).await;
            _ = cx.timeout(Duration::from_secs(1), cx.lookup(Poll(slip.id))).await;
            cx.sleep(time / 2).await;
        }
    }
    if is_in_turn { Ok(()) } else { stamp(&cx, "Dawdle", &slip).await }
}

async fn delegate(cx: Context<Desk>, slip: Slip) -> Result<()> {
    cx.send(&slip.to, dawdle, slip.clone());
    stamp(&cx, "Delegate", &slip).await
}

impl Task {
    pub(super) fn is_slow(self) -> bool {
        matches!(self, Self::Dawdle | Self::Delegate)
    }
}

impl Cluster {
    pub(super) fn time_for_slow_errand(&mut self) -> Duration {
        let slow = self.record.errands.iter().filter(|errand| errand.task.is_slow());
        let spent: Duration = slow.map(|errand| errand.slip.delay).sum();
        let ms =
            pick(&mut self.world.dice, &[5, 30, 30, 300, 300, 1100, 2500, 6000, 25_000, 60_000]);
        let time = Duration::from_millis(ms).min(LONGEST);
        // Keepers report once a second. A plan that gives them up as soon as that has its shards moving
        // even in the audit, and each new leader starts a handler again.
        let is_restless = self.plan.tuning.keeper_dead_after <= Duration::from_secs(1);
        let time = if is_restless { time.min(Duration::from_millis(1100)) } else { time };
        if time + spent <= BUDGET { time } else { Duration::from_millis(5) }
    }
}
