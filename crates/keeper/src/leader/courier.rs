//! Offers each committed send to its receiver until there is a receipt.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Proof, Proven, Receipt};
use twinrun_proto::request::{Purpose, Request};
use twinrun_proto::{InvocationId, Moment, ShardId, limits};

use super::load::Load;
use super::proposal::Proposal;
use crate::lane::Context;
use crate::machine::Tables;
use crate::machine::entry::Item;
use crate::machine::rows::SendKey;
use crate::peer::Peer;
use crate::{Map, tighten};

const FIRST_RETRY: Duration = Duration::from_millis(250);
/// The longest pause between offers of a send that has had no answer,
const SILENT_RETRY: Duration = Duration::from_secs(2);
/// and of one that its receiver has refused.
const REFUSED_RETRY: Duration = Duration::from_secs(60);
/// A send with no receipt after this long is parked, so that it is listed and holds no room.
const PARK_AFTER: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_millis(100);

struct Carried {
    /// `None` until the log has stated the send again for this leader.
    offer: Option<(Request, Proof)>,
    /// The invocation whose reply waits for it.
    awaited_by: Option<InvocationId>,
    since: Moment,
    retry_at: Moment,
    silences: u32,
    refusals: u32,
    is_parked: bool,
    /// It is in `Courier::overdue`.
    is_overdue: bool,
}

#[derive(Default)]
pub struct Courier {
    carried: Map<SendKey, Box<Carried>>,
    /// By receiver: the positions of sends that have gone unanswered, oldest first.
    overdue: Map<ShardId, VecDeque<u64>>,
    parked: usize,
    sweep_at: Moment,
}

impl Courier {
    pub fn load(
        cx: &Context,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Self, Damaged> {
        let mut courier = Self::default();
        for parcel in tables.all::<SendKey>()? {
            let (key, is_parked) = (SendKey::of(&parcel.request), parcel.parked.is_some());
            let carried = Carried { is_parked, ..Carried::new(cx.now.moment) };
            courier.carried.insert(key, Box::new(carried));
            courier.parked += usize::from(is_parked);
            proposal.push(Item::Reoffer(key));
        }
        Ok(courier)
    }

    /// How many sends are on their way, parked ones aside.
    pub fn moving(&self) -> usize {
        self.carried.len() - self.parked
    }

    pub fn carry(&mut self, cx: &mut Context, request: Request, warrant: Proof) {
        let key = SendKey::of(&request);
        let carried =
            self.carried.entry(key).or_insert_with(|| Box::new(Carried::new(cx.now.moment)));
        carried.offer = Some((request, warrant));
        carried.offer(cx, key.to);
    }

    /// Returns false if the send has already ended.
    pub fn await_receipt(&mut self, key: SendKey, by: InvocationId) -> bool {
        self.carried.get_mut(&key).map(|carried| carried.awaited_by = Some(by)).is_some()
    }

    /// Returns the invocation that waited for this send, if the send is committed.
    pub fn handle_receipt(
        &mut self,
        cx: &mut Context,
        proposal: &mut Proposal,
        load: &mut Load,
        receipt: Proven<Receipt>,
    ) -> Option<InvocationId> {
        let key = SendKey { to: receipt.proof.place.shard, position: receipt.statement.position };
        if !receipt.is_valid(key.to) {
            tracing::warn!(shard = %proposal.shard, "a receipt fails its proof");
            return None;
        }
        self.offer_one_overdue(cx, key);
        let carried = self.carried.get(&key)?;
        let purpose = carried.offer.as_ref()?.0.subject.purpose();
        if !carried.is_parked {
            load.note_finished(cx.now.moment - carried.since);
        }
        let is_declined = receipt.statement.declined.is_some();
        proposal.push(Item::Delivered { to: key.to, receipt });
        if !is_declined {
            return self.drop_send(key);
        }
        // One that bounces is dropped when that is proven. Any other stays listed.
        if purpose != Some(Purpose::Bouncing) {
            self.back_off(cx, key);
        }
        None
    }

    pub fn handle_refusal(
        &mut self,
        cx: &Context,
        proposal: &mut Proposal,
        send: SendKey,
        mut reason: String,
    ) {
        if self.back_off(cx, send) {
            tracing::info!(shard = %proposal.shard, ?reason, "a send is parked");
            reason.truncate(reason.floor_char_boundary(limits::MESSAGE_BYTES));
            proposal.push_sized(Item::Park { send, reason }, limits::MESSAGE_BYTES);
        }
    }

    /// Returns the invocation that waited for this send.
    pub fn drop_send(&mut self, key: SendKey) -> Option<InvocationId> {
        let carried = self.carried.remove(&key)?;
        self.parked -= usize::from(carried.is_parked);
        carried.awaited_by
    }

    /// Whatever the last leader of that shard had not finished, it has forgotten.
    pub fn handle_new_leader(&mut self, cx: &mut Context, shard: ShardId) {
        let is_due = |(key, carried): &(&SendKey, &mut Box<Carried>)| {
            key.to == shard && carried.refusals == 0
        };
        for (_, carried) in self.carried.iter_mut().filter(is_due) {
            carried.silences = 0;
            carried.offer(cx, shard);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, proposal: &mut Proposal) {
        let now = cx.now.moment;
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_EVERY;
        tighten(&mut self.carried);
        for (key, carried) in self.carried.iter_mut().filter(|(_, carried)| carried.retry_at <= now)
        {
            carried.silences += 1;
            carried.offer(cx, key.to);
            if !std::mem::replace(&mut carried.is_overdue, true) {
                self.overdue.entry(key.to).or_default().push_back(key.position);
            }
            if !carried.is_parked && now - carried.since > PARK_AFTER {
                carried.is_parked = true;
                self.parked += 1;
                let reason = "its receiver has not finished it yet".into();
                proposal.push(Item::Park { send: *key, reason });
            }
        }
    }

    /// A crowded receiver drops offers. Each receipt shows that it has room for one more, so a
    /// backlog drains at the receiver's pace and not at that of the retries.
    fn offer_one_overdue(&mut self, cx: &mut Context, ended: SendKey) {
        let Some(overdue) = self.overdue.get_mut(&ended.to) else { return };
        while let Some(position) = overdue.pop_front() {
            let Some(carried) = self.carried.get_mut(&SendKey { position, ..ended }) else {
                continue;
            };
            carried.is_overdue = false;
            if position != ended.position && carried.silences > 0 {
                carried.silences = 0;
                return carried.offer(cx, ended.to);
            }
        }
    }

    fn back_off(&mut self, cx: &Context, key: SendKey) -> bool {
        let Some(carried) = self.carried.get_mut(&key) else { return false };
        self.parked += usize::from(!std::mem::replace(&mut carried.is_parked, true));
        carried.retry_at = cx.now.moment + doubled(carried.refusals).min(REFUSED_RETRY);
        (carried.silences, carried.refusals) = (0, carried.refusals.saturating_add(1));
        true
    }
}

impl Carried {
    fn new(since: Moment) -> Self {
        let retry_at = Moment::NEVER;
        Self {
            offer: None,
            awaited_by: None,
            since,
            retry_at,
            silences: 0,
            refusals: 0,
            is_parked: false,
            is_overdue: false,
        }
    }

    fn offer(&mut self, cx: &mut Context, to: ShardId) {
        if let Some((request, warrant)) = self.offer.clone() {
            cx.send_to_leader(to, self.silences, Peer::Offer { request, warrant });
            self.retry_at = cx.now.moment + doubled(self.silences).min(SILENT_RETRY);
        }
    }
}

fn doubled(times: u32) -> Duration {
    FIRST_RETRY * (1 << times.min(10))
}
