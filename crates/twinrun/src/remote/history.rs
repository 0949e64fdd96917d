//! `twinrun history`

use twinrun_client::admin::{Order, PAGE_ITEMS, Selection, parse_rfc3339};
use twinrun_client::proto::Timestamp;
use twinrun_client::{Client, Entity};
use twinrun_http::Problem;

use super::changes::write_lines;
use super::output::{Output, remark};

#[derive(clap::Args)]
pub struct Args {
    /// Such as account/alice
    pub entity: Entity,
    /// Only the commits at or after this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339)]
    after: Option<Timestamp>,
    /// Only the commits before this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_rfc3339)]
    before: Option<Timestamp>,
    /// Which come first: newest or oldest
    #[arg(long, default_value = "newest")]
    order: Order,
}

pub async fn run(args: Args, client: Client, _: Output) -> anyhow::Result<()> {
    let Args { entity, after, before, order } = args;
    let (selection, mut cursor) = (Selection { after, before, order: Some(order) }, None);
    loop {
        let page = client.admin().history(&entity, (cursor, selection), PAGE_ITEMS).await;
        let page = page.map_err(Problem::of_cursor)?;
        if let Some(version) = page.missing_through {
            remark(&format!("warning: the commits up to version {version} are not kept"));
        }
        if write_lines(&page.commits, None)?.is_break() || page.next.is_none() {
            return Ok(());
        }
        cursor = page.next;
    }
}
