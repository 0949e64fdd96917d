//! What a keeper tells an operator about copies that disagreed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::difference::Difference;
use crate::effect::Salt;
use crate::worker::Replay;
use crate::{BuildId, Entity, Name, NodeId, Seal, Timestamp, codec};

/// Drawn at random, so it names one report in the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DivergenceId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    pub id: DivergenceId,
    pub at: Timestamp,
    pub entity: Entity,
    pub handler: Name,
    /// `None` if a send invoked the handler.
    pub idempotency_key: Option<Name>,
    pub build: BuildId,
    pub crew: Vec<NodeId>,
    /// The first field in which the copies' outcomes differ.
    pub field: Option<Difference>,
    /// The first runtime call in which replays differ. Copies send only a digest of their calls,
    /// so this is known only if the difference showed again.
    pub call: Option<Difference>,
    pub cause: Cause,
    /// Later divergences of this handler that were not examined one by one.
    pub similar: u64,
    /// Runs the invocation again with no outside calls. Lists leave it out.
    pub replay: Option<Box<Replay>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// The replays are still running.
    Pending,
    /// The replays agree, and this worker's copy or its recording differs from them.
    Machine { worker: NodeId, repeated: bool },
    /// The replays differ from each other, or from every copy.
    Handler,
    /// Two copies were given input that failed its seal.
    Keeper(NodeId),
    /// The tape was recorded by another build, which makes other calls.
    Deployment,
    /// Nobody is blamed, for the reason given.
    Undecided(String),
    /// A copy or a replay made a forbidden system call, and the others did not end in the same way.
    ForbiddenCall,
}

/// Starts the file of a saved divergence, and is followed by a seal, the report and the cluster's salt.
const MAGIC: &[u8] = b"twinrun divergence 3\n";
/// Such a file has no salt.
const MAGIC_OF_FORMAT_2: &[u8] = b"twinrun divergence 2\n";

impl Divergence {
    /// The file that `twinrun replay` reads. It holds the entity's state and the request.
    pub fn save(&self, salt: Salt) -> Vec<u8> {
        let report = codec::encode(&(self, salt));
        [MAGIC, &Seal::of_bytes(&report).0.to_le_bytes(), &report].concat()
    }

    pub fn load(file: &[u8]) -> Result<(Self, Salt), &'static str> {
        let rest = file.strip_prefix(MAGIC).or(file.strip_prefix(MAGIC_OF_FORMAT_2));
        let rest = rest.ok_or("it is not a saved divergence of format 2 or 3; replay another with the program that saved it")?;
        let intact = |(seal, report): &(&[u8; 8], &[u8])| {
            Seal::of_bytes(report) == Seal(u64::from_le_bytes(**seal))
        };
        let decode = |(_, report)| match file.starts_with(MAGIC) {
            true => codec::decode(report).ok(),
            false => Some((codec::decode(report).ok()?, Salt::default())),
        };
        rest.split_first_chunk().filter(intact).and_then(decode).ok_or("it is damaged")
    }
}

impl Cause {
    /// One word, for lists and metrics.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Machine { .. } => "machine",
            Self::Handler => "nondeterministic",
            Self::Keeper(_) => "keeper",
            Self::Deployment => "deployment",
            Self::Undecided(_) => "undecided",
            Self::ForbiddenCall => "forbidden_call",
        }
    }

    /// What was found. `name` is usually [`View::name_of`](crate::view::View::name_of).
    pub fn finding(&self, name: impl Fn(NodeId) -> String) -> String {
        match self {
            Self::Pending => "The tape is being replayed on other machines.".into(),
            Self::Machine { worker, repeated } => format!(
                "Replays on other machines agree with each other, and {} differs from them{}.",
                name(*worker),
                if *repeated { " again and again" } else { "" }
            ),
            Self::Handler => "The handler is nondeterministic: replays of one tape differ.".into(),
            Self::Keeper(keeper) => format!("{} sent input that failed its seal.", name(*keeper)),
            Self::Deployment => "The tape was recorded by a build that makes other calls.".into(),
            Self::Undecided(why) => format!("No cause was established: {why}."),
            Self::ForbiddenCall => {
                "The handler made a forbidden system call on some workers.".into()
            }
        }
    }

    /// What to do about it.
    pub fn advice(&self) -> &'static str {
        match self {
            Self::Pending => "Look again in a few seconds.",
            Self::Machine { .. } => {
                "The machine has a strike, and is quarantined on repeats. Test its memory and CPU \
                 before you release it."
            }
            Self::Handler => {
                "Take time, random numbers and outside data from the context only, and sort a \
                 HashMap or HashSet before iterating over it. If the handler does all that, many \
                 machines are faulty at once."
            }
            Self::Keeper(_) => "Test that keeper's memory and disk, and replace it if this recurs.",
            Self::Deployment => {
                "Keep workers of the old build running until its inline effects have finished."
            }
            Self::Undecided(_) => "Replay the saved tape, and watch for further reports.",
            Self::ForbiddenCall => {
                "A library may open a socket, start a thread or write a file on its first use. Set \
                 it up in `main`, or keep it out of the handler."
            }
        }
    }
}

impl fmt::Display for DivergenceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl std::str::FromStr for DivergenceId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16);
        number.map(Self).map_err(|_| "a divergence's ID is 16 hexadecimal digits")
    }
}
