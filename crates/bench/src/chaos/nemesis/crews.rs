//! Episodes that leave a keeper short of workers, or of clocks that it can trust.
//!
//! Each runs alone, and makes calls of its own that must end well while the fault lasts.

use std::time::{Duration, Instant, SystemTime};

use futures_util::future::{join_all, try_join_all};
use rand::Rng;
use serde::Serialize;
use twinrun_client::proto::Timestamp;
use twinrun_client::proto::fault::{Fault, FaultKind};
use twinrun_client::proto::limits::CLOCK_SKEW;
use twinrun_client::proto::view::Role;
use twinrun_client::{Ended, Entity, Error, Invocation, Patience};

use super::{Dice, Nemesis};
use crate::chaos::TIME_TO_FINISH;

/// Enough entities to fall on every shard.
const SPECIMENS: usize = 60;
/// Each specimen gets one call.
const KEY: &str = "1";
/// What the calls in a short pool note.
const SHORT: &str = "short";
/// Each of the five machines gets ten turns.
const FLIP_ROUNDS: u64 = 50;
/// What a keeper says of a retry that it withholds.
const NO_FRESH_CREW: &str = "its copies diverged, and too few workers are up";
const REPEAT_AFTER: Duration = Duration::from_millis(50);
const DAY: Duration = Duration::from_secs(86_400);
/// Keepers compare clocks with workers every 4 s.
const CLOCKS_COMPARED_MS: std::ops::Range<u64> = 4200..5000;

impl Nemesis<'_> {
    pub(super) async fn cut_keeper_from_workers(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let (_stage, keeper) = (self.stage.write().await, self.hands.pick(Role::Keeper, dice));
        self.count_other("cut a keeper from every worker".into());
        let peers = self.hands.names(Role::Worker).into_iter().map(Into::into).collect();
        self.hands.inject(&keeper, Fault { peers, ..Fault::always(FaultKind::Cut) }).await?;
        self.call_each(&specimens(dice)?, "note", "cut").await;
        self.hands.heal(&keeper).await.map(drop)
    }

    /// Leaves five machines, and has one of them flip a bit. At 3 copies that is one short of two
    /// crews, so a call that diverges has no other machines to retry on until the cut ends.
    pub(super) async fn corrupt_short_pool(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let (_turn, _stage) = (self.corrupting.lock().await, self.stage.write().await);
        self.count_other("a flipped bit with five workers left".into());
        let workers = self.hands.names(Role::Worker);
        let (cut, left) = workers.split_at(workers.len() - 5);
        let (first, batch) = (dice.0.random_range(0..left.len()), dice.0.random::<u64>());
        let off = || Fault::always(FaultKind::Cut);
        try_join_all(cut.iter().map(|worker| self.hands.inject(worker, off()))).await?;
        let end_cut = async || try_join_all(cut.iter().map(|it| self.hands.heal(it))).await;
        let has_two_crews = left.len() >= 2 * usize::from(self.caller.client().view().shape.copies);
        // Keepers may give a machine none of the calls, so each takes a turn until one has flipped a bit.
        for (round, faulty) in (0..FLIP_ROUNDS).zip(left.iter().cycle().skip(first)) {
            let entities = specimens_of(batch.wrapping_add(round))?;
            let (flipped, sound) = entities.split_at(SPECIMENS / 6);
            let was_sound = self.ever_corrupt.lock().insert(faulty.clone());
            for entity in flipped.iter().cloned().map(Some) {
                let flip = Fault { entity, count: Some(1), ..Fault::always(FaultKind::FlipWrite) };
                self.hands.inject(faulty, flip).await?;
            }
            let (must_end, may_wait) =
                if has_two_crews { (&entities[..], &[][..]) } else { (sound, flipped) };
            let end_cut_if_fired = async {
                let attempted = may_wait.iter().map(|it| self.await_commit_or_divergence(it));
                tokio::join!(self.call_each(must_end, "note", SHORT), try_join_all(attempted)).1?;
                let faults = self.hands.heal(faulty).await?;
                let has_fired =
                    faults.iter().any(|it| it.fault.kind == FaultKind::FlipWrite && it.fired > 0);
                if has_fired {
                    end_cut().await?;
                }
                anyhow::Ok(has_fired)
            };
            if tokio::join!(self.call_each(may_wait, "note", SHORT), end_cut_if_fired).1? {
                return Ok(());
            }
            if was_sound {
                self.ever_corrupt.lock().remove(faulty);
            }
        }
        self.findings.note("none of the five workers that were left flipped a bit".into());
        end_cut().await.map(drop)
    }

    /// Repeats this entity's call in a short pool, until it has committed or is said to have diverged.
    async fn await_commit_or_divergence(&self, entity: &Entity) -> anyhow::Result<()> {
        let client = self.caller.client().with_patience(Patience::yielding(TIME_TO_FINISH));
        let invocation = Invocation::new(entity.clone(), "note", KEY, &SHORT)?;
        let deadline = Instant::now() + TIME_TO_FINISH;
        loop {
            match client.invoke::<Timestamp>(invocation.clone()).await {
                Ok(Ended::Committed(_)) => return Ok(()),
                Err(Error::Unavailable(why)) if why.contains(NO_FRESH_CREW) => return Ok(()),
                Err(_) if Instant::now() < deadline => tokio::time::sleep(REPEAT_AFTER).await,
                other => {
                    let finding = format!("{entity} neither committed nor diverged: {other:?}");
                    self.findings.note(finding);
                    return Ok(());
                }
            }
        }
    }

    /// The clock of a machine with a keeper and workers jumps, past timers that have a week to run.
    pub(super) async fn skew_machine(&self, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.write().await;
        self.count_other("clock_skew on a whole machine".into());
        let (timed, others) = (specimens(dice)?, specimens(dice)?);
        self.call_each(&timed, "note_later", (7 * DAY).as_millis() as u64).await;

        let nodes = self.hands.nodes_on(&self.hands.names(Role::Keeper)[0]);
        let ms = (8 * DAY).as_millis() as i64 * dice.pick(&[1, 1, -1]);
        let skew = Fault { ms, ..Fault::always(FaultKind::ClockSkew) };
        try_join_all(nodes.iter().map(|node| self.hands.inject(node, skew.clone()))).await?;
        self.call_each(&others, "note", "skewed").await;
        dice.wait(CLOCKS_COMPARED_MS).await;
        try_join_all(nodes.iter().map(|node| self.hands.heal(node))).await?;

        let client = self.caller.client().with_patience(Patience::insisting(TIME_TO_FINISH));
        for entity in &timed {
            if client.get_raw(entity).await?.is_some_and(|record| record.version > 1) {
                self.findings.note(format!("the timer of {entity} fired a week early"));
            }
        }
        Ok(())
    }

    /// Each call must commit, and give a time that was true while it ran.
    async fn call_each(&self, entities: &[Entity], handler: &str, input: impl Serialize) {
        let client = self.caller.client().with_patience(Patience::insisting(TIME_TO_FINISH));
        let now = || Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let call = async |entity: &Entity| {
            let (began, invocation) =
                (now(), Invocation::new(entity.clone(), handler, KEY, &input)?);
            let ended = client.invoke::<Timestamp>(invocation).await?;
            let is_true = |at: Timestamp| (began - at).max(at - now()) <= CLOCK_SKEW;
            let is_well = matches!(&ended, Ended::Committed(commit) if is_true(commit.result));
            anyhow::ensure!(is_well, "{ended:?}");
            Ok(())
        };
        for (entity, ended) in entities.iter().zip(join_all(entities.iter().map(call)).await) {
            if let Err(error) = ended {
                self.findings.note(format!("{handler} on {entity} went wrong: {error}"));
            }
        }
    }
}

/// Entities that nothing has used.
fn specimens(dice: &mut Dice) -> anyhow::Result<Vec<Entity>> {
    specimens_of(dice.0.random())
}

fn specimens_of(batch: u64) -> anyhow::Result<Vec<Entity>> {
    let entity = |number| Entity::new("specimen", &format!("{batch:x}-{number}"));
    Ok((0..SPECIMENS).map(entity).collect::<Result<_, _>>()?)
}
