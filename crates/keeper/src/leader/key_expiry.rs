//! Raises the floor below which a shard refuses dated keys.
//!
//! The floor goes no higher than it must: over the buckets that are due, or over a key that has come
//! too late or been open for too long. It does not follow the time. So if every clock in the cluster jumps
//! a year ahead, new keys work again as soon as the clocks are right.

use twinrun_proto::Moment;
use twinrun_proto::admin::Counters;
use twinrun_proto::client::Reply;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::KEY_LEAD;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::retention::Retention;
use twinrun_proto::time::{Date, WitnessedTime};
use twinrun_proto::timeline::Beginning;
use twinrun_scheduler::Scheduler;
use twinrun_shard::entry::{Item, KeyStep};
use twinrun_shard::rows::{BucketKey, KeyWindow, LostKeysKey};
use twinrun_shard::{Tables, due_buckets, floor_after_restore};

use super::expiry_time::expiry_time;
use super::proposal::Proposal;
use super::timing::EXPIRE_KEYS_EVERY;
use crate::env::Env;

pub struct KeyExpiry {
    /// As it will be once all that this leader has proposed is applied.
    floor: Date,
    /// Whether that has risen since the open calls were last compared with it.
    has_risen: bool,
    /// The shard is restored from a backup, and has yet to refuse the keys that came after that.
    may_have_lost_keys: bool,
    /// The same, for the keys that a forced recovery has lost.
    is_recovered: bool,
    sweep_at: Moment,
    /// What keys expire by, as of the last poll.
    time: Option<WitnessedTime>,
    /// Of the last policy that this leader has proposed, which may not be applied yet.
    pub proposed_keep_s: u32,
}

impl KeyExpiry {
    pub fn load(env: &Env, tables: &mut Tables) -> Result<Self, Damaged> {
        let KeyWindow { floor, restored_as, .. } = tables.key_window()?;
        let may_have_lost_keys = matches!(env.view.beginning, Beginning::Restore { .. })
            && restored_as != Some(env.view.history);
        // A split's child follows its parent's floor until it has its slots, and then has a new leader.
        let sweep_at =
            if tables.layout()?.owned.is_some() { env.now.moment } else { Moment::NEVER };
        Ok(Self {
            floor,
            has_risen: false,
            may_have_lost_keys,
            is_recovered: tables.get(&LostKeysKey)?.is_some(),
            sweep_at,
            time: None,
            proposed_keep_s: 0,
        })
    }

    /// For the leader that logs a forced recovery.
    pub fn note_recovery(&mut self) {
        self.is_recovered = true;
    }

    pub fn poll(
        &mut self,
        env: &Env,
        scheduler: &Scheduler,
        open_dates: impl Iterator<Item = Date>,
        retention: Retention,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        self.time = expiry_time(env, scheduler);
        let Some(time) = self.time.filter(|_| env.now.moment >= self.sweep_at) else {
            return Ok(());
        };
        self.sweep_at = env.now.moment + EXPIRE_KEYS_EVERY;
        // Here the later time is the safer one.
        if let Some(time) = env.witnessed
            && std::mem::take(&mut self.may_have_lost_keys)
        {
            proposal.push(Item::Keys(KeyStep::RefuseLost { timeline: env.view.history, time }));
            self.floor = self.floor.max(floor_after_restore(time.at));
        }
        if let Some(time) = env.witnessed
            && std::mem::take(&mut self.is_recovered)
        {
            proposal.push(Item::Keys(KeyStep::RefuseLostInRecovery(time)));
            self.floor = self.floor.max(floor_after_restore(time.at));
        }
        let buckets = Vec::from_iter(tables.all::<BucketKey>()?);
        let oldest_kept = self.oldest_kept(time, retention, tables)?;
        let over_buckets = due_buckets(&buckets, oldest_kept).map(|(_, floor)| floor);
        // If such a call ended above the floor, its row would go before its caller could ask again.
        let over_calls = open_dates.filter(|date| *date < oldest_kept).max().map(|it| it.plus(1));
        if let Some(floor) = over_buckets.max(over_calls) {
            self.raise(floor, time, proposal);
        }
        Ok(())
    }

    /// Whether a key of this date is too old to start. If so, any item that is logged from now on
    /// finds it so too.
    #[inline]
    pub fn refuses(
        &mut self,
        date: Option<Date>,
        retention: Retention,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<bool, Damaged> {
        let Some(date) = date else { return Ok(false) };
        if let Some(time) = self.time
            && (self.floor..self.oldest_kept(time, retention, tables)?).contains(&date)
        {
            self.raise(date.plus(1), time, proposal);
        }
        Ok(date < self.floor)
    }

    /// The floor, if it has risen since the last call.
    pub fn take_risen_floor(&mut self) -> Option<Date> {
        std::mem::take(&mut self.has_risen).then_some(self.floor)
    }

    /// Why nothing can be said yet of an unknown key with this date, if that is so.
    pub fn doubt(&self, date: Option<Date>) -> Option<Reply> {
        let message =
            "a restored or recovered shard takes dated keys once two workers have told it the time";
        ((self.may_have_lost_keys || self.is_recovered) && date.is_some())
            .then(|| Reply::Unavailable { message: message.into() })
    }

    /// Why a key that is neither used nor expired is not started, if it is not.
    ///
    /// A deletion may always have an undated key, as no other can be repeated after a restore.
    #[inline]
    pub fn objection(
        &self,
        env: &Env,
        request: &EncodedRequest,
        date: Option<Date>,
        retention: Retention,
        counters: &mut Counters,
    ) -> Option<Reply> {
        if date.is_none() && retention.refuse_undated_keys && !request.is_deletion() {
            counters.undated_keys += 1;
            let message = "this cluster takes only dated idempotency keys: make one with the \
                           client's `new_key`, or write `dated_` and a UUIDv7";
            return Some(Reply::refused(Refusal::BadRequest, message.into()));
        }
        too_early(env, date).inspect(|_| counters.early_keys += 1).or_else(|| self.doubt(date))
    }

    /// A change of policy reaches the view, the log and the rows at different times, and the longest holds.
    #[inline]
    fn oldest_kept(
        &self,
        time: WitnessedTime,
        retention: Retention,
        tables: &mut Tables,
    ) -> Result<Date, Damaged> {
        let logged_s = self.proposed_keep_s.max(tables.key_window()?.keep_s);
        Ok(Date::of(time.at).minus(logged_s.max(retention.keep_keys_s)))
    }

    fn raise(&mut self, floor: Date, time: WitnessedTime, proposal: &mut Proposal) {
        proposal.push(Item::Keys(KeyStep::Expire { floor, time }));
        self.has_risen |= floor > self.floor;
        self.floor = self.floor.max(floor);
    }
}

/// Puts off an unused key whose date has yet to come, since its row would keep a file until then. This is
/// no final answer, as a copy of the request may still arrive in time.
#[inline]
pub fn too_early(env: &Env, date: Option<Date>) -> Option<Reply> {
    let message = "the idempotency key's date is in the future: check the caller's clock";
    (date? > Date::of(env.wall() + KEY_LEAD))
        .then(|| Reply::Unavailable { message: message.into() })
}
