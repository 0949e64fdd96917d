//! An open bug. The test asserts the right behaviour, and is expected to fail.

use twinrun_proto::Sealed;

use super::commits::tests::part;
use super::commits::{CommitPage, Sources};

/// Release 0.3 and earlier stored such events. The feed makes its pages as a history does.
#[test]
#[should_panic(expected = "the commit stops its reader")]
fn known_issue_a_page_shows_an_old_commit_with_the_key_that_serde_json_reserves() {
    const EVENTS: &str = r#"[{"$serde_json::private::RawValue":"5"}]"#;
    let mut part = part().open().unwrap();
    part.commits[0].events = EVENTS.into();
    let (commits, sources) = (part.commits.clone(), Sources::History(vec![Sealed::new(part)]));
    let page = CommitPage::new(commits, sources, (), true).expect("the commit stops its reader");
    assert!(serde_json::to_string(&page.commits).unwrap().contains(EVENTS));
}
