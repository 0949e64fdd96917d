//! What one simulation is like.
//!
//! Each seed turns on only some of the troubles and some kinds of request. A run with everything on
//! keeps interrupting itself, and seldom gets deep into any one path.

use std::collections::BTreeSet;
use std::time::Duration;

use clap::ValueEnum;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use twinrun_keeper::{SplitLimits, Tuning};
use twinrun_proto::Name;
use twinrun_proto::quota::SendQuota;
use twinrun_proto::view::Shape;

use crate::workload::Kind;
use crate::{Dice, Disaster, Feature, Trouble};

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub shape: Shape,
    pub keepers: usize,
    /// How many hold each shard at the founding.
    pub first_replicas: usize,
    /// A keeper draws its number of lanes, between these, each time that it starts.
    pub least_lanes: u16,
    pub most_lanes: u16,
    /// The keepers are dealt to so many zones in turn. With 0 they have none.
    pub zones: usize,
    /// How many of them join a cluster that the others have founded.
    pub newcomers: usize,
    pub worker_machines: usize,
    /// Those beyond one for each machine share a machine with another.
    pub workers: usize,
    /// The first keeper runs on the first machine of the workers.
    pub shares_machine: bool,
    /// The fourth keeper runs on the machine of the third.
    pub pairs_keepers: bool,
    pub clients: usize,
    pub accounts: usize,
    pub bank_deduplicates: bool,
    /// Otherwise it tells every lookup that the payout is not found, which leaves it to the operator.
    pub bank_answers_lookups: bool,
    /// Before its troubles, a shard loses commits and an operator recovers it.
    pub loses_commits: bool,
    /// That shard splits in the commits that it loses, and the child loses none.
    pub loses_split: bool,
    /// These come before its troubles too.
    pub disasters: Vec<Disaster>,
    pub features: BTreeSet<Feature>,
    /// How often the archive gets a cut, and how often a base.
    pub cut_every: Duration,
    pub base_every: Duration,
    pub tuning: Tuning,
    /// That of the founding view.
    pub send_quota: SendQuota,
    /// A message's way from one machine to another.
    pub latency: Duration,
    /// Delays stay within a tenth of their typical length, and have no long tail.
    pub is_steady: bool,
    /// How long a lane gathers inputs before it flushes.
    pub batching: Duration,
    /// Whether it acts as a busy lane does: on proofs while it gathers, and on its log ahead of a flush.
    pub forwards: bool,
    /// How long a lane is told that it has worked on each input. No time passes for that.
    pub input_work: Option<Duration>,
    /// A sync of the log.
    pub sync: Duration,
    /// The saving of a checkpoint.
    pub save: Duration,
    /// How many times a trouble strikes.
    pub rounds: usize,
    pub troubles: Vec<Trouble>,
    pub(crate) kinds: Vec<Kind>,
    /// Print every logged event.
    pub shows_events: bool,
    /// Print every message too.
    pub shows_messages: bool,
}

impl Plan {
    /// Three keepers with one shard, default settings, and no trouble: a stage for scripts.
    pub fn calm(seed: u64) -> Self {
        Self {
            seed,
            shape: Shape { copies: 3, shards: 1 },
            keepers: 3,
            first_replicas: 3,
            least_lanes: 1,
            most_lanes: 1,
            zones: 0,
            newcomers: 0,
            worker_machines: 6,
            workers: 6,
            shares_machine: false,
            pairs_keepers: false,
            clients: 1,
            accounts: 4,
            bank_deduplicates: false,
            bank_answers_lookups: false,
            loses_commits: false,
            loses_split: false,
            disasters: Vec::new(),
            features: BTreeSet::new(),
            cut_every: Duration::from_millis(200),
            base_every: Duration::from_secs(86_400),
            // Scripts get a replica to copy a snapshot by keeping it away.
            tuning: Tuning { log_hold_time: Duration::ZERO, ..Tuning::default() },
            send_quota: SendQuota::default(),
            latency: Duration::from_micros(500),
            is_steady: false,
            batching: Duration::ZERO,
            forwards: false,
            input_work: None,
            sync: Duration::from_micros(500),
            save: Duration::from_millis(20),
            rounds: 0,
            troubles: Vec::new(),
            kinds: Kind::LEDGER.to_vec(),
            shows_events: false,
            shows_messages: false,
        }
    }

    pub fn random(seed: u64) -> Self {
        Self::plain(seed).with_random_features()
    }

    /// With some of the features that go with this plan, and in every other seed with a disaster.
    #[must_use]
    pub fn with_random_features(self) -> Self {
        let dice = &mut Dice::seed_from_u64(self.seed.rotate_left(32));
        let plan = Self {
            cut_every: Duration::from_millis(pick(dice, &[200, 1000, 1000])),
            base_every: Duration::from_secs(pick(dice, &[20, 86_400])),
            send_quota: send_quota(self.seed),
            ..self
        };
        let has_disaster = !plan.loses_commits && dice.random();
        let mut features = Feature::value_variants().to_vec();
        features.retain(|feature| match feature {
            // An archive would demand a restore, for which the checks of that recovery do not allow.
            Feature::Archive if plan.loses_commits => false,
            // A restored spare doubts the work that it is given, however late. That is a known issue.
            Feature::Spare if has_disaster => false,
            // It has dice of its own, so that the seeds without it stay what tests have pinned.
            Feature::Dockets => Dice::seed_from_u64(!plan.seed).random_bool(feature.share()),
            _ => dice.random_bool(feature.share()),
        });
        let plan = features.into_iter().fold(plan, Self::with);
        let count = if has_disaster { pick(dice, &[1, 1, 1, 1, 2]) } else { 0 };
        (0..count).map(|_| pick(dice, Disaster::value_variants())).fold(plan, Self::with_disaster)
    }

    /// Only the ledger and the errands, under the seed's own troubles.
    pub fn plain(seed: u64) -> Self {
        let dice = &mut Dice::seed_from_u64(!seed);
        let copies = pick(dice, &[2, 3]);
        let keepers = pick(dice, &[3, 3, 3, 4, 5, 6]);
        let lanes = pick(dice, &[1, 1, 2]);
        let worker_machines = 2 * usize::from(copies) + pick(dice, &[0, 1, 1, 3]);
        let micros = |dice: &mut Dice, choices| Duration::from_micros(pick(dice, choices));
        let troubles = match dice.random_range(0..10) {
            0 => some_of(dice, Trouble::FAILOVERS, 0.6),
            1..5 => some_of(dice, Trouble::ALL, 0.12),
            _ => some_of(dice, Trouble::ALL, 0.4),
        };
        Self {
            most_lanes: lanes + 1,
            shape: Shape { copies, shards: lanes * pick(dice, &[1, 2, 2, 3]) },
            keepers,
            newcomers: pick(dice, &[0, keepers - 3]),
            worker_machines,
            workers: worker_machines + pick(dice, &[0, 0, 2]),
            shares_machine: troubles.contains(&Trouble::MachineClock),
            clients: dice.random_range(1..=3),
            accounts: pick(dice, &[1, 3, 6, 20]),
            bank_deduplicates: dice.random_ratio(1, 8),
            bank_answers_lookups: seed % 7 < 3,
            tuning: Tuning { distant_delay: distant_delay(seed), ..tuning(dice) },
            latency: micros(dice, &[50, 500, 500, 2000]),
            batching: micros(dice, &[0, 0, 100, 1000]),
            forwards: !seed.is_multiple_of(3),
            sync: micros(dice, &[100, 1000, 1000, 8000]),
            save: micros(dice, &[200, 10_000, 200_000]),
            rounds: dice.random_range(4..24),
            troubles,
            kinds: [some_of(dice, Kind::LEDGER, 0.6), some_of(dice, Kind::ERRANDS, 0.3)].concat(),
            loses_commits: seed % 16 == 15,
            ..Self::calm(seed)
        }
    }

    /// As [`Plan::plain`], but some messages are replaced by others that decode.
    pub fn fuzzing(seed: u64) -> Self {
        let mut plan = Self::plain(seed);
        plan.troubles.extend(std::iter::repeat_n(Trouble::Garbling, plan.troubles.len()));
        plan
    }

    #[must_use]
    pub fn with(mut self, feature: Feature) -> Self {
        if self.features.insert(feature) {
            feature.shape(&mut self);
        }
        self
    }

    #[must_use]
    pub fn with_disaster(mut self, disaster: Disaster) -> Self {
        self.disasters.push(disaster);
        if disaster.needs_archive() { self.with(Feature::Archive) } else { self }
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
    }

    /// It is added once for every so many that the plan has.
    pub(crate) fn add_trouble(&mut self, trouble: Trouble, for_every: usize) {
        let share = self.troubles.len().div_ceil(for_every);
        self.troubles.extend(std::iter::repeat_n(trouble, share));
    }

    #[must_use]
    pub fn with_lost_split(self) -> Self {
        Self { loses_commits: true, loses_split: true, ..self }
    }

    pub(crate) fn machine_of_keeper(&self, keeper: &str) -> Name {
        match keeper {
            "keeper-0" if self.shares_machine => "machine-0".into(),
            "keeper-3" if self.pairs_keepers => "keeper-2".into(),
            _ => keeper.into(),
        }
    }

    /// Whether nothing but keepers' processes ever fails.
    pub fn has_only_failovers(&self) -> bool {
        let is_failover = |trouble| Trouble::FAILOVERS.contains(trouble);
        !self.troubles.is_empty() && self.troubles.iter().all(is_failover)
    }
}

/// In some seeds a few sends fill it, although no operator could set so little.
fn send_quota(seed: u64) -> SendQuota {
    if seed % 11 == 10 { SendQuota { bytes: 8 << 10 } } else { SendQuota::default() }
}

/// Most timers are distant. The seeds with the longest delay load them well ahead of their time.
fn distant_delay(seed: u64) -> Duration {
    Duration::from_millis([0, 0, 1, 20, 400][(seed % 5) as usize])
}

fn tuning(dice: &mut Dice) -> Tuning {
    let checkpoint_bytes = pick(dice, &[500, 4000, 30_000, 1 << 20]);
    let checkpoint_interval = Duration::from_millis(pick(dice, &[100, 1000, 60_000]));
    let (retained_log_bytes, hold_s) = pick(dice, &[(0, 0), (2000, 0), (20_000, 2), (1 << 20, 60)]);
    Tuning {
        checkpoint_bytes,
        checkpoint_interval,
        retained_log_bytes,
        log_hold_time: Duration::from_secs(hold_s),
        cached_log_bytes: pick(dice, &[0, 2000, 1 << 20]),
        chunk_bytes: pick(dice, &[200, 2000, 1 << 17]),
        scrub_interval: Duration::from_millis(pick(dice, &[300, 2000, 10_000])),
        open_invocations: pick(dice, &[8, 1000, 1000, 1000]),
        waiting_calls: 8,
        keeper_dead_after: Duration::from_secs(pick(dice, &[1, 3, 120])),
        split: SplitLimits {
            window: Duration::from_millis(pick(dice, &[300, 5000])),
            ..Tuning::default().split
        },
        ..Tuning::default()
    }
}

pub(crate) fn pick<T: Clone>(dice: &mut Dice, choices: &[T]) -> T {
    choices.choose(dice).expect("there is a choice").clone()
}

/// At least one.
pub(crate) fn some_of<T: Copy>(dice: &mut Dice, all: &[T], share: f64) -> Vec<T> {
    let some: Vec<T> = all.iter().copied().filter(|_| dice.random_bool(share)).collect();
    if some.is_empty() { vec![pick(dice, all)] } else { some }
}
