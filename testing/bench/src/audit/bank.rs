//! Talks to the mock banks, of which a cluster may use several.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use twinrun_mocks::bank::{Behaviour, Delay, Entry, LogPage, Stats};

use crate::web::{Request, Web};

const ANSWER_TIME: Duration = Duration::from_secs(30);

pub struct Banks {
    /// What an `https` bank is checked against.
    ca_pem: String,
    /// Each bank's URL, and how long its log was before the run.
    pub logs: Vec<(String, usize)>,
    /// By URL. Their connections stay open, as a bank that holds many payouts may accept no more.
    webs: Mutex<HashMap<String, Arc<Web>>>,
}

impl Banks {
    pub(crate) fn new(ca_pem: &str, logs: Vec<(String, usize)>) -> Self {
        Self { ca_pem: ca_pem.into(), logs, webs: Mutex::default() }
    }

    /// What the banks have logged so far belongs to earlier runs.
    pub(crate) async fn from_now(ca_pem: &str, urls: &[String]) -> anyhow::Result<Self> {
        let mut banks = Self::new(ca_pem, Vec::new());
        for url in urls {
            let Stats { received, .. } = banks.ask("GET", url, "/stats", &[]).await?;
            banks.logs.push((url.clone(), received));
        }
        Ok(banks)
    }

    pub async fn entries(&self) -> anyhow::Result<Vec<Entry>> {
        let mut all = Vec::new();
        for (url, mut from) in self.logs.iter().map(|(url, from)| (url, *from)) {
            loop {
                let path = format!("/log?from={from}");
                let LogPage { entries, next } = self.ask("GET", url, &path, &[]).await?;
                if entries.is_empty() {
                    break;
                }
                all.extend(entries);
                from = next;
            }
        }
        Ok(all)
    }

    pub async fn set_delay(&self, delay: Duration) -> anyhow::Result<()> {
        let body = serde_json::to_vec(&Delay { ms: delay.as_millis() as u64 })?;
        for (url, _) in &self.logs {
            self.ask::<Stats>("PUT", url, "/delay", &body).await?;
        }
        Ok(())
    }

    pub async fn set_behaviour(&self, behaviour: Behaviour) -> anyhow::Result<()> {
        let body = serde_json::to_vec(&behaviour)?;
        for (url, _) in &self.logs {
            self.ask::<Behaviour>("PUT", url, "/behaviour", &body).await?;
        }
        Ok(())
    }

    /// How many payouts the banks are holding, and have yet to decide.
    pub async fn stalled(&self) -> anyhow::Result<usize> {
        self.sum(|stats| stats.stalled).await
    }

    /// The most payouts that were waiting for an answer at once, since the delay was set.
    pub async fn peak_in_flight(&self) -> anyhow::Result<usize> {
        self.sum(|stats| stats.peak_in_flight).await
    }

    async fn sum(&self, figure: fn(Stats) -> usize) -> anyhow::Result<usize> {
        let mut sum = 0;
        for (url, _) in &self.logs {
            sum += figure(self.ask("GET", url, "/stats", &[]).await?);
        }
        Ok(sum)
    }

    fn web(&self, url: &str) -> anyhow::Result<Arc<Web>> {
        let mut webs = self.webs.lock();
        if !webs.contains_key(url) {
            webs.insert(url.into(), Web::new(url, &self.ca_pem)?.into());
        }
        Ok(webs[url].clone())
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        method: &'static str,
        url: &str,
        path: &str,
        body: &[u8],
    ) -> anyhow::Result<T> {
        let uri = format!("{}{path}", url.trim_end_matches('/'));
        let asking = async {
            let web = self.web(url)?;
            let request = Request { method, path: &[path], idempotency_key: None, body };
            let response = tokio::time::timeout(ANSWER_TIME, web.send(&request)).await??;
            ensure!(response.status == 200, "it answered {}", response.status);
            Ok(serde_json::from_slice(response.body())?)
        };
        asking.await.with_context(|| format!("the audit needs a `twinrun mocks` bank at {uri}"))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::copy_bidirectional;
    use tokio::net::{TcpListener, TcpStream};
    use twinrun_mocks::bank;

    use super::*;

    #[tokio::test]
    async fn a_bank_that_accepts_no_more_connections_still_takes_orders() {
        let bank = bank::start(([127, 0, 0, 1], 0).into(), bank::DELAY).unwrap();
        let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, address) = (format!("http://{}", door.local_addr().unwrap()), bank.address());
        tokio::spawn(async move {
            let (mut only, _) = door.accept().await?;
            drop(door);
            copy_bidirectional(&mut only, &mut TcpStream::connect(address).await?).await
        });
        let banks = Banks::from_now("", &[url]).await.unwrap();
        banks.set_delay(Duration::from_secs(10)).await.unwrap();
        banks.set_delay(bank::DELAY).await.unwrap();
    }
}
