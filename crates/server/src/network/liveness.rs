//! Notices a keeper that has gone silent without closing its link, as in a pause or a power cut.
//!
//! Keepalives are sent and awaited by the links' own tasks, and the listener reads for lanes that do not.
//! So a lane that is merely busy does not make its keeper look dead.
//!
//! Only replicas act on a silence, so a keeper watches only those with which it shares a shard. The two
//! may have different views, so one that is watched answers even if it does not watch in return.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::Notify;

use super::KeeperMessage;

const KEEPALIVE_EVERY: Duration = Duration::from_millis(20);
/// Silence is counted in this keeper's own beats, so that its own pause is not blamed on the peer.
const SILENT_AFTER_BEATS: u32 = 4;

/// What has arrived on a link.
#[derive(Default)]
pub(super) struct Hearing {
    /// Since the last beat.
    has_heard: AtomicBool,
    keepalive: Notify,
}

impl Hearing {
    pub fn note(&self) {
        self.has_heard.store(true, Ordering::Relaxed);
    }

    pub fn note_keepalive(&self) {
        self.keepalive.notify_one();
    }

    /// Calls `on_silence` once for each silence, and never returns.
    pub async fn watch(&self, send: impl Fn(KeeperMessage), on_silence: impl Fn()) {
        let mut missed = 0_u32;
        loop {
            send(KeeperMessage::Keepalive);
            tokio::time::sleep(KEEPALIVE_EVERY).await;
            let has_heard = self.has_heard.swap(false, Ordering::Relaxed);
            missed = if has_heard { 0 } else { missed.saturating_add(1) };
            if missed == SILENT_AFTER_BEATS {
                on_silence();
            }
        }
    }

    /// For a peer that this keeper does not watch. It never returns.
    pub async fn answer(&self, send: impl Fn(KeeperMessage)) {
        loop {
            self.keepalive.notified().await;
            send(KeeperMessage::Alive);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const BEATS: u32 = 3 * SILENT_AFTER_BEATS;

    /// How many silences a keeper finds in a peer that does not watch it, and that hears so many keepalives.
    async fn silences(heard: u32) -> u32 {
        let (own, peers) = (Hearing::default(), Hearing::default());
        let (sent, silences, done) = (Cell::new(0), Cell::new(0), Notify::new());
        let send = |_| match sent.replace(sent.get() + 1) {
            BEATS => done.notify_one(),
            nth if nth < heard => peers.note_keepalive(),
            _ => {}
        };
        tokio::select! {
            () = own.watch(send, || silences.set(silences.get() + 1)) => {}
            () = peers.answer(|_| own.note()) => {}
            () = done.notified() => {}
        }
        silences.get()
    }

    #[tokio::test]
    async fn a_peer_whose_view_has_no_shared_shard_is_silent_only_once_it_stops_answering() {
        assert_eq!(silences(BEATS).await, 0);
        assert_eq!(silences(2).await, 1);
    }
}
