//! Copies of a keeper's disk that come to life: beside the keeper itself, or after a rehearsal.

use std::time::Duration;

use super::{Nemesis, SECOND};
use crate::{Cluster, Host, Image, Rehearsal, Trouble};

impl Nemesis<'_> {
    /// The other keepers are then cut off in turn, so that each may side with another process.
    pub(super) fn run_twice(&mut self, keeper: Host, trouble: Trouble) {
        let keeper = self.lasting_suspect(keeper);
        let disk = self.cluster.image(keeper);
        self.cluster.record.on_wrong_disk = Some(keeper);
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

    /// An operator ends this by emptying the disk, or by putting the right one back.
    pub(super) fn boot_from_rehearsal(&mut self, keeper: Host) {
        let keeper = self.lasting_suspect(keeper);
        let (starts, deposits) = (self.pick(&[1, 1, 2, 5]), self.pick(&[0, 1, 4]));
        let recovers = self.cluster.world.happens(0.1);
        let other = self.pick(&self.cluster.keepers());
        let loses = (other != keeper && self.cluster.world.happens(0.5)).then_some(other);
        let rehearsal = Rehearsal { starts, deposits, recovers, loses };
        let copy = self.cluster.rehearse(rehearsal).swap_remove(keeper.index());
        for _ in 0..self.pick(&[0, 1, 1, 3]) {
            self.disturb_keepers();
        }
        self.cluster.record.on_wrong_disk = Some(keeper);
        let own = self.cluster.image(keeper);
        self.cluster.swap_disk(keeper, copy);
        for _ in 0..self.pick(&[1, 1, 3]) {
            self.cluster.restart(keeper);
            self.disturb_keepers();
        }
        let disk = self.pick(&[own, Image::default()]);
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
}
