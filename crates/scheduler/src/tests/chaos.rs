//! Everything that looks like a bad machine or a bad request, and is neither, all at once.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::divergence::Cause;
use twinrun_proto::fault::FaultKind::{FlipCall, FlipRead, FlipWrite, WrongResult};
use twinrun_proto::fault::{Fault, Pattern};

use super::leader::End;
use super::ms;
use super::rig::Rig;

fn disturb(rig: &mut Rig) {
    let worker = rig.rng.random_range(0..rig.hosts.len());
    let span = ms([2, 10, 50, 400, 7000][rig.rng.random_range(0..5)]);
    let skew_s = rig.rng.random_range(-10..=10);
    match rig.rng.random_range(0..12) {
        0..3 => rig.hosts[worker].paused_until = rig.moment + span,
        3 => rig.kill(worker),
        4 => _ = rig.muted.insert(worker),
        5 => rig.hosts[worker].skew_s = skew_s,
        6 => rig.skew_s = skew_s,
        7 => rig.paused_until = rig.moment + span,
        8 => (rig.loss, rig.repeats, rig.jitter) = (0.1, 0.1, ms(2)),
        _ => heal(rig),
    }
}

fn heal(rig: &mut Rig) {
    (rig.loss, rig.repeats, rig.jitter, rig.skew_s) = Default::default();
    rig.muted.clear();
    for host in &mut rig.hosts {
        host.skew_s = 0;
        if host.dead {
            host.restart();
        }
    }
}

#[test]
fn without_corruption_all_commits_and_nobody_is_blamed() {
    for seed in 0..60 {
        let mut rig = Rig::new(2 + (seed % 2) as u8, [6, 9, 15][seed as usize % 3]);
        rig.rng = ChaCha8Rng::seed_from_u64(seed);
        rig.leader.expects_timeouts = true;
        for _ in 0..40 {
            rig.load(&["add", "ask_first", "ask_in_turn"], ms(5));
            disturb(&mut rig);
            let lull = ms([0, 5, 300][rig.rng.random_range(0..3)]);
            rig.run_for(lull);
        }
        heal(&mut rig);
        rig.settle();
        rig.run_for(ms(10_000));
        let other = rig.leader.invocations.iter().find(|i| i.end != Some(End::Committed));
        assert_eq!(other.map(|invocation| &invocation.end), None, "seed {seed}");
        assert_eq!(rig.divergences(), 0, "seed {seed}: {:?}", rig.reports());
        assert!(rig.view.machines.is_empty(), "seed {seed}: {:?}", rig.reports());
        let pool = &rig.scheduler.cx.pool;
        let is_free = |at| pool.get(rig.id(at)).is_some_and(|w| w.load == 0 && w.probe.is_none());
        assert!((0..rig.hosts.len()).all(is_free), "seed {seed}");
    }
}

#[test]
fn one_corrupt_worker_is_never_taken_for_a_nondeterministic_handler() {
    let mut diverged = 0;
    for seed in 0..60 {
        let mut rig = Rig::new(2 + (seed % 2) as u8, [6, 9, 15][seed as usize % 3]);
        rig.rng = ChaCha8Rng::seed_from_u64(seed);
        rig.leader.expects_timeouts = true;
        let kind = [FlipRead, FlipWrite, FlipCall, WrongResult][rig.rng.random_range(0..4)];
        let rate = [1.0, 0.3, 0.02][rig.rng.random_range(0..3)];
        let pattern = [Pattern::Bit, Pattern::Mask][rig.rng.random_range(0..2)];
        for round in 0..20 {
            if round == 5 {
                rig.hosts[0].faults.inject(Fault { rate, pattern, ..Fault::always(kind) });
            }
            rig.load(&["add", "ask_first", "ask_in_turn"], ms(5));
            disturb(&mut rig);
            let lull = ms([0, 5, 300][rig.rng.random_range(0..3)]);
            rig.run_for(lull);
        }
        heal(&mut rig);
        rig.run_for(ms(10_000));
        let reports = rig.reports();
        assert!(reports.iter().all(|it| it.cause != Cause::Handler), "seed {seed}: {reports:?}");
        diverged += usize::from(!reports.is_empty());
    }
    assert!(diverged >= 30, "{diverged}");
}
