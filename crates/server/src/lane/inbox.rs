//! What waits for each lane.

use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use twinrun_keeper::{Input, Router};

/// Clients' links are not read while a lane has left its inputs this long, which bounds the memory
/// that they hold. Keepers and workers send only as much as the lane has asked for or acknowledged.
const STALLED_AFTER: Duration = Duration::from_millis(250);

/// The inboxes of a keeper's lanes.
pub(crate) struct Inboxes {
    pub router: Router,
    lanes: Vec<Inbox>,
}

#[derive(Default)]
pub(super) struct Inbox {
    waiting: Mutex<Waiting>,
    filled: Condvar,
}

#[derive(Default)]
struct Waiting {
    inputs: Vec<Input>,
    /// When the lane was first given a reason to take its next turn.
    since: Option<Instant>,
}

/// Gathers what one read of a link brings, so that each lane's lock is taken once for all of it.
pub(crate) struct Delivery<'a> {
    inboxes: &'a Inboxes,
    by_lane: Vec<Vec<Input>>,
}

impl Inboxes {
    pub fn new(router: Router) -> Self {
        Self { lanes: router.lanes().map(|_| Inbox::default()).collect(), router }
    }

    pub(super) fn of(&self, lane: u16) -> &Inbox {
        &self.lanes[usize::from(lane)]
    }

    pub fn delivery(&self) -> Delivery<'_> {
        Delivery { inboxes: self, by_lane: vec![Vec::new(); self.lanes.len()] }
    }

    pub fn tell_all(&self, input: &Input) {
        self.lanes.iter().for_each(|inbox| inbox.push([input.clone()]));
    }

    pub fn wake_all(&self) {
        self.lanes.iter().for_each(|inbox| inbox.push([]));
    }

    pub fn is_any_stalled(&self) -> bool {
        let is_stalled = |since: Instant| since.elapsed() > STALLED_AFTER;
        self.lanes.iter().any(|inbox| inbox.waiting.lock().since.is_some_and(is_stalled))
    }
}

impl Inbox {
    /// Wakes the lane, even with no inputs.
    pub fn push(&self, inputs: impl IntoIterator<Item = Input>) {
        let mut waiting = self.waiting.lock();
        waiting.inputs.extend(inputs);
        if waiting.since.is_none() {
            waiting.since = Some(Instant::now());
            drop(waiting);
            self.filled.notify_one();
        }
    }

    /// Waits until the lane is woken or `deadline` comes, and swaps the inputs into the empty `inputs`.
    pub fn take(&self, deadline: Instant, inputs: &mut Vec<Input>) {
        let mut waiting = self.waiting.lock();
        self.filled.wait_while_until(&mut waiting, |it| it.since.is_none(), deadline);
        waiting.since = None;
        std::mem::swap(&mut waiting.inputs, inputs);
    }
}

impl Delivery<'_> {
    /// Lanes that this keeper does not have are skipped.
    pub fn add(&mut self, lanes: Range<u16>, input: Input) {
        let lanes = self.by_lane.get_mut(usize::from(lanes.start)..usize::from(lanes.end));
        if let Some((last, others)) = lanes.and_then(<[_]>::split_last_mut) {
            others.iter_mut().for_each(|inputs| inputs.push(input.clone()));
            last.push(input);
        }
    }

    pub fn flush(&mut self) {
        for (inbox, inputs) in self.inboxes.lanes.iter().zip(&mut self.by_lane) {
            if !inputs.is_empty() {
                inbox.push(inputs.drain(..));
            }
        }
    }
}
