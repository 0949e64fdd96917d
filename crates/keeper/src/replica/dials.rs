//! Whether callers can reach this keeper, going by what its peers find when they dial it.
//!
//! A keeper can replicate and run handlers over links that it has dialled itself. So nothing else
//! would show that it leads shards which serve nobody.

use std::time::Duration;

use twinrun_proto::Moment;

/// Failures count once they have kept arriving for so long. Those that piled up while this process
/// was paused all arrive at once.
const FAILING_FOR: Duration = Duration::from_secs(2);
/// A peer reports again within this time, even if each of its dials times out.
const REPORT_LASTS: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Dials {
    /// When the first and the last of the failures since the last success were reported.
    failures: Option<(Moment, Moment)>,
}

impl Dials {
    /// One success is enough, as a peer's failure may be that peer's fault.
    pub fn note(&mut self, now: Moment, has_connected: bool) {
        let did_all_fail = self.all_fail(now);
        let first = self.recent_failures(now).map_or(now, |(first, _)| first);
        self.failures = (!has_connected).then_some((first, now));
        if self.all_fail(now) && !did_all_fail {
            tracing::error!("no peer can dial this keeper's listed address, so it hands over");
        }
    }

    pub fn all_fail(&self, now: Moment) -> bool {
        self.recent_failures(now).is_some_and(|(first, last)| last - first >= FAILING_FOR)
    }

    fn recent_failures(&self, now: Moment) -> Option<(Moment, Moment)> {
        self.failures.filter(|(_, last)| now - *last < REPORT_LASTS)
    }
}

#[test]
fn only_lasting_failures_that_no_peer_contradicts_count() {
    let at = |seconds| Moment::default() + Duration::from_secs(seconds);
    for (reports, asked, all_fail) in [
        (&[(1, false), (4, false)][..], 4, true),
        (&[(1, false), (4, false)], 11, false),
        (&[(4, false), (4, false), (4, false)], 8, false),
        (&[(1, false), (2, true), (4, false)], 4, false),
        (&[(1, false), (9, false)], 9, false),
    ] {
        let mut dials = Dials::default();
        reports
            .iter()
            .for_each(|(seconds, has_connected)| dials.note(at(*seconds), *has_connected));
        assert_eq!(dials.all_fail(at(asked)), all_fail, "{reports:?}");
    }
}
