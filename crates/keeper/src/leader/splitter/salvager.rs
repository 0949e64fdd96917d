//! Notices that a split has lost commits, and logs the steps that send its rows again.

use twinrun_proto::disk::{Damaged, Scan};
use twinrun_proto::slots::{SlotMap, Split, SplitOrder};
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Sealed, ShardId};
use twinrun_replication::consensus::TERMS_PER_RECOVERY;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{LossesKey, OutboundKey};
use twinrun_shard::split::{
    CharterKey, KeptKey, Layout, Phase, SalvageKey, SalvageStep, Splitting, Step, heirs,
};

use crate::Tuning;
use crate::leader::proposal::Proposal;
use crate::leader::sends::Outbox;
use crate::leader::timing::ASK_FOR_SALVAGE_EVERY;
use crate::out::Out;
use crate::peer::{Peer, ReplicaMessage};

#[derive(Default)]
pub struct Salvager {
    /// The child that has asked for a salvage since the last step.
    stranded: Option<ShardId>,
    stage: Stage,
    recover_at: Moment,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Acknowledging a batch adds rows for its senders, so the list waits until the stream to each of
    /// these shards is acknowledged up to this position.
    Draining(Vec<(ShardId, u64)>),
    Listing(Box<dyn Scan>),
}

impl Salvager {
    pub fn note_stranded(&mut self, child: ShardId) {
        self.stranded = Some(child);
    }

    /// For a shard that has slots: the map with which to begin a salvage, if one is due.
    pub fn next_map(
        &mut self,
        view: &View,
        splitting: Option<&Splitting>,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Option<SlotMap>, Damaged> {
        let (shard, stranded) = (proposal.shard, self.stranded.take());
        let Layout { routes, owned } = Layout::clone(&*tables.layout()?);
        let salvage = tables.get(&SalvageKey)?.unwrap_or_default();
        let recoveries = proposal.term / TERMS_PER_RECOVERY;
        let is_recovered = recoveries > salvage.recoveries && shard != ShardId::DIRECTORY;
        if is_recovered {
            log(SalvageStep::Recovered(recoveries), proposal);
        }

        // The directory shows a child's slots only after its parent has released them.
        if view.slots.count() >= routes.count() && view.slots.range_of(shard) != owned {
            return Ok(Some(self.restart(view.slots.clone())));
        }
        let mut lost = splitting
            .filter(|it| !matches!(it.phase, Phase::Forking(_)))
            .filter(|it| is_recovered || stranded == Some(it.child))
            .map(|it| Split { parent: shard, child: it.child, offset: it.moving.first });
        if let Some(split) = view.split().filter(|it| it.parent == shard)
            && split.child == routes.next_shard()
            && matches!(view.splitting, SplitOrder::Fork(_))
            && (stranded == Some(split.child) || !view.is_forking(split.child))
            && tables.get(&CharterKey)?.is_none_or(|charter| charter.child != split.child)
        {
            // The child has started, so this shard has lost its charter.
            lost = Some(split);
        }
        if let Some(split) = lost.filter(|it| view.placement.contains_key(&it.child)) {
            return Ok(Some(self.restart(with_split(routes, Some(split)))));
        }
        let may_lack_rows = stranded.is_some_and(|child| child < routes.next_shard())
            || is_recovered && heirs(&routes, shard, tables.get(&KeptKey)?).next().is_some();
        Ok((may_lack_rows && !salvage.is_under_way).then(|| self.restart(routes)))
    }

    /// Logs the next portion of the list. Returns whether a salvage is under way.
    pub fn poll(
        &mut self,
        tuning: &Tuning,
        tables: &mut Tables,
        (outbox, proposal): (&Outbox, &mut Proposal),
    ) -> Result<bool, Damaged> {
        let latest = tables.get(&SalvageKey)?;
        if latest.is_none_or(|it| !it.is_under_way) {
            return Ok(false);
        } else if tables.get_agreed(&SalvageKey)? != latest {
            return Ok(true);
        }
        let (routes, kept) = (tables.layout()?.routes.clone(), tables.get(&KeptKey)?);
        let mut children = heirs(&routes, proposal.shard, kept);
        match &mut self.stage {
            Stage::Idle => {
                let mut ends = Vec::new();
                for to in routes.shards() {
                    ends.extend(tables.get(&OutboundKey(to))?.map(|row| (to, row.next)));
                }
                self.stage = Stage::Draining(ends);
            }
            Stage::Draining(ends) => match ends.last() {
                Some(&(to, end)) => {
                    let row = tables.get_agreed(&OutboundKey(to))?;
                    ends.pop_if(|_| row.is_some_and(|row| row.acknowledged >= end));
                }
                None => {
                    self.stage = Stage::Listing(tables.scan());
                    log(SalvageStep::StartList, proposal);
                }
            },
            Stage::Listing(scan) if children.all(|(child, _)| outbox.is_keeping_up(child)) => {
                let portion = tuning.chunk_bytes / 8;
                match scan.next(portion)? {
                    Some(rows) => {
                        let rows = rows.into_iter().map(|row| (row.table, row.key)).collect();
                        let step = Step::Salvage(SalvageStep::List(rows));
                        proposal.push_sized(Item::Split(step), portion);
                    }
                    None => {
                        self.stage = Stage::Idle;
                        log(SalvageStep::End, proposal);
                    }
                }
            }
            Stage::Listing(_) => {}
        }
        Ok(true)
    }

    /// The charter may list the disks that are lost, and the child could then elect no leader. An operator
    /// would not see that, as a child that has not started is left out of every keeper's health.
    pub fn recover_child(&mut self, now: Moment, view: &View, proposal: &Proposal, out: &mut Out) {
        if let Some(Split { child, .. }) = view.split().filter(|it| it.parent == proposal.shard)
            && proposal.term >= TERMS_PER_RECOVERY
            && now >= self.recover_at
        {
            self.recover_at = now + ASK_FOR_SALVAGE_EVERY;
            let message = Peer::Replica(child, ReplicaMessage::Recover);
            view.replicas(child).for_each(|node| out.send(node, message.clone()));
        }
    }

    fn restart(&mut self, map: SlotMap) -> SlotMap {
        self.stage = Stage::Idle;
        map
    }
}

/// For a child that has no slots yet.
pub fn ask_if_stranded(
    view: &View,
    tables: &mut Tables,
    proposal: &mut Proposal,
) -> Result<(), Damaged> {
    let map = with_split(view.slots.clone(), view.split());
    if let Some((parent, _)) = map.origin_of(proposal.shard)
        && (proposal.term >= TERMS_PER_RECOVERY || tables.get(&LossesKey(parent))?.is_some())
    {
        log(SalvageStep::Ask(Sealed::new(parent)), proposal);
    }
    Ok(())
}

fn with_split(mut map: SlotMap, split: Option<Split>) -> SlotMap {
    if let Some(split) = split.filter(|split| split.child == map.next_shard()) {
        map.split(split.parent, split.offset);
    }
    map
}

fn log(step: SalvageStep, proposal: &mut Proposal) {
    proposal.push(Item::Split(Step::Salvage(step)));
}
