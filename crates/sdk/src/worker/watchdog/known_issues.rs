//! An open bug. The test asserts the right behaviour, and is expected to fail.

use twinrun_proto::Seal;

use super::{Alarm, TICK, Watchdog};

/// Leaders withhold only what is named, so the closure of `cx.thread` starts again on each new process.
#[test]
#[should_panic(expected = "only the victim is named")]
fn known_issue_a_deadlocked_closure_is_named_when_a_sound_handler_hangs_on_its_lock() {
    let (watchdog, deadlocked, victim) = (Watchdog::new(usize::MAX / 2), Seal(1), Seal(2));
    let (closure, handler) = (watchdog.watch(600 * TICK), watchdog.watch(50 * TICK));
    closure.work_for(deadlocked.into());
    handler.work_for(victim.into());
    let alarm_within = |ticks| (0..ticks).find_map(|_| watchdog.inspect(|_| None));
    closure.during(|| {
        assert_eq!(alarm_within(10), None);
        handler.during(|| {
            assert_eq!(alarm_within(1000), Some(Alarm::Hung));
            watchdog.name_culprit(Alarm::Hung);
        });
    });
    let named = Vec::from_iter(watchdog.culprit().into_iter().map(|(it, _)| it.request));
    assert!(!named.is_empty());
    assert!(named.contains(&deadlocked), "only the victim is named");
}
