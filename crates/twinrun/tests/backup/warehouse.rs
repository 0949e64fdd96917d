//! The manual's warehouse, which starts from an export and follows the feed.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::site::Site;

const ACCOUNTS: u64 = 16;
const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/warehouse.py");

fn python(args: &[&str]) -> Vec<u8> {
    let programs = Path::new(env!("CARGO_BIN_EXE_twinrun")).parent().unwrap().display();
    let path = format!("{programs}:{}", std::env::var("PATH").unwrap());
    let output = Command::new("python3").args(args).env("PATH", path).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn update(database: &str, cluster: &Path) {
    python(&[SCRIPT, database, "--wait", "60", "--cluster", cluster.to_str().unwrap()]);
}

fn query(database: &str, sql: &str) -> Value {
    let program = "import json, sqlite3, sys\n\
                   print(json.dumps(sqlite3.connect(sys.argv[1]).execute(sys.argv[2]).fetchall()))";
    serde_json::from_slice(&python(&["-c", program, database, sql])).unwrap()
}

#[track_caller]
fn assert_exact(database: &str, site: &Site) {
    let export = site.export();
    let row = |it: &Value| json!([it["entity"], it["version"], it["state"]["balance"]]);
    let mut expected: Vec<_> = export.all("entity").into_iter().map(row).collect();
    expected.sort_by_key(|row| row[0].as_str().unwrap().to_owned());
    assert_eq!(query(database, "SELECT * FROM balances ORDER BY entity"), json!(expected));
}

fn pay(site: &Site, round: &str, n: u64) {
    let body = json!({"to": format!("a{}", (7 * n + 1) % ACCOUNTS), "amount": 1 + n % 9});
    site.invoke(&format!("account/a{} transfer", n % ACCOUNTS), &format!("{round}-{n}"), body);
}

#[test]
fn a_warehouse_starts_under_load_follows_a_split_and_a_restore_and_ends_exact() {
    let dir = TempDir::new().unwrap();
    let [first, second, backup] = ["first", "second", "backup"].map(|it| dir.path().join(it));
    let database = &dir.path().join("warehouse.db").display().to_string();
    // With fewer shards than keepers, the load would start a split of its own.
    let site = Site::start(&first, |options| options.shards = Some(3));
    (0..ACCOUNTS).for_each(|n| site.fund(&format!("a{n}"), 1 << 40));
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for payer in ["one", "two", "three"] {
            let (site, is_done) = (&site, &is_done);
            scope.spawn(move || {
                (0..).take_while(|_| !is_done.load(Relaxed)).for_each(|n| pay(site, payer, n))
            });
        }
        let steps = scope.spawn(|| {
            site.halve(0);
            update(database, &first);
            site.halve(3);
            site.backup(&backup);
            update(database, &first);
        });
        let result = steps.join();
        is_done.store(true, Relaxed);
        result.unwrap();
    });
    (0..40).for_each(|n| pay(&site, "lost", n));
    update(database, &first);
    assert_exact(database, &site);
    drop(site);

    let site = Site::restore(&backup, &second, |options| options.shards = Some(3));
    (3..50).for_each(|n| pay(&site, "restored", n));
    update(database, &second);
    (0..40).for_each(|n| pay(&site, "later", n));
    update(database, &second);
    assert_exact(database, &site);

    // Each payment has a debit and a credit, which name the same origin and key.
    let payments = "SELECT load, count(*) FROM (
        SELECT load FROM movements WHERE idempotency_key GLOB 'l*'
        GROUP BY load, origin, idempotency_key HAVING count(*) = 2 AND sum(amount) = 0
    ) GROUP BY load";
    assert_eq!(query(database, payments), json!([[1, 40], [2, 40]]));
}

#[test]
fn a_warehouse_loads_again_only_if_its_cursor_has_expired() {
    let dir = TempDir::new().unwrap();
    let database = &dir.path().join("warehouse.db").display().to_string();
    // As `twinrun`, the shell runs the file that has the subcommand's name.
    symlink("/bin/sh", dir.path().join("twinrun")).unwrap();
    let write = |name, script| std::fs::write(dir.path().join(name), script).unwrap();
    write("export", r#"echo '{"taken": "2027", "cursor": "c"}'"#);
    write("changes", r#"echo '{"code": "not_found", "detail": "no such thing"}'; exit 4"#);
    let path = format!("{}:{}", dir.path().display(), std::env::var("PATH").unwrap());
    for _ in 0..2 {
        let mut command = Command::new("python3");
        command.args([SCRIPT, database]).env("PATH", &path).current_dir(&dir);
        assert!(!command.output().unwrap().status.success());
    }
    assert_eq!(query(database, "SELECT count(*) FROM loads"), json!([[1]]));
}
