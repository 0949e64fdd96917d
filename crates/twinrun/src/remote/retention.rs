//! `twinrun retention`

use twinrun_client::Client;
use twinrun_client::admin::{Retention, RetentionEdit};

use super::output::{Output, fields, remark};

#[derive(clap::Args)]
pub struct Args {
    /// How long after its date a dated key can be repeated, such as 90s, 72h or 30d
    #[arg(long, value_name = "TIME", value_parser = whole_seconds)]
    keep_keys: Option<u32>,
    /// How soon after its deletion an entity's data is out of the keepers' files, such as 7d
    #[arg(long, value_name = "TIME", value_parser = whole_seconds)]
    erase_within: Option<u32>,
    /// What to do with a new key that has no date. Those that are accepted are kept for ever. After a
    /// restore or a forced recovery they wait for `accept`, so first cancel those that have paid
    #[arg(long, value_name = "ACTION")]
    undated_keys: Option<Undated>,
    /// How long commits are kept at all, such as 2555d, or `forever`. Older ones are deleted for good
    #[arg(long, value_name = "TIME", value_parser = seconds_or_forever)]
    keep_history: Option<u32>,
    /// How long commits stay on the keepers' disks before they move to the archive, if there is one
    #[arg(long, value_name = "TIME", value_parser = whole_seconds)]
    keep_history_on_disk: Option<u32>,
    /// How far back the archive can be restored, or `forever`. Older bases, log and cuts are deleted
    #[arg(long, value_name = "TIME", value_parser = seconds_or_forever)]
    keep_archive: Option<u32>,
    /// Give up the archive, which pauses every service and doubts undated keys. Keepers that still have `--archive` begin another
    #[arg(long)]
    no_archive: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Undated {
    Accept,
    Refuse,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let refuse_undated_keys = args.undated_keys.map(|it| it == Undated::Refuse);
    let archive = args.no_archive.then_some(false);
    let edit = RetentionEdit {
        keep_keys_s: args.keep_keys,
        erase_within_s: args.erase_within,
        refuse_undated_keys,
        archive,
        keep_history_s: args.keep_history,
        keep_history_on_disk_s: args.keep_history_on_disk,
        keep_archive_s: args.keep_archive,
        archive_id: None,
    };
    let report = match edit == RetentionEdit::default() {
        true => client.admin().retention_report().await?,
        false => client.admin().set_retention(edit).await?,
    };
    if args.no_archive {
        remark(
            "Giving up an archive pauses every service, withdraws its declaration of deduplication, \
             and puts undated keys in doubt: see `twinrun status`.",
        );
    }
    if let Some(warning) = report.warning {
        remark(&format!("warning: {warning}"));
    }
    let retention = report.policy;
    output.show(&report, || {
        let time = in_largest_unit(retention.keep_keys_s);
        let undated = match retention.refuse_undated_keys {
            _ if report.undated_keys_in_doubt => {
                "in doubt after a loss, so new ones get 503 until `twinrun retention --undated-keys accept`"
            }
            true => "refused",
            false => "kept for ever",
        };
        let archive = match retention.archive {
            true => {
                format!("kept for {}, and effects wait for it", lifetime(retention.keep_archive_s))
            }
            false => "none".into(),
        };
        fields([
            ("dated keys", format!("kept for {time}")),
            ("undated keys", undated.into()),
            ("history", describe_history(retention)),
            ("deletions", format!("erased within {}", in_largest_unit(retention.erase_within_s))),
            ("archive", archive),
        ])
    })
}

fn describe_history(retention: Retention) -> String {
    let kept = lifetime(retention.keep_history_s);
    let on_disk = in_largest_unit(retention.keep_history_on_disk_s);
    match retention.archive {
        true => format!("kept for {kept}, and moved to the archive after {on_disk}"),
        false => format!("kept for {kept}, on the keepers' disks"),
    }
}

fn lifetime(seconds: u32) -> String {
    if seconds == 0 { "ever".into() } else { in_largest_unit(seconds) }
}

/// `humantime` would write 45 days in months, hours, minutes and seconds.
fn in_largest_unit(seconds: u32) -> String {
    let mut units = [(86_400, 'd'), (3600, 'h'), (60, 'm')].into_iter();
    let (length, unit) = units.find(|it| seconds.is_multiple_of(it.0)).unwrap_or((1, 's'));
    format!("{}{unit}", seconds / length)
}

fn whole_seconds(text: &str) -> Result<u32, humantime::DurationError> {
    Ok(humantime::parse_duration(text)?.as_secs().try_into().unwrap_or(u32::MAX))
}

fn seconds_or_forever(text: &str) -> anyhow::Result<u32> {
    if text == "forever" {
        return Ok(0);
    }
    let seconds = whole_seconds(text)?;
    anyhow::ensure!(seconds > 0, "give at least a second, or `forever`");
    Ok(seconds)
}
