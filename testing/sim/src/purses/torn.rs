//! What a forced recovery may leave of the orders.
//!
//! Each must be whole, absent or listed by name, and must stay so however often it is repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinrun_client::{Answer, Question};
use twinrun_handler::State;
use twinrun_proto::admin::{ParkedSend, SendAction};
use twinrun_proto::commits::Cause;
use twinrun_proto::proof::End;

use super::handlers::{Line, Purse};
use super::{Order, Purses, purse};
use crate::audit::{TIME_TO_FINISH, unfinished};
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

impl Cluster {
    /// Lost commits may have torn any order. Each must still end, and other purses are used from now on.
    pub(crate) fn abandon_purses(&mut self) -> Result<(), Failure> {
        if self.record.purses.orders.is_empty() {
            return Ok(());
        }
        self.record.purses.orders.iter_mut().for_each(|order| order.end = None);
        // Those that are half done do not end yet.
        _ = self.conclude_orders();
        // For the sends that were parked during the search.
        self.run_for(Duration::from_secs(10));
        self.persist(self.world.now + TIME_TO_FINISH, Self::check_torn_orders)?;
        self.persist(self.world.now + TIME_TO_FINISH, |it| {
            it.discard_torn_parts();
            it.conclude_orders()
        })?;
        self.record.purses =
            Purses { generation: self.record.purses.generation + 1, ..Purses::default() };
        Ok(())
    }

    pub(super) fn discard_torn_parts(&mut self) {
        for parked in self.parked_sends().into_iter().flatten() {
            if parked.send.is_some_and(|send| send.to.kind() == Purse::TYPE)
                && parked.reason.contains("has lost commits")
            {
                self.intervene(parked.id, SendAction::Discard);
            }
        }
    }

    fn check_torn_orders(&mut self) -> Result<(), Failure> {
        let parked = self.parked_sends().ok_or_else(|| unfinished((), "a list is not answered"))?;
        let mut listed = BTreeMap::<usize, Vec<String>>::new();
        for ParkedSend { send, reason, .. } in parked.clone() {
            let cause = send.filter(|it| it.handler == "(half done)").and_then(|it| it.cause);
            if let Some(order) =
                cause.and_then(|it| Cause::parse(&it, "").idempotency_key.parse().ok())
            {
                listed.entry(order).or_default().push(reason);
            }
        }
        let mut kept = BTreeMap::<_, Vec<Line>>::new();
        for key in self.purse_keys(self.record.purses.generation) {
            let answer = self.ask(PATIENT, [Question::Read(purse(&key))]).remove(0);
            let Ok(Answer::State(record)) = answer else {
                return Err(unfinished(answer, "a purse cannot be read"));
            };
            let purse = record.and_then(|it| serde_json::from_slice::<Purse>(&it.value).ok());
            for line in purse.unwrap_or_default().lines {
                kept.entry(line.order).or_default().push(line);
            }
        }
        self.check_lost_orders(&parked, &kept)?;
        for (order, lines) in kept {
            let mut missing_callees = BTreeMap::<_, isize>::new();
            for line in &lines {
                *missing_callees.entry(line.leg).or_default() += line.calls as isize;
                line.caller().inspect(|leg| *missing_callees.entry(*leg).or_default() -= 1);
            }
            let is_whole = missing_callees.values().all(|count| *count == 0);
            // A lost commit that only made a send makes it again, and that starts the order again.
            let is_posted = self.record.purses.orders[order].is_posted;
            let legs = BTreeSet::from_iter(lines.iter().map(|line| line.leg));
            let wrong = match (is_whole, listed.contains_key(&order)) {
                _ if legs.len() < lines.len() && !(is_posted && is_whole) => "has run a part twice",
                (false, false) => "is half done, and not listed",
                (true, true) if self.is_listed_as_two_runs(order, &listed[&order])? => {
                    tracing::info!("a call that two runs have made up is listed");
                    continue;
                }
                (true, true) => "is whole, and listed as half done",
                (false, true) => {
                    tracing::info!("a half-done call is listed");
                    continue;
                }
                (true, false) => continue,
            };
            return Err(Failure::new("Atomicity", format!("order {order} {wrong}: {lines:?}")));
        }
        Ok(())
    }

    /// An order's key is ended as lost only if a line names it, or if it was cancelled while in doubt and
    /// the books have no part of it.
    fn check_lost_orders(
        &self,
        parked: &[ParkedSend],
        kept: &BTreeMap<usize, Vec<Line>>,
    ) -> Result<(), Failure> {
        let lines = parked.iter().flat_map(|it| &it.send).filter(|it| it.handler.starts_with('('));
        let causes = lines.filter_map(|it| it.cause.as_deref());
        let listed = BTreeSet::from_iter(causes.map(|it| Cause::parse(it, "").idempotency_key));
        let mut unlisted = self
            .record
            .purses
            .orders
            .iter()
            .filter(|it| !listed.contains(&*it.leg.order.to_string()));
        let needs_line = |order: &&Order| {
            let has_no_outcome = order.is_lost || matches!(order.end, Some((_, End::Cancelled)));
            (order.is_lost && !order.is_cancelled)
                || (has_no_outcome && kept.contains_key(&order.leg.order))
        };
        match unlisted.find(needs_line) {
            Some(order) => {
                Err(Failure::new("Replies", format!("no line names the lost {order:?}")))
            }
            None => Ok(()),
        }
    }

    /// Whether the order's parts are of different runs, and each run has a line that warns of that and names them all.
    /// The parts of one run all have one time.
    fn is_listed_as_two_runs(&mut self, order: usize, lines: &[String]) -> Result<bool, Failure> {
        let mut parts = Vec::new();
        for key in self.purse_keys(self.record.purses.generation) {
            parts.extend(self.history_of(purse(&key))?.into_iter().filter(|commit| {
                let key = commit.cause.as_deref().map(|it| Cause::parse(it, "").idempotency_key);
                commit.handler == "pay" && key == Some(&order.to_string())
            }));
        }
        let names_all = |line: &String| {
            let is_named = |name: String| {
                let mut rests = line.split(&name).skip(1);
                rests.any(|rest| !rest.starts_with(|it: char| it.is_ascii_digit()))
            };
            let mut names =
                parts.iter().map(|it| format!("version {} of {}", it.version, it.entity));
            line.contains("it may be whole already") && names.all(is_named)
        };
        let runs = BTreeSet::from_iter(parts.iter().map(|it| it.at)).len();
        Ok(runs > 1 && lines.len() == runs && lines.iter().all(names_all))
    }
}
