//! The keepers' real archivers, on a store in memory, and the check that no worker is handed a claim
//! before a cut has it.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use tracing::{debug, info};
use twinrun_archive::{Archiver, Location};
use twinrun_client::Question;
use twinrun_proto::admin::AdminAsk;
use twinrun_proto::archive::{ArchiveAsk, Archived};
use twinrun_proto::proof::Place;
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::Change;

use crate::world::Status;
use crate::{Cluster, Feature, Host};

pub(crate) const CLUSTER_NAME: &str = "simulated";
/// For a base and the cut that names it.
pub(crate) const TIME_TO_ARCHIVE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Archive {
    store: Arc<InMemory>,
    /// While this is set, every archiver hangs.
    is_down: bool,
    /// What the last archiver to add a cut has told the shards.
    pub announced: Archived,
    pub standby: Option<crate::standby::Site>,
}

impl Archive {
    pub fn location(&self) -> Location {
        Location::in_store(self.store.clone())
    }

    /// Another archive with the same objects.
    pub fn copied(&self) -> Self {
        Self { store: Arc::new(self.store.fork()), ..Self::default() }
    }
}

impl Cluster {
    pub(crate) fn start_archiver(&mut self, keeper: Host) {
        if !self.plan.has(Feature::Archive) {
            return;
        }
        let (location, id) = (self.outside.archive.location(), self.world.process(keeper).id);
        let archiver = Archiver::at(location, self.plan.cut_every, self.plan.base_every);
        self.start_program(Some(keeper), async move |client| {
            let why = archiver.add_cuts(CLUSTER_NAME.into(), id, client).await;
            info!(%why, "archive: a keeper exits");
        });
    }

    pub(crate) fn may_archive(&self, keeper: Host) -> bool {
        self.world.process(keeper).status == Status::Running && !self.outside.archive.is_down
    }

    /// Waits until a cut from after now can be restored, and says whether one can.
    pub(crate) fn await_archive(&mut self) -> bool {
        let now = Some(self.wall_clock(0));
        self.run_until(TIME_TO_ARCHIVE, |it| it.outside.archive.announced.restorable_to > now)
    }

    pub fn log_archive_policy(&mut self, is_on: bool) {
        self.order(Change::EditRetention(RetentionEdit {
            archive: Some(is_on),
            ..Default::default()
        }));
        self.run_until(Duration::from_secs(30), |it| it.is_confirmed("retention"));
        // An archiver turns it on again.
        self.forget_order("retention");
    }

    pub fn set_archive_down(&mut self, is_down: bool) {
        if std::mem::replace(&mut self.outside.archive.is_down, is_down) != is_down {
            info!(is_down, "fault: the archive is down");
        }
    }

    /// Is shown each question of a program.
    pub(crate) fn overhear(&mut self, question: &Question) {
        if let Question::Admin(_, ask) = question
            && let AdminAsk::Archive(_, ArchiveAsk::Stored(stored)) = **ask
            && std::mem::replace(&mut self.outside.archive.announced, stored).cut != stored.cut
        {
            debug!(?stored, "archive: a cut is stored");
        }
    }

    /// Reads the store, and does not go by what the leaders were told.
    pub(crate) fn check_handed_claims(&mut self) {
        let claims = std::mem::take(&mut self.world.network.handed_claims);
        if claims.is_empty() || !self.plan.has(Feature::Archive) {
            return;
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        let heads =
            twinrun_archive::last_heads(self.outside.archive.location(), self.founding.history);
        let heads = runtime.expect("it opens no file").block_on(heads).expect("the store is sound");
        for (key, Place { shard, index, .. }) in claims {
            if heads.get(usize::from(shard.0)).is_none_or(|head| head.index() < index) {
                self.record
                    .fail("Archive", format!("{key} was handed out before a cut had its claim"));
            }
        }
    }
}
