//! Has every shard log that its effects must wait for the archive.

use std::time::Duration;

use twinrun_client::Client;

const CHECK_EVERY: Duration = Duration::from_millis(200);

/// It does not wait for the storage, so that an archive which has never worked is noticed too.
pub async fn uphold(client: Client) {
    let mut is_logged = false;
    loop {
        if !(is_logged && client.view().retention.archive) {
            is_logged = client.admin().require_archive().await.is_ok();
        }
        tokio::time::sleep(CHECK_EVERY).await;
    }
}
