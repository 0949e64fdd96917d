//! Stored data that a build is given to read before it may run.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entity, Name};

/// One stored value, and the entity whose handler would read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredValue {
    pub entity: Entity,
    /// The schema of that entity's state, or 0 if the value's shard has none.
    pub entity_schema: u32,
    pub stored_as: StoredAs,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoredAs {
    State {
        schema: u32,
    },
    /// The JSON that waits for a handler: the input of a send, a timer or a bounce, or an effect.
    Input {
        handler: Name,
    },
    Request {
        service: Name,
    },
    Answer {
        service: Name,
    },
}
