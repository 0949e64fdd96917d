//! `twinrun retention`

use twinrun_client::Client;
use twinrun_client::admin::RetentionEdit;

use super::output::{Output, fields};

#[derive(clap::Args)]
pub struct Args {
    /// How long after its date a dated key can be repeated, such as 90s, 72h or 30d
    #[arg(long, value_name = "TIME", value_parser = whole_seconds)]
    keep_keys: Option<u32>,
    /// What to do with a new key that has no date. Those that are accepted are kept for ever
    #[arg(long, value_name = "ACTION")]
    undated_keys: Option<Undated>,
    /// Let effects go out without an archive. First restart every keeper without `--archive`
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
    let edit = RetentionEdit { keep_keys_s: args.keep_keys, refuse_undated_keys, archive };
    let retention = match edit == RetentionEdit::default() {
        true => client.admin().retention().await?,
        false => client.admin().set_retention(edit).await?,
    };
    output.show(&retention, || {
        let time = in_largest_unit(retention.keep_keys_s);
        let undated = if retention.refuse_undated_keys { "refused" } else { "kept for ever" };
        let archive = if retention.archive { "effects wait for it" } else { "none" };
        fields([
            ("dated keys", format!("kept for {time}")),
            ("undated keys", undated.into()),
            ("archive", archive.into()),
        ])
    })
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
