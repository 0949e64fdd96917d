//! The steps that a leader takes for shared data. `crates/shard/src/shared/mod.rs` has the design.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::disk::{Damaged, Task};
use twinrun_proto::limits::SHARED_BYTES;
use twinrun_proto::stream::SendId;
use twinrun_proto::version::Version;
use twinrun_proto::{Moment, Name, Sealed};
use twinrun_scheduler::Retry;
use twinrun_shard::Tables;
use twinrun_shard::entry::{Fit, Item, SharedStep};
use twinrun_shard::rows::{ComparisonKey, LoanKey, SharedTypeKey, UnconfirmedKey};
use twinrun_shard::shared::{Existing, has_spread};

use super::context::Context;
use super::shared_room::SharedRoom;
use super::timing::{COMPARE_SHARED_AGAIN, REVIEW_SHARED_EVERY};

/// These bound what one entry adds to each stream.
const COPIED_AT_A_TIME: usize = 64;
const CONFIRMED_AT_A_TIME: usize = 1024;

/// By type: the invocations that need it, in the order in which they came back.
pub type AwaitingShared = BTreeMap<Name, Vec<Retry>>;

#[derive(Default)]
pub struct Sharing {
    review_at: Moment,
    /// Whether the last review left anything to do.
    is_busy: bool,
    /// The types that this leader has declared.
    declared: Vec<Name>,
    copying: Option<Copying>,
    compare_at: Moment,
    comparisons: u32,
    /// In the order of their commits, and so of their spreading.
    unconfirmed: VecDeque<SendId>,
}

/// The search for this shard's entities of a type that has just been declared.
struct Copying {
    name: Name,
    /// Of all shared data, when it began.
    shared_bytes: usize,
    /// The task, until it has ended.
    found: Result<Existing, Box<dyn Task<Existing>>>,
    /// The room's mark for the last copies that it has made.
    copied: Option<usize>,
    has_ended: bool,
}

impl Sharing {
    pub fn load(tables: &mut Tables) -> Result<Self, Damaged> {
        let unconfirmed = tables.all::<UnconfirmedKey>()?.map(|it| it.send.id).collect();
        Ok(Self { unconfirmed, is_busy: true, ..Self::default() })
    }

    pub fn note_unconfirmed(&mut self, send: SendId) {
        self.unconfirmed.push_back(send);
        self.is_busy = true;
    }

    pub fn next_wake(&self, awaiting: &AwaitingShared, room: &SharedRoom) -> Moment {
        if self.is_busy || !awaiting.is_empty() || !room.is_quiet() {
            self.review_at
        } else {
            Moment::NEVER
        }
    }

    /// `may_work` says whether this leader is sure which entities are its own.
    #[inline]
    pub fn poll(
        &mut self,
        cx: &mut Context,
        awaiting: &mut AwaitingShared,
        may_work: bool,
    ) -> Result<(), Damaged> {
        if cx.now() < self.review_at {
            return Ok(());
        }
        self.review_at = cx.now() + REVIEW_SHARED_EVERY;
        self.is_busy = false;
        self.confirm(cx)?;
        cx.queues.shared.room.review(cx.tables, cx.proposal)?;
        if !may_work || cx.tables.layout()?.owned.is_none() {
            return Ok(());
        }
        if cx.tables.size_of(&ComparisonKey)? > 0 {
            self.compare(cx);
            return Ok(());
        }
        self.declare(cx, awaiting);
        self.copy_existing(cx)
    }

    fn confirm(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let mut spread = Vec::new();
        while let Some(&send) = self.unconfirmed.front()
            && spread.len() < CONFIRMED_AT_A_TIME
        {
            match cx.tables.get(&UnconfirmedKey(send))? {
                Some(write) if !has_spread(cx.tables, &write)? => break,
                _ => spread.extend(self.unconfirmed.pop_front()),
            }
        }
        if !spread.is_empty() {
            cx.proposal.push(Item::Shared(SharedStep::Confirm(spread)));
        }
        self.is_busy |= !self.unconfirmed.is_empty();
        Ok(())
    }

    fn compare(&mut self, cx: &mut Context) {
        self.is_busy = true;
        if cx.now() >= self.compare_at {
            self.compare_at = cx.now() + COMPARE_SHARED_AGAIN.pause(self.comparisons);
            self.comparisons = self.comparisons.saturating_add(1);
            let shards = cx.env.view.started_shards();
            cx.proposal.push(Item::Shared(SharedStep::Compare { shards }));
        }
    }

    /// Also lets the invocations run again whose types are ready. Some may be waiting for room.
    fn declare(&mut self, cx: &mut Context, awaiting: &mut AwaitingShared) {
        let has_room = cx.queues.shared.room.is_worth_retrying();
        awaiting.retain(|name, invocations| {
            let shared = cx.queues.shared.current.type_named(name);
            if shared.is_some_and(|it| it.is_settled()) && has_room {
                invocations.drain(..).for_each(|it| cx.queues.retry(cx.env.now.moment, it));
            } else if shared.is_none()
                && !self.declared.contains(name)
                && cx.env.view.protocol >= Version::SHARED_DATA
            {
                self.declared.push(name.clone());
                cx.proposal.push(Item::Shared(SharedStep::Declare(Sealed::new(name.clone()))));
            }
            !invocations.is_empty()
        });
    }

    fn copy_existing(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        let (owned, table) = (cx.tables.layout()?.owned, cx.tables.shared()?);
        let is_due = |name: &str| {
            let shared = table.type_named(name).filter(|it| !it.is_too_large);
            shared.zip(owned).is_some_and(|(it, owned)| !it.has_copied(owned))
        };
        self.copying.take_if(|it| !is_due(&it.name));
        let next = table.types().iter().map(|it| &it.name).find(|it| is_due(it)).cloned();
        let shared_bytes = table.bytes();
        self.is_busy |= next.is_some();
        match (&mut self.copying, next) {
            (Some(copying), _) => copying.go_on(cx)?,
            // The search sees only agreed rows, which must have every write from before the declaration.
            (None, Some(name)) if cx.tables.get_agreed(&SharedTypeKey(&name))?.is_some() => {
                let found = Err(cx.tables.existing_of_type(&name)?);
                self.copying =
                    Some(Copying { name, shared_bytes, found, copied: None, has_ended: false });
            }
            (None, _) => {}
        }
        Ok(())
    }
}

impl Copying {
    fn go_on(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        if let Err(task) = &mut self.found
            && let Some(found) = task.poll()?
        {
            self.found = Ok(found);
        }
        let (Ok(found), false) = (&mut self.found, self.has_ended) else { return Ok(()) };
        // Other shards copy theirs meanwhile. Each waits until its own have spread, so the last sees all.
        let is_full = self.copied.is_some() && cx.tables.shared()?.bytes() > SHARED_BYTES;
        let fit = if is_full { Fit::TooLarge } else { found.fit(self.shared_bytes) };
        let room = &mut cx.queues.shared.room;
        if fit == Fit::WithinLimits && !found.entities.is_empty() {
            let (mut next, shards) = (Vec::new(), cx.env.view.started_shards());
            while next.len() < COPIED_AT_A_TIME
                && let Some((entity, bytes)) =
                    found.entities.pop_if(|(_, bytes)| room.may_send(*bytes, shards))
            {
                self.copied = Some(room.count(bytes));
                next.push(entity);
            }
            if !next.is_empty() {
                cx.proposal.push(Item::Shared(SharedStep::Copy(Sealed::new(next))));
            }
            return Ok(());
        }
        if self.copied.is_some_and(|mark| !room.has_spread(mark)) {
            return Ok(());
        }
        while let Some((entity, id)) = found.loans.last() {
            if cx.tables.get(&LoanKey(entity.as_str()))?.is_some_and(|loan| loan.id == *id) {
                return Ok(());
            }
            found.loans.pop();
        }
        if fit == Fit::TooLarge {
            tracing::error!(name = %self.name, "a type is too large to be shared");
        }
        self.has_ended = true;
        cx.proposal.push(Item::Shared(SharedStep::Copied(Sealed::new((self.name.clone(), fit)))));
        Ok(())
    }
}
