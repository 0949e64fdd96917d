//! The files that a release wrote, and what a cluster must make of them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use flate2::read::GzDecoder;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::proto::version::Versions;
use twinrun_client::proto::view::View;
use twinrun_local::Options;

use crate::answers::{assert_repeats, call, includes, lines, request};
use crate::history;
use crate::site::{Site, eventually};

pub const KEEPERS: usize = 4;
/// Its inline payout waited for a paused bank. The release resumed the bank within seconds, but by
/// now that wait has long run out, so the payout may rightly be made or not.
const OVERDUE: &str = "account/waiting-inline";

pub struct Fixture {
    release: &'static str,
    dir: TempDir,
}

impl Fixture {
    pub fn unpack(release: &'static str) -> Self {
        let file =
            format!("{}/tests/migration/release-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let dir = TempDir::new().unwrap();
        tar::Archive::new(GzDecoder::new(File::open(file).unwrap())).unpack(&dir).unwrap();
        // From release 0.5 on, a keeper tells a copy from its original, for which the fixture stands.
        for keeper in 0..KEEPERS {
            let data_dir = dir.path().join(format!("cluster/keeper-{keeper}"));
            if release >= "0.5" && twinrun_files::exists(&data_dir).unwrap() {
                twinrun_local::disguise_as_original(&data_dir).unwrap();
            }
        }
        Self { release, dir }
    }

    /// Release 0.1 had no history, and no splits, paused handlers or orders for sends either.
    pub fn has_history(&self) -> bool {
        self.release != "0.1"
    }

    /// From release 0.4 on, a send is parked with a mark, others wait in line, and a key is cancelled.
    pub fn has_marks(&self) -> bool {
        !["0.1", "0.2", "0.3"].contains(&self.release)
    }

    pub fn resume_handlers(&self, site: &Site) {
        let handlers = [("specimen/wire", self.has_history()), ("specimen/take", self.has_marks())];
        for (handler, _) in handlers.into_iter().filter(|(_, was_paused)| *was_paused) {
            assert!(site.run("handler").contains(handler), "{handler} is still paused");
            site.run(&format!("handler resume {handler}"));
        }
    }

    /// The send that may have paid is refunded only with the mark that the release gave it.
    pub fn assert_bounce_needs_mark(&self, site: &Site) {
        if !self.has_marks() {
            return;
        }
        let listed = lines(&site.run("sends --json")).remove(0);
        let send =
            listed["sends"].as_array().unwrap().iter().find(|it| it["to"] == "specimen/paid");
        let text = |field: &str| send.unwrap()[field].as_str().unwrap();
        let mark = text("mark");
        assert!(text("reason").ends_with(&format!("; mark {mark}")), "{listed}");
        let bounce =
            |note: &str| site.try_run(&[&"sends", &"bounce", &text("id"), &"--note", &note]);
        assert!(bounce("no mark").unwrap_err().contains("may have paid"));
        bounce(mark).unwrap();
        eventually("its sender is told", || {
            call(site, "specimen/payer", None).1["state"]["tally"]
                .as_object()
                .is_some_and(|it| !it.is_empty())
        });
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn lines(&self, name: &str) -> Vec<Value> {
        lines(&fs::read_to_string(self.path(name)).unwrap())
    }

    pub fn start(&self) -> Site {
        Site::start(&self.path("cluster"), fit)
    }

    /// The split that the kill interrupted ends with the slots that the release gave each shard.
    pub fn await_its_split(&self, site: &Site) {
        if !self.has_history() {
            return;
        }
        let slots = |list: &Value| -> Vec<Value> {
            let shards = list["shards"].as_array().unwrap().iter();
            shards.map(|it| json!([it["shard"], it["slots"], it["splitting_into"]])).collect()
        };
        let expected = slots(&self.lines("shards.json")[0]);
        eventually("the split ends", || {
            slots(&lines(&site.run("shard list --json"))[0]) == expected
        });
    }

    /// All that was in flight ends as it did when the release itself started on these files.
    pub fn assert_whole(&self, site: &Site) {
        assert_eq!(site.payouts(), 0, "the bank is still paused");
        site.run("service resume bank");
        self.resume_handlers(site);
        if self.has_history() {
            // The command follows `next`, which a page has if the shards were slow to answer.
            let now = lines(&site.run("sends handled --json")).remove(0);
            let then = &self.lines("handled.json")[0];
            assert!(includes(&now, then), "the handled sends are now {now}");
        }
        let expected = essence(&self.lines("recovered.jsonl"));
        await_export(site, &expected);

        self.lines("answers.jsonl").iter().for_each(|call| assert_repeats(site, call));
        // A repeat that ran again would have raised its entity's version for good.
        await_export(site, &expected);
        assert_eq!(view(site).protocol, Versions::OF_THIS_BUILD.oldest);

        let payout = json!({"amount": 7, "destination": "x"});
        let (status, overdue) =
            call(site, &format!("{OVERDUE}/payout_now"), Some(("payout", &payout)));
        let is_paid = overdue["result"]["outcome"] == "paid";
        assert_eq!((status, site.balance("waiting-inline")), (200, if is_paid { 93 } else { 100 }));
        let mut due = self.lines("payouts.json")[0].as_array().unwrap().clone();
        due.retain(|payout| is_paid || payout["account"] != "waiting-inline");
        let (_, log) =
            request(&format!("{}/log", site.cluster.manifest().services["bank"]), "", None);
        let mut paid = log["entries"].as_array().unwrap().clone();
        paid.sort_by_key(|payout| payout["account"].to_string());
        let paid = Value::from(paid);
        assert!(includes(&paid, &due.into()), "the bank got {paid}");

        let (_, struck) =
            call(site, "account/struck/deposit", Some(("funds", &json!({"amount": 100}))));
        assert!(struck["attempts"].as_u64() > Some(1), "its divergence is forgotten: {struck}");
        for account in ["unknown", "claimed", "claimed-inline"] {
            let export = site.export();
            let entity = format!("account/{account}");
            let effect = export.all("effect").into_iter().find(|it| it["entity"] == entity);
            let key = effect.unwrap()["key"].as_str().unwrap();
            let settle = ["effects", "settle", key, "--performed", "false", "--by", "test"];
            let settle: Vec<_> = settle.iter().map(|word| word as _).collect();
            eventually("no worker can still send it", || site.try_run(&settle).is_ok());
            eventually("the payout is refunded", || site.balance(account) == 100);
        }
        self.assert_bounce_needs_mark(site);
        if self.has_marks() {
            let deposit = Some(("cancelled", &json!({"amount": 1})));
            assert_eq!(call(site, "account/plain/deposit", deposit).1["code"], "cancelled");
        }
        if self.has_history() {
            history::assert_whole(self, site);
        }
    }
}

/// Any one export may catch a lookup of an unknown effect, as those go on for ever.
#[track_caller]
fn await_export(site: &Site, expected: &BTreeSet<String>) {
    let started = Instant::now();
    loop {
        let found = essence(&lines(&site.run("export")));
        if found == *expected {
            return;
        }
        let (lacks, adds) = (expected - &found, &found - expected);
        assert!(started.elapsed().as_secs() < 60, "it lacks {lacks:#?}\nand adds {adds:#?}");
        sleep(Duration::from_millis(200));
    }
}

pub fn fit(options: &mut Options) {
    (options.keepers, options.workers, options.copies) = (KEEPERS, 9, None);
}

pub fn view(site: &Site) -> Arc<View> {
    site.runtime.block_on(site.client.admin().directory_view()).unwrap()
}

/// The fields that the release's export has, of every entity, send, timer and effect.
pub fn essence(export: &[Value]) -> BTreeSet<String> {
    let fields = |line: &Value| match line["type"].as_str().unwrap() {
        "entity" => Some("type entity version schema state"),
        "send" | "timer" => Some("type due from to handler input"),
        "effect" => Some("type key entity idempotency_key service state inline issued memo"),
        _ => None,
    };
    let pick = |line: &Value| Some(fields(line)?.split(' ').map(|it| line[it].clone()).collect());
    export
        .iter()
        .filter(|line| line["entity"] != OVERDUE)
        .filter_map(pick)
        .map(|picked: Value| picked.to_string())
        .collect()
}
