//! Which replicas to move. In order of urgency: a shard whose keeper is dead or draining gets
//! another, replicas spread over zones, they leave disks that are filling up, and load evens out.

use twinrun_proto::view::{Change, Placement};
use twinrun_proto::{NodeId, ShardId};

use super::leaders;
use super::survey::{Loads, Survey, WORTHWHILE, Weights};

/// No replica moves between two keepers whose loads are both within this share of the mean.
const TOLERANCE: f64 = 0.25;

#[derive(Clone, Copy)]
struct Move {
    shard: ShardId,
    from: NodeId,
    to: NodeId,
}

/// What speaks for a move. The greater is the better.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Merit {
    is_needed: bool,
    zones_gained: isize,
    /// 1 if it goes from a crowded disk to one with room, and -1 for the reverse.
    room_gained: i8,
    /// How much it narrows the gap between the two keepers, in units of the shard's weight.
    evenness: f64,
}

pub fn plan(survey: &mut Survey, weights: &Weights) -> Vec<Change> {
    let mut changes = Vec::new();
    loop {
        let planner = Planner::new(survey, weights);
        let Some(Move { shard, from, to }) =
            planner.after_parent().or_else(|| planner.reversal()).or_else(|| planner.best())
        else {
            return changes;
        };
        changes.push(Change::Move { at: survey.epoch(shard), from, to });
        survey.placements.entry(shard).and_modify(|placement| placement.replace(from, to));
    }
}

struct Planner<'a> {
    survey: &'a Survey<'a>,
    weights: &'a Weights,
    /// By the replicas that each keeper holds, and by those that it leads.
    loads: Loads,
    led: Loads,
}

impl<'a> Planner<'a> {
    fn new(survey: &'a Survey, weights: &'a Weights) -> Self {
        let loads = survey.loads(weights, |it| it.replicas.to_vec());
        Self { survey, weights, loads, led: survey.loads(weights, |it| vec![it.preferred_node()]) }
    }

    /// A split's child can only be forked on keepers that hold its parent, so it follows the parent
    /// until it has started, and makes no other move.
    fn after_parent(&self) -> Option<Move> {
        let Survey { view, placements, .. } = self.survey;
        let split = view.split().filter(|split| view.is_forking(split.child))?;
        let (shard, child) = (split.child, placements.get(&split.child)?);
        let parent = placements.get(&split.parent).filter(|_| view.placement[&shard] == *child)?;
        let outside = |these: &Placement, those: &Placement| {
            let those = those.replicas;
            these.replicas.into_iter().filter(move |it| !those.contains(it))
        };
        let from_each = |from| outside(parent, child).map(move |to| Move { shard, from, to });
        outside(child, parent).flat_map(from_each).find(|it| self.is_apart(*it))
    }

    /// Calls off a move whose new keeper has failed, or whose reason has passed.
    fn reversal(&self) -> Option<Move> {
        let survey = self.survey;
        self.unplanned().find_map(|(shard, placement)| {
            let from = *placement.joining.iter().find(|it| !survey.votes(**it, shard))?;
            let to = *placement.leaving.iter().find(|it| survey.votes(**it, shard))?;
            let back = Move { shard, from, to };
            let Merit { is_needed, zones_gained, room_gained, evenness } = self.merit(back);
            let is_even =
                evenness >= 0.0 && !self.could_lead(shard, from) || self.weights[&shard] == 0.0;
            let is_pointless =
                survey.is_available(to) && room_gained >= 0 && (zones_gained, is_even) > (0, false);
            ((is_needed || is_pointless) && self.is_apart(back)).then_some(back)
        })
    }

    fn best(&self) -> Option<Move> {
        let survey = self.survey;
        let free = survey.targets()?;
        let mean = self.loads.total() / survey.available().count() as f64;
        let excess = |keeper| self.loads.on(keeper) / mean - 1.0;

        // When no chain of hand-overs evens out the leaders, a replica may have to move first.
        let is_at_rest = survey.placements.iter().all(|(shard, it)| survey.is_whole(*shard, it));
        let is_stuck = is_at_rest && leaders::plan(survey, self.weights).is_empty();

        let mut best: Option<(Merit, Move)> = None;
        for (shard, placement) in self.unplanned() {
            let is_whole = survey.is_whole(shard, placement) && !survey.is_splitting(shard);
            for from in placement.replicas.into_iter().filter(|it| self.may_leave(shard, *it)) {
                for candidate in survey.available().map(|to| Move { shard, from, to }) {
                    let merit = self.merit(candidate);
                    if !merit.is_needed && !free.contains(&candidate.to) {
                        continue;
                    }
                    let evens = merit.zones_gained == 0
                        && from != placement.preferred_node()
                        && !survey.is_full(candidate.to)
                        && (merit.evenness > WORTHWHILE
                            && excess(from).max(-excess(candidate.to)) > TOLERANCE
                            || merit.evenness >= -1.0
                                && is_stuck
                                && self.could_lead(shard, candidate.to));
                    // A disk shows the room only once the move has ended, so one shard leaves at a time.
                    let relieves = merit.zones_gained == 0
                        && merit.room_gained > 0
                        && shard != ShardId::DIRECTORY
                        && survey.placements.values().all(|it| !it.leaving.contains(&from));
                    if (merit.is_needed
                        || is_whole
                            && merit.room_gained >= 0
                            && (merit.zones_gained > 0 || relieves || evens))
                        && best.is_none_or(|(best, _)| merit > best)
                        && self.is_apart(candidate)
                        && !self.hinders_founding(candidate)
                    {
                        best = Some((merit, candidate));
                    }
                }
            }
        }
        best.map(|(_, best)| best)
    }

    fn unplanned(&self) -> impl Iterator<Item = (ShardId, &Placement)> {
        let placements = self.survey.placements.iter().map(|(shard, it)| (*shard, it));
        let view = self.survey.view;
        placements.filter(|(shard, it)| view.placement[shard] == **it && !view.is_forking(*shard))
    }

    /// A replica that still votes leaves only while the shard is at rest and the others vote.
    fn may_leave(&self, shard: ShardId, keeper: NodeId) -> bool {
        let (survey, placement) = (self.survey, &self.survey.placements[&shard]);
        let mut others = placement.replicas.into_iter().filter(|other| *other != keeper);
        survey.dead.contains(&keeper)
            || placement.joining.contains(&keeper) && !survey.votes(keeper, shard)
            || !placement.is_moving() && others.all(|other| survey.votes(other, shard))
    }

    fn merit(&self, Move { shard, from, to }: Move) -> Merit {
        let Self { survey, loads, weights, .. } = self;
        let (replicas, weight) = (survey.placements[&shard].replicas, weights[&shard]);
        let zones = |holder| {
            let moved = replicas.into_iter().map(|it| if it == from { holder } else { it });
            survey.view.spread(moved, replicas.len()) as isize
        };
        let has_failed = survey.placements[&shard].joining.contains(&from)
            && survey.failed.contains(&from)
            && !survey.votes(from, shard);
        Merit {
            is_needed: survey.view.draining.contains(&from)
                || survey.dead.contains(&from)
                || has_failed,
            zones_gained: zones(to) - zones(from),
            room_gained: i8::from(survey.is_crowded(from, shard))
                - i8::from(survey.is_crowded(to, shard)),
            evenness: match weight > 0.0 {
                true => (loads.on(from) - loads.on(to) - weight) / weight,
                false => -loads.on(to),
            },
        }
    }

    /// Whether the leaders would be more even if this keeper led the shard.
    fn could_lead(&self, shard: ShardId, keeper: NodeId) -> bool {
        let (leader, weight) =
            (self.survey.placements[&shard].preferred_node(), self.weights[&shard]);
        weight > 0.0 && self.led.on(leader) - self.led.on(keeper) > weight * (1.0 + WORTHWHILE)
    }

    /// A first election does without one keeper that is leaving. With two, it needs every holder.
    /// So it does if the shard may have data from before a migration or a restore, which only the keeper
    /// that leaves might hold.
    fn hinders_founding(&self, Move { shard, to, .. }: Move) -> bool {
        let (view, placement) = (self.survey.view, &self.survey.placements[&shard]);
        let may_be_unfounded = !placement.has_started && !self.survey.has_leader(shard);
        let may_inherit = view.may_have_inherited(shard);
        may_be_unfounded && (placement.is_moving() || may_inherit) && !placement.is_held_by(to)
    }

    /// A keeper that is leaving keeps its vote if a third fails, so its machine is taken too, unless
    /// it is dead. Calling a move off adds no holder.
    fn is_apart(&self, Move { shard, from, to }: Move) -> bool {
        let (view, placement) = (self.survey.view, &self.survey.placements[&shard]);
        let machine = |keeper| view.nodes.get(&keeper).map(|node| &node.machine);
        let mut living = placement.holders().filter(|it| !self.survey.dead.contains(it));
        view.may_replace(placement, from, to)
            && (placement.is_held_by(to) || living.all(|it| machine(it) != machine(to)))
    }
}
