//! Sends each worker the tables of shared data that its dispatches name, as changes to the last one.

use std::collections::VecDeque;

use twinrun_proto::NodeId;
use twinrun_proto::shared::{SharedTable, SharedUpdate, TABLES_PER_LINK};
use twinrun_proto::worker::ToWorker;

use super::Pool;

/// What a worker has been sent.
#[derive(Default)]
pub struct Supplied {
    /// The worker's when it was sent these. It keeps nothing of a link that is lost.
    epoch: u32,
    /// The latest is first.
    tables: VecDeque<SharedTable>,
}

impl Pool {
    /// Call this before sending work that names the table.
    #[inline]
    pub fn supply(&mut self, node: NodeId, table: &SharedTable) {
        if table.digest() != SharedTable::EMPTY.digest() {
            self.supply_unless_sent(node, table);
        }
    }

    /// A message was lost or damaged, so the worker's next table is sent whole.
    pub fn note_lack_of_shared(&mut self, node: NodeId) {
        self.lacks_of_shared += 1;
        self.update(node, |worker| worker.shared.tables.clear());
    }

    fn supply_unless_sent(&mut self, node: NodeId, table: &SharedTable) {
        let Some(worker) = self.workers.get_mut(&node) else { return };
        let Supplied { epoch, tables } = &mut worker.shared;
        if std::mem::replace(epoch, worker.epoch) != worker.epoch {
            tables.clear();
        }
        if tables.iter().all(|sent| sent.digest() != table.digest()) {
            let updates =
                SharedUpdate::between(tables.front().unwrap_or(SharedTable::EMPTY), table);
            self.outbox.extend(updates.into_iter().map(|it| (node, ToWorker::Shared(it.into()))));
            tables.truncate(TABLES_PER_LINK - 1);
            tables.push_front(table.clone());
        }
    }
}
