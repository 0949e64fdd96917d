//! How an entry of the log reaches the state machine.

use twinrun_proto::disk::{Damaged, LogEntry, LogId};
use twinrun_replication::entry;
use twinrun_shard::entry::Entry;
use twinrun_shard::{Applied, ShardState};

pub fn parse(logged: &LogEntry) -> Result<entry::Parts<'_>, Damaged> {
    entry::parse(logged).ok_or_else(|| Damaged(format!("log entry {} is malformed", logged.index)))
}

/// Gives the state machine the agreement in an entry's header, and then its payload.
pub fn apply<'a>(
    state: &'a mut ShardState,
    id: LogId,
    parts: entry::Parts,
    is_leader: bool,
) -> Result<&'a Applied, Damaged> {
    let entry::Parts { header, mut payload, seal } = parts;
    let mut blank = Vec::new();
    if let Some(header) = header {
        header.agreement.map(|agreement| state.agree(agreement)).transpose()?;
        // To the state machine, an empty payload would be an entry of the first release.
        if payload.is_empty() {
            Entry::default().encode_into(&mut blank);
            payload = &blank;
        }
    }
    state.apply((id, seal), payload, is_leader)
}
