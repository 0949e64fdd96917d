//! What a scheduler is told when it starts.

use twinrun_proto::fault::Faults;
use twinrun_proto::{Incarnation, NodeId};

use crate::Bookings;

#[derive(Clone)]
pub struct Config {
    pub keeper: NodeId,
    /// Tells apart the schedulers of one keeper, which has one for each shard thread.
    pub thread: u16,
    pub incarnation: Incarnation,
    /// Seeds the random draws of handlers. It must be secret, and new at each start.
    pub seed: [u8; 32],
    /// Shared by the schedulers of one keeper.
    pub bookings: Bookings,
    pub faults: Faults,
}
