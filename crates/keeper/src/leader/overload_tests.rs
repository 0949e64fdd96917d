//! Which calls and reads a leader refuses when it is given more than it can finish.

use std::time::Duration;

use twinrun_proto::client::Reply;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::{Moment, Seal, ShardId};

use super::budget::{Amount, Budget, Class, STARTS_IN_A_FLUSH};
use super::invocation::Invocation;
use super::proposal::Proposal;
use super::queues::Queues;
use super::read_shedding::ReadShedding;
use super::rig::{Book, keeper_with};
use super::tests::load;
use super::timing::{LATE, LOAD_WINDOW, LONGEST_STALL, OVERLOAD_AFTER};
use super::waiting_calls::WaitingCalls;
use crate::ClientId;
use crate::asker::Asker;
use crate::busy_share::Pressure;
use crate::env::Env;

const FLUSHES_APART: Duration = Duration::from_millis(20);

/// A leader whose only limit is what one flush may start.
struct Shard {
    env: Env,
    queues: Queues,
    budget: Budget,
    waiting: WaitingCalls,
    calls: u64,
    /// Those that were taken into a line first.
    refused_late: usize,
}

impl Shard {
    fn new() -> Self {
        let (mut env, mut state) = keeper_with(Book::default());
        env.config.tuning.open_invocations = 1 << 20;
        let (queues, (budget, _)) = load(&env, &mut state.tables);
        Self { env, queues, budget, waiting: WaitingCalls::default(), calls: 0, refused_late: 0 }
    }

    fn request(&mut self, handler: &str) -> EncodedRequest {
        self.calls += 1;
        let entity = format!("account/{}", self.calls).parse().unwrap();
        EncodedRequest::of_call(entity, "key", handler, b"")
    }

    fn call(&mut self, caller: u64, handler: &str, state_bytes: usize) -> Result<(), Box<Reply>> {
        let asker = Asker::Client(ClientId(caller), self.calls);
        let mut call = Invocation::of_call(self.request(handler), asker, self.env.now.moment);
        call.rare().large_state_bytes = state_bytes;
        self.waiting.admit(&self.env, call, &mut self.queues, &mut self.budget)
    }

    /// Brings so many payments in each flush for this long, and gives how many are refused at once.
    fn offer(&mut self, each: usize, time: Duration) -> usize {
        let mut refused = 0;
        for _ in 0..time.div_duration_f64(FLUSHES_APART).round() as usize {
            self.flush();
            refused += (0..each).filter(|_| self.call(1, "pay", 0).is_err()).count();
        }
        refused
    }

    fn flush(&mut self) {
        self.env.now.moment = self.env.now.moment + FLUSHES_APART;
        for _ in self.budget.starts_left..STARTS_IN_A_FLUSH {
            self.budget.load.note_finished(Duration::ZERO);
        }
        self.budget.load.poll(self.env.now.moment, 0, Pressure::None);
        for (id, _) in self.waiting.poll(&self.env, &mut self.queues, &mut self.budget) {
            self.budget.release(self.queues.dismiss(id).unwrap().permit);
            self.refused_late += 1;
        }
    }

    /// The same as [`Self::offer`], while no call can start.
    fn offer_in_stall(&mut self, each: usize, time: Duration) -> usize {
        self.flush();
        let all = Amount::count(3 * self.env.config.tuning.open_invocations);
        let held = self.budget.issue(Class::Call.of(Seal(7)), None, all);
        let refused = self.offer(each, time);
        self.budget.release([held]);
        refused
    }

    fn in_line(&self) -> usize {
        self.budget.in_use(Class::WaitingCall).count
    }
}

#[test]
fn an_overload_leaves_no_line_behind() {
    let mut shard = Shard::new();
    assert!(shard.offer(3 * STARTS_IN_A_FLUSH, 5 * OVERLOAD_AFTER / 2) > 0);
    assert_eq!(shard.in_line(), 0);
}

#[test]
fn a_small_excess_is_refused_before_its_line_is_long() {
    let (mut shard, mut longest) = (Shard::new(), 0);
    let flushes_until_refusal = (0..100).position(|_| {
        longest = longest.max(shard.in_line());
        shard.offer(STARTS_IN_A_FLUSH * 11 / 10, FLUSHES_APART) > 0
    });
    assert!(flushes_until_refusal.is_some());
    assert!(FLUSHES_APART * (longest / STARTS_IN_A_FLUSH) as u32 <= 2 * LATE, "{longest}");
}

#[test]
fn an_excess_that_ends_soon_is_served() {
    let mut shard = Shard::new();
    let refused = shard.offer(3 * STARTS_IN_A_FLUSH, OVERLOAD_AFTER * 3 / 4)
        + shard.offer(STARTS_IN_A_FLUSH / 2, 4 * OVERLOAD_AFTER);
    assert_eq!((refused, shard.refused_late, shard.in_line()), (0, 0, 0));
}

#[test]
fn what_gathers_in_a_stall_is_served_unless_the_stall_lasts() {
    let refused_in = |stall| {
        let (mut shard, usual) = (Shard::new(), STARTS_IN_A_FLUSH * 3 / 4);
        shard.offer(usual, OVERLOAD_AFTER);
        let refused = shard.offer_in_stall(usual, stall) + shard.offer(usual, 4 * stall);
        assert_eq!(shard.in_line(), 0);
        refused + shard.refused_late
    };
    assert_eq!(refused_in(LONGEST_STALL * 9 / 10), 0);
    assert!(refused_in(LONGEST_STALL * 5 / 4) > 0);
}

#[test]
fn a_caller_who_keeps_a_long_line_at_one_length_is_not_refused() {
    let mut shard = Shard::new();
    let refused = shard.offer(30 * STARTS_IN_A_FLUSH, FLUSHES_APART)
        + shard.offer(STARTS_IN_A_FLUSH, 3 * LONGEST_STALL);
    assert_eq!((refused, shard.refused_late), (0, 0));
}

#[test]
fn a_burst_that_takes_long_to_drain_is_served_although_calls_keep_coming() {
    let mut shard = Shard::new();
    assert_eq!(shard.offer(50 * STARTS_IN_A_FLUSH, FLUSHES_APART), 0);
    assert_eq!(shard.offer(STARTS_IN_A_FLUSH / 2, 6 * OVERLOAD_AFTER), 0);
    assert_eq!((shard.refused_late, shard.in_line()), (0, 0));
}

#[test]
fn a_line_that_grows_while_a_stall_drains_is_served() {
    let mut shard = Shard::new();
    let account = Class::Call.of(Seal(7));
    let stalled = (0..60).map(|_| shard.budget.issue(account, None, Amount::count(2000)));
    for finished in Vec::from_iter(stalled) {
        shard.offer(3 * STARTS_IN_A_FLUSH, FLUSHES_APART);
        shard.budget.release([finished]);
    }
    assert_eq!(shard.refused_late, 0);
}

#[test]
fn only_a_caller_who_is_being_refused_has_no_other_burst_absorbed() {
    let mut shard = Shard::new();
    shard.offer(3 * STARTS_IN_A_FLUSH, 2 * OVERLOAD_AFTER);
    for caller in [1, 2] {
        (0..4 * STARTS_IN_A_FLUSH).for_each(|_| shard.call(caller, "deposit", 0).unwrap());
    }
    shard.offer(0, LOAD_WINDOW + FLUSHES_APART);
    assert!(shard.call(1, "deposit", 0).is_err() && shard.call(2, "deposit", 0).is_ok());
}

#[test]
fn a_line_that_stands_beside_a_refused_caller_is_cut_but_a_burst_there_is_served() {
    let refused_of_second = |burst: usize, each: usize| {
        let mut shard = Shard::new();
        shard.offer(3 * STARTS_IN_A_FLUSH, 2 * OVERLOAD_AFTER);
        let refused_before = shard.refused_late;
        (0..burst).for_each(|_| shard.call(2, "deposit", 0).unwrap());
        for _ in 0..3 * OVERLOAD_AFTER.div_duration_f64(FLUSHES_APART) as usize {
            (0..each).for_each(|_| _ = shard.call(2, "deposit", 0));
            shard.offer(3 * STARTS_IN_A_FLUSH, FLUSHES_APART);
        }
        shard.refused_late - refused_before
    };
    assert_eq!(refused_of_second(35 * STARTS_IN_A_FLUSH, 0), 0);
    assert!(refused_of_second(15 * STARTS_IN_A_FLUSH, STARTS_IN_A_FLUSH) > 0);
}

#[test]
fn a_burst_that_takes_a_while_to_arrive_beside_a_refused_caller_is_served() {
    let mut shard = Shard::new();
    shard.offer(3 * STARTS_IN_A_FLUSH, 2 * OVERLOAD_AFTER);
    let refused_before = shard.refused_late;
    for _ in 0..10 {
        (0..4 * STARTS_IN_A_FLUSH).for_each(|_| shard.call(2, "deposit", 0).unwrap());
        shard.offer(3 * STARTS_IN_A_FLUSH, FLUSHES_APART);
    }
    shard.offer(3 * STARTS_IN_A_FLUSH, 3 * OVERLOAD_AFTER);
    assert_eq!(shard.refused_late, refused_before);
}

#[test]
fn a_key_is_not_looked_up_for_a_call_that_an_overload_leaves_no_room_for() {
    let mut shard = Shard::new();
    let is_full = |shard: &mut Shard, before_it| {
        let (asker, request) = (Asker::Client(ClientId(1), 0), shard.request("pay"));
        shard.waiting.is_full(shard.env.now.moment, asker, &request, before_it, &mut shard.budget)
    };
    assert!(!is_full(&mut shard, 1 << 22), "it may be a burst");
    shard.offer(3 * STARTS_IN_A_FLUSH, 2 * OVERLOAD_AFTER);
    assert!(is_full(&mut shard, 1 << 22) && !is_full(&mut shard, 0));
}

#[test]
fn calls_to_large_states_wait_and_are_refused_by_their_bytes_while_others_pass() {
    let mut shard = Shard::new();
    (0..100).for_each(|_| shard.call(1, "pay", BATCH_BYTES / 4).unwrap());
    assert_eq!(shard.in_line(), 96);
    while (0..20).all(|_| shard.call(1, "pay", BATCH_BYTES / 4).is_ok()) {
        shard.flush();
    }
    let refused_after = shard.env.now.moment - Moment(0);
    assert!((OVERLOAD_AFTER..2 * OVERLOAD_AFTER).contains(&refused_after), "{refused_after:?}");
    let started = shard.budget.in_use(Class::Call).count;
    shard.call(1, "pay", 0).unwrap();
    assert_eq!(shard.budget.in_use(Class::Call).count, started + 1);
}

#[test]
fn a_burst_of_reads_is_taken_and_a_flood_is_refused_to_its_own_caller() {
    let (mut env, _) = keeper_with(Book::default());
    env.config.tuning.open_invocations = 100;
    let (mut budget, mut proposal) =
        (Budget::new(&env.config.tuning), Proposal::new(ShardId(0), 1));
    let (mut reads, mut taken) = (ReadShedding::default(), Vec::new());
    for window in 0..10 {
        let now = Moment(1) + LOAD_WINDOW * window;
        let mut read = |caller| {
            reads.admits(now, Asker::Client(ClientId(caller), 0), &mut budget, &mut proposal)
        };
        taken.push((0..150).filter(|_| read(1)).count());
        assert!(read(2));
        reads.note_proven(now, u64::MAX, &mut budget);
    }
    assert_eq!(taken, [150, 150, 150, 150, 150, 150, 150, 150, 100, 100]);
}
