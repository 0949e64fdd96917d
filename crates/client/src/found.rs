//! Founds a cluster.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use twinrun_net::{Dialer, Retries};
use twinrun_proto::TimelineId;
use twinrun_proto::timeline::{ArchiveChoice, NotFounded, StandingAsk};

use crate::survey::{self, Survey, Witness};
use crate::{Access, ConnectError};

#[derive(Debug, thiserror::Error)]
pub enum FoundError {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error(transparent)]
    NotFounded(#[from] NotFounded),
}

impl Access {
    /// Founds the cluster, which needs an admin token. For as long as `patience` lasts, it waits
    /// for founders that are still starting, and afterwards for a keeper to serve. It is refused
    /// unless a keeper has an archive.
    pub async fn found(&self, patience: Duration) -> Result<TimelineId, FoundError> {
        self.found_with(ArchiveChoice::Required, patience).await
    }

    /// As [`Access::found`], for a cluster whose history may stay on its keepers' disks.
    pub async fn found_without_archive(
        &self,
        patience: Duration,
    ) -> Result<TimelineId, FoundError> {
        self.found_with(ArchiveChoice::Waived, patience).await
    }

    async fn found_with(
        &self,
        archive: ArchiveChoice,
        patience: Duration,
    ) -> Result<TimelineId, FoundError> {
        let (dialer, began) = (self.dialer()?, Instant::now());
        let mut retries = Retries::default();
        let history = loop {
            match self.try_to_found(&dialer, archive).await {
                Err(
                    FoundError::Connect(ConnectError::Unreachable(_))
                    | FoundError::NotFounded(NotFounded::Unreachable(_)),
                ) if began.elapsed() < patience => retries.wait().await,
                ended => break ended?,
            }
        };
        let serves = |survey: &Survey| survey.witnesses.iter().any(Witness::is_serving);
        let serving = async {
            while !serves(&Survey::take(&dialer, &self.seeds, Duration::ZERO, serves).await) {
                retries.wait().await;
            }
        };
        let _ = timeout(patience.saturating_sub(began.elapsed()), serving).await;
        Ok(history)
    }

    async fn try_to_found(
        &self,
        dialer: &Dialer,
        archive: ArchiveChoice,
    ) -> Result<TimelineId, FoundError> {
        // The operator may know of keepers that the founders' configuration does not name.
        let survey = Survey::take(dialer, &self.seeds, Duration::ZERO, |_| false).await;
        for Witness { address, standing, .. } in &survey.witnesses {
            if let Some(history) = standing.history() {
                let keeper = format!("the keeper at {address}");
                return Err(NotFounded::Already { keeper, history }.into());
            }
        }
        let address = &survey.witnesses.first().ok_or_else(|| survey.complaint(None))?.address;
        let answer = survey::order(dialer, address, StandingAsk::Found(archive)).await;
        let standing =
            answer.map_err(|why| ConnectError::after(&[(address.clone(), why)], vec![]))?;
        let damaged = || ConnectError::Unreachable(format!("{address}: its answer was damaged"));
        Ok(standing?.history().ok_or_else(damaged)?)
    }
}
