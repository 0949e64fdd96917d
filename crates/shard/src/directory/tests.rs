use std::time::Duration;

use twinrun_proto::evidence::{Charge, Evidence, Testimony};
use twinrun_proto::order::{Order, Policies, ServiceEdit};
use twinrun_proto::outcome::{AttemptId, Execution, Member};
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::version::{Version, Versions};
use twinrun_proto::view::{Change, Node, Role, Shape, ShardEpoch, Trial, Trust, View};
use twinrun_proto::{BuildId, MachineId, NodeId, Seal, Sealed, ShardId, Timestamp, codec};

use super::{apply, apply_logged};

const DAY: Duration = Duration::from_secs(24 * 3600);
const TRUTH: Seal = Seal(1);

struct Directory {
    view: View,
    now: Timestamp,
    attempts: u64,
}

fn node(name: &str, role: Role, build: Option<u64>) -> Node {
    let (name, machine, build) = (name.into(), name.into(), build.map(BuildId));
    Node {
        name,
        role,
        address: "127.0.0.1:1".into(),
        machine,
        zone: None,
        build,
        versions: Default::default(),
    }
}

fn member(worker: usize) -> Member {
    let name = format!("w{worker}");
    Member { node: NodeId::of(&name), machine: MachineId::of(&name) }
}

impl Directory {
    fn new(workers: usize) -> Self {
        let keepers = ["k0", "k1", "k2"].map(|name| node(name, Role::Keeper, None));
        let view = View::founding(Shape { copies: 3, shards: 4 }, keepers.into());
        let mut directory = Self { view, now: Timestamp(0), attempts: 0 };
        directory.join(0..workers, 1);
        directory
    }

    fn join(&mut self, workers: std::ops::Range<usize>, build: u64) {
        for worker in workers {
            self.accept(Change::Join(node(&format!("w{worker}"), Role::Worker, Some(build))));
        }
    }

    /// Also checks that a later repeat does nothing.
    fn accept(&mut self, change: Change) {
        apply(&mut self.view, &change, self.now).unwrap();
        let mut again = self.view.clone();
        apply(&mut again, &change, self.now + DAY).unwrap();
        assert_eq!(again, self.view, "{change:?} is not idempotent");
    }

    fn refuse(&mut self, change: Change, reason: &str) {
        let before = self.view.clone();
        let error = apply(&mut self.view, &change, self.now).unwrap_err();
        assert!(error.contains(reason), "{error}");
        assert_eq!(before, self.view);
    }

    /// A worker that went wrong so many times on one tape.
    fn evidence(&mut self, worker: usize, times: u64) -> Evidence {
        self.attempts += 100;
        let attempt =
            |offset| AttemptId { shard: ShardId(0), term: 1, number: self.attempts + offset };
        let (entity, origin) = ("account/a".parse().unwrap(), Origin::Client { key: "k".into() });
        let subject = Request::new(entity, origin, "deposit".into(), "1".into()).subject;
        let (build, input) = (BuildId(1), Seal(0));
        let testify = |by, attempt, outcome| {
            let attestation =
                Execution::sealed(attempt, build, &subject, input, outcome).attestation(by);
            Testimony { by, attempt, outcome, attestation }
        };
        let own = (0..times).map(|time| testify(member(worker), attempt(time), Seal(2 + time)));
        let charge = Charge::Differed(own.collect());
        let witnesses = [100, 101].map(|by| testify(member(by), attempt(1), TRUTH)).into();
        let (attempt, handler, accused) = (attempt(0), "deposit".into(), member(worker));
        Evidence { attempt, build, subject, handler, input, accused, charge, witnesses }
    }

    fn strike(&mut self, worker: usize, times: u64) {
        let evidence = self.evidence(worker, times);
        self.accept(Change::Strike(Box::new(evidence)));
    }

    fn quarantined(&self) -> Vec<usize> {
        (0..20).filter(|worker| self.view.is_quarantined(member(*worker).machine)).collect()
    }
}

#[test]
fn a_build_is_incoming_only_from_a_restart_under_an_active_name_until_it_takes_over() {
    let mut directory = Directory::new(8);
    for (workers, build, incoming) in [
        (10..12, 2, None),
        (10..12, 3, None),
        (0..1, 1, None),
        (0..1, 4, Some(4)),
        (0..1, 5, Some(5)),
        (1..5, 5, None),
    ] {
        directory.join(workers, build);
        let stored = twinrun_proto::codec::encode(&directory.view);
        let view: View = twinrun_proto::codec::decode(&stored).unwrap();
        assert_eq!(view.added.incoming_build, incoming.map(BuildId));
    }
}

#[test]
fn a_build_is_no_longer_incoming_once_its_canaries_have_gone_back_or_been_removed() {
    let mut directory = Directory::new(7);
    for (workers, build, incoming) in [
        (0..2, 2, Some(2)),
        // The active build has no machine to spare, so the deployment could not begin again.
        (0..1, 1, Some(2)),
        (1..2, 1, None),
        (10..13, 2, None),
        (0..1, 2, Some(2)),
        (0..1, 1, None),
        (0..1, 3, Some(3)),
    ] {
        directory.join(workers.clone(), build);
        assert_eq!(directory.view.added.incoming_build, incoming.map(BuildId), "{workers:?}");
    }
    directory.accept(Change::Remove("w0".into()));
    assert_eq!(directory.view.added.incoming_build, None);
}

#[test]
fn removing_the_workers_of_a_staged_build_does_not_activate_it() {
    let mut directory = Directory::new(2);
    directory.join(10..16, 2);
    for worker in 10..16 {
        directory.accept(Change::Remove(format!("w{worker}").as_str().into()));
        assert_eq!(directory.view.builds.active, Some(BuildId(1)));
    }
}

#[test]
fn a_join_that_cannot_be_is_refused() {
    let mut directory = Directory::new(1);
    directory.refuse(Change::Join(node("a b", Role::Worker, None)), "node name");
    directory.refuse(Change::Join(node("k0", Role::Worker, None)), "another role");
    let moved = Node { machine: "k1".into(), ..node("k0", Role::Keeper, None) };
    directory.refuse(Change::Join(moved), "share a shard");
    directory.refuse(Change::Remove("k0".into()), "holds shards");
    directory.accept(Change::Remove("w0".into()));
    assert_eq!(directory.view.nodes.len(), 3);
}

#[test]
fn evidence_that_workers_did_not_attest_is_refused() {
    let mut directory = Directory::new(15);
    let forgeries: [fn(&mut Evidence); 7] = [
        |evidence| evidence.accused = member(2),
        |evidence| evidence.input = Seal(9),
        |evidence| evidence.witnesses.truncate(1),
        |evidence| evidence.witnesses[1] = evidence.witnesses[0],
        |evidence| evidence.witnesses[1].attestation.0 ^= 1,
        |evidence| evidence.charge = Charge::Differed(Vec::new()),
        |evidence| evidence.charge = Charge::Misrecorded("anything".into()),
    ];
    for forge in forgeries {
        let mut evidence = directory.evidence(1, 3);
        forge(&mut evidence);
        directory.refuse(Change::Remand(Box::new(evidence.clone())), "evidence is refused");
        directory.refuse(Change::Strike(Box::new(evidence)), "evidence is refused");
    }
}

#[test]
fn a_second_strike_quarantines_and_a_restart_clears_nothing() {
    let mut directory = Directory::new(15);
    directory.strike(1, 1);
    assert!(directory.quarantined().is_empty());
    directory.now = directory.now + 30 * DAY;
    directory.join(1..2, 1);
    directory.strike(1, 1);
    directory.accept(Change::Remove("w1".into()));
    directory.join(1..2, 1);
    assert_eq!(directory.quarantined(), [1]);
}

#[test]
fn strikes_that_fall_everywhere_raise_the_alarm() {
    let mut directory = Directory::new(15);
    (0..150).for_each(|strike| directory.strike(strike % 15, 1));
    assert!(directory.quarantined().is_empty());
    assert!(directory.view.alarm.as_ref().unwrap().message.contains("suspect the handler"));
    directory.accept(Change::ClearAlarm);
    assert_eq!(directory.view.alarm, None);
}

#[test]
fn quarantine_is_capped() {
    for (workers, expected) in [(15, &[0, 1, 2][..]), (6, &[0]), (3, &[])] {
        let mut directory = Directory::new(workers);
        (0..workers).for_each(|worker| directory.strike(worker, 3));
        assert_eq!(directory.quarantined(), expected);
        assert!(directory.view.alarm.is_some());
    }
}

#[test]
fn conclusive_evidence_quarantines_up_to_half_and_leaves_a_crew() {
    let (old, new) = (Version::RELEASE_0_4, Version::CONCLUSIVE_QUARANTINES);
    // Against two witnesses, 23 faults are conclusive.
    for (protocol, workers, faults, expected) in
        [(new, 15, 23, 7), (new, 6, 23, 3), (new, 4, 23, 1), (new, 15, 22, 3), (old, 15, 23, 3)]
    {
        let mut directory = Directory::new(workers);
        directory.view.protocol = protocol;
        (0..workers).for_each(|worker| directory.strike(worker, faults));
        assert_eq!(directory.quarantined().len(), expected, "{workers} workers, {faults} faults");
        assert!(directory.view.alarm.is_some());
    }
}

#[test]
fn a_quarantine_leaves_a_crew_on_the_active_build() {
    let mut directory = Directory::new(4);
    directory.join(4..15, 2);
    assert_eq!(directory.view.builds.active, Some(BuildId(1)));
    [0, 1, 4].into_iter().for_each(|worker| directory.strike(worker, 3));
    assert_eq!(directory.quarantined(), [0, 4]);
    assert!(directory.view.alarm.is_some());

    let quarantine = || Change::Quarantine { machine: "w1".into(), note: String::new() };
    let mut earlier = View { protocol: Version::RELEASE_0_3, ..directory.view.clone() };
    apply(&mut earlier, &quarantine(), directory.now)
        .expect("an old log replays as it was applied");
    directory.refuse(quarantine(), "too few machines");
    directory.accept(Change::ActivateBuild(BuildId(2)));
    directory.accept(quarantine());
}

#[test]
fn a_machine_that_has_been_replaced_leaves_room_for_the_next_quarantine() {
    let mut directory = Directory::new(8);
    directory.strike(0, 3);
    let on_new_hardware = Node { machine: "new".into(), ..node("w0", Role::Worker, Some(1)) };
    directory.accept(Change::Join(on_new_hardware));
    directory.strike(1, 3);
    assert_eq!(directory.view.machines_in_quarantine(), [member(1).machine].into());

    directory.join(0..1, 1);
    assert_eq!(directory.quarantined(), [0, 1]);
}

#[test]
fn an_operator_quarantines_and_releases() {
    let mut directory = Directory::new(4);
    let quarantine = |name: &str| Change::Quarantine { machine: name.into(), note: String::new() };
    directory.refuse(quarantine("k0"), "no worker or machine");
    directory.refuse(Change::Release { machine: "w0".into() }, "not quarantined");
    directory.accept(quarantine("w0"));
    directory.refuse(quarantine("w1"), "too few machines");
    directory.accept(Change::Release { machine: "w0".into() });
    assert!(matches!(directory.view.trust(member(0).machine), Trust::Probation { .. }));
    directory.strike(0, 1);
    assert_eq!(directory.quarantined(), [0]);
}

#[test]
fn a_strike_repeated_after_a_release_does_not_undo_it() {
    let mut directory = Directory::new(15);
    let strike = Change::Strike(Box::new(directory.evidence(0, 3)));
    directory.accept(strike.clone());
    directory.accept(Change::Release { machine: "w0".into() });
    directory.accept(strike);
    assert!(directory.quarantined().is_empty());
}

#[test]
fn builds_are_tried_activated_and_rolled_back() {
    let mut directory = Directory::new(6);
    let (old, new) = (BuildId(1), BuildId(2));
    directory.refuse(Change::RollBack(old), "no build was active before");
    directory.refuse(Change::ActivateBuild(new), "no worker has joined");
    directory.join(6..11, 2);
    directory.refuse(Change::ActivateBuild(new), "runs on 5 machines");
    directory.join(11..12, 2);
    directory.refuse(Change::TryBuild(Trial { build: new, percent: 101 }), "1 to 100");
    directory.accept(Change::TryBuild(Trial { build: new, percent: 5 }));
    directory.accept(Change::RollBack(new));
    assert_eq!((directory.view.builds.active, directory.view.builds.trial), (Some(old), None));
    directory.accept(Change::ActivateBuild(new));
    assert_eq!(directory.view.builds.active, Some(new));
    directory.accept(Change::RollBack(new));
    assert_eq!(directory.view.builds.active, Some(old));
}

#[test]
fn workers_that_join_beside_the_active_build_do_not_take_over() {
    let mut directory = Directory::new(4);
    directory.join(4..12, 2);
    directory.accept(Change::Remove("w0".into()));
    assert_eq!(directory.view.builds.active, Some(BuildId(1)));
    // Two machines are less than a crew, so the operator has retired the first build.
    directory.accept(Change::Remove("w1".into()));
    assert_eq!(directory.view.builds.active, Some(BuildId(2)));
}

#[test]
fn restarting_the_workers_deploys_a_build_unless_one_was_chosen() {
    let mut directory = Directory::new(15);
    (2..100).for_each(|build| directory.join(0..15, build));
    assert_eq!(directory.view.builds.active, Some(BuildId(99)));
    assert!(directory.view.builds.registered.len() < 20);
    directory.accept(Change::ActivateBuild(BuildId(99)));
    directory.join(0..15, 100);
    assert_eq!(directory.view.builds.active, Some(BuildId(99)));
}

#[test]
fn a_keeper_that_a_shard_is_moving_to_cannot_be_removed() {
    let mut directory = Directory::new(0);
    directory.accept(Change::Join(node("k3", Role::Keeper, None)));
    let at = ShardEpoch { shard: ShardId(0), epoch: 0 };
    directory.accept(Change::Move { at, from: NodeId::of("k1"), to: NodeId::of("k3") });
    directory.refuse(Change::Remove("k3".into()), "a shard is moving to k3");
}

#[test]
fn a_holder_that_has_stayed_is_not_dismissed_by_late_news_of_the_move() {
    let mut directory = Directory::new(0);
    directory.accept(Change::Join(node("k3", Role::Keeper, None)));
    let (shard, [old, new]) = (ShardId(0), ["k1", "k3"].map(NodeId::of));
    let mut before = directory.view.placement[&shard].clone();
    let at = |epoch| ShardEpoch { shard, epoch };
    directory.accept(Change::Move { at: at(0), from: old, to: new });
    directory.accept(Change::Move { at: at(1), from: new, to: old });
    directory.refuse(Change::Settle(at(1)), "has changed since");
    assert!([old, new].iter().all(|it| directory.view.placement[&shard].is_held_by(*it)));
    directory.accept(Change::Settle(at(2)));
    (before.epoch, before.has_started) = (2, true);
    assert_eq!(directory.view.placement[&shard], before);
}

#[test]
fn a_shard_at_rest_gains_or_loses_two_keepers_on_machines_of_their_own() {
    let mut directory = Directory::new(0);
    ["k3", "k4", "k5"]
        .into_iter()
        .for_each(|it| directory.accept(Change::Join(node(it, Role::Keeper, None))));
    let at = |epoch| ShardEpoch { shard: ShardId(0), epoch };
    let resize = |epoch, names: &str| Change::Resize {
        at: at(epoch),
        replicas: names.split(' ').map(NodeId::of).collect(),
    };
    directory.refuse(resize(0, "k0 k1 k2 k3 k4"), "at rest");
    directory.accept(Change::Settle(at(0)));
    directory.refuse(resize(0, "k0 k1 k3"), "only gain two");
    directory.refuse(resize(0, "k0 k1 k3 k4 k5"), "only gain two");
    directory.refuse(resize(0, "k0 k1 k2 k3 k3"), "of its own");
    directory.refuse(resize(0, "k0 k1 k2 k3 k9"), "of its own");
    (0..2).for_each(|_| directory.accept(resize(0, "k0 k1 k2 k3 k4")));
    directory.accept(Change::Settle(at(1)));
    directory.accept(resize(1, "k0 k3 k4"));
    assert_eq!(directory.view.placement[&ShardId(0)].leaving, ["k1", "k2"].map(NodeId::of));
    directory.refuse(resize(2, "k0 k1 k2 k3 k4"), "at rest");
}

/// The child may have been founded unknown to the directory, and then cannot elect without it.
#[test]
fn a_keeper_that_leaves_the_child_of_a_split_holds_it_until_the_move_is_settled() {
    let mut directory = Directory::new(0);
    directory.accept(Change::Join(node("k3", Role::Keeper, None)));
    directory.accept(Change::Split { shard: ShardId(0), offset: 1 << 15 });
    let (shard, [old, new]) = (ShardId(4), ["k1", "k3"].map(NodeId::of));
    directory.accept(Change::Move { at: ShardEpoch { shard, epoch: 0 }, from: old, to: new });
    assert!(directory.view.placement[&shard].is_held_by(old));
    directory.accept(Change::Settle(ShardEpoch { shard, epoch: 1 }));
    assert!(!directory.view.placement[&shard].is_held_by(old));
}

#[test]
fn a_cluster_of_the_first_version_rises_when_a_node_returns_from_the_full_stop() {
    let mut directory = Directory::new(6);
    directory.view.protocol = twinrun_proto::version::Version::RELEASE_0_2;
    let node = directory.view.nodes.values().next().unwrap().clone();
    directory.accept(Change::Join(Node { versions: Versions::OF_THIS_BUILD, ..node }));
    assert_eq!(directory.view.protocol, Versions::OF_THIS_BUILD.oldest);
}

#[test]
fn the_version_rises_only_once_every_node_speaks_the_next() {
    let mut directory = Directory::new(6);
    let (old, new) = (Versions::OF_THIS_BUILD, Versions::OF_THIS_BUILD.and_the_next());
    let nodes: Vec<Node> = directory.view.nodes.values().cloned().collect();
    let join = |node: &Node, versions| Change::Join(Node { versions, ..node.clone() });
    for node in &nodes {
        directory.refuse(Change::FinishUpgrade(new.newest), &node.name);
        directory.accept(join(node, new));
    }
    directory.accept(join(&nodes[0], old));
    directory.refuse(Change::FinishUpgrade(new.newest), "1 of the nodes");
    directory.refuse(join(&nodes[0], Versions { oldest: new.newest, ..new }), "first upgrade");
    directory.accept(join(&nodes[0], new));
    directory.accept(Change::FinishUpgrade(new.newest));
    assert_eq!(directory.view.protocol, new.newest);
    directory.refuse(join(&nodes[0], old), "run a newer build");
    directory.refuse(Change::FinishUpgrade(old.newest), "never goes back");
}

impl Directory {
    /// A change as the operator issues it now.
    fn order(&self, change: Change) -> Change {
        let (history, issued_at) = (self.view.history, self.view.added.revisions.latest);
        Change::Order(Box::new(Sealed::new(Order { change, history, issued_at })))
    }

    fn log(&mut self, change: &Change) -> Result<(), String> {
        apply_logged(&mut self.view, change, self.now).map(drop)
    }

    fn command(&mut self, change: Change) {
        self.log(&self.order(change)).unwrap();
    }

    fn refuse_as_late(&mut self, order: &Change) {
        let before = self.view.clone();
        let why = self.log(order).unwrap_err();
        assert!(why.contains("has changed since"), "{order:?}: {why}");
        assert_eq!(before, self.view);
    }
}

fn pause(service: &str, is_paused: bool) -> Change {
    Change::EditService(service.into(), ServiceEdit::pause(is_paused))
}

#[test]
fn no_kind_of_order_undoes_a_later_one() {
    let declare = |window| Change::EditService("bank".into(), ServiceEdit::deduplication(window));
    let handler = |is_paused| Change::PauseHandler { name: "account/credit".into(), is_paused };
    let drain = |is_draining| Change::Drain { keeper: "k3".into(), is_draining };
    let keep = |s| RetentionEdit { keep_history_s: Some(s), ..RetentionEdit::default() };
    let (old, new) = (BuildId(1), BuildId(2));
    let quarantine = Change::Quarantine { machine: "w0".into(), note: String::new() };
    for (earlier, later) in [
        (pause("bank", false), pause("bank", true)),
        (declare(Some(60)), declare(None)),
        (handler(false), handler(true)),
        (drain(true), drain(false)),
        (Change::EditRetention(keep(1)), Change::EditRetention(keep(0))),
        (archive(false), archive(true)),
        (quarantine, Change::Release { machine: "w0".into() }),
        (Change::ActivateBuild(new), Change::ActivateBuild(old)),
        (Change::TryBuild(Trial { build: new, percent: 5 }), Change::RollBack(new)),
    ] {
        let mut directory = Directory::new(7);
        directory.join(7..14, 2);
        directory.accept(Change::Join(node("k3", Role::Keeper, None)));
        let first = directory.order(earlier.clone());
        directory.log(&first).unwrap();
        let view = directory.view.clone();
        directory.log(&first).unwrap();
        assert_eq!(view, directory.view, "a repeat changes nothing");
        directory.command(later);
        directory.refuse_as_late(&first);
        assert!(directory.log(&earlier).unwrap_err().contains("sealed order"));
    }
}

#[test]
fn an_order_that_changes_nothing_overtakes_one_that_was_given_up() {
    for later in [pause("bank", true), pause("*", true)] {
        let mut directory = Directory::new(3);
        directory.command(later.clone());
        let abandoned = directory.order(pause("bank", false));
        directory.command(later);
        directory.refuse_as_late(&abandoned);
    }
}

#[test]
fn a_pause_of_all_services_still_overtakes_an_order_once_its_service_has_a_policy() {
    let mut directory = Directory::new(3);
    let abandoned = directory.order(pause("bank", false));
    directory.command(pause("*", true));
    directory.command(Change::EditService("bank".into(), ServiceEdit::deduplication(Some(60))));
    directory.refuse_as_late(&abandoned);
}

#[test]
fn an_order_stays_overtaken_however_many_others_follow() {
    let mut directory = Directory::new(3);
    let removal = |name: &str| Change::Remove(name.into());
    let abandoned = [pause("bank", false), removal("w0")].map(|it| directory.order(it));
    directory.command(pause("bank", true));
    directory.command(removal("w0"));
    directory.log(&Change::Join(node("w0", Role::Worker, Some(1)))).unwrap();
    (0..200).for_each(|nth| directory.command(removal(&format!("gone{nth}"))));
    assert!(directory.view.added.revisions.recent.len() < 100);
    (0..200).for_each(|nth| directory.command(pause(&format!("s{nth}"), true)));
    abandoned.iter().for_each(|order| directory.refuse_as_late(order));
}

impl Directory {
    /// Makes these changes and loses them in a forced recovery. Returns what the shards have logged.
    fn lose(&mut self, changes: impl IntoIterator<Item = Change>) -> Policies {
        let kept = self.view.clone();
        changes.into_iter().for_each(|change| self.command(change));
        let logged = Policies::of(&std::mem::replace(&mut self.view, kept));
        self.now = Timestamp(logged.revision + 1);
        self.view.added.recoveries += 1;
        super::orders::note_recovery(&mut self.view.added.revisions, self.now);
        logged
    }

    fn reinstatement(&self, logged: &Policies) -> Change {
        let seen = twinrun_proto::proof::Statement::seal(&self.view);
        Change::Reinstate(Box::new(Sealed::new((seen, logged.clone()))))
    }
}

#[test]
fn the_start_of_an_archive_and_an_edit_of_retention_neither_overtake_nor_undo_each_other() {
    let start = RetentionEdit { archive_id: Some(7), ..RetentionEdit::requiring_archive() };
    let edit = RetentionEdit { keep_archive_s: Some(60), ..RetentionEdit::default() };
    for both in [[start, edit], [edit, start]] {
        let [first, second] = both.map(Change::EditRetention);
        let (mut raced, mut recovered) = (Directory::new(3), Directory::new(3));
        let late = raced.order(first.clone());
        raced.command(second.clone());
        assert_eq!(codec::decode::<View>(&codec::encode(&raced.view)).unwrap(), raced.view);
        raced.log(&late).unwrap();
        let retention = raced.view.retention;
        assert_eq!((retention.archive_id, retention.keep_archive_s), (Some(7), 60));

        let logged = recovered.lose([first]);
        recovered.command(second);
        recovered.log(&recovered.reinstatement(&logged)).unwrap();
        assert_eq!(recovered.view.retention, retention);
    }
}

#[test]
fn a_reinstated_rollback_does_not_undo_a_later_deployment() {
    let mut directory = Directory::new(12);
    directory.join(0..12, 2);
    directory.join(0..6, 1);
    let logged = directory.lose([Change::RollBack(BuildId(2))]);
    directory.join(0..12, 3);
    directory.log(&directory.reinstatement(&logged)).unwrap();
    assert_eq!(directory.view.builds.active, Some(BuildId(3)));
    assert!(!logged.are_news_to(&directory.view));
}

#[test]
fn lost_policies_are_reinstated_without_undoing_later_changes() {
    let limit = ServiceEdit { max_per_s: Some(Some(5)), ..ServiceEdit::default() };
    let limit = || Change::EditService("bank".into(), limit);
    for (lost, later, is_paused) in [
        (pause("bank", true), limit(), true),
        (pause("*", true), limit(), true),
        (limit(), pause("*", true), true),
        (pause("bank", true), pause("*", false), true),
        (pause("bank", true), pause("bank", false), false),
        (pause("bank", false), pause("bank", true), true),
    ] {
        let context = format!("{lost:?}, {later:?}");
        let has_limit = [&lost, &later].contains(&&limit());
        let mut directory = Directory::new(7);
        directory.join(7..14, 2);
        directory.command(Change::ActivateBuild(BuildId(2)));
        let quarantine = Change::Quarantine { machine: "w0".into(), note: String::new() };
        let logged = directory.lose([lost, quarantine, Change::RollBack(BuildId(2))]);
        let outdated = directory.reinstatement(&logged);
        directory.command(later);
        directory.log(&outdated).unwrap_err();
        directory.log(&directory.reinstatement(&logged)).unwrap();
        let (view, bank) = (&directory.view, directory.view.policy("bank"));
        assert_eq!((bank.paused, bank.max_per_s.is_some()), (is_paused, has_limit), "{context}");
        assert!(view.is_quarantined(member(0).machine) && view.builds.active == Some(BuildId(1)));
        assert!(!logged.are_news_to(view), "{context}");
    }
}

#[test]
fn an_order_from_before_a_recovery_cannot_undo_a_pause_that_it_lost() {
    let mut directory = Directory::new(3);
    let abandoned = directory.order(pause("bank", false));
    directory.lose([pause("bank", true)]);
    assert!(directory.log(&abandoned).unwrap_err().contains("has been recovered"));
}

#[test]
fn an_old_order_undoes_neither_a_new_quarantine_nor_a_return() {
    let mut directory = Directory::new(8);
    let removal = directory.order(Change::Remove("w7".into()));
    directory.log(&removal).unwrap();
    directory.log(&Change::Join(node("w7", Role::Worker, Some(1)))).unwrap();
    directory.refuse_as_late(&removal);

    let release = directory.order(Change::Release { machine: "w0".into() });
    while !directory.view.is_quarantined(member(0).machine) {
        let strike = Change::Strike(Box::new(directory.evidence(0, 1)));
        directory.log(&strike).unwrap();
    }
    directory.refuse_as_late(&release);
}

#[test]
fn no_flipped_bit_makes_an_order_do_something_else() {
    let directory = Directory::new(3);
    let sound = codec::encode(&directory.order(pause("bank", true)));
    for bit in 0..8 * sound.len() {
        let (mut bytes, mut view) = (sound.to_vec(), directory.view.clone());
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(change) = codec::decode::<Change>(&bytes) {
            _ = apply_logged(&mut view, &change, directory.now);
            assert_eq!(view, directory.view, "{change:?}");
        }
    }
}

#[test]
fn a_rollback_is_remembered_and_does_not_end_deployment_by_restarts() {
    let mut directory = Directory::new(12);
    directory.join(0..12, 2);
    directory.join(0..6, 1);
    directory.command(Change::RollBack(BuildId(2)));
    assert_eq!(directory.view.builds.active, Some(BuildId(1)));
    assert_eq!(directory.view.added.withdrawn_build, Some(BuildId(2)));
    directory.join(0..12, 3);
    assert_eq!(directory.view.builds.active, Some(BuildId(3)));
    assert_eq!(directory.view.added.withdrawn_build, None);
}

#[test]
fn no_rollback_returns_to_a_withdrawn_build() {
    let (sound, bad) = (BuildId(2), BuildId(3));
    let on_trial =
        [Change::ActivateBuild(sound), Change::TryBuild(Trial { build: bad, percent: 5 })];
    for before in [&[][..], &on_trial] {
        let mut directory = Directory::new(6);
        directory.join(6..12, 2);
        directory.join(12..18, 3);
        [sound, bad].into_iter().for_each(|build| directory.command(Change::ActivateBuild(build)));
        before.iter().for_each(|change| directory.command(change.clone()));
        directory.command(Change::RollBack(bad));
        directory.command(Change::ActivateBuild(sound));
        directory.refuse(Change::RollBack(sound), "build activate");
    }
}

#[test]
fn neither_a_restart_nor_a_removal_brings_a_withdrawn_build_back() {
    let mut directory = Directory::new(12);
    directory.join(0..12, 2);
    directory.join(0..6, 1);
    directory.command(Change::RollBack(BuildId(2)));
    directory.join(0..1, 2);
    assert_eq!(directory.view.builds.active, Some(BuildId(1)));

    directory.join(12..17, 3);
    (1..4).for_each(|nth| directory.command(Change::Remove(format!("w{nth}").into())));
    assert_eq!(directory.view.builds.active, Some(BuildId(3)));
}

/// Tries every sequence of five steps. The workers of all builds stay, unless a step removes them.
#[test]
fn only_naming_it_brings_back_a_build_that_was_rolled_back() {
    fn explore(view: &View, rolled_back: &[BuildId], steps: &mut Vec<Change>) {
        let running = [view.builds.active, view.builds.trial.map(|it| it.build)];
        assert!(rolled_back.iter().all(|it| !running.contains(&Some(*it))), "{steps:?}");
        let builds = (1..=3).filter(|_| steps.len() < 5).map(BuildId);
        let on = |build: BuildId| {
            let workers = view.nodes.values().filter(move |it| it.build == Some(build));
            let removals = workers.map(|it| Change::Remove(it.name.clone()));
            let active = view
                .nodes
                .values()
                .filter(|it| it.build.is_some() && it.build == view.builds.active);
            let restarts = active.map(|it| Change::Join(Node { build: Some(build), ..it.clone() }));
            [
                vec![Change::ActivateBuild(build)],
                vec![Change::TryBuild(Trial { build, percent: 5 })],
                vec![Change::RollBack(build)],
                removals.collect(),
                restarts.take(1).collect(),
            ]
        };
        for step in Vec::from_iter(builds.flat_map(on).filter(|it| !it.is_empty())) {
            let (mut next, mut rolled_back) = (view.clone(), rolled_back.to_vec());
            if step.iter().any(|it| apply(&mut next, it, Timestamp(0)).is_err()) || next == *view {
                continue;
            }
            match step[0] {
                Change::RollBack(build) => rolled_back.push(build),
                Change::ActivateBuild(build) | Change::TryBuild(Trial { build, .. }) => {
                    rolled_back.retain(|it| *it != build)
                }
                _ => {}
            }
            steps.push(step[0].clone());
            explore(&next, &rolled_back, steps);
            steps.pop();
        }
    }
    let mut directory = Directory::new(12);
    directory.join(0..12, 2);
    directory.join(12..19, 1);
    directory.join(19..26, 3);
    explore(&directory.view, &[], &mut Vec::new());
}

#[test]
fn a_build_that_is_rolled_back_after_it_was_replaced_is_not_returned_to() {
    let (sound, bad) = (BuildId(1), BuildId(2));
    let mut directory = Directory::new(6);
    directory.join(6..12, 2);
    [bad, sound].into_iter().for_each(|build| directory.command(Change::ActivateBuild(build)));
    directory.command(Change::RollBack(bad));
    directory.refuse(Change::RollBack(sound), "build activate");
}

fn declare(window_s: Option<u64>) -> Change {
    Change::EditService("bank".into(), ServiceEdit::deduplication(window_s))
}

#[test]
fn a_declaration_is_the_same_only_while_its_window_has_never_changed() {
    for (between, is_same) in [(Some(60), true), (None, false), (Some(1), false), (Some(99), false)]
    {
        let mut directory = Directory::new(3);
        directory.command(declare(Some(60)));
        let (first, mut leaders) =
            (directory.view.declaration(&"bank".into()), directory.view.clone());
        directory.command(declare(between));
        directory.command(declare(Some(60)));
        // This leader hears only of the result.
        Policies::of(&leaders).merged_with(&Policies::of(&directory.view)).apply_to(&mut leaders);
        let last = leaders.declaration(&"bank".into());
        assert_eq!((last.is_some(), last == first), (true, is_same), "{between:?}");
    }
}

fn archive(is_on: bool) -> Change {
    Change::EditRetention(RetentionEdit { archive: Some(is_on), ..RetentionEdit::default() })
}

/// It has an archive, and services that run by policies of their own.
fn running() -> Directory {
    let mut directory = Directory::new(3);
    let changes = [archive(true), pause("bank", false), pause("*", false)];
    changes.into_iter().for_each(|change| directory.command(change));
    directory
}

#[test]
fn a_hold_pauses_every_service_and_no_earlier_resumption_ends_it() {
    for hold in [Change::NoteLoss, archive(false)] {
        let mut directory = running();
        let in_a_shard = directory.lose([pause("forgotten", false)]);
        let abandoned = ["bank", "*", "unheard"].map(|it| directory.order(pause(it, false)));
        directory.command(hold);
        abandoned.iter().for_each(|order| directory.refuse_as_late(order));
        directory.log(&directory.reinstatement(&in_a_shard)).unwrap();
        directory.command(Change::EditService("new".into(), ServiceEdit::deduplication(Some(9))));
        for service in ["bank", "forgotten", "unheard", "new"] {
            assert!(directory.view.policy(service).paused, "{service}");
        }
    }
}

#[test]
fn a_late_copy_of_a_hold_undoes_no_resumption() {
    for hold in [Change::NoteLoss, archive(false)] {
        let mut directory = running();
        let order = directory.order(hold);
        directory.log(&order).unwrap();
        directory.command(pause("bank", false));
        _ = directory.log(&order);
        assert!(!directory.view.policy("bank").paused);
    }
}

#[test]
fn every_hold_withdraws_declarations_and_doubts_undated_keys() {
    for hold in [Change::NoteLoss, archive(false)] {
        let mut directory = running();
        directory.command(declare(Some(60)));
        let in_a_shard = directory.lose([declare(Some(90)), accept_undated_keys()]);
        directory.command(hold);
        directory.log(&directory.reinstatement(&in_a_shard)).unwrap();
        assert!(directory.view.is_guarded_against_loss());
    }
}

#[test]
fn an_upgrade_completes_the_hold_of_a_restore_that_nobody_has_ended() {
    for is_resumed in [false, true] {
        let mut directory = running();
        directory.view.protocol = Version::RELEASE_0_6;
        directory.command(declare(Some(60)));
        directory.view.pause_all_services();
        directory.view.services.values_mut().for_each(|policy| policy.paused_by_restore = true);
        if is_resumed {
            directory.command(pause("bank", false));
        }
        let in_a_shard = directory.lose([]);
        let node = directory.view.nodes.values().next().unwrap().clone();
        directory.accept(Change::Join(Node { versions: Versions::OF_THIS_BUILD, ..node }));
        directory.log(&directory.reinstatement(&in_a_shard)).unwrap();
        assert_eq!(directory.view.is_guarded_against_loss(), !is_resumed);
    }
}

#[test]
fn release_0_6_turned_its_archive_off_with_no_hold() {
    let mut directory = running();
    directory.view.protocol = Version::RELEASE_0_6;
    directory.command(archive(false));
    assert!(!directory.view.policy("bank").paused);
}

fn accept_undated_keys() -> Change {
    Change::EditRetention(RetentionEdit { refuse_undated_keys: Some(false), ..Default::default() })
}

#[test]
fn no_order_from_before_a_loss_declares_a_service_or_accepts_undated_keys() {
    for change in [declare(Some(60)), accept_undated_keys()] {
        let mut directory = Directory::new(3);
        let late = directory.order(change.clone());
        directory.command(Change::NoteLoss);
        directory.refuse_as_late(&late);
        assert!(directory.view.is_guarded_against_loss());

        // Nor does a shard give back one that the directory has lost.
        let logged = directory.lose([change.clone()]);
        directory.command(Change::NoteLoss);
        directory.log(&directory.reinstatement(&logged)).unwrap();
        assert!(directory.view.is_guarded_against_loss(), "{change:?}");

        directory.command(change);
        assert!(!directory.view.is_guarded_against_loss());
    }
}

#[test]
fn a_loss_that_a_pause_has_overtaken_is_not_taken_for_noted() {
    let mut directory = Directory::new(3);
    let loss = directory.order(Change::NoteLoss);
    directory.command(pause("*", true));
    directory.refuse_as_late(&loss);
}
