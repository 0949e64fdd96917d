//! Keepers that start on copies of disks, and so wait for the production rule to admit them.
//!
//! A keeper that waits takes no link, so to the rest of the world its process is still down.

use std::time::Duration;

use twinrun_keeper::arrival::{Admission, Arrival, Home};
use twinrun_proto::NodeId;
use twinrun_proto::timeline::{Affiliation, Arriving};

use crate::hosts::Keeper;
use crate::world::{Event, Status};
use crate::{Cluster, Host, Image};

const ASK_EVERY: Duration = Duration::from_millis(100);

impl Image {
    /// The same files on another volume. A clone is the same volume at the time of cloning, or a copy
    /// that nothing tells from it.
    #[must_use]
    pub fn copied(&self) -> Self {
        let mut copy = self.clone();
        copy.volume += 1;
        copy
    }

    pub(crate) fn is_away(&self) -> bool {
        self.home.as_ref().is_some_and(|home| home.difference(&self.place()).is_some())
    }

    pub(crate) fn settle(&mut self) {
        self.home = Some(self.place());
    }

    fn place(&self) -> Home {
        Home { inode: Some(self.volume), ..Home::default() }
    }
}

impl Cluster {
    pub fn awaits_admission(&self, keeper: Host) -> bool {
        self.keepers[keeper.index()].arrival.is_some()
    }

    /// As `twinrun disk moved`.
    pub fn declare_moved(&mut self, host: Host) {
        if let Some(keeper) = self.keepers.get_mut(host.index())
            && keeper.arrival.take().is_some()
        {
            keeper.was_called_moved = true;
            self.start_process(host);
        }
    }

    /// The step that follows `twinrun disk moved`. It leaves alone the shards that have elected a leader.
    pub fn recover_moved_disks(&mut self) {
        self.run_for(Duration::from_secs(5));
        self.recover_all().expect("every keeper answers");
        self.run_until(Duration::from_secs(20), Self::has_formed);
        self.search_for_half_done_calls().expect("every shard serves");
    }

    /// Starts a copy as if nothing told it from its original, so that it keeps its disk's IDs.
    pub fn let_pass_for_original(&mut self, host: Host) {
        self.keepers.get(host.index()).inspect(|keeper| keeper.drive.lock().image.settle());
        self.declare_moved(host);
    }

    /// Returns whether the host is a keeper whose disk is away from home, and which therefore waits.
    pub(crate) fn holds_back(&mut self, host: Host) -> bool {
        let (node, machine) =
            (self.world.process(host).id, self.plan.machine_of_keeper(self.name(host)));
        let Some(keeper) = self.keepers.get_mut(host.index()) else { return false };
        let image = &mut keeper.drive.lock().image;
        let Some(view) = image.view.clone().filter(|_| image.is_away()) else {
            image.settle();
            return false;
        };
        if keeper.arrival.is_none() {
            keeper.arrival = Some(Arrival::new(node, machine, view, true));
            self.world.schedule(self.world.now + ASK_EVERY, Event::AskAround(host));
        }
        true
    }

    pub(crate) fn ask_around(&mut self, host: Host) {
        let keepers = self.keepers.iter().chain(&self.twin);
        let answers: Vec<_> = keepers.filter_map(|keeper| self.answer_of(keeper, host)).collect();
        let waiting = &mut self.keepers[host.index()].arrival;
        match waiting.as_mut().map(|arrival| arrival.judge(&answers)) {
            Some(Admission::Granted) => {
                *waiting = None;
                tracing::info!("a disk is admitted away from its home");
                self.start_process(host);
            }
            Some(_) => self.world.schedule(self.world.now + ASK_EVERY, Event::AskAround(host)),
            None => {}
        }
    }

    fn answer_of(&self, keeper: &Keeper, asker: Host) -> Option<(NodeId, Affiliation)> {
        let (process, blocked) = (self.world.process(keeper.host), &self.world.network.blocked);
        if blocked.contains(&(asker, keeper.host)) || blocked.contains(&(keeper.host, asker)) {
            return None;
        }
        let machine = self.plan.machine_of_keeper(&process.name);
        let answer = if keeper.arrival.is_some() {
            let history = keeper.drive.lock().image.view.as_ref()?.history;
            let (cluster, waits_for) = Default::default();
            Affiliation::Arriving(Arriving {
                history,
                cluster,
                machine,
                is_away: true,
                waits_for,
                copy_since: None,
            })
        } else {
            let lanes = keeper.lanes().filter(|_| process.status == Status::Running);
            let view = lanes.max_by_key(|lane| lane.view_rank())?.view().clone();
            let is_on_probation = keeper.drive.lock().image.is_away();
            Affiliation::Member { view, is_serving: keeper.is_ready(), is_on_probation, machine }
        };
        Some((process.id, answer))
    }
}
