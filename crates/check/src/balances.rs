//! Promises 3, 4 and 6: every balance and every decline that a client saw fits the account's order.
//!
//! Take away the commits that clients were told of, and what is left of a state is the work of
//! unseen commits. Matching those to versions one by one is a subset-sum problem, so this bounds
//! their number and their sum instead: by those that must have ended before the state was seen, and
//! those that may have begun. With none under way the bounds meet, and the check is exact.

use std::ops::{Add, RangeInclusive};

use crate::account::{Account, Shortfall, Sighting, Unseen};
use crate::{Check, Micros, Report};

/// A sighting, split into the work of seen and of unseen commits.
struct Point {
    /// The opening balance plus every seen change so far.
    seen: i64,
    unseen: i64,
    unseen_commits: i64,
}

pub fn check(account: &Account<'_>, report: &mut Report) {
    let timeline = Timeline::new(&account.unseen);
    let points = points(account);
    let mut fail = |what: &str, sighting: &Sighting| {
        report.fail(Check::Balances, account.name, format_args!("{what}: {sighting:?}"));
    };
    for (nth, (sighting, point)) in account.sightings.iter().zip(&points).enumerate() {
        let before = &points[nth.saturating_sub(1)];
        let bounds = timeline.between(sighting.began, sighting.ended);
        if sighting.state.balance < 0 {
            fail("overdrawn", sighting);
        } else if point.unseen_commits == before.unseen_commits && point.unseen != before.unseen {
            fail("the balance does not follow from the version before", sighting);
        } else if sighting.ended == Micros::MAX {
            // The closing state is judged by the books.
        } else if !bounds.commits.contains(point.unseen_commits) {
            fail("the version misses a delivered send, or counts a commit too many", sighting);
        } else if !bounds.change.contains(point.unseen) {
            fail("the balance misses a delivered send, or has money from nowhere", sighting);
        }
    }
    check_shortfalls(account, &points, &timeline, report);
}

fn points(account: &Account<'_>) -> Vec<Point> {
    let (mut seen, mut seen_version) = (account.opening.balance, account.opening.version);
    let split = |sighting: &Sighting| {
        seen = seen.wrapping_add(sighting.change.unwrap_or(0));
        seen_version += u64::from(sighting.change.is_some());
        let unseen_commits = sighting.state.version.wrapping_sub(seen_version).cast_signed();
        Point { seen, unseen: sighting.state.balance.wrapping_sub(seen), unseen_commits }
    };
    account.sightings.iter().map(split).collect()
}

/// A decline needs an instant, while its call was open, at which the money was not there.
fn check_shortfalls(account: &Account, points: &[Point], timeline: &Timeline, report: &mut Report) {
    // For each sighting, the earliest time by which the account is known to have reached it.
    let mut reached: Vec<Micros> = account.sightings.iter().map(|s| s.ended).collect();
    for nth in (1..reached.len()).rev() {
        reached[nth - 1] = reached[nth - 1].min(reached[nth]);
    }
    // Only a repair takes money away unseen. Without one, the unseen sum never falls.
    let only_grows = account.unseen.iter().all(|unseen| *unseen.meanwhile.start() >= 0);
    for &Shortfall { key, amount, began, ended } in &account.shortfalls {
        let delivered = timeline.between(began, ended).change.least;
        let from = reached.partition_point(|&at| at < began).saturating_sub(1);
        let was_short = (account.sightings[from..].iter().zip(&points[from..]))
            .take_while(|(sighting, _)| sighting.change.is_none() || sighting.began <= ended)
            .any(|(_, point)| {
                let unseen = if only_grows { point.unseen.max(delivered) } else { delivered };
                point.seen.saturating_add(unseen) < amount
            });
        if !was_short {
            let detail = format_args!("{key:?} was declined {amount}, which the account held");
            report.fail(Check::Balances, account.name, detail);
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Span {
    least: i64,
    most: i64,
}

#[derive(Clone, Copy, Default)]
struct Bounds {
    commits: Span,
    change: Span,
}

/// Running totals of how the bounds widen as unseen commits begin, and narrow as they end.
struct Timeline {
    begun: Vec<(Micros, Bounds)>,
    ended: Vec<(Micros, Bounds)>,
}

impl Timeline {
    fn new(unseen: &[Unseen]) -> Self {
        let widen = |u: &Unseen| {
            let commits = Span { least: 0, most: *u.commits.end() };
            (u.began, Bounds { commits, change: Span::of(&u.meanwhile) })
        };
        let narrow = |u: &Unseen| {
            let commits = Span { least: *u.commits.start(), most: 0 };
            let least = u.change.start() - u.meanwhile.start();
            let most = u.change.end() - u.meanwhile.end();
            (u.ended, Bounds { commits, change: Span { least, most } })
        };
        Self { begun: totals(unseen.iter().map(widen)), ended: totals(unseen.iter().map(narrow)) }
    }

    /// What unseen commits may have done to a state that was seen between these two times.
    fn between(&self, began: Micros, ended: Micros) -> Bounds {
        let total = |steps: &[(Micros, Bounds)], count: usize| {
            count.checked_sub(1).map(|last| steps[last].1).unwrap_or_default()
        };
        total(&self.begun, self.begun.partition_point(|(at, _)| *at <= ended))
            + total(&self.ended, self.ended.partition_point(|(at, _)| *at < began))
    }
}

fn totals(steps: impl Iterator<Item = (Micros, Bounds)>) -> Vec<(Micros, Bounds)> {
    let mut steps: Vec<_> = steps.collect();
    steps.sort_unstable_by_key(|(at, _)| *at);
    for nth in 1..steps.len() {
        steps[nth].1 = steps[nth - 1].1 + steps[nth].1;
    }
    steps
}

impl Span {
    fn of(range: &RangeInclusive<i64>) -> Self {
        Self { least: *range.start(), most: *range.end() }
    }

    fn contains(self, value: i64) -> bool {
        (self.least..=self.most).contains(&value)
    }
}

impl Add for Bounds {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let sum = |a: Span, b: Span| Span { least: a.least + b.least, most: a.most + b.most };
        Self { commits: sum(self.commits, other.commits), change: sum(self.change, other.change) }
    }
}
