//! What a backup counts while the parts of atomic calls are on their way.

use serde::{Deserialize, Serialize};
use twinrun_client::Invocation;
use twinrun_handler::{App, Context, Result, State};
use twinrun_proto::{BuildId, Entity};

use super::stage::{SECOND, one_schema, stage_on};
use crate::Plan;
use crate::exports::check_counts;
use crate::restores::scratch_folder;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Estate {
    coins: u64,
}

impl State for Estate {
    const TYPE: &'static str = "estate";
}

async fn inherit(cx: Context<Estate>, (): ()) -> Result<()> {
    cx.state().await.coins += 1;
    Ok(())
}

async fn bequeath(cx: Context<Estate>, (): ()) -> Result<()> {
    Ok(cx.call("crown", inherit, ()).await?)
}

fn with_estates(build: BuildId) -> App {
    one_schema(build).public("inherit", inherit).deletion(bequeath)
}

/// The heir is busy, so it hosts the deletions, and their tombstones travel as parts.
#[test]
fn a_backup_does_not_count_an_entity_whose_delegated_deletion_is_on_its_way() {
    let (mut plan, step) = (Plan::calm(0), SECOND / 1000);
    (plan.keepers, plan.shape.shards) = (3, 3);
    let mut cluster = stage_on(plan, with_estates, &[6]);
    for nth in 0..1000 {
        let estate = Entity::new(Estate::TYPE, &nth.to_string()).unwrap();
        // For the others, the deletion is the first commit.
        if nth % 3 > 0 {
            let gift = Invocation::new(estate.clone(), "inherit", "gift", &()).unwrap();
            cluster.begin_after(step * nth, gift.into());
        }
        cluster.begin_after(step * (nth + 50), Invocation::of_deletion(estate, "end").into());
    }
    for _ in 0..8 {
        cluster.run_for(SECOND / 10);
        let folder = scratch_folder();
        check_counts(&cluster.back_up(&folder, |_| {}).unwrap()).unwrap();
    }
    assert!(cluster.tally().marks.contains_key("a cut has a deletion on its way"));
}
