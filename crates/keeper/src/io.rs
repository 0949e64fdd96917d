//! What goes into a lane and what comes out. Any message may be lost, delayed or repeated.

use twinrun_proto::NodeId;
use twinrun_proto::admin::{AdminAnswer, LaneAsk};
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::worker::{FromWorker, ToWorker};

use crate::directory::Census;
use crate::peer::PeerMessage;

/// One client link. The shell numbers them, and never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// Whoever waits for an answer, with the number that they gave their question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    Client(ClientId, u64),
    /// A keeper, which has offered the directory a change.
    Keeper(NodeId, u64),
    /// The balancer, which sees the result in the next view.
    Nobody,
}

impl Asker {
    pub fn call(self) -> Option<(ClientId, u64)> {
        let Self::Client(client, number) = self else { return None };
        Some((client, number))
    }
}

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
    /// This whole process has just stood still for so long.
    Stalled(std::time::Duration),
    Survey(Survey),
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

/// A question about the whole keeper. It is opaque to the shell, which only carries it from one lane to the next.
#[derive(Clone, Debug)]
pub struct Survey(pub(crate) Box<Gathering>);

#[derive(Clone, Debug)]
pub(crate) enum Gathering {
    Census(Census),
    Answers { asker: Asker, ask: LaneAsk, parts: Vec<AdminAnswer> },
}
