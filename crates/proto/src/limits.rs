//! Every limit that a user can meet. Each is enforced where its input first arrives.

use std::time::Duration;

/// An entity type, or the name of a handler, service or node.
pub const IDENTIFIER_BYTES: usize = 64;
/// An entity's key, or an idempotency key.
pub const KEY_BYTES: usize = 256;
/// A request's body, a handler's result, a send's input, or a request to or answer from a service.
pub const BODY_BYTES: usize = 256 << 10;
/// A `traceparent` has 55 bytes, and later versions of it may have more.
pub const TRACE_BYTES: usize = 256;
/// An entity's encoded state.
pub const STATE_BYTES: usize = 1 << 20;
/// The encoded state of an entity of a shared type.
pub const SHARED_STATE_BYTES: usize = 64 << 10;
/// The names and states of all entities of shared types, together. Every shard and worker holds them.
pub const SHARED_BYTES: usize = 8 << 20;
/// What each of those entities counts besides its name and its state.
pub const SHARED_OVERHEAD_BYTES: usize = 64;
/// The indexes of one entity type.
pub const INDEXES: usize = 8;
/// The fields of one index.
pub const INDEX_FIELDS: usize = 8;
/// The values of one entry of an index, together. Each takes up to 4 bytes more than its JSON.
pub const INDEX_ENTRY_BYTES: usize = 512;
/// One entity's entries, in all its indexes together.
pub const INDEX_ENTRIES: usize = 64;
/// The entries in one page of a lookup.
pub const LOOKUP_ENTRIES: u32 = 1000;
/// How deep arrays and objects may nest in any JSON value.
pub const NESTING: usize = 64;
/// A decline's reason, a failure's message or an operator's note. Longer messages are cut.
pub const MESSAGE_BYTES: usize = 1024;
/// Runtime calls of any kind in one handler.
pub const CALLS: u32 = 10_000;
/// Sends and effects, together, in one handler.
pub const SENDS: usize = 1000;
/// Atomic calls in one invocation, those of its callees included.
pub const PARTS: u32 = 64;
/// How many atomic calls may be nested.
pub const CALL_DEPTH: usize = 8;
/// The states of the other entities in one atomic call or one read of several, together.
pub const BORROWED_BYTES: usize = 2 << 20;
/// Entities in one read of several.
pub const READ_ENTITIES: usize = 1000;
/// What such a read costs besides its names, counted in names.
pub const READ_OVERHEAD: usize = 4;
/// The events that one handler emits, together.
pub const EVENT_BYTES: usize = 256 << 10;
/// The answers that one handler receives from outside, together.
pub const TAPE_BYTES: usize = 1 << 20;
/// Everything that one handler writes: state, result, events, sends and effects.
pub const OUTCOME_BYTES: usize = 3 << 20;
/// How long one attempt may take, waits for outside services included.
pub const ATTEMPT_TIME: Duration = Duration::from_secs(60);
/// All the steps of a dispatch share its clock reading. So once a worker has had the dispatch for
/// this long, it starts no step that was waiting for another.
pub const STAMP_LIFE: Duration = Duration::from_secs(2);
/// How long after its inline effect a handler may keep asking to be tried again.
pub const RESUME_TIME: Duration = Duration::from_secs(300);
/// How long a handler may compute without awaiting anything.
pub const BUSY_TIME: Duration = Duration::from_secs(5);
/// How many times a diverged invocation is retried before it is rejected.
pub const RETRIES: usize = 3;
/// How far a recorded clock reading may be from the clock of a machine that checks it.
pub const CLOCK_SKEW: Duration = Duration::from_secs(5);
/// A lost commit follows all that the log has proven, but may be dated before them. Two clocks can each
/// be off by the tolerated skew, and a commit's date may be as far from the clocks that check it.
pub const MISDATED_BY: Duration = CLOCK_SKEW.saturating_mul(3);
/// How far a new key's date may be ahead of the cluster's time. A restored cluster must refuse every
/// date that the old one could have taken, so this is short.
pub const KEY_LEAD: Duration = CLOCK_SKEW;
/// Senders stop adding to a batch of any kind once it is this large.
pub const BATCH_BYTES: usize = 1 << 20;
/// One message on a link.
pub const FRAME_BYTES: usize = 16 << 20;

const _: () = assert!(STATE_BYTES + BODY_BYTES < OUTCOME_BYTES, "the largest state must commit");
const _: () = assert!(
    2 * (BATCH_BYTES + OUTCOME_BYTES + TAPE_BYTES + BORROWED_BYTES) < FRAME_BYTES,
    "a full batch, plus the item that filled it, must fit in a frame"
);
