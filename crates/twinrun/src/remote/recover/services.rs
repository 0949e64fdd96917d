//! Pauses the services before a recovered shard takes new keys.
//!
//! A call that is lost whole leaves nothing behind, so nothing tells the repeat of an undated key from a
//! new call. Only the services' own records show that it has paid. A deletion may have such a key even in a
//! cluster that refuses them.

use twinrun_client::{Client, Error};
use twinrun_proto::order::ServiceEdit;
use twinrun_proto::view::OTHER_SERVICES;

pub const PAUSED: &str = "\
Every service is paused, as the repeat of a lost call with an undated key would pay again. Look in the
services' records for effects that the cluster lacks, and `twinrun cancel` their calls' keys, or withhold
the effects of those that have been repeated. Then `twinrun service resume` each service.";

/// An archive does not make this needless, as it may be lost or outdated too.
pub async fn pause_all(client: &Client) -> Result<(), Error> {
    let admin = client.admin();
    let view = admin.directory_view().await?;
    let named = view.services.keys().map(|it| &**it).filter(|it| *it != OTHER_SERVICES);
    for name in named.chain([OTHER_SERVICES]) {
        match admin.set_service(name, ServiceEdit::pause(true)).await {
            // The pause of a service that the workers lack is kept all the same.
            Ok(_) | Err(Error::NotFound(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
