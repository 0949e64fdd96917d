//! Ends a split of which either half has lost commits in a forced recovery.
//!
//! The halves may then be at any two steps: the child may serve slots that the parent still holds, or
//! lack all the rows of slots that the parent has released. So the parent releases the slots at once,
//! sends all their rows again, and only then sheds them. A child that has its slots ignores those
//! rows. Any other first deletes its own, or it could keep the key of a commit that the parent has lost.

use twinrun_proto::ShardId;
use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::{Damaged, Row, TERMS_PER_RECOVERY};
use twinrun_proto::slots::{Slot, SlotMap, SlotRange};
use twinrun_proto::version::Version;

use super::transfer::{reroute, ship};
use super::{child, fork};
use crate::context::{Context, Halt};
use crate::effects::Effects;
use crate::entry::split::SalvageStep;
use crate::history;
use crate::rows::{
    ClaimedInKey, Home, KeptKey, Layout, LostRelease, LostReleaseKey, ParentsEnds, ParentsEndsKey,
    SalvageKey, SearchedKey, Splitting, UnsettledRelease, UnsettledReleaseKey,
};
use crate::sends::{Control, Inbox, Outbox, first_position, torn};
use crate::shared;
use crate::tables::Tables;

pub(super) fn step(
    cx: &mut Context,
    outbox: &mut Outbox,
    history: &mut history::Writer,
    step: SalvageStep,
    splitting: &mut Option<Splitting>,
) -> Result<(), Halt> {
    let (shard, Layout { routes, owned }) = (cx.entry.shard, cx.layout().clone());
    let slot = cx.tables.open(&SalvageKey)?;
    let mut salvage = slot.row.unwrap_or_default();
    let kept = cx.tables.get(&KeptKey)?;
    match step {
        SalvageStep::Recovered(recoveries) => {
            salvage.recoveries = recoveries;
            cx.tables.remove(&SearchedKey)?;
            // A restore begins the terms again, so this must not outlive the recovery.
            cx.tables.remove(&ClaimedInKey)?;
        }
        SalvageStep::Ask(parent) => {
            let parent = parent.open().ok_or(Halt::Void("a damaged name of a parent"))?;
            return Ok(Control::Stranded.send(cx, outbox, parent)?);
        }
        SalvageStep::Begin(wanted) => {
            let wanted = wanted.open().ok_or(Halt::Void("a damaged slot map"))?;
            let owned_before = owned.ok_or(Halt::Void("a salvage by a shard with no slots"))?;
            let routes = if wanted.count() > routes.count() { wanted } else { routes.clone() };
            if routes.range_of(shard) != owned {
                // The latest commits of the released entities are in the open page, which stays here.
                history.close_page(cx)?;
                if cx.entry.version >= Version::FEED_GAPS {
                    let mut release = cx.tables.open(&UnsettledReleaseKey)?;
                    release.row.get_or_insert(UnsettledRelease { owned_before, is_repeat: false });
                    cx.tables.save(&release);
                }
                if cx.entry.version >= Version::COUNTED_TORN_SENDS {
                    let mut lost = cx.tables.open(&LostReleaseKey)?;
                    let first = first_position(shard, cx.entry.shape.shards);
                    let row = lost.row.get_or_insert(LostRelease {
                        recoveries: cx.entry.term / TERMS_PER_RECOVERY,
                        own_acknowledged: outbox.unacknowledged(cx, shard)?.start.max(first),
                        ..LostRelease::default()
                    });
                    history.flush(cx);
                    row.next_page = history::feed_end(cx.tables)?.page;
                    cx.tables.save(&lost);
                }
            }
            if splitting.as_ref().is_some_and(|it| it.child < routes.next_shard()) {
                fork::abandon(cx, outbox, splitting)?;
                *splitting = None;
            }
            if routes.count() > cx.layout().routes.count() {
                // A forwarded send may be parked for an operator, so new ones should go straight there.
                for to in cx.layout().routes.shards() {
                    Control::Reroute(routes.clone()).send(cx, outbox, to)?;
                }
            }
            // This goes ahead of the sends that the shard forwards from now on, which it would delete.
            let unsent = if salvage.is_under_way { owned } else { kept };
            for (child, _) in heirs(&routes, shard, unsent) {
                Control::Forget.send(cx, outbox, child)?;
            }
            cx.set_layout(Layout { owned: routes.range_of(shard), routes })?;
            salvage.is_under_way = true;
        }
        _ if !salvage.is_under_way => return Err(Halt::Void("a step of a salvage out of turn")),
        SalvageStep::Clear(attempt) => {
            let children = heirs(&routes, shard, kept).map(|it| (it.0, Control::Clear(attempt)));
            let later = later_heirs(cx.tables, &routes, shard)?.into_iter();
            for (child, question) in children.chain(later.map(|it| (it, Control::Enquire(attempt))))
            {
                ask(cx, outbox, child, question)?;
            }
        }
        SalvageStep::Enquire(heir, attempt) => {
            let heir = heir.open().ok_or(Halt::Void("a damaged name of an heir"))?;
            ask(cx, outbox, heir, Control::Enquire(attempt))?;
        }
        SalvageStep::List(keys) => {
            for (child, moving) in heirs(&routes, shard, kept) {
                ship(cx, outbox, keys.clone(), child, moving)?;
            }
        }
        SalvageStep::End => {
            // A child whose rows were shed long ago has to make do with its own.
            for (child, _) in heirs(&routes, shard, None) {
                Control::AdoptSalvaged(routes.clone()).send(cx, outbox, child)?;
            }
            let mut release = cx.tables.open(&UnsettledReleaseKey)?;
            if let Some(UnsettledRelease { is_repeat, .. }) = release.row.take() {
                cx.tables.save(&release);
                let lost = cx.tables.open(&LostReleaseKey)?;
                cx.tables.delete(&lost);
                if is_repeat {
                    history.mark_gap(cx)?;
                    if let Some(LostRelease { shared_until, next_page, .. }) = lost.row {
                        let end = FeedPosition { page: next_page, read: 0 };
                        history::undone::mark(cx, shared_until..end)?;
                    }
                    torn::list_for_kept_child(cx, outbox, &lost.row.unwrap_or_default())?;
                }
            }
            salvage.is_under_way = false;
        }
    }
    cx.tables.replace(&slot, Some(&salvage));
    Ok(())
}

fn ask(
    cx: &mut Context,
    outbox: &mut Outbox,
    heir: ShardId,
    question: Control,
) -> Result<(), Damaged> {
    if let Some(lost) = cx.tables.get(&LostReleaseKey)? {
        let commits = history::undone::last_commits(cx, lost.next_page)?;
        Control::LastCommits(commits).send(cx, outbox, heir)?;
    }
    question.send(cx, outbox, heir)
}

pub(super) fn tell_of_kept_rows(
    cx: &mut Context,
    outbox: &mut Outbox,
    ancestor: ShardId,
) -> Result<(), Damaged> {
    if cx.layout().owned.is_none() {
        return Ok(());
    }
    if cx.entry.version >= Version::FEED_GAPS {
        Control::KeepsRows.send(cx, outbox, ancestor)?;
    }
    let ends = cx.tables.get(&ParentsEndsKey(ancestor))?;
    ends.map_or(Ok(()), |ends| Control::YourStreamsEnded(ends).send(cx, outbox, ancestor))
}

/// The child may outlive this shard, and must then answer an ancestor's salvage in its place.
pub(super) fn pass_on_ends_of_ancestors(
    cx: &mut Context,
    outbox: &mut Outbox,
    child: ShardId,
) -> Result<(), Damaged> {
    for ancestor in (0..cx.entry.shard.0).map(ShardId) {
        if let Some(ends) = cx.tables.get(&ParentsEndsKey(ancestor))? {
            Control::StreamsEnded(ancestor, ends).send(cx, outbox, child)?;
        }
    }
    Ok(())
}

pub(super) fn note_kept_rows(cx: &mut Context, child: ShardId) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&UnsettledReleaseKey)?;
    if let Some(release) = &mut slot.row {
        release.is_repeat |= match cx.layout().routes.origin_of(child) {
            Some((_, given)) => release.owned_before.has_offset(given.first),
            // Such a shard is asked only if it has some of the released slots.
            None => cx.entry.version >= Version::COUNTED_TORN_SENDS,
        };
        cx.tables.save(&slot);
    }
    Ok(())
}

/// A release that this shard has not lost ended before the positions that it has acknowledged.
pub(super) fn note_lost_ends(cx: &mut Context, ends: ParentsEnds) -> Result<(), Damaged> {
    let shared = history::terms::end_of_shared(cx.tables, &ends.feed)?;
    note_shared_commits(cx, shared)?;
    let mut slot = cx.tables.open(&LostReleaseKey)?;
    let Some(lost) = &mut slot.row else { return Ok(()) };
    for new in ends.streams {
        match lost.ends.iter_mut().find(|it| it.peer == new.peer) {
            Some(it) => (it.sent, it.taken) = (it.sent.max(new.sent), it.taken.max(new.taken)),
            None => lost.ends.push(new),
        }
    }
    cx.tables.save(&slot);
    Ok(())
}

/// A child that split off before the loss has fewer of them, which undoes none.
pub(super) fn note_shared_commits(cx: &mut Context, end: FeedPosition) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&LostReleaseKey)?;
    slot.row.iter_mut().for_each(|lost| lost.shared_until = lost.shared_until.max(end));
    cx.tables.save(&slot);
    Ok(())
}

/// The children of `parent` whose rows it still keeps, each with the slots that it was given.
pub fn heirs(
    routes: &SlotMap,
    parent: ShardId,
    kept: Option<SlotRange>,
) -> impl Iterator<Item = (ShardId, SlotRange)> {
    routes.shards().filter(move |child| *child > parent).filter_map(move |child| {
        let (from, given) = routes.origin_of(child)?;
        let is_kept = kept.is_none_or(|kept| kept.has_offset(given.first));
        (from == parent && is_kept).then_some((child, given))
    })
}

/// The descendants of its children that have some of the slots which the salvage of `parent` has released.
/// One of them may have kept the commits that both `parent` and its child have lost.
pub fn later_heirs(
    tables: &mut Tables,
    routes: &SlotMap,
    parent: ShardId,
) -> Result<Vec<ShardId>, Damaged> {
    // A salvage that an earlier release began has no such row, and asks only its children.
    let release = tables.get(&LostReleaseKey)?.and(tables.get(&UnsettledReleaseKey)?);
    let Some(UnsettledRelease { owned_before, .. }) = release else { return Ok(Vec::new()) };
    let is_later_heir = |shard: &ShardId| {
        routes.origin_of(*shard).is_some_and(|(from, given)| {
            from != parent && owned_before.contains(Slot { root: given.root, offset: given.first })
        })
    };
    Ok(routes.shards().filter(|it| *it > parent).filter(is_later_heir).collect())
}

/// Deletes the inherited sends, timers, effects and holds. The parent may have ended them in changes
/// that this shard has lost, and they would then take effect twice.
pub(super) fn forget(cx: &mut Context) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    let slot = cx.tables.open(&SalvageKey)?;
    cx.tables.replace(&slot, Some(&slot.row.unwrap_or_default()));
    let kept = cx.tables.get(&KeptKey)?;
    for Row { table, key, value } in cx.tables.book_under(&[])? {
        let home = child::home_of(cx, table, &key, &value)?;
        // A row that the parent had shed before the fork is in no sum, and only in some stores.
        if matches!(home, Home::Slot(_)) && !kept.is_some_and(|kept| home.has_left(kept)) {
            cx.tables.put_raw(table, &key, None)?;
        }
    }
    Ok(())
}

/// If this shard has split again in commits that it has lost, its leader goes on to salvage that split.
pub(super) fn adopt(
    cx: &mut Context,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    routes: SlotMap,
) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    let owned = routes.origin_of(cx.entry.shard).map(|(_, given)| given);
    reroute(cx, routes)?;
    cx.set_layout(Layout { routes: cx.layout().routes.clone(), owned })?;
    shared::note_adoption(cx, outbox)?;
    // It has deleted its copies, and its parent may have lost some.
    shared::comparison::doubt_copies(cx)?;
    crate::indexes::doubt_coverage(cx)?;
    if cx.entry.version >= Version::RETOLD_OUTCOMES {
        let queued = inbox.queued_effects(cx)?;
        Effects { cx, outbox }.retell_lost_outcomes(&queued)?;
    }
    crate::sends::link_early_sends(cx)
}
