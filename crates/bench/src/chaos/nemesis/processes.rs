//! Episodes that cost time and change no byte: kills, pauses, cuts, skew and slow disks.

use std::ops::Range;

use futures_util::future::try_join_all;
use rand::Rng;
use twinrun_client::admin::word;
use twinrun_client::proto::fault::{Fault, FaultKind};
use twinrun_client::proto::view::Role;
use twinrun_local::Signal;

use super::{Dice, Nemesis};

/// From within an election's timeout to well past it, in milliseconds.
const OUTAGES: [Range<u64>; 3] = [5..100, 100..800, 800..4000];

impl Dice {
    pub(super) async fn outage(&mut self) {
        let outage = OUTAGES[self.pick(&[0, 1, 2])].clone();
        self.wait(outage).await;
    }
}

impl Nemesis<'_> {
    pub(super) async fn kill(&self, role: Role, dice: &mut Dice) -> anyhow::Result<()> {
        let (_stage, victim) = (self.stage.read().await, self.hands.pick(role, dice));
        self.count_process_fault(format!("kill a {}", word(&role)));
        self.hands.kill(&[&victim])?;
        dice.outage().await;
        self.hands.start(&victim)
    }

    /// The second dies while the first may still be recovering.
    pub(super) async fn kill_two_keepers(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.read().await;
        let victims = [self.hands.pick(Role::Keeper, dice), self.hands.pick(Role::Keeper, dice)];
        self.count_process_fault("kill two keepers".into());
        self.hands.kill(&[&victims[0]])?;
        dice.outage().await;
        self.hands.start(&victims[0])?;
        dice.wait(0..400).await;
        self.hands.kill(&[&victims[1]])?;
        dice.outage().await;
        self.hands.start(&victims[1])
    }

    /// `set_back` is a keeper that comes back on the older copy of its disk.
    pub(super) async fn kill_all(
        &self,
        set_back: Option<&str>,
        dice: &mut Dice,
    ) -> anyhow::Result<()> {
        let _stage = self.stage.write().await;
        let nodes = [Role::Keeper, Role::Worker].map(|role| self.hands.names(role)).concat();
        let mut nodes: Vec<&str> = nodes.iter().map(String::as_str).collect();
        self.hands.kill(&nodes)?;
        if let Some(keeper) = set_back {
            self.count_process_fault("kill all, with one older disk".into());
            self.restore(keeper).await?;
        } else {
            self.count_process_fault("kill all".into());
        }
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut dice.0);
        for node in nodes {
            dice.wait(0..60).await;
            self.hands.start(node)?;
        }
        Ok(())
    }

    pub(super) async fn pause(&self, role: Role, dice: &mut Dice) -> anyhow::Result<()> {
        let (_stage, victim) = (self.stage.read().await, self.hands.pick(role, dice));
        self.count_process_fault(format!("pause a {}", word(&role)));
        self.hands.signal(&victim, Signal::STOP)?;
        dice.outage().await;
        self.hands.signal(&victim, Signal::CONT)
    }

    pub(super) async fn stall(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let ms = dice.pick(&[5, 50, 500]);
        self.hinder(Role::Worker, Fault { ms, rate: 0.1, ..Fault::always(FaultKind::Stall) }, dice)
            .await
    }

    pub(super) async fn cut(&self, role: Role, dice: &mut Dice) -> anyhow::Result<()> {
        let keepers = self.hands.names(Role::Keeper);
        let peers = match dice.0.random_range(0..4) {
            0 => vec![keepers[dice.0.random_range(0..keepers.len())].clone()],
            1 => self.hands.names(Role::Worker).into_iter().chain([keepers[0].clone()]).collect(),
            _ => Vec::new(),
        };
        let (peers, rate) =
            (peers.into_iter().map(Into::into).collect(), dice.pick(&[1., 1., 0.2]));
        self.hinder(role, Fault { peers, rate, ..Fault::always(FaultKind::Cut) }, dice).await
    }

    pub(super) async fn leave_one_worker(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.write().await;
        self.count_other("cut every worker but one".into());
        let mut others = self.hands.names(Role::Worker);
        others.remove(dice.0.random_range(0..others.len()));
        let cut = || Fault::always(FaultKind::Cut);
        try_join_all(others.iter().map(|worker| self.hands.inject(worker, cut()))).await?;
        dice.wait(500..2500).await;
        try_join_all(others.iter().map(|worker| self.hands.heal(worker))).await.map(drop)
    }

    pub(super) async fn skew(&self, role: Role, dice: &mut Dice) -> anyhow::Result<()> {
        let ms = dice.pick(&[300, 4000, 6000, 3_600_000]) * dice.pick(&[-1, 1]);
        self.hinder(role, Fault { ms, ..Fault::always(FaultKind::ClockSkew) }, dice).await
    }

    pub(super) async fn slow_disk(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let ms = dice.pick(&[10, 100, 1000]);
        self.hinder(Role::Keeper, Fault { ms, ..Fault::always(FaultKind::SlowDisk) }, dice).await
    }

    async fn hinder(&self, role: Role, fault: Fault, dice: &mut Dice) -> anyhow::Result<()> {
        let (_stage, victim) = (self.stage.read().await, self.hands.pick(role, dice));
        self.count_other(format!("{} on a {}", word(&fault.kind), word(&role)));
        self.hands.inject(&victim, fault).await?;
        dice.wait(300..4000).await;
        self.hands.heal(&victim).await.map(drop)
    }
}
