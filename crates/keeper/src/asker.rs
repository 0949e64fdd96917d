//! Who has asked a lane something.

use twinrun_proto::NodeId;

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
