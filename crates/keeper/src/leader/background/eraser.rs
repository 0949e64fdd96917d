//! Decides when a shard erases what deleted entities have left in it.
//!
//! An erasure reads all rows and rewrites all files, so one serves many deletions. It begins when the
//! oldest has had half of its time, which leaves the other half for the work. It spares those that
//! have not had a quarter, whose last commits the feed's readers may have yet to see.

use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::{Moment, Timestamp};
use twinrun_scheduler::Scheduler;
use twinrun_shard::Tables;
use twinrun_shard::deletion::Search;
use twinrun_shard::entry::{Erasure, Item};
use twinrun_shard::rows::{DeletionKey, ErasedKey};

use crate::env::Env;
use crate::leader::context::Context;
use crate::leader::expiry_time::expiry_time;
use crate::leader::until_proven::UntilProven;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const SEARCH_PACE: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Eraser {
    search: Option<Search>,
    /// The entry of each of its items that has no proof.
    logged: UntilProven<()>,
    poll_at: Moment,
    /// The last erasure whose proof this leader has passed on.
    announced: Option<Timestamp>,
}

impl Eraser {
    /// Goes on with the search that an earlier leader on this replica has left.
    pub fn resume(&mut self, paused: Search, tables: &mut Tables) -> Result<(), Damaged> {
        self.search = (!paused.is_outdated(tables)?).then_some(paused);
        Ok(())
    }

    pub fn pause(&mut self) -> Option<Search> {
        self.search.iter_mut().for_each(Search::pause);
        self.search.take()
    }

    pub fn poll(&mut self, cx: &mut Context, scheduler: &Scheduler) -> Result<(), Damaged> {
        let Context { env, tables, proposal, .. } = cx;
        if env.now.moment < self.poll_at {
            return Ok(());
        }
        match &mut self.search {
            Some(search) => {
                if let Some(item) = search.step(tables)? {
                    proposal.push(Item::Erasure(item.into()));
                    self.logged.hold(proposal.next_entry(), ());
                }
                self.logged.release(proposal.proven(), |()| search.note_proven());
                self.search.take_if(|search| search.is_over() && self.logged.len() == 0);
            }
            None => {
                // Followers purge their files once a later entry brings them the proof, and the shard may be quiet.
                let erased_at = tables.get_agreed(&ErasedKey)?;
                if erased_at != std::mem::replace(&mut self.announced, erased_at) {
                    let nothing = Erasure::Rows { deletions: Vec::new(), rows: Vec::new() };
                    proposal.push(Item::Erasure(nothing.into()));
                }
                self.search = search_if_due(env, scheduler, tables)?;
            }
        }
        self.poll_at = env.now.moment + self.search.as_ref().map_or(LOOK_EVERY, |_| SEARCH_PACE);
        Ok(())
    }

    /// With no search under way, the leader's heartbeats wake it often enough.
    pub fn next_wake(&self) -> Moment {
        self.search.as_ref().map_or(Moment::NEVER, |_| self.poll_at)
    }
}

fn search_if_due(
    env: &Env,
    scheduler: &Scheduler,
    tables: &mut Tables,
) -> Result<Option<Search>, Damaged> {
    let within = Duration::from_secs(env.view.retention.erase_within_s.into());
    // An erasure has a deadline too, so it does not wait for workers.
    let reached = expiry_time(env, scheduler).map(|time| time.at);
    let Some(now) = reached.or(env.agreed_time()) else { return Ok(None) };
    match tables.list::<DeletionKey>(&[], 1)?.first() {
        Some((_, oldest)) if Timestamp(oldest.at) + within / 2 <= now => {
            Search::start(tables, env.view.retention.erasable_at(now))
        }
        _ => Ok(None),
    }
}
