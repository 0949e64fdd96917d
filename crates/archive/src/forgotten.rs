//! Finds the effects that a cluster may have sent before its disks forgot them.
//!
//! Each shard's log agrees with the abandoned one up to some index. An effect that ended by then is in
//! the books. Any other that the abandoned log claimed, or left with a claim, may have been sent unbooked.

use anyhow::ensure;
use twinrun_client::admin::rfc3339;
use twinrun_proto::ShardId;

use crate::choosing;
use crate::layout::{Base, Cut};
use crate::replay::{Findings, Reader, Replay};

/// Empty unless the cluster had forgotten commits by the cut `target`.
pub fn effects(reader: Reader, target: &Cut) -> anyhow::Result<Findings> {
    let (Reader { timeline, runtime, .. }, mut effects) = (reader, Findings::default());
    let Some(mut end) = target.chain.abandoned else { return Ok(effects) };
    let cut = |number| runtime.block_on(timeline.cut(number));
    let abandoned = cut(end)?;
    let forgotten_after = |shard| match (target.part(shard), abandoned.part(shard)?) {
        (Some(now), before) => now.lineage.diverges_after(&before.lineage),
        (None, _) => Some(0),
    };
    let precedes_the_loss = |Base { heads, .. }| {
        let mut heads = (0..).map(ShardId).zip(heads);
        heads.all(|(shard, head)| forgotten_after(shard).is_none_or(|kept| head.index() <= kept))
    };
    // Expiry keeps the base that this cut names, and what follows it.
    let oldest = runtime.block_on(choosing::oldest(timeline));
    let kept_from = if oldest > 1 { cut(oldest)?.chain.latest_base } else { None };
    let check_kept = |number| {
        ensure!(
            kept_from.is_none_or(|base| number >= base.after_cut),
            "the disks went back further than `--keep-archive`, so the log of some forgotten effects \
             has expired; to keep those in the books, give `--until {}`",
            rfc3339(abandoned.time())
        );
        Ok(())
    };
    // The cluster sent effects that no log shows before an archive began, and once one was given up.
    let began_too_late = || {
        format!(
            "the disks went back to before the first base since the archive was last turned on, so it \
             cannot list all forgotten effects; to keep those in the books, give `--until {}`",
            rfc3339(abandoned.time())
        )
    };
    loop {
        ensure!(end > 0, began_too_late());
        check_kept(end)?;
        let Cut { chain, archive_id, .. } = cut(end)?;
        ensure!(archive_id == abandoned.archive_id, began_too_late());
        let (mut next, mut start, mut is_complete) = (chain.latest_base, None, false);
        while let Some(base) = next.filter(|_| !is_complete) {
            check_kept(base.after_cut)?;
            let manifest = runtime.block_on(timeline.read(&base.manifest_name()))?;
            is_complete = precedes_the_loss(manifest);
            (start, next) = (next, cut(base.after_cut)?.chain.latest_base);
        }
        // A chain with no base has released no effect.
        if let Some(base) = start {
            effects.merge(Replay::load(reader, base)?.effects_between(forgotten_after, end)?);
        }
        if is_complete {
            return Ok(effects);
        }
        end = chain.first_cut - 1;
    }
}
