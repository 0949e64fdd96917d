//! More exports than the keepers have room for.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use twinrun_client::calls::Destination;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId};
use twinrun_proto::archive::ArchiveAsk;
use twinrun_sim::{Cluster, Failure};

use crate::{SECOND, script};

const SHARD: ShardId = ShardId(0);
const LEADER: Destination = Destination::Leader(SHARD);

fn ask_about(cluster: &mut Cluster, exports: Range<u64>, ask: BackupAsk) -> Vec<AdminAnswer> {
    let ask = |id| (LEADER, AdminAsk::Export(CutId(id), SHARD, ask, vec!["account".into()]));
    cluster.ask_all(exports.map(ask).collect()).expect("the leader answers")
}

/// Returns how many of them were given a place.
fn begin(cluster: &mut Cluster, exports: Range<u64>) -> usize {
    let is_begun = |answer: &&AdminAnswer| match answer {
        AdminAnswer::Cut { .. } => true,
        AdminAnswer::Overloaded => false,
        other => panic!("{other:?}"),
    };
    ask_about(cluster, exports, BackupAsk::Cut).iter().filter(is_begun).count()
}

#[test]
fn a_burst_of_exports_ends_and_the_excess_is_refused() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let markers = Rc::new(Cell::new(0));
        let counted = markers.clone();
        cluster.tamper(move |_, _, message| {
            counted.set(counted.get() + u64::from(message.get("Cut").is_some()));
            assert!(counted.get() < 50_000, "the markers multiply");
        });
        let begun = begin(cluster, 0..200);
        cluster.run_for(SECOND);
        let sent = markers.get();
        cluster.run_for(SECOND);
        assert_eq!((begun, markers.get()), (8, sent));

        let backup = AdminAsk::Backup(CutId(1), SHARD, BackupAsk::Cut);
        let outline = AdminAsk::Archive(SHARD, ArchiveAsk::Outline(CutId(1)));
        let answers = cluster.ask_all(vec![(LEADER, backup), (LEADER, outline)]).unwrap();
        assert!(matches!(answers[..], [AdminAnswer::Cut { .. }, AdminAnswer::Outline(_)]));

        // Their readers have gone.
        cluster.run_for(2 * SECOND);
        assert_eq!(begin(cluster, 200..208), 8);
        cluster.run_for(2 * SECOND);
        ask_about(cluster, 200..205, BackupAsk::KeepOpen);
        cluster.run_for(2 * SECOND);
        assert_eq!(begin(cluster, 300..400), 3, "an export that is in use keeps its place");
    })
}
