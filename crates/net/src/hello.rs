//! The first frame each way on a link. Both start with the versions that their sender speaks.
//!
//! They are written before a version is agreed, so they may only ever grow at the end.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinrun_proto::TimelineId;
use twinrun_proto::version::{Version, Versions};

use crate::tls::Stream;
use crate::{Token, frame};

/// All that a stranger can make a node read.
const HELLO_BYTES: usize = 1024;

/// What a link is for, which fixes the messages on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// To a keeper: `Call` out, `ToClient` back.
    Client,
    /// Between two keepers, in both directions.
    Peer,
    /// From a keeper to a worker: `ToWorker` out, `FromWorker` back.
    Work,
    /// From a keeper to any node's process: one `NodeAsk`. No injected fault cuts it.
    Ops,
    /// To a keeper, whatever its history: one `StandingAsk`. No injected fault cuts it.
    Affiliation,
    /// From a worker to a keeper: one [shared check](crate::shared_check) of its build.
    BuildCheck,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub purpose: Purpose,
    pub token: Option<Token>,
    /// The caller's. Only a [`Purpose::Affiliation`] link needs none.
    pub history: Option<TimelineId>,
    /// Where the node that dials is itself reached.
    pub address: Option<String>,
}

/// The answer to a [`Hello`]. An error gives the reason for refusing it.
pub(crate) type Welcome = Result<(), String>;
/// The refusal in a [`Welcome`] for a token that the keeper's configuration does not list.
pub(crate) const UNKNOWN_TOKEN: &str = "the token is not one of this cluster's, or has expired";

pub(crate) async fn write(
    stream: &mut Stream,
    ours: Versions,
    message: &impl Serialize,
) -> io::Result<()> {
    let (mut bytes, range) = (Vec::new(), [ours.newest, ours.oldest].map(|it| it.0.to_le_bytes()));
    frame::append(&(range, message), HELLO_BYTES, &mut bytes).map_err(io::Error::other)?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Also gives the link's version. The inner error says why the other end cannot be understood.
pub(crate) async fn read<T: DeserializeOwned>(
    stream: &mut Stream,
    ours: Versions,
) -> io::Result<Result<(Version, T), String>> {
    let length = stream.read_u32_le().await? as usize;
    if length > HELLO_BYTES {
        return Ok(Err(format!("a hello may have {HELLO_BYTES} bytes at most")));
    }
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    Ok(parse(&bytes, ours))
}

fn parse<T: DeserializeOwned>(bytes: &[u8], ours: Versions) -> Result<(Version, T), String> {
    let mut rest = bytes;
    let mut next = || {
        let version;
        (version, rest) = rest.split_first_chunk().ok_or("the hello is cut short")?;
        Ok::<_, String>(Version(u16::from_le_bytes(*version)))
    };
    let theirs = Versions { newest: next()?, oldest: next()? };
    let version = ours.common(theirs);
    let version =
        version.ok_or_else(|| format!("wire versions {theirs} and {ours} cannot talk"))?;
    Ok((version, postcard::from_bytes(rest).map_err(|error| error.to_string())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_gives_the_newest_common_version_or_names_both_ranges() {
        let ours = Versions { oldest: Version(4), newest: Version(5) };
        let refused = |theirs: &str| Err(format!("wire versions {theirs} and 4 to 5 cannot talk"));
        for (bytes, expected) in [
            (&[4, 0, 4, 0, 7][..], Ok((Version(4), 7))),
            (&[9, 0, 5, 0, 7, 1, 2, 3], Ok((Version(5), 7))),
            (&[9, 0, 6, 0, 7], refused("6 to 9")),
            (&[3, 0, 3, 0, 0], refused("3")),
            (&[4, 0, 4], Err("the hello is cut short".into())),
        ] {
            assert_eq!(parse::<u8>(bytes, ours), expected);
        }
    }
}
