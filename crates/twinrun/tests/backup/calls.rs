//! Cuts taken while atomic calls are under way.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use tokio::task::JoinSet;

use crate::site::{Export, Site, eventually, invocation};

/// Every token that was given has been received. Returns how many there are.
#[track_caller]
pub fn balanced_tokens(export: &Export) -> u64 {
    let [given, received] = ["given", "received"].map(|what| {
        let entities = export.all("entity");
        entities.iter().filter_map(|it| it["state"]["tally"][what].as_u64()).sum::<u64>()
    });
    assert_eq!(given, received);
    given
}

pub fn keep_giving(site: &Site, count: usize) -> JoinSet<()> {
    keep_giving_with(site, count, "nothing")
}

/// `extra` is what the first callee does besides.
pub fn keep_giving_with(site: &Site, count: usize, extra: &'static str) -> JoinSet<()> {
    let mut callers = JoinSet::new();
    for caller in 0..count {
        let client = site.client.clone();
        let calls = async move {
            for nth in 0u64.. {
                let input = json!([[format!("m{}", nth % 50), extra], ["fees", "nothing"]]);
                let give = invocation(&format!("specimen/p{caller}-{nth} give"), "k", input);
                _ = client.invoke_raw(give).await;
            }
        };
        callers.spawn_on(calls, site.runtime.handle());
    }
    callers
}

/// The feed from the export's cursor goes on with each entity's very next version.
fn assert_feed_follows(export: &Export, site: &Site) {
    let entities = export.all("entity").into_iter();
    let mut versions: BTreeMap<String, u64> = entities
        .map(|it| (it["entity"].as_str().unwrap().into(), it["version"].as_u64().unwrap()))
        .collect();
    let mut cursor = Some(export.all("cut")[0]["cursor"].as_str().unwrap().to_owned());
    let admin = site.client.admin();
    while let Some(text) = cursor {
        let page = admin.changes(text.parse().unwrap(), 30, Duration::ZERO);
        let page = site.runtime.block_on(page).unwrap();
        assert!(page.is_intact());
        for commit in &page.commits {
            let before = versions.insert(commit.entity.to_string(), commit.version);
            assert_eq!(commit.version, before.unwrap_or(0) + 1, "{commit:?}");
        }
        cursor = page.more.then(|| page.next.to_string());
    }
}

#[test]
fn an_export_and_its_feed_show_each_call_whole_and_once_and_a_restore_finishes_them_all() {
    let dir = TempDir::new().unwrap();
    let [first, second, backup] = ["first", "second", "backup"].map(|it| dir.path().join(it));
    let site = Site::start(&first, |_| {});
    let callers = keep_giving(&site, 32);
    let (mut tokens, mut exports) = (0, Vec::new());
    for _ in 0..5 {
        let before = tokens;
        eventually("more calls commit", || {
            let export = site.export();
            tokens = balanced_tokens(&export);
            exports.push(export);
            tokens > before
        });
    }
    site.backup(&backup);
    drop(callers);
    exports.iter().for_each(|export| assert_feed_follows(export, &site));
    drop(site);

    let backed_up = balanced_tokens(&Export::of(&backup));
    let restored = Site::restore(&backup, &second, |_| {});
    restored.invoke("specimen/m0 give", "after", json!([["fees", "nothing"]]));
    assert!(balanced_tokens(&restored.export()) > backed_up);
}
