//! Reaches every keeper that can be found, although their views may disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use twinrun_client::calls::Destination;
use twinrun_client::survey::{self, Survey, Witness};
use twinrun_client::{Access, Client, Error, Patience};
use twinrun_keeper::recovery::Presence;
use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, LaneAsk};
use twinrun_proto::view::{Node, Role, View};

use crate::remote::output::remark;

const ANSWER_WITHIN: Patience = Patience::insisting(Duration::from_secs(5));

pub struct Keepers {
    client: Client,
    found: Vec<NodeId>,
}

impl Keepers {
    /// Those that answer at a seed, or at an address in the view of another that answers.
    ///
    /// Fails if two processes answer as one keeper. A roll call has room for only one, and the other
    /// may have the best log, as when a machine returns after it was replaced with an empty disk.
    pub async fn find(access: &Access) -> anyhow::Result<Self> {
        let dialer = access.dialer()?;
        let (first, _) = Survey::find_view(&dialer, &access.seeds, Duration::ZERO).await?;
        let (mut unasked, mut asked) = (access.seeds.clone(), BTreeSet::new());
        let (mut nodes, mut processes) = (BTreeMap::new(), BTreeMap::new());
        while !unasked.is_empty() {
            let answers = join_all(unasked.iter().map(|it| survey::tell(&dialer, it))).await;
            asked.extend(unasked.drain(..));
            for witness in answers.into_iter().flatten() {
                if witness.standing.history() == Some(first.history) {
                    let known = processes.entry(witness.keeper).or_insert_with(|| witness.clone());
                    check_same_process(known, &witness)?;
                }
                if let Some(view) = witness.view().filter(|it| it.is_of_the_cluster_of(&first)) {
                    unasked.extend(view.with_role(Role::Keeper).map(|it| it.1.address.clone()));
                    let node = Node { address: witness.address, ..Node::named("", Role::Keeper) };
                    nodes.entry(witness.keeper).or_insert(node);
                } else {
                    remark(&format!(
                        "warning: the keeper at {} runs, but has not joined this cluster. See what \
                         its /healthz says before you name it as gone",
                        witness.address
                    ));
                }
            }
            unasked.sort();
            unasked.dedup();
            unasked.retain(|address| !asked.contains(address));
        }
        // A client dials by its view. No keeper's may replace this one, which has every address.
        let found = nodes.keys().copied().collect();
        let addresses = View { version: u64::MAX, nodes, ..View::clone(&first) };
        let client = Client::from_view(Arc::new(addresses), dialer).with_patience(ANSWER_WITHIN);
        Ok(Self { client, found })
    }

    /// Leaves out those that do not answer.
    pub async fn call_roll(&self) -> Result<BTreeMap<NodeId, Presence>, Error> {
        let answers = join_all(self.found.iter().map(|it| self.ask(*it, LaneAsk::RollCall))).await;
        let mut present = BTreeMap::new();
        for (keeper, answer) in self.found.iter().zip(answers) {
            match answer {
                Ok(answer) => present.extend(Presence::from_answer(answer).map(|it| (*keeper, it))),
                Err(denial @ Error::Forbidden(_)) => return Err(denial),
                Err(_) => {}
            }
        }
        Ok(present)
    }

    pub async fn ask(&self, keeper: NodeId, ask: LaneAsk) -> Result<AdminAnswer, Error> {
        self.client.admin().ask(Destination::Keeper(keeper), AdminAsk::Lane(ask)).await
    }
}

fn check_same_process(one: &Witness, other: &Witness) -> Result<(), Error> {
    if one.incarnation == other.incarnation {
        return Ok(());
    }
    Err(Error::Conflict(format!(
        "nothing was done: two processes answer as one keeper, at {} and {}. Stop one, and keep \
         the one whose disk served last",
        one.address, other.address
    )))
}
