//! `twinrun list`

use std::io::{ErrorKind, Write};

use twinrun_client::Client;
use twinrun_client::admin::PAGE_NAMES;

use super::output::{Output, inert};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account
    #[arg(value_name = "TYPE")]
    kind: String,
    /// Only the keys that begin with this
    #[arg(long, default_value = "")]
    prefix: String,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let mut cursor = None;
    loop {
        let page = client.list(&args.kind, &args.prefix, cursor.as_deref(), PAGE_NAMES).await?;
        let mut lines = String::new();
        for entity in &page.entities {
            lines +=
                &if output.json { serde_json::to_string(entity)? } else { inert(entity.as_str()) };
            lines.push('\n');
        }
        match std::io::stdout().write_all(lines.as_bytes()) {
            Err(error) if error.kind() != ErrorKind::BrokenPipe => return Err(error.into()),
            Ok(()) if page.next.is_some() => cursor = page.next,
            _ => return Ok(()),
        }
    }
}
