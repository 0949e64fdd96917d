//! Lets the workers that restart with one build share one check of it against stored data.
//!
//! The check reads every entity, so hundreds at once would swamp the keepers. The workers meet at a
//! keeper, which has the first one check and gives its verdict to all that have come meanwhile. No
//! verdict is kept, so a shared one is as fresh as a worker's own.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, oneshot};
use tokio::time::{sleep, timeout};
use twinrun_proto::BuildId;

use crate::{Connection, Message, Receiver, Sender};

const KEEPALIVE_EVERY: Duration = Duration::from_secs(1);
/// After this, the other end counts as paused or cut off, and another takes its place.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Passed,
    /// What the build cannot use.
    Refused(String),
    /// Why the check did not get through the data.
    Incomplete(String),
}

#[derive(Serialize, Deserialize)]
enum Note {
    /// From a worker, as its first.
    Ask(BuildId),
    /// From the keeper, to the worker that is to check.
    YourTurn,
    Verdict(Verdict),
    Keepalive,
}

impl Message for Note {}

/// A worker's end. It runs `check` only if the keeper chooses it, and gives `None` if the keeper is
/// lost or turns it away before that.
pub async fn ask(
    keeper: Connection,
    build: BuildId,
    check: impl Future<Output = Verdict>,
) -> Option<Verdict> {
    let (sender, mut receiver) = keeper.split();
    sender.send(&Note::Ask(build));
    let exchange = async {
        match hear(&mut receiver).await? {
            Note::Verdict(verdict) => Some(verdict),
            Note::YourTurn => {
                let verdict = check.await;
                sender.send(&Note::Verdict(verdict.clone()));
                // A refused worker exits, so it first waits until the keeper has the verdict.
                hear(&mut receiver).await;
                Some(verdict)
            }
            Note::Ask(_) | Note::Keepalive => None,
        }
    };
    tokio::select! {
        verdict = exchange => verdict,
        () = keep_alive(&sender) => None,
    }
}

/// A keeper's end: the checks that are under way.
#[derive(Clone, Default)]
pub struct Checks(Arc<Mutex<BTreeMap<BuildId, Weak<OnceCell<Verdict>>>>>);

impl Checks {
    pub async fn serve(self, worker: Connection) {
        let (sender, mut receiver) = worker.split();
        let Some(Note::Ask(build)) = hear(&mut receiver).await else { return };
        let (shared, (tell, told)) = (self.join(build), oneshot::channel());
        // The cell runs one of these at a time, and the next if that one is dropped.
        let verdict = shared.get_or_try_init(|| async {
            sender.send(&Note::YourTurn);
            told.await.inspect(|_| {
                tracing::info!(%build, workers = self.workers_of(build), "shared a build's check");
            })
        });
        let worker_is_lost = async {
            if let Some(Note::Verdict(verdict)) = hear(&mut receiver).await {
                _ = tell.send(verdict);
                hear(&mut receiver).await;
            }
        };
        tokio::select! {
            Ok(verdict) = verdict => {
                sender.send(&Note::Verdict(verdict.clone()));
            }
            () = worker_is_lost => {}
            () = keep_alive(&sender) => {}
        }
    }

    /// How many wait for a verdict on this build, with the one that checks.
    pub fn workers_of(&self, build: BuildId) -> usize {
        self.0.lock().get(&build).map_or(0, Weak::strong_count)
    }

    fn join(&self, build: BuildId) -> Arc<OnceCell<Verdict>> {
        let mut open = self.0.lock();
        open.retain(|_, shared| shared.upgrade().is_some_and(|it| !it.initialized()));
        let shared = open.get(&build).and_then(Weak::upgrade).unwrap_or_default();
        open.insert(build, Arc::downgrade(&shared));
        shared
    }
}

async fn keep_alive(sender: &Sender<Note>) {
    loop {
        sleep(KEEPALIVE_EVERY).await;
        sender.send(&Note::Keepalive);
    }
}

/// The next note that is no keepalive, unless the other end is lost.
async fn hear(receiver: &mut Receiver<Note>) -> Option<Note> {
    loop {
        match timeout(LONGEST_SILENCE, receiver.recv()).await.ok()?.ok()? {
            Note::Keepalive => {}
            note => return Some(note),
        }
    }
}
