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

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::admin::{AdminAnswer, BackupAsk, CutId};
use twinrun_proto::client::Reply;
use twinrun_proto::{Moment, Sealed, ShardId, codec};

use super::Lane;
use crate::out::Asker;
use crate::peer::Peer;
use crate::replica::Export;

/// Each cut that is open keeps old files on disk, and a thread for each shard.
const OPEN_CUTS: usize = 8;
/// Enough that a marker which comes back late does not start its cut again.
const REMEMBERED_CUTS: usize = 64;

#[derive(Default)]
pub struct Cuts {
    heard: VecDeque<CutId>,
    open: Vec<(CutId, BTreeMap<ShardId, Export>)>,
}

impl Cuts {
    pub fn drop_abandoned(&mut self, now: Moment) {
        self.open.retain(|(_, exports)| exports.values().any(|export| !export.is_abandoned(now)));
    }

    fn export(&mut self, cut: CutId, shard: ShardId) -> Option<&mut Export> {
        self.open.iter_mut().find(|(id, _)| *id == cut)?.1.get_mut(&shard)
    }
}

impl Lane {
    pub(super) fn take_cut(&mut self, cut: CutId) {
        let Self { env, out, cuts, replicas, .. } = self;
        if cuts.heard.contains(&cut) {
            return;
        }
        cuts.heard.push_front(cut);
        cuts.heard.truncate(REMEMBERED_CUTS);
        cuts.open.retain(|(_, exports)| !exports.values().all(Export::is_finished));
        if cuts.open.len() < OPEN_CUTS {
            let held = replicas.iter_mut().filter(|(shard, _)| **shard != ShardId::DIRECTORY);
            let led = held.filter_map(|(shard, replica)| {
                Some((*shard, replica.export_if_leading(env.now.moment)?))
            });
            cuts.open.push((cut, led.collect()));
        }
        out.broadcast(&Peer::Cut(Sealed::new(cut)));
    }

    pub(super) fn serve_cut(&mut self, asker: Asker, cut: CutId, shard: ShardId, ask: BackupAsk) {
        let answer = match ask {
            BackupAsk::Cut => {
                let leads = self.with_leader(shard, |_, _, _, _, _| Ok(()));
                if leads {
                    self.take_cut(cut);
                }
                let keeper = self.env.config.node;
                match self.cuts.export(cut, shard) {
                    Some(export) => AdminAnswer::Cut { keeper, head: export.head().encode() },
                    None if leads => AdminAnswer::Refused(format!(
                        "its leader is newer than the cut, or {OPEN_CUTS} backups are running"
                    )),
                    None => {
                        return self
                            .out
                            .reply(asker, Reply::NotLeader(self.out.other_leader(shard)));
                    }
                }
            }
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

    fn pull_rows(&mut self, cut: CutId, shard: ShardId, chunk: u64) -> AdminAnswer {
        match self.cuts.export(cut, shard).map(|export| export.pull(&self.env, chunk)) {
            Some(Ok(latest)) if latest.number == chunk => {
                AdminAnswer::Rows(latest.rows.as_ref().map(codec::encode))
            }
            Some(Err(damage)) => {
                self.cuts.open.retain(|(id, _)| *id != cut);
                if let Some(replica) = self.replicas.get_mut(&shard) {
                    replica.rebuild(&self.env, &mut self.local, &mut self.out, &damage);
                }
                AdminAnswer::Refused(damage.to_string())
            }
            _ => AdminAnswer::NotFound("its keeper has restarted, or has given up the cut".into()),
        }
    }
}
