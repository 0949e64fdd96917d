//! Messages between a client and a keeper.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::admin::{AdminAnswer, AdminAsk};
use crate::audit::Sender;
use crate::bundle::Bundle;
use crate::encoded_request::EncodedRequest;
use crate::outcome::Refusal;
use crate::reach::Reach;
use crate::request::Cancellation;
use crate::stream::Undelivered;
use crate::view::View;
use crate::{Entity, Name, NodeId, Seal, ShardId};

/// What callers and operators are told of [`Reply::AwaitsWorker`].
pub const AWAITS_WORKER: &str = "a keeper that has just started gives no data until a worker says \
    that its disk was not replaced: start a worker, or `twinrun node remove` those that are gone";

/// The same for [`Reply::AwaitsArchive`].
pub const AWAITS_ARCHIVE: &str = "after a full stop a shard serves only once a keeper has read the \
    archive's last cut: `twinrun status` says what to do";

/// Why a recall is unavailable while its key has yet to end. A client tells that from silence by this text.
pub const STILL_RUNNING: &str = "this invocation is still running";
/// Why a request about an undated key with no outcome is put off after a loss.
pub const OUTCOME_LOST: &str = "this key may have run in commits that a restore or a forced recovery \
    has lost, so do not use a new key; repeat it once an operator has run \
    `twinrun retention --undated-keys accept`";
/// Why every request about a key with no outcome is put off after a forced recovery.
pub const MAY_BE_LOST: &str = "a recovered shard takes no new key until `twinrun recover` has listed the \
    calls that it has lost; if that command has ended, run it again";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Chosen by the client and repeated in each reply. A resend keeps its number.
    pub number: u64,
    pub ask: Ask,
}

/// Asks about an entity go to the leader of its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Invoke(EncodedRequest),
    Read {
        entity: Entity,
        nonce: Seal,
    },
    /// What an invocation would now answer, without starting anything.
    Recall {
        entity: Entity,
        key: Name,
        nonce: Seal,
        /// Set by the keeper that checks a limited token.
        reach: Option<Box<Reach>>,
    },
    /// Answered with how the key has ended, which may be by this, or else with `Underway`.
    /// It ends with a nonce.
    Cancel(Cancellation, Option<Box<Reach>>, Seal),
    /// Any keeper answers with [`Reply::View`], and from then on sends this link
    /// [`ToClient::Leader`] for each shard, at once and at every change.
    Subscribe,
    /// This leader sent a reply whose proof failed, so it should hand over. Not answered.
    Distrust(ShardId),
    /// Made by [`Ask::admin`], with its seal.
    Admin(Box<AdminAsk>, Seal, Box<Sender>),
    /// A client that gives the same random name on all its links gets each receipt
    /// straight from the keeper that made it, which saves a hop. Not answered.
    Introduce(Seal),
    /// What a keeper makes of `Distrust` from a caller whose word is not enough. The leader checks its
    /// own replies for a while, and hands over if one fails. Not answered.
    Doubt(ShardId),
    /// Reads several entities as of one instant. It goes to the leader of the first one's shard.
    ReadAll {
        first: Entity,
        others: Vec<Entity>,
        nonce: Seal,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToClient {
    /// One keeper's word.
    Reply {
        number: u64,
        reply: Reply,
        /// See [`Reply::seal`].
        seal: Seal,
    },
    /// Calls that were sent to an earlier leader should be sent again now.
    Leader(Leadership),
    /// Two replicas' word, as every answer about an entity must be.
    Proven(Bundle),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    pub shard: ShardId,
    pub term: u64,
    pub leader: NodeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Not run, and the ID is not used up.
    Refused {
        why: Refusal,
        message: String,
    },
    /// The request failed its seal on arrival. Send it again.
    Garbled,
    /// Nothing was started.
    Overloaded,
    /// The handler asked to be tried again, the disk is full, or a recalled ID is still running.
    Unavailable {
        message: String,
    },
    /// Ask the leader, if one is known.
    NotLeader(Option<Leadership>),
    /// The link's token does not allow this.
    Forbidden {
        message: String,
    },
    /// With the seal that the directory's replicas gave it. A client would route by a damaged view for
    /// good, if its version was too high for any later one to replace it.
    View(Arc<View>, Seal),
    Admin(Box<AdminAnswer>),
    /// As `Overloaded`, and the shard has no room for any other entity either.
    Full,
    /// A split is handing this over to another shard. Ask again, by a newer view.
    Moving,
    /// This call is already running, and its earlier send will be answered.
    Joined,
    /// The outcome that follows is of an invocation that had ended before. The log has its sends as
    /// pending, but their receivers may have told an earlier caller that they committed.
    Repeated,
    /// Since that repeat, a receiver has found one of those sends still in its queue.
    SendQueued,
    /// As `Overloaded`, and this entity has no room for any other call to this handler either.
    EntityFull,
    /// This leader has just started, and no worker has yet said that its disk was not replaced. Ask again.
    AwaitsWorker,
    /// The shard has had a cold start, and its log has yet to be compared with the archive. Ask again.
    AwaitsArchive,
    /// As `Overloaded`, for a send that has waited in line, and so may have been repeated meanwhile.
    Shed,
}

impl Ask {
    pub fn admin(ask: AdminAsk) -> Self {
        Self::admin_from(Sender::default(), ask)
    }

    pub fn admin_from(sender: Sender, ask: AdminAsk) -> Self {
        let seal = Seal::of(&ask);
        Self::Admin(Box::new(ask), seal, Box::new(sender))
    }

    /// Whether this is an operator's question or command that fails its seal.
    pub fn is_damaged_admin(&self) -> bool {
        matches!(self, Self::Admin(ask, seal, _) if Seal::of(ask) != *seal)
    }

    /// The seal of the request, if this is an invocation.
    pub fn request_seal(&self) -> Option<Seal> {
        let Self::Invoke(request) = self else { return None };
        Some(request.seal())
    }
}

impl Call {
    pub fn answer(&self, reply: Reply) -> ToClient {
        ToClient::reply(self.number, self.ask.request_seal(), reply)
    }
}

impl ToClient {
    /// `request` is the seal of the invocation that is answered, if the reply turns one away.
    pub fn reply(number: u64, request: Option<Seal>, reply: Reply) -> Self {
        Self::Reply { number, seal: reply.seal(number, request), reply }
    }
}

impl Reply {
    pub fn is_overload(&self) -> bool {
        matches!(self, Self::Overloaded | Self::Full | Self::EntityFull | Self::Shed)
    }

    pub fn refused(why: Refusal, message: String) -> Self {
        Self::Refused { why, message }
    }

    /// Guards a reply, which has no proof, so that damage can neither change it nor give it to another
    /// call. One that says that nothing ran names the request too: the call's number may have been
    /// damaged on its way to the keeper, and then be that of a call that is running.
    pub fn seal(&self, number: u64, request: Option<Seal>) -> Seal {
        use Reply::*;
        let request = match self {
            View(_, seal) => return Seal(number).then(*seal),
            Refused { .. }
            | Garbled
            | Overloaded
            | Full
            | EntityFull
            | Shed
            | Forbidden { .. }
            | Joined => request,
            Unavailable { .. } | NotLeader(_) | Admin(_) | Moving | Repeated | SendQueued => None,
            AwaitsWorker | AwaitsArchive => None,
        };
        Seal::of(&(number, request, self))
    }
}

/// How far a committed invocation's undelayed sends have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sends {
    /// All are committed, or there were none.
    Committed,
    /// At least one is on its way or parked.
    Pending,
    /// All have ended, and these did so without a commit.
    Bounced(Vec<Undelivered>),
}
