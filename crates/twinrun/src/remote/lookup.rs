//! `twinrun lookup`

use std::io::{ErrorKind, Write};

use serde_json::value::{RawValue, to_raw_value};
use twinrun_client::{Client, Error, IndexEntry, IndexLookup};
use twinrun_proto::limits::LOOKUP_ENTRIES;

use super::output::{Output, inert};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Args {
    /// Such as payment
    #[arg(value_name = "TYPE")]
    kind: String,
    /// Such as by_merchant
    index: String,
    /// The values of the index's first fields. Each is read as JSON if it can be, and otherwise as a
    /// text, so write the text 17 as '"17"'
    #[arg(value_name = "VALUE", value_parser = value)]
    prefix: Vec<Box<RawValue>>,
    /// The next field has this value or a later one
    #[arg(long, value_name = "VALUE", value_parser = value)]
    from: Option<Box<RawValue>>,
    /// The next field has an earlier value than this
    #[arg(long, value_name = "VALUE", value_parser = value)]
    before: Option<Box<RawValue>>,
    /// Begin with the last entry
    #[arg(long)]
    desc: bool,
    /// Stop after so many entries
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
}

fn value(text: &str) -> serde_json::Result<Box<RawValue>> {
    RawValue::from_string(text.into()).or_else(|_| to_raw_value(text))
}

fn line_of(IndexEntry { entity, values }: &IndexEntry) -> String {
    let values = values.iter().map(|it| it.get());
    Vec::from_iter([entity.as_str()].into_iter().chain(values).map(inert)).join("\t")
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let Args { kind, index, prefix, from, before, desc, limit } = args;
    let mut lookup = IndexLookup::new(&kind, &index).prefix(prefix);
    lookup = from.into_iter().fold(lookup, IndexLookup::from);
    lookup = before.into_iter().fold(lookup, IndexLookup::before);
    lookup = if desc { lookup.descending() } else { lookup };
    let (mut left, mut cursor, mut is_complete) = (limit.unwrap_or(u64::MAX), None, true);
    loop {
        lookup = lookup.limit(left.min(LOOKUP_ENTRIES.into()) as u32);
        let page = client.lookup(&lookup, cursor.as_deref()).await?;
        let mut lines = String::new();
        for entry in &page.entries {
            lines += &if output.json { serde_json::to_string(entry)? } else { line_of(entry) };
            lines.push('\n');
        }
        left -= page.entries.len() as u64;
        is_complete &= page.complete;
        match std::io::stdout().write_all(lines.as_bytes()) {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error.into()),
            Ok(()) if page.next.is_some() && left > 0 => cursor = page.next,
            _ if is_complete => return Ok(()),
            // A script must not take these entries for all.
            _ => {
                let why =
                    format!("{index} is incomplete: fill it with `twinrun each {kind} --rewrite`");
                return Err(Error::Conflict(why).into());
            }
        }
    }
}
