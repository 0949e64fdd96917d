//! Talks to the mock banks, of which a cluster may use several.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use twinrun_mocks::bank::{Behaviour, Delay, Entry, LogPage, Stats};

use crate::web::{Request, Web};

const ANSWER_TIME: Duration = Duration::from_secs(30);

pub struct Banks {
    /// What an `https` bank is checked against.
    ca_pem: String,
    /// Each bank's URL, and how long its log was before the run.
    pub logs: Vec<(String, usize)>,
}

impl Banks {
    pub(crate) fn new(ca_pem: &str, logs: Vec<(String, usize)>) -> Self {
        Self { ca_pem: ca_pem.into(), logs }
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

    async fn ask<T: DeserializeOwned>(
        &self,
        method: &'static str,
        url: &str,
        path: &str,
        body: &[u8],
    ) -> anyhow::Result<T> {
        let uri = format!("{}{path}", url.trim_end_matches('/'));
        let asking = async {
            let web = Web::new(url, &self.ca_pem)?;
            let request = Request { method, path: &[path], idempotency_key: None, body };
            let response = tokio::time::timeout(ANSWER_TIME, web.send(&request)).await??;
            ensure!(response.status == 200, "it answered {}", response.status);
            Ok(serde_json::from_slice(response.body())?)
        };
        asking.await.with_context(|| format!("the audit needs a `twinrun mocks` bank at {uri}"))
    }
}
