//! `twinrun sends`

use twinrun_client::Client;
use twinrun_client::admin::{Listing, PAGE_ITEMS, SendReport};

use super::output::{Output, table};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {}

pub async fn run(_: Args, client: Client, output: Output) -> anyhow::Result<()> {
    let admin = client.admin();
    let items = Listing::gather(|from| admin.parked_sends(from, PAGE_ITEMS)).await?;
    let all = Listing { items, next: None };
    let row = |send: &SendReport| {
        let SendReport { id, from, to, handler, input, since, reason, .. } = send.clone();
        let [from, to] = [from, to].map(|it| it.map_or("-".into(), |it| it.to_string()));
        [id, from, to, handler.map_or("-".into(), Into::into), input.to_string(), since, reason]
    };
    let headings = ["ID", "FROM", "TO", "HANDLER", "INPUT", "SINCE", "REASON"];
    output.show(&all.to_json("sends"), || table(headings, all.items.iter().map(row), "none"))
}
