//! Takes this lane's part of a backup's cut, and serves it.
//!
//! # Why the cut is consistent
//!
//! This is Chandy and Lamport's snapshot. A lane that first hears of a cut copies each store that it
//! leads, and sends a marker to every other lane before it says anything more. Links keep their
//! order, so an offer or a receipt from after the sender's copy arrives only after the receiver has
//! made its own. What is on the links need not be recorded: a send stays in its sender's store
//! until its receipt is logged.
//!
//! A lost marker, or a change of leader or of link, can spoil a cut. So nothing rests on this
//! argument: whoever asked for the cut checks it on the rows, and asks for another if it fails.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::admin::{AdminAnswer, BackupAsk};
use twinrun_proto::client::Reply;
use twinrun_proto::{Moment, Sealed, ShardId, codec};

use super::Lane;
use super::markers::Markers;
use crate::asker::Asker;
use crate::peer::{CutKey, Marker, Peer};
use crate::replica::Export;

/// Each cut that is open keeps old files on disk, and threads for each shard. Exports have as many places
/// of their own, so that they never keep a backup from starting.
const OPEN_CUTS: usize = 8;
/// Readers often stop early, so an export that has been unused for this long gives way to a new one.
/// That also bounds how often scans begin that nobody reads.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Cuts {
    markers: Markers,
    open: Vec<(CutKey, BTreeMap<ShardId, Export>)>,
}

impl Cuts {
    pub fn drop_abandoned(&mut self, now: Moment) {
        self.open.retain(|(_, exports)| exports.values().any(|export| !export.is_abandoned(now)));
    }

    fn export(&mut self, cut: &CutKey, shard: ShardId) -> Option<&mut Export> {
        self.open.iter_mut().find(|(id, _)| id == cut)?.1.get_mut(&shard)
    }

    fn is_open(&self, cut: &CutKey) -> bool {
        self.open.iter().any(|(id, _)| id == cut)
    }

    /// Returns whether there is then a place for this cut.
    fn make_room(&mut self, (_, types): &CutKey, now: Moment) -> bool {
        let alike =
            self.open.iter().enumerate().filter(|(_, it)| it.0.1.is_some() == types.is_some());
        if alike.clone().count() < OPEN_CUTS {
            return true;
        }
        // One that has been read to its end is kept only in case its last answer was lost, and goes first.
        let needed_at = |exports: &BTreeMap<_, Export>| {
            let is_finished = exports.values().all(Export::is_finished);
            exports.values().map(Export::used_at).max().filter(|_| !is_finished)
        };
        let idlest = alike.map(|(place, (_, exports))| (needed_at(exports), place)).min();
        let gives_way = |used_at: Moment| types.is_some() && now - used_at >= GIVES_WAY_AFTER;
        let freed = idlest.filter(|(needed_at, _)| needed_at.is_none_or(gives_way));
        freed.map(|(_, place)| self.open.remove(place)).is_some()
    }
}

impl Lane {
    pub(super) fn take_cut(&mut self, marker: Marker<CutKey>) {
        // Its part of an export would still be served once a worker had shut this disk out.
        let takes_part = marker.cut.1.is_none() || !self.awaits_fences();
        let (Self { env, out, cuts, replicas, .. }, cut) = (self, &marker.cut);
        if !cuts.markers.hear(&marker) || cuts.is_open(cut) {
            return;
        }
        if takes_part && cuts.make_room(cut, env.now.moment) {
            let held = replicas.iter_mut().filter(|(shard, _)| **shard != ShardId::DIRECTORY);
            let led = held.filter_map(|(shard, replica)| {
                Some((*shard, replica.export_if_leading(cut.1.as_deref(), env.now.moment)?))
            });
            cuts.open.push((cut.clone(), led.collect()));
        }
        out.broadcast(&Peer::Cut(Sealed::new(marker)));
    }

    /// Answers a client that asks for a cut, unless this lane has no part of it and does not lead the shard.
    fn begin_cut(&mut self, cut: &CutKey, shard: ShardId) -> Option<AdminAnswer> {
        let leads = self.with_leader(shard, |_, _, _, _, _| Ok(()));
        // A cut that is refused here costs no other lane anything.
        if leads
            && !self.cuts.markers.has_heard_of(cut)
            && self.cuts.make_room(cut, self.env.now.moment)
        {
            self.take_cut(self.cuts.markers.make(&self.env, cut.clone()));
        }
        let (keeper, is_open) = (self.env.config.node, self.cuts.is_open(cut));
        Some(match self.cuts.export(cut, shard) {
            Some(export) => AdminAnswer::Cut { keeper, head: export.head().encode() },
            None if !leads => return None,
            None if cut.1.is_some() && !is_open => AdminAnswer::Overloaded,
            None => AdminAnswer::Refused(format!(
                "its leader is newer than the cut, or {OPEN_CUTS} backups are running"
            )),
        })
    }

    pub(super) fn serve_cut(&mut self, asker: Asker, cut: &CutKey, shard: ShardId, ask: BackupAsk) {
        let answer = match ask {
            BackupAsk::Cut => match self.begin_cut(cut, shard) {
                Some(answer) => answer,
                None => {
                    return self.out.reply(asker, Reply::NotLeader(self.out.other_leader(shard)));
                }
            },
            BackupAsk::Rows { chunk } => self.pull_rows(cut, shard, chunk),
            BackupAsk::KeepOpen => {
                if let Some(export) = self.cuts.export(cut, shard) {
                    export.keep_open(self.env.now.moment);
                }
                AdminAnswer::Done
            }
        };
        self.out.reply_admin(asker, answer);
    }

    fn pull_rows(&mut self, cut: &CutKey, shard: ShardId, chunk: u64) -> AdminAnswer {
        match self.cuts.export(cut, shard).map(|export| export.pull(&self.env, chunk)) {
            Some(Ok(latest)) if latest.number == chunk => {
                AdminAnswer::Rows(latest.rows.as_ref().map(codec::encode))
            }
            Some(Err(damage)) => {
                self.cuts.open.retain(|(id, _)| id != cut);
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.rebuild(&self.env, &mut self.local, &mut self.out, &damage);
                }
                AdminAnswer::Refused(damage.to_string())
            }
            _ => AdminAnswer::NotFound("its keeper has restarted, or has given up the cut".into()),
        }
    }
}
