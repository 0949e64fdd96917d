//! Limits how many chunks of rows are on their way at once, to what the command's link can carry.
//!
//! The client repeats a question after half a second of silence, and each repeat brings the chunk
//! again. So chunks that wait for each other on a slow link would multiply until none came in time.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// An answer that takes this much longer than the quickest has waited behind others.
const QUEUEING: Duration = Duration::from_millis(150);
/// A smaller answer says nothing of how much the link can carry.
const TELLING_BYTES: usize = 32 << 10;
/// Unused places would all be taken at once if the rate or the keepers let up.
const MOST_PLACES: usize = 64;

pub struct Window {
    places: Semaphore,
    state: Mutex<State>,
}

struct State {
    size: usize,
    quickest: Duration,
}

/// The right to ask for one chunk.
pub struct ChunkPermit<'a> {
    window: &'a Window,
    permit: SemaphorePermit<'a>,
    since: Instant,
    /// The window's size then.
    size: usize,
}

impl Default for Window {
    fn default() -> Self {
        let state = Mutex::new(State { size: 1, quickest: Duration::MAX });
        Self { places: Semaphore::new(1), state }
    }
}

impl Window {
    pub async fn enter(&self) -> ChunkPermit<'_> {
        let permit = self.places.acquire().await.expect("it is never closed");
        let size = self.state.lock().expect("nothing panics under this lock").size;
        ChunkPermit { window: self, permit, since: Instant::now(), size }
    }
}

impl ChunkPermit<'_> {
    /// The answer has come, with so many bytes.
    pub fn leave(self, bytes: usize) {
        let Self { window, permit, since, size } = self;
        let mut state = window.state.lock().expect("nothing panics under this lock");
        let took = since.elapsed();
        state.quickest = state.quickest.min(took);
        let is_full = window.places.available_permits() == 0;
        // The window can double before a wait shows, so it stops growing at half of that.
        let is_prompt = took < state.quickest + QUEUEING / 2;
        if took > state.quickest + QUEUEING {
            // All the chunks that queued together halve it once.
            if state.size > size.div_ceil(2) {
                state.size -= 1;
                permit.forget();
            }
        } else if is_prompt && bytes >= TELLING_BYTES && is_full && state.size < MOST_PLACES {
            state.size += 1;
            window.places.add_permits(1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_chunk_waits_long_enough_to_be_repeated_and_a_distant_link_is_still_filled() {
    const CHUNK_BYTES: usize = 128 << 10;
    const SHARDS: u32 = 200;
    const CHUNKS: u32 = 10;

    for (megabits, round_trip_ms) in [(10, 1), (100, 1), (100, 100), (1000, 20)] {
        let transfer = Duration::from_micros(CHUNK_BYTES as u64 * 8 / megabits);
        let (window, began) = (Window::default(), Instant::now());
        let link_free_at = std::cell::Cell::new(began);
        let copy_shard = async |_| {
            for _ in 0..CHUNKS {
                let (place, asked) = (window.enter().await, Instant::now());
                link_free_at.set(link_free_at.get().max(asked) + transfer);
                tokio::time::sleep_until(link_free_at.get() + Duration::from_millis(round_trip_ms))
                    .await;
                assert!(asked.elapsed() < Duration::from_millis(500), "{megabits} Mbit/s");
                place.leave(CHUNK_BYTES);
            }
        };
        futures_util::future::join_all((0..SHARDS).map(copy_shard)).await;
        assert!(began.elapsed() < transfer * SHARDS * CHUNKS * 5 / 4, "{megabits} Mbit/s");
    }
}
