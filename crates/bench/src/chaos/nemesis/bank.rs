//! The bank misbehaves, and an operator settles what is in doubt, while the other faults go on.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::{sleep, timeout, timeout_at};
use twinrun_client::admin::ServiceEdit;
use twinrun_client::proto::NodeId;
use twinrun_client::proto::fault::{Fault, FaultKind};
use twinrun_client::proto::view::Role;
use twinrun_mocks::bank::Behaviour;

use super::{Dice, Nemesis};
use crate::audit::Banks;
use crate::chaos::closing::settle_unknown;
use crate::load::insist;

/// Longer than an effect's timeout and the wait for a late answer, so that an operator can refund a
/// payout that the bank then pays.
const STALL: Duration = Duration::from_secs(68);
/// Time for the claims that were granted before a change of policy to arrive.
const CLAIM_LAG: Duration = Duration::from_secs(2);
/// How long a cut may keep a change unconfirmed, if another keeper's replica had no vote as it began.
const WITHOUT_SPARE: Duration = Duration::from_secs(10);

impl Nemesis<'_> {
    pub(super) async fn trouble_bank(
        &self,
        banks: &Banks,
        mut dice: Dice,
        end: Instant,
    ) -> anyhow::Result<()> {
        let episodes = async {
            while timeout_at(end.into(), dice.wait(500..3000)).await.is_ok() {
                match dice.pick(&[0, 0, 1, 1, 2, 2, 3]) {
                    0 => {
                        let (max_per_s, retry_after_s) =
                            (Some(dice.pick(&[0, 5])), dice.pick(&[None, Some(1)]));
                        let throttled =
                            Behaviour { max_per_s, retry_after_s, ..Behaviour::default() };
                        self.misbehave(banks, "throttle the bank", throttled, &mut dice).await?;
                    }
                    1 => {
                        let lossy = Behaviour { loses_answers: 3, ..Behaviour::default() };
                        self.misbehave(banks, "lose the bank's answers", lossy, &mut dice).await?;
                    }
                    2 if Instant::now() + STALL < end => {
                        let stall_ms = STALL.as_millis() as u64;
                        let stalling = Behaviour { stalls: 3, stall_ms, ..Behaviour::default() };
                        self.misbehave(banks, "stall the bank", stalling, &mut dice).await?;
                    }
                    2 => {}
                    _ => self.refuse_resends(banks, &mut dice).await?,
                }
            }
            anyhow::Ok(())
        };
        let operator = async {
            loop {
                // It may fail while the cluster is down. The closing reads every settlement back.
                _ = settle_unknown(&self.hands.admin, banks).await;
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            ended = episodes => ended,
            never = operator => never,
        }
    }

    async fn misbehave(
        &self,
        banks: &Banks,
        what: &str,
        behaviour: Behaviour,
        dice: &mut Dice,
    ) -> anyhow::Result<()> {
        self.count_other(what.into());
        self.hands.note(format_args!("bank: {behaviour:?}"));
        banks.set_behaviour(behaviour).await?;
        dice.wait(300..2000).await;
        banks
            .set_behaviour(Behaviour {
                deduplicates: behaviour.deduplicates,
                ..Behaviour::default()
            })
            .await
    }

    /// The bank deduplicates only for this episode, so that a repeat at any other time is still a
    /// violation. One keeper is cut off from the others when the declaration ends, and misses that.
    async fn refuse_resends(&self, banks: &Banks, dice: &mut Dice) -> anyhow::Result<()> {
        let _stage = self.stage.write().await;
        self.await_keepers().await?;
        let declare = |window| {
            insist(move || self.hands.admin.set_service("bank", ServiceEdit::deduplication(window)))
        };
        let deduplicating = Behaviour { deduplicates: true, ..Behaviour::default() };
        banks.set_behaviour(deduplicating).await?;
        declare(Some(3600)).await?;
        let refusing = Behaviour { loses_answers: 3, refuses_repeats: true, ..deduplicating };
        self.misbehave(banks, "refuse resends in front of the bank", refusing, dice).await?;
        let keeper = self.hands.pick(Role::Keeper, dice);
        let peers = self.hands.names(Role::Keeper).into_iter().map(Into::into).collect();
        let recovering = insist(|| self.hands.admin.cluster()).await?.recovering;
        let had_no_spare = recovering.iter().any(|it| *it.keeper != *keeper);
        self.hands.inject(&keeper, Fault { peers, ..Fault::always(FaultKind::Cut) }).await?;
        let mut declared = pin!(declare(None));
        let declared = loop {
            if let Ok(declared) = timeout(WITHOUT_SPARE, &mut declared).await {
                break declared;
            }
            // A shard that has just lost a voter needs both of the others, so it waits for the cut to end.
            if had_no_spare || self.is_one_of_two_voters(&keeper).await {
                self.count_other("end a cut beside a replica with no vote".into());
                self.hands.heal(&keeper).await?;
                break declared.await;
            }
        };
        declared?;
        sleep(CLAIM_LAG).await;
        banks.set_behaviour(Behaviour::default()).await?;
        let lossy = Behaviour { loses_answers: 3, ..Behaviour::default() };
        self.misbehave(banks, "lose the bank's answers", lossy, dice).await?;
        self.hands.heal(&keeper).await.map(drop)
    }

    /// In any shard, by another keeper's log.
    async fn is_one_of_two_voters(&self, keeper: &str) -> bool {
        let others = self.hands.names(Role::Keeper).into_iter().filter(|it| it != keeper);
        let lanes = join_all(others.map(|it| self.hands.admin.lanes_of(NodeId::of(&it)))).await;
        let mut replicas = lanes.iter().flatten().flat_map(|lane| &lane.shards);
        replicas.any(|it| it.voters.len() == 2 && it.voters.contains(&NodeId::of(keeper)))
    }
}
