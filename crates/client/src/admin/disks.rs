//! What `status` says of the keepers' disks.

use twinrun_proto::admin::LaneStatus;
use twinrun_proto::disk_use::{DiskPart, PartUse, disk_use};

/// The same as in the alert `DiskFilling`.
const WARNING_DAYS: f64 = 7.0;

/// To one decimal.
pub fn days_until_full(lanes: &[LaneStatus]) -> Option<f64> {
    let time = lanes.iter().filter_map(|lane| lane.disk_full_in).min()?;
    Some((time.as_secs_f64() / 8640.0).floor() / 10.0)
}

pub fn fastest_growing(lanes: &[LaneStatus]) -> Option<(DiskPart, PartUse)> {
    let growing = disk_use(lanes).into_iter().filter(|(_, it)| it.growth_per_day > 0);
    growing.max_by_key(|(_, it)| it.growth_per_day)
}

pub fn warning(keeper: &str, lanes: &[LaneStatus]) -> Option<String> {
    let warning = if lanes.iter().any(|lane| lane.is_disk_full) {
        format!("the disk of {keeper} is full")
    } else {
        let days = days_until_full(lanes).filter(|days| *days < WARNING_DAYS)?;
        format!("the disk of {keeper} will be full in {days} days")
    };
    let Some((part, PartUse { growth_per_day, .. })) = fastest_growing(lanes) else {
        return Some(warning);
    };
    let (name, gigabytes) = (part.name(), growth_per_day as f64 / 1e9);
    Some(format!(
        "{warning}; its fastest growth is {gigabytes:.1} GB a day of {name}, so {}",
        cure(part)
    ))
}

fn cure(part: DiskPart) -> &'static str {
    match part {
        DiskPart::History => {
            "give the keepers --archive, or shorten --keep-history-on-disk or --keep-history with \
             `twinrun retention`"
        }
        DiskPart::UndatedKeys => {
            "use dated keys, and run `twinrun retention --undated-keys refuse`"
        }
        DiskPart::DatedKeys => "shorten `twinrun retention --keep-keys`, or add keepers",
        DiskPart::States | DiskPart::TimersAndIndexes => "add keepers or disk space",
        DiskPart::OpenWork => "look at `twinrun sends` and `twinrun effects`",
    }
}

#[test]
fn the_warning_names_the_part_that_grows_fastest_over_all_lanes() {
    let lane = |history: u64, keys: u64| {
        let growing = |gigabytes| PartUse { bytes: 0, growth_per_day: gigabytes * 1_000_000_000 };
        LaneStatus {
            disk_full_in: Some(std::time::Duration::from_hours(60)),
            disk_use: [
                (DiskPart::History, growing(history)),
                (DiskPart::UndatedKeys, growing(keys)),
            ]
            .into(),
            ..LaneStatus::default()
        }
    };
    let said = warning("k0", &[lane(20, 30), lane(20, 0)]).unwrap();
    assert!(said.contains("in 2.5 days") && said.contains("40.0 GB a day of history"), "{said}");
    assert_eq!(warning("k0", &[LaneStatus::default()]), None);
}
