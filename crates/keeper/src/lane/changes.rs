//! Carries changes of the view to the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::audit::Operation;
use twinrun_proto::view::Change;
use twinrun_proto::{Moment, ShardId};

use super::Lane;
use crate::asker::Asker;

const OFFER_EVERY: Duration = Duration::from_millis(150);
/// Changes beyond this many are dropped while the directory is down. Each is evidence of a fault
/// that, if it lasts, gives more.
const PENDING_CHANGES: usize = 256;

#[derive(Default)]
pub struct Changes {
    /// By number, each with how often it has been offered and when to offer it next.
    pending: BTreeMap<u64, (Change, u32, Moment)>,
    next_number: u64,
}

impl Changes {
    pub fn next_wake(&self) -> Moment {
        self.pending.values().map(|(.., at)| *at).min().unwrap_or(Moment::NEVER)
    }

    pub fn note_changed(&mut self, number: u64) {
        self.pending.remove(&number);
    }
}

impl Lane {
    pub(super) fn change_view(
        &mut self,
        asker: Asker,
        change: Change,
        operation: Option<Operation>,
    ) {
        self.ask_leader(asker, ShardId::DIRECTORY, |leader, env, _, _, out| {
            leader.audit(asker, operation);
            leader.handle_change(env, asker, change, out);
            Ok(())
        });
    }

    pub(super) fn poll_changes(&mut self) {
        let Self { env, scheduler, out, changes, .. } = self;
        let now = env.now.moment;
        for change in scheduler.take_changes() {
            if changes.pending.len() < PENDING_CHANGES {
                // Every lane hears the answer, so no two lanes may use one number.
                let number = changes.next_number << u16::BITS | u64::from(env.config.lane);
                changes.pending.insert(number, (change, 0, now));
                changes.next_number += 1;
            }
        }
        for (&number, (change, offers, at)) in
            changes.pending.iter_mut().filter(|(_, (.., at))| *at <= now)
        {
            out.offer_change(number, change.clone(), *offers);
            (*offers, *at) = (offers.wrapping_add(1), now + OFFER_EVERY);
        }
    }
}
