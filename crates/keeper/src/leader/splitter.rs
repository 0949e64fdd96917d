//! The leader's part in a split: it asks for one, lists the rows, and tells the directory when the
//! child has taken over or the split is cancelled.
//! [`twinrun_shard::split`] has the protocol.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Row, Scan, Table};
use twinrun_proto::slots::{Cancellation, Slot, SlotRange, Split, SplitOrder};
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::{Entity, Moment, Sealed, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::split::{
    Attempt, CancellationKey, Home, Inheritance, InheritanceKey, LayoutKey, Listed, Phase,
    Splitting, SplittingKey, Step,
};
use twinrun_shard::{Sum, Tables};

use super::hot_slots::{Conditions, HotSlots};
use super::proposal::Proposal;
use super::sends::Outbox;
use super::timing::{FINISH_SPLIT_AGAIN, REST_AFTER_CANCELLED_SPLIT, SPLIT_STEP};
use crate::Tuning;
use crate::out::Out;

pub struct Splitter {
    shard: ShardId,
    roots: u16,
    /// When this leader took office. Its queues were loaded for these slots.
    owned: Option<SlotRange>,
    work: Work,
    /// The split that this leader has begun, until it is cancelled.
    attempt: Option<Attempt>,
    /// The last cancellation that this leader has logged.
    cancelled: Option<Cancellation>,
    /// As a child: the index at which the clearing began that `work` belongs to.
    clearing_since: Option<u64>,
    /// `NEVER` while no split concerns this shard.
    step_at: Moment,
    /// The version of the view that it last looked at.
    seen: Option<u64>,
    /// How often it has told the directory how the present split has ended.
    reports: u32,
    /// It asks for no split before this.
    rests_until: Moment,
    hot: HotSlots,
}

enum Work {
    Idle,
    Listing(Listing),
    Listed,
    /// The release is to be the last item of this term.
    Releasing,
    /// The log has changed the slots, and this leader waits for that to commit.
    Ending,
    Pruning(Box<dyn Scan>),
    Pruned,
}

/// A pass over one state of the store.
struct Listing {
    scan: Box<dyn Scan>,
    listed: Sum,
    expected: Sum,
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
            attempt: None,
            cancelled: None,
            clearing_since: None,
            step_at: now,
            seen: None,
            reports: 0,
            rests_until: now,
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
            self.consider(it, tables)?.into_iter().for_each(|split| out.suggest(split, 0));
        }
        if self.owned.is_none() {
            return self.clear(it, tables, proposal);
        }
        let is_news = self.seen.replace(it.view.version) != Some(it.view.version);
        if it.now < self.step_at && !(is_news && self.step_at == Moment::NEVER) {
            return Ok(());
        }
        let agreed = tables.all::<SplittingKey>()?.next();
        let ordered = it.view.split();
        let is_parent = agreed.is_some() || ordered.is_some_and(|split| split.parent == self.shard);
        self.step_at = if is_parent { it.now + SPLIT_STEP } else { Moment::NEVER };
        if tables.layout()?.routes.count() < it.view.slots.count() {
            proposal.push(Item::Split(Step::Routes(Sealed::new(it.view.slots.clone()))));
            // Its child's number has gone to another split.
            self.give_up_attempt();
            self.step_at = it.now + SPLIT_STEP;
            return Ok(());
        }
        let phase = agreed.as_ref().map(|splitting| &splitting.phase);
        match (ordered, &it.view.splitting) {
            (None, _) => {
                if let Some(offset) = self.forgotten_split(it.view, tables)? {
                    self.report(it.now, Change::Split { shard: self.shard, offset }, out);
                }
            }
            (Some(split), _) if self.has_adopted(it.view, split) => {
                self.report(it.now, Change::FinishSplit(split.child), out);
                return Ok(());
            }
            (Some(split), _) if split.child == self.shard && it.view.added.recoveries > 0 => {
                self.report(it.now, Change::DropSplit(split), out);
            }
            (Some(split), _) if split.parent != self.shard => {}
            (Some(split), SplitOrder::Proceed(sealed))
                if self.may_begin(it.view, split, phase, tables)? =>
            {
                tracing::info!(shard = %self.shard, child = %split.child, "a shard begins to split");
                let attempt = Attempt { term: proposal.term, view_version: it.view.version };
                proposal.push(Item::Split(Step::Claim(sealed.clone(), attempt)));
                (self.attempt, self.work, self.reports) = (Some(attempt), Work::Idle, 0);
            }
            (Some(_), SplitOrder::Cancel(sealed)) => {
                if let Some(was_too_late) = self.cancel(it, sealed, phase, tables, proposal)? {
                    let change =
                        Change::EndCancellation { cancellation: sealed.clone(), was_too_late };
                    self.report(it.now, change, out);
                }
            }
            _ => {}
        }
        agreed.map_or(Ok(()), |splitting| self.step(it, &splitting, tables, proposal))
    }

    pub fn next_wake(&self) -> Moment {
        self.step_at
    }

    /// For idle keepers, only one of the widest shards splits, which keeps the shards alike.
    fn consider(
        &mut self,
        it: &Surroundings,
        tables: &mut Tables,
    ) -> Result<Option<Change>, Damaged> {
        let Surroundings { view, threads, .. } = it;
        let keepers = view.with_role(Role::Keeper).filter(|(id, _)| !view.draining.contains(id));
        let (keepers, shards) = (keepers.count(), usize::from(view.slots.count()));
        let widths = view.slots.shards().filter_map(|shard| view.slots.range_of(shard));
        let widest = widths.map(SlotRange::count).max().unwrap_or(0);
        let owned = self.owned.filter(|_| view.split().is_none() && it.now >= self.rests_until);
        // Until its last split has pruned them, the store still counts the rows that have moved.
        let is_pruned = tables.size_of(&SplittingKey)? == 0;
        let conditions = owned.map(|owned| Conditions {
            owned,
            state_bytes: if is_pruned { tables.store.state_bytes() } else { 0 },
            has_idle_keepers: shards < keepers && 4 * owned.count() > 3 * widest,
            has_idle_threads: shards < keepers * threads,
        });
        let Some(offset) = self.hot.judge(it.now, &it.tuning.split, conditions) else {
            return Ok(None);
        };
        tracing::info!(shard = %self.shard, offset, "a shard asks to be split");
        Ok(Some(Change::Split { shard: self.shard, offset }))
    }

    fn report(&mut self, now: Moment, change: Change, out: &mut Out) {
        out.suggest(change, self.reports);
        self.step_at = now + FINISH_SPLIT_AGAIN.pause(self.reports);
        self.reports = self.reports.wrapping_add(1);
    }

    /// The offset of a handover that this shard has begun, and that a forced recovery of the directory
    /// or a backup has lost. The shard never goes back on it, so those slots serve nobody until the view has it.
    fn forgotten_split(&self, view: &View, tables: &mut Tables) -> Result<Option<u16>, Damaged> {
        if view.added.recoveries == 0 && !view.beginning.is_backup() {
            return Ok(None);
        }
        let agreed = tables.all::<LayoutKey>()?.next();
        let moved = agreed.and_then(|it| it.routes.range_of(view.slots.next_shard()));
        let first = moved.map(|moved| Slot { root: moved.root, offset: moved.first });
        Ok(first.filter(|slot| view.slots.owner(*slot) == self.shard).map(|slot| slot.offset))
    }

    /// A directory that has forgotten this shard may have given its number to another split's child.
    fn has_adopted(&self, view: &View, Split { parent, child, offset }: Split) -> bool {
        let parent = view.slots.range_of(parent);
        child == self.shard
            && self
                .owned
                .zip(parent)
                .is_some_and(|(owned, parent)| (owned.root, owned.first) == (parent.root, offset))
    }

    fn may_begin(
        &self,
        view: &View,
        Split { child, .. }: Split,
        phase: Option<&Phase>,
        tables: &mut Tables,
    ) -> Result<bool, Damaged> {
        let cancelled = tables.get(&CancellationKey)?;
        Ok(self.attempt.is_none()
            && child == tables.layout()?.routes.next_shard()
            && !view.is_unstarted_child(child)
            && phase.is_none_or(Phase::may_claim)
            && !cancelled.is_some_and(|it| it.covers(view.history, view.version)))
    }

    /// Once the log has settled the matter, says whether the cancellation came too late.
    fn cancel(
        &mut self,
        it: &Surroundings,
        sealed: &Sealed<Cancellation>,
        phase: Option<&Phase>,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Option<bool>, Damaged> {
        let Some(cancellation) = sealed.clone().open() else { return Ok(None) };
        let Cancellation { split, history, view_version } = cancellation;
        if tables.all::<LayoutKey>()?.any(|agreed| agreed.routes.next_shard() > split.child) {
            return Ok(Some(true));
        }
        // This log may lack a handover, which other shards would have heard of and never go back on.
        if proposal.may_have_lost_commits() && !it.view.is_unstarted_child(split.child) {
            // The copy starts again, as an operator cancels when the child has lost rows.
            self.give_up_attempt();
            return Ok(Some(true));
        }
        if tables.all::<CancellationKey>()?.any(|agreed| agreed.covers(history, view_version)) {
            self.rests_until = it.now + REST_AFTER_CANCELLED_SPLIT;
            return Ok((!matches!(phase, Some(Phase::Cancelling { .. }))).then_some(false));
        }
        if self.cancelled.replace(cancellation) != Some(cancellation) {
            tracing::info!(shard = %self.shard, "a shard is asked to cancel its split");
            proposal.push(Item::Split(Step::Cancel(sealed.clone())));
            self.give_up_attempt();
        }
        Ok(None)
    }

    fn give_up_attempt(&mut self) {
        if self.attempt.take().is_some() {
            self.work = Work::Idle;
        }
    }

    /// As a child, lists the rows that its replicas are to delete.
    fn clear(
        &mut self,
        it: &Surroundings,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        let Some(Inheritance::Clearing { since, .. }) = tables.all::<InheritanceKey>()?.next()
        else {
            self.step_at = Moment::NEVER;
            return Ok(());
        };
        if self.clearing_since.replace(since) != Some(since) {
            self.start_list(tables, proposal);
        } else if it.now < self.step_at {
            return Ok(());
        }
        self.step_at = it.now + SPLIT_STEP;
        self.list(it.tuning, proposal)
    }

    fn start_list(&mut self, tables: &mut Tables, proposal: &mut Proposal) {
        let (scan, expected) = (tables.store.scan(), tables.stored_sum);
        self.work = Work::Listing(Listing { scan, listed: Sum::default(), expected });
        proposal.push(Item::Split(Step::StartList));
    }

    /// Logs the next portion of the list, if one is under way.
    fn list(&mut self, tuning: &Tuning, proposal: &mut Proposal) -> Result<(), Damaged> {
        let Work::Listing(Listing { scan, listed, expected }) = &mut self.work else {
            return Ok(());
        };
        match scan.next(portion(tuning))? {
            Some(rows) if rows.is_empty() => {}
            Some(rows) => {
                listed.add_rows(&rows);
                let rows = rows.into_iter().map(Listed::from).collect();
                proposal.push_sized(Item::Split(Step::List(rows)), portion(tuning));
            }
            None if listed != expected => {
                return Err(Damaged("its rows do not add up to its head".into()));
            }
            None => {
                proposal.push(Item::Split(Step::EndList(*expected)));
                self.work = Work::Listed;
            }
        }
        Ok(())
    }

    fn step(
        &mut self,
        it: &Surroundings,
        Splitting { child, phase, .. }: &Splitting,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        match (phase, &mut self.work) {
            (Phase::Claimed(attempt), Work::Idle) if Some(*attempt) == self.attempt => {
                self.start_list(tables, proposal);
            }
            (Phase::Copying { .. }, _) if it.outbox.is_keeping_up(*child) => {
                self.list(it.tuning, proposal)?;
            }
            (Phase::Rerouting { awaited }, _) if awaited.is_empty() => self.work = Work::Releasing,
            (Phase::Pruning, Work::Pruning(scan)) => match scan.next(portion(it.tuning))? {
                Some(rows) => {
                    let moved = moved_rows(rows, self.owned, self.roots)?;
                    if !moved.is_empty() {
                        proposal.push_sized(Item::Split(Step::Prune(moved)), portion(it.tuning));
                    }
                }
                None => {
                    proposal.push(Item::Split(Step::EndPruning));
                    self.work = Work::Pruned;
                }
            },
            // The agreed row may be that of the split before, if this leader has logged a claim since.
            (Phase::Pruning, Work::Idle)
                if it.view.slots.range_of(self.shard) == self.owned
                    && tables.get(&SplittingKey)?.is_some_and(|it| it.phase == Phase::Pruning)
                    && self.attempt.is_none() =>
            {
                self.work = Work::Pruning(tables.store.scan());
            }
            _ => {}
        }
        Ok(())
    }
}

/// How many bytes of rows one step looks at.
fn portion(tuning: &Tuning) -> usize {
    tuning.chunk_bytes / 8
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
