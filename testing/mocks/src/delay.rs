//! Holds many requests for the same short time, with one timer.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

/// While requests wait, their thread naps for at most this long, and then looks at its sockets.
///
/// So a caller's write has no thread to wake, and what came during a nap is answered in one burst,
/// which wakes the caller once. The price is that a request may be noticed this much late, and
/// answered this much late again.
const NAP: Duration = Duration::from_micros(200);

/// As every wait has the same length, the waiters fall due in the order in which they came.
pub struct DelayLine {
    length: Duration,
    waiters: mpsc::UnboundedSender<(Instant, oneshot::Sender<()>)>,
}

impl DelayLine {
    /// Its task runs on the current runtime, whose one thread it puts to sleep.
    pub fn start(length: Duration) -> Self {
        let (waiters, mut queue) = mpsc::unbounded_channel::<(Instant, oneshot::Sender<()>)>();
        tokio::spawn(async move {
            let mut looked = Instant::now();
            while let Some((due, waiter)) = queue.recv().await {
                while Instant::now() < due {
                    // Every task that is ready runs first.
                    tokio::task::yield_now().await;
                    std::thread::sleep((looked + NAP).saturating_duration_since(Instant::now()));
                    looked = Instant::now();
                }
                // A caller that hung up is owed nothing.
                let _ = waiter.send(());
            }
        });
        Self { length, waiters }
    }

    pub async fn pass(&self) {
        let (waiter, done) = oneshot::channel();
        if self.waiters.send((Instant::now() + self.length, waiter)).is_ok() {
            let _ = done.await;
        }
    }
}
