use std::io;
use std::sync::Arc;

use twinrun_proto::codec::Malformed;

/// Why a link has ended.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the link was closed")]
    Closed,
    #[error("the other end's token or certificate is no longer accepted")]
    Distrusted,
    #[error("the other end stalled while memory was short")]
    Evicted,
    #[error("a message of {0} bytes is too large for this link")]
    TooLarge(usize),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("{0}")]
    Io(Arc<io::Error>),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        // A process that exits does not say goodbye in TLS.
        let ended = error.kind() == io::ErrorKind::UnexpectedEof;
        if ended { Self::Closed } else { Self::Io(Arc::new(error)) }
    }
}
