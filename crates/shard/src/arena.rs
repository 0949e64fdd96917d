//! Memory for what an entry needs only while it is compressed or applied.

use std::cell::RefCell;

use bumpalo::Bump;

/// An arena that an unusually large entry has grown past this size is not kept.
const KEPT_BYTES: usize = 2 << 20;

/// All the shards of a thread share one arena, so that it is still in the processor's cache.
/// `work` must not call this again.
pub fn with_arena<R>(work: impl FnOnce(&Bump) -> R) -> R {
    thread_local!(static ARENA: RefCell<Bump> = RefCell::default());
    ARENA.with_borrow_mut(|arena| {
        let result = work(arena);
        if arena.allocated_bytes() > KEPT_BYTES {
            *arena = Bump::new()
        } else {
            arena.reset()
        }
        result
    })
}
