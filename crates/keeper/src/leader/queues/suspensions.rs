//! Opens the invocations that are suspended in a shard, before its new leader takes office.
//!
//! Nothing bounds the number of suspended sends, so they are read in portions, between which the lane
//! sends its heartbeats. No leader exists meanwhile, so nothing is logged that could change a hold, and
//! nothing asks for an invocation that is yet to be read.

use bytes::Bytes;
use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_shard::Tables;
use twinrun_shard::rows::{HoldKey, StrikesKey};

use super::open::{Open, Slot};
use crate::env::Env;
use crate::leader::arriving::Sender;
use crate::leader::invocation::{Invocation, Stage};

/// A portion has one in so many of the limit on open calls.
const PORTION_SHARE: usize = 4;

pub struct Suspensions {
    pub(super) open: Open,
    /// Those that are clients' calls.
    pub(super) calls: Vec<Slot>,
    /// The entities of those that can go on. Any other is woken when its hold changes.
    pub(super) ready: Vec<Entity>,
    /// The last key read.
    after: Bytes,
}

impl Suspensions {
    pub fn new(tables: &mut Tables) -> Result<Self, Damaged> {
        let mut open = Open::default();
        open.strikes = tables.all::<StrikesKey>()?.map(|row| (row.id, row.crews)).collect();
        Ok(Self { open, calls: Vec::new(), ready: Vec::new(), after: Bytes::new() })
    }

    /// Returns whether that was the last portion.
    pub fn read_portion(&mut self, env: &Env, tables: &mut Tables) -> Result<bool, Damaged> {
        let limit = env.config.tuning.open_invocations.div_ceil(PORTION_SHARE);
        let portion = tables.portion::<HoldKey>(&self.after, limit.max(1))?;
        for (_, hold) in portion.rows {
            let (token, put_off) = (hold.token(), hold.put_off());
            let Some(suspended) = hold.suspended else { continue };
            // A send must not count as a call. Its hold gives it its turn, so it never joins a queue
            // again, and who sent it no longer matters.
            let purpose = suspended.request.subject.purpose();
            let sender = purpose.map(|purpose| Sender::new("", false, purpose));
            let mut request = EncodedRequest::new(&suspended.request);
            request.set_token(token);
            let invocation = Invocation::new(request, sender, env.now.moment);
            let slot = self.open.insert(Invocation { stage: Stage::Suspended, ..invocation });
            if put_off.is_some() {
                self.open[slot].rare().put_off = put_off;
            }
            if sender.is_none() {
                self.calls.push(slot);
            }
            if suspended.awaits.is_none() {
                self.ready.push(hold.entity);
            }
        }
        let Some(next) = portion.next else { return Ok(true) };
        self.after = next;
        Ok(false)
    }
}
