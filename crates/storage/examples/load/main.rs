//! Puts one keeper's load on a data directory, and reports what it costs.
//!
//! `--fill` loads rows first. They stay in the directory, so a later run measures reopening them.

mod lane;
mod report;

use std::path::PathBuf;
use std::thread;
use std::time::Instant;

use clap::{Parser, ValueEnum};
use twinrun_storage::{Options, Storage};

use crate::lane::{LANES, Lane};
use crate::report::Usage;

/// The allocator that a keeper runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    State,
    Ids,
    Book,
    Log,
}

#[derive(Parser)]
struct Load {
    dir: PathBuf,
    /// Put every account and ID before the timed run.
    #[arg(long)]
    fill: bool,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u64,
    /// How many IDs `--fill` stores.
    #[arg(long, default_value_t = 0)]
    ids: u64,
    /// Bounds the memory for finding IDs.
    #[arg(long)]
    index_cache_mb: Option<u64>,
    /// Commits a second. Each updates a state row; 8 in 15 add an ID; 5 in 9 put and delete a book
    /// row; and each adds 178 bytes to the log.
    #[arg(long, default_value_t = 450_000)]
    rate: u64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value_t = 15)]
    checkpoint_seconds: u64,
    #[arg(long, value_delimiter = ',', default_value = "state,ids,book,log")]
    parts: Vec<Part>,
    /// Announce each step's keys with `Store::warm`.
    #[arg(long)]
    warm: bool,
    /// Read every row before the timed run, as a scrub or a snapshot does.
    #[arg(long)]
    scan: bool,
}

fn main() -> anyhow::Result<()> {
    let load = Load::parse();
    let started = Instant::now();
    let index_cache_bytes = load.index_cache_mb.map(|mb| mb << 20);
    let storage = Storage::open(&load.dir, Options { index_cache_bytes, ..Options::default() })?;
    println!("opened in {:.2?}, {} MB resident", started.elapsed(), Usage::now().resident_mb);

    let barrier = std::sync::Barrier::new(LANES + 1);
    let run_lane = |number| {
        let thread = thread::current();
        let disk = Box::new(storage.lane(move || thread.unpark()));
        let mut lane = Lane::new(&load, number, disk);
        if load.fill {
            lane.fill();
        }
        if load.scan {
            lane.scan();
        }
        barrier.wait();
        (lane.run(), lane)
    };
    thread::scope(|scope| {
        let lanes: Vec<_> = (0..LANES).map(|n| scope.spawn(move || run_lane(n))).collect();
        barrier.wait();
        let (before, vain_reads) = (Usage::now(), twinrun_storage::vain_reads());
        report::print_start(started.elapsed(), &before);
        let lanes = lanes.into_iter().map(|lane| lane.join().expect("a lane does not panic"));
        // The lanes stay alive until their memory has been measured.
        let (tallies, _lanes): (Vec<_>, Vec<_>) = lanes.unzip();
        report::print(&tallies, &before, &Usage::now());
        println!("reads in vain: {}", twinrun_storage::vain_reads() - vain_reads);
    });
    Ok(())
}
