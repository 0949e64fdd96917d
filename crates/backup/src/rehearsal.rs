//! Takes the first steps of a restored cluster's shards, in a scratch folder.

use anyhow::{Context, ensure};
use rayon::prelude::*;
use twinrun_keeper::image::{apply, parse};
use twinrun_proto::disk::{LogId, LogWrite};
use twinrun_proto::timeline::RestoreKind;
use twinrun_proto::{ShardId, limits};
use twinrun_storage::Storage;

use crate::{Backup, Rows, open_store};

impl Backup {
    /// Fails unless every shard can replicate and apply the log that a restore gives it.
    pub fn rehearse_start(&self, kind: RestoreKind) -> anyhow::Result<()> {
        let scratch = twinrun_files::Scratch::new()?;
        // It takes no checkpoint, so a replay's stores stay as they are.
        let storage = match &self.rows {
            Rows::Files(_) => Storage::open(scratch.path(), Default::default())?,
            Rows::Stores(stores) => stores.open()?,
        };
        Vec::from_iter(self.manifest.shards()).into_par_iter().try_for_each(|shard| {
            let started = self.rehearse_shard(&storage, shard, kind);
            started
                .with_context(|| format!("shard {shard} of the restored cluster would not start"))
        })
    }

    fn rehearse_shard(
        &self,
        storage: &Storage,
        shard: ShardId,
        kind: RestoreKind,
    ) -> anyhow::Result<()> {
        let mut disk = storage.lane(|| {});
        let (store, head) = match self.rows {
            Rows::Files(_) => self.fill_store(&mut disk, shard)?,
            Rows::Stores(_) => open_store(&mut disk, shard)?,
        };
        let mut state = self.state_of(shard, store, head).begun_from(self.beginning(kind));
        for write in self.first_log(shard, &head, kind) {
            let LogWrite::Append(entries) = write else { continue };
            for entry in &entries {
                let bytes = entry.data.len();
                // A message has one entry beyond a full batch.
                let fits = limits::BATCH_BYTES + bytes < limits::FRAME_BYTES;
                ensure!(fits, "an entry of {bytes} bytes is too large for a link");
                let id = LogId { term: entry.term, index: entry.index };
                apply(&mut state, id, parse(entry)?, true)?;
            }
        }
        Ok(())
    }
}
