//! The leader's part in a split: it asks for one, lists the rows, and tells the directory when the
//! child has taken over. [`twinrun_shard::split`] has the protocol.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Row, Scan, Table};
use twinrun_proto::slots::{SlotRange, Split};
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::{Entity, Moment, Sealed, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::sends::Sending;
use twinrun_shard::split::{Home, LayoutKey, Listed, Phase, Splitting, SplittingKey, Step};
use twinrun_shard::{Sum, Tables};

use super::hot_slots::{Conditions, HotSlots};
use super::proposal::Proposal;
use super::sends::Outbox;
use super::timing::{FINISH_SPLIT_AGAIN, SPLIT_STEP};
use crate::Tuning;
use crate::out::Out;

pub struct Splitter {
    shard: ShardId,
    roots: u16,
    /// When this leader took office. Its queues were loaded for these slots.
    owned: Option<SlotRange>,
    work: Work,
    /// The child of the last split that this leader has begun.
    begun: Option<ShardId>,
    /// `NEVER` while no split concerns this shard.
    step_at: Moment,
    /// The version of the view that it last looked at.
    seen: Option<u64>,
    /// How often it has told the directory that this shard has adopted its slots.
    finishes: u32,
    hot: HotSlots,
}

enum Work {
    Idle,
    Listing {
        scan: Box<dyn Scan>,
        listed: Sum,
        expected: Sum,
    },
    Listed,
    /// The release is to be the last item of this term.
    Releasing,
    /// The log has changed the slots, and this leader waits for that to commit.
    Ending,
    Pruning(Box<dyn Scan>),
    Pruned,
}

/// What a step looks at, besides the rows.
pub struct Surroundings<'a> {
    pub now: Moment,
    pub view: &'a View,
    pub tuning: &'a Tuning,
    /// How many threads this keeper has for shards.
    pub threads: usize,
    pub outbox: &'a Outbox,
}

impl Splitter {
    pub fn load(now: Moment, shard: ShardId, tables: &mut Tables) -> Result<Self, Damaged> {
        let layout = tables.layout()?;
        Ok(Self {
            shard,
            roots: layout.routes.roots(),
            owned: layout.owned,
            work: Work::Idle,
            begun: None,
            step_at: now,
            seen: None,
            finishes: 0,
            hot: HotSlots::new(now),
        })
    }

    pub fn owns(&self, entity: &Entity) -> bool {
        self.owned.is_some_and(|owned| owned.holds(entity, self.roots))
    }

    /// Whether some effect or send may be in neither this shard's lists nor any other's.
    pub fn is_handing_over(&self, view: &View) -> bool {
        self.owned != view.slots.range_of(self.shard)
    }

    pub fn note_invocation(&mut self, entity: &Entity) {
        self.hot.note(entity, self.roots);
    }

    /// Whether the shard's slots have changed for good, so that only a new leader may go on. One that
    /// resigned before the change was committed could take it along, and so could the next.
    pub fn is_outdated(&mut self, tables: &mut Tables) -> Result<bool, Damaged> {
        let owned = tables.layout()?.owned;
        if owned == self.owned {
            return Ok(false);
        }
        self.work = Work::Ending;
        Ok(tables.all::<LayoutKey>()?.next().is_some_and(|agreed| agreed.owned == owned))
    }

    /// Whether this leader must log nothing more.
    pub fn is_ending(&self) -> bool {
        matches!(self.work, Work::Ending)
    }

    /// Comes after everything else that is proposed in a flush.
    pub fn close(&mut self, proposal: &mut Proposal) {
        if matches!(self.work, Work::Releasing) {
            tracing::info!(shard = %self.shard, "a splitting shard releases its upper slots");
            proposal.push(Item::Split(Step::Release));
            self.work = Work::Ending;
        }
    }

    pub fn poll(
        &mut self,
        it: &Surroundings,
        tables: &mut Tables,
        (proposal, out): (&mut Proposal, &mut Out),
    ) -> Result<(), Damaged> {
        if self.is_ending() {
            self.step_at = it.now + SPLIT_STEP;
            return Ok(());
        }
        if it.now >= self.hot.window_ends(&it.tuning.split) {
            self.consider(it, tables).into_iter().for_each(|split| out.suggest(split, 0));
        }
        let is_news = self.seen.replace(it.view.version) != Some(it.view.version);
        if it.now < self.step_at && !(is_news && self.step_at == Moment::NEVER) {
            return Ok(());
        }
        let agreed = tables.all::<SplittingKey>()?.next();
        let ordered = it.view.split();
        let is_parent = agreed.is_some() || ordered.is_some_and(|split| split.parent == self.shard);
        self.step_at = if is_parent { it.now + SPLIT_STEP } else { Moment::NEVER };
        let routes = tables.layout()?.routes.count();
        match ordered {
            _ if self.owned.is_none() => {}
            _ if routes < it.view.slots.count() => {
                proposal.push(Item::Split(Step::Routes(Sealed::new(it.view.slots.clone()))));
                self.step_at = it.now + SPLIT_STEP;
            }
            Some(Split { child, .. }) if child == self.shard => {
                out.suggest(Change::FinishSplit(child), self.finishes);
                self.step_at = it.now + FINISH_SPLIT_AGAIN.pause(self.finishes);
                self.finishes = self.finishes.wrapping_add(1);
            }
            Some(Split { parent, child, .. })
                if (parent, child.0) == (self.shard, routes)
                    && self.begun != Some(child)
                    && it.view.placement.get(&child).is_some_and(|it| it.has_started)
                    && agreed.as_ref().is_none_or(|last| last.phase == Phase::Pruning) =>
            {
                self.begin(it.view, child, proposal)
            }
            // Until the beginning is agreed, the row is still that of the split before.
            _ => {
                if let Some(split) =
                    agreed.filter(|it| self.begun.is_none_or(|begun| begun == it.child))
                {
                    self.step(it, &split, tables, proposal)?;
                }
            }
        }
        Ok(())
    }

    pub fn next_wake(&self) -> Moment {
        self.step_at
    }

    /// For idle keepers, only one of the widest shards splits, which keeps the shards alike.
    fn consider(&mut self, it: &Surroundings, tables: &Tables) -> Option<Change> {
        let Surroundings { view, threads, .. } = it;
        let keepers = view.with_role(Role::Keeper).filter(|(id, _)| !view.draining.contains(id));
        let (keepers, shards) = (keepers.count(), usize::from(view.slots.count()));
        let widths = view.slots.shards().filter_map(|shard| view.slots.range_of(shard));
        let widest = widths.map(SlotRange::count).max().unwrap_or(0);
        let owned = self.owned.filter(|_| view.splitting.is_none());
        let conditions = owned.map(|owned| Conditions {
            owned,
            state_bytes: tables.store.state_bytes(),
            has_idle_keepers: shards < keepers && 4 * owned.count() > 3 * widest,
            has_idle_threads: shards < keepers * threads,
        });
        let offset = self.hot.judge(it.now, &it.tuning.split, conditions)?;
        tracing::info!(shard = %self.shard, offset, "a shard asks to be split");
        Some(Change::Split { shard: self.shard, offset })
    }

    fn begin(&mut self, view: &View, child: ShardId, proposal: &mut Proposal) {
        if let Some(split) = view.splitting.clone() {
            tracing::info!(shard = %self.shard, %child, "a shard begins to split");
            proposal.push(Item::Split(Step::Begin(split)));
            (self.begun, self.work) = (Some(child), Work::Idle);
        }
    }

    fn step(
        &mut self,
        it: &Surroundings,
        Splitting { child, phase, .. }: &Splitting,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        let mut push = |step, bytes| proposal.push_sized(Item::Split(step), bytes);
        let portion = it.tuning.chunk_bytes / 8;
        match (phase, &mut self.work) {
            (Phase::Copying { .. }, Work::Idle) => {
                let (scan, expected) = (tables.store.scan(), tables.stored_sum);
                self.work = Work::Listing { scan, listed: Sum::default(), expected };
                push(Step::StartList, 0);
                proposal.push(Item::Sending(Sending::Probe(*child)));
            }
            (Phase::Copying { .. }, Work::Listing { scan, listed, expected })
                if it.outbox.is_keeping_up(*child) =>
            {
                match scan.next(portion)? {
                    Some(rows) if rows.is_empty() => {}
                    Some(rows) => {
                        listed.add_rows(&rows);
                        push(Step::List(rows.into_iter().map(Listed::from).collect()), portion);
                    }
                    None if listed != expected => {
                        return Err(Damaged("its rows do not add up to its head".into()));
                    }
                    // Sends to the moving slots wait from here on, so the child must be there.
                    None if !it.outbox.has_reached(*child) => {}
                    None => {
                        push(Step::EndList(*expected), 0);
                        self.work = Work::Listed;
                    }
                }
            }
            (Phase::Rerouting { awaited }, _) if awaited.is_empty() => self.work = Work::Releasing,
            (Phase::Pruning, Work::Pruning(scan)) => match scan.next(portion)? {
                Some(rows) => {
                    let moved = moved_rows(rows, self.owned, self.roots)?;
                    if !moved.is_empty() {
                        push(Step::Prune(moved), portion);
                    }
                }
                None => {
                    push(Step::EndPruning, 0);
                    self.work = Work::Pruned;
                }
            },
            (Phase::Pruning, Work::Idle) if it.view.slots.range_of(*child).is_some() => {
                self.work = Work::Pruning(tables.store.scan());
            }
            _ => {}
        }
        Ok(())
    }
}

fn moved_rows(
    rows: Vec<Row>,
    owned: Option<SlotRange>,
    roots: u16,
) -> Result<Vec<(Table, Bytes)>, Damaged> {
    let mut moved = Vec::new();
    for Row { table, key, value } in rows {
        let home = Home::of(table, &key, Some(&value), roots)?;
        if owned.is_some_and(|owned| home.has_left(owned)) {
            moved.push((table, key));
        }
    }
    Ok(moved)
}
