//! The readers of the change feed that wait for this shard's next commit.
//!
//! Waiting logs nothing. The reply is only a hint, on which the reader asks through the log.

use std::collections::VecDeque;

use twinrun_proto::Moment;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{FeedTip, WATCH_TIME};
use twinrun_proto::disk::Damaged;
use twinrun_shard::{Tables, history};

use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

#[derive(Default)]
pub struct FeedWatchers {
    /// What all of them have read up to.
    tip: FeedTip,
    /// Each with when it is told that there is no news, so that one which has gone is forgotten.
    askers: VecDeque<(Moment, Asker)>,
}

impl FeedWatchers {
    pub fn add(
        &mut self,
        env: &Env,
        asker: Asker,
        seen: FeedTip,
        tables: &mut Tables,
        out: &mut Out,
    ) -> Result<(), Damaged> {
        self.refresh(tables, out)?;
        if seen == self.tip && self.askers.len() < env.config.tuning.open_invocations {
            self.askers.push_back((env.now.moment + WATCH_TIME, asker));
        } else {
            out.reply_admin(asker, AdminAnswer::FeedNews(true));
        }
        Ok(())
    }

    /// Relies on the heartbeat to wake the lane.
    pub fn poll(&mut self, now: Moment, tables: &mut Tables, out: &mut Out) -> Result<(), Damaged> {
        while let Some((_, asker)) = self.askers.pop_front_if(|(until, _)| *until <= now) {
            out.reply_admin(asker, AdminAnswer::FeedNews(false));
        }
        if self.askers.is_empty() { Ok(()) } else { self.refresh(tables, out) }
    }

    fn refresh(&mut self, tables: &mut Tables, out: &mut Out) -> Result<(), Damaged> {
        let tip = FeedTip { end: history::feed_end(tables)?, owned: history::feed_slots(tables)? };
        if std::mem::replace(&mut self.tip, tip) != tip {
            for (_, asker) in self.askers.drain(..) {
                out.reply_admin(asker, AdminAnswer::FeedNews(true));
            }
        }
        Ok(())
    }
}
