//! Times pages of an index, and checks each. It needs `twinrun dev --allow-faults --specimens`.
//!
//!     cargo run --release -p twinrun-client --example index_pages -- data/cluster.json fill 1000000
//!     cargo run --release -p twinrun-client --example index_pages -- data/cluster.json time 1000000
//!
//! One merchant has a tenth of the slips, and each other has 90. All of the large one's have been open
//! before they were paid, so its range of open slips has only entries that are gone.

use std::error::Error;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use twinrun_client::{Client, Entity, IndexLookup, Invocation, Patience};

const IN_FLIGHT: usize = 4000;
const PAGE: u32 = 50;
const TIMED_PAGES: u64 = 500;

fn merchant_of(slip: u64) -> String {
    if slip.is_multiple_of(10) {
        "large".into()
    } else {
        format!("m{:x}", (slip / 100).reverse_bits())
    }
}

async fn fill(client: &Client, slips: u64) -> Result<(), Box<dyn Error>> {
    for (status, every) in [("open", 10), ("paid", 1)] {
        let file = async |at: u64| {
            let slip = json!({"merchant": merchant_of(at), "status": status, "at": at});
            let call =
                Invocation::new(Entity::new("slip", &at.to_string())?, "file", status, &slip)?;
            client.invoke_raw(call).await.map(drop)
        };
        let calls = stream::iter((0..slips).step_by(every)).map(file);
        calls.buffer_unordered(IN_FLIGHT).try_collect::<()>().await?;
    }
    Ok(())
}

/// `newest` gives a merchant, and the time before which its newest slips are wanted.
async fn time(
    client: &Client,
    name: &str,
    status: &str,
    newest: impl Fn() -> (String, u64),
) -> Result<(), Box<dyn Error>> {
    let mut times = Vec::new();
    for _ in 0..TIMED_PAGES {
        let (merchant, before) = newest();
        let lookup = IndexLookup::new("slip", "by_merchant").prefix((&merchant, status));
        let (lookup, began) = (lookup.before(before).descending().limit(PAGE), Instant::now());
        let page = client.lookup(&lookup, None).await?;
        times.push(began.elapsed());
        let own =
            (before.saturating_sub(1000)..before).rev().filter(|it| merchant_of(*it) == merchant);
        let expected = own.take(if status == "paid" { PAGE as usize } else { 0 });
        let found = page.entries.iter().map(|it| it.entity.key().to_owned());
        assert!(page.complete && found.eq(expected.map(|it| it.to_string())), "{page:?}");
    }
    times.sort();
    let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{name}: median {median:.1?}, p99 {p99:.1?}");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, cluster, step, slips] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(
            "give the path of a cluster.json, `fill` or `time`, and a number of slips".into()
        );
    };
    let (client, slips) = (Client::from_cluster_file(cluster).await?, slips.parse::<u64>()?);
    let client = client.with_patience(Patience::insisting(Duration::from_secs(600)));
    if step == "fill" {
        return fill(&client, slips).await;
    }
    let hundred = || rand::random_range(10..=slips / 100) * 100;
    let small = |before: u64| (merchant_of(before - 1), before);
    time(&client, "a merchant with none", "paid", || ("none".into(), slips)).await?;
    time(&client, "a small merchant", "paid", || small(hundred())).await?;
    time(&client, "the large merchant", "paid", || ("large".into(), hundred())).await?;
    time(&client, "its open slips", "open", || ("large".into(), slips)).await
}
