//! What a deletion tells of its sends, and what a deleted entity keeps.

use serde::{Deserialize, Serialize};
use twinrun_handler::author::testing::{Rejection, TestKit};
use twinrun_handler::author::*;

#[derive(Default, Serialize, Deserialize)]
struct Jar {
    coins: u64,
}

/// As for a field whose type cannot be compared.
impl PartialEq for Jar {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl State for Jar {
    const TYPE: &'static str = "jar";
}

async fn fill(cx: Context<Jar>, coins: u64) -> Result<()> {
    cx.state().await.coins += coins;
    Ok(())
}

async fn refund(cx: Context<Jar>, bounced: Bounced<u64>) -> Result<()> {
    fill(cx, bounced.input).await
}

async fn empty(cx: Context<Jar>, (): ()) -> Result<()> {
    if cx.key() != "heir" {
        cx.send("heir", fill, cx.state().await.coins).bounce(refund);
    }
    Ok(())
}

/// Deletes a jar with these coins, whose heir is deleted already.
fn delete_with(coins: u64) -> (TestKit, std::result::Result<(), Rejection>) {
    let app = App::new().public("fill", fill).bounce("refund", refund).deletion(empty);
    let mut kit = TestKit::new(app);
    kit.delete("jar/heir").unwrap();
    kit.invoke("jar/ann", "fill", coins).unwrap();
    let answer = kit.delete("jar/ann");
    (kit, answer)
}

#[test]
fn a_deletion_whose_send_bounces_is_no_success() {
    let (kit, answer) = delete_with(100);
    assert!(matches!(answer, Err(Rejection::Bounced { .. })), "{answer:?}");
    assert!(kit.is_deleted::<Jar>("ann"));
}

#[test]
fn a_late_state_is_dropped_only_if_it_is_stored_as_the_default_is() {
    assert_eq!(delete_with(100).0.state::<Jar>("ann").coins, 100);
    assert!(delete_with(0).0.list::<Jar>("").is_empty());
}
