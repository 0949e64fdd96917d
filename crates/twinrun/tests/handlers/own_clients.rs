//! What an `admin` token can do through a client of its holder's own making.

use twinrun_client::Error;
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::effect::{ClaimReport, EffectKey, Fate, Token, Unsent};
use twinrun_proto::{Incarnation, InvocationId, NodeId, Sealed, ShardId};

use crate::builds::operate;
use crate::lab::Lab;

#[tokio::test]
async fn a_policy_that_a_client_gives_to_one_shard_is_refused_or_audited() {
    let lab = Lab::start(6, &[]).await;
    let records = async || operate(&lab, "audit").await["records"].as_array().unwrap().len();
    operate(&lab, "service pause bank").await;
    let (admin, before) = (lab.client.admin(), records().await);
    let mut resumed = admin.current_policies().await.unwrap();
    resumed.services.get_mut("bank").unwrap().paused = false;
    resumed.changed.values_mut().chain([&mut resumed.revision]).for_each(|it| *it += 1);
    let answer = admin.ask_shard(ShardId(0), ShardAsk::LogPolicies(Sealed::new(resumed))).await;
    assert!(answer.is_err() || records().await > before, "the audit log lacks the change");
}

#[tokio::test]
async fn only_a_worker_reports_on_its_claims() {
    let (lab, shard) = (Lab::start(6, &[]).await, ShardId(0));
    let (worker, incarnation) = (NodeId::of("worker-0"), Incarnation(1));
    let token = Token { worker, incarnation, shard, term: 1, number: 1 };
    let key = EffectKey::new(shard, InvocationId([0; 16]), 0);
    let report = ClaimReport::new(token, key, Fate::Unsent(Unsent::Unreachable("refused".into())));
    let answer = lab.client.admin().ask_shard(shard, ShardAsk::Report(report)).await;
    assert!(
        matches!(answer, Err(Error::Forbidden(_))),
        "a client may speak for a worker: {answer:?}"
    );
}
