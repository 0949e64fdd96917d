//! Reaches every keeper that can be found, although their views may disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use twinrun_client::calls::Destination;
use twinrun_client::survey::Survey;
use twinrun_client::{Access, Client, ConnectError, Error, Patience};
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
    pub async fn find(access: &Access) -> Result<Self, ConnectError> {
        let dialer = access.dialer()?;
        let (first, _) = Survey::find_view(&dialer, &access.seeds, Duration::ZERO).await?;
        let (mut unasked, mut asked) = (access.seeds.clone(), BTreeSet::new());
        let mut nodes = BTreeMap::new();
        while !unasked.is_empty() {
            let survey = Survey::take(&dialer, &unasked, Duration::ZERO, |_| false).await;
            asked.extend(unasked.drain(..));
            for witness in survey.witnesses {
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
