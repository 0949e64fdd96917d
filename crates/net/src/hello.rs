//! The first frame each way on a link. Both start with the wire version, which never moves.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinrun_proto::HistoryId;
use twinrun_proto::codec::{self, WIRE_VERSION};

use crate::connection::Stream;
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
    Standing,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub purpose: Purpose,
    pub token: Option<Token>,
    /// The caller's. Only a [`Purpose::Standing`] link needs none.
    pub history: Option<HistoryId>,
    /// Where the node that dials is itself reached.
    pub address: Option<String>,
}

/// The answer to a [`Hello`]. An error gives the reason for refusing it.
pub(crate) type Welcome = Result<(), String>;

pub(crate) async fn write(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    frame::append(&(WIRE_VERSION.to_le_bytes(), message), HELLO_BYTES, &mut bytes)
        .map_err(io::Error::other)?;
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// The inner error says why the other end cannot be understood.
pub(crate) async fn read<T: DeserializeOwned>(
    stream: &mut Stream,
) -> io::Result<Result<T, String>> {
    let length = stream.read_u32_le().await? as usize;
    if length > HELLO_BYTES {
        return Ok(Err(format!("a hello may have {HELLO_BYTES} bytes at most")));
    }
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    Ok(match bytes.split_first_chunk().map(|(it, rest)| (u16::from_le_bytes(*it), rest)) {
        Some((WIRE_VERSION, rest)) => codec::decode(rest).map_err(|error| error.to_string()),
        Some((other, _)) => Err(format!("wire versions {other} and {WIRE_VERSION} cannot talk")),
        None => Err("the hello is empty".into()),
    })
}
