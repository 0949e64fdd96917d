//! Work that a keeper does as a client of its own cluster, on a thread that no lane waits for.

use std::io;

use futures_util::future::LocalBoxFuture;
use tokio::sync::oneshot;
use tokio::task::LocalSet;
use twinrun_client::Client;
use twinrun_net::Node;

use crate::FindUse;
use crate::lane::Lanes;
use crate::threads::runtime_builder;

pub struct Sidecar {
    pub work: Work,
    /// It is given if the keeper has an archive, for which effects must then wait.
    pub find_use: Option<FindUse>,
}

/// It runs once the keeper serves. If it ends, the keeper stops with its error.
type Work = Box<dyn FnOnce(Node, Client) -> LocalBoxFuture<'static, anyhow::Error> + Send>;

/// Without a sidecar, the receiver is closed at once.
pub(crate) fn start(
    sidecar: Option<Sidecar>,
    node: &Node,
    lanes: &Lanes,
) -> io::Result<oneshot::Receiver<anyhow::Error>> {
    let (end, ended) = oneshot::channel();
    if let Some(Sidecar { work, .. }) = sidecar {
        let runtime = runtime_builder().build()?;
        let (node, lanes) = (node.clone(), lanes.clone());
        std::thread::Builder::new().name("sidecar".into()).spawn(move || {
            twinrun_storage::give_way();
            LocalSet::new().block_on(&runtime, async {
                let client = own_client(&node, &lanes);
                _ = end.send(work(node, client).await);
                // Uploads on other threads still use this runtime, until the process exits.
                std::future::pending::<()>().await
            })
        })?;
    }
    Ok(ended)
}

/// A client with the keeper's rights, which follows the keeper's view.
pub(crate) fn own_client(node: &Node, lanes: &Lanes) -> Client {
    let mut views = lanes.watch_shown_view();
    let client = Client::from_view(views.borrow().0.clone(), node.dialer());
    let follower = client.clone();
    tokio::spawn(async move {
        loop {
            let (view, seal) = views.borrow_and_update().clone();
            follower.adopt_view(&view, seal);
            let Ok(()) = views.changed().await else { return };
        }
    });
    client
}
