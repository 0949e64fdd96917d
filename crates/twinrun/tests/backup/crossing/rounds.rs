//! A run of `twinrun each` that is half done, and its commits in the parts of the feed.

use serde_json::{Value, json};

use crate::site::Site;

const ENTITIES: usize = 20;
const EACH: &str = "each specimen note \"visited\" --key";

/// Gives the key of a run that has reached half of the entities.
pub fn begin(site: &Site) -> String {
    for nth in 0..ENTITIES {
        site.invoke(&format!("specimen/round-{nth:02} note"), "made", json!("made"));
    }
    let key = twinrun_client::new_key();
    site.run(&format!("{EACH} {key} --prefix round-0"));
    key
}

/// It must run once on each entity, or else say that its key has expired and run on none twice.
pub fn finish(site: &Site, key: &str) {
    let refusal = try_run(site, &format!("{EACH} {key} --prefix round-")).err();
    assert!(refusal.as_ref().is_none_or(|it| it.contains("The key has expired")), "{refusal:?}");
    for nth in 0..ENTITIES {
        let entity = format!("specimen/round-{nth:02}").parse().unwrap();
        let read = site.runtime.block_on(site.client.get::<Value>(&entity)).unwrap().unwrap();
        let visits = read.state["tally"]["visited"].as_u64().unwrap_or(0);
        assert!(visits == 1 || visits == 0 && refusal.is_some(), "{entity} had {visits} visits");
    }
    let commits = |part: &str| {
        let lines = site.run(&format!("changes --type specimen --part {part}"));
        let commits = lines.lines().map(|line| line.parse::<Value>().unwrap());
        let ours = commits.filter(|it| it["entity"].to_string().contains("round-"));
        Vec::from_iter(ours.map(|it| format!("{} {}", it["entity"], it["version"])))
    };
    let (mut whole, mut parts) = (commits("1/1"), ["1/3", "2/3", "3/3"].map(commits).concat());
    whole.sort();
    parts.sort();
    assert!(whole.len() > ENTITIES && parts == whole, "{parts:?} are not {whole:?}");
}

fn try_run(site: &Site, line: &str) -> Result<String, String> {
    let words = Vec::from_iter(line.split(' '));
    site.try_run(&Vec::from_iter(words.iter().map(|word| word as _)))
}
