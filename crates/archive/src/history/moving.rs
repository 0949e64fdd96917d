//! Moves old spans to the archive, and merges them there.
//!
//! Each keeper does so for the shards that it leads. Nothing depends on there being only one, since an
//! object's name follows from its content, and the shard takes a span only if it is still as it was.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::bail;
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, spawn_blocking, spawn_local};
use tokio::time::sleep;
use twinrun_client::admin::wall_clock;
use twinrun_client::calls::Destination;
use twinrun_client::{Error, Patience};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::archive::ArchiveAsk;
use twinrun_proto::commits::{ColdAsk, Relocation, Span, SpansAsk};
use twinrun_proto::view::Role;
use twinrun_proto::{NodeId, Sealed, ShardId};

use super::merging::{due_groups, merge};
use super::objects::Objects;
use crate::freshness;
use crate::keeper::Keeper;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Each look at a shard is an entry in its log, so a quiet one is left alone for up to this long.
const LONGEST_PAUSE_S: u32 = 60;
const RETRY_AFTER: Duration = Duration::from_secs(3);
/// So many spans share one wait for the cuts that follow them.
const SPANS_AT_A_TIME: usize = 64;
const POLL_EVERY: Duration = Duration::from_millis(5);
const CHECK_PATIENCE: Patience = Patience::yielding(Duration::from_secs(5));

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Move,
    /// A large merge takes many minutes, for which the disks cannot wait.
    Merge,
}

pub async fn tend_led_shards(keeper: Keeper) {
    let mut running = BTreeMap::<_, JoinHandle<()>>::new();
    loop {
        running.retain(|_, task| !task.is_finished());
        for shard in keeper.led_shards().await.into_iter().filter(|it| *it != ShardId::DIRECTORY) {
            let Some(keeper) = keeper.bound_to_archive() else { break };
            for job in [Job::Move, Job::Merge] {
                let start = || spawn_local(Mover { keeper: keeper.clone(), shard }.perform(job));
                running.entry((shard, job)).or_insert_with(start);
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

struct Mover {
    keeper: Keeper,
    shard: ShardId,
}

impl Mover {
    /// Does what is due, and then waits until more may be.
    async fn perform(self, job: Job) {
        let outcome = match job {
            Job::Move => self.move_old_spans().await,
            Job::Merge => self.merge_spans().await,
        };
        match outcome {
            Ok(()) => {
                let period_s = self.keeper.retention().history_period_s().unwrap_or(u32::MAX);
                self.keeper.pause((period_s / 4).min(LONGEST_PAUSE_S)).await
            }
            // The shard has split, or has another leader who was quicker.
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(Error::Conflict(_) | Error::NotFound(_))
                ) => {}
            Err(error) => {
                let (shard, error) = (self.shard, format!("{error:#}"));
                match job {
                    Job::Move => tracing::warn!(%shard, error, "old history stays on the disks"),
                    Job::Merge => tracing::warn!(%shard, error, "archived history stays unsorted"),
                }
                sleep(RETRY_AFTER).await
            }
        }
    }

    async fn move_old_spans(&self) -> anyhow::Result<()> {
        let mut checkers = self.checkers();
        for extent in self.keeper.client.admin().extents(self.shard).await? {
            let mut page = extent.local_from;
            while page < extent.open_from {
                let on_disk_s = self.keeper.retention().keep_history_on_disk_s;
                let is_due =
                    |span: &Span| (wall_clock() - span.newest).as_secs() >= on_disk_s.into();
                let spans = self.keeper.spans(self.shard, extent.origin, page).await?;
                let due =
                    Vec::from_iter(spans.into_iter().take(SPANS_AT_A_TIME).take_while(is_due));
                let Some(last) = due.last() else { return Ok(()) };
                page = last.end;
                self.move_spans(&due, &mut checkers).await?;
            }
        }
        Ok(())
    }

    async fn move_spans(&self, spans: &[Span], checkers: &mut [NodeId]) -> anyhow::Result<()> {
        let timeline = self.keeper.timeline.id;
        freshness::check_last(&self.keeper).await?;
        for span in spans {
            self.upload(*span).await?;
        }
        freshness::outdate_copies(&self.keeper).await?;
        // They are read back only now, as a copy may have taken the archive's place before those cuts.
        for span in spans {
            self.have_checked(Span { archived_by: Some(timeline), ..*span }, checkers).await?;
            self.relocate(Relocation::Archived { span: *span, timeline }).await?;
        }
        Ok(())
    }

    async fn upload(&self, span: Span) -> anyhow::Result<()> {
        let Keeper { client, timeline, id } = &self.keeper;
        let ask = AdminAsk::Archive(self.shard, ArchiveAsk::Span(span));
        let rows = loop {
            match client.admin().ask(Destination::Keeper(*id), ask.clone()).await? {
                AdminAnswer::Rows(Some(rows)) => break rows,
                AdminAnswer::Rows(None) => sleep(POLL_EVERY).await,
                _ => bail!("an unexpected answer"),
            }
        };
        let archived = Span { archived_by: Some(timeline.id), ..span };
        Objects::of(&timeline.location, archived)?.write_pages(rows).await
    }

    async fn merge_spans(&self) -> anyhow::Result<()> {
        let mut outcome = Ok(());
        for extent in self.keeper.client.admin().extents(self.shard).await? {
            let spans = self.keeper.spans_off_the_disks(self.shard, &extent).await?;
            // A group with a damaged object must not hold up the others.
            for parts in due_groups(&spans, self.keeper.retention(), self.keeper.timeline.id) {
                outcome = outcome.and(self.merge_group(parts.into()).await);
            }
        }
        outcome
    }

    async fn merge_group(&self, parts: Vec<Span>) -> anyhow::Result<()> {
        let (timeline, shard, runtime) =
            (self.keeper.timeline.clone(), self.shard, Handle::current());
        let inputs = parts.clone();
        freshness::check_last(&self.keeper).await?;
        let merged = spawn_blocking(move || merge(&runtime, &timeline, shard, &inputs)).await??;
        freshness::outdate_copies(&self.keeper).await?;
        self.have_checked(merged, &mut self.checkers()).await?;
        let (index, timeline) = (merged.seal, self.keeper.timeline.id);
        self.relocate(Relocation::Merged { parts: parts.clone(), index, timeline }).await?;
        for part in parts.into_iter().filter(|part| part.level > 0) {
            if !self.may_be_in_use(part).await? {
                Objects::of(&self.keeper.timeline.location, part)?.delete_blocks().await?;
            }
        }
        Ok(())
    }

    /// Both halves of a split have the spans from before it.
    async fn may_be_in_use(&self, span: Span) -> anyhow::Result<bool> {
        let (admin, ask) = (
            self.keeper.client.admin(),
            SpansAsk { origin: span.origin, page: span.first, limit: 1 },
        );
        let view = admin.directory_view().await?;
        for shard in
            view.slots.range_of(span.origin).into_iter().flat_map(|it| view.slots.family(it.root))
        {
            let list = admin.spans(shard, ask).await?;
            if list.extents.is_empty() || list.spans.contains(&span) {
                return Ok(true);
            }
        }
        Ok(view.split().is_some())
    }

    /// The other keepers, or else this one.
    fn checkers(&self) -> Vec<NodeId> {
        let view = self.keeper.client.view();
        let keepers = view.with_role(Role::Keeper).map(|(id, _)| id);
        let others = Vec::from_iter(keepers.filter(|id| *id != self.keeper.id));
        if others.is_empty() { vec![self.keeper.id] } else { others }
    }

    /// Has one of `checkers` read the span back, and puts that one first. The shard is about to drop
    /// its own copies, so one machine's word is not enough.
    async fn have_checked(&self, span: Span, checkers: &mut [NodeId]) -> anyhow::Result<()> {
        let (admin, mut refusals) =
            (self.keeper.client.with_patience(CHECK_PATIENCE).admin(), Vec::new());
        for _ in 0..checkers.len() {
            match admin.ask_archive(checkers[0], Sealed::new(ColdAsk::Check(span))).await {
                Ok(_) => return Ok(()),
                Err(error) => refusals.push(error.to_string()),
            }
            checkers.rotate_left(1);
        }
        bail!("no other keeper can read it back: {}", refusals.join("; "))
    }

    async fn relocate(&self, relocation: Relocation) -> anyhow::Result<()> {
        let ask = ShardAsk::Relocate(Sealed::new(relocation));
        Ok(self.keeper.client.admin().ask_shard(self.shard, ask).await.map(drop)?)
    }
}
