//! A run: one cluster, one set of books, and any number of stages of load.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twinrun_client::Client;

use crate::audit::{Audit, Auditor, Banks, Books};
use crate::cards::{self, Cards};
use crate::load::{Http, Kept, Lane, Lanes, Pacer};
use crate::measure::{Tally, Usage, Watch};
use crate::parts::Part;
use crate::progress::showing;
use crate::traces::Sampling;
use crate::workload::{Account, Arrivals, Mix, Schedule, Workload};
use crate::{Site, ledger};

/// What one thread is given to send, unless the number of threads is set. Each takes under half a
/// core, so that a thread which shares its core still sends on time. More threads would cost the
/// keepers too, which make a proof and a write for each client in every batch.
const CLIENT_RATE_PER_THREAD: u32 = 80_000;
const HTTP_RATE_PER_THREAD: u32 = 10_000;

/// How the audit learns what each account held before the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Opening {
    /// Deposit to every account, and take its balance from the reply
    Fund,
    /// They were funded earlier: read those that the load will touch
    Read,
    /// They were funded once and not used since
    Assume,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub workload: Workload,
    pub opening: Opening,
    /// For the measured load. Funding and the audit always use the Rust client.
    pub http: bool,
    /// With `http`, whether calls go in batches.
    pub batches: bool,
    /// Not with `http`.
    pub sampling: Option<Sampling>,
    pub threads: Option<NonZeroUsize>,
    pub part: Part,
    /// The seconds of unmeasured load with which a scenario starts.
    pub warm_up: u32,
    /// In the `cards` mix, a capture follows its authorization by one second to this many.
    pub capture_within: u32,
}

impl Options {
    pub fn new(workload: Workload) -> Self {
        Self {
            workload,
            opening: Opening::Fund,
            http: false,
            batches: false,
            sampling: None,
            threads: None,
            part: Part::WHOLE,
            warm_up: 1,
            capture_within: cards::CAPTURE_WITHIN,
        }
    }
}

pub struct Bench {
    /// For whatever is not part of the load.
    pub client: Client,
    pub options: Options,
    pub books: Arc<Books>,
    pub banks: Banks,
    pub(crate) lanes: Lanes,
    /// Only for the `cards` mix, which has a load and an audit of its own.
    cards: Option<Arc<Cards>>,
    /// Each thread of each stage of each part has a random stream of its own.
    streams: AtomicU64,
    /// Last, so that a cluster of our own outlives its clients.
    pub site: Site,
}

/// A stage that is about to start.
pub struct Stage {
    pub schedule: Schedule,
    pub watch: Option<Watch>,
    streams: std::ops::Range<u64>,
    /// One for each stream, if the load goes over HTTP.
    pools: Vec<Arc<Http>>,
    kept: Option<(Duration, Kept)>,
    /// When the warm-up starts.
    pub(crate) start: Instant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measured {
    pub schedule: Schedule,
    pub tally: Tally,
    pub usage: Usage,
}

impl Stage {
    /// When the measured seconds start.
    pub fn zero(&self) -> Instant {
        self.start + self.schedule.warmup()
    }

    /// Gives the list in which the stage will keep the invocations of its first so long.
    pub fn keep_first(&mut self, length: Duration) -> Kept {
        self.kept.insert((self.schedule.warmup() + length, Kept::default())).1.clone()
    }

    /// Lets generators on several machines start together.
    pub fn start_at(&mut self, time: SystemTime) -> anyhow::Result<()> {
        let wait = time.duration_since(SystemTime::now());
        self.start = Instant::now() + wait.context("this part was not ready by --start-at")?;
        Ok(())
    }
}

impl Bench {
    /// Connects, and funds this part's accounts if the options say so.
    pub async fn open(site: Site, options: Options) -> anyhow::Result<Self> {
        let access = site.access();
        let threads = options.threads.map_or_else(default_threads, NonZeroUsize::get);
        let banks = if options.workload.mix == Mix::Halvard { site.banks()? } else { &[] };
        let mut bench = Self {
            client: Client::connect(&access).await?,
            books: Arc::new(Books::new(options.workload.accounts.clone())),
            banks: Banks::from_now(&access.ca, banks).await?,
            lanes: Lanes::start(&site, threads).await?,
            streams: AtomicU64::new(u64::from(options.part.index()) << 32),
            cards: None,
            options,
            site,
        };
        if bench.options.workload.mix == Mix::Cards {
            bench.cards = Some(Cards::open(&bench).await?);
        } else if bench.options.opening == Opening::Fund {
            bench.fund().await?;
        }
        if bench.options.workload.mix.is_atomic() {
            ledger::close(&bench.client, &bench.books.accounts).await?;
        }
        if let Some(merchant) = bench.options.workload.changing_merchant() {
            let Books { accounts, closings, .. } = &*bench.books;
            ledger::set_status(&bench.client, &accounts.name(accounts.closed()), true).await?;
            closings.merchant.get_or_init(|| merchant);
            bench.set_status(false).await?;
        }
        Ok(bench)
    }

    pub async fn prepare(&self, mut schedule: Schedule) -> anyhow::Result<Stage> {
        if self.cards.is_some() {
            // Only then do captures come as fast as they will.
            schedule.warmup = schedule.warmup.max(self.options.capture_within);
        }
        ensure!(!schedule.rates.is_empty(), "a stage must last at least a second");
        let per_thread = if self.options.http && !self.options.batches {
            HTTP_RATE_PER_THREAD
        } else {
            CLIENT_RATE_PER_THREAD
        };
        let needed = (schedule.highest_rate() / self.options.part.count()).div_ceil(per_thread);
        let threads = match self.options.threads {
            Some(_) => self.lanes.0.len() as u64,
            None => u64::from(needed).clamp(1, self.lanes.0.len() as u64),
        };
        let first = self.streams.fetch_add(threads, Ordering::Relaxed);
        let streams = first..first + threads;
        let mut stage = Stage {
            schedule,
            watch: None,
            kept: None,
            streams,
            pools: Vec::new(),
            start: Instant::now(),
        };
        if self.options.opening == Opening::Read {
            self.read_openings(&stage).await?;
        }
        if self.options.http {
            stage.pools = self.open_pools(&stage).await?;
        }
        stage.start = Instant::now() + Duration::from_millis(20);
        Ok(stage)
    }

    /// Returns once every request has ended or has been given up.
    pub async fn run(&self, stage: &Stage) -> anyhow::Result<Measured> {
        let Stage { schedule, watch, pools, start, .. } = stage;
        let new_tally = || Arc::new(Mutex::new(Tally::new(schedule, watch.clone())));
        let (mut tallies, mut running, rate) =
            (vec![new_tally()], Vec::new(), self.thread_rate(stage));
        for (nth, (lane, arrivals)) in self.lanes.0.iter().zip(self.arrivals(stage)).enumerate() {
            let (start, client, tally) = (*start, lane.client.clone(), new_tally());
            tallies.push(tally.clone());
            let task = match self.cards.clone() {
                Some(cards) => {
                    let till = cards::Till { cards, number: nth, start, client, tally };
                    lane.runtime.spawn(Arc::new(till).run(arrivals, schedule.clone(), rate))
                }
                None => {
                    let pacer = Pacer {
                        start,
                        books: self.books.clone(),
                        tally,
                        client,
                        http: pools.get(nth).cloned(),
                        batches: self.options.batches,
                        sampling: self.options.sampling,
                        kept: stage.kept.clone(),
                    };
                    lane.runtime.spawn(Arc::new(pacer).run(arrivals, rate))
                }
            };
            running.push(async { anyhow::Ok(task.await??) });
        }
        let status = |_| {
            let sum = |count: fn(&Tally) -> u64| -> u64 {
                tallies.iter().map(|tally| count(&tally.lock())).sum()
            };
            let (elapsed, seconds) = (stage.zero().elapsed().as_secs(), schedule.rates.len());
            let (committed, errors) = (sum(Tally::committed), sum(Tally::error_count));
            format!("load: {elapsed} of {seconds} s, {committed} committed, {errors} errors")
        };
        let meter = self.site.meter()?;
        let metering = meter.measure(stage.zero(), schedule.rates.len());
        let beside = async {
            match &self.cards {
                Some(cards) => cards.run_back_office(self, stage, &tallies[0]).await,
                None => self.close_and_open(stage).await,
            }
        };
        let all = async { tokio::join!(try_join_all(running), metering, beside) };
        let (ran, usage, changed) = showing(status, all).await;
        ran?;
        changed?;
        let mut tally = Tally::new(schedule, watch.clone());
        tallies.iter().for_each(|part| tally.merge(&part.lock()));
        Ok(Measured { schedule: schedule.clone(), tally, usage })
    }

    pub async fn steady(&self, rate: u32, seconds: u32) -> anyhow::Result<Measured> {
        self.run(&self.prepare(Schedule::steady(rate, seconds)).await?).await
    }

    pub fn auditor(&self) -> Auditor<'_> {
        Auditor { lanes: &self.lanes, books: &self.books, banks: &self.banks }
    }

    pub async fn audit(&self) -> Audit {
        match &self.cards {
            Some(cards) => cards.audit(&self.lanes).await,
            None => self.auditor().audit().await,
        }
    }

    /// Changes one merchant's status in each second of a stage, and leaves it open.
    async fn close_and_open(&self, Stage { schedule, start, .. }: &Stage) -> anyhow::Result<()> {
        if self.books.closings.merchant.get().is_none() {
            return Ok(());
        }
        for second in 0..schedule.warmup + schedule.rates.len() as u32 {
            let halfway = Duration::from_secs(second.into()) + Duration::from_millis(500);
            tokio::time::sleep_until((*start + halfway).into()).await;
            self.set_status(second % 2 == 0).await?;
        }
        self.set_status(false).await
    }

    /// Only the first of several generators does this.
    async fn set_status(&self, is_closed: bool) -> anyhow::Result<()> {
        let Books { accounts, closings, .. } = &*self.books;
        if let Some(merchant) = closings.merchant.get().filter(|_| self.options.part.index() == 0) {
            closings.note_sent(is_closed, Instant::now());
            ledger::set_status(&self.client, &accounts.name(*merchant), is_closed).await?;
            closings.note_answered(Instant::now());
        }
        Ok(())
    }

    async fn fund(&self) -> anyhow::Result<()> {
        let books = self.books.clone();
        let slice = self.options.part.slice(books.accounts.count());
        let (first, count) = (slice.start, slice.len());
        let fund = move |client, index| {
            let (books, account) = (books.clone(), first + index as Account);
            async move {
                books.open(account, ledger::fund(&client, &books.accounts, account).await?);
                Ok(None::<()>)
            }
        };
        self.lanes.bulk("funding accounts", count, fund).await.map(drop)
    }

    /// The seed says which accounts the stage will touch. Those already in the books are known.
    async fn read_openings(&self, stage: &Stage) -> anyhow::Result<()> {
        let operations = self.arrivals(stage).flatten().map(|(_, operation)| operation);
        let accounts = operations.flat_map(|it| [Some(it.account), it.payee]).flatten();
        let new: Vec<_> = accounts.filter(|account| self.books.touch(*account)).collect();
        let (count, books) = (new.len(), self.books.clone());
        let read = move |client, index: usize| {
            let (books, account) = (books.clone(), new[index]);
            async move {
                books.open(
                    account,
                    ledger::balance(&client, &books.accounts.entity(account)).await?,
                );
                Ok(None::<()>)
            }
        };
        self.lanes.bulk("reading opening balances", count, read).await.map(drop)
    }

    async fn open_pools(&self, stage: &Stage) -> anyhow::Result<Vec<Arc<Http>>> {
        let open = async |(lane, _): (&Lane, _)| {
            let (http, rate) = (Arc::new(Http::new(&self.site)?), self.thread_rate(stage));
            let filling = lane.runtime.spawn(async move {
                http.fill_pools(rate).await;
                http
            });
            anyhow::Ok(filling.await?)
        };
        try_join_all(self.lanes.0.iter().zip(stage.streams.clone()).map(open)).await
    }

    fn arrivals(&self, stage: &Stage) -> impl Iterator<Item = Arrivals> {
        let (workload, share) = (&self.options.workload, self.share(stage));
        stage.streams.clone().map(move |it| Arrivals::new(workload, &stage.schedule, it, share))
    }

    /// The most that one thread sends in a second of the stage.
    fn thread_rate(&self, stage: &Stage) -> f64 {
        f64::from(stage.schedule.highest_rate()) * self.share(stage)
    }

    /// One thread's part of the stage's rate.
    fn share(&self, stage: &Stage) -> f64 {
        let threads = stage.streams.end - stage.streams.start;
        1.0 / (threads * u64::from(self.options.part.count())) as f64
    }
}

/// The cluster may be on the same cores.
fn default_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() / 4).clamp(1, 8)
}
