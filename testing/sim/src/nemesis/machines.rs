//! Machines that run twice, go back in time, or start from the wrong disk.

use std::time::Duration;

use twinrun_proto::disk::TERMS_PER_RECOVERY;

use super::{Nemesis, SECOND};
use crate::{Cluster, Host, Image, Rehearsal, Trouble};

impl Nemesis<'_> {
    /// Some stay away until they have lost their seats, and the next trouble meets the three that are left.
    pub(super) fn fail_together(&mut self, keeper: Host) {
        let (keepers, zones) = (self.cluster.keepers(), self.cluster.plan.zones);
        let mut failing = Vec::from_iter(keepers.iter().copied().filter(|it| *it != keeper));
        match zones > 0 && self.cluster.world.happens(0.5) {
            true => failing.retain(|it| it.index() % zones == keeper.index() % zones),
            false => failing = vec![self.pick(&failing)],
        }
        tracing::info!("fault: keepers fail together");
        let absence = self.pick(&[0, 0, 2, 4]) * SECOND;
        for host in failing.into_iter().chain([keeper]) {
            let fail = self.pick(&[Cluster::kill, Cluster::cut_power]);
            fail(self.cluster, host);
            let at = self.cluster.world.now + absence + self.span();
            self.undos.push((at, Box::new(move |it| it.restart(host))));
        }
        self.cluster.load(8, Duration::ZERO, absence / 2);
        self.pass(absence / 2);
    }

    pub(super) fn jump_clocks(&mut self) {
        self.cluster.set_timers(2, 12 * SECOND);
        let (hosts, lull) = (self.cluster.shared_machine(), self.span());
        self.pass(lull);
        let jump_ms = self.pick(&[4000, 6000, 70_000, 8 * 86_400_000]);
        let (wall, monotonic) = self.pick(&[(1, 0), (-1, 0), (1, 1), (0, 1)]);
        self.cluster.skew_clocks(&hosts, wall * jump_ms);
        self.cluster.leap_clocks(&hosts, monotonic * Duration::from_millis(jump_ms as u64));
        self.later(move |it| it.skew_clocks(&hosts, 0));
    }

    /// The other keepers are then cut off in turn, so that each may side with another process.
    pub(super) fn run_twice(&mut self, keeper: Host, trouble: Trouble) {
        let keeper = self.lasting_suspect(keeper);
        self.cluster.record.on_wrong_disk = Some(keeper);
        let disk = self.cluster.image(keeper);
        if trouble == Trouble::OldMachine {
            self.cluster.swap_disk(keeper, Image::default());
            self.cluster.restart(keeper);
            let span = self.span();
            self.pass(span);
        }
        let mut diverted = self.cluster.keepers();
        diverted.extend(self.cluster.clients.iter().map(|client| client.host));
        diverted.retain(|host| *host != keeper && self.cluster.world.happens(0.5));
        let fickleness = self.pick(&[0.0, 0.0, 0.05, 1.0]);
        self.cluster.start_twin(keeper, disk, &diverted, fickleness);
        for _ in 0..self.pick(&[0, 2, 4]) {
            let (others, span) = (self.cluster.keepers(), self.span() + SECOND / 5);
            let [one, other] = [(); 2].map(|()| self.pick(&others));
            match self.pick(&[true, false]) {
                true => self.cluster.pause(one),
                false => [[one, other], [other, one]]
                    .iter()
                    .for_each(|[a, b]| self.cluster.block(&[*a], &[*b])),
            }
            self.cluster.load(8, Duration::ZERO, span);
            self.pass(span);
            self.cluster.resume(one);
            self.cluster.heal();
        }
        self.later(Cluster::stop_twin);
    }

    pub(super) fn revert(&mut self, keeper: Host) {
        let (keeper, laggard) = (self.lasting_suspect(keeper), self.pick(&self.cluster.keepers()));
        let disk = self.cluster.image(keeper);
        self.cluster.isolate(&[laggard]);
        let span = SECOND + self.span();
        self.cluster.load(8, Duration::ZERO, span);
        self.pass(span);
        self.cluster.record.on_wrong_disk = Some(keeper);
        self.cluster.swap_disk(keeper, disk);
        self.cluster.heal();
        let mut others = self.cluster.keepers();
        others.retain(|it| ![keeper, laggard].contains(it));
        self.cluster.block(&others, &[keeper, laggard]);
        self.cluster.restart(keeper);
        self.cluster.load(8, Duration::ZERO, span);
        self.pass(span);
        self.heal_later();
    }

    /// An operator ends this by emptying the disk, or by putting the right one back.
    pub(super) fn boot_from_rehearsal(&mut self, keeper: Host) {
        let keeper = self.lasting_suspect(keeper);
        let (starts, deposits) = (self.pick(&[1, 1, 2, 5]), self.pick(&[0, 1, 4]));
        let recovers = self.cluster.world.happens(0.1);
        let other = self.pick(&self.cluster.keepers());
        let loses = (other != keeper && self.cluster.world.happens(0.5)).then_some(other);
        let rehearsal = Rehearsal { starts, deposits, recovers, loses };
        let copy = self.cluster.rehearse(rehearsal).swap_remove(keeper.index());
        self.cluster.record.replays_recovery |=
            copy.shards().into_iter().any(|shard| copy.term(shard) >= TERMS_PER_RECOVERY);
        for _ in 0..self.pick(&[0, 1, 1, 3]) {
            self.disturb_keepers();
        }
        let own = self.cluster.image(keeper);
        self.cluster.swap_disk(keeper, copy);
        for _ in 0..self.pick(&[1, 1, 3]) {
            self.cluster.restart(keeper);
            self.disturb_keepers();
        }
        let disk = self.pick(&[own, Image::default()]);
        self.cluster.record.on_wrong_disk = Some(keeper);
        self.cluster.swap_disk(keeper, disk);
        self.later(move |it| it.restart(keeper));
    }

    /// Mostly a fault that leads to an election, and then some calls.
    fn disturb_keepers(&mut self) {
        use Trouble::{Blackout, Isolation, KeeperCrash, KeeperPause, SeveredPair};
        if self.cluster.world.happens(0.7) {
            let trouble = self.pick(&[Blackout, Isolation, KeeperCrash, KeeperPause, SeveredPair]);
            let keeper = self.pick(&self.cluster.keepers());
            self.strike(trouble, keeper);
        }
        let (span, calls) = (self.span() + self.span(), self.pick(&[0, 1, 8]));
        self.cluster.load(calls, Duration::ZERO, span);
        self.pass(span);
    }

    /// Another keeper may be faulty from the moment at which the new machine has caught up.
    pub(super) fn replace_suspects_machine(&mut self) {
        self.end_troubles();
        let keeper = self.suspect;
        tracing::info!(?keeper, "a faulty keeper's machine is replaced");
        self.cluster.record.on_wrong_disk = Some(keeper);
        self.cluster.swap_disk(keeper, Image::default());
        self.cluster.restart(keeper);
        self.suspect_is_fixed = false;
        self.pass_until(2 * SECOND, |it| it.is_ready(keeper));
    }
}
