//! Timers that are due in a week, and so wait on the disks.

use serde_json::{Value, json};

use crate::site::Site;

const CALENDARS: usize = 16;
const WEEK_MS: u64 = 7 * 86_400_000;

/// Leaves one timer in each calendar.
pub fn plan(site: &Site) {
    for nth in 0..CALENDARS {
        for name in ["kept", "cancelled"] {
            site.invoke(&format!("calendar/{nth} plan"), name, json!([name, WEEK_MS]));
        }
        site.invoke(&format!("calendar/{nth} call_off"), "off", json!("cancelled"));
    }
}

/// Those timers must be there, and no others of theirs, until this cancels them.
pub fn call_off(site: &Site) {
    assert_eq!(listed(site), ["kept"; CALENDARS]);
    for nth in 0..CALENDARS {
        // A recovered cluster may know that the key of an earlier landing has run.
        let key = format!("off-{}", site.payouts());
        site.invoke(&format!("calendar/{nth} call_off"), &key, json!("kept"));
    }
    assert_eq!(listed(site), [""; 0]);
}

fn listed(site: &Site) -> Vec<Value> {
    let listing: Value = site.run("timers --json").parse().unwrap();
    let timers = listing["timers"].as_array().unwrap().iter();
    timers.filter(|it| it["handler"] == "remind").map(|it| it["input"].clone()).collect()
}
