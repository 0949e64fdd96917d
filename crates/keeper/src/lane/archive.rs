//! Answers the archiver. Its cuts are taken by markers, as [a backup's](super::cuts) are, but keep
//! only an outline of each shard, since the log says the rest.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::admin::{AdminAnswer, CutId};
use twinrun_proto::archive::{ArchiveAsk, Outline};
use twinrun_proto::client::Reply;
use twinrun_proto::{Sealed, ShardId};

use super::Lane;
use super::markers::Markers;
use crate::asker::Asker;
use crate::peer::{Marker, Peer};

/// Several keepers may take cuts at once while they settle which of them archives.
const OPEN_CUTS: usize = 8;

#[derive(Default)]
pub struct Outlines {
    markers: Markers,
    open: VecDeque<(CutId, BTreeMap<ShardId, Outline>)>,
}

impl Lane {
    pub(super) fn take_outlines(&mut self, marker: Marker<CutId>) {
        let Self { env, local, out, outlines, replicas, .. } = self;
        if !outlines.markers.hear(&marker) {
            return;
        }
        let mut led = BTreeMap::new();
        for (shard, replica) in replicas.iter_mut().filter(|it| *it.0 != ShardId::DIRECTORY) {
            match replica.outline_if_leading(env) {
                Ok(outline) => led.extend(outline.map(|it| (*shard, it))),
                Err(damage) => replica.rebuild(env, local, out, &damage),
            }
        }
        outlines.open.push_front((marker.cut, led));
        outlines.open.truncate(OPEN_CUTS);
        out.broadcast(&Peer::ArchiveCut(Sealed::new(marker)));
    }

    pub(super) fn serve_archiver(&mut self, asker: Asker, shard: ShardId, ask: ArchiveAsk) {
        let answer = match ask {
            ArchiveAsk::Outline(cut) => {
                if !self.with_leader(shard, |_, _, _, _, _| Ok(())) {
                    return self.out.reply(asker, Reply::NotLeader(self.out.other_leader(shard)));
                }
                self.take_outlines(self.outlines.markers.make(&self.env, cut));
                let open = self.outlines.open.iter().find(|(id, _)| *id == cut);
                match open.and_then(|(_, led)| led.get(&shard)) {
                    Some(outline) => AdminAnswer::Outline(Sealed::copy_of(outline)),
                    None => AdminAnswer::Refused("its leader is newer than the cut".into()),
                }
            }
            ArchiveAsk::Log { after, after_seal, through, lineage } => {
                let (replica, local) = (self.replicas.get(&shard), &self.local);
                let is_another_log = replica
                    .zip(after)
                    .is_some_and(|(it, id)| it.contradicts(local, id, after_seal));
                let replica = replica.filter(|it| it.is_of_same_run(&lineage));
                match replica.and_then(|it| it.log_between(local, after, through)) {
                    _ if is_another_log => AdminAnswer::Refused(
                        "its disks have forgotten commits that the archive has, so restore that"
                            .into(),
                    ),
                    Some(entries) => AdminAnswer::Log(entries),
                    None => AdminAnswer::NotFound("the replica lacks that part of the log".into()),
                }
            }
            ArchiveAsk::Span(span) => {
                let Self { env, local, out, replicas, .. } = self;
                let rows = replicas.get_mut(&shard).and_then(|replica| {
                    let polled = replica.poll_span(span);
                    polled.map_err(|damage| replica.rebuild(env, local, out, &damage)).ok()?
                });
                rows.unwrap_or_else(|| AdminAnswer::NotFound("the replica lacks that span".into()))
            }
            ArchiveAsk::End(sealed) => {
                let Self { env, local, out, replicas, .. } = self;
                if let Some((replica, end)) = replicas.get_mut(&shard).zip(sealed.open()) {
                    replica.compare_with_archive(env, local, out, end);
                }
                AdminAnswer::Done
            }
            ArchiveAsk::Stored(archived) => {
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.note_archived(self.env.now.moment, archived);
                }
                AdminAnswer::Done
            }
        };
        self.out.reply_admin(asker, answer);
    }
}
