//! What the manual says of an invocation whose commits a forced recovery has lost, all of them.

use std::time::Duration;

use twinrun_client::{Answer, Invocation, Question};
use twinrun_proto::admin::SendAction;
use twinrun_proto::{Name, ShardId};

use super::handlers::{Leg, Purse};
use super::{purse, random_leg};
use crate::workload::PATIENT;
use crate::{Cluster, Image, Plan};

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    pub(super) fn purses_on<const N: usize>(&self, shard: u16) -> [Name; N] {
        let view = self.newest_view();
        let keys = (0..).map(|nth| Name::from(format!("p{nth}")));
        let mut keys = keys.filter(|key| view.shard_of(&purse(key)) == ShardId(shard));
        std::array::from_fn(|_| keys.next().unwrap())
    }

    pub(super) fn read_purse(&mut self, key: &str) -> Purse {
        let answer = self.ask(PATIENT, [Question::Read(purse(key))]).remove(0);
        let Ok(Answer::State(record)) = answer else { panic!("{answer:?}") };
        record.map(|it| serde_json::from_slice(&it.value).unwrap()).unwrap_or_default()
    }
}

/// One order is an atomic call that posts a fee. The other is a plain handler whose send starts an
/// atomic call. Shard 0 loses both, and shard 1 keeps all that they have sent.
fn lose_two_orders() -> (Cluster, impl Fn(&mut Cluster) -> ([usize; 4], i64)) {
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.shape.shards) = (3, 2);
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    let ([payer, payee, sender], [jar, caller, callee]) =
        (cluster.purses_on(0), cluster.purses_on(1));
    let leg = random_leg(&mut cluster.world.dice, 0, std::slice::from_ref(&payer), &[]);
    let leg = Leg { amount: 1, onward: Vec::new(), refuses: false, sends_thanks: false, ..leg };
    let call = |from: &Name, to: &Name| {
        let onward = vec![Leg { to: to.clone(), ..leg.clone() }];
        Leg { to: from.clone(), onward, ..leg.clone() }
    };
    let orders = [
        (payer.clone(), "pay", Leg { jar: Some(jar.clone()), ..call(&payer, &payee) }),
        (sender, "post", call(&caller, &callee)),
    ];
    let mut keepers = cluster.keepers();
    keepers.sort_by_key(|it| Some(*it) == cluster.leader(&purse(&payer)));
    let run_orders = move |cluster: &mut Cluster| {
        let questions = (orders.iter()).map(|(to, handler, leg)| {
            Invocation::new(purse(to), handler, "k", leg).unwrap().into()
        });
        cluster.ask(PATIENT, questions);
        cluster.run_for(SECOND);
        let parts = [&payer, &payee, &caller, &callee].map(|it| cluster.read_purse(it).lines.len());
        (parts, cluster.read_purse(&jar).fees)
    };

    cluster.withhold_log(ShardId(0), keepers[0]);
    assert_eq!(run_orders(&mut cluster), ([1, 1, 1, 1], 1));
    cluster.cut_power(keepers[0]);
    cluster.tamper(|_, _, _| {});
    keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    keepers.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    (cluster, run_orders)
}

#[test]
fn a_lost_invocation_whose_sends_remain_is_listed_and_never_runs_again() {
    let (mut cluster, run_orders) = lose_two_orders();
    cluster.search_for_half_done_calls().unwrap();
    assert_eq!(run_orders(&mut cluster), ([0, 0, 1, 1], 1));

    let mut listed = cluster.parked_sends().unwrap();
    let lost = "from shard 0, which then lost the commits";
    assert!(listed.iter().any(|it| it.send.is_none() && it.reason.contains(lost)), "{listed:?}");
    let mut sends = listed.iter().filter_map(|it| it.send.as_ref());
    assert!(sends.all(|it| it.handler == "(lost call)"), "{listed:?}");
    listed.retain(|it| it.reason.starts_with("the invocation under the key \"k\" of purse/"));
    assert_eq!(listed.len(), 2);
    listed.iter().for_each(|it| _ = cluster.intervene(it.id, SendAction::Discard));
    assert_eq!(run_orders(&mut cluster), ([0, 0, 1, 1], 1));
}

#[test]
fn a_lost_invocation_that_is_repeated_before_the_search_makes_its_sends_once() {
    let (mut cluster, run_orders) = lose_two_orders();
    run_orders(&mut cluster);
    cluster.search_for_half_done_calls().unwrap();
    cluster.run_for(70 * SECOND);
    let ([.., caller, _], _) = run_orders(&mut cluster);
    assert_eq!(caller, 1, "its send has run twice");
}
