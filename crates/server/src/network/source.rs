//! Where encoded messages have come from: which lanes get each, and what input it is to them.

use std::sync::Arc;

use twinrun_keeper::{Input, PeerMessage, Router};
use twinrun_net::{BULK_CHANNELS, Decoder, Frames, LinkError, Message};
use twinrun_proto::view::View;
use twinrun_proto::{NodeId, ShardId, codec};

use super::clients::Client;
use super::liveness::Hearing;
use super::{KeeperMessage, Network};
use crate::lane::Delivery;

/// Between keepers, the channel of a message that its reader must decode to know whom it is for.
/// The link sends it before all others.
const UNSORTED: u16 = 0;
/// The channels with this bit carry appends.
const LOG_CHANNELS: u16 = BULK_CHANNELS / 2;

pub(crate) struct Source {
    party: Party,
    /// `None` for what a keeper's lanes tell each other.
    decoder: Option<Decoder>,
    pub(super) hearing: Hearing,
}

pub(super) enum Party {
    Client(Client),
    Keeper(NodeId),
    /// It answers on the channel of the lane that asked.
    Worker(NodeId),
}

/// Each shard has three channels, so that appends, sends and snapshots hold up no vote or heartbeat. The
/// directory's few messages are left unsorted, as its number is beyond those that have channels.
pub(super) fn channel_of(message: &PeerMessage) -> u16 {
    match message.shard().filter(|shard| shard.0 < LOG_CHANNELS - 1) {
        Some(shard) if message.is_in_log_order() => LOG_CHANNELS | (shard.0 + 1),
        Some(shard) if message.is_bulk() => BULK_CHANNELS | (shard.0 + 1),
        Some(shard) => shard.0 + 1,
        None => UNSORTED,
    }
}

fn lane_of(router: &Router, channel: u16) -> Option<u16> {
    (channel % LOG_CHANNELS).checked_sub(1).map(|shard| router.lane_of(ShardId(shard)))
}

impl Source {
    pub(super) fn of_link(party: Party, frames: &Frames) -> Arc<Self> {
        Arc::new(Self { party, decoder: Some(frames.decoder()), hearing: Hearing::default() })
    }

    pub fn itself(keeper: NodeId) -> Arc<Self> {
        Arc::new(Self { party: Party::Keeper(keeper), decoder: None, hearing: Hearing::default() })
    }

    /// Whether it has shown only a token. Nodes send no more than the lanes ask for or acknowledge.
    pub(super) fn is_client(&self) -> bool {
        matches!(&self.party, Party::Client(client) if client.caller.id().is_none())
    }

    /// Gives each frame to its lane as it is. Only the rare ones that may be for several lanes, or for
    /// none, are decoded here.
    pub(super) fn sort(
        self: &Arc<Self>,
        network: &Arc<Network>,
        frames: &mut Frames,
        delivery: &mut Delivery,
    ) -> Result<(), LinkError> {
        let (router, view) = (&network.inboxes.router, network.view());
        if !self.decoder.as_ref().is_some_and(Decoder::is_cut) {
            self.hearing.note();
        }
        while let Some((channel, encoded)) = frames.pop()? {
            let lane = match self.party {
                Party::Client(_) => router.route_encoded_call(&view, encoded),
                Party::Keeper(_) => lane_of(router, channel),
                Party::Worker(_) => Some(channel),
            };
            match lane {
                Some(lane) => delivery.add_encoded(lane, self, |to| to.extend_from_slice(encoded)),
                None => self.open(network, encoded).into_iter().for_each(|input| {
                    delivery.add(lanes_of(router, &view, &input), input);
                }),
            }
        }
        Ok(())
    }

    /// For [`Source::itself`]. The message is encoded, as its parts must not be freed on another core.
    pub fn tell_own_lanes(
        self: &Arc<Self>,
        router: &Router,
        message: PeerMessage,
        delivery: &mut Delivery,
    ) {
        let Party::Keeper(own) = self.party else { return };
        match lane_of(router, channel_of(&message)) {
            Some(lane) => delivery.add_encoded(lane, self, |to| {
                codec::encode_into(&KeeperMessage::Peer(message), to)
            }),
            None => delivery.add(router.route_peer(&message), Input::Keeper(own, message)),
        }
    }

    /// `None` if the lanes are to be told nothing.
    #[inline]
    pub fn open(&self, network: &Arc<Network>, encoded: &[u8]) -> Option<Input> {
        match &self.party {
            Party::Client(client) => client.admit(network, self.decode(encoded)?),
            Party::Keeper(keeper) => match self.decode(encoded)? {
                KeeperMessage::Peer(message) => Some(Input::Keeper(*keeper, message)),
                KeeperMessage::Keepalive => {
                    self.hearing.note_keepalive();
                    None
                }
                KeeperMessage::Alive => None,
            },
            Party::Worker(worker) => Some(Input::Worker(*worker, self.decode(encoded)?)),
        }
    }

    fn decode<T: Message>(&self, encoded: &[u8]) -> Option<T> {
        match &self.decoder {
            Some(decoder) => decoder.decode(encoded),
            None => codec::decode(encoded).ok(),
        }
    }
}

fn lanes_of(router: &Router, view: &View, input: &Input) -> std::ops::Range<u16> {
    match input {
        Input::Client(_, call) => router.route_call(view, &call.ask),
        Input::Keeper(_, message) => router.route_peer(message),
        _ => router.lanes(),
    }
}
