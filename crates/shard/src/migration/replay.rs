//! Applies the entries that release 0.1 left in a log, by that release's own logic.

use twinrun_proto::disk::{Damaged, LogId, Table};
use twinrun_proto::{Seal, codec};
use twinrun_released as released;

use crate::head::Basis;
use crate::tables::Tables;
use crate::{Applied, ShardState};

/// The release began each term with an empty entry.
pub(crate) fn is_released_entry(data: &[u8]) -> bool {
    matches!(data, [] | [released::FORMAT, ..])
}

impl ShardState {
    /// Nobody acts on what the entry gives rise to: its term is over.
    pub(crate) fn replay(
        &mut self,
        LogId { index, term }: LogId,
        seal: Seal,
        data: &[u8],
    ) -> Result<Applied, Damaged> {
        let damaged = |why: &str| Damaged(format!("log entry {index}: {why}"));
        if self.is_converted() {
            return Err(damaged("it is older than the one before it"));
        }
        let entry: released::Entry = match data {
            [] => Default::default(),
            [_format, rest @ ..] => codec::decode(rest).map_err(|it| damaged(&it.to_string()))?,
        };
        if let Some(released::Agreement { digest, proof }) = entry.agreement
            && proof.proves(self.shard, digest)
        {
            self.store_through(proof.place.index, digest, Basis::Released(proof))?;
        }
        self.tables.begin_entry(index);
        let founding = (self.shape.copies, self.shape.shards);
        let results = released::replay((self.shard, index), founding, entry, &mut self.tables)?;
        let (chain, sum) = (self.digest().then(seal).then(results), self.tables.sum);
        let (is_released, (store_work, seals, statements, notes, voided)) =
            (true, Default::default());
        Ok(Applied {
            index,
            term,
            chain,
            sum,
            is_released,
            store_work,
            seals,
            statements,
            notes,
            voided,
        })
    }
}

impl released::Rows for Tables {
    fn get(&mut self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, Damaged> {
        self.read_bytes(table, key, |value| value.map(<[u8]>::to_vec))
    }

    fn replace(&mut self, table: Table, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        self.replace_bytes(table, key, old, new);
    }
}
