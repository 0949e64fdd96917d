//! What the manual says of an invocation whose commits a forced recovery has lost, all of them.

use std::time::Duration;

use twinrun_client::{Answer, Invocation, Question};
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

    fn read_purse(&mut self, key: &str) -> Purse {
        let answer = self.ask(PATIENT, [Question::Read(purse(key))]).remove(0);
        let Ok(Answer::State(record)) = answer else { panic!("{answer:?}") };
        record.map(|it| serde_json::from_slice(&it.value).unwrap()).unwrap_or_default()
    }
}

/// One order is an atomic call that posts a fee. The other is a plain handler whose send starts an
/// atomic call. Shard 0 loses both, and shard 1 keeps all that they have sent.
#[test]
fn a_repeat_of_an_invocation_that_was_lost_whole_makes_its_sends_again() {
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
        (&payer, "pay", Leg { jar: Some(jar.clone()), ..call(&payer, &payee) }),
        (&sender, "post", call(&caller, &callee)),
    ];
    let run_orders = |cluster: &mut Cluster| {
        let questions = (orders.iter()).map(|(to, handler, leg)| {
            Invocation::new(purse(to), handler, "k", leg).unwrap().into()
        });
        for answer in cluster.ask(PATIENT, questions) {
            assert!(matches!(answer, Ok(Answer::Concluded(_))), "{answer:?}");
        }
        cluster.run_for(SECOND);
        let parts = [&payer, &payee, &caller, &callee].map(|it| cluster.read_purse(it).lines.len());
        (parts, cluster.read_purse(&jar).fees)
    };

    let mut keepers = cluster.keepers();
    keepers.sort_by_key(|it| Some(*it) == cluster.leader(&purse(&payer)));
    cluster.withhold_log(ShardId(0), keepers[0]);
    assert_eq!(run_orders(&mut cluster), ([1, 1, 1, 1], 1));
    cluster.cut_power(keepers[0]);
    cluster.tamper(|_, _, _| {});
    keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    keepers.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    cluster.search_for_half_done_calls().unwrap();

    // No call is half done, so the operator's only sign is the range of the first sends.
    let listed = cluster.parked_sends().unwrap();
    let is_range = |it: &twinrun_proto::admin::ParkedSend| {
        it.send.is_none() && it.reason.contains("from shard 0, which then lost the commits")
    };
    assert!(listed.iter().any(is_range) && listed.iter().all(|it| it.send.is_none()), "{listed:?}");
    assert_eq!(run_orders(&mut cluster), ([1, 1, 2, 2], 2));
}
