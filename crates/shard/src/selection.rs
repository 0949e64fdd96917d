//! Picks the rows that listings and exports read. The store's own threads do the reading.

use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Scan, Table, Task};
use twinrun_proto::listing::{FirstKeys, NamesAsk};
use twinrun_proto::{Entity, Name};

use crate::rows::{
    BatchKey, BookKey, DelegationKey, InboundKey, LoanKey, OutboundKey, QueuedKey, ReleasedKey,
};
use crate::split::{LayoutKey, SplittingKey};
use crate::tables::Tables;

/// The rows that tell whether a cut is consistent, and what is in flight in it.
const CUT_PREFIXES: [u8; 7] = [
    OutboundKey::PREFIX,
    InboundKey::PREFIX,
    ReleasedKey::PREFIX,
    BatchKey::PREFIX,
    QueuedKey::PREFIX,
    LayoutKey::PREFIX,
    SplittingKey::PREFIX,
];

impl Tables {
    /// The agreed rows of sends and slots, and then the states of these types.
    pub fn scan_types(&mut self, types: &[Name]) -> Box<dyn Scan> {
        let prefixes = Vec::from_iter(types.iter().map(|kind| format!("{kind}/")));
        let rows = self.store.scan_picked(Arc::new(move |table, key, _| match table {
            Table::State => prefixes.iter().any(|it| key.starts_with(it.as_bytes())),
            _ => key.first().is_some_and(|it| CUT_PREFIXES.contains(it)),
        }));
        self.without_shed_rows(rows)
    }

    /// The first of the agreed entities that `ask` selects.
    pub fn first_names(
        &mut self,
        ask: &NamesAsk,
        max_bytes: usize,
    ) -> Result<Box<dyn Task<FirstKeys>>, Damaged> {
        let (layout, ask) = (self.layout()?, ask.clone());
        let is_listed = move |_, key: &[u8], _row: &[u8]| {
            selects(&ask, key) && str::from_utf8(key).is_ok_and(|name| layout.owns_name(name))
        };
        Ok(self.store.first_keys(Arc::new(is_listed), max_bytes))
    }

    /// The entities that `ask` selects, that have no agreed row, and whose first commit another shard may
    /// have decided.
    pub fn undecided_names(&mut self, ask: &NamesAsk) -> Result<Vec<Entity>, Damaged> {
        let lent = self.all::<LoanKey>()?.map(|loan| loan.entity);
        let delegating = self.all::<DelegationKey>()?.map(|it| it.request.subject.entity);
        let mut names = Vec::new();
        for entity in lent.chain(delegating) {
            let key = entity.as_str().as_bytes();
            if selects(ask, key) && self.store.get(Table::State, key)?.is_none() {
                names.push(entity);
            }
        }
        Ok(names)
    }
}

fn selects(ask: &NamesAsk, name: &[u8]) -> bool {
    name.starts_with(ask.prefix.as_bytes()) && name > ask.after.as_bytes()
}
