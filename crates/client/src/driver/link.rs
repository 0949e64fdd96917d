//! Keeps one link up, and hands what arrives on it to the driver.

use std::convert::Infallible;
use std::sync::Arc;

use twinrun_net::{DialError, LinkError, Purpose, Receiver, Retries};
use twinrun_proto::NodeId;
use twinrun_proto::client::ToClient;

use super::Driver;

pub(super) async fn keep_up(driver: Arc<Driver>, link: NodeId) {
    let Some(dialer) = driver.dialer() else { return };
    let mut retries = Retries::default();
    loop {
        let address =
            driver.inspect(|calls| calls.view().nodes.get(&link).map(|node| node.address.clone()));
        let Some(address) = address else { return };
        let purpose = Purpose::Client;
        let mut dialled = dialer.dial(&address, Some(link), purpose).await;
        // Just after all keepers have moved, a view may have no address that leads to a newer one.
        if let Some((keeper, seed)) = &driver.seed
            && dialled.is_err()
            && *keeper == link
            && *seed != address
        {
            dialled = dialer.dial(seed, Some(*keeper), purpose).await.or(dialled);
        }
        match dialled {
            Ok(connection) => {
                retries.reset();
                let (sender, receiver) = connection.split();
                driver.link_up(link, sender);
                let Err(why) = receive(&driver, link, receiver).await;
                tracing::debug!(address, %why, "lost the link to a keeper");
                driver.link_lost(link, None);
            }
            Err(why) => {
                let is_refusal = matches!(why, DialError::Rejected(_) | DialError::Untrusted(_));
                driver.link_lost(link, is_refusal.then(|| format!("{address}: {why}")));
                if why.is_unknown_token() {
                    driver.step(|calls, _| calls.handle_token_refused(link));
                }
            }
        }
        retries.wait().await;
    }
}

async fn receive(
    driver: &Driver,
    link: NodeId,
    mut receiver: Receiver<ToClient>,
) -> Result<Infallible, LinkError> {
    loop {
        let message = receiver.recv().await?;
        driver.receive(link, message);
    }
}
