//! Has every shard log that its effects must wait for the archive.

use std::time::Duration;

use twinrun_client::admin::RetentionEdit;
use twinrun_client::{Client, Error};

const CHECK_EVERY: Duration = Duration::from_millis(200);

pub async fn require_archive(client: &Client) -> Result<(), Error> {
    let edit = RetentionEdit { archive: Some(true), ..RetentionEdit::default() };
    client.admin().set_retention(edit).await.map(drop)
}

/// It does not wait for the storage, so that an archive which has never worked is noticed too.
pub async fn uphold(client: Client) {
    let mut is_logged = false;
    loop {
        if !(is_logged && client.view().retention.archive) {
            is_logged = require_archive(&client).await.is_ok();
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
