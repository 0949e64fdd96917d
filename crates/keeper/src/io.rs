//! What goes into a lane and what comes out. Any message may be lost, delayed or repeated.

use serde::{Deserialize, Serialize};
use twinrun_proto::NodeId;
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::worker::{FromWorker, ToWorker};

use crate::PeerMessage;

/// One client link. The shell numbers them, and never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// One lane of one keeper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneAddress {
    pub node: NodeId,
    pub lane: u16,
}

#[derive(Debug)]
pub enum Input {
    /// The shell has already checked that the link's token allows the call.
    Client(ClientId, Call),
    ClientGone(ClientId),
    Keeper(LaneAddress, PeerMessage),
    Worker(NodeId, FromWorker),
    /// A link that this lane sends by broke, or could not be made. Messages on it may be lost.
    LinkLost(NodeId),
    /// The node's host refused a connection, so its process is gone.
    Refused(NodeId),
}

/// The shell dials whomever a message is for, at the address in [`Lane::view`](crate::Lane::view).
#[derive(Debug)]
pub enum Output {
    Client(ClientId, ToClient),
    /// May be for another lane of this keeper, or even for this lane.
    Keeper(LaneAddress, PeerMessage),
    Worker(NodeId, ToWorker),
}
