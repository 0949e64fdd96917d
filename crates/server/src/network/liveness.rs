//! Notices a keeper that has gone silent without closing its link, as in a pause or a power cut.
//!
//! Keepalives are sent and awaited by the links' own tasks, and the listener reads for lanes that do not.
//! So a lane that is merely busy does not make its keeper look dead.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use twinrun_net::Sender;

use super::KeeperMessage;

const KEEPALIVE_EVERY: Duration = Duration::from_millis(20);
/// Silence is counted in this keeper's own beats, so that its own pause is not blamed on the peer.
const SILENT_AFTER_BEATS: u32 = 4;

/// Whether anything has arrived on a link since the last beat.
#[derive(Default)]
pub(super) struct Hearing(AtomicBool);

impl Hearing {
    pub fn note(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Calls `on_silence` once for each silence, and never returns.
pub(super) async fn watch(link: &Sender<KeeperMessage>, hearing: &Hearing, on_silence: impl Fn()) {
    let mut missed = 0_u32;
    loop {
        link.send(&KeeperMessage::Keepalive);
        tokio::time::sleep(KEEPALIVE_EVERY).await;
        missed =
            if hearing.0.swap(false, Ordering::Relaxed) { 0 } else { missed.saturating_add(1) };
        if missed == SILENT_AFTER_BEATS {
            on_silence();
        }
    }
}
