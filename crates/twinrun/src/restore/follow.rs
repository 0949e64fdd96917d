//! `twinrun restore --follow`: runs a warm standby, and prints its lag.

use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;
use twinrun_archive::{Location, Setback, Standby};
use twinrun_client::admin::{rfc3339, wall_clock};
use twinrun_proto::Timestamp;

use crate::remote::Output;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const PRINT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Progress {
    reached: Option<Timestamp>,
    problem: Option<String>,
}

#[derive(Serialize)]
struct Line<'a> {
    /// The time of the last cut that it has applied. There is none until it has first caught up.
    restorable_to: Option<String>,
    behind_s: Option<f64>,
    problem: Option<&'a str>,
}

/// It returns only with an error. The lag is printed by another thread than the standby's, so that it is
/// seen to grow while the archive hangs.
pub fn run(
    archive: &str,
    timeline: Option<&str>,
    dir: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let mut standby = Standby::open(Location::parse(archive)?, timeline, dir)?;
    let (tell, news) = mpsc::channel();
    thread::spawn(move || print_lag(&news, output));
    loop {
        let problem = match standby.catch_up() {
            Ok(()) => None,
            Err(Setback::Passing(error)) => Some(format!("{error:#}")),
            Err(Setback::Final(error)) => return Err(error),
        };
        let pause = if problem.is_some() { RETRY_AFTER } else { LOOK_EVERY };
        tell.send(Progress { reached: standby.reached(), problem })?;
        thread::sleep(pause);
    }
}

fn print_lag(news: &mpsc::Receiver<Progress>, output: Output) {
    let (mut progress, mut printed) = (Progress::default(), Instant::now());
    // A cut may be dated ahead, so its age is also measured by the monotonic clock.
    let mut reached_at = printed;
    loop {
        match news.recv_timeout(PRINT_EVERY.saturating_sub(printed.elapsed())) {
            Ok(newer) => {
                if newer.reached != progress.reached {
                    reached_at = Instant::now();
                }
                progress = newer;
            }
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {
                let behind = progress.reached.map(|it| reached_at.elapsed().max(wall_clock() - it));
                let line = Line {
                    restorable_to: progress.reached.map(rfc3339),
                    behind_s: behind.map(|it| it.as_millis() as f64 / 1000.0),
                    problem: progress.problem.as_deref(),
                };
                output.show_or_warn(&line, || line.describe());
                printed = Instant::now();
            }
        }
    }
}

impl Line<'_> {
    fn describe(&self) -> String {
        let lag = match self.restorable_to.as_ref().zip(self.behind_s) {
            Some((time, behind_s)) => format!("at {time}, {behind_s:.1} s behind"),
            None => "catching up".into(),
        };
        self.problem.map_or(lag.clone(), |problem| format!("{lag}: {problem}"))
    }
}
