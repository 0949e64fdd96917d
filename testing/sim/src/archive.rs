//! A stand-in for the archiver, and the check that no effect goes out before the archive has its claim.
//!
//! It reads all rows of each cut, where the real one copies the log. So it knows which claims a
//! restore would find, without relying on the indexes that leaders go by.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tracing::debug;
use twinrun_client::calls::{Destination, Patience};
use twinrun_client::{Answer, Error, Question};
use twinrun_keeper::image::{Content, Head};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, BackupAsk, CutId};
use twinrun_proto::archive::{ArchiveAsk, Archived};
use twinrun_proto::disk::{LogId, Row};
use twinrun_proto::effect::{Claim, EffectKey, Token};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::view::Change;
use twinrun_proto::{NodeId, ShardId, Timestamp, codec};

use crate::hosts::{Job, Purpose};
use crate::{Cluster, Failure};

const PATIENCE: Patience = Patience::insisting(Duration::from_secs(1));
const CUT_EVERY: Duration = Duration::from_millis(200);
const UPLOAD: Duration = Duration::from_millis(30);
const SLOW_UPLOAD: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Archive {
    is_down: bool,
    /// Of all the cuts that it has.
    claims: BTreeSet<Token>,
    first_unarchived: Option<EffectKey>,
    draft: Draft,
    is_stalled: bool,
}

/// The cut that is being copied, one shard after another.
#[derive(Default)]
struct Draft {
    id: u64,
    time: Timestamp,
    /// The last is being copied.
    shards: Vec<ShardId>,
    /// Its keeper, and the last chunk that was asked for.
    source: Option<(NodeId, u64)>,
    heads: Vec<(ShardId, LogId)>,
    claims: Vec<Token>,
}

impl Archive {
    pub fn note_sent(&mut self, claim: &Claim) {
        if !self.claims.contains(&claim.token) {
            self.first_unarchived.get_or_insert(claim.key);
        }
    }
}

impl Draft {
    /// `None` if the cut has failed.
    fn take(&mut self, result: &Result<Answer, Error>) -> Option<()> {
        let (Ok(Answer::Admin(answer)), shard) = (result, *self.shards.last()?) else {
            return None;
        };
        match &**answer {
            AdminAnswer::Cut { keeper, head } => {
                self.heads.push((shard, Head::decode(shard, head).ok()?.last_entry()));
                self.source = Some((*keeper, 0));
            }
            AdminAnswer::Rows(Some(rows)) => {
                for row in codec::decode::<Vec<Row>>(rows).ok()? {
                    if let Content::Effect(effect) = Content::of(&row).ok()? {
                        self.claims.extend(effect.claims.iter().map(|it| it.token));
                    }
                }
            }
            AdminAnswer::Rows(None) => (self.source, _) = (None, self.shards.pop()),
            _ => return None,
        }
        Some(())
    }

    fn next_question(&mut self) -> Option<Question> {
        let shard = *self.shards.last()?;
        let (to, ask) = match &mut self.source {
            None => (Destination::Leader(shard), BackupAsk::Cut),
            Some((keeper, chunk)) => {
                *chunk += 1;
                (Destination::Keeper(*keeper), BackupAsk::Rows { chunk: *chunk })
            }
        };
        Some(Question::Admin(to, Box::new(AdminAsk::Backup(CutId(self.id), shard, ask))))
    }
}

impl Cluster {
    pub(crate) fn start_archive(&mut self) {
        self.log_archive_policy(true);
        self.outside.archive = Some(Archive::default());
        self.begin_cut();
    }

    pub fn log_archive_policy(&mut self, is_on: bool) {
        self.order(Change::EditRetention(RetentionEdit {
            archive: Some(is_on),
            ..Default::default()
        }));
        self.run_until(Duration::from_secs(30), |it| it.is_confirmed("retention"));
    }

    pub fn set_archive_down(&mut self, is_down: bool) {
        self.archive().is_down = is_down;
    }

    /// As [`Self::run_until`], but a stalled upload does not count against the limit. It can take half a
    /// minute, in which no payout may leave.
    pub fn run_between_stalls_until(
        &mut self,
        mut limit: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> bool {
        while !limit.is_zero() {
            if !self.archive().is_stalled {
                limit = limit.saturating_sub(UPLOAD);
            }
            if self.run_until(UPLOAD, &is_done) {
                return true;
            }
        }
        false
    }

    pub(crate) fn continue_cut(&mut self, result: &Result<Answer, Error>) {
        match self.archive().draft.take(result) {
            Some(()) => self.ask_for_cut(Duration::ZERO),
            None => self.begin_cut(),
        }
    }

    /// The upload has ended.
    pub(crate) fn publish_cut(&mut self) {
        let Draft { time, heads, claims, .. } = std::mem::take(&mut self.archive().draft);
        self.archive().is_stalled = false;
        if !self.archive().is_down {
            debug!("archive: a cut is stored");
            self.archive().claims.extend(claims);
            let view = self.newest_view();
            for (shard, through) in heads {
                let stored = ArchiveAsk::Stored(Archived {
                    through,
                    restorable_to: Some(time),
                    ..Archived::default()
                });
                for keeper in view.replicas(shard) {
                    let ask = Box::new(AdminAsk::Archive(shard, stored));
                    let question = Question::Admin(Destination::Keeper(keeper), ask);
                    self.submit(
                        Duration::ZERO,
                        Job { question, patience: PATIENCE, purpose: Purpose::Unheeded },
                    );
                }
            }
        }
        self.begin_cut();
    }

    pub(crate) fn check_archive(&self) -> Result<(), Failure> {
        match self.outside.archive.as_ref().and_then(|it| it.first_unarchived) {
            Some(key) => Err(Failure::new(
                "Archive",
                format!("{key} was sent before its claim was archived"),
            )),
            None => Ok(()),
        }
    }

    fn begin_cut(&mut self) {
        let (view, id, time) = (self.newest_view(), self.world.dice.random(), self.wall_clock(0));
        let shards = view.shards().filter(|shard| !view.is_unstarted_child(*shard)).collect();
        self.archive().draft = Draft { id, time, shards, ..Draft::default() };
        self.ask_for_cut(CUT_EVERY);
    }

    fn ask_for_cut(&mut self, after: Duration) {
        if let Some(question) = self.archive().draft.next_question() {
            return self
                .submit(after, Job { question, patience: PATIENCE, purpose: Purpose::Archive });
        }
        self.archive().is_stalled = self.world.happens(0.05);
        let upload = if self.archive().is_stalled { SLOW_UPLOAD } else { UPLOAD };
        let at = self.world.now + self.world.about(upload);
        self.world.schedule(at, crate::world::Event::Archived);
    }

    fn archive(&mut self) -> &mut Archive {
        self.outside.archive.as_mut().expect("the plan has an archive")
    }
}
