//! The types that links carry, and their limits.

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::admin::{AdminAnswer, NodeAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::limits::{BODY_BYTES, FRAME_BYTES};
use twinrun_proto::timeline::{StandingAsk, StandingReply};
use twinrun_proto::worker::{FromWorker, ToWorker};

pub trait Message: Serialize + DeserializeOwned + 'static {
    /// A longer frame ends the link.
    const MAX_BYTES: usize = FRAME_BYTES;

    /// Operators' traffic passes an injected `cut`, or nobody could watch or end one.
    fn passes_cut(&self) -> bool {
        false
    }
}

impl Message for ToWorker {}

impl Message for FromWorker {}

impl Message for Call {
    /// Decoding can multiply a frame's size, so clients get no more room than they need.
    const MAX_BYTES: usize = 4 * BODY_BYTES;

    fn passes_cut(&self) -> bool {
        matches!(self.ask, Ask::Admin(..) | Ask::Subscribe)
    }
}

impl Message for ToClient {
    fn passes_cut(&self) -> bool {
        use Reply::{Admin, AwaitsArchive, AwaitsWorker, Forbidden, NotLeader, View};
        matches!(
            self,
            Self::Reply {
                reply: Admin(_)
                    | View(..)
                    | NotLeader(_)
                    | AwaitsWorker
                    | AwaitsArchive
                    | Forbidden { .. },
                ..
            }
        )
    }
}

impl Message for StandingAsk {
    const MAX_BYTES: usize = 64;

    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for StandingReply {
    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for NodeAsk {
    fn passes_cut(&self) -> bool {
        true
    }
}

impl Message for AdminAnswer {
    fn passes_cut(&self) -> bool {
        true
    }
}
