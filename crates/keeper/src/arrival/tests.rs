use std::time::Duration;

use twinrun_proto::timeline::Arriving;
use twinrun_proto::view::{Node, Shape};
use twinrun_proto::{Seal, TimelineId};

use super::Admission::*;
use super::*;

type Answer = (NodeId, Affiliation);

/// Each keeper is listed on a machine of its own name.
fn view() -> Arc<View> {
    let keeper = |name: &str| Node { machine: name.into(), ..Node::named(name, Role::Keeper) };
    View::founding(Shape { copies: 3, shards: 1 }, ["a", "b", "c"].map(keeper).into()).into()
}

fn keeper_a(machine: &str, is_away: bool) -> Arrival {
    Arrival::new(NodeId::of("a"), machine.into(), view(), is_away)
}

fn member_of(view: Arc<View>, name: &str, machine: &str, is_on_probation: bool) -> Answer {
    let machine = machine.into();
    (NodeId::of(name), Affiliation::Member { view, is_serving: false, is_on_probation, machine })
}

fn at_home(name: &str) -> Answer {
    member_of(view(), name, name, false)
}

fn arriving(name: &str, machine: &str, is_away: bool) -> Answer {
    let (history, machine, cluster) = (view().history, machine.into(), "cluster".into());
    let arriving =
        Arriving { history, cluster, machine, is_away, waits_for: String::new(), copy_since: None };
    (NodeId::of(name), Affiliation::Arriving(arriving))
}

fn empty(name: &str) -> Answer {
    let (holds, restore, founding, has_archive) = Default::default();
    (
        NodeId::of(name),
        Affiliation::Waiting { holds, restore, founding, has_archive, machine: name.into() },
    )
}

fn awaits(names: &[&str]) -> Admission {
    Awaits(names.iter().map(ToString::to_string).collect())
}

#[test]
fn a_keeper_that_is_where_it_was_asks_nobody() {
    assert_eq!(keeper_a("a", false).judge(&[]), Granted);
}

#[test]
fn a_disk_that_is_away_is_admitted_only_if_every_peer_is_at_home() {
    let stranger = Arc::new(View { history: TimelineId(7), ..View::clone(&view()) });
    for (answers, admission) in [
        (vec![], awaits(&["b", "c"])),
        (vec![arriving("b", "b", true), arriving("c", "c", true)], awaits(&["b", "c"])),
        (vec![at_home("b"), empty("c")], awaits(&["c"])),
        (vec![at_home("b")], awaits(&["c"])),
        (vec![at_home("b"), member_of(view(), "c", "c", true)], awaits(&["c"])),
        (vec![at_home("b"), member_of(stranger, "c", "c", false)], awaits(&["c"])),
        (vec![at_home("b"), at_home("c"), arriving("a", "a", true)], Granted),
    ] {
        assert_eq!(keeper_a("a", true).judge(&answers), admission, "{answers:?}");
    }
}

#[test]
fn a_copy_that_has_met_its_original_does_not_take_over_when_that_restarts() {
    let mut copy = keeper_a("a", true);
    assert_eq!(copy.judge(&["a", "b", "c"].map(at_home)), OriginalRuns);
    assert_eq!(copy.judge(&["b", "c"].map(at_home)), OriginalRuns);
}

#[test]
fn a_keeper_on_a_new_machine_starts_once_no_peer_can_be_voting_there() {
    for (machine, answers, admission) in [
        ("new", vec![], awaits(&["b", "c"])),
        ("new", vec![empty("b"), empty("c")], Granted),
        ("new", vec![at_home("c")], Granted),
        ("new", vec![arriving("b", "other", false)], Granted),
        ("new", vec![arriving("b", "new", false), at_home("c")], SharesMachine("b".into())),
        ("b", vec![at_home("c")], awaits(&["b"])),
        ("b", vec![at_home("c"), arriving("b", "other", true)], awaits(&["b"])),
        ("b", vec![at_home("b")], SharesMachine("b".into())),
        ("b", vec![arriving("b", "a", false)], Granted),
    ] {
        assert_eq!(keeper_a(machine, false).judge(&answers), admission, "{machine}: {answers:?}");
    }
}

#[test]
fn a_keeper_at_a_new_address_starts_only_beside_another_that_runs() {
    for (listed, address, answers, admission) in [
        ("a:1", "a:1", vec![], Granted),
        ("127.0.0.1:1", "127.0.0.1:2", vec![], Granted),
        ("10.0.0.1:1", "10.0.0.1:2", vec![], AwaitsCluster),
        ("a:1", "new:1", vec![arriving("b", "b", false), empty("c")], AwaitsCluster),
        ("a:1", "new:1", vec![at_home("c")], Granted),
        ("a:1", "new:1", vec![at_home("a"), at_home("c")], OriginalRuns),
    ] {
        let (keeper, mut view) = (NodeId::of("a"), View::clone(&view()));
        view.nodes.get_mut(&keeper).unwrap().address = listed.into();
        let mut arrival =
            Arrival::new(keeper, "a".into(), view.into(), false).returning_at(address);
        assert_eq!(arrival.judge(&answers), admission, "{address}: {answers:?}");
    }
}

#[test]
fn a_directory_is_at_home_while_every_recorded_fact_holds() {
    let serials = |all: &[&str]| all.iter().map(ToString::to_string).collect();
    let (inode, born, machine) = (Some(2), Some(Duration::from_secs(1)), Some(Seal(1)));
    let home = || Home { inode, born, serials: serials(&["x", "y"]), machine };
    for (found, is_home) in [
        (home(), true),
        (Home { serials: serials(&["y", "z"]), ..home() }, true),
        (Home { serials: serials(&["z"]), ..home() }, false),
        (Home { serials: serials(&[]), ..home() }, false),
        (Home { inode: Some(3), ..home() }, false),
        (Home { born: Some(Duration::from_secs(2)), ..home() }, false),
        (Home { machine: Some(Seal(2)), ..home() }, false),
        (Home { machine: None, ..home() }, false),
    ] {
        assert_eq!(home().difference(&found).is_none(), is_home, "{found:?}");
        assert_eq!(Home::default().difference(&found), None);
    }
}
