//! What every part of a lane may read, and only the lane changes.

use std::sync::Arc;

use twinrun_proto::proof::Statement;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Now, Seal, Sealed, Timestamp};

use crate::Config;
use crate::busy_share::BusyShare;
use crate::peer::Peer;
use crate::view_trust::{ViewSummary, ViewTrust};

pub struct Env {
    pub config: Config,
    pub view: Arc<View>,
    /// The seal that the directory's replicas gave the view. It is passed on, never made again.
    pub view_seal: Seal,
    pub view_trust: ViewTrust,
    /// The view that a restart would begin with.
    pub saved_view: Arc<View>,
    pub now: Now,
    /// When the lane last woke much later than it meant to. Nobody is blamed for silence before it.
    pub resumed_at: Moment,
    pub busy_share: BusyShare,
    /// The time that two workers' clocks bear out, if there is one.
    pub witnessed: Option<WitnessedTime>,
    /// The time that two keepers' clocks bear out. They are compared only while that one is lacking.
    pub keepers_time: Option<Timestamp>,
    /// The workers' clocks agree with each other and not with this keeper's.
    pub clock_is_wrong: bool,
    /// Too few workers answer this keeper for it to run a handler.
    pub reaches_no_crew: bool,
    /// The disk's state, read once a flush.
    pub synced: u64,
    pub is_disk_full: bool,
    /// A full disk still logs what adds no rows, such as reads, until this is false too.
    pub has_room_for_log: bool,
    pub memory: twinrun_proto::disk::Memory,
    /// Some replica of this lane has long been waiting for it.
    pub is_disk_stuck: bool,
}

impl Env {
    pub fn new(config: Config, view: Arc<View>, now: Now) -> Self {
        let (witnessed, clock_is_wrong, reaches_no_crew, synced, is_disk_full) = Default::default();
        Self {
            config,
            view_seal: view.seal(),
            view_trust: ViewTrust::Unproven,
            saved_view: view.clone(),
            view,
            now,
            resumed_at: now.moment,
            busy_share: BusyShare::default(),
            witnessed,
            keepers_time: None,
            clock_is_wrong,
            reaches_no_crew,
            synced,
            is_disk_full,
            has_room_for_log: true,
            memory: Default::default(),
            is_disk_stuck: false,
        }
    }

    pub fn view_summary(&self) -> Sealed<ViewSummary> {
        Sealed::new(self.summarise_view())
    }

    pub fn view_message(&self) -> Peer {
        let about = Sealed::new((self.summarise_view(), Vec::new()));
        Peer::View { view: self.view.clone(), about, past: None }
    }

    fn summarise_view(&self) -> ViewSummary {
        ViewSummary { version: self.view.version, seal: self.view_seal, trust: self.view_trust }
    }

    /// The time to log and to decide by. One machine's wrong clock must not reach an entity, whose
    /// time could then never be put back.
    pub fn wall(&self) -> Timestamp {
        self.agreed_time().unwrap_or(self.now.wall)
    }

    /// A time that two machines bear out. What is dated or erased by the time must wait for one.
    pub fn agreed_time(&self) -> Option<Timestamp> {
        self.witnessed.map(|time| time.at).or(self.keepers_time)
    }
}
