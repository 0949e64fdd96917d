//! What goes into a lane and what comes out. Any message may be lost, delayed or repeated.

use std::sync::Arc;

use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::view::{Change, View};
use twinrun_proto::worker::{FromWorker, ToWorker};

use crate::PeerMessage;
use crate::asker::{Asker, ClientId};
use crate::census::Census;

/// The shell asks the [`Router`](crate::Router) which lanes get a call or a keeper's message. What a
/// worker says goes to the lane that it answers, and the loss of a link goes to every lane.
#[derive(Clone, Debug)]
pub enum Input {
    /// The shell has already checked that the link's token allows the call.
    Client(ClientId, Call),
    ClientGone(ClientId),
    Keeper(NodeId, PeerMessage),
    Worker(NodeId, FromWorker),
    /// A link that this keeper sends by broke, or could not be made. Messages on it may be lost.
    LinkLost(NodeId),
    /// The node's host refused a connection, so its process is gone.
    Refused(NodeId),
    /// Nothing has come from this keeper for much longer than its keepalives allow. It is said once
    /// for each silence, and the link stays open.
    Silent(NodeId),
    /// For one lane: the shell has dialled this keeper's listed address, as a caller would.
    Dialled {
        keeper: NodeId,
        has_connected: bool,
    },
    /// This whole process has just stood still for so long.
    Stalled(std::time::Duration),
    Survey(Survey),
    /// A restart would begin with this view. It goes to every lane.
    ViewSaved(Arc<View>),
    /// For one lane, which offers it to the directory once, over the links between keepers.
    Suggest(Box<Change>),
}

/// The shell dials whomever a message is for, at the address in [`Lane::view`](crate::Lane::view).
#[derive(Debug)]
pub enum Output {
    Client(ClientId, ToClient),
    /// May be for this keeper itself.
    Keeper(NodeId, PeerMessage),
    Worker(NodeId, ToWorker),
    /// For another lane of this keeper.
    Lane(u16, Survey),
}

/// Opaque to the shell, which only carries it from one lane to the next.
#[derive(Clone, Debug)]
pub struct Survey(pub(crate) Box<Gathering>);

#[derive(Clone, Debug)]
pub(crate) enum Gathering {
    Census(Census),
    Answers { asker: Asker, ask: LaneAsk, parts: Vec<AdminAnswer> },
}
