//! Episodes in which a machine changes bytes, and says nothing.

use futures_util::future::try_join_all;
use rand::Rng;
use twinrun_client::admin::word;
use twinrun_client::proto::fault::FaultKind::{self, *};
use twinrun_client::proto::fault::{Fault, Pattern};
use twinrun_client::proto::view::Role;
use twinrun_local::Signal;

use super::{Dice, Nemesis};
use crate::chaos::workload::{WARM, account_name, entity};

const ON_WORKERS: [FaultKind; 7] =
    [FlipRead, FlipWrite, FlipCall, WrongResult, FlipEffect, FlipOutcome, FlipLate];
const ON_KEEPERS: [FaultKind; 7] =
    [FlipState, StaleState, ForgetId, FlipEntry, FalseMatch, FlipReply, MisjudgeLog];
/// How many accounts an epidemic reaches.
const INFECTED: usize = 24;

impl Dice {
    /// The same site may go wrong always, often or rarely. A site with few chances takes them all.
    fn corruption(&mut self, kind: FaultKind) -> Fault {
        let rate = match kind {
            FlipEffect | FlipLate | FalseMatch | ForgetId | MisjudgeLog => 1.0,
            _ => self.pick(&[1.0, 1.0, 0.3, 0.01]),
        };
        let pattern = self.pick(&[Pattern::Bit, Pattern::Bit, Pattern::Mask, Pattern::Zero]);
        Fault { rate, pattern, ..Fault::always(kind) }
    }
}

impl Nemesis<'_> {
    pub(super) async fn corrupt_worker(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _turn = self.corrupting.lock().await;
        let (_stage, worker) = (self.stage.read().await, self.hands.pick(Role::Worker, dice));
        self.ever_corrupt.lock().insert(worker.to_owned());
        for _ in 0..dice.pick(&[1, 1, 2, 3]) {
            let kind = dice.pick(&ON_WORKERS);
            self.hands.inject(&worker, dice.corruption(kind)).await?;
        }
        dice.wait(100..1200).await;
        self.cure(&worker).await
    }

    pub(super) async fn corrupt_keeper(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _turn = self.corrupting.lock().await;
        let (_stage, keeper) = (self.stage.read().await, self.hands.pick(Role::Keeper, dice));
        let kind = dice.pick(&ON_KEEPERS);
        self.hands.inject(&keeper, dice.corruption(kind)).await?;
        // A comparison can pass wrongly only if some copy is wrong.
        let worker = (kind == FalseMatch).then(|| self.hands.pick(Role::Worker, dice));
        if let Some(worker) = &worker {
            self.ever_corrupt.lock().insert(worker.to_string());
            self.hands.inject(worker, Fault::always(dice.pick(&ON_WORKERS[..4]))).await?;
        }
        // Logs are judged only in elections, and a pause of each other keeper makes some.
        for _ in 0..if kind == MisjudgeLog { 2 } else { 0 } {
            let other = self.hands.pick(Role::Keeper, dice);
            self.hands.signal(&other, Signal::STOP)?;
            dice.wait(200..600).await;
            self.hands.signal(&other, Signal::CONT)?;
        }
        dice.wait(300..2500).await;
        if let Some(worker) = &worker {
            self.cure(worker).await?;
        }
        self.cure(&keeper).await
    }

    /// Each worker errs in its own way, so no crew agrees. After an inline effect, that orphans it.
    pub(super) async fn epidemic(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let (_turn, _stage) = (self.corrupting.lock().await, self.stage.write().await);
        self.count_other("epidemic".into());
        let workers = self.hands.names(Role::Worker);
        self.ever_corrupt.lock().extend(workers.iter().cloned());
        for nth in 0..INFECTED {
            let kind = if nth == 0 { FlipWrite } else { FlipLate };
            let entity = Some(entity(&account_name(dice.0.random_range(WARM))));
            let fault = Fault { entity, ..Fault::always(kind) };
            try_join_all(workers.iter().map(|it| self.hands.inject(it, fault.clone()))).await?;
        }
        dice.wait(500..2000).await;
        try_join_all(workers.iter().map(|worker| self.cure(worker))).await.map(drop)
    }

    async fn cure(&self, node: &str) -> anyhow::Result<()> {
        for it in self.hands.heal(node).await? {
            if ON_WORKERS.contains(&it.fault.kind) || ON_KEEPERS.contains(&it.fault.kind) {
                *self.harm.lock().corruptions.entry(word(&it.fault.kind)).or_default() += it.fired;
            }
        }
        Ok(())
    }
}
