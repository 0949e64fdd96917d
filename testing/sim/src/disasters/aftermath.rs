//! What an operator does after a disaster, by the manual.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::info;
use twinrun_client::admin::{RetentionEdit, ServiceEdit};
use twinrun_client::{Client, Error};
use twinrun_proto::admin::{EffectInfo, EffectState, ParkedSend, SendAction};
use twinrun_proto::request::Purpose;
use twinrun_proto::view::ServicePolicy;

use super::{Care, SECOND};
use crate::audit::{TIME_TO_FINISH, unfinished};
use crate::coins::{Way, coin_in};
use crate::operator::reference_of;
use crate::workload::PATIENT;
use crate::{Cluster, Failure, Feature, Services};

/// A claim that was handed out before the pause was logged is used or void by then.
const LAST_CLAIMS: Duration = SECOND;
/// A send that is listed with one of these reasons goes on by itself.
const WAITS: [&str; 2] = ["its receiver has not finished it yet", "an effect could not be sent"];

impl Cluster {
    /// The order that lost the commits has ended, so the bank must get nothing until it is resumed.
    pub(super) fn mend(&mut self, care: Care) -> Result<(), Failure> {
        let deadline = self.world.now + 2 * TIME_TO_FINISH;
        self.run_for(LAST_CLAIMS);
        let sent = self.bank_requests();
        self.calm_down();
        self.load(8, Duration::ZERO, 3 * SECOND);
        self.repeat_open_keys(3 * SECOND);
        self.run_for(3 * SECOND);
        self.await_calls();
        if care == Care::Thorough {
            self.persist(deadline, Self::withhold_repeats)?;
        }
        self.persist(deadline, Self::close_conflicts)?;
        self.check_paid_once("before the resume")?;
        self.check_nothing_sent(sent)?;

        info!("operator: resumes the bank");
        // A declaration of deduplication that the loss has brought back would now show.
        self.set_services(Services { bank_hangs_up: 0.3, ..Services::SOUND });
        self.persist(deadline, Self::resume_bank)?;
        self.persist(deadline, |it| {
            it.attend_to_sends()?;
            it.end_keys(Way::Cancel)
        })?;
        self.persist(deadline, Self::let_undated_keys_in)?;
        self.load(8, Duration::ZERO, SECOND);
        self.repeat_latest_keys(40, SECOND);
        self.run_for(2 * SECOND);
        self.set_services(Services::SOUND);
        self.persist(deadline, |it| it.end_keys(Way::Invoke))?;
        self.persist(deadline, Self::come_to_rest)?;
        self.check_paid_once("after the resume")?;
        self.persist(self.world.now + 10 * SECOND, Self::check_coins)?;
        self.repeat_orders();
        Ok(())
    }

    /// Gives up the archive while no keeper can reach it, and resumes the bank.
    pub(super) fn turn_archive_off(&mut self) -> Result<(), Failure> {
        info!("fault: the archive is turned off");
        self.plan.features.remove(&Feature::Archive);
        for keeper in self.keepers() {
            self.kill(keeper);
            self.restart(keeper);
            self.run_until(10 * SECOND, |it| it.is_ready(keeper));
        }
        let deadline = self.world.now + TIME_TO_FINISH;
        self.record.may_doubt_keys = true;
        self.persist(deadline, |it| {
            let edit = RetentionEdit { archive: Some(false), ..RetentionEdit::default() };
            it.run_command(async move |client| client.admin().set_retention(edit).await)
        })?;
        let sent = self.bank_requests();
        self.stir();
        self.run_for(2 * SECOND);
        self.check_nothing_sent(sent)?;
        self.accept_undated_keys();
        self.persist(deadline, Self::resume_bank)
    }

    /// The bank stops once the operator has withdrawn the declaration, and the last resend has come.
    pub(super) fn end_deduplication(&mut self) {
        info!("fault: the bank stops deduplicating");
        self.outside.policy = ServicePolicy { deduplicates_for_s: None, ..self.outside.policy };
        self.set_bank_paused(false);
        if self.run_until(30 * SECOND, |it| it.is_confirmed("bank")) {
            self.run_for(LAST_CLAIMS);
            self.outside.deduplicates = false;
        }
    }

    fn check_nothing_sent(&self, sent_before: usize) -> Result<(), Failure> {
        match self.outside.sent.get(sent_before) {
            Some(key) => Err(Failure::new("Hold", format!("{key} was sent before the resume"))),
            None => Ok(()),
        }
    }

    fn resume_bank(&mut self) -> Result<(), Failure> {
        let resume = ServiceEdit::pause(false);
        self.run_command(async move |client| client.admin().set_service("bank", resume).await)
    }

    fn run_command<T: 'static>(
        &mut self,
        command: impl AsyncFnOnce(Client) -> Result<T, Error> + 'static,
    ) -> Result<(), Failure> {
        match self.command(60 * SECOND, command).map(|result| result.map(drop)) {
            Some(Ok(())) => Ok(()),
            failed => Err(unfinished(failed, "a command fails")),
        }
    }

    fn let_undated_keys_in(&mut self) -> Result<(), Failure> {
        let edit = RetentionEdit { refuse_undated_keys: Some(false), ..RetentionEdit::default() };
        self.run_command(async move |client| client.admin().set_retention(edit).await)
    }

    fn listed(&mut self, state: EffectState) -> Result<Vec<EffectInfo>, Failure> {
        self.effects(state).ok_or_else(|| unfinished(state, "a list is not answered"))
    }

    /// Notes each line that waits for an operator, and takes it off the list. Gives all that were there.
    fn attend_to_sends(&mut self) -> Result<Vec<ParkedSend>, Failure> {
        let lines = self.parked_sends().ok_or_else(|| unfinished((), "a list is not answered"))?;
        for line in &lines {
            if !WAITS.iter().any(|wait| line.reason.starts_with(wait)) {
                info!(?line, "operator: discards a line");
                self.note_listed_coins(line);
                self.intervene(line.id, SendAction::Discard);
            }
        }
        Ok(lines)
    }

    fn close_conflicts(&mut self) -> Result<(), Failure> {
        let conflicts = self.listed(EffectState::Conflict)?;
        for effect in &conflicts {
            info!(?effect, "operator: closes a conflict");
            self.record.coins.listed_payouts.extend(coin_in(&reference_of(effect)));
            self.close(effect);
        }
        conflicts.first().map_or(Ok(()), |it| Err(unfinished(it, "a conflict stays open")))
    }

    /// Fails until nothing is left to do but the requests that the bank has not seen.
    fn withhold_repeats(&mut self) -> Result<(), Failure> {
        self.at_rest(|it| {
            let mut seen =
                BTreeSet::from_iter(it.payouts().iter().map(|it| it.reference.to_string()));
            let mut repeats = it.listed(EffectState::Pending)?;
            // An inline effect holds its entity, and so hides the work that waits there.
            repeats.retain(|effect| !seen.insert(reference_of(effect)) || effect.inline);
            // One that this cluster has sent itself is no repeat.
            repeats.retain(|effect| effect.claimed_by.is_none());
            for effect in &repeats {
                info!(?effect, "operator: withholds a repeat");
                let key = effect.key;
                it.run_command(async move |client| client.admin().withhold(key).await)?;
            }
            repeats.first().map_or(Ok(()), |it| Err(unfinished(it, "a repeat is pending")))
        })
    }

    /// Fails until every coin has stopped.
    fn come_to_rest(&mut self) -> Result<(), Failure> {
        self.at_rest(|it| {
            let mut open = it.listed(EffectState::Pending)?;
            for state in [EffectState::Unknown, EffectState::Orphaned] {
                open.extend(it.listed(state)?);
            }
            // The bank's log is final only once nothing is on its way there.
            if open.iter().all(|effect| effect.state != EffectState::Pending) {
                open.iter().for_each(|effect| _ = it.settle(PATIENT, effect, false));
            }
            it.close_conflicts()?;
            open.first().map_or(Ok(()), |it| Err(unfinished(it, "an effect does not end")))
        })
    }

    /// Passes once `step` has passed twice in a row, with no timer and no line left. The second time shows
    /// what the sends that were on their way have led to.
    fn at_rest(&mut self, step: fn(&mut Self) -> Result<(), Failure>) -> Result<(), Failure> {
        for _ in 0..2 {
            self.run_for(SECOND);
            let timers = self.timers().ok_or_else(|| unfinished((), "a list is not answered"))?;
            let mut lines = self.attend_to_sends()?;
            // The lookup of an unknown effect waits for its service, and leads to no work until then.
            lines.retain(|it| {
                !it.send.as_ref().is_some_and(|it| matches!(it.purpose, Purpose::Lookup(_)))
            });
            step(self)?;
            lines.first().map_or(Ok(()), |it| Err(unfinished(it, "a send stays listed")))?;
            timers.first().map_or(Ok(()), |it| Err(unfinished(it, "a timer does not ring")))?;
        }
        Ok(())
    }
}
