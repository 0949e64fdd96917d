//! A send on its way into its entity's queue.

use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{Batch, PendingSend, SendId};
use twinrun_proto::{Entity, Seal};
use twinrun_shard::sends::BatchRef;

use crate::leader::invocation::Sender;

/// What a leader needs of a send, borrowed from its batch or its row.
pub struct ArrivingSend<'a> {
    pub id: SendId,
    pub sender: Sender,
    pub from: &'a str,
    pub to: Entity,
    pub handler: &'a str,
    pub body: &'a [u8],
    pub purpose: Purpose,
}

impl<'a> ArrivingSend<'a> {
    pub fn new(id: SendId, send: &'a PendingSend) -> Self {
        let PendingSend { from, to, handler, body, purpose, is_direct, .. } = send;
        let sender = Sender::new(from.as_str(), *is_direct, *purpose);
        Self { id, sender, from: from.as_str(), to: to.clone(), handler, body, purpose: *purpose }
    }

    pub fn kind(&self) -> Seal {
        EncodedRequest::kind_of(&self.to, self.handler)
    }

    #[inline]
    pub fn all_in(batch: &'a Batch) -> impl Iterator<Item = Result<Self, Damaged>> {
        BatchRef::from(batch).sends().map(|send| {
            let (id, send) = send?;
            let sender = Sender::new(send.from, send.is_direct, send.purpose);
            let (to, handler, body) = (Entity::decoded(send.to), send.handler, send.body);
            Ok(Self { id, sender, from: send.from, to, handler, body, purpose: send.purpose })
        })
    }
}
