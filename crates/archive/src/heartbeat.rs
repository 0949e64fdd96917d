//! Tells the other keepers that a slow upload goes on. Without it, all would upload the same log to an
//! archive that is slow already.

use std::cell::Cell;
use std::time::Duration;

use crate::timeline::Timeline;

/// After this many for one cut the others try too, as this keeper's own link may be at fault.
const BEATS_FOR_A_CUT: u32 = 26;

#[derive(Default)]
pub struct Heartbeat {
    /// A cut's number, and the beats of all tries for it.
    given: Cell<(u64, u32)>,
}

impl Heartbeat {
    pub async fn keep_up(&self, timeline: &Timeline, cut: u64, period: Duration) -> anyhow::Error {
        let (last, beats) = self.given.get();
        for beats in if last == cut { beats } else { 0 }..BEATS_FOR_A_CUT {
            tokio::time::sleep(period).await;
            if let Err(error) = timeline.beat(cut).await {
                return error;
            }
            self.given.set((cut, beats + 1));
        }
        std::future::pending().await
    }
}

#[tokio::test]
async fn a_keeper_that_keeps_trying_for_one_cut_falls_silent() {
    let dir = tempfile::tempdir().unwrap();
    let location = crate::Location::parse(dir.path().to_str().unwrap()).unwrap();
    let (timeline, heart) =
        (Timeline { location, id: twinrun_proto::TimelineId(7) }, Heartbeat::default());
    let try_for = |cut| {
        tokio::time::timeout(Duration::from_secs(1), heart.keep_up(&timeline, cut, Duration::ZERO))
    };
    while heart.given.get() < (1, BEATS_FOR_A_CUT) {
        try_for(1).await.unwrap_err();
    }
    // From now on any beat fails.
    dir.close().unwrap();
    assert!(try_for(1).await.is_err());
    assert!(heart.keep_up(&timeline, 2, Duration::ZERO).await.to_string().contains("cannot open"));
}
