//! Strikes a cluster at random, in the middle of its work.
//!
//! Crashes, pauses and network trouble may hit any number of nodes at once. Wrong bytes, wrong
//! clocks and lost disks hit one machine at a time, as the promises assume. The exception is
//! [`Trouble::Epidemic`], in which every worker is wrong, each in its own way.

mod corruption;
mod machines;
mod operations;

use std::time::Duration;

use rand::Rng;
use twinrun_proto::Moment;
use twinrun_proto::fault::{Fault, FaultKind};

use self::corruption::WORKER_CORRUPTIONS;
use crate::plan::pick;
use crate::{Cluster, Damage, Host, Image, Services, Trouble, Weather, marks};

const SECOND: Duration = Duration::from_secs(1);

type Undo = Box<dyn FnOnce(&mut Cluster)>;

struct Nemesis<'a> {
    cluster: &'a mut Cluster,
    undos: Vec<(Moment, Undo)>,
    /// The keeper whose data is, or last was, not to be trusted.
    suspect: Host,
    /// Its harm may lie unnoticed, so no other keeper can take its place until its machine is replaced.
    suspect_is_fixed: bool,
    /// From then on, an old build runs only by mistake and for a while.
    is_finishing_upgrade: bool,
    bad_worker: Host,
    bad_clock: Host,
    /// Each keeper's disk at some earlier time.
    backups: Vec<Image>,
}

pub(crate) fn torment(cluster: &mut Cluster) {
    cluster.fund();
    strike(cluster, cluster.plan.rounds);
}

/// Strikes so many times with the plan's troubles, and then ends them.
pub(crate) fn strike(cluster: &mut Cluster, rounds: usize) {
    let (keepers, workers, nodes) = (cluster.keepers(), cluster.workers(), cluster.nodes());
    let dice = &mut cluster.world.dice;
    let (suspect, bad_worker, bad_clock) =
        (pick(dice, &keepers), pick(dice, &workers), pick(dice, &nodes));
    let backups = keepers.iter().map(|keeper| cluster.image(*keeper)).collect();
    let undos = Vec::new();
    let mut nemesis = Nemesis {
        cluster,
        undos,
        suspect,
        suspect_is_fixed: false,
        is_finishing_upgrade: false,
        bad_worker,
        bad_clock,
        backups,
    };
    for _ in 0..rounds {
        nemesis.round();
    }
    nemesis.pass(Duration::from_millis(300));
    // A node that was told to drain must still be restarted.
    nemesis.end_troubles();
}

impl Nemesis<'_> {
    /// A trickle of calls, a burst, and a strike while the burst is under way.
    fn round(&mut self) {
        if self.suspect_is_fixed && self.cluster.world.happens(0.25) {
            self.replace_suspects_machine();
        }
        let (gap, burst) = (self.span(), self.pick(&[1, 4, 4, 20]));
        let in_flight = 6 * (self.cluster.plan.latency + self.cluster.plan.sync);
        self.cluster.load(3, Duration::ZERO, gap);
        self.cluster.load(burst, gap, gap + in_flight);
        let into_burst = in_flight.mul_f32(self.cluster.world.dice.random_range(0.0..2.0));
        self.pass(gap + into_burst);

        // Recoveries, elections and the like take a moment, which a random time would seldom hit.
        let (notable, lurk) = (marks::notable(), self.span() * self.pick(&[0, 2]));
        let is_stirring = self.pass_until(lurk, |_| marks::notable() > notable);
        let stirring = is_stirring.then_some(self.cluster.last_host);

        let keeper = self.pick(&self.cluster.keepers());
        self.backups[keeper.index()] = self.cluster.image(keeper);
        let trouble = self.pick(&self.cluster.plan.troubles.clone());
        self.cluster.head_events(|_| "simulator".into());
        let target = self.pick(&[keeper, stirring.unwrap_or(keeper)]);
        self.strike(
            trouble,
            if self.cluster.keepers().contains(&target) { target } else { keeper },
        );
        self.cluster.load(3, Duration::ZERO, in_flight);
    }

    fn end_troubles(&mut self) {
        while let Some((_, undo)) = self.undos.pop() {
            undo(self.cluster);
        }
    }

    fn pass(&mut self, span: Duration) {
        self.pass_until(span, |_| false);
    }

    fn pass_until(&mut self, span: Duration, is_done: impl Fn(&Cluster) -> bool) -> bool {
        let end = self.cluster.world.now + span;
        self.undos.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
        loop {
            let next = self.undos.last().map_or(end, |(at, _)| end.min(*at));
            if self.cluster.run_until(next - self.cluster.world.now, &is_done) {
                return true;
            }
            let Some((_, undo)) = self.undos.pop_if(|(at, _)| *at <= end) else { return false };
            self.cluster.head_events(|_| "simulator".into());
            undo(self.cluster);
        }
    }

    fn strike(&mut self, trouble: Trouble, keeper: Host) {
        let worker = self.busy_worker();
        let node = self.pick(&[keeper, keeper, worker]);
        match trouble {
            Trouble::KeeperCrash => self.crash(keeper),
            Trouble::KeeperPause => self.pause(keeper),
            Trouble::TwoKeepers => self.fail_together(keeper),
            Trouble::Resize => self.resize(),
            Trouble::KeeperDrain => {
                self.cluster.drain(keeper);
                let takes = self.span();
                self.pass(takes);
                self.crash(keeper);
            }
            Trouble::Evacuation => self.evacuate(keeper),
            Trouble::Restore => {
                if self.cluster.back_up_and_restore() {
                    // A real keeper on one of the earlier disks would be refused by every link.
                    let keepers = self.cluster.keepers().into_iter();
                    self.backups = keepers.map(|keeper| self.cluster.image(keeper)).collect();
                }
            }
            Trouble::Split => self.split(),
            Trouble::Clone | Trouble::OldMachine => self.run_twice(keeper, trouble),
            Trouble::CopiedDisks => {
                let (spared, span) = (self.pick(&[None, Some(keeper)]), self.span() + SECOND);
                self.cluster.boot_from_copies(spared, span);
            }
            Trouble::ArchiveOutage => {
                self.cluster.set_archive_down(true);
                let at = self.cluster.world.now + self.pick(&[2, 5, 30]) * self.span();
                self.undos.push((at, Box::new(|it| it.set_archive_down(false))));
            }
            Trouble::Rehearsal => self.boot_from_rehearsal(keeper),
            Trouble::Blackout => {
                for keeper in self.cluster.keepers() {
                    self.cluster.cut_power(keeper);
                    self.later(move |it| it.restart(keeper));
                }
            }
            Trouble::WorkerCrash => self.crash(worker),
            Trouble::WorkerPause => self.pause(worker),
            Trouble::Upgrade => self.upgrade(node),
            Trouble::Deployment => self.deploy(),
            Trouble::Scribbling => {
                let host =
                    if node == worker { self.bad_worker } else { self.lasting_suspect(keeper) };
                self.cluster.note_corrupt(host);
                self.cluster.world.network.scribbler = Some((host, self.pick(&[0.02, 0.3])));
                self.later(|it| it.world.network.scribbler = None);
            }
            Trouble::PausedBank => {
                self.cluster.set_bank_paused(true);
                self.later(|it| it.set_bank_paused(false));
            }
            Trouble::Isolation => {
                self.cluster.isolate(&[node]);
                self.heal_later();
            }
            Trouble::NoWorkers => {
                let reached = self.pick(&[0, 1]);
                self.cluster.cut_from_workers(keeper, reached);
                self.heal_later();
            }
            Trouble::Partition => self.partition(),
            Trouble::SeveredPair => {
                let pair = [keeper, self.pick(&self.cluster.keepers())];
                self.cluster.sever(pair);
                self.heal_later();
            }
            Trouble::PausedHandler => {
                let name = self.cluster.pause_some_handler();
                self.later(move |cluster| cluster.set_handler_paused(name, false));
            }
            Trouble::RacingCommands => self.race_commands(keeper),
            Trouble::WalledIn => {
                tracing::info!(?keeper, "fault: nobody can dial a keeper");
                self.cluster.wall_in(keeper);
                // Its peers act on that only after two seconds.
                let span = SECOND * self.pick(&[0, 3, 5]);
                self.cluster.load(10, Duration::ZERO, span);
                self.pass(span);
                self.heal_later();
            }
            Trouble::ImpatientOperator => self.cluster.retry_parked_sends(),
            Trouble::LargeWork => self.cluster.fill_sacks(8, 4, 100_000),
            Trouble::BrokenLinks => {
                let host = self.pick(&[node, node, self.cluster.clients[0].host]);
                if self.cluster.world.process(host).is_alive() {
                    tracing::info!(?host, "fault: broken links");
                    self.cluster.world.break_links(host);
                }
            }
            Trouble::BadWeather => {
                let [loss, duplication, reordering] =
                    [(); 3].map(|()| self.pick(&[0.0, 0.02, 0.2]));
                let detour = self.span();
                self.weather(Weather { loss, duplication, reordering, detour, garbling: 0.0 });
            }
            Trouble::Garbling => {
                let garbling = self.pick(&[0.003, 0.03, 0.2]);
                self.weather(Weather { garbling, ..Weather::default() });
            }
            Trouble::SlowDisk => self.delay(keeper, FaultKind::SlowDisk),
            Trouble::Stall => self.delay(worker, FaultKind::Stall),
            Trouble::FailedSyncs => {
                for keeper in self.cluster.keepers() {
                    self.cluster.load(3, Duration::ZERO, Duration::ZERO);
                    self.cluster.fail_sync(keeper);
                    self.cluster.restart(keeper);
                    let rest = self.span();
                    self.pass(rest);
                }
            }
            Trouble::FullDisk => {
                self.cluster.set_disk_full(keeper, true);
                // In some seeds the others are nearly as full.
                self.cluster.set_disks_on_reserve(self.cluster.plan.seed % 11 == 9);
                self.later(move |it| {
                    it.set_disk_full(keeper, false);
                    it.set_disks_on_reserve(false);
                });
            }
            Trouble::FullMemory => {
                self.cluster.set_memory_full(keeper, true);
                self.later(move |it| it.set_memory_full(keeper, false));
            }
            Trouble::OldDisk | Trouble::EmptyDisk => {
                let keeper = self.next_suspect(keeper);
                let backup = (trouble == Trouble::OldDisk).then(|| &self.backups[keeper.index()]);
                self.cluster.record.on_wrong_disk = Some(keeper);
                let disk = backup.cloned().unwrap_or_default();
                self.cluster.swap_disk(keeper, disk);
                self.later(move |it| it.restart(keeper));
            }
            Trouble::RevertedMachine => self.revert(keeper),
            Trouble::DamagedDisk => {
                let (keeper, damage) = (self.lasting_suspect(keeper), self.pick(&Damage::ALL));
                // A log is read back only for a peer that has fallen behind.
                if damage == Damage::UnreadableEntry {
                    let laggard = self.pick(&self.cluster.keepers());
                    self.crash(laggard);
                    self.cluster.load(5, Duration::ZERO, Duration::ZERO);
                    self.pass(20 * (self.cluster.plan.latency + self.cluster.plan.sync));
                }
                // A log that has lost its synced end is the very log of an old disk.
                if damage == Damage::TornLog {
                    self.cluster.record.on_wrong_disk = Some(keeper);
                }
                self.cluster.damage_disk(keeper, damage);
                self.later(move |it| it.restart(keeper));
            }
            Trouble::KeeperCorruption => self.corrupt_keeper(keeper),
            Trouble::WorkerCorruption => self.corrupt_worker(),
            Trouble::Epidemic => {
                let fault = self.corruption(&WORKER_CORRUPTIONS, true);
                let workers = self.cluster.workers();
                workers.iter().for_each(|worker| self.cluster.inject(*worker, fault.clone()));
                self.later(move |it| workers.into_iter().for_each(|w| it.clear_faults(w)));
            }
            Trouble::MachineClock => self.jump_clocks(),
            // Only one machine may have a wrong clock.
            Trouble::ClockSkew if self.cluster.plan.shares_machine => self.jump_clocks(),
            Trouble::ClockSkew => {
                let (host, ms) = (self.bad_clock, self.pick(&[300, 4000, 6000, 3_600_000]));
                let skew_us = self.pick(&[1000, -1000]) * ms;
                tracing::info!(?host, skew_us, "fault: clock skew");
                self.cluster.world.process_mut(host).skew_us = skew_us;
                self.later(move |it| it.world.process_mut(host).skew_us = 0);
            }
            Trouble::BadServices => self.spoil_services(),
            Trouble::BankGateway => {
                self.cluster.spoil_gateway();
                self.later(|it| it.set_services(Services::SOUND));
            }
            Trouble::StallingBank => {
                let settle_after = self.cluster.stall_bank();
                self.pass(settle_after);
                self.settle_in_haste();
            }
            Trouble::DamagingSender => {
                tracing::info!("fault: a damaging sender");
                let damaging_sender = Some(self.bad_worker);
                self.cluster.set_services(Services { damaging_sender, ..Services::SOUND });
                self.later(|it| it.set_services(Services::SOUND));
            }
            Trouble::FrozenSender => {
                if let Some(sender) = self.cluster.freeze_a_sender() {
                    self.pass(62 * SECOND);
                    self.settle_in_haste();
                    self.later(move |it| it.resume(sender));
                }
            }
            Trouble::BankLimits => self.cluster.change_bank_limits(),
            Trouble::HastyOperator => self.settle_in_haste(),
        }
    }

    fn crash(&mut self, host: Host) {
        self.pick(&[Cluster::kill, Cluster::cut_power])(self.cluster, host);
        self.later(move |it| it.restart(host));
    }

    fn pause(&mut self, host: Host) {
        self.cluster.pause(host);
        // Now and then, a sender sleeps through the timeout of its effect.
        if self.cluster.sender() == Some(host) && self.cluster.world.happens(0.1) {
            self.pass(Duration::from_secs(33));
            self.settle_in_haste();
        }
        self.later(move |it| it.resume(host));
    }

    fn partition(&mut self) {
        let hosts = (0..self.cluster.world.processes.len() as u16).map(Host);
        let (near, far): (Vec<_>, Vec<_>) = hosts.partition(|_| self.cluster.world.happens(0.4));
        self.cluster.block(&near, &far);
        if self.cluster.world.happens(0.5) {
            self.cluster.block(&far, &near);
        }
        self.heal_later();
    }

    fn heal_later(&mut self) {
        if self.cluster.world.happens(0.5) {
            self.cluster.world.network.held.get_or_insert_default();
        }
        self.later(Cluster::heal);
    }

    fn weather(&mut self, weather: Weather) {
        tracing::info!(?weather, "fault: bad weather");
        self.cluster.world.network.weather = weather;
        self.later(|it| it.world.network.weather = Weather::default());
    }

    fn delay(&mut self, host: Host, kind: FaultKind) {
        let (ms, rate) = (self.pick(&[3, 30, 400]), self.pick(&[0.1, 1.0]));
        self.inject(host, Fault { ms, rate, ..Fault::always(kind) });
    }

    fn inject(&mut self, host: Host, fault: Fault) {
        self.cluster.inject(host, fault);
        self.later(move |it| it.clear_faults(host));
    }

    fn spoil_services(&mut self) {
        let mut share = || self.pick(&[0.0, 0.0, 0.3, 1.0]);
        let services = Services {
            risk_fails: share(),
            bank_unreachable: share(),
            bank_fails: share(),
            bank_hangs_up: share(),
            bank_late: self.pick(&[0.0, 0.0, 0.0, 0.0, 0.3]),
            connect: Duration::from_millis(self.pick(&[1, 100])),
            risk: Duration::from_millis(self.pick(&[1, 30, 600])),
            bank: Duration::from_millis(self.pick(&[1, 600])),
            ..Services::SOUND
        };
        tracing::info!(?services, "fault: bad services");
        self.cluster.set_services(services);
        self.later(|it| it.set_services(Services::SOUND));
    }

    /// The suspect changes only once the last one has recovered all that it lost.
    fn next_suspect(&mut self, keeper: Host) -> Host {
        if !self.suspect_is_fixed && self.cluster.is_ready(self.suspect) {
            self.suspect = keeper;
        }
        self.suspect
    }

    fn lasting_suspect(&mut self, keeper: Host) -> Host {
        let keeper = self.next_suspect(keeper);
        self.suspect_is_fixed = true;
        keeper
    }

    fn busy_worker(&mut self) -> Host {
        let any = self.pick(&self.cluster.workers());
        self.pick(&[any, self.cluster.sender().unwrap_or(any)])
    }

    fn later(&mut self, undo: impl FnOnce(&mut Cluster) + 'static) {
        let times = if self.cluster.world.happens(0.02) { 20 } else { 2 };
        let at = self.cluster.world.now + times * self.span();
        self.undos.push((at, Box::new(undo)));
    }

    /// From less than a round trip to more than an election.
    fn span(&mut self) -> Duration {
        let longest = Duration::from_millis(self.pick(&[2, 30, 300, 300, 1000]));
        longest.mul_f32(self.cluster.world.dice.random())
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(&mut self.cluster.world.dice, choices)
    }
}
