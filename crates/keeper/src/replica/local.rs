//! What the replicas of one lane share of their machine.

use rand_chacha::ChaCha12Rng;
use twinrun_proto::disk::Disk;

use super::dials::Dials;
use super::disk_probe::DiskProbe;
use super::fitness::Fitness;
use crate::env::Env;
use crate::round_trips::LinkProbe;

pub struct Local {
    pub disk: Box<dyn Disk>,
    pub disk_probe: DiskProbe,
    pub link_probe: LinkProbe,
    pub rng: ChaCha12Rng,
    pub fitness: Fitness,
    pub dials: Dials,
}

impl Local {
    pub fn new(disk: Box<dyn Disk>, rng: ChaCha12Rng) -> Self {
        let (disk_probe, link_probe, fitness, dials) = Default::default();
        Self { disk, disk_probe, link_probe, rng, fitness, dials }
    }

    /// Whether the keeper is no more use than a dead one, although it still answers its peers.
    /// A full disk is left out: the shards that it would shed could fill the others' too.
    pub fn is_out_of_order(&self, env: &Env) -> bool {
        env.is_disk_stuck && !env.is_disk_full || self.dials.all_fail(env.now.moment)
    }

    /// Whether this lane should lead.
    pub fn is_fit(&self, env: &Env) -> bool {
        self.may_hold_shards(env)
            && env.view_trust.is_trusted()
            && !env.reaches_no_crew
            && !self.fitness.is_distrusted(env.now.moment)
    }

    /// A client's word has no part in this, so that no client can hold up a repair.
    pub fn may_hold_shards(&self, env: &Env) -> bool {
        self.fitness.is_fit(env.now.moment)
            && !env.is_disk_full
            && !self.is_out_of_order(env)
            && !env.view.draining.contains(&env.config.node)
            && !env.clock_is_wrong
            && !env.config.forked.is_outvoted(env.now.moment)
    }
}
