//! Chooses workers for a crew, a prelude, a replay or an effect.

use smallvec::SmallVec;
use twinrun_proto::outcome::Member;
use twinrun_proto::{BuildId, Entity, Incarnation, MachineId, Moment, NodeId, Seal};

use super::order::Order;
use super::{LEAST_REACH, Listed, Pool, Worker};
use crate::timing::SENDER_HEARD;
use crate::{Crew, Issuer, Past, TrialSide};

/// What a piece of work asks of its workers. Work with equal demands can share a dispatch.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Demand {
    /// For runs that start from a state which only this crew has. It overrides all else.
    pub crew: Option<(BuildId, Crew)>,
    /// Tried before the active build.
    pub build: Option<BuildId>,
    /// Tried between the two: the trial's, if the active build is too old to resume an invocation.
    pub stand_in: Option<BuildId>,
    /// The machines of the last crew on which it diverged, which are never used.
    pub last_crew: Vec<MachineId>,
    /// Machines that are used only if no others remain in the cluster, such as earlier crews'.
    pub shunned: Vec<MachineId>,
    /// A prelude's clock readings are checked by its worker and its keeper alone, so those two must
    /// not share a clock.
    pub away_from_keeper: bool,
    /// Its handlers cost more than their messages do.
    pub is_costly: bool,
    /// It has been given up for its workers' silence before. A crew gets it only after a probe.
    pub was_casualty: bool,
    /// For a probe: only workers that have been heard from since then, and are trying no other.
    pub probe_since: Option<Moment>,
    /// The digest of its shared data, of which a dispatch names one table.
    pub shared: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// Suitable workers exist, and should be ready in a moment.
    Passing,
    Lasting,
}

/// Whether a machine is used only for want of others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reluctance {
    None,
    Shunned,
}

impl Demand {
    /// In the order in which they are tried.
    fn builds(&self, active: Option<BuildId>) -> impl Iterator<Item = BuildId> {
        [self.build, self.stand_in, active].into_iter().flatten()
    }

    /// Whether any crew of the active build will do.
    fn is_plain(&self) -> bool {
        self.build.is_none() && self.last_crew.is_empty() && self.shunned.is_empty()
    }

    #[cold]
    fn avoid(&mut self, past: &Past) {
        let machines = |crews: &[Crew]| crews.iter().flatten().map(|m| m.machine).collect();
        let (earlier, last) = past.diverged.split_at(past.diverged.len().saturating_sub(1));
        (self.last_crew, self.shunned) = (machines(last), machines(earlier));
        self.shunned.extend(past.recorder);
    }

    fn reluctance(&self, machine: MachineId) -> Reluctance {
        if self.shunned.contains(&machine) { Reluctance::Shunned } else { Reluctance::None }
    }
}

impl Pool {
    /// The build that an invocation needs, or `None` for the active one.
    pub fn build_for(
        &self,
        entity: &Entity,
        past: &Past,
        taped_by: Option<BuildId>,
    ) -> Option<BuildId> {
        let builds = &self.view.builds;
        let chosen = || match (builds.trial, past.side) {
            (Some(trial), TrialSide::Inside) => Some(trial.build),
            (Some(trial), TrialSide::ByShare) if trial.covers(entity) => {
                taped_by.or(Some(trial.build))
            }
            _ => taped_by,
        };
        past.build.or_else(chosen).filter(|build| Some(*build) != builds.active)
    }

    /// `taped_by` is the build that ran the invocation's prelude, if it had one.
    #[inline]
    pub fn demand(&self, entity: &Entity, past: &Past, taped_by: Option<BuildId>) -> Demand {
        let build = self.build_for(entity, past, taped_by);
        let mut demand = Demand { build, was_casualty: past.casualties > 0, ..Demand::default() };
        if past.build.is_some() && past.side == TrialSide::Inside {
            demand.stand_in = self.view.builds.trial.map(|trial| trial.build);
        }
        if !past.diverged.is_empty() || past.recorder.is_some() {
            demand.avoid(past);
        }
        demand
    }

    /// Draws `count` workers of one build, on distinct machines.
    pub fn draw(&mut self, demand: &Demand, count: usize) -> Result<(BuildId, Crew), Shortage> {
        if let Some((build, crew)) = demand.crew.clone() {
            return Ok((build, self.mark_drawn(crew)));
        }
        for build in demand.builds(self.view.builds.active) {
            // A lone worker is no use if the rest of a crew cannot follow it on the same build.
            let (copies, allowed) = (self.copies(), |machine| self.allows(demand, machine));
            if count < copies && self.prospects(build, allowed, copies).len() < copies {
                continue;
            }
            match self.draw_from(build, demand, &[], count) {
                Err(Shortage::Lasting) => {}
                drawn => return drawn.map(|crew| (build, crew)),
            }
        }
        Err(Shortage::Lasting)
    }

    /// As [`Pool::draw`], for a given build, and on other machines than `taken`.
    pub fn draw_from(
        &mut self,
        build: BuildId,
        demand: &Demand,
        taken: &[MachineId],
        count: usize,
    ) -> Result<Crew, Shortage> {
        // Packed workers are neighbours, and what has stopped one may have stopped the next.
        let order = match self.order_for(demand) {
            Order::Packed | Order::Lookups if !taken.is_empty() || demand.probe_since.is_some() => {
                Order::Scattered
            }
            order => order,
        };
        let own = self.machine().filter(|_| demand.away_from_keeper);
        let allowed = |machine| {
            self.allows(demand, machine) && !taken.contains(&machine) && Some(machine) != own
        };
        let reluctance = |machine| demand.reluctance(machine);
        let fits = |worker: &Worker| {
            let free = |since| worker.heard >= since && worker.probe.is_none();
            worker.build == Some(build)
                && allowed(worker.member.machine)
                && demand.probe_since.is_none_or(free)
        };
        let crew = self.best(count, order, fits, |worker| reluctance(worker.member.machine));
        let complete = crew.len() == count;
        let worst = crew.iter().map(|member| reluctance(member.machine)).max().filter(|_| complete);
        if worst == Some(Reluctance::None) {
            let booked =
                crew.iter().filter_map(|it| self.get(it.node)).map(|it| order.booked_until(it));
            if booked
                .max()
                .is_some_and(|until| until - self.clock.monotonic() > order.booking_limit())
                && self.ring.widen(self.now())
            {
                self.restock();
            }
            if order == Order::Packed && count == self.copies() && demand.is_plain() {
                self.keep_packing_on(&crew);
            }
            return Ok(self.mark_drawn(crew));
        }

        let would_help = |machine| {
            allowed(machine)
                && worst.is_none_or(|worst| reluctance(machine) < worst)
                && !crew.iter().any(|member| member.machine == machine)
        };
        let helpful = self.prospects(build, would_help, 2 * count);
        // One that has fallen behind may stay so for long, and is not worth waiting for.
        let (now, patience) = (self.now(), self.patience.for_lookups());
        let is_due = |it: &Listed| self.get(it.member.node).is_none_or(|w| w.is_due(now, patience));
        let is_worth_waiting = if complete { helpful.iter().any(is_due) } else { true };
        if !complete && crew.len() + helpful.len() < count {
            return Err(Shortage::Lasting);
        }
        helpful.into_iter().for_each(|listed| self.admit(listed));
        if is_worth_waiting { Err(Shortage::Passing) } else { Ok(self.mark_drawn(crew)) }
    }

    /// Whether a worker is ready, and there is no reason to prefer another.
    pub fn is_favoured(&self, node: NodeId) -> bool {
        let (now, patience) = (self.now(), self.patience.for_answers());
        self.get(node).is_some_and(|worker| {
            worker.is_ready(now, patience)
                && !worker.is_suspect(now)
                && !worker.is_ailing(now)
                && !self.view.is_quarantined(worker.member.machine)
        })
    }

    /// Whether this is a retry, and every crew in service shares a machine with its last one.
    pub fn lacks_fresh_crew(&self, demand: &Demand) -> bool {
        let (copies, allowed) = (self.copies(), |machine| self.allows(demand, machine));
        let mut builds = demand.builds(self.view.builds.active);
        let lacks = !demand.last_crew.is_empty()
            && builds.all(|build| self.prospects(build, allowed, copies).len() < copies);
        if lacks {
            tracing::debug!("a retry has no fresh crew");
        }
        lacks
    }

    /// Up to `count` workers for replays, none on the machines of `excluded`. Suspects may be among
    /// them, as the replays themselves show who can be believed.
    pub fn draw_bystanders(&mut self, build: BuildId, excluded: &[Member], count: usize) -> Crew {
        let fits = |worker: &Worker| {
            let machine = worker.member.machine;
            worker.build == Some(build)
                && !worker.is_corrupt(self.now())
                && !self.view.is_quarantined(machine)
                && !excluded.iter().any(|member| member.machine == machine)
        };
        let bystanders = self.best(count, Order::Scattered, fits, |_| Reluctance::None);
        self.mark_drawn(bystanders)
    }

    /// A claim cannot be taken back, so it goes only to a worker that has just been heard from.
    pub fn draw_sender(
        &mut self,
        entity: &Entity,
        issuer: Option<Issuer>,
        avoid: Option<NodeId>,
    ) -> Result<(NodeId, Incarnation), Shortage> {
        let now = self.now();
        let builds = &self.view.builds;
        let trial = self.view.trial_for_effect(entity, issuer.map(|it| it.build));
        // The first try goes to the build that made the request and is likeliest to read the answer.
        let issuer = issuer.filter(|it| it.is_preferred && avoid.is_none());
        // A build that was rolled back is never the previous one.
        let replaced =
            issuer.filter(|it| it.has_just_suspended && builds.previous == Some(it.build));
        let is_chosen = |build| {
            build == builds.active
                || build == trial.map(|it| it.build)
                || replaced.is_some_and(|it| build == Some(it.build))
        };
        let fits = |worker: &Worker| {
            is_chosen(worker.build)
                && worker.probe.is_none()
                && !self.view.is_quarantined(worker.member.machine)
        };
        let is_quiet = |worker: &Worker| now - worker.heard > SENDER_HEARD;
        let is_unwanted = |it: &Worker| Some(it.member.node) == avoid || now < it.bad_sender_until;
        // Perhaps only one of the two builds can read the request, so they take turns at it.
        let last_build = avoid.and_then(|node| self.get(node)?.build);
        let is_second_choice = |it: &Worker| match issuer {
            Some(issuer) => it.build != Some(issuer.build),
            None => it.build == last_build,
        };
        let reluctance = |it: &Worker| (is_unwanted(it), is_second_choice(it), is_quiet(it));
        let best = self.best(1, self.order_for_senders(), fits, reluctance);
        // On a busy host, every worker may be late with its answer to a ping.
        let may_answer = |it: &Worker| fits(it) && it.is_reached(now) && !it.is_out(now);
        let process = match best.first().and_then(|it| self.get(it.node)) {
            Some(sender) => sender.process.filter(|_| !is_quiet(sender)).ok_or(Shortage::Passing),
            None if self.workers.values().any(may_answer) => Err(Shortage::Passing),
            None => Err(Shortage::Lasting),
        };
        // Waking hundreds would cost more than the work does, so a few do while nothing fails. After
        // a failure no issuer is preferred, and those few may all share its cause.
        let awake = if issuer.is_some() { LEAST_REACH } else { self.workers.len() };
        // A busy thread hears from its crew in every pass, and needs no others until that is unfit.
        let is_first_choice = |it: &Worker| reluctance(it) == (false, false, false);
        let sender = best.first().and_then(|it| self.get(it.node));
        if !(issuer.is_some() && self.is_busy() && sender.is_some_and(is_first_choice)) {
            let next =
                self.likeliest(awake, |it| (!fits(it), is_unwanted(it), is_second_choice(it)));
            next.into_iter().for_each(|node| self.keep_eligible(node));
        }
        process.map(|process| (self.mark_drawn(best)[0].node, process))
    }

    /// The same rule for a claim that was held back since its sender was drawn.
    pub fn check_sender(&mut self, node: NodeId, process: Incarnation) -> Result<(), Shortage> {
        let now = self.now();
        let sender = self.get(node).filter(|it| {
            it.process == Some(process)
                && it.is_reached(now)
                && !it.is_out(now)
                && !self.view.is_quarantined(it.member.machine)
        });
        let silence = now - sender.ok_or(Shortage::Lasting)?.heard;
        self.keep_eligible(node);
        if silence > SENDER_HEARD { Err(Shortage::Passing) } else { Ok(()) }
    }

    /// Pinging early keeps a worker that runs no handlers eligible as a sender while effects flow.
    fn keep_eligible(&mut self, node: NodeId) {
        let is_due = |it: &Worker| {
            self.now() - it.heard > SENDER_HEARD / 2 && it.unanswered_since().is_none()
        };
        if self.get(node).is_some_and(is_due) {
            self.ping(node);
        }
    }

    /// The workers that are most worth such pings. Their order is stable, unlike that of a draw.
    fn likeliest<R: Ord>(
        &self,
        count: usize,
        reluctance: impl Fn(&Worker) -> R,
    ) -> SmallVec<[NodeId; 16]> {
        let (now, patience) = (self.now(), self.patience.for_answers());
        let rank = |it: &Worker| {
            let is_unready = !it.is_ready(now, patience);
            (is_unready, reluctance(it), it.is_suspect(now), it.place, it.member.node)
        };
        let mut ranked: SmallVec<[_; 16]> = self.workers.values().map(rank).collect();
        ranked.sort_unstable();
        ranked.into_iter().take(count).map(|(.., node)| node).collect()
    }

    fn allows(&self, demand: &Demand, machine: MachineId) -> bool {
        !self.view.is_quarantined(machine) && !demand.last_crew.contains(&machine)
    }

    /// The best ready workers on distinct machines.
    fn best<R: Copy + Ord>(
        &self,
        count: usize,
        order: Order,
        fits: impl Fn(&Worker) -> bool,
        reluctance: impl Fn(&Worker) -> R,
    ) -> Crew {
        let (now, size) = (self.now(), self.workers.len());
        // When most are resting the trouble is general, and the rest could not carry the load.
        let may_rest = 3 * self.workers.values().filter(|w| w.is_resting(now)).count() <= size;
        let (patience, key) = (self.patience.for_answers(), self.ranking(order));
        let usable = self.workers.values().filter(|it| it.is_ready(now, patience) && fits(it));
        let rank = |worker: &Worker| {
            let resting = worker.is_resting(now) && (may_rest || worker.is_ailing(now));
            let tier = (reluctance(worker), worker.is_suspect(now), resting);
            (tier, key(worker), worker.member)
        };
        let mut ranked: SmallVec<[_; 16]> = usable.map(rank).collect();
        let mut crew = Crew::new();
        while crew.len() < count
            && let Some(&(.., best)) = ranked.iter().min()
        {
            crew.push(best);
            ranked.retain(|(.., other)| other.machine != best.machine);
        }
        crew
    }

    fn mark_drawn(&mut self, crew: Crew) -> Crew {
        let now = self.now();
        crew.iter().for_each(|member| self.update(member.node, |worker| worker.last_drawn = now));
        // Scattered, as a fixed stride would keep the same workers together.
        self.turn = self.turn.wrapping_mul(31).wrapping_add(7) % 65_521;
        crew
    }

    /// Up to `count` workers of a build, on distinct machines anywhere in the cluster, that are not
    /// known to be out of service.
    fn prospects(
        &self,
        build: BuildId,
        wanted: impl Fn(MachineId) -> bool,
        count: usize,
    ) -> SmallVec<[Listed; 6]> {
        let mut found = SmallVec::<[Listed; 6]>::new();
        for listed in &self.ring.listed {
            let Member { node, machine } = listed.member;
            let promising = match self.get(node) {
                Some(worker) => worker.build == Some(build) && !worker.is_out(self.now()),
                None => listed.build == Some(build),
            };
            if promising && wanted(machine) && found.iter().all(|f| f.member.machine != machine) {
                found.push(*listed);
            }
            if found.len() == count {
                break;
            }
        }
        found
    }
}
