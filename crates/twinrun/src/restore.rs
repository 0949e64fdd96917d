//! `twinrun restore`, from a backup or an archive.

mod follow;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;
use serde_json::value::RawValue;
use twinrun_archive::{Later, Recovery, is_archive};
use twinrun_backup::{Backup, Keeper, Summary};
use twinrun_client::admin::{parse_rfc3339, rfc3339};
use twinrun_keeper::image::EffectRow;
use twinrun_local::{Cluster, Options};
use twinrun_net::config::Config;
use twinrun_net::files;
use twinrun_proto::timeline::RestoreKind;
use twinrun_proto::{Entity, Name, Timestamp};

use crate::backup::describe;
use crate::remote::{Output, or_blank, remark, table};

#[derive(clap::Args)]
pub struct Args {
    /// A backup's folder, or an archive: a folder, or s3://BUCKET/PREFIX
    source: PathBuf,
    #[command(flatten)]
    kind: KindFlags,
    /// Make a whole cluster in this new folder, for `twinrun dev --dir`
    #[arg(long, conflicts_with = "NewKeeper", required_unless_present_any = ["NewKeeper", "follow"])]
    dir: Option<PathBuf>,
    /// How many keepers that cluster has, each with every shard [default: 3]
    #[arg(long, value_name = "3|5", requires = "dir", value_parser = crate::init::replica_count)]
    replicas: Option<usize>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    point: Point,
    #[command(flatten)]
    keeper: Option<NewKeeper>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct KindFlags {
    /// The old cluster has stopped for good. Effects keep their keys, so that a retry is not performed twice
    #[arg(long)]
    replaces: bool,
    /// The old cluster may go on. Effects get new keys, so that no service takes them for that cluster's
    #[arg(long)]
    copy: bool,
    /// Be a warm standby: apply the archive's cuts as they come, in the folder of `--standby`, until stopped
    #[arg(long, requires = "standby")]
    #[arg(conflicts_with_all = ["dir", "replicas", "NewKeeper", "until", "ended", "ignore_later"])]
    follow: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "One keeper, with the flags that it will run with")]
#[group(requires_all = ["data_dir", "credentials", "config"])]
struct NewKeeper {
    /// It must be empty, or not exist
    #[arg(long, value_name = "DIR", required = false)]
    data_dir: PathBuf,
    /// This keeper's key and certificate, from `twinrun init`
    #[arg(long, value_name = "FILE", required = false)]
    credentials: PathBuf,
    /// The new cluster's configuration file
    #[arg(long, value_name = "FILE", required = false)]
    config: PathBuf,
}

#[derive(Default, PartialEq, clap::Args)]
#[command(next_help_heading = "From an archive")]
struct Point {
    /// Restore the last cut up to this time, such as 2027-01-31T09:30:00Z [default: the last of all]
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339)]
    until: Option<Timestamp>,
    /// When the old cluster stopped, by your own records. Unless the archive ends within 15 s of that, it
    /// may lack effects, so those of the cut's sends and timers become unknown
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339, conflicts_with_all = ["copy", "ignore_later"])]
    ended: Option<Timestamp>,
    /// Which timeline to restore, if the archive has several
    #[arg(long, value_name = "ID")]
    timeline: Option<String>,
    /// Read no log after the cut, as when it is damaged. Later effects are then not listed, and a retry
    /// can send them again
    #[arg(long, requires = "until")]
    ignore_later: bool,
    /// A warm standby's folder. A restore goes on from its rows, and `--replaces` then deletes them
    #[arg(long, value_name = "DIR")]
    standby: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    summary: Summary,
    /// Absent if nothing after the cut is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    later_effects: Option<Vec<LaterEffect>>,
    /// Whether the archive goes on until `--ended`, so that no later effect is unlisted.
    knows_all_later_effects: bool,
    /// These were deleted after the cut, and are deleted again.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    later_deletions: Vec<Entity>,
}

#[derive(Serialize)]
struct LaterEffect {
    key: String,
    entity: Entity,
    idempotency_key: Option<Name>,
    service: Name,
    issued: String,
    memo: Option<Box<RawValue>>,
    may_be_booked: bool,
}

impl From<EffectRow> for LaterEffect {
    fn from(row: EffectRow) -> Self {
        let may_be_booked = row.may_be_booked();
        let EffectRow { key, entity, idempotency_key, effect, issued, .. } = row;
        let (key, issued, memo) =
            (key.to_string(), rfc3339(issued), serde_json::from_slice(&effect.memo).ok());
        Self { key, entity, idempotency_key, service: effect.service, issued, memo, may_be_booked }
    }
}

pub fn run(
    Args { source, kind, dir, replicas, output, point, keeper }: Args,
) -> anyhow::Result<()> {
    twinrun_net::logging::init();
    twinrun_net::allow_many_sockets()?;
    if let Some(dir) = point.standby.as_deref().filter(|_| kind.follow) {
        ensure!(is_archive(&source), "{} is not an archive, or has yet to begin", source.display());
        return follow::run(&source.to_string_lossy(), point.timeline.as_deref(), dir, output);
    }
    let kind = if kind.copy { RestoreKind::Copy } else { RestoreKind::Replacement };
    let keeper = keeper.map(NewKeeper::load).transpose()?;
    dir.as_deref().map(check_new).transpose()?;
    // A fence cannot be undone, so this must be found before it.
    dir.iter()
        .chain(keeper.as_ref().map(|it| &it.data_dir))
        .try_for_each(|it| check_writable(it))?;
    let scratch;
    let mut recovery = is_archive(&source).then(|| point.plan(&source)).transpose()?;
    let (backup, later_effects) = if let Some(recovery) = &mut recovery {
        scratch = twinrun_files::Scratch::new()?;
        // A fence cannot be undone, so a mistake in the flags must be found before it.
        keeper.iter().try_for_each(|it| it.check_fit(recovery.cluster()))?;
        point.replay(recovery, kind, scratch.path())?
    } else {
        ensure!(point == Point::default(), "{} is not an archive", source.display());
        (Backup::open(&source)?, None)
    };
    let keepers = match keeper {
        Some(keeper) => vec![keeper],
        None => configure_local_cluster(
            &dir.expect("clap requires one of them"),
            backup.copies(),
            replicas,
        )?,
    };
    keepers.iter().try_for_each(|keeper| backup.restore(keeper, kind))?;
    let report = Report {
        summary: backup.summary(),
        later_effects,
        knows_all_later_effects: backup.knows_all_later_effects,
        later_deletions: backup.deleted_later.into_keys().collect(),
    };
    report.advise(kind, point.ended);
    output.show(&report, || report.describe())?;
    recovery.filter(|_| kind == RestoreKind::Replacement).map_or(Ok(()), Recovery::end_standby)
}

impl Point {
    fn plan(&self, archive: &Path) -> anyhow::Result<Recovery> {
        let recovery =
            Recovery::plan(&archive.to_string_lossy(), self.timeline.as_deref(), self.until)?
                .of_cluster_that_ended(self.ended);
        self.standby.iter().try_fold(recovery, |recovery, dir| recovery.with_standby(dir))
    }

    fn replay(
        &self,
        recovery: &mut Recovery,
        kind: RestoreKind,
        scratch: &Path,
    ) -> anyhow::Result<(Backup, Option<Vec<LaterEffect>>)> {
        let later = if self.ignore_later { Later::Ignore } else { Later::List };
        let (backup, rows) = match kind {
            RestoreKind::Replacement => recovery.replace(later)?,
            RestoreKind::Copy => recovery.copy(scratch, later)?,
        };
        let reports = rows.into_iter().map(LaterEffect::from);
        Ok((backup, (later == Later::List).then(|| reports.collect())))
    }
}

impl Report {
    fn advise(&self, kind: RestoreKind, ended: Option<Timestamp>) {
        let taken = &self.summary.taken;
        let later = match self.later_effects.as_deref() {
            None => format!(
                "Nothing that happened after {taken} is known: check each service's own records \
                 before you resume it."
            ),
            Some([]) if self.knows_all_later_effects => "No other effect was sent.".into(),
            Some([]) => "The archive lists no later one.".into(),
            Some(later) => format!(
                "{} more were issued after {taken} and may have been sent. The restored books lack \
                 them, except perhaps those that are marked as possible repeats. A copy does not \
                 list them again, so keep this output.",
                later.len()
            ),
        };
        remark(&format!(
            "Every service is paused, and effects that were open are unknown. {later} No service is \
             declared to deduplicate."
        ));
        if kind == RestoreKind::Replacement {
            remark(
                "New undated keys get 503 until you have cancelled those that paid after the cut, \
                 and run `twinrun retention --undated-keys accept`.",
            );
        }
        let may_lack_effects = self.later_effects.is_some() && !self.knows_all_later_effects;
        if may_lack_effects && kind == RestoreKind::Replacement {
            let reason = match ended {
                None => "`--ended` does not say when the old cluster stopped",
                Some(_) => {
                    "it does not end within 15 s of `--ended`, or another timeline has carried on \
                     these books"
                }
            };
            remark(&format!(
                "The archive may lack effects, as {reason}. So the effects of the cut's sends and \
                 timers will be unknown. Check each service's own records before you resume it."
            ));
        }
        if let [first, ..] = &self.later_deletions[..] {
            remark(&format!(
                "Entities that were deleted after {taken} stay closed ({} in all, such as {first}; \
                 `--json` lists them). Their deletion handlers run again. `twinrun sends` will list \
                 those that decline, and the timers that they leave.",
                self.later_deletions.len()
            ));
        }
        if kind == RestoreKind::Copy {
            remark(
                "This copy has the backup's sends and timers too. If the old cluster has run them or \
                 will, a service that both use performs their effects twice.",
            );
        }
    }

    fn describe(&self) -> String {
        let summary = describe(&self.summary);
        let Some(later @ [_, ..]) = self.later_effects.as_deref() else { return summary };
        let row = |it: &LaterEffect| {
            [
                it.key.to_string(),
                it.entity.to_string(),
                it.service.to_string(),
                it.issued.clone(),
                if it.may_be_booked { "possibly" } else { "no" }.into(),
                or_blank(&it.memo),
            ]
        };
        let headings = ["LATER EFFECT", "ENTITY", "SERVICE", "ISSUED", "REPEAT", "MEMO"];
        format!("{summary}\n\n{}", table(headings, later.iter().map(row), ""))
    }
}

fn check_new(dir: &Path) -> anyhow::Result<()> {
    let is_new = twinrun_files::list(dir)?.is_empty();
    ensure!(is_new, "{} is not empty, and a restore overwrites nothing", dir.display());
    Ok(())
}

/// It leaves nothing behind, and makes no folder.
fn check_writable(dir: &Path) -> anyhow::Result<()> {
    let whole = std::path::absolute(dir)?;
    let nearest = whole.ancestors().find(|it| twinrun_files::exists(it).unwrap_or(true));
    let probe = tempfile::tempfile_in(nearest.unwrap_or(&whole));
    probe.map(drop).with_context(|| format!("cannot write to {}", dir.display()))
}

impl NewKeeper {
    fn load(self) -> anyhow::Result<Keeper> {
        let Self { data_dir, credentials, config } = self;
        let identity = twinrun_net::identity_in(&files::read(&credentials)?)
            .with_context(|| format!("cannot use {}", credentials.display()))?;
        let config = Config::parse(&files::read(&config)?)
            .with_context(|| format!("cannot use {}", config.display()))?;
        Ok(Keeper { identity, config, data_dir })
    }
}

fn configure_local_cluster(
    dir: &Path,
    copies: u8,
    replicas: Option<usize>,
) -> anyhow::Result<Vec<Keeper>> {
    let (folder, manifest) = Cluster::configure(&Options {
        copies: Some(copies),
        replicas,
        keepers: replicas.unwrap_or(Options::KEEPERS),
        ..Options::new(std::env::current_exe()?, dir)
    })?;
    let keepers = manifest.nodes.into_iter().filter_map(|node| {
        let credentials = folder.credentials_file(&node.name);
        Some(NewKeeper { data_dir: node.data_dir?, credentials, config: folder.config_file() })
    });
    keepers.map(NewKeeper::load).collect()
}
