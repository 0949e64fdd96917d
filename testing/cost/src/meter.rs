//! Counts allocations by role, and tells callgrind when to look.

#![allow(unsafe_code, reason = "it stands in for the allocator")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::time::Duration;

use twinrun_sdk::Allocator;

pub const COUNTED: [&str; 3] = ["allocations", "their bytes", "reallocations"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Leader,
    /// Decoding, which a keeper's reader threads do.
    LeaderReader,
    Follower,
    FollowerReader,
    Directory,
    WorkerSocket,
    WorkerRuns,
    WorkerPreludes,
    Client,
}

impl Role {
    pub const ALL: [Self; 9] = [
        Self::Leader,
        Self::LeaderReader,
        Self::Follower,
        Self::FollowerReader,
        Self::Directory,
        Self::WorkerSocket,
        Self::WorkerRuns,
        Self::WorkerPreludes,
        Self::Client,
    ];
}

type Counts = [u64; COUNTED.len()];

thread_local! {
    static NOW: [Cell<u64>; COUNTED.len()] = const { [const { Cell::new(0) }; COUNTED.len()] };
    static BY_ROLE: Cell<[Counts; Role::ALL.len()]> = const { Cell::new([[0; _]; _]) };
}

#[inline(always)]
fn count(what: usize, by: usize) {
    NOW.with(|now| now[what].set(now[what].get() + by as u64));
}

/// Runs `work` under a function that is named after the role, by which a profile is split.
pub fn as_role(role: Role, mut work: impl FnMut()) {
    macro_rules! named {
        ($($role:ident => $name:ident),*) => {
            match role {$(Role::$role => {
                #[inline(never)]
                fn $name(work: &mut dyn FnMut()) {
                    work();
                    std::hint::black_box(Role::$role);
                }
                $name as fn(&mut dyn FnMut())
            })*}
        };
    }
    let run = named!(
        Leader => role_leader, LeaderReader => role_leader_reader,
        Follower => role_follower, FollowerReader => role_follower_reader,
        Directory => role_directory, WorkerSocket => role_worker_socket,
        WorkerRuns => role_worker_runs, WorkerPreludes => role_worker_preludes,
        Client => role_client
    );
    NOW.with(|now| now.iter().for_each(|count| count.set(0)));
    std::hint::black_box(run)(&mut work);
    let spent: Counts = NOW.with(|now| std::array::from_fn(|what| now[what].get()));
    let mut all = BY_ROLE.get();
    all[role as usize].iter_mut().zip(spent).for_each(|(sum, spent)| *sum += spent);
    BY_ROLE.set(all);
}

pub fn thread_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`. The safe call of `rustix` crashes under valgrind.
    assert_eq!(unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) }, 0);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn start() {
    BY_ROLE.take();
    tell_callgrind(4);
}

pub fn stop() -> [Counts; Role::ALL.len()] {
    tell_callgrind(0);
    tell_callgrind(5);
    BY_ROLE.take()
}

/// The requests of `callgrind.h`: 0 dumps the counts, 4 starts counting, and 5 stops.
fn tell_callgrind(request: u64) {
    let words = [0x4354_0000 + request, 0, 0, 0, 0, 0];
    // SAFETY: the rotations add up to 128 bits, so outside valgrind this does nothing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") words.as_ptr(), inout("rdx") 0_u64 => _,
        );
    }
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(0, 1);
        count(1, layout.size());
        unsafe { Allocator.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(0, 1);
        count(1, layout.size());
        unsafe { Allocator.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Allocator.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        count(0, 1);
        count(1, size);
        count(2, 1);
        unsafe { Allocator.realloc(block, old, size) }
    }
}
