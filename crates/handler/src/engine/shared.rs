//! The tables of shared data that keepers have sent this worker.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::Seal;
use twinrun_proto::shared::{SharedTable, SharedUpdate, TABLES_PER_LINK, Updating};

use super::LinkId;

#[derive(Default)]
pub(super) struct KeptTables(BTreeMap<LinkId, OfLink>);

#[derive(Default)]
struct OfLink {
    /// The latest is first.
    tables: VecDeque<SharedTable>,
    unfinished: Option<Updating>,
}

impl KeptTables {
    #[inline]
    pub fn find(&self, link: LinkId, digest: Seal) -> Option<&SharedTable> {
        if digest == SharedTable::EMPTY.digest() {
            return Some(SharedTable::EMPTY);
        }
        self.0.get(&link)?.tables.iter().find(|it| it.digest() == digest)
    }

    pub fn update(&mut self, link: LinkId, update: SharedUpdate) {
        // Every keeper comes to the same table, so one copy serves all their links.
        let mut tables = self.0.values().flat_map(|it| &it.tables);
        let known = tables.find(|it| it.digest() == update.to).cloned();
        let begun = (update.is_first() && known.is_none())
            .then(|| self.find(link, update.from).map(Updating::from));
        let OfLink { tables, unfinished } = self.0.entry(link).or_default();
        if let Some(begun) = begun {
            *unfinished = begun;
        }
        if let Some(table) = known.or_else(|| unfinished.as_mut()?.take(update)) {
            *unfinished = None;
            tables.retain(|it| it.digest() != table.digest());
            tables.truncate(TABLES_PER_LINK - 1);
            tables.push_front(table);
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.0.remove(&link);
    }
}
