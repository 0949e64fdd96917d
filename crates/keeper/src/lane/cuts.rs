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

use twinrun_proto::admin::{AdminAnswer, BackupAsk};
use twinrun_proto::client::Reply;
use twinrun_proto::{Moment, Sealed, ShardId, codec};

use super::Lane;
use crate::asker::Asker;
use crate::peer::{CutKey, Peer};
use crate::replica::Export;

/// Each cut that is open keeps old files on disk, and a thread for each shard.
const OPEN_CUTS: usize = 8;
/// Enough that a marker which comes back late does not start its cut again.
const REMEMBERED_CUTS: usize = 64;

#[derive(Default)]
pub struct Cuts {
    heard: VecDeque<CutKey>,
    open: Vec<(CutKey, BTreeMap<ShardId, Export>)>,
}

impl Cuts {
    pub fn drop_abandoned(&mut self, now: Moment) {
        self.open.retain(|(_, exports)| exports.values().any(|export| !export.is_abandoned(now)));
    }

    fn export(&mut self, cut: &CutKey, shard: ShardId) -> Option<&mut Export> {
        self.open.iter_mut().find(|(id, _)| id == cut)?.1.get_mut(&shard)
    }
}

impl Lane {
    pub(super) fn take_cut(&mut self, cut: &CutKey) {
        let Self { env, out, cuts, replicas, .. } = self;
        if cuts.heard.contains(cut) {
            return;
        }
        cuts.heard.push_front(cut.clone());
        cuts.heard.truncate(REMEMBERED_CUTS);
        cuts.open.retain(|(_, exports)| !exports.values().all(Export::is_finished));
        // Exports have places of their own, so that they never keep a backup from starting.
        let is_alike = |(open, _): &(CutKey, _)| open.1.is_some() == cut.1.is_some();
        let mut taken = cuts.open.iter().filter(|it| is_alike(it)).count();
        if taken == OPEN_CUTS && cut.1.is_some() {
            // Readers often stop early, so the export that has been unused for longest gives way.
            let used_at =
                |exports: &BTreeMap<_, Export>| exports.values().map(Export::used_at).max();
            cuts.open.sort_by_key(|it| (!is_alike(it), used_at(&it.1)));
            cuts.open.remove(0);
            taken -= 1;
        }
        if taken < OPEN_CUTS {
            let held = replicas.iter_mut().filter(|(shard, _)| **shard != ShardId::DIRECTORY);
            let led = held.filter_map(|(shard, replica)| {
                Some((*shard, replica.export_if_leading(cut.1.as_deref(), env.now.moment)?))
            });
            cuts.open.push((cut.clone(), led.collect()));
        }
        out.broadcast(&Peer::Cut(Sealed::new(cut.clone())));
    }

    pub(super) fn serve_cut(&mut self, asker: Asker, cut: &CutKey, shard: ShardId, ask: BackupAsk) {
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
