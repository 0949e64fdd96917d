//! `twinrun audit`

use twinrun_client::Client;
use twinrun_client::admin::{AuditCursor, AuditPage, AuditReport, PAGE_ITEMS, parse_rfc3339};
use twinrun_client::proto::Timestamp;

use super::output::{Output, or_blank, table};

#[derive(clap::Args)]
pub struct Args {
    /// Only the changes at or after this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339)]
    since: Option<Timestamp>,
}

pub async fn run(args: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let start = args.since.map(AuditCursor::since).unwrap_or_default();
    let mut all = AuditPage { records: Vec::new(), next: Some(start) };
    while let Some(from) = all.next {
        let page = client.admin().audit_log(from, PAGE_ITEMS).await?;
        all.records.extend(page.records);
        all.next = page.next;
    }
    let row = |AuditReport { at, token, action, details }: &AuditReport| {
        [at.clone(), or_blank(token), action.to_string(), details.to_string()]
    };
    let headings = ["AT", "TOKEN", "ACTION", "DETAILS"];
    output.show(&all, || table(headings, all.records.iter().map(row), "no change is recorded"))
}
