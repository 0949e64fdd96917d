//! The leader's part in a split: it asks for one, logs each step when it is due, and tells the
//! directory how the split has ended. [`twinrun_shard::split`] has the protocol.
//!
//! | Module | Job |
//! | --- | --- |
//! | `hot_slots` | Decides when the shard should split, and where. |
//! | `child_start` | Forks until two of the child's replicas have saved a fork, and gives them the charter. |
//! | `copier` | Fills a child that an earlier release founded empty. |
//! | `salvager` | Notices that a split has lost commits, and sends its rows again. |
//! | `shed_reports` | Waits for two replicas to agree on the sum of the other half's rows. |

mod child_start;
mod copier;
mod hot_slots;
mod salvager;
mod shed_reports;

use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Proven;
use twinrun_proto::slots::{Cancellation, Slot, SlotMap, SlotRange, Split, SplitOrder};
use twinrun_proto::view::{Change, Role, View};
use twinrun_proto::{Entity, Moment, Seal, Sealed, ShardId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::split::{
    Attempt, CancellationKey, Charter, CharterKey, ForkId, LayoutKey, Phase, SalvageStep,
    Splitting, SplittingKey, Step,
};

use self::child_start::ChildStart;
use self::copier::Copier;
use self::hot_slots::{Conditions, HotSlots};
use self::salvager::Salvager;
use self::shed_reports::ShedReports;
use super::context::Context;
use super::proposal::Proposal;
use super::sends::Outbox;
use super::timing::{
    ASK_FOR_SALVAGE_EVERY, FINISH_SPLIT_AGAIN, REST_AFTER_CANCELLED_SPLIT, SPLIT_STEP,
};
use crate::Tuning;
use crate::env::Env;
use crate::out::Out;
use crate::peer::SplitReport;

pub struct Splitter {
    shard: ShardId,
    roots: u16,
    /// When this leader took office. Its queues were loaded for these slots.
    owned: Option<SlotRange>,
    office: Office,
    start: ChildStart,
    copier: Copier,
    salvager: Salvager,
    shed_reports: ShedReports,
    /// The last fork whose proof it has logged.
    shown: Option<ForkId>,
    /// The last cancellation that this leader has logged.
    cancelled: Option<Cancellation>,
    /// `NEVER` while no split concerns this shard.
    step_at: Moment,
    /// The rows have not been seen to have its last step.
    has_stepped: bool,
    /// The version of the view that it last looked at.
    seen: Option<u64>,
    /// How often it has told the directory how the present split has ended.
    reports: u32,
    /// It asks for no split before this.
    rests_until: Moment,
    hot: HotSlots,
}

#[derive(PartialEq, Eq)]
enum Office {
    Serving,
    /// The release is to be the last item that it logs.
    Releasing,
    /// The same, for the beginning of a salvage with this map.
    Salvaging(SlotMap),
    /// The log has changed the slots, and it waits for that to commit.
    Ending,
}

/// What a step looks at, besides the rows.
struct Surroundings<'a> {
    now: Moment,
    view: &'a View,
    tuning: &'a Tuning,
    /// A forced recovery may have taken the shard back to before a split whose child has served.
    may_have_lost_handover: bool,
}

impl<'a> Surroundings<'a> {
    fn of(cx: &Context<'a>) -> Self {
        Self {
            now: cx.now(),
            view: &cx.env.view,
            tuning: &cx.env.config.tuning,
            may_have_lost_handover: cx.queues.loans.may_have_lost_handover(),
        }
    }
}

impl Splitter {
    pub fn load(now: Moment, shard: ShardId, tables: &mut Tables) -> Result<Self, Damaged> {
        let layout = tables.layout()?;
        Ok(Self {
            shard,
            roots: layout.routes.roots(),
            owned: layout.owned,
            office: Office::Serving,
            start: ChildStart::default(),
            copier: Copier::default(),
            salvager: Salvager::default(),
            shed_reports: ShedReports::default(),
            shown: None,
            cancelled: None,
            step_at: now,
            has_stepped: false,
            seen: None,
            reports: 0,
            rests_until: now,
            hot: HotSlots::new(now),
        })
    }

    /// By the seal of the bytes of an entity's name.
    #[inline]
    pub fn owns(&self, entity: Seal) -> bool {
        self.owned.is_some_and(|owned| owned.contains(Slot::of_seal(entity, self.roots)))
    }

    /// Whether some effect or send may be in neither this shard's lists nor any other's.
    pub fn is_handing_over(&self, view: &View) -> bool {
        self.owned != view.slots.range_of(self.shard)
    }

    /// The slots that the view leaves to this shard once its splits have ended.
    pub fn staying_slots(&self, view: &View) -> Option<SlotRange> {
        view.slots.clone().with_split(view.split()).range_of(self.shard)
    }

    /// Whether a trusted view shows that no child has any of this leader's slots, or is about to.
    pub fn is_sure_of_slots(&self, env: &Env) -> bool {
        env.view_trust.is_trusted() && self.staying_slots(&env.view) == self.owned
    }

    pub fn note_invocation(&mut self, entity: &Entity) {
        self.hot.note(entity, self.roots);
    }

    /// With its rows and signals at both ends, one costs leaders over twice as much as a plain commit.
    pub fn note_step_of_loan(&mut self, to: &Entity) {
        const WEIGHT: usize = 3;
        (0..WEIGHT).for_each(|_| self.note_invocation(to));
    }

    /// Whether the shard's slots have changed for good, so that only a new leader may go on. One that
    /// resigned before the change was committed could take it along, and so could the next.
    pub fn is_outdated(&mut self, tables: &mut Tables) -> Result<bool, Damaged> {
        let owned = tables.layout()?.owned;
        if owned == self.owned {
            return Ok(false);
        }
        self.office = Office::Ending;
        Ok(tables.get_agreed(&LayoutKey)?.is_some_and(|agreed| agreed.owned == owned))
    }

    /// Whether this leader must log nothing more.
    pub fn is_ending(&self) -> bool {
        self.office == Office::Ending
    }

    /// Whether the next entry gives up slots that a child may have been serving.
    pub fn is_salvage_due(&self) -> bool {
        matches!(self.office, Office::Salvaging(_))
    }

    /// Comes after everything else that is proposed in a flush.
    pub fn close(&mut self, proposal: &mut Proposal) {
        match &self.office {
            Office::Releasing => {
                tracing::info!(shard = %self.shard, "a splitting shard releases its upper slots");
                proposal.push(Item::Split(Step::Release));
                self.office = Office::Ending;
            }
            Office::Salvaging(routes) => {
                tracing::warn!(shard = %self.shard, "a split has lost commits, and is salvaged");
                proposal.push(Item::Split(Step::Salvage(SalvageStep::Begin(Sealed::new(
                    routes.clone(),
                )))));
                let keeps_slots = routes.range_of(self.shard) == self.owned;
                self.office = if keeps_slots { Office::Serving } else { Office::Ending };
            }
            Office::Serving | Office::Ending => {}
        }
    }

    pub fn note_stranded(&mut self, now: Moment, child: ShardId) {
        self.salvager.note_stranded(child);
        self.step_at = now;
    }

    pub fn note_cleared(&mut self, child: ShardId, attempt: Attempt) {
        self.salvager.note_cleared(child, attempt);
    }

    pub fn handle_report(
        &mut self,
        env: &Env,
        report: SplitReport,
        proposal: &mut Proposal,
        out: &mut Out,
    ) {
        match report {
            SplitReport::Child(report) => self.start.handle_report(env.now.moment, report),
            SplitReport::Shed(report) => self.shed_reports.handle(&env.view, report, proposal, out),
            SplitReport::Adoption(report) => self.shed_reports.note_adoption(report),
        }
    }

    pub fn note_charter(&mut self, charter: Proven<Charter>) {
        self.start.note_charter(charter);
    }

    /// Each step is chosen by the rows, so it waits while they may lack the last one.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        are_rows_behind: bool,
    ) -> Result<(), Damaged> {
        let it = &Surroundings::of(cx);
        let Context { tables, proposal, out, .. } = cx;
        if self.is_ending() {
            self.step_at = it.now + SPLIT_STEP;
            return Ok(());
        }
        if it.now >= self.hot.window_ends(&it.tuning.split) {
            self.consider(it, tables)?.into_iter().for_each(|split| out.suggest(split, 0));
        }
        if self.owned.is_none() && self.copier.must_clear(tables)? {
            self.step_at = self.step_at.min(it.now + SPLIT_STEP);
        }
        if are_rows_behind && self.has_stepped {
            if self.step_at <= it.now {
                self.step_at = it.now + SPLIT_STEP;
            }
            return Ok(());
        }
        self.has_stepped = false;
        let is_news = self.seen.replace(it.view.version) != Some(it.view.version);
        if it.now < self.step_at && !(is_news && self.step_at == Moment::NEVER) {
            return Ok(());
        }
        self.has_stepped = true;
        let (splitting, ordered) = (tables.get(&SplittingKey)?, it.view.split());
        let own = ordered.filter(|split| split.parent == self.shard);
        let is_parent = splitting.is_some() || own.is_some();
        self.step_at = if is_parent { it.now + SPLIT_STEP } else { Moment::NEVER };
        if self.owned.is_none() {
            if self.copier.clear(it.tuning, tables, proposal)? {
                self.step_at = it.now + SPLIT_STEP;
                return Ok(());
            }
            self.step_at = it.now + ASK_FOR_SALVAGE_EVERY;
            return salvager::ask_if_stranded(it.view, tables, proposal);
        }
        if let Some(routes) =
            self.salvager.next_map(it.view, splitting.as_ref(), tables, proposal)?
        {
            self.office = Office::Salvaging(routes);
            self.step_at = it.now + SPLIT_STEP;
            return Ok(());
        }
        if self.salvager.poll(it.tuning, it.view, tables, outbox, proposal)? {
            self.step_at = it.now + SPLIT_STEP;
        }
        if tables.layout()?.routes.count() < it.view.slots.count() {
            proposal.push(Item::Split(Step::Routes(Sealed::new(it.view.slots.clone()))));
            // Its child's number has gone to another split.
            self.copier.give_up();
            self.step_at = it.now + SPLIT_STEP;
            return Ok(());
        }
        match ordered {
            None => {
                if let Some(offset) = self.forgotten_split(it.view, tables)? {
                    self.report(it.now, Change::Split { shard: self.shard, offset }, out);
                }
            }
            Some(split) if self.has_adopted(it.view, split) => {
                self.report(it.now, Change::FinishSplit(split.child), out);
            }
            Some(split) if split.child == self.shard && it.view.added.recoveries > 0 => {
                self.report(it.now, Change::DropSplit(split), out);
            }
            Some(split) if split.parent == self.shard => {
                let phase = splitting.as_ref().map(|splitting| &splitting.phase);
                self.follow_order(it, split.child, phase, outbox, cx)?;
            }
            Some(_) => {}
        }
        splitting
            .map_or(Ok(()), |splitting| self.step(it, &splitting, cx.tables, outbox, cx.proposal))
    }

    pub fn next_wake(&self) -> Moment {
        self.step_at
    }

    /// Where a split would best share the load, if one may begin and would be any relief.
    pub fn best_cut(&self, env: &Env) -> Option<u16> {
        let owned = self.splittable(env.now.moment, &env.view);
        self.hot.best_cut(owned.filter(|_| self.is_sure_of_slots(env))?)
    }

    fn splittable(&self, now: Moment, view: &View) -> Option<SlotRange> {
        self.owned.filter(|_| view.split().is_none() && now >= self.rests_until)
    }

    /// For idle keepers, only one of the widest shards splits, which keeps the shards alike.
    fn consider(
        &mut self,
        it: &Surroundings,
        tables: &mut Tables,
    ) -> Result<Option<Change>, Damaged> {
        let Surroundings { view, .. } = it;
        let keepers = view.with_role(Role::Keeper).filter(|(id, _)| !view.draining.contains(id));
        let (keepers, shards) = (keepers.count(), usize::from(view.slots.count()));
        let widths = view.slots.shards().filter_map(|shard| view.slots.range_of(shard));
        let widest = widths.map(SlotRange::count).max().unwrap_or(0);
        let owned = self.splittable(it.now, view);
        // The other half's rows would make a shard that has just split look as large as before.
        let (state_bytes, divisible_bytes) = match tables.surplus()? {
            Some(_) => (0, 0),
            None => (tables.store.state_bytes(), tables.divisible_bytes),
        };
        let conditions = owned.map(|owned| Conditions {
            owned,
            state_bytes,
            divisible_bytes,
            has_idle_keepers: shards < keepers && 4 * owned.count() > 3 * widest,
        });
        Ok(self.hot.judge(it.now, &it.tuning.split, conditions).map(|offset| {
            tracing::info!(shard = %self.shard, offset, "a shard asks to be split");
            Change::Split { shard: self.shard, offset }
        }))
    }

    fn report(&mut self, now: Moment, change: Change, out: &mut Out) {
        out.suggest(change, self.reports);
        self.step_at = now + FINISH_SPLIT_AGAIN.pause(self.reports);
        self.reports = self.reports.wrapping_add(1);
    }

    /// Where this shard's split begins, if a forced recovery of the directory or a backup has lost its
    /// order. The shard never goes back on a handover, so those slots serve nobody until the view has it.
    fn forgotten_split(&self, view: &View, tables: &mut Tables) -> Result<Option<u16>, Damaged> {
        if view.added.recoveries == 0 && !view.beginning.is_backup() {
            return Ok(None);
        }
        let child = view.slots.next_shard();
        let chartered = tables
            .get_agreed(&SplittingKey)?
            .filter(|it| it.child == child && it.phase == Phase::CatchingUp);
        let rerouted = tables.get_agreed(&LayoutKey)?.and_then(|it| it.routes.range_of(child));
        let moved = rerouted.or(chartered.map(|it| it.moving));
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

    /// Starts the child of this shard's split, or calls that off, as the directory wants.
    fn follow_order(
        &mut self,
        it: &Surroundings,
        child: ShardId,
        phase: Option<&Phase>,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) -> Result<(), Damaged> {
        let Context { tables, proposal, out, .. } = cx;
        let Surroundings { now, view, .. } = *it;
        let has_charter = tables.get(&CharterKey)?.is_some_and(|charter| charter.child == child);
        if has_charter && view.is_forking(child) {
            self.start.send_charter(now, view, child, proposal, out);
        }
        let cancelled = tables.get(&CancellationKey)?;
        let may_begin = child == tables.layout()?.routes.next_shard()
            && !cancelled.is_some_and(|it| it.covers(view.history, view.version));
        match (&view.splitting, phase) {
            (SplitOrder::Fork(order), None | Some(Phase::Forking(_))) if may_begin => {
                let needs_all = it.may_have_lost_handover;
                if let Some(step) = self.start.next_step(now, view, order, phase, needs_all) {
                    outbox.withhold(child);
                    proposal.push(Item::Split(step));
                }
                self.reports = 0;
            }
            (SplitOrder::Proceed(split), _)
                if may_begin
                    && !view.is_unstarted_child(child)
                    && phase.is_none_or(Phase::is_copying) =>
            {
                self.copier.claim(split, view, proposal);
                self.reports = 0;
            }
            (SplitOrder::Cancel(sealed) | SplitOrder::CancelFork(sealed), _) => {
                if let Some(was_too_late) = self.cancel(it, sealed, tables, proposal)? {
                    let cancellation = sealed.clone();
                    self.report(now, Change::EndCancellation { cancellation, was_too_late }, out);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Once the log has settled the matter, says whether the cancellation came too late.
    fn cancel(
        &mut self,
        it: &Surroundings,
        sealed: &Sealed<Cancellation>,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Option<bool>, Damaged> {
        let Some(cancellation) = sealed.clone().open() else { return Ok(None) };
        let Cancellation { split, history, view_version } = cancellation;
        if tables.get_agreed(&CharterKey)?.is_some_and(|charter| charter.child >= split.child)
            || tables.get_agreed(&LayoutKey)?.is_some_and(|it| it.routes.next_shard() > split.child)
        {
            return Ok(Some(true));
        }
        // This log may lack a handover, which other shards would have heard of and never go back on.
        // Only a founded child shows that there was none, by not having started.
        let is_untouched =
            it.view.is_unstarted_child(split.child) && !it.view.is_forking(split.child);
        if proposal.may_have_lost_commits() && !is_untouched {
            return Ok(Some(true));
        }
        if tables.get_agreed(&CancellationKey)?.is_some_and(|it| it.covers(history, view_version)) {
            self.rests_until = it.now + REST_AFTER_CANCELLED_SPLIT;
            let phase = tables.get_agreed(&SplittingKey)?.map(|splitting| splitting.phase);
            return Ok((!matches!(phase, Some(Phase::Cancelling { .. }))).then_some(false));
        }
        if self.cancelled.replace(cancellation) != Some(cancellation) {
            tracing::info!(shard = %self.shard, "a shard is asked to cancel its split");
            proposal.push(Item::Split(Step::Cancel(sealed.clone())));
            self.copier.give_up();
        }
        Ok(None)
    }

    /// The steps that no longer depend on the directory.
    fn step(
        &mut self,
        it: &Surroundings,
        Splitting { child, moving, phase }: &Splitting,
        tables: &mut Tables,
        outbox: &Outbox,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        match phase {
            Phase::Claimed(_) | Phase::Copying { .. } if outbox.is_keeping_up(*child) => {
                self.copier.copy(it.tuning, tables, proposal)?;
            }
            // Its order has gone without a cancellation, which takes a forced recovery.
            Phase::Forking(fork)
                if it.view.version > fork.view_version
                    && it.view.split().is_none_or(|split| split.parent != self.shard) =>
            {
                let split = Split { parent: self.shard, child: *child, offset: moving.first };
                let (history, view_version) = (it.view.history, it.view.version);
                let cancellation = Sealed::new(Cancellation { split, history, view_version });
                proposal.push(Item::Split(Step::Cancel(cancellation)));
            }
            // Followers fork when a later entry shows them the proof, and a quiet shard may log none.
            &Phase::Forking(fork)
                if self.shown != Some(fork)
                    && tables.get_agreed(&SplittingKey)?.is_some_and(|it| it.phase == *phase) =>
            {
                self.shown = Some(fork);
                proposal.push(Item::Split(Step::Nothing));
            }
            Phase::CatchingUp if outbox.has_answered(*child) && outbox.is_keeping_up(*child) => {
                proposal.push(Item::Split(Step::Reroute));
            }
            Phase::Rerouting { awaited } if awaited.is_empty() => self.office = Office::Releasing,
            Phase::Adopted => proposal.push(Item::Split(Step::End)),
            _ => {}
        }
        Ok(())
    }
}
