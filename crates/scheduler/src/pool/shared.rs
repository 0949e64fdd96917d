//! Sends each worker the tables of shared data that its dispatches name, as changes to the last one.
//!
//! A link drops what passes its queue, and all of a keeper's lanes use one link. So **nothing but a ping
//! follows a full part of a table, until the worker has answered a ping that was sent behind that part.**

use std::collections::VecDeque;

use twinrun_proto::NodeId;
use twinrun_proto::shared::{SharedTable, SharedUpdate, TABLES_PER_LINK};
use twinrun_proto::worker::ToWorker;

use super::Pool;

/// What a worker has been sent in its present epoch. It keeps nothing of a link that is lost.
#[derive(Default)]
pub struct Supplied {
    /// The latest is first.
    tables: VecDeque<SharedTable>,
    /// The ping behind the part that is on its way.
    awaited_ping: Option<u64>,
    held: Vec<ToWorker>,
}

impl Supplied {
    #[inline]
    pub fn is_underway(&self) -> bool {
        self.awaited_ping.is_some()
    }
}

impl Pool {
    /// Call this before sending work that names the table.
    #[inline]
    pub fn supply(&mut self, node: NodeId, table: &SharedTable) {
        if table.digest() != SharedTable::EMPTY.digest() {
            self.supply_unless_sent(node, table);
        }
    }

    /// A message was lost or damaged, so the worker's next table is sent whole. While a table is
    /// underway, the word is about an earlier dispatch, and there may be one for each.
    pub fn note_lack_of_shared(&mut self, node: NodeId) {
        if let Some(worker) = self.workers.get_mut(&node).filter(|it| !it.shared.is_underway()) {
            self.lacks_of_shared += 1;
            worker.shared.tables.clear();
        }
    }

    #[cold]
    pub(super) fn send_in_turn(&mut self, node: NodeId, message: ToWorker) {
        if let Some(worker) = self.workers.get_mut(&node).filter(|it| it.shared.is_underway())
            && !matches!(message, ToWorker::Ping(_))
        {
            return worker.shared.held.push(message);
        }
        let is_full_part = matches!(&message, ToWorker::Shared(part) if part.is_full());
        self.outbox.push((node, message));
        if is_full_part {
            let ping = self.ping(node);
            self.update(node, |worker| worker.shared.awaited_ping = Some(ping));
            self.may_be_supplying = true;
        }
    }

    /// Call this after a pong.
    #[cold]
    pub(super) fn go_on_supplying(&mut self, node: NodeId) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        if worker.shared.awaited_ping.is_some_and(|ping| worker.has_answered(ping)) {
            worker.shared.awaited_ping = None;
            let held = std::mem::take(&mut worker.shared.held);
            held.into_iter().for_each(|message| self.send_in_turn(node, message));
        }
        self.may_be_supplying = self.workers.values().any(|it| it.shared.is_underway());
    }

    fn supply_unless_sent(&mut self, node: NodeId, table: &SharedTable) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        let tables = &mut worker.shared.tables;
        if tables.iter().all(|sent| sent.digest() != table.digest()) {
            let updates =
                SharedUpdate::between(tables.front().unwrap_or(SharedTable::EMPTY), table);
            tables.truncate(TABLES_PER_LINK - 1);
            tables.push_front(table.clone());
            updates.into_iter().for_each(|it| self.send_in_turn(node, ToWorker::Shared(it.into())));
        }
    }
}
