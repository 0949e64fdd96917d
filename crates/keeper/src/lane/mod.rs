//! One thread's share of a keeper: some replicas, and the crews that their leaders use.

mod callers;
mod census;
mod clients;
mod context;
mod cuts;
mod fitness;
mod survey;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use callers::{Caller, Callers};
pub use context::{Asker, Context};
pub use survey::Survey;
use twinrun_proto::disk::{Damaged, Disk};
use twinrun_proto::divergence::Divergence;
use twinrun_proto::view::View;
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{Moment, NodeId, Now, ShardId};

use self::census::Balancing;
use self::cuts::Cuts;
use self::views::Views;
use crate::leader::Leader;
use crate::machine::Tables;
use crate::peer::{Peer, PeerMessage};
use crate::replica::Replica;
use crate::{Config, Input, Output};
use twinrun_scheduler::Ended;

/// A lane that wakes this much later than it meant to was paused.
const PAUSE: Duration = Duration::from_millis(20);

/// Call [`Lane::handle`] for every input at hand, then [`Lane::flush`], and send what it gives.
/// Call `flush` also when the disk has synced, and at [`Lane::next_wake`].
pub struct Lane {
    cx: Context,
    replicas: BTreeMap<ShardId, Replica>,
    views: Views,
    balancing: Balancing,
    cuts: Cuts,
    ended: Vec<Ended>,
    next_wake: Moment,
}

impl Lane {
    /// `view` is the newest that this keeper has saved, or else the founding one.
    pub fn new(config: Config, view: Arc<View>, disk: Box<dyn Disk>, now: Now) -> Self {
        let cx = Context::new(config, view, disk, now);
        let (replicas, views, balancing, cuts, ended) = Default::default();
        let mut lane = Self { cx, replicas, views, balancing, cuts, ended, next_wake: now.moment };
        lane.open_replicas();
        lane
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.set_time(now);
        match input {
            Input::Client(client, call) => self.handle_call(client, call),
            Input::ClientGone(client) => {
                self.cx.subscribers.remove(&client);
                self.cx.callers.forget(client);
            }
            Input::Keeper(from, PeerMessage(message)) => self.handle_peer(from, message),
            Input::Worker(worker, message) => self.handle_worker(worker, message),
            Input::LinkLost(node) | Input::Silent(node) => self.handle_link_lost(node, false),
            Input::Refused(node) => self.handle_link_lost(node, true),
            Input::Survey(Survey(gathering)) => self.survey(*gathering),
        }
    }

    pub fn flush(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.set_time(now);
        (self.cx.synced, self.cx.is_disk_full) = (self.cx.disk.synced(), self.cx.disk.is_full());

        let mut ended = std::mem::take(&mut self.ended);
        self.cx.scheduler.poll(now, &mut ended);
        for ended in ended.drain(..) {
            self.with_leader(ended.ticket().shard, |leader, cx, _| leader.handle_ended(cx, ended));
        }
        self.ended = ended;
        self.poll_census();
        for replica in self.replicas.values_mut() {
            replica.flush(&mut self.cx);
        }
        self.tell_of_new_leaders();
        self.poll_views();
        self.cuts.drop_abandoned(now.moment);

        let cx = &mut self.cx;
        cx.scheduler.flush(now, |worker, message| outputs.push(Output::Worker(worker, message)));
        outputs.append(&mut cx.outputs);
        let replicas = self.replicas.values().map(|replica| replica.next_wake(cx));
        self.next_wake = replicas.fold(
            cx.scheduler.next_wake().min(self.views.next_wake()).min(self.balancing.next_census),
            Moment::min,
        );
    }

    /// As of the last flush. In the past if there is more to do at once.
    pub fn next_wake(&self) -> Moment {
        self.next_wake
    }

    /// The shell saves this whenever its version changes.
    pub fn view(&self) -> &Arc<View> {
        &self.cx.view
    }

    /// The divergence reports, if they have changed since the last call. The shell saves them.
    pub fn changed_divergences(&mut self) -> Option<Vec<Arc<Divergence>>> {
        self.cx.scheduler.reports().take_if_changed()
    }

    pub fn restore_divergences(&mut self, saved: Vec<Divergence>) {
        self.cx.scheduler.reports().restore(saved);
    }

    /// Whether every replica here votes in a shard that serves, unless it is moving.
    pub fn is_ready(&self) -> bool {
        self.replicas
            .values()
            .all(|replica| replica.is_ready(self.cx.now.moment, self.cx.config.node))
    }

    /// Hands over every leadership, and takes no more while another replica can lead.
    pub fn drain(&mut self) {
        self.cx.fitness.is_draining = true;
    }

    pub fn is_drained(&self) -> bool {
        !self.replicas.values().any(Replica::is_leader)
    }

    fn set_time(&mut self, now: Now) {
        if now.moment - self.next_wake.max(self.cx.now.moment) > PAUSE {
            self.cx.resumed_at = now.moment;
        }
        self.cx.now = now;
    }

    /// Returns false if this lane does not lead the shard.
    fn with_leader(
        &mut self,
        shard: ShardId,
        call: impl FnOnce(&mut Leader, &mut Context, &mut Tables) -> Result<(), Damaged>,
    ) -> bool {
        self.replicas.get_mut(&shard).is_some_and(|replica| replica.lead(&mut self.cx, call))
    }

    /// Like `with_leader`, for news that only a leader has a use for.
    fn tell_leader(&mut self, shard: ShardId, tell: impl FnOnce(&mut Leader, &mut Context)) {
        self.with_leader(shard, |leader, cx, _| {
            tell(leader, cx);
            Ok(())
        });
    }

    fn handle_peer(&mut self, from: NodeId, message: Peer) {
        match message {
            Peer::Replica(shard, message) => match self.replicas.get_mut(&shard) {
                Some(replica) => replica.handle(&mut self.cx, from, message),
                None => self.cx.send(from, Peer::ViewVersion(self.cx.view.version)),
            },
            Peer::Stream { from: shard, to, message } => {
                self.ask_leader(Asker::Keeper(from, 0), to, |leader, cx, tables| {
                    leader.handle_stream(cx, tables, (shard, from), message)
                });
            }
            Peer::Leader(sealed) => {
                if let Some(leadership) = sealed.open() {
                    self.cx.note_denial(from, leadership);
                    self.cx.learn_leader(leadership);
                }
            }
            Peer::Change { number, change } => {
                self.change_view(Asker::Keeper(from, number), *change)
            }
            Peer::Changed { number } => self.views.note_changed(number),
            Peer::Cut(cut) => cut.open().into_iter().for_each(|cut| self.take_cut(cut)),
            Peer::Effects(shard, message) => {
                self.tell_leader(shard, |leader, cx| {
                    leader.handle_effect_message(cx, from, message)
                });
            }
            Peer::AvoidSender(sealed) => {
                if let Some((worker, pause)) = sealed.open() {
                    self.cx.scheduler.distrust_sender(self.cx.now, worker, pause);
                }
            }
            Peer::Census(census) => self.record_census(from, census),
            Peer::ViewVersion(version) => self.compare_views(from, version),
            Peer::View { view, seal } => _ = self.adopt_view(view, seal),
        }
    }

    fn handle_worker(&mut self, worker: NodeId, message: FromWorker) {
        if let FromWorker::ClaimReport(report) = &message {
            // A split may have moved the effect since it was claimed.
            let view = self.cx.view.clone();
            for shard in view.slots.family(report.key.shard).chain(view.split().map(|it| it.child))
            {
                self.with_leader(shard, |leader, cx, tables| {
                    leader.handle_claim_report(cx, tables, (worker, report.clone()))
                });
            }
        }
        self.cx.scheduler.handle(self.cx.now, worker, message);
    }

    fn handle_link_lost(&mut self, node: NodeId, refused: bool) {
        self.cx.scheduler.handle_link_lost(self.cx.now, node, refused);
        for replica in self.replicas.values_mut() {
            replica.handle_link_lost(self.cx.now.moment, node);
        }
    }

    fn tell_of_new_leaders(&mut self) {
        while let Some(changed) = self.cx.new_leaders.pop() {
            for shard in self.replicas.keys().copied().collect::<Vec<_>>() {
                self.tell_leader(shard, |leader, cx| leader.handle_new_leader(cx, changed));
            }
        }
    }
}
