//! Decides where shards and leaders should be. It runs beside the directory's leader.
//!
//! In order of urgency: a shard whose keeper is dead or draining gets another, replicas spread over
//! zones, and load evens out. A live holder keeps its seat until an understudy has copied the shard.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::view::{Change, Placement, REPLICAS, Role, Seat, View};
use twinrun_proto::{Moment, NodeId, ShardId};

/// A keeper that has not reported for this long is not counted on.
const FRESH: Duration = Duration::from_millis(2500);
/// How many shards may be moving in the whole cluster. Each keeper takes in one at a time.
const FILLING: usize = 4;
/// A shard is taken to be at least this busy, a second, so that noise moves nothing.
const IDLE_LOAD: f64 = 1000.0;
/// A move must narrow the gap by this share of what it moves, or loads that vary would never settle.
const WORTHWHILE: f64 = 0.3;
/// Replicas are placed by the median of this many seconds' loads, so that a burst moves no data.
const REPLICA_HISTORY: usize = 300;
/// Leaders cost little to move, but a new one takes some seconds to report its true load.
const LEADER_HISTORY: usize = 20;
/// When load starts or stops, shards report it a turn apart. So leaders move only after so many.
const UNEVEN_TURNS: u32 = 3;
/// No replica moves between two keepers whose loads are both within this share of the mean.
const TOLERANCE: f64 = 0.25;

/// What a keeper says of itself, every second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    pub is_fit: bool,
    /// The replicas that have recovered, with the epoch of each.
    pub members: BTreeMap<ShardId, u64>,
    /// The shards that it has copied as an understudy.
    pub prepared: BTreeSet<ShardId>,
    /// The shards that it leads, with the work that each finishes in a second.
    pub leads: BTreeMap<ShardId, u32>,
}

pub struct Steward {
    since: Moment,
    planned_at: Moment,
    censuses: BTreeMap<NodeId, (Census, Moment)>,
    /// Each shard's load at every turn, oldest first.
    history: BTreeMap<ShardId, VecDeque<u32>>,
    /// For how many turns on end some leader has been worth moving.
    uneven_turns: u32,
}

impl Steward {
    pub fn new(now: Moment) -> Self {
        Self {
            since: now,
            planned_at: now,
            censuses: BTreeMap::new(),
            history: BTreeMap::new(),
            uneven_turns: 0,
        }
    }

    /// Whether it has missed its turns, and so cannot tell a silent keeper from its own pause.
    pub fn has_lapsed(&self, now: Moment) -> bool {
        now - self.planned_at > FRESH
    }

    pub fn record(&mut self, now: Moment, from: NodeId, census: Census) {
        self.censuses.insert(from, (census, now));
    }

    /// `dead_after` is how long a keeper may be silent before its shards are given to others.
    pub fn plan(&mut self, now: Moment, view: &View, dead_after: Duration) -> Vec<Change> {
        self.planned_at = now;
        self.censuses.retain(|node, _| view.nodes.contains_key(node));
        self.record_loads(now);
        let survey = Survey { steward: self, now, view, dead_after };
        let mut placements = view.placement.clone();
        survey.anticipate_successors(&mut placements);
        let mut changes = survey.filled_seats();
        for (&shard, placement) in &view.placement {
            if let Some(to) = placement.understudy() {
                changes.extend(survey.follow_understudy(&mut placements, shard, to));
            }
        }
        while placements.values().filter(|placement| placement.filling.is_some()).count() < FILLING
            && let Some((at, to)) = survey.best_reseat(&placements)
        {
            let placement = placements.get_mut(&at.shard).expect("it was found there");
            let from = std::mem::replace(&mut placement.seats[usize::from(at.seat)], to);
            changes.push(match placement.filling.replace(at.seat) {
                _ if survey.is_dead(from) => Change::Reseat { at, to },
                // The seat is out of use already, so nothing is gained by waiting for a copy.
                Some(_) => Change::Vacate { at, to },
                None => Change::Prepare { at, to },
            });
        }
        let leader_move = survey.best_leader_move(&placements);
        self.uneven_turns = leader_move.map_or(0, |_| self.uneven_turns.saturating_add(1));
        changes
            .extend(leader_move.filter(|_| self.uneven_turns >= UNEVEN_TURNS).map(Change::Prefer));
        changes
    }

    fn record_loads(&mut self, now: Moment) {
        let fresh = self.censuses.values().filter(|(_, heard)| now - *heard < FRESH);
        for (shard, load) in fresh.flat_map(|(census, _)| &census.leads) {
            let history = self.history.entry(*shard).or_default();
            if history.len() == REPLICA_HISTORY {
                history.pop_front();
            }
            history.push_back(*load);
        }
    }
}

/// How much moving `weight` narrows the gap between two keepers, in units of that weight.
fn gain(loads: &Loads, weight: f64, from: NodeId, to: NodeId) -> f64 {
    if weight > 0.0 { (loads.on(from) - loads.on(to) - weight) / weight } else { -loads.on(to) }
}

fn median(history: &VecDeque<u32>, seconds: usize) -> u32 {
    let mut latest: Vec<_> = history.iter().rev().take(seconds).copied().collect();
    latest.sort_unstable();
    latest[latest.len() / 2]
}

type Placements = BTreeMap<ShardId, Placement>;

struct Survey<'a> {
    steward: &'a Steward,
    now: Moment,
    view: &'a View,
    dead_after: Duration,
}

/// The load on each keeper.
#[derive(Default)]
struct Loads {
    keepers: BTreeMap<NodeId, f64>,
}

impl Loads {
    fn on(&self, keeper: NodeId) -> f64 {
        self.keepers.get(&keeper).copied().unwrap_or(0.0)
    }
}

impl Survey<'_> {
    /// Counts a seat that is being vacated as its successor's, unless either keeper has since gone.
    fn anticipate_successors(&self, placements: &mut Placements) {
        for placement in placements.values_mut() {
            if let Some((seat, to)) = placement.filling.zip(placement.successor) {
                let holder = &mut placement.seats[usize::from(seat)];
                if self.view.nodes.contains_key(&to) && !self.is_dead(*holder) {
                    *holder = to;
                }
            }
        }
    }

    /// Gives an understudy its seat when it is prepared, and counts the seat as its own till then.
    fn follow_understudy(
        &self,
        placements: &mut Placements,
        shard: ShardId,
        to: NodeId,
    ) -> Option<Change> {
        let seat = self.seat_for(placements, shard, to);
        let placement = placements.get_mut(&shard)?;
        let has_heard_all = self.now - self.steward.since > FRESH;
        let Some(seat) = seat.filter(|_| self.is_available(to) || !has_heard_all) else {
            placement.successor = None;
            return has_heard_all.then_some(Change::Dismiss { shard, to });
        };
        let at = Seat { shard, epoch: placement.epoch(), seat: seat as u8 };
        let from = std::mem::replace(&mut placement.seats[seat], to);
        placement.filling = Some(at.seat);
        if !self.may_give_up(shard, seat) || !self.is_available(to) {
            None
        } else if self.is_dead(from) {
            Some(Change::Reseat { at, to })
        } else {
            self.census(to)?.prepared.contains(&shard).then_some(Change::Vacate { at, to })
        }
    }

    /// The seat that an understudy would best take now, if the move is still of any use.
    fn seat_for(&self, placements: &Placements, shard: ShardId, to: NodeId) -> Option<usize> {
        let (placement, weights) = (&placements[&shard], self.weights(REPLICA_HISTORY));
        let loads = self.loads(placements, &weights, |placement| placement.seats.to_vec());
        let has_dead = placement.seats.iter().any(|holder| self.is_dead(*holder));
        let mut best = None;
        for (seat, from) in placement.seats.into_iter().enumerate() {
            let must = self.view.draining.contains(&from) || self.is_dead(from);
            let zones = self.zones(placement, seat, to) - self.zones(placement, seat, from);
            let gain = gain(&loads, weights[&shard], from, to);
            let evens = zones == 0 && gain > 0.0 && seat != usize::from(placement.preferred);
            if (must || zones > 0 || evens)
                && has_dead == self.is_dead(from)
                && !self.leads_without_heir(shard, seat)
                && !self.shares_machine(placement, seat, to)
                && best.is_none_or(|(best, _)| (must, zones, gain) > best)
            {
                best = Some(((must, zones, gain), seat));
            }
        }
        best.map(|(_, seat)| seat)
    }

    fn filled_seats(&self) -> Vec<Change> {
        let filled = |(&shard, placement): (&ShardId, &Placement)| {
            let seat =
                placement.filling.filter(|seat| self.is_member(shard, usize::from(*seat)))?;
            let at = Seat { shard, epoch: placement.epoch(), seat };
            placement.successor.is_none().then_some(Change::Filled(at))
        };
        self.view.placement.iter().filter_map(filled).collect()
    }

    fn best_reseat(&self, placements: &Placements) -> Option<(Seat, NodeId)> {
        let weights = self.weights(REPLICA_HISTORY);
        let loads = self.loads(placements, &weights, |placement| placement.seats.to_vec());
        let filling: BTreeSet<NodeId> =
            placements.values().filter_map(|p| Some(p.seats[usize::from(p.filling?)])).collect();
        let keepers: Vec<_> = self.view.with_role(Role::Keeper).map(|(id, _)| id).collect();
        let mean = loads.keepers.values().sum::<f64>() / keepers.len() as f64;
        let excess = |node| loads.on(node) / mean - 1.0;
        let mut best = None;
        for (&shard, placement) in placements.iter().filter(|(s, p)| self.view.placement[s] == **p)
        {
            // A seat that is about to count as filled can wait a turn, and then have an understudy.
            let is_settling = |seat: usize| {
                placement.filling.is_some()
                    && placement.successor.is_none()
                    && self.is_member(shard, seat)
            };
            for seat in (0..REPLICAS).filter(|s| self.may_give_up(shard, *s) && !is_settling(*s)) {
                let from = placement.seats[seat];
                let must = placement.successor.is_some()
                    || self.view.draining.contains(&from)
                    || self.is_dead(from);
                let is_welcome = |to: &NodeId| {
                    self.is_available(*to)
                        && !filling.contains(to)
                        && !self.shares_machine(placement, seat, *to)
                };
                for to in keepers.iter().copied().filter(is_welcome) {
                    let zones = self.zones(placement, seat, to) - self.zones(placement, seat, from);
                    let gain = gain(&loads, weights[&shard], from, to);
                    let is_spare = placement.filling.is_none() && self.is_member(shard, seat);
                    let evens = zones == 0
                        && gain > WORTHWHILE
                        && excess(from).max(-excess(to)) > TOLERANCE
                        && seat != usize::from(placement.preferred);
                    let score = (must, zones, gain);
                    if (must || is_spare && (zones > 0 || evens))
                        && best.is_none_or(|(best, _)| score > best)
                    {
                        best = Some((
                            score,
                            (Seat { shard, epoch: placement.epoch(), seat: seat as u8 }, to),
                        ));
                    }
                }
            }
        }
        best.map(|(_, reseat)| reseat)
    }

    fn best_leader_move(&self, placements: &Placements) -> Option<Seat> {
        let weights = self.weights(LEADER_HISTORY);
        let leader = |placement: &Placement| placement.seats[usize::from(placement.preferred)];
        let loads = self.loads(placements, &weights, |placement| vec![leader(placement)]);
        let mut best = None;
        for (&shard, placement) in placements.iter().filter(|(_, p)| p.filling.is_none()) {
            for (seat, to) in placement.seats.into_iter().enumerate() {
                let gain = gain(&loads, weights[&shard], leader(placement), to);
                let is_ready = self.is_available(to) && self.is_member(shard, seat);
                if is_ready && gain > best.map_or(WORTHWHILE, |(best, _)| best) {
                    best = Some((gain, Seat { shard, epoch: placement.epoch(), seat: seat as u8 }));
                }
            }
        }
        best.map(|(_, seat)| seat)
    }

    /// The other two replicas must be whole, and a leader hands over before it leaves.
    fn may_give_up(&self, shard: ShardId, seat: usize) -> bool {
        let placement = &self.view.placement[&shard];
        (0..REPLICAS).all(|other| other == seat || self.is_member(shard, other))
            && placement.filling.is_none_or(|filling| usize::from(filling) == seat)
            && !self.leads(shard, seat)
    }

    fn leads(&self, shard: ShardId, seat: usize) -> bool {
        let census = self.census(self.view.placement[&shard].seats[seat]);
        census.is_some_and(|census| census.leads.contains_key(&shard))
    }

    /// As when all three holders are drained. The leader cannot go until a follower is replaced.
    fn leads_without_heir(&self, shard: ShardId, seat: usize) -> bool {
        let holders = self.view.placement[&shard].seats;
        self.leads(shard, seat) && holders.iter().all(|it| self.view.draining.contains(it))
    }

    fn loads(
        &self,
        placements: &Placements,
        weights: &BTreeMap<ShardId, f64>,
        bearers: impl Fn(&Placement) -> Vec<NodeId>,
    ) -> Loads {
        let mut loads = Loads::default();
        for (shard, placement) in placements {
            for node in bearers(placement) {
                *loads.keepers.entry(node).or_default() += weights[shard];
            }
        }
        loads
    }

    fn weights(&self, seconds: usize) -> BTreeMap<ShardId, f64> {
        let weigh = |&shard: &ShardId| {
            let load = self.steward.history.get(&shard).map_or(0, |it| median(it, seconds));
            (shard, if shard == ShardId::DIRECTORY { 0.0 } else { f64::from(load) + IDLE_LOAD })
        };
        self.view.placement.keys().map(weigh).collect()
    }

    /// How many zones the shard would span with `holder` in `seat`.
    fn zones(&self, placement: &Placement, seat: usize, holder: NodeId) -> i32 {
        let mut seats = placement.seats;
        seats[seat] = holder;
        let zones = seats.iter().filter_map(|node| self.view.nodes.get(node)?.zone.as_ref());
        zones.collect::<BTreeSet<_>>().len() as i32
    }

    fn shares_machine(&self, placement: &Placement, seat: usize, node: NodeId) -> bool {
        let machine = |node| self.view.nodes.get(node).map(|node| &node.machine);
        let mut others = placement.seats.iter().enumerate().filter(|(other, _)| *other != seat);
        placement.seats[seat] == node || others.any(|(_, other)| machine(other) == machine(&node))
    }

    /// One that an operator drains is given up as soon as it falls silent.
    fn is_dead(&self, node: NodeId) -> bool {
        let heard = self.steward.censuses.get(&node).map(|(_, heard)| *heard).into_iter();
        let patience = if self.view.draining.contains(&node) { FRESH } else { Duration::MAX };
        self.now - heard.fold(self.steward.since, Moment::max) > self.dead_after.min(patience)
    }

    fn is_available(&self, keeper: NodeId) -> bool {
        self.census(keeper).is_some_and(|census| census.is_fit)
            && !self.view.draining.contains(&keeper)
    }

    fn is_member(&self, shard: ShardId, seat: usize) -> bool {
        let placement = &self.view.placement[&shard];
        let census = self.census(placement.seats[seat]);
        census.is_some_and(|census| census.members.get(&shard) == Some(&placement.epoch()))
    }

    fn census(&self, keeper: NodeId) -> Option<&Census> {
        let (census, heard) = self.steward.censuses.get(&keeper)?;
        (self.now - *heard < FRESH).then_some(census)
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::view::{Node, Shape};

    use super::*;

    /// Reports for some seconds that shard 0 has this load, and counts the replicas to be moved.
    fn reseats(steward: &mut Steward, view: &View, seconds: u32, load: u32) -> usize {
        let mut changes = Vec::new();
        for _ in 0..seconds {
            let now = steward.planned_at + Duration::from_secs(1);
            for &node in view.nodes.keys() {
                let held = view.placement.iter().filter(|(_, it)| it.seats.contains(&node));
                let led = held.clone().filter(|(_, it)| it.seats[0] == node);
                let census = Census {
                    is_fit: true,
                    prepared: BTreeSet::new(),
                    members: held.map(|(shard, it)| (*shard, it.epoch())).collect(),
                    leads: led.map(|(shard, _)| (*shard, load * u32::from(shard.0 == 0))).collect(),
                };
                steward.record(now, node, census);
            }
            changes.extend(steward.plan(now, view, Duration::from_secs(120)));
        }
        changes
            .iter()
            .filter(|change| matches!(change, Change::Prepare { .. } | Change::Reseat { .. }))
            .count()
    }

    #[test]
    fn a_lasting_load_moves_replicas_and_a_burst_does_not() {
        let keeper = |number: u32| Node::named(&format!("keeper-{number}"), Role::Keeper);
        let shape = Shape { copies: 3, shards: 12 };
        let view = View::founding(shape, (0..6).map(keeper).collect());
        let steward = &mut Steward::new(Moment::default());
        assert_eq!(reseats(steward, &view, 300, 0), 0);
        assert_eq!(reseats(steward, &view, 120, 20_000), 0);
        assert!(reseats(steward, &view, 60, 20_000) > 0);
    }

    #[test]
    fn an_understudy_does_not_wait_for_a_leader_that_has_no_heir() {
        let keeper = |number: usize| Node {
            zone: Some(["a", "b", "c"][number % 3].into()),
            ..Node::named(&format!("keeper-{number}"), Role::Keeper)
        };
        let shape = Shape { copies: 3, shards: 1 };
        let mut view = View::founding(shape, (0..4).map(keeper).collect());
        // It is in the leader's zone, so that is the seat that it would best take.
        let (shard, understudy) = (ShardId(0), keeper(3).id());
        view.placement.get_mut(&shard).unwrap().successor = Some(understudy);
        view.draining.extend(view.placement[&shard].seats);
        let steward = &mut Steward::new(Moment::default());
        reseats(steward, &view, 1, 0);
        let now = steward.planned_at;
        let survey = Survey { steward, now, view: &view, dead_after: Duration::MAX };
        assert!(matches!(survey.seat_for(&view.placement, shard, understudy), Some(1 | 2)));
    }
}
