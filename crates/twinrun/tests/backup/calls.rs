//! Cuts taken while atomic calls are under way.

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
    let mut callers = JoinSet::new();
    for caller in 0..count {
        let client = site.client.clone();
        let calls = async move {
            for nth in 0u64.. {
                let input = json!([[format!("m{}", nth % 50), "nothing"], ["fees", "nothing"]]);
                let give = invocation(&format!("specimen/p{caller}-{nth} give"), "k", input);
                _ = client.invoke_raw(give).await;
            }
        };
        callers.spawn_on(calls, site.runtime.handle());
    }
    callers
}

#[test]
fn no_export_shows_half_of_a_call_and_a_restore_finishes_them_all() {
    let dir = TempDir::new().unwrap();
    let [first, second, backup] = ["first", "second", "backup"].map(|it| dir.path().join(it));
    let site = Site::start(&first, |_| {});
    let callers = keep_giving(&site, 32);
    let mut tokens = 0;
    for _ in 0..5 {
        let before = tokens;
        eventually("more calls commit", || {
            tokens = balanced_tokens(&site.export());
            tokens > before
        });
    }
    site.backup(&backup);
    drop((callers, site));

    let backed_up = balanced_tokens(&Export::of(&backup));
    let restored = Site::restore(&backup, &second, |_| {});
    restored.invoke("specimen/m0 give", "after", json!([["fees", "nothing"]]));
    assert!(balanced_tokens(&restored.export()) > backed_up);
}
