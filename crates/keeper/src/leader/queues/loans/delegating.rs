//! Hands invocations to the busy entities that they call, no faster than those end them.
//!
//! A host cannot refuse cheaply, as a delegation is logged at both ends, and every invocation in its
//! backlog keeps entities borrowed. So each calling shard has a window for each host. A burst waits
//! here, where it holds nothing. Once that queue stands, further calls are refused.

use std::collections::VecDeque;

use twinrun_proto::atomic::{Hosted, Wanted};
use twinrun_proto::client::Reply;
use twinrun_proto::{Entity, Moment, Seal, Timestamp};
use twinrun_shard::entry::{Atomic, Item};

use super::borrower::Need;
use super::{NeedId, Task};
use crate::Map;
use crate::env::Env;
use crate::leader::invocation::Delegated;
use crate::leader::proposal::Proposal;
use crate::leader::queues::{Queues, Slot};
use crate::leader::timing::{DELEGATE_WITHIN, WAITING_REPLY_COUNTS_FOR};

/// All the shards together may have one in so many of the limit on open calls at one host. By default
/// that is 4,096, or over 100,000 a second at 35 ms each.
const HOST_SHARE: usize = 4;

#[derive(Default)]
pub struct Windows {
    by_host: Map<Entity, Window>,
    /// The recent delegations, in order.
    recent: VecDeque<(Moment, Slot)>,
    /// How many invocations are in a window or wait for one.
    pub count: usize,
    /// The handlers at the front of the queues that stand. Their calls are refused before they cost a run.
    pub refused_kinds: Vec<Seal>,
    /// A window has gained room or a waiting invocation since the last poll.
    pub has_changed: bool,
}

#[derive(Default)]
struct Window {
    open: usize,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    slot: Slot,
    wanted: Wanted,
    since: Timestamp,
    began: Moment,
}

impl Waiting {
    fn is_overdue(&self, now: Moment) -> bool {
        now - self.began > DELEGATE_WITHIN
    }
}

impl Windows {
    pub fn is_empty(&self) -> bool {
        self.by_host.is_empty() && self.recent.is_empty()
    }

    /// An invocation no longer takes room in this host's window.
    pub fn release(&mut self, host: &Entity) {
        let window = self.by_host.get_mut(host).expect("it has an open invocation");
        window.open -= 1;
        self.count -= 1;
        self.has_changed |= !window.waiting.is_empty();
    }
}

impl Queues {
    pub(super) fn delegate(&mut self, now: Moment, id: NeedId, host: Entity) {
        let Some(Need { purpose: Task::Invocation { slot, seed }, entities, priority, .. }) =
            self.loans.borrower.remove(id)
        else {
            return;
        };
        self.open[slot].rare().need = None;
        let (windows, wanted) = (&mut self.loans.windows, Wanted { entities, seed });
        let waiting = &mut windows.by_host.entry(host).or_default().waiting;
        // A refusal must come before the client has sent the call again, or it cannot tell that nothing ran.
        if waiting.front().is_some_and(|first| first.is_overdue(now)) {
            return self.refuse(slot, Reply::Overloaded);
        }
        waiting.push_back(Waiting { slot, wanted, since: priority.since, began: now });
        (windows.count, windows.has_changed) = (windows.count + 1, true);
    }

    /// Logs the delegations that have room, and refuses those that have waited too long for it.
    pub(super) fn poll_delegations(&mut self, env: &Env, proposal: &mut Proposal) {
        let (now, Self { open, loans, .. }) = (env.now.moment, self);
        let Windows { by_host, recent, count, refused_kinds, has_changed } = &mut loans.windows;
        let shards = usize::from(env.view.slots.count());
        let size = env.config.tuning.open_invocations.div_ceil(HOST_SHARE * shards);
        *has_changed = false;
        refused_kinds.clear();
        by_host.retain(|host, window| {
            let is_due =
                |open, it: &Waiting| open < size || now - it.began > WAITING_REPLY_COUNTS_FOR;
            while let Some(Waiting { slot, wanted, since, .. }) =
                window.waiting.pop_front_if(|it| is_due(window.open, it))
            {
                // It is gone if it has been cancelled.
                let Some(invocation) = open.get(slot).filter(|_| window.open < size) else {
                    *count -= 1;
                    loans.refused.push((slot, Reply::Overloaded));
                    continue;
                };
                tracing::debug!("an invocation is delegated");
                let hosted =
                    Box::new(Hosted { request: invocation.request.decode(), wanted, since });
                let bytes = hosted.request.body.len();
                proposal.push_sized(
                    Item::Atomic(Atomic::Delegate { host: host.clone(), hosted }),
                    bytes,
                );
                open[slot].rare().delegated = Some(Delegated::Lately(host.clone()));
                recent.push_back((now, slot));
                window.open += 1;
            }
            let standing = window.waiting.front().filter(|it| it.is_overdue(now));
            refused_kinds.extend(standing.and_then(|it| Some(open.get(it.slot)?.request.kind())));
            window.open > 0
        });
    }

    /// A delegation that takes this long waits for a blocked entity. It cannot be put off, so it stops
    /// counting against its window and against the shard's limit.
    pub(super) fn discount_delegations(&mut self, now: Moment) {
        let windows = &mut self.loans.windows;
        let is_old = |(at, _): &mut (Moment, Slot)| now - *at > WAITING_REPLY_COUNTS_FOR;
        while let Some((_, slot)) = windows.recent.pop_front_if(is_old) {
            if self.open.get(slot).is_some()
                && let Some(Delegated::Lately(host)) =
                    self.open[slot].rare().delegated.replace(Delegated::LongAgo)
            {
                windows.release(&host);
                self.open.discounted += 1;
            }
        }
    }
}
