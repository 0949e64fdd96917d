//! A stand-in for the keepers' tasks that move old history to the archive, and serve it from there.
//!
//! The audit reads every history and feed through it, so those must be whole wherever their pages are.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId, ShardAsk};
use twinrun_proto::archive::ArchiveAsk;
use twinrun_proto::commits::{ColdAsk, PastAsk, Relocation, Span, SpanList, SpansAsk};
use twinrun_proto::disk::Row;
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::Change;
use twinrun_proto::{Sealed, ShardId, codec};
use twinrun_shard::history::PageId;
use twinrun_shard::history::cold::{Lookup, SpanPages, StoredCommit};
use twinrun_shard::{Head, Sum};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::workload::PATIENT;
use crate::world::Event;
use crate::{Cluster, Failure};

const PATIENCE: Patience = Patience::yielding(Duration::from_secs(1));
const MOVE_EVERY: Duration = Duration::from_millis(150);

/// The rows of each span, by its seal.
#[derive(Default)]
pub(crate) struct ColdHistory(BTreeMap<u64, Vec<Row>>);

impl Cluster {
    pub(crate) fn start_moving_history(&mut self) {
        self.keep_history(u32::MAX);
        self.move_history();
    }

    /// Begins to move the oldest span of some shard. Moves overlap, as those of two leaders can.
    pub(crate) fn move_history(&mut self) {
        let shards = self.shard_count();
        let shard = ShardId(self.world.dice.random_range(0..shards));
        let ask = ShardAsk::Past(PastAsk::Spans(SpansAsk { origin: shard, page: 0, limit: 0 }));
        self.ask_for_move(
            Destination::Leader(shard),
            AdminAsk::Shard(shard, ask),
            Purpose::Move(shard, None),
        );
        let at = self.world.now + self.world.about(MOVE_EVERY);
        self.world.schedule(at, Event::MoveHistory);
    }

    pub(crate) fn continue_move(
        &mut self,
        shard: ShardId,
        span: Option<Span>,
        result: &Result<Answer, Error>,
    ) -> Option<()> {
        let (Ok(Answer::Admin(answer)), view) = (result, self.newest_view()) else { return None };
        let ask = match (&**answer, span) {
            (AdminAnswer::Spans(sealed), _) => {
                let SpanList { asked, spans, extents } = sealed.clone().open()?;
                if asked.limit > 0 {
                    let (span, nth) = (*spans.first()?, self.world.dice.random_range(0..3));
                    let to = Destination::Keeper(view.replicas(shard).nth(nth)?);
                    let ask = AdminAsk::Archive(shard, ArchiveAsk::Span(span));
                    self.ask_for_move(to, ask, Purpose::Move(shard, Some(Box::new(span))));
                    return Some(());
                }
                let extent = extents.iter().find(|it| it.local_from < it.open_from)?;
                let (origin, page) = (extent.origin, extent.local_from);
                ShardAsk::Past(PastAsk::Spans(SpansAsk { origin, page, limit: 1 }))
            }
            (AdminAnswer::Rows(Some(rows)), Some(span)) => {
                let rows: Vec<Row> = codec::decode(rows).ok()?;
                SpanPages::checked(span, &rows)?;
                self.outside.cold_history.0.insert(span.seal.0, rows);
                ShardAsk::Relocate(Sealed::new(Relocation::Archived {
                    span,
                    timeline: view.history,
                }))
            }
            _ => return None,
        };
        self.ask_for_move(
            Destination::Leader(shard),
            AdminAsk::Shard(shard, ask),
            Purpose::Move(shard, None),
        );
        Some(())
    }

    /// Puts a question about past commits to a shard, and then to the archive if the shard says so.
    pub(crate) fn ask_past(&mut self, shard: ShardId, ask: ShardAsk) -> Option<AdminAnswer> {
        let cold = match self.ask_shard(PATIENT, shard, ask)? {
            AdminAnswer::Cold(cold) => cold.open()?,
            answer => return Some(answer),
        };
        tracing::debug!("history is read from the archive");
        match cold {
            ColdAsk::History { asked, shard, version, origin, page } => {
                let entity = asked.entity.clone();
                let mut lookup =
                    Lookup::new(asked, version, PageId { shard: origin, number: page });
                while let Some((version, page)) = lookup.wanted() {
                    let span = *self.spans(shard, page)?.spans.first()?;
                    let pages = self.pages(span)?;
                    let mut commits = pages.pages().flat_map(StoredCommit::all_in).flatten();
                    lookup.hear(
                        commits
                            .find(|it| it.key() == (entity.as_str().as_bytes(), version))
                            .as_ref(),
                    );
                }
                Some(AdminAnswer::History(Sealed::new(lookup.into_part())))
            }
            ColdAsk::Scan { span, start, scan } => self.pages(span)?.scan(start, scan).ok(),
            ColdAsk::Check(_) | ColdAsk::Content { .. } => None,
        }
    }

    /// Lets all history expire. Each shard's rows must still add up to the sum that it has agreed on.
    pub(crate) fn check_history_expiry(&mut self) -> Result<(), Failure> {
        if self.newest_view().retention.keep_history_s != 1 {
            self.keep_history(1);
        }
        for (account, _) in self.record.history.closing.clone() {
            if !self.history_of(Self::account(&account))?.is_empty() {
                return Err(unfinished(account, "a history does not expire"));
            }
        }
        let cut = CutId(self.world.dice.random());
        (0..self.shard_count()).try_for_each(|shard| self.check_sum(cut, ShardId(shard)))
    }

    fn check_sum(&mut self, cut: CutId, shard: ShardId) -> Result<(), Failure> {
        let mut sum = Sum::default();
        let mut ask = |to, ask| self.ask_admin(PATIENT, to, AdminAsk::Backup(cut, shard, ask));
        let Some(AdminAnswer::Cut { keeper, head }) =
            ask(Destination::Leader(shard), BackupAsk::Cut)
        else {
            return Err(unfinished(shard, "a shard gives no cut"));
        };
        for chunk in 1.. {
            match ask(Destination::Keeper(keeper), BackupAsk::Rows { chunk }) {
                Some(AdminAnswer::Rows(Some(rows))) => {
                    sum.add_rows(&codec::decode::<Vec<Row>>(&rows).unwrap_or_default())
                }
                _ => break,
            }
        }
        match Head::decode(shard, &head).is_ok_and(|head| head.sum == sum) {
            true => Ok(()),
            false => {
                Err(Failure::new("History", format!("the rows of shard {shard} do not add up")))
            }
        }
    }

    fn keep_history(&mut self, seconds: u32) {
        let (keep_history_s, keep_history_on_disk_s) = (Some(seconds), Some(1));
        self.order(Change::EditRetention(RetentionEdit {
            keep_history_s,
            keep_history_on_disk_s,
            ..Default::default()
        }));
        self.run_until(Duration::from_secs(30), |it| it.is_confirmed("retention"));
    }

    fn spans(&mut self, shard: ShardId, from: PageId) -> Option<SpanList> {
        let ask = PastAsk::Spans(SpansAsk { origin: from.shard, page: from.number, limit: 1 });
        let AdminAnswer::Spans(sealed) = self.ask_shard(PATIENT, shard, ShardAsk::Past(ask))?
        else {
            return None;
        };
        sealed.open()
    }

    fn pages(&self, span: Span) -> Option<SpanPages> {
        SpanPages::checked(span, self.outside.cold_history.0.get(&span.seal.0)?)
    }

    fn ask_for_move(&mut self, to: Destination, ask: AdminAsk, purpose: Purpose) {
        let question = Question::Admin(to, Box::new(ask));
        self.submit(Duration::ZERO, Job { question, patience: PATIENCE, purpose });
    }
}
