//! The kinds of trouble that a plan can ask the nemesis for.

macro_rules! troubles {
    ($($(#[$doc:meta])* $name:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Trouble {
            $($(#[$doc])* $name,)*
            /// Only in [`Plan::fuzzing`](crate::Plan::fuzzing).
            Garbling,
            /// All keepers, or all but one, boot on copies of their disks, and then on their own
            /// again. Only with its [`Feature`](crate::Feature).
            CopiedDisks,
            /// A keeper is over its budget of memory. Only with cold states.
            FullMemory,
            /// Every archiver hangs. Only with an archive.
            ArchiveOutage,
            /// Two keepers, or all those of a zone, fail at once. Only with five replicas.
            TwoKeepers,
            /// The shards go from five replicas to three or back, and the next trouble strikes at some step of that.
            Resize,
        }

        impl Trouble {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

troubles! {
    KeeperCrash,
    KeeperPause,
    KeeperDrain,
    /// A keeper's shards move to the others, and may later move back.
    Evacuation,
    /// A shard starts to split, and the next trouble strikes at some step of that.
    Split,
    /// A backup is taken, and every keeper starts again from it, in a new history.
    Restore,
    /// Every keeper loses power at once.
    Blackout,
    WorkerCrash,
    WorkerPause,
    /// Some workers drain, and restart with a new build.
    Deployment,
    /// Nodes restart with the next version or the old one again, and the upgrade may be finished.
    Upgrade,
    Isolation,
    /// A keeper reaches its peers, and at most one worker.
    NoWorkers,
    /// Between two random sets of hosts, one way or both.
    Partition,
    BrokenLinks,
    /// Nobody can dial a keeper, and the links that it dials work.
    WalledIn,
    /// Two keepers cannot reach each other, and each reaches all others.
    SeveredPair,
    PausedHandler,
    /// Commands that hold work back and let it go follow each other faster than they can land.
    RacingCommands,
    /// An operator has every listed send retried at once.
    ImpatientOperator,
    /// A burst of calls with large bodies and states.
    LargeWork,
    /// Loss, duplication and reordering.
    BadWeather,
    SlowDisk,
    FullDisk,
    /// On each keeper in turn.
    FailedSyncs,
    OldDisk,
    EmptyDisk,
    /// A keeper commits while another is away. It then returns to an earlier disk, and only those two
    /// can reach each other.
    RevertedMachine,
    /// A second process runs under a keeper's name, on a copy of its disk.
    Clone,
    /// A keeper is replaced by one with an empty disk, and then its old machine boots as well.
    OldMachine,
    /// Copies of the disks run as a cluster of their own, and a keeper then boots on its copy.
    Rehearsal,
    DamagedDisk,
    KeeperCorruption,
    WorkerCorruption,
    Epidemic,
    /// One node flips bits in the messages that it sends and gets.
    Scribbling,
    Stall,
    ClockSkew,
    /// The wall clock, the monotonic one or both jump on a machine with a keeper and workers.
    MachineClock,
    BadServices,
    PausedBank,
    /// A layer in front of the bank refuses or throttles requests, while the bank loses answers
    /// and reports by webhook.
    BankGateway,
    /// The bank holds requests past their timeout, an operator settles them, and it then decides.
    StallingBank,
    /// An operator sets or lifts limits on the bank's rate and concurrency.
    BankLimits,
    /// One worker damages its effects after their last check, and the bank rejects them.
    DamagingSender,
    /// A worker freezes with a claim, and wakes after an operator has settled its effect.
    FrozenSender,
    /// An operator settles effects while they may still be under way.
    HastyOperator,
}

impl Trouble {
    pub const FAILOVERS: &[Self] =
        &[Self::KeeperCrash, Self::KeeperPause, Self::KeeperDrain, Self::Blackout];
}
