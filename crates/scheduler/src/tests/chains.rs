//! Runs that are sent to a crew before the entity's last one is back.

use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_proto::codec;
use twinrun_proto::fault::FaultKind;
use twinrun_proto::request::Record;

use super::leader::step;
use super::ms;
use super::rig::Rig;
use crate::{Ended, Input, Job, Past, Stop, Ticket};

/// Hands in each run a moment after the one before. Returns how each ended, with the entity's total.
fn chain(rig: &mut Rig, runs: &[&[(&str, &str)]], wait: Duration) -> Vec<(Stop, Option<String>)> {
    let ticket = |number| Ticket { shard: ShardId(0), term: 1, number };
    rig.captured = Some(Vec::new());
    for (number, steps) in (1..).zip(runs) {
        let steps = &mut steps.iter().map(|(handler, body)| step("a", handler, body, 0)).collect();
        let after = rig.scheduler.predecessor(ticket(number - 1));
        assert_eq!(after.is_some(), number > 1);
        let input = after.map_or(Input::Record(&[]), Input::After);
        rig.scheduler.run(Job {
            ticket: ticket(number),
            input,
            steps,
            past: &Past::default(),
            shared: &Default::default(),
        });
        rig.run_for(Duration::from_micros(20));
    }
    rig.run_for(wait);
    rig.captured.as_mut().unwrap().sort_by_key(Ended::ticket);
    let describe = |ended| {
        let Ended::Run(run) = ended else { panic!("not a run") };
        let state = codec::decode::<Record>(run.output()).ok().filter(|_| !run.agreed.is_empty());
        (run.stop, state.map(|record| String::from_utf8(record.value.into()).unwrap()))
    };
    rig.captured.take().unwrap().into_iter().map(describe).collect()
}

fn total(total: u64) -> (Stop, Option<String>) {
    (Stop::Together, Some(format!(r#"{{"total":{total}}}"#)))
}

const ABANDONED: (Stop, Option<String>) = (Stop::Abandoned, None);

#[test]
fn runs_in_a_row_take_one_round_trip_and_each_starts_from_the_last_commit() {
    let mut rig = Rig::new(3, 15);
    rig.latency = ms(1);
    let runs: [&[_]; 3] = [&[("add", "1"), ("add", "2")], &[("spoil", "50")], &[("add", "4")]];
    assert_eq!(chain(&mut rig, &runs, Duration::from_micros(2200)), [3, 3, 7].map(total));
}

#[test]
fn a_run_waits_at_its_crew_for_a_predecessor_that_looks_something_up() {
    let runs: [&[_]; 2] = [&[("ask_in_turn", "1")], &[("add", "1")]];
    assert_eq!(chain(&mut Rig::new(3, 6), &runs, ms(4)), [4, 5].map(total));
}

#[test]
fn the_runs_behind_one_that_stops_early_are_abandoned() {
    let runs: [&[_]; 3] = [&[("ask_in_turn", "1"), ("add", "9")], &[("add", "1")], &[("add", "1")]];
    assert_eq!(chain(&mut Rig::new(3, 6), &runs, ms(4)), [total(4), ABANDONED, ABANDONED]);
}

#[test]
fn a_divergence_is_charged_to_no_run_behind_it() {
    let mut rig = Rig::new(3, 3);
    rig.inject(1, FaultKind::FlipWrite, Some(1));
    let ends = chain(&mut rig, &[&[("add", "1")], &[("add", "1")]], ms(2));
    assert!(matches!(ends[0].0, Stop::Diverged { evidence: Some(_), .. }));
    assert_eq!((&ends[1], rig.reports().len()), (&ABANDONED, 1));
}

#[test]
fn a_paused_copy_costs_the_runs_behind_the_first_one_more_dispatch() {
    let with_paused = |worker: usize| {
        let mut rig = Rig::new(3, 4);
        rig.hosts[worker].paused_until = rig.moment + ms(900);
        chain(&mut rig, &[&[("add", "1")], &[("add", "1")]], ms(5))
    };
    let in_crew = (0..4).map(with_paused).filter(|ends| *ends == [total(1), ABANDONED]);
    assert_eq!(in_crew.count(), 3);
}
