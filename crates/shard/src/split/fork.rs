//! How a parent starts its child: it forks its store, and then grants one charter.

use twinrun_proto::Quorum;
use twinrun_proto::Sealed;
use twinrun_proto::disk::Damaged;
use twinrun_proto::slots::ForkOrder;
use twinrun_proto::version::Version;
use twinrun_proto::view::{REPLICAS, Replicas};

use crate::context::{Context, Halt, ensure};
use crate::entry::Sending;
use crate::entry::split::ChildReport;
use crate::output::{AnyStatement, Note};
use crate::rows::{Charter, CharterKey, ForkId, Phase, Splitting};
use crate::sends::{Outbox, catch_up};

/// Returns the fork that each replica is to make before it stores this entry.
pub(super) fn begin(
    cx: &mut Context,
    outbox: &mut Outbox,
    ForkOrder { split, view_version }: ForkOrder,
    splitting: &mut Option<Splitting>,
) -> Result<Option<ForkId>, Halt> {
    if splitting.as_ref().is_some_and(|it| !matches!(it.phase, Phase::Forking(_))) {
        return Ok(None);
    }
    let fork = ForkId { view_version, index: cx.entry.index, sum: cx.tables.sum_before_entry };
    *splitting = Some(Splitting::of(cx, split, Phase::Forking(fork))?);
    // The changes since an earlier fork are in this one.
    outbox.discard_stream(cx, split.child)?;
    catch_up::ask_again(cx, outbox, split.child)?;
    Ok(Some(fork))
}

pub(super) fn grant_charter(
    cx: &mut Context,
    outbox: &mut Outbox,
    reports: Vec<Sealed<ChildReport>>,
    splitting: &mut Option<Splitting>,
) -> Result<(), Halt> {
    let reports: Option<Vec<_>> = reports.into_iter().map(Sealed::open).collect();
    let reports = reports.ok_or(Halt::Void("a damaged report of a child"))?;
    let are_distinct = reports.is_sorted_by(|a, b| a.replica.node < b.replica.node);
    let most = if cx.entry.version >= Version::FIVE_REPLICAS { Replicas::MOST } else { REPLICAS };
    ensure(are_distinct && reports.len() <= most, "too many voters for a child")?;
    let Some(Splitting { child, phase, .. }) = splitting else { return Ok(()) };
    let Phase::Forking(fork) = *phase else { return Ok(()) };
    ensure(reports.iter().all(|it| it.child == *child), "the report of another child")?;
    // The fork is the child's first commit, so it must be on as many disks as any other.
    let saved = reports.iter().filter(|it| it.has_saved(fork)).count();
    if saved < Quorum::of(reports.len()).verdicts() {
        return Ok(());
    }
    let voters = reports.iter().map(|it| it.replica).collect();
    let slot = cx.tables.open(&CharterKey)?;
    cx.tables.replace(&slot, Some(&Charter { child: *child, sum: fork.sum, voters }));
    *phase = Phase::CatchingUp;
    // Its receipt shows that the child has started, even if no row changes.
    outbox.apply(cx, Sending::Probe(*child))?;
    Ok(restate_charter(cx)?)
}

pub(super) fn restate_charter(cx: &mut Context) -> Result<(), Damaged> {
    if let Some(charter) = cx.tables.get(&CharterKey)? {
        cx.output.declare(AnyStatement::Charter(Box::new(charter)));
    }
    Ok(())
}

/// Ends a split whose child has no charter, if there is one.
pub(super) fn abandon(
    cx: &mut Context,
    outbox: &mut Outbox,
    splitting: &mut Option<Splitting>,
) -> Result<(), Damaged> {
    if let Some(forking) = splitting.take_if(|it| matches!(it.phase, Phase::Forking(_))) {
        outbox.discard_stream(cx, forking.child)?;
        cx.output.note(Note::SplitCancelled);
        catch_up::ask_again(cx, outbox, forking.child)?;
    }
    Ok(())
}

impl ChildReport {
    pub fn has_saved(&self, fork: ForkId) -> bool {
        self.is_saved && self.fork == Some(fork)
    }
}
