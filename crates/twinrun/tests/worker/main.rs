//! A worker process keeps its word on effects through lost links, shutdown and bad handlers.

#[cfg(target_os = "linux")]
mod faulty_files;
mod rig;

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rig::{Link, Rig, WORKER, eventually, pay};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twinrun_local::Signal;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::effect::{EffectKey, Fate, Setback, Token, Unsent};
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::worker::{FromWorker, Pong, ToWorker};
use twinrun_proto::{InvocationId, Seal, ShardId};

const LONG: Duration = Duration::from_secs(60);

fn is_paid(fate: Fate) -> bool {
    matches!(fate, Fate::Answered(answer) if answer.ends_with(b"paid"))
}

#[tokio::test]
async fn an_answer_reaches_the_leader_that_took_over() {
    let rig = Rig::start(&[]).await;
    let old = rig.link().await;
    let claim = old.claim(0, "bank", LONG);
    let payout = rig.payout().await;
    drop(old);

    let mut new = rig.link().await;
    new.sender.send(&ToWorker::Claim(claim.clone()));
    assert_eq!(new.fate().await, Fate::InFlight);
    pay(payout).await;
    assert!(is_paid(new.fate().await));
    assert!(is_paid(new.inquire(&claim).await));
}

#[tokio::test]
async fn a_late_answer_follows_an_unknown() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    link.claim(0, "bank", Duration::from_secs(2));
    let payout = rig.payout().await;
    assert_eq!(link.fate().await, Fate::Overdue);
    pay(payout).await;
    assert!(is_paid(link.fate().await));
}

#[tokio::test]
async fn a_worker_hangs_up_on_a_stalled_attempt_whose_answer_nobody_needs() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let claim = link.claim(0, "bank", Duration::from_secs(2));
    let mut payout = rig.payout().await;
    assert_eq!(link.fate().await, Fate::Overdue);
    link.acknowledge(&claim);
    assert!(matches!(eventually(payout.read(&mut [0])).await, Ok(0) | Err(_)));
    assert!(matches!(link.fate().await, Fate::Unanswered { .. }));
}

#[tokio::test]
async fn one_worker_holds_five_thousand_effects_open() {
    assert!(rlimit::increase_nofile_limit(6000).unwrap() >= 6000, "needs 6,000 open files");
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let mut payouts = Vec::new();
    for number in 0..5000 {
        link.claim(number, "bank", 10 * LONG);
        payouts.push(rig.payout().await);
    }
    for payout in payouts {
        pay(payout).await;
        assert!(is_paid(link.fate().await));
    }
}

#[tokio::test]
async fn a_claim_for_a_missing_service_is_unsent_and_says_why() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    link.claim(0, "post", LONG);
    let why = "this worker has no service named post".into();
    assert_eq!(link.fate().await, Fate::Unsent(Unsent::Unreachable(why)));
}

#[tokio::test]
async fn sigterm_finishes_open_effects_and_takes_no_more() {
    let mut rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let sent = link.claim(0, "bank", LONG);
    let payout = rig.payout().await;

    rig.cluster.signal(WORKER, Signal::TERM).unwrap();
    assert!(matches!(link.next().await, FromWorker::Pong(Pong { number: 0, draining: true, .. })));
    let handed_back = link.claim(1, "bank", LONG);
    assert_eq!(link.fate().await, Fate::Unsent(Unsent::HandedBack));
    pay(payout).await;
    assert!(is_paid(link.fate().await));
    link.acknowledge(&sent);
    link.acknowledge(&handed_back);

    let (_, status) = eventually(async {
        loop {
            match rig.cluster.reap().pop() {
                Some(ended) => return ended,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await;
    assert!(status.success(), "{status}");
}

#[tokio::test]
async fn a_hung_handler_costs_a_restart_and_no_outcome() {
    let rig = Rig::start(&["--hang-limit-ms", "500", "--threads", "1"]).await;
    let mut hung = rig.link().await;
    let (claim, before) = (hung.claim(0, "bank", LONG), hung.hello);
    let payout = rig.payout().await;
    let culprit = rig.dispatch(&hung, "hang");
    assert!(matches!(hung.next().await, FromWorker::Pong(Pong { draining: true, .. })));

    let mut draining = rig.link().await;
    assert_eq!(draining.hello.incident.map(|incident| incident.request), Some(culprit));
    assert_eq!(draining.inquire(&claim).await, Fate::InFlight);
    pay(payout).await;
    assert!(is_paid(draining.fate().await));
    draining.acknowledge(&claim);
    draining.closed().await;

    let mut fresh = rig.link().await;
    assert!(fresh.hello.incarnation != before.incarnation && !fresh.hello.draining);
    assert_eq!(fresh.hello.build, before.build);
    fresh.sender.send(&ToWorker::Claim(claim));
    assert_eq!(fresh.fate().await, Fate::SenderLost);
    rig.dispatch(&fresh, "panic");
    assert!(matches!(fresh.next().await, FromWorker::Reports { .. }));
}

#[tokio::test]
async fn a_handler_that_crashes_while_it_prints_costs_only_a_restart() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let culprit = rig.dispatch(&link, "abort_while_printing");
    assert!(matches!(link.next().await, FromWorker::Pong(Pong { draining: true, .. })));
    link.closed().await;
    assert_eq!(rig.link().await.hello.incident.map(|incident| incident.request), Some(culprit));
}

#[tokio::test]
async fn the_first_panics_backtrace_is_printed_by_another_thread() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let mut rig = Rig::start(&[]).await;
    rig.cluster.kill(WORKER).unwrap();
    let argv = &rig.cluster.manifest().node(WORKER).unwrap().argv;
    let mut command = tokio::process::Command::new(&argv[0]);
    command.args(&argv[1..]).env("RUST_BACKTRACE", "1").stderr(std::process::Stdio::piped());
    let mut worker = command.kill_on_drop(true).spawn().unwrap();
    let mut log = BufReader::new(worker.stderr.take().unwrap()).lines();
    let mut await_line = async |text: &str| {
        while !eventually(log.next_line()).await.unwrap().unwrap().contains(text) {}
    };
    let link = rig.link().await;
    rig.dispatch(&link, "panic");
    for text in ["a handler panicked at", "of the first handler that panicked", "twinrun_handler::"]
    {
        await_line(text).await;
    }
    rig.dispatch(&link, "panic");
    for text in ["panicked at", "stack backtrace:", "twinrun_handler::", "specimen/"] {
        await_line(text).await;
    }
}

/// Starts the worker again with a full log, which nobody reads.
async fn restart_with_a_full_log(rig: &mut Rig) -> (tokio::process::Child, Link, UnixStream) {
    rig.cluster.kill(WORKER).unwrap();
    let (mut log, unread) = UnixStream::pair().unwrap();
    let argv = &rig.cluster.manifest().node(WORKER).unwrap().argv;
    let mut command = tokio::process::Command::new(&argv[0]);
    command.args(&argv[1..]).env("TWINRUN_LOG", "error").kill_on_drop(true);
    let worker = command.stderr(OwnedFd::from(log.try_clone().unwrap())).spawn().unwrap();
    let link = rig.link().await;
    log.set_nonblocking(true).unwrap();
    while std::io::Write::write(&mut log, b".").is_ok() {}
    log.set_nonblocking(false).unwrap();
    (worker, link, unread)
}

#[tokio::test]
async fn a_full_log_keeps_a_worker_from_neither_finishing_its_effects_nor_restarting() {
    let mut rig = Rig::start(&[]).await;
    let (_worker, mut link, _unread) = restart_with_a_full_log(&mut rig).await;
    let claim = link.claim(0, "bank", LONG);
    let payout = rig.payout().await;
    let culprit = rig.dispatch(&link, "abort");
    while !matches!(link.next().await, FromWorker::Pong(Pong { draining: true, .. })) {}
    pay(payout).await;
    assert!(is_paid(link.fate().await));
    link.acknowledge(&claim);
    link.closed().await;
    assert_eq!(rig.link().await.hello.incident.map(|incident| incident.request), Some(culprit));
}

#[tokio::test]
async fn a_signal_to_reload_costs_no_effect() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    link.claim(0, "bank", LONG);
    let payout = rig.payout().await;
    for signal in [Signal::HUP, Signal::USR1, Signal::USR2] {
        rig.cluster.signal(WORKER, signal).unwrap();
    }
    pay(payout).await;
    assert!(is_paid(link.fate().await));
}

#[tokio::test]
async fn a_worker_that_is_stuck_behind_a_crashed_handler_restarts() {
    let rig = Rig::start(&[]).await;
    let link = rig.link().await;
    let culprit = rig.dispatch(&link, "abort_and_wedge");
    link.closed().await;
    assert_eq!(rig.link().await.hello.incident.map(|incident| incident.request), Some(culprit));
}

#[tokio::test]
#[should_panic = "the open payout is SenderLost"]
async fn known_issue_a_worker_that_is_stuck_behind_a_crashed_handler_finishes_its_effects() {
    let rig = Rig::start(&[]).await;
    let link = rig.link().await;
    let claim = link.claim(0, "bank", LONG);
    let _payout = rig.payout().await;
    rig.dispatch(&link, "abort_and_wedge");
    link.closed().await;
    let fate = rig.link().await.inquire(&claim).await;
    assert!(fate == Fate::InFlight, "the open payout is {fate:?}");
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_crash_restarts_the_running_build_and_not_the_file_at_its_path() {
    let mut rig = Rig::start(&[]).await;
    // A link to a file must be on the same file system.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut argv = rig.cluster.manifest().node(WORKER).unwrap().argv.clone();
    let path = dir.path().join("worker");
    std::fs::hard_link(&argv[0], &path).unwrap();
    argv[0] = path.to_str().unwrap().into();
    rig.cluster.kill(WORKER).unwrap();
    rig.cluster.set_command(WORKER, &argv);
    rig.cluster.restart(WORKER).unwrap();

    let link = rig.link().await;
    let before = link.hello;
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, "another program").unwrap();
    rig.dispatch(&link, "abort");
    link.closed().await;
    let after = rig.link().await.hello;
    assert!(after.build == before.build && after.incarnation != before.incarnation);
}

#[tokio::test]
async fn a_handler_that_computes_for_long_holds_up_neither_its_batch_nor_a_ping() {
    let rig = Rig::start(&["--hang-limit-ms", "600000", "--threads", "1"]).await;
    let mut link = rig.link().await;
    rig.dispatch_all(&link, &["panic", "hang", "panic"]);
    let mut reported = Vec::new();
    while reported.len() < 2 {
        let FromWorker::Reports { runs, .. } = link.next().await else { panic!("not a report") };
        reported.extend(runs.heads.iter().map(|head| head.run));
    }
    assert_eq!(reported, [0, 2]);
    link.sender.send(&ToWorker::Ping(7));
    assert!(matches!(link.next().await, FromWorker::Pong(Pong { number: 7, .. })));
}

#[tokio::test]
async fn a_handler_that_eats_memory_costs_a_restart() {
    let rig = Rig::start(&["--memory-limit-mib", "128", "--hang-limit-ms", "600000"]).await;
    let link = rig.link().await;
    let before = link.hello.incarnation;
    rig.dispatch(&link, "eat_memory");
    // The first link ends when the worker halts its handlers.
    link.closed().await;
    let next = rig.link().await;
    if next.hello.incarnation == before {
        next.closed().await;
    }
    assert_ne!(rig.link().await.hello.incarnation, before);
}

#[tokio::test]
async fn a_worker_far_over_its_memory_limit_still_finishes_its_effects() {
    let rig = Rig::start(&["--memory-limit-mib", "128", "--hang-limit-ms", "600000"]).await;
    let link = rig.link().await;
    let (claim, before) = (link.claim(0, "bank", LONG), link.hello.incarnation);
    let payout = rig.payout().await;
    rig.dispatch(&link, "eat_memory");
    link.closed().await;
    // A handler that still ran would have the worker restart at the watchdog's next ticks.
    tokio::time::sleep(Duration::from_secs(2)).await;

    let mut halted = rig.link().await;
    assert_eq!(halted.inquire(&claim).await, Fate::InFlight);
    assert_eq!(halted.hello.incident.map(|incident| incident.harm), Some(Harm::OutOfMemory));
    pay(payout).await;
    assert!(is_paid(halted.fate().await));
    halted.acknowledge(&claim);
    halted.closed().await;
    assert_ne!(rig.link().await.hello.incarnation, before);
}

#[tokio::test]
async fn a_handler_is_not_named_for_memory_that_earlier_steps_of_its_run_took() {
    let rig = Rig::start(&["--memory-limit-mib", "400", "--hang-limit-ms", "600000"]).await;
    let mut link = rig.link().await;
    let mut steps = &["keep_memory", "keep_memory", "keep_memory", "keep_memory_and_hang"][..];
    let pong = loop {
        rig.dispatch_runs(&link, [steps].into_iter());
        // A worker that is kept waiting cuts its run short or refuses it, and a keeper sends the rest again.
        match link.next().await {
            FromWorker::Reports { runs, .. } => steps = &steps[runs.heads[0].steps as usize..],
            FromWorker::Skewed(_) => {}
            FromWorker::Pong(pong) => break pong,
            other => panic!("{other:?}"),
        }
    };
    assert!(matches!(pong, Pong { draining: true, incident: None, .. }), "{pong:?}");
}

#[tokio::test]
async fn a_request_is_named_only_for_the_state_that_it_ran_on() {
    let rig = Rig::start(&[]).await;
    let link = rig.link().await;
    let request = rig.dispatch(&link, "abort");
    link.closed().await;
    let incident = rig.link().await.hello.incident.unwrap();
    let holds_on = |state| incident.holds_against(Suspect { request, state: Some(state) });
    assert!(holds_on(Seal::default()) && !holds_on(Seal(7)));
}

fn undelivered_claim(link: &Link) -> (Token, EffectKey) {
    let (Pong { member, incarnation, .. }, shard) = (link.hello, ShardId(0));
    let token = Token { worker: member.node, incarnation, shard, term: 1, number: 0 };
    (token, EffectKey::new(shard, InvocationId([1; 16]), 0))
}

async fn assert_is_known_as_unsent(rig: &Rig, (token, key): (Token, EffectKey)) {
    let mut link = rig.link().await;
    link.sender.send(&ToWorker::Inquire { token, key });
    let fate = link.fate().await;
    assert!(matches!(fate, Fate::Unsent(_)), "the unsent claim is {fate:?}");
}

#[tokio::test]
async fn a_crashed_worker_restarts_while_a_shard_is_down() {
    let (rig, _unanswered) = Rig::start_unanswered(&[]).await;
    let link = rig.link().await;
    let before = link.hello.incarnation;
    rig.dispatch(&link, "abort");
    link.closed().await;
    assert_ne!(rig.link().await.hello.incarnation, before);
}

#[tokio::test]
#[should_panic = "the unsent claim is SenderLost"]
async fn known_issue_an_undelivered_claim_stays_unsent_if_its_shard_stays_down() {
    let (rig, _unanswered) = Rig::start_unanswered(&[]).await;
    let link = rig.link().await;
    let claim = undelivered_claim(&link);
    rig.dispatch(&link, "abort");
    link.closed().await;
    assert_is_known_as_unsent(&rig, claim).await;
}

#[tokio::test]
#[should_panic = "the unsent claim is SenderLost"]
async fn known_issue_an_undelivered_claim_stays_unsent_if_the_keepers_stop_first() {
    let (mut rig, unanswered) = Rig::start_unanswered(&[]).await;
    let link = rig.link().await;
    let claim = undelivered_claim(&link);
    rig.stop_listening().await;
    drop(unanswered);
    rig.cluster.signal(WORKER, Signal::TERM).unwrap();
    link.closed().await;
    rig.cluster.kill(WORKER).unwrap();
    rig.listen_again();
    rig.cluster.restart(WORKER).unwrap();
    assert_is_known_as_unsent(&rig, claim).await;
}

#[tokio::test]
async fn a_stopping_worker_hands_back_a_claim_that_was_logged_and_never_reached_it() {
    let mut rig = Rig::start(&[]).await;
    let (token, key) = undelivered_claim(&rig.link().await);
    rig.undelivered.lock().unwrap().push((token, key));

    rig.cluster.signal(WORKER, Signal::TERM).unwrap();
    let report = eventually(rig.brought_report()).await;
    assert_eq!((report.token, report.fate), (token, Fate::Unsent(Unsent::HandedBack)));
}

#[tokio::test]
async fn a_stopping_worker_brings_a_report_that_it_was_never_told_to_forget() {
    let mut rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let claim = link.claim(0, "bank", LONG).statement;
    pay(rig.payout().await).await;
    assert!(is_paid(link.fate().await));

    rig.cluster.signal(WORKER, Signal::TERM).unwrap();
    let report = eventually(rig.brought_report()).await;
    assert_eq!((report.token, report.key), (claim.token, claim.key));
    assert!(is_paid(report.fate));
}

#[tokio::test]
async fn a_stopping_worker_keeps_an_answer_until_a_keeper_takes_it() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    let claim = link.claim(0, "bank", LONG);
    pay(rig.payout().await).await;
    assert!(is_paid(link.fate().await));

    rig.cluster.signal(WORKER, Signal::TERM).unwrap();
    // This is longer than the worker waits for anything but effects.
    tokio::time::sleep(4 * twinrun_proto::effect::SLOWEST_INQUIRY).await;
    assert!(is_paid(link.inquire(&claim).await));
    link.acknowledge(&claim);
    link.closed().await;
}

#[tokio::test]
async fn a_worker_joins_over_one_link_once_it_has_a_view() {
    let (_rig, mut joins) = Rig::start_unanswered(&[]).await;
    let (sender, mut receiver) = eventually(joins.recv()).await.unwrap().split();
    let Call { number, ask } = eventually(receiver.recv()).await.unwrap();
    assert!(matches!(ask, Ask::Admin(..)), "{ask:?}");
    sender.send(&ToClient::reply(number, None, Reply::Admin(Box::new(AdminAnswer::Done))));
    assert!(eventually(receiver.recv()).await.is_err(), "the worker hangs up");
    let another = tokio::time::timeout(Duration::from_millis(500), joins.recv());
    assert!(another.await.is_err());
}

#[tokio::test]
async fn a_claim_that_expired_on_its_way_is_not_sent() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    link.claim_granted_ago(0, "bank", LONG, LONG);
    assert_eq!(link.fate().await, Fate::Unsent(Unsent::Expired));
}

#[tokio::test]
async fn an_answer_that_can_never_be_read_is_not_worth_a_resend() {
    let rig = Rig::start(&[]).await;
    let mut link = rig.link().await;
    link.claim(0, "bank", LONG);
    let mut payout = rig.payout().await;
    payout.write_all(b"220 this is not HTTP\r\n\r\n").await.unwrap();
    assert!(matches!(link.fate().await, Fate::Unanswered { setback: Setback::Unreadable, .. }));
}
