//! Why a recovery is not planned, in words that tell the operator what to do.

use twinrun_proto::{Name, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("--gone names {0}, and no keeper has that name")]
    UnknownKeeper(Name),
    #[error("no keeper answers that is not named as gone")]
    NobodyAnswers,
    #[error(
        "no answer from {}, which may hold the only copy of some commits. Start each, on an empty \
         disk only if its own is lost, and give its address as a --seed. If one is gone for good, \
         name it with --gone",
        .0.join(", ")
    )]
    Silent(Vec<Name>),
    #[error("{0} is named as gone, but it answers and can vote: leave it out of --gone")]
    NotGone(Name),
    #[error(
        "{0} runs on a disk that has been replaced or outvoted. Start it on its own disk or a new \
         one, or name it with --gone"
    )]
    WrongDisk(Name),
    #[error(
        "{keeper} has commits of shard {shard} that an earlier recovery gave up, and {other} has \
         gone on from that recovery. To keep to it, add `--gone {keeper}`"
    )]
    GivenUp { shard: ShardId, keeper: Name, other: Name },
    #[error(
        "the logs of {one} and {other} conflict in shard {shard}, so one of the disks is from \
         another run of the cluster. Find out which, and name its keeper with --gone"
    )]
    Conflict { shard: ShardId, one: Name, other: Name },
    #[error("{keeper} is still applying its log of shard {shard}")]
    Replaying { shard: ShardId, keeper: Name },
    #[error(
        "shard {0} needs two keepers that answer. Start another of its keepers, on an empty disk \
         if its own is lost"
    )]
    TooFewKeepers(ShardId),
    #[error(
        "no keeper that answers has the data of shard {0}. Start one that has its disk, or restore \
         a backup"
    )]
    EmptySource(ShardId),
    #[error(
        "the best log of shard {0} ends before the split that gave it its slots, so nobody would \
         serve them. Start a keeper that has a later one, or restore a backup"
    )]
    LostSlots(ShardId),
    #[error(
        "shard {heir} has taken over slots of shard {shard}, and not every keeper knows that yet. \
         First recover with `--shard directory,{heir}`, unless those have leaders, and then recover \
         the rest"
    )]
    UnknownHeir { shard: ShardId, heir: ShardId },
}
