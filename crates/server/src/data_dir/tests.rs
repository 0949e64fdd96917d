use twinrun_net::config::Founder;
use twinrun_proto::view::Role;
use twinrun_proto::{BuildId, Timestamp};

use super::*;

fn keeper(cluster: &str, name: &str) -> Identity {
    let (cluster, name) = (cluster.into(), name.into());
    Identity { cluster, role: Role::Keeper, name, serial: String::new(), expires: 0 }
}

fn config() -> Config {
    let founder = |name: &str| Founder { name: name.into(), address: String::new(), zone: None };
    let founders = ["keeper-0", "keeper-1", "keeper-2"].map(founder).into();
    Config {
        copies: 3,
        replicas: 3,
        shards: Some(1),
        founders,
        seeds: vec![],
        tokens: vec![],
        revoked: vec![],
        certificates: vec![],
    }
}

fn view(history: u64) -> View {
    View { history: TimelineId(history), ..config().founding_view() }
}

#[test]
fn another_nodes_folder_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, ours) = (DataDir::at(folder.path()), keeper("a", "keeper-0"));
    assert_eq!(dir.past(&ours, &config()).unwrap(), Past::Nothing);
    dir.enter(&ours, &view(7)).unwrap();
    assert_eq!(dir.past(&ours, &config()).unwrap(), Past::Member(view(7)));
    for (other, cause) in
        [(keeper("b", "keeper-0"), "another cluster"), (keeper("a", "keeper-1"), "keeper-0")]
    {
        assert!(dir.past(&other, &config()).unwrap_err().to_string().contains(cause));
    }
    dir.save(VIEW, &view(8)).unwrap();
    assert!(dir.past(&ours, &config()).unwrap_err().to_string().contains("two timelines"));
}

#[test]
fn no_damage_makes_a_folder_forget_its_history() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, ours) = (DataDir::at(folder.path()), keeper("a", "keeper-0"));
    dir.enter(&ours, &view(7)).unwrap();
    for (file, past) in [(OWNER, Past::Member(view(7))), (VIEW, Past::Viewless(TimelineId(7)))] {
        let path = folder.path().join(file);
        let intact = fs::read(&path).unwrap();
        for bit in 0..intact.len() * 8 {
            let mut damaged = intact.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            assert_eq!(dir.past(&ours, &config()).unwrap(), past);
        }
    }
}

#[test]
fn shards_are_set_aside_only_once_no_file_says_whose_they_are() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, ours) = (DataDir::at(folder.path()), keeper("a", "keeper-0"));
    dir.enter(&ours, &view(7)).unwrap();
    for name in ["log", "stores"] {
        fs::create_dir(folder.path().join(name)).unwrap();
        fs::write(folder.path().join(name).join("rows"), name).unwrap();
    }
    let entries = || fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
    for file in entries().filter(|path| twinrun_files::is_file(path).unwrap()).collect::<Vec<_>>() {
        dir.set_unowned_shards_aside().unwrap();
        assert_eq!(dir.past(&ours, &config()).unwrap().history(), Some(TimelineId(7)));
        fs::remove_file(file).unwrap();
    }
    dir.set_unowned_shards_aside().unwrap();
    assert_eq!(dir.past(&ours, &config()).unwrap(), Past::Nothing);
    let [aside] = entries().collect::<Vec<_>>().try_into().unwrap();
    assert_eq!(fs::read_to_string(aside.join("stores/rows")).unwrap(), "stores");
    assert_eq!(fs::read_to_string(aside.join("log/rows")).unwrap(), "log");
}

/// The timeline that a keeper of release 0.1 works out, if it remembers builds that joined at these times.
fn timeline_at_the_upgrade(joined: std::ops::RangeInclusive<u64>) -> Option<TimelineId> {
    let mut view = view(0);
    view.builds.registered = joined.map(|at| (BuildId(at), Timestamp(at))).collect();
    format_1::history_of("a", &view)
}

/// A keeper with no timeline would join the other cluster's.
#[test]
fn clusters_that_have_had_many_builds_keep_apart_at_the_upgrade() {
    let [one, other] = [1..=17, 101..=117].map(timeline_at_the_upgrade);
    assert!(one.is_some() && other.is_some() && one != other);
}

/// A known issue, which the manual lists.
#[test]
#[should_panic(expected = "two timelines")]
fn keepers_that_remember_different_builds_get_one_timeline() {
    assert_eq!(timeline_at_the_upgrade(1..=17), timeline_at_the_upgrade(2..=18), "two timelines");
}

#[test]
fn a_file_that_cannot_be_read_is_neither_damaged_nor_absent() {
    let ours = keeper("a", "keeper-0");
    for name in [OWNER, VIEW, RESTORING, "stores", &withheld_file(0), &divergences_file(0)] {
        // One link leads nowhere, and the other to itself.
        for target in ["unmounted", name] {
            let folder = tempfile::tempdir().unwrap();
            let (dir, path) = (DataDir::at(folder.path()), folder.path().join(name));
            std::os::unix::fs::symlink(target, &path).unwrap();
            let start = || {
                dir.set_unowned_shards_aside()?;
                anyhow::Ok((dir.past(&ours, &config())?, dir.withheld(0)?, dir.divergences(0, 1)?))
            };
            let error = start().map(drop).expect_err(name);
            assert_eq!(error.downcast::<AccessError>().unwrap().path, path);
            assert_eq!(twinrun_files::list(folder.path()).unwrap(), [path]);
        }
    }
}
