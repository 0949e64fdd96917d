//! Which build runs an invocation through trials, rollbacks and deployments.

use twinrun_client::Question;
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::deployment::Fence;
use twinrun_proto::view::{Change, Trial};
use twinrun_proto::{BuildId, Sealed, ShardId};

use super::puppets::{Step, app};
use super::stage::{SECOND, crowd, one_schema, puppet, stage, two_schemas};
use crate::workload::PATIENT;
use crate::{Cluster, Services};

/// Tries build 2. Gives a puppet that the trial has written, and those outside its share.
pub(super) fn start_trial(cluster: &mut Cluster) -> (String, Vec<String>) {
    let trial = Trial { build: BuildId(2), percent: 10 };
    cluster.enact(Change::TryBuild(trial));
    let (mut inside, outside): (Vec<_>, Vec<_>) =
        crowd().into_iter().partition(|key| trial.covers(&puppet(key)));
    assert_eq!(cluster.play(&inside[0], &[Step::Grow(1)]), Ok(2));
    (inside.remove(0), outside)
}

fn call_across_trial(is_inwards: bool) {
    let mut cluster = stage(two_schemas, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    let (caller, callee) = if is_inwards { (&outside[0], &tried) } else { (&tried, &outside[0]) };
    let answer = cluster.play(caller, &[Step::Call(callee.into())]);
    assert_schema_is_known(answer, "the trial stops an atomic call");

    // The trial now has the entity that this call has written, and still no other.
    let [written, untouched] = [&outside[0], &outside[1]];
    assert_eq!(cluster.play(written, &[Step::Ask, Step::Grow(1)]), Ok(2));
    assert_eq!(cluster.query(written, &[Step::Read]), Ok(2));
    assert_eq!(cluster.play(written, &[Step::Grow(1), Step::Post(untouched.into())]), Ok(2));
    let sends = vec![Step::Send(written.into()); 20];
    assert_eq!(cluster.play(untouched, &sends), Ok(1));
    cluster.run_for(SECOND);
    for mark in ["a send is parked", "copies diverged"] {
        assert_eq!(cluster.tally().marks.get(mark), None, "{mark}");
    }
}

fn assert_schema_is_known(answer: Result<u64, String>, otherwise: &str) {
    assert!(!format!("{answer:?}").contains("has schema 2"), "{otherwise}: {answer:?}");
    answer.unwrap();
}

#[test]
fn an_entity_on_trial_with_a_later_schema_can_be_called_from_outside_the_share() {
    call_across_trial(true);
}

#[test]
fn an_entity_on_trial_with_a_later_schema_can_call_one_outside_the_share() {
    call_across_trial(false);
}

#[test]
fn a_busy_entity_on_trial_with_a_later_schema_serves_its_outside_callers() {
    let mut cluster = stage(two_schemas, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    let steps = [Step::Grow(1), Step::Call(tried.into())];
    cluster.keep_playing(&outside[5..], &steps, 1000, 2 * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.has_delegated());
    for caller in &outside[..10] {
        assert_eq!(cluster.play(caller, &steps), Ok(2));
    }
}

#[test]
fn a_call_that_only_the_trial_can_run_is_put_off_while_its_workers_are_down() {
    let mut cluster = stage(two_schemas, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    cluster.workers().into_iter().skip(6).for_each(|worker| cluster.kill(worker));
    let answer = cluster.play(&outside[0], &[Step::Call(tried.into())]);
    assert!(answer.unwrap_err().contains("has schema 2"));
    assert_eq!(cluster.play(&outside[0], &[Step::Grow(1)]), Ok(1));
}

#[test]
fn a_call_that_leaves_a_trial_after_its_prelude_uses_up_no_retry() {
    let mut cluster = stage(one_schema, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    let steps =
        [Step::Ask, Step::OnlyInBuild(2, Box::new(Step::Ask)), Step::Call((&outside[0]).into())];
    assert_eq!(cluster.play(&tried, &steps), Ok(1));
    assert_eq!(cluster.tally().marks.get("copies diverged"), None);
}

/// For the next second, puppets outside the share keep one inside it busy, whose key this gives.
fn busy_on_trial(first_step: Step) -> (Cluster, String) {
    let mut cluster = stage(one_schema, &[6, 6]);
    let (tried, outside) = start_trial(&mut cluster);
    let only_on_trial = Step::OnlyInBuild(2, Box::new(first_step.clone()));
    let steps = [first_step, only_on_trial, Step::Call(tried.as_str().into())];
    cluster.keep_playing(&outside, &steps, 1000, 2 * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.has_delegated());
    (cluster, tried)
}

#[test]
fn a_trial_runs_no_prelude_for_the_outside_callers_of_a_busy_entity() {
    let (mut cluster, _) = busy_on_trial(Step::Ask);
    cluster.run_for(2 * SECOND);
    let divergences = cluster.tally().marks.get("copies diverged").copied();
    assert_eq!(divergences, None, "the trial's code has run outside its share");
}

#[test]
fn a_trial_answers_the_queries_of_its_entity_while_outsiders_keep_that_busy() {
    let (mut cluster, tried) = busy_on_trial(Step::Grow(1));
    for _ in 0..100 {
        let build = cluster.query(&tried, &[Step::Read]).unwrap();
        assert_eq!(build, 2, "the active build answers for an entity on trial");
    }
}

#[test]
fn a_rolled_back_build_stores_no_later_schema_once_a_third_is_active() {
    let mut cluster = stage(two_schemas, &[6, 6, 6]);
    let [active, withdrawn, corrected] = [1, 2, 3].map(BuildId);
    cluster.enact(Change::ActivateBuild(withdrawn));
    let slow = cluster.cue("ann", &[Step::Sleep(4 * SECOND), Step::Grow(1)]);
    cluster.begin_after(SECOND / 10, slow.clone());
    cluster.run_for(SECOND);

    // This is the fence that `build rollback` puts up before it counts.
    let view = cluster.newest_view();
    let (timeline, issued_at) = (view.history, view.added.revisions.latest);
    let ((id, until), builds) = (Default::default(), [withdrawn].into());
    let fence = Fence { id, timeline, builds, issued_at, until, active };
    cluster
        .ask_shard(PATIENT, ShardId(0), ShardAsk::Fence(Sealed::new((fence, 30 * SECOND))))
        .unwrap();
    cluster.enact(Change::RollBack(withdrawn));
    cluster.enact(Change::ActivateBuild(corrected));

    cluster.run_for(5 * SECOND);
    cluster.commit::<u64>(slow).unwrap();
    let answer = cluster.play("ann", &[Step::Grow(1)]);
    assert_schema_is_known(answer, "the withdrawn build has stranded the entity");
}

#[test]
fn a_paid_call_that_a_deployment_takes_off_its_tape_ends_without_a_second_crew() {
    deploy_while_paying(&[Step::Grow(1), Step::OnlyInBuild(2, Box::new(Step::Ask)), Step::PayNow]);
}

#[test]
fn a_paid_call_ends_at_once_if_the_new_build_begins_it_with_a_prelude() {
    for added in [Step::Ask, Step::Sleep(SECOND)] {
        deploy_while_paying(&[Step::OnlyInBuild(2, Box::new(added)), Step::Grow(1), Step::PayNow]);
    }
}

pub(super) fn begin_paying(cluster: &mut Cluster, key: &str, steps: &[Step]) -> Question {
    cluster.set_services(Services { bank: 2 * SECOND, ..Services::SOUND });
    let paying = cluster.cue(key, steps);
    cluster.begin_after(SECOND / 10, paying.clone());
    assert!(cluster.run_until(5 * SECOND, |it| !it.outside.payouts.is_empty()));
    paying
}

fn deploy_while_paying(steps: &[Step]) {
    let mut cluster = stage(one_schema, &[5]);
    let paying = begin_paying(&mut cluster, "ann", steps);
    cluster.workers().into_iter().for_each(|worker| cluster.deploy(worker, BuildId(2)));
    let answer = cluster.commit::<u64>(paying);
    assert!(format!("{answer:?}").contains("a new build could not go on"), "{answer:?}");
    assert_eq!(cluster.outside.payouts.len(), 1);
    assert_eq!(cluster.play("bob", &[Step::Grow(1)]), Ok(2));
    assert_eq!(
        cluster.play("ann", &[Step::Grow(1)]),
        Ok(2),
        "the paid call still holds its entity"
    );
}

#[test]
fn a_corrected_trial_resumes_a_paid_call_on_a_state_that_the_active_build_cannot_read() {
    let program = |build| if build == BuildId(3) { app::<3, 2>() } else { two_schemas(build) };
    let mut cluster = stage(program, &[6, 6, 6]);
    let (tried, _) = start_trial(&mut cluster);
    let paying = begin_paying(&mut cluster, &tried, &[Step::Grow(1), Step::PayNow]);
    cluster.enact(Change::TryBuild(Trial { build: BuildId(3), percent: 1 }));
    cluster.workers().into_iter().skip(6).take(6).for_each(|worker| cluster.kill(worker));
    // The payout's sender may be among them, and its claim must then run out.
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.commit::<u64>(paying), Ok(3), "the paid call still holds its entity");
    assert_eq!(cluster.outside.payouts.len(), 1);
}
