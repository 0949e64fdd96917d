//! The generator's threads. Each has a runtime and links of its own, so none wakes another.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use twinrun_client::{Client, Error, Patience};

use super::WAIT;
use crate::Site;
use crate::progress::showing;

/// Unmeasured requests in flight from each thread: enough to fill the keepers' batches.
const WINDOW: usize = 1024;
/// How long an unmeasured request is tried before the run is given up.
const INSISTENCE: Duration = Duration::from_secs(60);
/// A step that took longer leaves its last status on the screen.
const WORTH_A_LINE: Duration = Duration::from_secs(2);

pub struct Lane {
    pub runtime: Handle,
    pub client: Client,
    /// Dropping this ends the thread.
    _alive: oneshot::Sender<()>,
}

pub struct Lanes(pub Vec<Lane>);

impl Lanes {
    pub async fn start(site: &Site, threads: usize) -> anyhow::Result<Self> {
        let mut lanes = Vec::new();
        for number in 0..threads {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, access) = (runtime.handle().clone(), site.access().clone());
            let (_alive, dropped) = oneshot::channel();
            let thread = std::thread::Builder::new().name(format!("load-{number}"));
            thread.spawn(move || runtime.block_on(dropped))?;
            let client = handle.spawn(async move { Client::connect(&access).await }).await??;
            let client = client.with_patience(Patience::insisting(WAIT));
            lanes.push(Lane { runtime: handle, client, _alive });
        }
        Ok(Self(lanes))
    }

    /// Does `work` for each index below `count`, many at once, and gathers what it returns.
    pub async fn bulk<T, F>(
        &self,
        label: &str,
        count: usize,
        work: impl Fn(Client, usize) -> F + Send + Sync + 'static,
    ) -> anyhow::Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = anyhow::Result<Option<T>>> + Send,
    {
        let (work, next) = (Arc::new(work), Arc::new(AtomicUsize::new(0)));
        let mut tasks = JoinSet::new();
        for lane in self.0.iter().cycle().take(count.min(self.0.len() * WINDOW)) {
            let (work, next, client) = (work.clone(), next.clone(), lane.client.clone());
            let task = async move {
                let mut found = Vec::new();
                while let index = next.fetch_add(1, Relaxed)
                    && index < count
                {
                    found.extend(work(client.clone(), index).await?);
                }
                anyhow::Ok(found)
            };
            tasks.spawn_on(task, &lane.runtime);
        }
        let status = |elapsed: Duration| {
            let begun = next.load(Relaxed).min(count);
            format!("{label}: {begun} of {count}, {:.0}/s", begun as f64 / elapsed.as_secs_f64())
        };
        let gather = async {
            let mut found = Vec::new();
            while let Some(result) = tasks.join_next().await {
                found.extend(result??);
            }
            anyhow::Ok(found)
        };
        let started = Instant::now();
        let found = showing(status, gather).await.with_context(|| format!("{label} failed"))?;
        if started.elapsed() > WORTH_A_LINE {
            eprintln!("{}", status(started.elapsed()));
        }
        Ok(found)
    }
}

/// Repeats a call that is safe to repeat, while the cluster is busy or away.
pub async fn insist<T, F>(call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (started, mut pause_ms) = (Instant::now(), 4);
    loop {
        match call().await {
            Err(Error::Overloaded | Error::Unavailable(_)) if started.elapsed() < INSISTENCE => {
                tokio::time::sleep(Duration::from_millis(rand::random_range(1..pause_ms))).await;
                pause_ms = (pause_ms * 2).min(500);
            }
            result => return result,
        }
    }
}
