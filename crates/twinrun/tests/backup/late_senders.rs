//! Backups in which a sender's shard was copied later than its receiver's, as when it misses the marker.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use twinrun_backup::{Backup, Manifest};
use twinrun_client::{Error, Patience};

use crate::site::{Site, by_chance, eventually, invocation};

/// A transfer whose credit goes to another shard.
struct Payment {
    input: serde_json::Value,
    key: String,
}

impl Payment {
    /// Gives its HTTP status.
    fn make(&self, site: &Site) -> u16 {
        let client = site.client.with_patience(Patience::insisting(Duration::from_secs(1)));
        let mut status = None;
        eventually("the payment is answered", || {
            let payment = invocation("account/payer transfer", &self.key, self.input.clone());
            status = match site.runtime.block_on(client.invoke::<serde_json::Value>(payment)) {
                Ok(_) => Some(200),
                Err(Error::Pending(_)) => Some(202),
                Err(Error::Bounced(_)) => Some(424),
                Err(_) => None,
            };
            status.is_some()
        });
        status.unwrap()
    }

    fn await_end(&self, site: &Site) -> u16 {
        eventually("the send ends", || self.make(site) != 202);
        self.make(site)
    }
}

fn commit(site: &Site) {
    site.run("handler resume account/credit");
}

fn discard(site: &Site) {
    let mut id = None;
    eventually("the send is listed", || {
        let list: serde_json::Value = site.run("sends list --json").parse().unwrap();
        id = list["sends"][0]["id"].as_str().map(String::from);
        id.is_some()
    });
    site.run(&format!("sends discard {} --by test", id.unwrap()));
}

/// The payee's shard is from while the credit waited, and the payer's from after `end` had ended it.
fn skewed_backup(dir: &Path, backup: &Path, end: fn(&Site)) -> Payment {
    let (site, late) = (Site::start(&dir.join("old"), |_| {}), dir.join("late"));
    let shard_of =
        |name: &str| site.client.view().shard_of(&format!("account/{name}").parse().unwrap());
    let payers_shard = shard_of("payer");
    let payee = (0..100).map(|it| format!("payee{it}")).find(|it| shard_of(it) != payers_shard);
    let input = json!({"to": payee.unwrap(), "amount": 1});
    let mut payment = Payment { input, key: String::new() };
    site.fund("payer", 100);
    // A new leader probes its streams, and then the two halves are rightly refused.
    by_chance("no leader changes between two backups", || {
        payment.key.push('k');
        [backup, &late].into_iter().for_each(|it| _ = fs::remove_dir_all(it));
        site.run("handler pause account/credit");
        assert_eq!(payment.make(&site), 202);
        site.backup(backup);
        end(&site);
        payment.await_end(&site);
        // The answer may rest on a receipt that the payer's shard has yet to log.
        std::thread::sleep(Duration::from_millis(500));
        site.backup(&late);
        let (file, at) = (format!("shard-{payers_shard}.rows"), usize::from(payers_shard.0));
        fs::copy(late.join(&file), backup.join(&file)).unwrap();
        let mut manifest = Manifest::read(backup).unwrap();
        manifest.heads[at] = Manifest::read(&late).unwrap().heads[at];
        manifest.write(backup).unwrap();
        Backup::open(backup).inspect_err(|error| println!("{error:#}")).is_ok()
    });
    payment
}

fn status_after_restore(old_end: fn(&Site), new_end: fn(&Site)) -> u16 {
    let dir = TempDir::new().unwrap();
    let backup = dir.path().join("backup");
    let payment = skewed_backup(dir.path(), &backup, old_end);
    let site = Site::restore(&backup, &dir.path().join("new"), |_| {});
    assert_eq!(payment.make(&site), 202);
    new_end(&site);
    let status = payment.await_end(&site);
    // This checks every shard's rows against their sum.
    site.export();
    status
}

#[test]
fn a_send_that_committed_only_in_the_old_cluster_is_not_confirmed() {
    assert_eq!(status_after_restore(commit, discard), 424);
}

#[test]
fn a_send_that_failed_only_in_the_old_cluster_is_confirmed() {
    assert_eq!(status_after_restore(discard, commit), 200);
}
