//! The commits that a release stored, and the cursors that it gave out.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::answers::{ask, get, includes, lines};
use crate::fixture::Fixture;
use crate::site::Site;

/// Nothing may be committing.
pub fn assert_whole(fixture: &Fixture, site: &Site) {
    let (then, now) = (fixture.lines("feed.jsonl"), lines(&site.run("changes")));
    let feed = by_entity(&now);
    for entity in site.export().all("entity") {
        let versions = feed[entity["entity"].as_str().unwrap()].iter();
        let versions = versions.map(|commit| commit["version"].as_u64().unwrap());
        assert!(versions.eq(1..=entity["version"].as_u64().unwrap()), "{entity} has gaps");
    }
    for (entity, commits) in by_entity(&then) {
        assert_same(&feed[entity][..commits.len()], &commits);
        assert_same(&feed[entity], &whole_history(site, entity));
    }

    // A consumer that stopped at any of the release's cursors gets each later commit once.
    for (last, cursor) in cursors(&then) {
        let rest = lines(&site.run(&format!("changes --cursor {cursor}")));
        let resumed = [&then[..=last], &rest].concat();
        let resumed = by_entity(&resumed);
        assert!(resumed.keys().eq(feed.keys()), "{cursor} skips an entity");
        resumed.iter().for_each(|(entity, commits)| assert_same(&feed[entity], commits));
    }

    let first = &fixture.lines("history.json")[0];
    let cursor = first["next"].as_str().unwrap();
    let second = get(site, &format!("entities/account/source/history?cursor={cursor}"));
    let pages = [first, &second].map(|page| page["commits"].as_array().unwrap());
    let paged: Vec<_> = pages.into_iter().flatten().rev().cloned().collect();
    assert_same(&feed["account/source"][..paged.len()], &paged);
}

/// The backup has the commits from before the load, and lacks some that the last cursor covers.
pub fn assert_restored(fixture: &Fixture, site: &Site) {
    let (then, now) = (fixture.lines("feed.jsonl"), lines(&site.run("changes")));
    let (feed, cursors) = (by_entity(&now), cursors(&then));
    for (entity, commits) in by_entity(&then[..=cursors[0].0]) {
        assert_same(&feed[entity][..commits.len()], &commits);
    }
    let (status, answer) =
        ask(site, &format!("changes?cursor={}", cursors.last().unwrap().1), None);
    assert_eq!((status, answer["code"].as_str()), (410, Some("cursor_expired")));
}

/// Oldest first.
fn whole_history(site: &Site, entity: &str) -> Vec<Value> {
    let (mut commits, mut query) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = query {
        let page = get(site, &format!("entities/{entity}/history?limit=1000{cursor}"));
        commits.extend_from_slice(page["commits"].as_array().unwrap());
        query = page["next"].as_str().map(|next| format!("&cursor={next}"));
    }
    commits.reverse();
    commits
}

/// Each with the number of the line that has it.
fn cursors(feed: &[Value]) -> Vec<(usize, &str)> {
    let numbered = feed.iter().enumerate();
    let cursors: Vec<_> =
        numbered.filter_map(|(n, it)| Some((n, it["cursor"].as_str()?))).collect();
    assert!(cursors.len() >= 2, "one is from before the splits, and one from under load");
    cursors
}

/// Leaves out the cursors, as pages may end elsewhere.
fn by_entity(feed: &[Value]) -> BTreeMap<&str, Vec<Value>> {
    let mut entities = BTreeMap::<_, Vec<_>>::new();
    for line in feed {
        let mut commit = line.clone();
        commit.as_object_mut().unwrap().remove("cursor");
        entities.entry(line["entity"].as_str().unwrap()).or_default().push(commit);
    }
    entities
}

#[track_caller]
fn assert_same(now: &[Value], then: &[Value]) {
    let (now, then) = (Value::from(now), Value::from(then));
    assert!(includes(&now, &then), "{then} is now {now}");
}
