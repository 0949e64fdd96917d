//! Keeps the invocations that wait for a blocked entity from taking the room of all the others.
//!
//! An entity may be out of reach for minutes, as when it waits for a bank or its shard is down, and
//! the calls to it arrive at any number of other entities.

use twinrun_proto::Moment;

use super::{Task, too_many_waiting};
use crate::env::Env;
use crate::leader::queues::Queues;
use crate::leader::timing::WAITING_REPLY_COUNTS_FOR;
use crate::out::Out;

/// Those that have waited long may have one in so many of the limit on open calls.
const BLOCKED_SHARE: usize = 8;

impl Queues {
    /// Tells the youngest of those that have waited long to come again. The oldest stay, as they would
    /// otherwise starve in an overload.
    pub(super) fn shed_blocked(&mut self, env: &Env, out: &mut Out) {
        let (now, most) = (env.now.moment, env.config.tuning.open_invocations / BLOCKED_SHARE);
        let needs = &self.loans.borrower.needs;
        if needs.len() <= most {
            return;
        }
        // A send takes no client's room, and would lose its place in line.
        let is_send = |task: &Task| matches!(task, Task::Invocation { slot, .. } if self.open[*slot].sender.is_some());
        let mut blocked: Vec<_> = (needs.iter())
            .filter(|(_, need)| {
                need.is_waiting() && is_long(need.began, now) && !is_send(&need.purpose)
            })
            .map(|(id, need)| (need.priority, id))
            .collect();
        blocked.sort_unstable();
        for (_, id) in blocked.into_iter().skip(most) {
            tracing::debug!("a call that waits for a blocked entity is put off");
            match self.loans.borrower.needs[id].purpose {
                Task::Invocation { slot, .. } => self.refuse(slot, too_many_waiting()),
                Task::Read { asker, .. } => {
                    self.loans.borrower.remove(id);
                    out.reply(asker, too_many_waiting());
                }
            }
        }
    }
}

fn is_long(since: Moment, now: Moment) -> bool {
    now - since > WAITING_REPLY_COUNTS_FOR
}
