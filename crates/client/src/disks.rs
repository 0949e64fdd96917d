//! Gives the operator's word to keepers that wait because their disks may be copies.

use std::time::Duration;

use futures_util::future::join_all;
use twinrun_net::Dialer;
use twinrun_proto::timeline::{Affiliation, NotFounded, StandingAsk};
use twinrun_proto::{Name, NodeId, Timestamp};

use crate::survey::{self, Survey, Witness};
use crate::{Access, ConnectError, FoundError};

impl Access {
    /// Tells these keepers that the disks which theirs were copied from will never run again. Each
    /// must be a seed. It needs an admin token, and does nothing to a keeper that has started.
    pub async fn declare_moved(
        &self,
        keepers: &[String],
        patience: Duration,
    ) -> Result<(), FoundError> {
        let dialer = self.dialer()?;
        let has_all = |it: &Survey| keepers.iter().all(|name| it.of(NodeId::of(name)).is_some());
        let survey = Survey::repeat_until(&dialer, &self.seeds, patience, has_all).await;
        if survey.witnesses.is_empty() {
            return Err(survey.complaint(None).into());
        }
        let find = |name: &String| {
            let why = format!("no seed answers as {name}: start it, and give it as a --seed");
            survey.of(NodeId::of(name)).ok_or(ConnectError::Unreachable(why))
        };
        let found = keepers.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        let told = found.into_iter().map(|it| declare(&dialer, it, StandingAsk::DiskMoved));
        join_all(told).await.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// Whether these keepers were opened by [`Self::declare_copied`]. One speaks for all, as keepers on
    /// copies have credentials that no other keeper accepts.
    pub async fn leads_to_copies(&self) -> Result<bool, FoundError> {
        let dialer = self.dialer()?;
        let (_, keeper) = Survey::find_view(&dialer, &self.seeds, Duration::ZERO).await?;
        let answer = declare(&dialer, &keeper, StandingAsk::TellIfCopy).await?;
        Ok(matches!(answer, Affiliation::Arriving(it) if it.copy_since.is_some()))
    }

    /// Tells the keeper at every seed that its disk is a copy, and waits until they can be backed
    /// up. Returns the name of the cluster that they were copied from, and when the first of them was
    /// opened, by its own clock. It needs an admin token.
    pub async fn declare_copied(
        &self,
        patience: Duration,
    ) -> Result<(Name, Timestamp), FoundError> {
        let dialer = self.dialer()?;
        let has_all = |it: &Survey| it.failures.is_empty() && !it.witnesses.is_empty();
        let survey = Survey::repeat_until(&dialer, &self.seeds, patience, has_all).await;
        if !has_all(&survey) {
            return Err(ConnectError::after(&survey.failures, Vec::new()).into());
        }
        let (mut cluster, mut opened) = (Name::default(), Vec::new());
        for keeper in &survey.witnesses {
            let answer = declare(&dialer, keeper, StandingAsk::DiskCopied).await?;
            if let Affiliation::Arriving(copy) = answer {
                cluster = copy.cluster;
                opened.extend(copy.copy_since);
            }
        }
        // A keeper that holds no shard never serves.
        let is_ready = |it: &Witness| {
            let is_idle = |view: &twinrun_proto::view::View| {
                view.placement.values().all(|placement| !placement.is_held_by(it.keeper))
            };
            it.is_serving() || it.view().is_some_and(|view| is_idle(view))
        };
        let are_ready = |it: &Survey| has_all(it) && it.witnesses.iter().all(is_ready);
        if !are_ready(&Survey::repeat_until(&dialer, &self.seeds, patience, are_ready).await) {
            let why = "the copies have no leaders yet: give every one as a --seed, and try again";
            return Err(ConnectError::Unreachable(why.into()).into());
        }
        Ok((cluster, opened.into_iter().min().unwrap_or_default()))
    }
}

async fn declare(
    dialer: &Dialer,
    Witness { address, .. }: &Witness,
    word: StandingAsk,
) -> Result<Affiliation, FoundError> {
    let answer = survey::order(dialer, address, word).await;
    match answer.map_err(|why| ConnectError::after(&[(address.clone(), why)], Vec::new()))? {
        Err(NotFounded::Refused(why)) => {
            Err(NotFounded::Refused(format!("the keeper at {address} refuses, as {why}")).into())
        }
        answer => Ok(answer?),
    }
}
