//! Two keeper processes under one name: a clone, or a machine that was replaced and boots again.

use std::collections::BTreeSet;

use rand::Rng;
use twinrun_proto::Moment;
use twinrun_proto::fault::Faults;

use crate::hosts::Keeper;
use crate::world::{Host, Status, World};
use crate::{Cluster, Image};

/// Which of the two processes each other host reaches when it calls their name.
pub(crate) struct Diversion {
    original: Host,
    twin: Host,
    /// The hosts that reach the twin.
    diverted: BTreeSet<Host>,
    /// The chance that a host goes over to whichever of the two has just spoken to it.
    fickleness: f64,
}

impl Cluster {
    /// Starts a second process under a keeper's name, on this disk. The `diverted` reach it first.
    pub fn start_twin(&mut self, original: Host, disk: Image, diverted: &[Host], fickleness: f64) {
        self.stop_twin();
        let (name, world) = (self.world.process(original).name.clone(), &mut self.world);
        tracing::info!(host = %name, ?diverted, fickleness, "fault: a second process");
        let host = world.add_host(name, self.plan.most_lanes);
        world.network.hosts.insert(world.process(host).id, original);
        let now = world.now;
        let process = world.process_mut(host);
        (process.status, process.started) = (Status::Running, now);
        process.wakes.fill(Moment::NEVER);
        let mut twin = Keeper::new(host, Faults::new(world.dice.random()));
        twin.drive.lock().image = disk;
        twin.start(world, &self.plan, &self.founding);
        let diverted = diverted.iter().copied().collect();
        world.network.diversion = Some(Diversion { original, twin: host, diverted, fickleness });
        self.twin = Some(twin);
    }

    pub fn stop_twin(&mut self) {
        if let Some(twin) = self.twin.take() {
            tracing::info!("fault: the second process ends");
            self.world.process_mut(twin.host).status = Status::Killed;
            self.world.break_links(twin.host);
            if let Some(Diversion { original, .. }) = self.world.network.diversion.take() {
                self.note_forgotten(original, &twin.drive.lock().image);
            }
        }
    }

    pub fn is_twin_ready(&self) -> bool {
        self.twin.as_ref().is_some_and(Keeper::is_ready)
    }
}

impl World {
    /// The host that `from` reaches when it calls `to`.
    pub(crate) fn divert(&self, from: Host, to: Host) -> Host {
        match &self.network.diversion {
            Some(it) if to == it.original && (from == it.twin || it.diverted.contains(&from)) => {
                it.twin
            }
            _ => to,
        }
    }

    pub(crate) fn note_speaker(&mut self, speaker: Host, listener: Host) {
        let Some(Diversion { original, twin, diverted, fickleness }) = &mut self.network.diversion
        else {
            return;
        };
        let pair = [*original, *twin];
        if pair.contains(&speaker)
            && !pair.contains(&listener)
            && self.dice.random_bool(*fickleness)
        {
            _ = if speaker == *twin {
                diverted.insert(listener)
            } else {
                diverted.remove(&listener)
            };
        }
    }
}
