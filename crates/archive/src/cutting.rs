//! Takes one cut of a running cluster, uploads the log up to it, and tells the shards.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{TryStreamExt, stream};
use twinrun_backup::{Extent, Manifest, Source, Survey};
use twinrun_client::calls::Destination;
use twinrun_client::{Client, Error, Patience};
use twinrun_keeper::image::Head;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, CutId};
use twinrun_proto::archive::{ArchiveAsk, Archived, CutMark, Outline};
use twinrun_proto::disk::{LogEntry, LogId, TERMS_PER_RECOVERY};
use twinrun_proto::{Extras, NodeId, Seal, ShardId, Timestamp, codec};
use twinrun_replication::{Lineage, entry};

use crate::layout::{Cut, CutExtra, OBJECT_BYTES, Part, Segment};
use crate::timeline::Timeline;

/// Longer than an election. After that, a newer cut is the quicker way.
const LEADER_PATIENCE: Patience = Patience::insisting(Duration::from_secs(3));
/// After a partial cut. Each cut waits this long for the shards that are down, and so does each effect.
const OUTAGE_PATIENCE: Patience = Patience::insisting(Duration::from_secs(1));
/// For each shard. One upload at a time can be slower than a busy shard logs, and would then never catch up.
const UPLOADS_IN_FLIGHT: usize = 4;
const REPLICA_PATIENCE: Patience = Patience::yielding(Duration::from_millis(500));

/// A cut whose log is yet to be uploaded.
pub struct Draft {
    pub id: CutId,
    pub manifest: Manifest,
    pub extras: Extras<CutExtra>,
    /// Whether a shard has gone on without commits that the cut before has.
    pub has_forgotten: bool,
    /// Why the cut is partial, if it is.
    pub silence: Option<anyhow::Error>,
    tips: Vec<Tip>,
}

struct Tip {
    shard: ShardId,
    leader: NodeId,
    head: Head,
    lineage: Lineage,
    last_cut: Option<CutMark>,
    announced_cut: Option<CutMark>,
    uploaded_bytes: Cell<u64>,
}

/// The entry after which a stretch of log begins, with its seal, as far as the archive knows those.
type Seam = (Option<LogId>, Option<Seal>);

impl Draft {
    pub async fn take(source: &Source, previous: Option<&Cut>) -> anyhow::Result<Self> {
        let (extent, id) = (Extent::find(&source.client).await?, CutId(source.client.draw()));
        let is_outage = previous.is_some_and(Cut::is_partial);
        let client =
            source.client.with_patience(if is_outage { OUTAGE_PATIENCE } else { LEADER_PATIENCE });
        let (outlines, mut silence) = (extent.shards().map(|it| outline(&client, id, it)), None);
        let mut time = None;
        let (mut tips, mut surveys, mut has_forgotten) = (Vec::new(), Vec::new(), false);
        for (shard, outline) in extent.shards().zip(try_join_all(outlines).await?) {
            let Ok(outline) = outline.map_err(|why| silence = Some(why)) else { continue };
            let head = Head::decode(shard, &outline.head)?;
            let lineage: Lineage = codec::decode(&outline.lineage)?;
            if let Some(before) = previous.and_then(|it| it.part(shard)) {
                let has_diverged = lineage.diverges_after(&before.lineage).is_some();
                let is_behind = head.last_entry() < before.head.last_entry();
                ensure!(has_diverged || !is_behind, "shard {shard} is behind the archive");
                has_forgotten |= has_diverged;
            }
            let survey = Survey::new(shard, &extent.view.slots, extent.split, head);
            surveys.push(survey.of_outline(&outline.rows)?);
            let Outline { leader, last_cut, announced_cut, .. } = outline;
            let uploaded_bytes = Cell::new(0);
            tips.push(Tip {
                shard,
                leader,
                head,
                lineage,
                last_cut,
                announced_cut,
                uploaded_bytes,
            });
            time = time.max(outline.at);
        }
        if let Some(why) = silence {
            return Self::partial(id, previous.filter(|_| !has_forgotten), tips, why);
        }
        let time = time.context("no two machines agree on the time, so a cut cannot be dated")?;
        let (time, extras) = date(previous, time);
        let (manifest, _) = extent.check(&source.cluster, surveys, time)?;
        Ok(Self { id, manifest, extras, has_forgotten, silence: None, tips })
    }

    fn partial(
        id: CutId,
        previous: Option<&Cut>,
        mut tips: Vec<Tip>,
        why: anyhow::Error,
    ) -> anyhow::Result<Self> {
        let releases_effects =
            |cut: &&Cut| cut.chain.latest_base.is_some() && cut.chain.abandoned.is_none();
        let Some(previous) = previous.filter(releases_effects) else { return Err(why) };
        // A shard that has restarted may have been rolled back with the silent one, which alone would show it.
        tips.retain(|tip| {
            previous.part(tip.shard).is_some_and(|it| it.lineage.tip() == tip.lineage.tip())
        });
        if tips.is_empty() {
            return Err(why);
        }
        Ok(Self {
            id,
            manifest: previous.manifest.clone(),
            extras: previous.extras.clone(),
            has_forgotten: false,
            silence: Some(why),
            tips,
        })
    }

    /// Those that have a new head.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.tips.iter().map(|tip| tip.shard)
    }

    /// The last cut that each of those has logged.
    pub fn logged_cuts(&self) -> impl Iterator<Item = (ShardId, Option<CutMark>)> {
        self.tips.iter().map(|tip| (tip.shard, tip.last_cut))
    }

    /// The cuts that the archive must have before it gets this one. Without the announced ones, a
    /// partial cut would know nothing of what the silent shards have logged.
    pub fn earlier_cuts(&self) -> BTreeSet<CutMark> {
        let announced = self.tips.iter().filter_map(|tip| tip.announced_cut);
        let logged = self.tips.iter().filter_map(|tip| tip.last_cut);
        logged.chain(announced.filter(|_| self.silence.is_some())).collect()
    }

    /// The parts of a cut that follows `previous`, or `None` if no log leads from that one to this.
    pub async fn upload_log(
        &self,
        client: &Client,
        timeline: &Timeline,
        previous: &Cut,
    ) -> anyhow::Result<Option<Vec<Part>>> {
        if self.has_forgotten {
            return Ok(None);
        }
        let uploads =
            self.tips.iter().map(|tip| tip.upload_log(client, timeline, previous.part(tip.shard)));
        let uploaded: Option<Vec<Part>> = try_join_all(uploads).await?.into_iter().collect();
        if self.silence.is_none() {
            return Ok(uploaded);
        }
        let uploaded =
            uploaded.context("the log has a gap, and only a whole cut can follow that")?;
        let unchanged = |part: &Part| Part { segments: Vec::new(), ..part.clone() };
        let mut parts = Vec::from_iter(previous.parts.iter().map(unchanged));
        self.shards().zip(uploaded).for_each(|(shard, part)| parts[usize::from(shard.0)] = part);
        Ok(Some(parts))
    }

    pub fn uploaded_bytes(&self) -> u64 {
        self.tips.iter().map(|tip| tip.uploaded_bytes.get()).sum()
    }

    /// The parts of a cut that begins a chain.
    pub fn without_log(&self) -> Vec<Part> {
        self.tips.iter().map(|tip| tip.part(None, Vec::new())).collect()
    }
}

impl Tip {
    fn part(&self, last_seal: Option<Seal>, segments: Vec<Segment>) -> Part {
        Part { head: self.head, lineage: self.lineage.clone(), last_seal, segments }
    }

    async fn upload_log(
        &self,
        client: &Client,
        timeline: &Timeline,
        before: Option<&Part>,
    ) -> anyhow::Result<Option<Part>> {
        let seam = (before.map(|it| it.head.last_entry()), before.and_then(|it| it.last_seal));
        let through = self.head.last_entry();
        // A base may hold commits that the recovery has lost.
        if seam.0.unwrap_or(LogId::FIRST).term / TERMS_PER_RECOVERY
            < through.term / TERMS_PER_RECOVERY
        {
            return Ok(None);
        }
        let mut followers: Vec<_> = client.view().replicas(self.shard).collect();
        followers.retain(|it| *it != self.leader);
        let fetched = stream::try_unfold((seam, followers), |(after, mut followers)| async move {
            let next = self.next_segment(client, &mut followers, after).await?;
            anyhow::Ok(next.map(|(segment, entries)| {
                ((segment, entries), ((Some(segment.last), Some(segment.seal)), followers))
            }))
        });
        let store = |(segment, entries): (Segment, Vec<LogEntry>)| async move {
            timeline.store(&segment.name(self.shard), &entries).await.map(|()| segment)
        };
        let segments: Vec<Segment> =
            fetched.map_ok(store).try_buffered(UPLOADS_IN_FLIGHT).try_collect().await?;
        let (reached, last_seal) =
            segments.last().map_or(seam, |it| (Some(it.last), Some(it.seal)));
        Ok((reached == Some(through)).then(|| self.part(last_seal, segments)))
    }

    /// `None` at the head, or if no replica has the next entries.
    async fn next_segment(
        &self,
        client: &Client,
        followers: &mut Vec<NodeId>,
        mut after: Seam,
    ) -> anyhow::Result<Option<(Segment, Vec<LogEntry>)>> {
        let through = self.head.last_entry();
        let (mut entries, mut bytes) = (Vec::<LogEntry>::new(), 0);
        while after.0 != Some(through) {
            let Some(more) = self.fetch(client, followers, after).await? else { break };
            bytes += more.iter().map(|entry| entry.data.len()).sum::<usize>();
            entries.extend(more);
            let last = entries.last().expect("an empty answer is refused");
            let (last, seal) = (entry::id(last), entry::parse(last).expect("it is checked").seal);
            after = (Some(last), Some(seal));
            if bytes >= OBJECT_BYTES || last == through {
                self.uploaded_bytes.update(|it| it + bytes as u64);
                return Ok(Some((Segment { first: entries[0].index, last, seal }, entries)));
            }
        }
        Ok(None)
    }

    /// The next entries, or `None` if no replica has them. The leader has the most to do, so it is
    /// asked only once each follower has failed.
    async fn fetch(
        &self,
        client: &Client,
        followers: &mut Vec<NodeId>,
        after: Seam,
    ) -> anyhow::Result<Option<Vec<LogEntry>>> {
        while let Some(follower) = followers.last() {
            match self.fetch_from(&client.with_patience(REPLICA_PATIENCE), *follower, after).await {
                Ok(entries) => return Ok(Some(entries)),
                Err(_) => followers.pop(),
            };
        }
        match self.fetch_from(&client.with_patience(LEADER_PATIENCE), self.leader, after).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound(_))) => Ok(None),
            fetched => {
                fetched.map(Some).context(format!("cannot copy the log of shard {}", self.shard))
            }
        }
    }

    async fn fetch_from(
        &self,
        client: &Client,
        keeper: NodeId,
        (after, after_seal): Seam,
    ) -> anyhow::Result<Vec<LogEntry>> {
        let through = self.head.last_entry();
        let lineage = twinrun_proto::codec::encode(&self.lineage);
        let ask = ArchiveAsk::Log { after, after_seal, through, lineage };
        let ask = AdminAsk::Archive(self.shard, ask);
        match client.admin().ask(Destination::Keeper(keeper), ask).await? {
            AdminAnswer::Log(entries) if !entries.is_empty() => {
                entry::check(self.shard, after.unwrap_or(LogId::FIRST), &entries, through.term)
                    .map_err(|flaw| {
                        anyhow!("a replica gave entries that fail their check: {flaw:?}")
                    })?;
                Ok(entries)
            }
            _ => bail!("an unexpected answer"),
        }
    }
}

/// A cut's time, and its note of where the clocks were last set back.
pub fn date(previous: Option<&Cut>, time: Timestamp) -> (Timestamp, Extras<CutExtra>) {
    let Some(previous) = previous else { return (time, Extras::default()) };
    let mut extras = previous.extras.clone();
    // Sound clocks differ by that much, so any change of leader could otherwise set the time back.
    if time >= previous.time() || time.is_near(previous.time()) {
        return (time.max(previous.time()), extras);
    }
    extras.set(CutExtra::SetBackAfter(previous.number));
    (time, extras)
}

/// The inner error says that the shard has no leader that answers. After any other, a new cut may do.
async fn outline(
    client: &Client,
    cut: CutId,
    shard: ShardId,
) -> anyhow::Result<anyhow::Result<Outline>> {
    let ask = AdminAsk::Archive(shard, ArchiveAsk::Outline(cut));
    let answer = client.admin().ask(Destination::Leader(shard), ask).await;
    let is_silent = matches!(answer, Err(Error::Unavailable(_)));
    match answer.with_context(|| format!("shard {shard} is not in the cut")) {
        Ok(AdminAnswer::Outline(sealed)) => {
            sealed.open().map(Ok).context("an outline was damaged on its way")
        }
        Ok(_) => bail!("an unexpected answer"),
        Err(why) if is_silent => Ok(Err(why)),
        Err(why) => Err(why),
    }
}

/// Tells these shards' replicas of a cut that is in the archive. One that misses this hears of the next.
pub fn announce(
    client: &Client,
    cut: &Cut,
    shards: &[ShardId],
    news: Archived,
) -> impl Future<Output = ()> + use<> {
    let parts = cut.manifest.shards().zip(&cut.parts).filter(|(it, _)| shards.contains(it));
    let news = parts.map(|(shard, part)| {
        (shard, ArchiveAsk::Stored(Archived { through: part.head.last_entry(), ..news }))
    });
    tell_replicas(client, news.collect())
}

/// Gives each piece of news to every replica of its shard that answers at once.
pub fn tell_replicas(
    client: &Client,
    news: Vec<(ShardId, ArchiveAsk)>,
) -> impl Future<Output = ()> + use<> {
    let (view, admin) = (client.view(), client.with_patience(REPLICA_PATIENCE).admin());
    let mut asks = Vec::new();
    for (shard, ask) in news {
        let holders = view.nodes.keys().filter(|node| {
            view.placement.get(&shard).is_some_and(|placement| placement.is_held_by(**node))
        });
        asks.extend(
            holders.map(|it| (Destination::Keeper(*it), AdminAsk::Archive(shard, ask.clone()))),
        );
    }
    async move { drop(join_all(asks.into_iter().map(|(to, ask)| admin.ask(to, ask))).await) }
}
