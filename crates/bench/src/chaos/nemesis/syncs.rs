//! The episode in which a sync fails on each keeper in turn.

use std::time::{Duration, Instant};

use anyhow::ensure;
use twinrun_client::proto::fault::{Fault, FaultKind};
use twinrun_client::proto::view::Role;

use super::{Dice, Nemesis};
use crate::chaos::TIME_TO_FINISH;

/// How long the sync takes to fail. The keeper confirms the injection in that time.
const FAILS_AFTER_MS: i64 = 500;

impl Nemesis<'_> {
    pub(super) async fn fail_syncs(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.read().await;
        let keepers = self.hands.names(Role::Keeper).into_iter().cycle();
        let first = dice.pick(&[0, 1, 2]);
        for keeper in keepers.skip(first).take(3) {
            let keeper = self.hands.take(keeper);
            self.count_process_fault("fail a keeper's sync".into());
            *self.doomed.lock() = Some(keeper.to_owned());
            let fault = Fault { ms: FAILS_AFTER_MS, ..Fault::always(FaultKind::FailedSync) };
            self.hands.inject(&keeper, fault).await?;
            let deadline = Instant::now() + TIME_TO_FINISH;
            while self.doomed.lock().is_some() {
                ensure!(Instant::now() < deadline, "{} outlived a failed sync", &*keeper);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            self.await_keepers().await?;
        }
        Ok(())
    }
}
