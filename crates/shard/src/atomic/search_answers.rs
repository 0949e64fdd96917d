//! Answers the questions of a [search](super::search) from the shard's rows.

use twinrun_proto::Sealed;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::atomic::search::{SearchAnswer, SearchAsk, SearchStatus};
use twinrun_proto::disk::Damaged;

use super::search::{known_lines, take_step};
use crate::context::Context;
use crate::history::parts_of_calls;
use crate::rows::{CallPauseKey, ExtentKey, Layout, Phase, SalvageKey, SplittingKey};
use crate::sends::waiting_sequels;

pub(super) fn answer(cx: &mut Context, ask: Sealed<SearchAsk>) -> Result<AdminAnswer, Damaged> {
    match ask.open() {
        Some(SearchAsk::Step(search, step)) => take_step(cx, search, step),
        Some(SearchAsk::Parts { origin, since, page }) => parts_of_calls(cx, origin, since, page),
        Some(SearchAsk::Sends { since, after }) => waiting_sequels(cx, since, after).map(sealed),
        Some(SearchAsk::Lines) => known_lines(cx.tables).map(sealed),
        Some(SearchAsk::Status | SearchAsk::PartsOfEarlierRelease { .. }) | None => {
            Ok(AdminAnswer::Refused("the order was damaged on its way".into()))
        }
    }
}

/// `shards` is the count in the leader's view, as the log may have lost the latest splits.
pub(super) fn status(
    cx: &mut Context,
    is_quiet: bool,
    shards: u16,
) -> Result<AdminAnswer, Damaged> {
    let Layout { routes, owned } = cx.layout().clone();
    // A child that has been recovered pauses itself only once it has its slots, so it is waited for.
    let started = cx.tables.get(&SplittingKey)?.filter(|it| !matches!(it.phase, Phase::Forking(_)));
    let pause = cx.tables.get(&CallPauseKey)?;
    let extents = cx.tables.all_applied::<ExtentKey>()?;
    let expired = extents.iter().filter(|it| it.kept_from > 0).map(|it| it.newest_expired);
    Ok(sealed(SearchAnswer::Status(SearchStatus {
        is_paused: pause.is_some(),
        lost_since: pause.and_then(|pause| pause.lost_since),
        expired_through: expired.max(),
        is_quiet: is_quiet && cx.tables.get(&SalvageKey)?.is_none_or(|it| !it.is_under_way),
        shards: shards.max(routes.count()).max(started.map_or(0, |it| it.child.0 + 1)),
        slots: owned.map(|owned| (owned, routes.roots())),
        parent: routes.origin_of(cx.entry.shard).map(|(parent, _)| parent),
    })))
}

fn sealed(answer: SearchAnswer) -> AdminAnswer {
    AdminAnswer::CallSearch(Sealed::new(answer))
}
