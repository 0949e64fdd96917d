//! Runs a test's simulations on several threads, as a suite lasts as long as its longest test.

use std::panic::resume_unwind;

use parking_lot::Mutex;

/// Other tests run at the same time, and each simulation holds a whole cluster in memory.
const THREADS: usize = 10;

/// What `run` gives for each case, in the order of the cases. A panic keeps its message.
pub fn side_by_side<Case: Send, Ending: Send>(
    cases: impl IntoIterator<Item = Case>,
    run: impl Fn(Case) -> Ending + Sync,
) -> impl Iterator<Item = Ending> {
    let cases = Mutex::new(Vec::from_iter(cases).into_iter().enumerate());
    let next = || cases.lock().next();
    let work = || Vec::from_iter(std::iter::from_fn(next).map(|(nth, case)| (nth, run(case))));
    let mut endings: Vec<_> = std::thread::scope(|scope| {
        let threads = [(); THREADS].map(|()| scope.spawn(work));
        let ended = threads.into_iter().map(|it| it.join());
        ended.flat_map(|it| it.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    });
    endings.sort_by_key(|(nth, _)| *nth);
    endings.into_iter().map(|(_, ending)| ending)
}
