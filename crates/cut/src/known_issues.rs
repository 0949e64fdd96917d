//! An open bug. The test asserts the right behaviour, and is expected to fail.

use crate::Json;

/// Release 0.3 and earlier stored such states.
#[test]
#[should_panic(expected = "the state stops the export")]
fn known_issue_an_export_shows_an_old_state_with_the_key_that_serde_json_reserves() {
    const STATE: &str = r#"{"notes":{"$serde_json::private::RawValue":"5"}}"#;
    let exported = serde_json::to_string(&Json(STATE.into()));
    assert_eq!(exported.expect("the state stops the export"), STATE);
}
