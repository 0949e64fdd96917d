//! Holds many requests for the same short time, with one timer.

use std::io;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

use crate::Alarm;

/// As every wait has the same length, the waiters fall due in the order in which they came.
pub struct DelayLine {
    length: Duration,
    waiters: mpsc::UnboundedSender<(Instant, oneshot::Sender<()>)>,
}

impl DelayLine {
    /// Its task runs on the current runtime.
    pub fn start(length: Duration) -> io::Result<Self> {
        let mut alarm = Alarm::new()?;
        let (waiters, mut queue) = mpsc::unbounded_channel::<(Instant, oneshot::Sender<()>)>();
        tokio::spawn(async move {
            while let Some((due, waiter)) = queue.recv().await {
                alarm.sleep_until(due).await;
                // A caller that hung up is owed nothing.
                let _ = waiter.send(());
            }
        });
        Ok(Self { length, waiters })
    }

    pub async fn pass(&self, arrived: Instant) {
        let (waiter, done) = oneshot::channel();
        if self.waiters.send((arrived + self.length, waiter)).is_ok() {
            let _ = done.await;
        }
    }
}
