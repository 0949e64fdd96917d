//! Finds out when the workers' certificates expire, as workers serve no metrics of their own.
//!
//! An open link keeps the certificate that it began with, so only a new handshake shows a renewal.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::watch;
use twinrun_net::{Node, Peer, Purpose};
use twinrun_proto::view::{Role, View};
use twinrun_proto::{Name, NodeId};

/// The pause between two rounds, each of which dials only the workers that are due.
const PAUSE: Duration = Duration::from_secs(5);
const RECHECK: Duration = Duration::from_secs(6 * 3600);
/// For a worker that did not answer, or whose certificate an operator may be renewing.
const RECHECK_SOON: Duration = Duration::from_secs(120);
const SOON: Duration = Duration::from_secs(30 * 86_400);

/// The first end of a worker's certificate, in seconds since the Unix epoch, and whose it is.
pub(crate) type FirstExpiry = watch::Receiver<Option<(i64, Name)>>;

/// A worker's last known expiry, and when to dial it again.
type Seen = (Option<(i64, Name)>, Instant);

pub(crate) fn follow_workers(node: Node, views: watch::Receiver<Arc<View>>) -> FirstExpiry {
    let (publish, first) = watch::channel(None);
    tokio::spawn(async move {
        let mut seen = BTreeMap::<NodeId, Seen>::new();
        loop {
            let view = views.borrow().clone();
            seen.retain(|worker, _| view.nodes.contains_key(worker));
            for (id, worker) in view.with_role(Role::Worker) {
                if seen.get(&id).is_none_or(|(_, due)| *due <= Instant::now()) {
                    let link = node.dialer().dial(&worker.address, Some(id), Purpose::Ops).await;
                    let expiry = match link.map(|link| link.peer) {
                        Ok(Peer::Node(worker)) => Some((worker.expires, worker.name)),
                        _ => None,
                    };
                    seen.insert(id, after_dial(seen.get(&id), expiry));
                }
            }
            publish.send_replace(seen.values().filter_map(|(expiry, _)| expiry.clone()).min());
            tokio::time::sleep(PAUSE).await;
        }
    });
    first
}

/// A dial fails once the certificate has expired, which is when its alert matters most.
fn after_dial(before: Option<&Seen>, shown: Option<(i64, Name)>) -> Seen {
    let is_far = shown.as_ref().is_some_and(|(at, _)| is_far(*at));
    let due = Instant::now() + if is_far { RECHECK } else { RECHECK_SOON };
    (shown.or_else(|| before?.0.clone()), due)
}

fn is_far(expires: i64) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    expires > (now + SOON + RECHECK).as_secs() as i64
}

#[test]
fn a_failed_dial_keeps_the_expiry_that_was_known() {
    let expiry = |at| Some((at, Name::from("worker-0")));
    let known = after_dial(None, expiry(1));
    assert_eq!(after_dial(Some(&known), None).0, expiry(1));
    assert_eq!(after_dial(Some(&known), expiry(2)).0, expiry(2));
}
