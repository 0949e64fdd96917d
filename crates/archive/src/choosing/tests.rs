use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use twinrun_proto::admin::CutId;
use twinrun_proto::slots::SlotMap;
use twinrun_proto::{NodeId, TimelineId};

use super::*;
use crate::Location;
use crate::cutting::date;
use crate::layout::{Chain, Record, record_name};

struct Archive {
    timeline: Timeline,
    last: Cut,
    _dir: TempDir,
}

fn at(seconds: u64) -> Timestamp {
    Timestamp(seconds * 1_000_000)
}

impl Archive {
    /// It has a cut for each of these readings of the clocks, in seconds.
    async fn of(readings: &[u64]) -> Self {
        let dir = TempDir::new().unwrap();
        let location = Location::parse(dir.path().to_str().unwrap()).unwrap();
        let (timeline, mut last) = (Timeline { location, id: TimelineId(7) }, None);
        for (number, reading) in (1..).zip(readings) {
            let (taken, extras) = date(last.as_ref(), at(*reading));
            let manifest = json!({
                "cluster": "bank", "taken": taken, "copies": 2, "slots": SlotMap::unsplit(1),
                "services": {}, "heads": [],
            });
            let cut = Cut {
                number,
                id: CutId(number),
                archive_id: 1,
                last_whole: number,
                archiver: NodeId(1),
                beginning: Default::default(),
                manifest: serde_json::from_value(manifest).unwrap(),
                parts: Vec::new(),
                chain: Chain { first_cut: 1, first_base: None, latest_base: None, abandoned: None },
                extras,
            };
            timeline.create(&record_name(number), &Record::Cut(cut)).await.unwrap();
            last = Some(timeline.cut(number).await.unwrap());
        }
        Self { timeline, last: last.unwrap(), _dir: dir }
    }

    async fn restored(&self, until: u64) -> Option<u64> {
        last_by(&self.timeline, 1, &self.last, at(until)).await.unwrap()
    }

    async fn kept_from(&self, since: u64) -> Option<u64> {
        first_needed(&self.timeline, 1, &self.last, at(since)).await.unwrap().map(|it| it.number)
    }
}

#[tokio::test]
async fn a_time_is_found_on_either_side_of_clocks_that_were_ahead_or_behind() {
    for wrong in [9000, 10] {
        let archive = Archive::of(&[500, 502, 504, wrong, wrong + 2, 510, 512, 514]).await;
        for (until, cut) in [(501, 1), (503, 2), (507, 3), (511, 6), (513, 7), (600, 8), (9999, 8)]
        {
            assert_eq!(archive.restored(until).await, Some(cut), "{until} beside {wrong}");
        }
        assert_eq!(archive.restored(wrong + 1).await, Some(4));
        assert_eq!(archive.restored(9).await, None);
        assert_eq!(archive.kept_from(499).await, None, "no cut is that old");
        assert_eq!(archive.kept_from(503).await, Some(2));
        assert_eq!(archive.kept_from(513).await, Some(3), "that is within 15 s");
        assert_eq!(archive.kept_from(520).await, Some(8));
    }
}

#[tokio::test]
async fn a_cluster_that_ends_with_its_clocks_behind_can_be_restored_to_before_that() {
    let archive = Archive::of(&[500, 502, 504, 10, 12]).await;
    assert_eq!(archive.restored(503).await, Some(2));
    assert_eq!(archive.restored(9999).await, Some(5));
}

#[tokio::test]
async fn a_time_that_the_clocks_have_shown_twice_is_refused_and_expires_at_its_first_showing() {
    let archive = Archive::of(&[500, 504, 508, 512, 503, 507, 511, 515]).await;
    let twice = at(509) + Duration::from_millis(1);
    let refused = last_by(&archive.timeline, 1, &archive.last, twice).await.unwrap_err();
    let choices = format!("`--until {}`, `--until {}`", rfc3339(at(508)), rfc3339(at(507)));
    assert!(refused.to_string().ends_with(&choices), "{refused}");
    assert_eq!([archive.restored(508).await, archive.restored(507).await], [Some(3), Some(6)]);
    assert_eq!(archive.restored(512).await, Some(4));
    assert_eq!(archive.kept_from(509).await, Some(3));
}

#[tokio::test]
async fn leaders_whose_clocks_differ_a_little_begin_no_stretch() {
    let archive = Archive::of(&[500, 505, 502]).await;
    assert_eq!((archive.last.time(), archive.last.set_back_after()), (at(505), None));
}
