//! The way from an archive to a backup of one of its cuts.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use tokio::runtime::Runtime;
use twinrun_backup::Backup;
use twinrun_client::admin::rfc3339;
use twinrun_keeper::image::EffectRow;
use twinrun_proto::commits::Rerun;
use twinrun_proto::limits::MISDATED_BY;
use twinrun_proto::timeline::RestoreKind;
use twinrun_proto::{Entity, Name, TimelineId, Timestamp};

use crate::fencing::{fence, is_fenced};
use crate::layout::{Cut, Record};
use crate::replay::{Deletions, Findings, Reader, Replay, Workplace, effects_of_damaged_cut};
use crate::succession::Succession;
use crate::timeline::{Timeline, timeline_named, timelines};
use crate::{Location, choosing, endings, forgotten, horizon, leaving, succession};

const END_OF_TIME: &str = "2200-01-01T00:00:00Z";
const CANNOT_LIST: &str =
    "cannot list the effects after the cut, which `--ignore-later` does without";

/// Whether this is an archive's address, or a folder with a timeline in it.
pub fn is_archive(place: &Path) -> bool {
    let mut entries = std::fs::read_dir(place).into_iter().flatten().flatten();
    place.to_string_lossy().contains("://")
        || entries.any(|it| timeline_named(&it.file_name().to_string_lossy()).is_some())
}

/// What to do about the log after the cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Later {
    Ignore,
    List,
}

/// A cut that has been chosen.
pub struct Recovery {
    place: Workplace,
    runtime: Runtime,
    timeline: Timeline,
    until: Option<Timestamp>,
    /// When the old cluster stopped, by the operator's word.
    ended: Option<Timestamp>,
    target: Cut,
    last: Cut,
    /// Other timelines that may have carried on the same books since the cut, each with its last cut.
    successors: Vec<(Timeline, Cut)>,
}

impl Recovery {
    /// Chooses the last cut that can be restored and is not after `until`. It writes nothing.
    pub fn plan(
        place: &str,
        timeline: Option<&str>,
        until: Option<Timestamp>,
    ) -> anyhow::Result<Self> {
        Self::plan_in(Location::parse(place)?, timeline, until)
    }

    pub fn plan_in(
        location: Location,
        timeline: Option<&str>,
        until: Option<Timestamp>,
    ) -> anyhow::Result<Self> {
        let runtime = Runtime::new()?;
        let (timeline, last) = runtime.block_on(choose_timeline(location, timeline))?;
        let target = runtime.block_on(choose_cut(&timeline, &last, until))?;
        // A wrong address or key has been refused by now.
        let (timeline, place) = (timeline.patient(), Workplace::scratch()?);
        Ok(Self {
            place,
            runtime,
            timeline,
            until,
            ended: None,
            target,
            last,
            successors: Vec::new(),
        })
    }

    /// Has the replay go on from the rows of a standby that has stopped.
    pub fn with_standby(self, dir: &Path) -> anyhow::Result<Self> {
        Ok(Self { place: Workplace::of_standby(dir)?, ..self })
    }

    /// Deletes those rows, which no erasure would reach.
    pub fn end_standby(mut self) -> anyhow::Result<()> {
        self.place.clear()
    }

    #[must_use]
    pub fn of_cluster_that_ended(self, ended: Option<Timestamp>) -> Self {
        Self { ended, ..self }
    }

    /// Whether the archive goes on to the end of these books, so that it has every effect that was sent.
    ///
    /// Nothing in it can show that. An outdated copy, or an archive that was given up while out of reach,
    /// ends just as one whose cluster was lost. And the operator's word covers no successor.
    pub fn reaches_the_end(&self) -> bool {
        let last = self.last.time();
        self.successors.is_empty()
            && self.ended.is_some_and(|ended| (ended - last).max(last - ended) <= MISDATED_BY)
    }

    pub fn cluster(&self) -> &Name {
        &self.target.manifest.cluster
    }

    /// As `replay`, with the archived history, which the old cluster will go on to expire. `dir`
    /// is an empty folder for that.
    pub fn copy(&mut self, dir: &Path, later: Later) -> anyhow::Result<(Backup, Vec<EffectRow>)> {
        let (backup, effects) = self.replay(later)?;
        Ok((
            self.runtime.block_on(backup.with_history_from(&self.timeline.location, dir))?,
            effects,
        ))
    }

    /// As `replay`, and stops the old cluster for good.
    pub fn replace(&mut self, later: Later) -> anyhow::Result<(Backup, Vec<EffectRow>)> {
        // It comes first, so that it has no timeline which the search for successors has missed.
        let Timeline { location, id: own } = self.timeline.clone();
        let mut seen = self.runtime.block_on(succession::ends(&location, |id| id != own))?;
        let replacement = self.replay_and_fence(later)?;
        seen.push((own, self.runtime.block_on(self.timeline.fence_number(&self.last))?));
        let beginning = replacement.0.beginning(RestoreKind::Replacement);
        self.runtime.block_on(horizon::note(&location, beginning, &seen))?;
        Ok(replacement)
    }

    fn replay_and_fence(&mut self, later: Later) -> anyhow::Result<(Backup, Vec<EffectRow>)> {
        self.successors = self.runtime.block_on(self.find_successors(later))?;
        // A fence cannot be undone, so an archive that cannot be restored must be refused before it.
        let (replayed, known) = (self.replay_to_replace(later)?, self.last.number);
        if !self.runtime.block_on(is_fenced(&self.timeline, &self.last))? {
            replayed.0.rehearse_start(RestoreKind::Replacement)?;
        }
        self.fence()?;
        self.runtime.block_on(self.check_unordered_are_fenced())?;
        if self.last.number == known {
            return Ok(replayed);
        }
        drop(replayed);
        self.replay_to_replace(later)
    }

    /// A deletion's handler has run in the old cluster, so it is a [`Rerun`] in the new one. Its cause
    /// alone would not stop the repeats, as only the log has that, and the log may have gaps.
    fn replay_to_replace(&mut self, later: Later) -> anyhow::Result<(Backup, Vec<EffectRow>)> {
        let (mut backup, effects) = self.replay(later)?;
        let last_cuts = self.successors.iter().map(|(_, last)| last).chain([&self.last]);
        let issued = effects.iter().map(|it| it.issued);
        let last_effect = match later {
            Later::List if self.reaches_the_end() => issued.max(),
            Later::List | Later::Ignore => last_cuts.map(Cut::time).chain(issued).max(),
        };
        if let Some(issued) = last_effect {
            let rerun = Rerun::within(issued + MISDATED_BY - self.target.time());
            backup.deleted_later.values_mut().for_each(|cause| rerun.mark(cause));
        }
        Ok((backup, effects))
    }

    async fn successors(&self, later: Later) -> anyhow::Result<Vec<(Timeline, Cut)>> {
        let mut found = Vec::new();
        for timeline in timelines(&self.timeline.location, |id| id != self.timeline.id).await? {
            match timeline.last_cut().await {
                Ok(last) => found.extend(last.map(|cut| (timeline, cut))),
                Err(error) => {
                    let id = timeline.id;
                    let ending = endings::noted(&self.timeline, id).await;
                    if ending.is_some_and(|last| self.succession(id, &last).is_none()) {
                        continue;
                    }
                    ensure!(
                        matches!(timeline.last_record().await, Ok(Some((_, Record::Fence)))),
                        "cannot tell whether timeline {id} carries on these books; once its cluster \
                         has stopped for good, move its folder out of the archive: {error:#}"
                    );
                    ensure!(
                        later == Later::Ignore,
                        "{CANNOT_LIST}; if you are deleting the replaced timeline {id}, first delete \
                         the rest of its folder `cuts`: {error:#}"
                    );
                    tracing::warn!("entities that timeline {id} deleted are back: {error:#}");
                }
            }
        }
        found.retain(|(timeline, last)| self.succession(timeline.id, last).is_some());
        Ok(found)
    }

    fn succession(&self, other: TimelineId, last: &Cut) -> Option<Succession> {
        succession::of(other, last, self.timeline.id, &self.target)
    }

    /// The successors, if all that are known to be later are fenced.
    async fn find_successors(&self, later: Later) -> anyhow::Result<Vec<(Timeline, Cut)>> {
        let found = self.successors(later).await?;
        for (timeline, last) in &found {
            let (id, until) = (timeline.id, rfc3339(last.time()));
            let is_unordered = self.succession(id, last) == Some(Succession::Unordered);
            if is_unordered {
                tracing::warn!(
                    "timeline {id} may have carried on these books, so all its effects count as later \
                     ones; if it had stopped before this one began, move its folder `cuts` out of the \
                     archive, and restore again"
                );
            }
            if is_fenced(timeline, last).await? {
                continue;
            }
            // It may be production, so only a restore of it may fence it.
            ensure!(
                last_with_base(timeline, last).await?.chain.latest_base.is_some(),
                "timeline {id} has carried on these books until {until}; it has no complete base \
                 yet, so it has sent no effect and cannot be restored; to go back past it, stop its \
                 cluster for good, and then move its folder out of the archive"
            );
            ensure!(
                is_unordered,
                "timeline {id} has carried on these books until {until}, and may still send effects; \
                 to go back past it, first fence it by a restore with `--replaces --timeline {id}`"
            );
        }
        Ok(found)
    }

    /// It comes after this timeline's fence, or each of two would forbid the restore that fences the other.
    async fn check_unordered_are_fenced(&self) -> anyhow::Result<()> {
        for (timeline @ Timeline { id, .. }, last) in &self.successors {
            ensure!(
                is_fenced(timeline, last).await?,
                "timeline {} is now fenced, but timeline {id} has the same books, and may still send \
                 effects; fence that too by a restore with `--replaces --timeline {id}`, and then \
                 restore the one that you want",
                self.timeline.id
            );
        }
        Ok(())
    }

    /// Takes the timeline's next number, so that its cluster can archive nothing more, and so send no
    /// effect that the archive lacks.
    fn fence(&mut self) -> anyhow::Result<()> {
        let Self { runtime, timeline, until, target, last, .. } = self;
        runtime.block_on(async {
            *last = fence(timeline, last.clone()).await?;
            choose_cut(timeline, last, *until).await.map(|cut| *target = cut)
        })
    }

    /// The backup's rows last as long as this does. With it come the effects that the cut lacks and
    /// that may have been sent, oldest first.
    fn replay(&mut self, later: Later) -> anyhow::Result<(Backup, Vec<EffectRow>)> {
        let reader = Reader { timeline: &self.timeline, runtime: self.runtime.handle() };
        self.place.reach(reader, &self.target)?;
        let (mut backup, mut replay) = self.place.back_up()?;
        let mut known = replay.effects()?;
        known.extend(backup.decided_effects());
        let later_books = self.runtime.block_on(self.later_books(later));
        let deletions = match &later_books {
            Ok(books) if !books.is_empty() => replay.deletions()?,
            _ => Deletions::default(),
        };
        let (findings, deleted) = match later {
            Later::Ignore => {
                let deleted = later_books.and_then(|it| self.deleted_in(it, replay, &deletions));
                let deleted = deleted.inspect_err(|error| {
                    tracing::warn!("entities that were deleted after the cut are back: {error:#}")
                });
                (Findings::default(), deleted.unwrap_or_default())
            }
            Later::List => {
                let books = later_books.context(CANNOT_LIST)?;
                let findings = self.read_later_logs(&mut replay).context(CANNOT_LIST)?;
                (findings, self.deleted_in(books, replay, &deletions).context(CANNOT_LIST)?)
            }
        };
        let with_cause = |entity: Entity| (entity.clone(), findings.deletion_cause(&entity));
        backup.deleted_later.extend(deleted.into_iter().map(with_cause));
        let rows = findings.effects_beyond(&known);
        if later == Later::List {
            backup = backup.followed_by(rows.clone());
            backup.knows_all_later_effects = self.reaches_the_end();
        }
        Ok((backup, rows))
    }

    /// The last cut of each set of books that has gone on from the target. It is empty if the target is the
    /// last cut of all.
    async fn later_books(&self, later: Later) -> anyhow::Result<Vec<(Timeline, Cut)>> {
        let mut lasts = self.successors(later).await?;
        // To repeat a predecessor's deletion could erase an entity that these books have used since.
        lasts.retain(|(Timeline { id, .. }, last)| {
            let is_later = self.succession(*id, last) == Some(Succession::Later)
                || last.time() > self.target.time();
            if !is_later {
                tracing::warn!(
                    "what timeline {id} deleted is not deleted again, as it seems earlier"
                );
            }
            is_later
        });
        if self.last.number != self.target.number {
            lasts.push((self.timeline.clone(), self.last.clone()));
        }
        let mut books = Vec::new();
        for (timeline, last) in lasts {
            let after = if timeline.id == self.timeline.id { self.target.number } else { 0 };
            let ends = ends_of_books(&timeline, after, &last).await?;
            books.extend(ends.into_iter().map(|cut| (timeline.clone(), cut)));
        }
        Ok(books)
    }

    /// A deleted entity keeps a row for ever, so those cuts have them all. `own` is the target's replay,
    /// which spares a promotion the load of a base.
    fn deleted_in(
        &self,
        books: Vec<(Timeline, Cut)>,
        own: Replay,
        known: &Deletions,
    ) -> anyhow::Result<BTreeSet<Entity>> {
        let (mut own, mut deleted) = (Some(own), BTreeSet::new());
        for (timeline, cut) in &books {
            let Some(base) = cut.chain.latest_base else { continue };
            let mut replay = match own.take_if(|it| it.is_on_the_way_to(timeline.id, cut)) {
                Some(own) => own,
                None => Replay::load(Reader { timeline, ..self.reader() }, base)?,
            };
            replay.advance_to(cut.number)?;
            deleted.extend(replay.deletions()?.beyond(known));
        }
        Ok(deleted)
    }

    fn read_later_logs(&self, replay: &mut Replay) -> anyhow::Result<Findings> {
        self.runtime.block_on(leaving::check_not_left(&self.timeline, &self.last))?;
        let mut own = Findings::default();
        let end =
            self.add_chains(&mut own, &self.timeline, self.target.number, self.last.number)?;
        if self.target.chain.abandoned.is_none() {
            own.merge(replay.effects_through(end)?);
        }
        own.merge(forgotten::effects(self.reader(), &self.target)?);
        own.merge(effects_of_damaged_cut(self.reader(), &self.last)?);
        let mut own_effects = Vec::from_iter(own.rows().cloned());
        if let Some(base) = self.target.chain.latest_base.filter(|_| !self.successors.is_empty()) {
            let before = Replay::load(self.reader(), base)?.effects_through(self.target.number)?;
            own_effects.extend(before.rows().cloned());
        }
        let mut all = own.without_notes();
        for (timeline, last) in &self.successors {
            self.runtime.block_on(leaving::check_not_left(timeline, last))?;
            let mut found = effects_of_damaged_cut(Reader { timeline, ..self.reader() }, last)?;
            self.add_chains(&mut found, timeline, 0, last.number)?;
            if self.succession(timeline.id, last) == Some(Succession::Unordered) {
                found.mark_as_possibly_booked();
            }
            all.merge(found.of_successor(&own_effects));
        }
        Ok(all)
    }

    /// Adds the effects up to the cut `end` of the chains that begin after the cut `after`. Returns the
    /// last cut before those chains.
    fn add_chains(
        &self,
        effects: &mut Findings,
        timeline: &Timeline,
        after: u64,
        mut end: u64,
    ) -> anyhow::Result<u64> {
        while end > after {
            let Cut { chain, archive_id, .. } = self.runtime.block_on(timeline.cut(end))?;
            if chain.first_cut <= after {
                break;
            }
            // Disks that forget their archive begin another too, but release no effect.
            if chain.first_cut > 1 && chain.abandoned != Some(chain.first_cut - 1) {
                let before = self.runtime.block_on(timeline.cut(chain.first_cut - 1))?;
                ensure!(
                    before.archive_id == archive_id,
                    "{} was given up after {} and begun anew, so it lacks the effects between",
                    timeline.show(""),
                    rfc3339(before.time())
                );
            }
            // Nothing that was issued in a gap is sent before the next chain has a base.
            if let Some(base) = chain.first_base.filter(|_| chain.abandoned.is_none()) {
                effects.merge(
                    Replay::load(Reader { timeline, ..self.reader() }, base)?
                        .effects_through(end)?,
                );
            }
            end = chain.first_cut - 1;
        }
        Ok(end)
    }

    fn reader(&self) -> Reader<'_> {
        Reader { timeline: &self.timeline, runtime: self.runtime.handle() }
    }
}

/// With its last cut. It never guesses, as the newest timeline may be that of a staging copy.
pub async fn choose_timeline(
    location: Location,
    wanted: Option<&str>,
) -> anyhow::Result<(Timeline, Cut)> {
    let mut found = Vec::new();
    for timeline in timelines(&location, |id| wanted.is_none_or(|it| it == id.to_string())).await? {
        found.extend(timeline.last_cut().await?.map(|cut| (timeline, cut)));
    }
    let shown = location.show("");
    if found.len() > 1 {
        found.sort_by_key(|(_, cut)| cut.time());
        let line = |(timeline, cut): &(Timeline, Cut)| {
            format!(
                "\n  {}  cluster {}, until {}",
                timeline.id,
                cut.manifest.cluster,
                rfc3339(cut.time())
            )
        };
        let lines: String = found.iter().map(line).collect();
        bail!("{shown} has several timelines; choose one with `--timeline`:{lines}");
    }
    found.pop().with_context(|| format!("{shown}{} has no cut", wanted.unwrap_or_default()))
}

/// If no cut has a base, this is the last of the first chain.
async fn last_with_base(timeline: &Timeline, last: &Cut) -> anyhow::Result<Cut> {
    let mut cut = last.clone();
    while cut.chain.latest_base.is_none() && cut.chain.first_cut > 1 {
        cut = timeline.cut(cut.chain.first_cut - 1).await?;
    }
    Ok(cut)
}

/// The last cut with a base, and each after the cut `after` whose commits the disks may have forgotten.
async fn ends_of_books(timeline: &Timeline, after: u64, last: &Cut) -> anyhow::Result<Vec<Cut>> {
    let mut ends = vec![last_with_base(timeline, last).await?];
    while let Some(chain) = ends.last().map(|it| it.chain)
        && chain.abandoned.is_some()
        && chain.first_cut - 1 > after
    {
        ends.push(last_with_base(timeline, &timeline.cut(chain.first_cut - 1).await?).await?);
    }
    Ok(ends)
}

pub async fn choose_cut(
    timeline: &Timeline,
    last: &Cut,
    until: Option<Timestamp>,
) -> anyhow::Result<Cut> {
    if let (None, Some(abandoned)) = (until, last.chain.abandoned) {
        bail!(
            "the cluster forgot commits that the archive has, and went on without them; give \
             `--until {}` to keep those, or `--until {END_OF_TIME}` to keep the ones made since",
            rfc3339(timeline.cut(abandoned).await?.time())
        );
    }
    let oldest = choosing::oldest(timeline).await;
    let mut number = match until {
        Some(until) => choosing::last_by(timeline, oldest, last, until).await?.unwrap_or(0),
        None => last.number,
    };
    while number >= oldest {
        let cut = timeline.cut(number).await?;
        if cut.is_partial() {
            number = cut.last_whole;
            continue;
        }
        if cut.chain.latest_base.is_some() {
            return Ok(cut);
        }
        ensure!(
            cut.chain.abandoned != Some(cut.chain.first_cut - 1),
            "that cut has no base yet, as the cluster had just forgotten commits; give another \
             `--until`, or let the cluster run until its base is complete"
        );
        number = cut.chain.first_cut - 1;
    }
    let by = until.map(|until| format!(" by {}", rfc3339(until))).unwrap_or_default();
    ensure!(oldest == 1, "the cuts that {} had{by} have expired", timeline.show(""));
    bail!("{} had no complete base{by}, and so has no such cut to restore", timeline.show(""))
}
