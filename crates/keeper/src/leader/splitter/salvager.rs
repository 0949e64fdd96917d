//! Notices that a split has lost commits, and logs the steps that send its rows again.

use twinrun_proto::disk::{Damaged, Scan};
use twinrun_proto::slots::{SlotMap, Split, SplitOrder};
use twinrun_proto::view::View;
use twinrun_proto::{Sealed, ShardId};
use twinrun_replication::consensus::TERMS_PER_RECOVERY;
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{LossesKey, OutboundKey};
use twinrun_shard::split::{
    Attempt, CharterKey, KeptKey, Layout, Phase, SalvageKey, SalvageStep, Splitting, Step, heirs,
    later_heirs,
};

use crate::Tuning;
use crate::leader::proposal::Proposal;
use crate::leader::sends::Outbox;

#[derive(Default)]
pub struct Salvager {
    /// The child that has asked for a salvage since the last step.
    stranded: Option<ShardId>,
    stage: Stage,
    /// How many lists this leader has prepared.
    attempts: u64,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// These children have yet to delete their rows, or their descendants to say if they keep theirs.
    Clearing(Attempt, Vec<ShardId>),
    /// Acknowledging a batch adds rows for its senders, so the list waits until the stream to each of
    /// these shards is acknowledged up to this position.
    Draining(Vec<(ShardId, u64)>),
    Listing(Box<dyn Scan>),
}

impl Salvager {
    pub fn note_stranded(&mut self, child: ShardId) {
        self.stranded = Some(child);
    }

    pub fn note_cleared(&mut self, child: ShardId, answered: Attempt) {
        if let Stage::Clearing(attempt, awaited) = &mut self.stage
            && *attempt == answered
        {
            awaited.retain(|it| *it != child);
        }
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
        // A restore begins the terms again, and the count with them.
        if is_recovered || recoveries < salvage.recoveries {
            log(SalvageStep::Recovered(recoveries), proposal);
        }

        // The directory shows a child's slots only after its parent has released them.
        if view.slots.count() >= routes.count() && view.slots.range_of(shard) != owned {
            return Ok(Some(self.restart(view.slots.clone())));
        }
        // A split that has yet to fill its child simply begins again.
        let mut lost = splitting
            .filter(|it| {
                !it.phase.is_copying()
                    && !matches!(
                        it.phase,
                        Phase::Forking(_) | Phase::Cancelling { .. } | Phase::Adopted
                    )
            })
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
            return Ok(Some(self.restart(routes.with_split(Some(split)))));
        }
        let may_lack_rows = stranded.is_some_and(|child| child < routes.next_shard())
            || is_recovered && heirs(&routes, shard, tables.get(&KeptKey)?).next().is_some();
        Ok((may_lack_rows && !salvage.is_under_way).then(|| self.restart(routes)))
    }

    /// Logs the next portion of the list. Returns whether a salvage is under way.
    pub fn poll(
        &mut self,
        tuning: &Tuning,
        view: &View,
        tables: &mut Tables,
        outbox: &Outbox,
        proposal: &mut Proposal,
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
                self.attempts += 1;
                // It counts down, so that no answer to a copy's claim can be taken for this one's.
                let attempt =
                    Attempt { term: proposal.term, view_version: u64::MAX - self.attempts };
                log(SalvageStep::Clear(attempt), proposal);
                let mut awaited = later_heirs(tables, &routes, proposal.shard)?;
                // The directory may not have heard that the child of its last split has its slots.
                let newest = view.slots.clone().with_split(view.split());
                for heir in later_heirs(tables, &newest, proposal.shard)? {
                    if heir >= routes.next_shard() && !view.is_unstarted_child(heir) {
                        log(SalvageStep::Enquire(Sealed::new(heir), attempt), proposal);
                        awaited.push(heir);
                    }
                }
                awaited.extend(children.map(|(child, _)| child));
                self.stage = Stage::Clearing(attempt, awaited);
            }
            // The child of a cancelled split never answers.
            Stage::Clearing(_, awaited)
                if awaited
                    .iter()
                    .any(|it| *it < routes.next_shard() || view.placement.contains_key(it)) => {}
            Stage::Clearing(..) => {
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
                None => self.stage = Stage::Listing(tables.scan()),
            },
            Stage::Listing(scan) if children.all(|(child, _)| outbox.is_keeping_up(child)) => {
                let portion = tuning.listed_bytes();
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
    let map = view.slots.clone().with_split(view.split());
    if let Some((parent, _)) = map.origin_of(proposal.shard)
        && (proposal.term >= TERMS_PER_RECOVERY || tables.get(&LossesKey(parent))?.is_some())
    {
        log(SalvageStep::Ask(Sealed::new(parent)), proposal);
    }
    Ok(())
}

fn log(step: SalvageStep, proposal: &mut Proposal) {
    proposal.push(Item::Split(Step::Salvage(step)));
}
