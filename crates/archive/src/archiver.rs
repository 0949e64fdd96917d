//! What each keeper does about the archive, on a thread of its own and as a client of the cluster.
//!
//! The keeper that wrote the last cut writes the next. The others watch, and try when nothing has
//! come for a while. Two may try at once, as only one can have the next number. So there is no
//! election, and a keeper that cannot reach the archive or the cluster is passed over like a dead one.
//! One that is passed over while it copies a base goes on with that, and tries for the next cuts too.
//! The keeper that takes over goes on with it as well, until it sees that the first is alive.

use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::future::try_join_all;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};
use twinrun_backup::Source;
use twinrun_client::Client;
use twinrun_net::Node;
use twinrun_proto::archive::{Archived, LONGEST_CUT_PERIOD, RestoreSize};
use twinrun_proto::view::Role;
use twinrun_proto::{Name, NodeId};

use crate::base::NewBase;
use crate::cutting::{Draft, announce};
use crate::heartbeat::Heartbeat;
use crate::keeper::Keeper;
use crate::layout::{
    Base, BaseId, Chain, Cut, CutExtra, HEARTBEAT, Part, Record, Sizes, record_name,
};
use crate::scrub::Scrub;
use crate::succession;
use crate::timeline::{NotIntact, Timeline};
use crate::{
    Location, cold_start, endings, expiry, fencing, freshness, history, horizon, identity, leaving,
    policy,
};

const SHORTEST_CUT_PERIOD: Duration = Duration::from_millis(10);
/// How late a cut may be before the first of the other keepers tries.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(1500);
const BEAT_EVERY: Duration = TAKE_OVER_AFTER.checked_div(2).unwrap();
/// How much later each further keeper tries.
const STAGGER: Duration = Duration::from_millis(250);
/// The pause after a cut that failed. Most fail for a change of leader, which is soon over.
const RETRY_CUT_AFTER: Duration = Duration::from_millis(100);
/// A base is late once it has been due for its whole period, and this much longer.
const BASE_ALLOWANCE: Duration = Duration::from_secs(60);
/// It is also late once the log is this many times as large as it was when the base fell due.
const LATE_AT_LOG_FACTOR: u64 = 3;
const WARN_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Archive")]
pub struct Settings {
    /// Keep a continuous archive in this folder, or at s3://BUCKET/PREFIX. Give all keepers the same
    #[arg(long, value_name = "PLACE", env = "TWINRUN_ARCHIVE", hide_env_values = true)]
    archive: Option<String>,
    /// How often to add a cut, up to 3s. An effect waits for the next one
    #[arg(long, value_name = "TIME", env = "TWINRUN_ARCHIVE_CUT_EVERY", default_value = "1s")]
    #[arg(value_parser = cut_period)]
    archive_cut_every: Duration,
    /// How often to add a copy of all rows. A restore replays the log from the last one
    #[arg(long, value_name = "TIME", env = "TWINRUN_ARCHIVE_BASE_EVERY", default_value = "24h")]
    #[arg(value_parser = humantime::parse_duration)]
    archive_base_every: Duration,
    /// Add one sooner, once the log since the last is as large as that base and as this many megabytes
    #[arg(long, value_name = "MB", env = "TWINRUN_ARCHIVE_BASE_AFTER", default_value = "1000")]
    archive_base_after: u64,
    /// How fast to copy those rows, in megabytes a second
    #[arg(long, value_name = "MB", env = "TWINRUN_ARCHIVE_BASE_RATE", default_value = "100")]
    archive_base_rate: NonZeroU64,
}

impl Settings {
    fn bytes_per_second(&self) -> NonZeroU64 {
        self.archive_base_rate.saturating_mul(NonZeroU64::new(1_000_000).expect("it is not zero"))
    }

    /// A restore then replays no more log than it loads rows, and bases cost no more than the log does.
    fn restore_size(&self, cut: &Cut) -> RestoreSize {
        let Sizes { logged, base, logged_before_base } = cut.sizes();
        RestoreSize {
            base_bytes: base,
            log_bytes: logged - logged_before_base,
            next_base_at_log_bytes: base.max(self.archive_base_after.saturating_mul(1_000_000)),
        }
    }
}

fn cut_period(text: &str) -> anyhow::Result<Duration> {
    let period = humantime::parse_duration(text)?;
    anyhow::ensure!(
        (SHORTEST_CUT_PERIOD..=LONGEST_CUT_PERIOD).contains(&period),
        "it must be from {SHORTEST_CUT_PERIOD:?} to {LONGEST_CUT_PERIOD:?}"
    );
    Ok(period)
}

pub struct Archiver {
    settings: Settings,
    location: Location,
}

impl Archiver {
    /// `None` if the settings name no archive.
    pub fn new(settings: Settings) -> anyhow::Result<Option<Self>> {
        let location = settings.archive.as_deref().map(Location::parse).transpose()?;
        Ok(location.map(|location| Self { settings, location }))
    }

    /// For a place that no flag can name. It copies bases as fast as it can.
    pub fn at(location: Location, cut_every: Duration, base_every: Duration) -> Self {
        let settings = Settings {
            archive: None,
            archive_cut_every: cut_every,
            archive_base_every: base_every,
            archive_base_after: u64::MAX,
            archive_base_rate: NonZeroU64::MAX,
        };
        Self { settings, location }
    }

    pub fn location(&self) -> &Location {
        &self.location
    }

    /// Returns only if the keeper must stop, as its cluster has been replaced. It needs a `LocalSet`.
    pub async fn run(self, node: Node, client: Client) -> anyhow::Error {
        let (cluster, keeper) = (node.identity().cluster, node.id());
        let tending = self.keeper(keeper, &client);
        history::serve(&node, tending.clone());
        spawn_local(history::tend_led_shards(tending.clone()));
        spawn_local(history::scrub(node, tending, self.settings.bytes_per_second()));
        self.add_cuts(cluster, keeper, client).await
    }

    fn keeper(&self, id: NodeId, client: &Client) -> Keeper {
        let timeline = Timeline { location: self.location.clone(), id: client.view().history };
        Keeper { id, client: client.clone(), timeline }
    }

    /// All of [`Self::run`] but the tending of old history. The simulator runs it, so it draws its random
    /// numbers from the client, and each `select!` is biased.
    pub async fn add_cuts(self, cluster: Name, keeper: NodeId, client: Client) -> anyhow::Error {
        let tending = self.keeper(keeper, &client);
        spawn_local(policy::uphold(client.clone()));
        spawn_local(endings::keep(tending.clone()));
        spawn_local(expiry::run(tending.clone()));
        spawn_local(cold_start::answer_waiting_shards(tending.clone()));
        let (settings, timeline) = (self.settings, tending.timeline.clone());
        let bytes_per_second = settings.bytes_per_second();
        let mut task = Task {
            settings,
            timeline,
            keeper,
            source: Rc::new(Source { client, cluster, bytes_per_second, copies_opened: None }),
            archive_id: 0,
            last: None,
            heartbeat: None,
            progress_at: Instant::now(),
            own_heartbeat: Heartbeat::default(),
            has_checked_storage: false,
            new_base: None,
            scrubbing: None,
        };
        tokio::select! {
            biased;
            requested = fencing::await_request(&tending.timeline) => requested,
            fenced = task.run(&tending) => fenced,
        }
    }
}

struct Task {
    settings: Settings,
    timeline: Timeline,
    keeper: NodeId,
    source: Rc<Source>,
    /// Of the archive that `timeline` is bound to.
    archive_id: u32,
    last: Option<Cut>,
    heartbeat: Option<u64>,
    /// When one of those two last changed.
    progress_at: Instant,
    own_heartbeat: Heartbeat,
    has_checked_storage: bool,
    new_base: Option<NewBase>,
    scrubbing: Option<Scrubbing>,
}

/// The scrub of the last cut's base, and of the log since.
struct Scrubbing {
    base: BaseId,
    last_cut: watch::Sender<u64>,
    task: JoinSet<String>,
    /// The name of the object at which that has ended.
    suspect: Option<String>,
}

impl Task {
    async fn run(&mut self, keeper: &Keeper) -> anyhow::Error {
        let mut quiet_until = Instant::now() + WARN_EVERY;
        loop {
            let next = Instant::now() + self.settings.archive_cut_every;
            let outcome = match self.follow(keeper).await {
                Ok(Some(fence)) => {
                    let fence = self.timeline.show(&record_name(fence));
                    return anyhow!(
                        "this cluster has been replaced by a restore, as {fence} shows"
                    );
                }
                Ok(None) => self.take_turn().await,
                Err(error) => Err(error),
            };
            if self.last.as_ref().is_some_and(|it| it.chain.abandoned.is_some())
                && outcome.is_ok()
                && Instant::now() >= quiet_until
            {
                tracing::error!(
                    "the keepers' disks have forgotten commits that the archive has, so no effect is \
                     sent until the cluster is restored from it"
                );
                quiet_until = Instant::now() + WARN_EVERY;
            }
            let Err(error) = outcome else {
                sleep_until(next).await;
                continue;
            };
            if Instant::now() >= quiet_until.max(self.progress_at + WARN_EVERY) {
                tracing::warn!(error = format!("{error:#}"), "the archive is falling behind");
                quiet_until = Instant::now() + WARN_EVERY;
            } else {
                tracing::debug!(error = format!("{error:#}"), "a cut has failed");
            }
            sleep(RETRY_CUT_AFTER).await;
        }
    }

    /// Reads on to the archive's last cut. Returns the number of the fence, if there is one.
    async fn follow(&mut self, keeper: &Keeper) -> anyhow::Result<Option<u64>> {
        self.archive_id = identity::find_or_begin(keeper).await?;
        self.timeline = keeper.timeline.bound_to(self.archive_id);
        let followed = self.read_on().await;
        if followed.as_ref().is_err_and(|error| error.is::<NotIntact>()) {
            self.mend_last_record().await?;
        }
        followed
    }

    /// A damaged record may be a fence. So it is only put back as this keeper has seen it, or dropped with
    /// an archive that the operator has given up.
    async fn mend_last_record(&mut self) -> anyhow::Result<()> {
        let Some(number) = self.timeline.last_number().await? else { return Ok(()) };
        let name = record_name(number);
        if self.timeline.examine::<()>(&name).await?.is_ok() {
            // The damage is further back, where the scrub deals with it.
            self.note_cut(None);
        } else if let Some(seen) = self.last.as_ref().filter(|it| it.number == number) {
            self.timeline.replace(&name, &Record::Cut(seen.clone())).await?;
        } else {
            ensure!(
                number == 1 || self.timeline.cut(number - 1).await?.archive_id != self.archive_id,
                "{} is damaged; unless a restore has replaced this cluster, begin another archive with \
                 `twinrun retention --no-archive`",
                self.timeline.show(&name)
            );
            self.timeline.delete([name].into_iter()).await?;
        }
        Ok(())
    }

    async fn read_on(&mut self) -> anyhow::Result<Option<u64>> {
        let mut found = None;
        if let Some(last) = &self.last {
            // It begins with the cut that it knows, so it notices an archive that has been begun anew.
            for number in last.number.. {
                let Some(record) = self.timeline.find(&record_name(number)).await? else { break };
                found = Some((number, record));
            }
        }
        if found.is_none() {
            found = self.timeline.last_record().await?;
        }
        match found {
            Some((number, Record::Fence)) => return Ok(Some(number)),
            Some((_, Record::Cut(cut))) => self.note_cut(Some(cut)),
            None => self.note_cut(None),
        }
        Ok(None)
    }

    fn note_cut(&mut self, cut: Option<Cut>) {
        let number = |cut: &Option<Cut>| cut.as_ref().map(|it| it.number);
        if number(&cut) != number(&self.last) {
            self.progress_at = Instant::now();
        }
        let is_own_chain = cut.as_ref().zip(self.last.as_ref()).is_some_and(|(new, old)| {
            new.archiver == self.keeper && new.chain.first_cut == old.chain.first_cut
        });
        let seen = self.last.as_ref().zip(cut.as_ref());
        self.new_base.take_if(|it| seen.is_none_or(|(old, new)| outdates_base(it, old, new)));
        let base = cut.as_ref().and_then(|it| it.chain.latest_base).filter(|_| is_own_chain);
        self.scrubbing.take_if(|it| Some(it.base) != base);
        self.last = cut;
    }

    async fn take_turn(&mut self) -> anyhow::Result<()> {
        // The shard that a partial cut lacks may be out of only that archiver's reach.
        let is_its_turn = self.is_its_turn().await;
        self.new_base.take_if(|it| !it.poll());
        let is_partial = self.last.as_ref().is_some_and(Cut::is_partial);
        if !is_its_turn && !is_partial && self.new_base.is_none() {
            return Ok(());
        }
        if !self.has_checked_storage {
            self.timeline.check_conditional_writes().await?;
            // Some shared volumes have no modes of their own.
            if let Err(error) =
                self.timeline.location.make_private(&self.timeline.id.to_string()).await
            {
                tracing::warn!(%error, "other users may be able to read the archive");
            }
            self.has_checked_storage = true;
        }
        let draft = Draft::take(&self.source, self.last.as_ref()).await?;
        if draft.silence.is_some() && !is_its_turn {
            return Ok(());
        }
        self.check_freshness(&draft).await?;
        // A partial cut has no shard that has restarted.
        if let Some(last) = self.last.as_ref().filter(|it| it.archive_id == self.archive_id)
            && draft.silence.is_none()
            && has_restarted(last, &draft.without_log())
        {
            leaving::check_may_go_on(&self.timeline, last).await?;
        }
        let is_intact = self.is_intact().await?;
        if self.new_base.is_none() {
            let take_over = |last| NewBase::take_over(&self.source, &self.timeline, last);
            self.new_base = self.last.as_ref().and_then(take_over);
        }
        let cut = self.next_cut(&draft, is_intact).await?;
        if self.timeline.create(&record_name(cut.number), &Record::Cut(cut.clone())).await? {
            if let Some(why) = draft.silence.as_ref().filter(|_| cut.last_whole + 1 == cut.number) {
                tracing::warn!(error = format!("{why:#}"), "the archive gets only partial cuts");
            }
            freshness::log(&self.source.client, draft.logged_cuts(), cut.mark()).await?;
            let shards = Vec::from_iter(draft.shards());
            spawn_local(announce(&self.source.client, &cut, &shards, self.news_of(&cut)));
            self.note_cut(Some(cut));
            self.review_base();
            self.review_scrub();
        }
        Ok(())
    }

    async fn check_freshness(&self, draft: &Draft) -> anyhow::Result<()> {
        let logged = draft.earlier_cuts();
        try_join_all(logged.iter().map(|it| freshness::check(&self.timeline, Some(*it)))).await?;
        // A copy that is being brought up to date can get its cuts in any order.
        let next = self.last.as_ref().map_or(1, |it| it.number + 1);
        ensure!(
            logged.iter().all(|it| it.number < next || !self.timeline.is_archive_of(*it)),
            "{} was missing, although the cluster has logged that cut or a later one",
            self.timeline.show(&record_name(next))
        );
        Ok(())
    }

    /// Whether the last cut can be restored, as far as the scrub knows. It may have looked while an outdated
    /// copy stood in the archive's place, so its find is read again once the place has been checked.
    async fn is_intact(&mut self) -> anyhow::Result<bool> {
        let Some(scrubbing) = &mut self.scrubbing else { return Ok(true) };
        if let Some(ended) = scrubbing.task.try_join_next() {
            scrubbing.suspect = Some(ended?);
        }
        let Some(suspect) = &scrubbing.suspect else { return Ok(true) };
        // A failing read takes seconds, and a keeper that took over meanwhile would know of no suspect.
        let next = *scrubbing.last_cut.borrow() + 1;
        let is_intact = tokio::select! {
            biased;
            read = self.timeline.examine::<()>(suspect) => matches!(read, Ok(Ok(_))),
            error = self.own_heartbeat.keep_up(&self.timeline, next, BEAT_EVERY) => return Err(error),
        };
        self.timeline.location.check_place().await?;
        match is_intact {
            true => self.scrubbing = None,
            false => tracing::error!(
                object = self.timeline.show(suspect),
                "the archive cannot be restored, as an object is damaged, missing or unreadable"
            ),
        }
        Ok(is_intact)
    }

    async fn is_its_turn(&mut self) -> bool {
        let silence = match &self.last {
            Some(last) if last.archiver == self.keeper => return true,
            Some(_) => self.settings.archive_cut_every + TAKE_OVER_AFTER,
            None => Duration::ZERO,
        };
        let view = self.source.client.view();
        let rank = view.with_role(Role::Keeper).filter(|(id, _)| *id < self.keeper).count();
        if self.progress_at.elapsed() < silence {
            return false;
        }
        // Nobody would replace a damaged heartbeat, and at worst two keepers now try for one cut.
        let heartbeat = self.timeline.find(HEARTBEAT).await.unwrap_or_default();
        let number = self.last.as_ref().map(|it| it.number + 1);
        if let Some((cut, beat)) = heartbeat
            && Some(cut) == number
            && self.heartbeat.replace(beat) != Some(beat)
        {
            self.progress_at = Instant::now();
        }
        self.progress_at.elapsed() >= silence + STAGGER * rank as u32
    }

    async fn next_cut(&mut self, draft: &Draft, is_intact: bool) -> anyhow::Result<Cut> {
        let (client, previous) = (&self.source.client, self.last.as_ref());
        let number = previous.map_or(1, |it| it.number + 1);
        let partial_after = previous.filter(|_| draft.silence.is_some());
        let last_whole = partial_after.map_or(number, |it| it.last_whole);
        let continued = match previous.filter(|it| is_intact && it.archive_id == self.archive_id) {
            Some(previous) => tokio::select! {
                biased;
                parts = draft.upload_log(client, &self.timeline, previous) => parts?.zip(Some(previous.chain)),
                error = self.own_heartbeat.keep_up(&self.timeline, number, BEAT_EVERY) => return Err(error),
            },
            None => None,
        };
        let (chain, parts) = match continued {
            Some((parts, chain)) if last_whole != number => (chain, parts),
            Some((parts, chain)) if previous.is_some_and(|it| has_restarted(it, &parts)) => {
                self.new_base = None;
                (chain, parts)
            }
            Some((parts, chain)) => (self.with_new_base(chain, &parts), parts),
            None => {
                ensure!(last_whole == number, "an archive begins once every shard has a leader");
                let abandoned = previous
                    .and_then(|it| it.chain.abandoned.or(draft.has_forgotten.then_some(it.number)));
                if previous.is_some() && abandoned.is_none() {
                    tracing::warn!("the archive has a gap, so effects wait for a new base");
                }
                (
                    Chain { first_cut: number, first_base: None, latest_base: None, abandoned },
                    draft.without_log(),
                )
            }
        };
        let mut extras = draft.extras.clone();
        extras.remove(|it| matches!(it, CutExtra::NewBase(_) | CutExtra::Copying(_)));
        let mut sizes = previous.map(Cut::sizes).unwrap_or_default();
        sizes.logged += draft.uploaded_bytes();
        if let Some(NewBase { id, copying, manifest, .. }) = &self.new_base {
            extras.set(CutExtra::NewBase(*id));
            extras.set(CutExtra::Copying(*copying));
            if let Some(base) = manifest.as_ref().filter(|_| chain.latest_base == Some(*id)) {
                (sizes.base, sizes.logged_before_base) = (base.bytes(), copying.logged_before);
            }
        }
        extras.set(CutExtra::Sizes(sizes));
        let (archiver, beginning) = (self.keeper, client.view().beginning);
        if previous.is_none() && succession::is_replacement(beginning) {
            let Timeline { location, id } = &self.timeline;
            let ends = horizon::ends_of_earlier(location, beginning, Some(*id)).await?;
            extras.set(CutExtra::BeganAfter(ends));
        }
        Ok(Cut {
            number,
            id: draft.id,
            archive_id: self.archive_id,
            last_whole,
            archiver,
            beginning,
            manifest: draft.manifest.clone(),
            parts,
            chain,
            extras,
        })
    }

    fn with_new_base(&self, chain: Chain, parts: &[Part]) -> Chain {
        let is_reached = |Base { heads, .. }: &Base| {
            heads.len() <= parts.len()
                && heads
                    .iter()
                    .zip(parts)
                    .all(|(head, it)| head.last_entry() <= it.head.last_entry())
        };
        let ready =
            self.new_base.as_ref().filter(|it| it.manifest.as_ref().is_some_and(is_reached));
        let new = ready.map(|it| it.id);
        Chain {
            first_base: chain.first_base.or(new),
            latest_base: new.or(chain.latest_base),
            ..chain
        }
    }

    fn review_scrub(&mut self) {
        let Some(cut) = &self.last else { return };
        let Some(base) = cut.chain.latest_base else { return };
        let scrubbing = self.scrubbing.get_or_insert_with(|| {
            let ((last_cut, last), mut task) = (watch::channel(cut.number), JoinSet::new());
            let (timeline, bytes_per_second) =
                (self.timeline.clone(), self.source.bytes_per_second);
            task.spawn_local(Scrub { timeline, base, last, bytes_per_second }.find_flaw());
            Scrubbing { base, last_cut, task, suspect: None }
        });
        scrubbing.last_cut.send_replace(cut.number);
    }

    fn review_base(&mut self) {
        let Some(cut) = self.last.as_ref().filter(|it| !it.is_partial()) else { return };
        let latest = cut.chain.latest_base;
        // One that is dated ahead, by clocks that have since been set back, is of no known age.
        let period = self.settings.archive_base_every;
        let is_due = latest.is_none_or(|it| !(it.begun..it.begun + period).contains(&cut.time()));
        let size = self.settings.restore_size(cut);
        if (is_due || size.log_bytes > size.next_base_at_log_bytes) && self.new_base.is_none() {
            self.new_base = Some(NewBase::begin(&self.source, &self.timeline, cut));
        }
    }

    /// What all shards are told alike.
    fn news_of(&self, cut: &Cut) -> Archived {
        let longest = self.settings.archive_base_every.saturating_mul(2) + BASE_ALLOWANCE;
        let (needs_restore, size) =
            (cut.chain.abandoned.is_some(), self.settings.restore_size(cut));
        let has_outgrown = size.log_bytes / LATE_AT_LOG_FACTOR > size.next_base_at_log_bytes;
        let base = cut.chain.latest_base;
        Archived {
            through: Default::default(),
            restorable_to: base.filter(|_| !needs_restore).map(|_| cut.time()),
            needs_restore,
            is_base_late: base.is_some_and(|it| has_outgrown || cut.time() - it.begun > longest),
            cut: Some(cut.mark()),
            size,
            keeps_versions: self.timeline.location.keeps_versions(),
        }
    }
}

/// Whether a base that was of use at the cut `old` is of none at `new`. If two keepers copy one, the first
/// to begin goes on.
fn outdates_base(base: &NewBase, old: &Cut, new: &Cut) -> bool {
    (old.chain.first_cut, old.chain.latest_base) != (new.chain.first_cut, new.chain.latest_base)
        // A base that is ahead of the last cut may hold commits that a restart has since lost.
        || has_restarted(old, &new.parts)
        || new.copying().is_some_and(|other| other.since < base.copying.since)
}

/// Whether most keepers of some shard have restarted since the cut `previous`.
fn has_restarted(previous: &Cut, parts: &[Part]) -> bool {
    previous.parts.iter().zip(parts).any(|(old, new)| old.lineage.tip() != new.lineage.tip())
}
