//! `twinrun retention`

use std::time::Duration;

use bytesize::ByteSize;
use twinrun_client::Client;
use twinrun_client::admin::RetentionReport;
use twinrun_proto::commits::Retention;

use super::output::{Output, fields, remark};

#[derive(clap::Args)]
#[command(after_help = "\
With no option, it shows what is set. An option that is left out keeps its value. Whatever a new \
value does not allow is dropped at once, and for good.")]
pub struct Args {
    /// Drop the commits that are older than this, such as 90d, or `forever`
    #[arg(long, value_name = "TIME", value_parser = age)]
    history_age: Option<Limit<Duration>>,
    /// Drop the oldest commits beyond this size, such as 2TB, or `unlimited`. It is for one replica
    /// of every shard, before compression
    #[arg(long, value_name = "SIZE", value_parser = size)]
    history_size: Option<Limit<u64>>,
    /// Drop the replies that are older than this, or `forever`. Their keys never run again
    #[arg(long, value_name = "TIME", value_parser = age)]
    reply_age: Option<Limit<Duration>>,
    /// How long a deleted entity's commits stay whole in the feed
    #[arg(long, value_name = "TIME", value_parser = whole_seconds)]
    erasure_delay: Option<Duration>,
}

/// Clap gives a nested `Option` a meaning of its own.
#[derive(Clone, Copy)]
struct Limit<T>(Option<T>);

fn whole_seconds(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    Some(time).filter(|it| it.subsec_nanos() == 0).ok_or("it must be whole seconds".into())
}

fn age(text: &str) -> Result<Limit<Duration>, String> {
    (text != "forever").then(|| whole_seconds(text)).transpose().map(Limit)
}

fn size(text: &str) -> Result<Limit<u64>, String> {
    // A number whose unit was forgotten would drop nearly everything.
    if text.ends_with(|it: char| it.is_ascii_digit()) {
        return Err("give it a unit, as in 500GB".into());
    }
    (text != "unlimited").then(|| text.parse().map(|ByteSize(bytes)| bytes)).transpose().map(Limit)
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let Args { history_age, history_size, reply_age, erasure_delay } = args;
    let edit = |it: &mut Retention| {
        it.history_age = history_age.map_or(it.history_age, |new| new.0);
        it.history_bytes = history_size.map_or(it.history_bytes, |new| new.0);
        it.reply_age = reply_age.map_or(it.reply_age, |new| new.0);
        it.erasure_delay = erasure_delay.unwrap_or(it.erasure_delay);
    };
    let report = match (history_age, history_size, reply_age, erasure_delay) {
        (None, None, None, None) => client.admin().retention().await?,
        _ => client.admin().set_retention(edit).await?,
    };
    if !report.differing_shards.is_empty() {
        remark("warning: some shards have another retention than this; set it again");
    }
    output.show(&report, || describe(&report))
}

fn describe(report: &RetentionReport) -> String {
    let time = |seconds| humantime::format_duration(Duration::from_secs(seconds)).to_string();
    let size = |bytes| ByteSize(bytes).display().si().to_string();
    fields([
        ("history age", report.history_age_s.map_or("forever".into(), time)),
        ("history size", report.history_bytes.map_or("unlimited".into(), size)),
        ("reply age", report.reply_age_s.map_or("forever".into(), time)),
        ("erasure delay", time(report.erasure_delay_s)),
    ])
}
