//! Finds out which history the keepers at some addresses belong to.
//!
//! The first keeper to answer may be a stray: one of an earlier cluster with the same credentials,
//! whose machine has booted again. It is alone, so it never serves, and it is outnumbered.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, timeout};
use twinrun_net::{DialError, Dialer, Purpose, Retries};
use twinrun_proto::timeline::{Affiliation, NotFounded, StandingAsk, StandingReply};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Incarnation, NodeId, TimelineId};

use crate::ConnectError;

/// A keeper asks all the others before it obeys an order, and one of them may be silent.
const ORDER_TIME: Duration = Duration::from_secs(15);
pub(crate) const ANSWER_TIME: Duration = Duration::from_secs(3);

/// What one keeper said.
#[derive(Clone, Debug)]
pub struct Witness {
    pub keeper: NodeId,
    /// Tells two processes with one name from one process with two addresses.
    pub incarnation: Incarnation,
    pub address: String,
    pub standing: Affiliation,
}

#[derive(Default)]
pub struct Survey {
    /// One for each keeper, however many addresses it has.
    pub witnesses: Vec<Witness>,
    pub failures: Vec<(String, DialError)>,
}

impl Survey {
    /// Asks each address in turn, the next as soon as one has answered or `stagger` has passed.
    /// It ends early once `is_enough`.
    pub async fn take(
        dialer: &Dialer,
        addresses: &[String],
        stagger: Duration,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let ask = |address| async move { (address, tell(dialer, address).await) };
        let (mut unasked, mut asked) = (addresses.iter(), FuturesUnordered::new());
        let mut survey = Self::default();
        while !is_enough(&survey) {
            asked.extend(unasked.next().map(String::as_str).map(ask));
            let patience = if unasked.len() > 0 { stagger } else { Duration::MAX };
            match timeout(patience, asked.next()).await {
                Err(_) => {}
                Ok(Some((_, Ok(witness)))) if survey.of(witness.keeper).is_some() => {}
                Ok(Some((_, Ok(witness)))) => survey.witnesses.push(witness),
                Ok(Some((address, Err(why)))) => survey.failures.push((address.into(), why)),
                Ok(None) => break,
            }
        }
        survey
    }

    /// Asks all the addresses again and again, until a survey `is_enough` or `patience` has run out.
    pub(crate) async fn repeat_until(
        dialer: &Dialer,
        addresses: &[String],
        patience: Duration,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Self {
        let (began, mut retries) = (Instant::now(), Retries::default());
        loop {
            let survey = Self::take(dialer, addresses, Duration::ZERO, |_| false).await;
            if is_enough(&survey) || began.elapsed() >= patience {
                return survey;
            }
            retries.wait().await;
        }
    }

    /// The keeper whose view to work from. It has the dialer's history, if that has one.
    pub async fn find_view(
        dialer: &Dialer,
        seeds: &[String],
        stagger: Duration,
    ) -> Result<(Arc<View>, Witness), ConnectError> {
        if seeds.is_empty() {
            return Err(ConnectError::Settings("no keeper's address was given".into()));
        }
        let bound = dialer.history();
        let is_enough = |survey: &Self| {
            survey.best(bound).is_some_and(|(view, witness)| {
                bound.is_some()
                    || witness.is_serving()
                    || 2 * survey.votes_for(view.history) > seeds.len()
            })
        };
        let survey = Self::take(dialer, seeds, stagger, is_enough).await;
        let best = survey.best(bound).map(|(view, witness)| (view.clone(), witness.clone()));
        best.ok_or_else(|| survey.complaint(bound))
    }

    pub fn of(&self, keeper: NodeId) -> Option<&Witness> {
        self.witnesses.iter().find(|witness| witness.keeper == keeper)
    }

    pub fn votes_for(&self, history: TimelineId) -> usize {
        self.witnesses.iter().filter(|it| it.standing.history() == Some(history)).count()
    }

    /// The newest view of the history that serves or, failing that, that has the most keepers.
    /// `None` if two histories tie.
    pub fn best(&self, bound: Option<TimelineId>) -> Option<(&Arc<View>, &Witness)> {
        let members = self.witnesses.iter().filter_map(|witness| Some((witness.view()?, witness)));
        let members = members.filter(|(view, _)| bound.is_none_or(|it| it == view.history));
        let rank = |(view, witness): &(&Arc<View>, &Witness)| {
            (witness.is_serving(), self.votes_for(view.history))
        };
        let best = members.clone().max_by_key(|it| (rank(it), it.0.version))?;
        let mut rivals = members.filter(|(view, _)| view.history != best.0.history);
        rivals.all(|rival| rank(&rival) < rank(&best)).then_some(best)
    }

    /// Why [`Survey::best`] found nothing.
    pub fn complaint(&self, bound: Option<TimelineId>) -> ConnectError {
        let describe = |witness: &Witness| {
            let address = &witness.address;
            if let Affiliation::Arriving(arriving) = &witness.standing {
                return format!("{address}: {}", arriving.waits_for);
            }
            match (witness.standing.history(), bound) {
                (None, _) => format!("{address}: it waits for `twinrun found`, or for its peers"),
                (Some(theirs), None) => format!("{address}: it has timeline {theirs}"),
                (Some(theirs), Some(ours)) => {
                    format!("{address}: it has timeline {theirs}, and this node has {ours}")
                }
            }
        };
        let answers = self.witnesses.iter().map(describe).collect();
        ConnectError::after(&self.failures, answers)
    }
}

impl Witness {
    pub fn is_serving(&self) -> bool {
        matches!(self.standing, Affiliation::Member { is_serving: true, .. })
    }

    /// `None` also if nothing could be routed by it.
    pub fn view(&self) -> Option<&Arc<View>> {
        let Affiliation::Member { view, .. } = &self.standing else { return None };
        view.with_role(Role::Keeper).next().is_some().then_some(view)
    }
}

/// Gives the keeper at `address` an operator's order.
pub async fn order(
    dialer: &Dialer,
    address: &str,
    order: StandingAsk,
) -> Result<Result<Affiliation, NotFounded>, DialError> {
    Ok(ask(dialer, (address, None), order, ORDER_TIME).await?.2)
}

/// The answer of the process that the keeper at `relay` reaches under the dialer's name, if any.
pub async fn find_namesake(dialer: &Dialer, relay: &str) -> Option<Affiliation> {
    ask(dialer, (relay, None), StandingAsk::FindNamesake, ANSWER_TIME).await.ok()?.2.ok()
}

/// Dials a keeper as its peers do, which for a founder is at the address in the configuration.
pub async fn find_keeper(dialer: &Dialer, view: &View, keeper: NodeId) -> Option<Affiliation> {
    let target = (&*view.nodes.get(&keeper)?.address, Some(keeper));
    ask(dialer, target, StandingAsk::Tell, ANSWER_TIME).await.ok()?.2.ok()
}

/// What the keeper at `address` says of itself.
pub async fn tell(dialer: &Dialer, address: &str) -> Result<Witness, DialError> {
    let (keeper, incarnation, standing) =
        ask(dialer, (address, None), StandingAsk::Tell, ANSWER_TIME).await?;
    let standing = standing.map_err(|why| match why {
        NotFounded::MayNotRead => DialError::Rejected(why.to_string()),
        _ => DialError::Lost(why.to_string()),
    })?;
    Ok(Witness { keeper, incarnation, address: address.into(), standing })
}

async fn ask(
    dialer: &Dialer,
    (address, expected): (&str, Option<NodeId>),
    ask: StandingAsk,
    patience: Duration,
) -> Result<(NodeId, Incarnation, Result<Affiliation, NotFounded>), DialError> {
    let connection = dialer.dial(address, expected, Purpose::Affiliation).await?;
    let keeper = connection.peer.id().expect("only nodes accept links");
    let (sender, mut receiver) = connection.split::<_, StandingReply>();
    sender.send(&ask);
    let reply = timeout(patience, receiver.recv()).await;
    let reply = reply.map_err(|_| DialError::Lost(format!("no answer in {patience:?}")))?;
    let reply = reply.map_err(|why| DialError::Lost(why.to_string()))?.open();
    let (incarnation, standing) =
        reply.ok_or_else(|| DialError::Lost("its answer was damaged".into()))?;
    Ok((keeper, incarnation, standing))
}

#[cfg(test)]
mod tests {
    use twinrun_proto::view::{Node, Shape};

    use super::*;

    /// Each keeper's history, and whether it serves.
    fn survey(keepers: &[(u64, bool)]) -> Survey {
        let witness = |(number, &(history, is_serving))| {
            let founders = vec![Node::named("keeper", Role::Keeper)];
            let view = View::founding(Shape { copies: 3, shards: 1 }, founders);
            let view = Arc::new(View { history: TimelineId(history), ..view });
            let standing = Affiliation::Member {
                view,
                is_serving,
                is_on_probation: false,
                machine: "machine".into(),
            };
            let (keeper, incarnation) = (NodeId(number), Incarnation(0));
            Witness { keeper, incarnation, address: String::new(), standing }
        };
        Survey { witnesses: (1..).zip(keepers).map(witness).collect(), failures: Vec::new() }
    }

    #[test]
    fn a_history_that_serves_beats_a_larger_one_and_a_tie_chooses_neither() {
        for (keepers, bound, chosen) in [
            (&[(1, false)][..], None, Some(1)),
            (&[(1, false), (2, false), (2, false)], None, Some(2)),
            (&[(1, false), (1, false), (2, true)], None, Some(2)),
            (&[(1, false), (2, false)], None, None),
            (&[(1, true), (2, true)], None, None),
            (&[(1, false), (2, true)], Some(1), Some(1)),
            (&[(2, true)], Some(1), None),
        ] {
            let best = survey(keepers).best(bound.map(TimelineId)).map(|(view, _)| view.history.0);
            assert_eq!(best, chosen, "{keepers:?}");
        }
    }
}
