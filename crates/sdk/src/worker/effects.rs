//! Sends claimed effects. [`Claims`] decides what may be sent, and this does it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use twinrun_client::{Client, Error};
use twinrun_handler::claims::{Claimed, Claims, LISTEN_TIME, Permit};
use twinrun_net::{DialError, Node, Purpose, Sender};
use twinrun_proto::ShardId;
use twinrun_proto::effect::{ClaimReport, Fate, Unsent};
use twinrun_proto::worker::{FromWorker, ToWorker};

use super::threads::spawn_thread;
use super::turns::count_effect;
use crate::service::{Call, ClaimCheck, Failure, Services};

/// The time for which a sender listens for a late answer is counted in steps of this length.
const LISTEN_STEP: Duration = Duration::from_secs(30);
/// How often a worker looks for reports that no leader has acknowledged.
const PUSH_EVERY: Duration = Duration::from_millis(200);
/// The pause when no keeper answers. Many workers may be trying.
const PUSH_RETRY: Duration = Duration::from_secs(1);
/// Keeps a deadline within what an `Instant` can hold.
const YEAR: Duration = Duration::from_secs(365 * 86_400);

type Link = Sender<FromWorker>;

#[derive(Clone)]
pub struct Effects {
    node: Node,
    claims: Arc<Mutex<Claims<Link>>>,
    /// Bounded by the table's own limit on open claims.
    permits: mpsc::UnboundedSender<Permit>,
}

/// Runs on a thread of its own, so that no handler holds up an effect.
struct EffectSender {
    node: Node,
    claims: Arc<Mutex<Claims<Link>>>,
    services: Services,
}

impl Effects {
    pub fn start(node: &Node, services: Services) -> anyhow::Result<Self> {
        let claims = Claims::new(node.id(), node.incarnation(), node.faults().clone());
        let claims = Arc::new(Mutex::new(claims));
        let sender =
            Arc::new(EffectSender { node: node.clone(), claims: claims.clone(), services });
        let (permits, mut granted) = mpsc::unbounded_channel();
        spawn_thread("effects", async move || {
            tokio::task::spawn_local(sender.clone().push_reports());
            while let Some(permit) = granted.recv().await {
                tokio::task::spawn_local(sender.clone().deliver(permit));
            }
        })?;
        Ok(Self { node: node.clone(), claims, permits })
    }

    /// Deals with a message about claims, and gives back any other.
    pub fn intercept(&self, link: &Link, channel: u16, message: ToWorker) -> Option<ToWorker> {
        // Reports are queued under the lock, so a link carries those of one claim in order.
        match message {
            ToWorker::Claim(claim) => {
                let (link, mut claims) = (&link.on_channel(channel), self.claims.lock());
                match claims.claim(self.node.clock().now().moment, link.clone(), claim) {
                    Claimed::Send(permit) => drop(self.permits.send(permit)),
                    Claimed::Answer(report) => tell(link, report),
                }
            }
            ToWorker::Inquire { token, key } => {
                let (link, mut claims) = (&link.on_channel(channel), self.claims.lock());
                tell(link, claims.inquire(link.clone(), token, key));
            }
            ToWorker::Forget(tokens) => {
                self.claims.lock().forget(&tokens.open().unwrap_or_default())
            }
            other => return Some(other),
        }
        None
    }

    /// Hands back the claims that shards have logged for this process, and that have not reached it.
    /// A leader may die or stall before it sends one, and once the process has ended nobody could say
    /// that the effect was never sent.
    ///
    /// Call it once keepers know that the worker drains. It returns when every shard has answered, or
    /// when no keeper is left that could.
    pub async fn decline_undelivered(&self) {
        loop {
            if let Ok(client) = Client::discover(self.node.dialer(), &self.node.contacts()).await {
                let roots = (0..client.view().shape.shards).map(ShardId);
                let declined = join_all(roots.map(|root| self.decline_in(&client, root))).await;
                if declined.iter().all(Result::is_ok) {
                    return;
                }
            }
            if self.are_keepers_gone().await {
                return;
            }
            tracing::warn!("waiting for every shard to say which claims this worker has");
            sleep(PUSH_RETRY).await;
        }
    }

    async fn decline_in(&self, client: &Client, root: ShardId) -> Result<(), Error> {
        let process = (self.node.id(), self.node.incarnation());
        for (token, key) in client.admin().claims_of(root, process).await? {
            self.claims.lock().decline(token, key);
        }
        Ok(())
    }

    /// Whether each has ended or turns this worker away. One that is silent may only be paused.
    async fn are_keepers_gone(&self) -> bool {
        let (dialer, keepers) = (self.node.dialer(), self.node.contacts());
        let dials = keepers.iter().map(|address| dialer.dial(address, None, Purpose::Client));
        !join_all(dials).await.iter().any(|it| matches!(it, Ok(_) | Err(DialError::Lost(_))))
    }

    pub fn claims(&self) -> impl std::ops::DerefMut<Target = Claims<Link>> {
        self.claims.lock()
    }
}

impl EffectSender {
    async fn deliver(self: Arc<Self>, permit: Permit) {
        let (token, key, began) = (permit.token(), permit.key(), Instant::now());
        let report = ClaimReport::new(token, key, self.send(permit).await);
        count_effect(began.into());
        self.update(|claims| claims.finish(report));
    }

    /// When this returns, the service's future has been dropped and can send no more.
    async fn send(&self, permit: Permit) -> Fate {
        let (claim, expiry) = match permit.redeem(self.node.clock().now(), self.node.faults()) {
            Ok(redeemed) => redeemed,
            Err(unsent) => return Fate::Unsent(unsent),
        };
        if !self.services.contains(&claim.service) {
            let why = format!("this worker has no service named {}", claim.service);
            return Fate::Unsent(Unsent::Unreachable(why));
        }
        let request = match self.services.readable_request(&claim.service, &claim.request) {
            Ok(request) => request,
            Err(why) => return Fate::Unsent(Unsent::Unreadable(why)),
        };
        let (deadline, node) = (Instant::now() + claim.timeout.min(YEAR), self.node.clone());
        let call = Call {
            traceparent: claim.trace,
            claim: Some(ClaimCheck(Arc::new(move || expiry.has_passed(node.clock().now())))),
            ..Call::effect(claim.key, deadline.into())
        };
        let mut calling = pin!(self.services.call(&claim.service, &request, &call));
        let mut result = timeout_at(deadline, &mut calling).await;
        if result.is_err() {
            self.update(|claims| claims.overdue(claim.token));
        }
        // Steps are counted, so a process that wakes from a long freeze still reads what has come.
        for _ in 0..LISTEN_TIME.as_secs() / LISTEN_STEP.as_secs() {
            if result.is_ok() {
                break;
            }
            let forgotten =
                poll_fn(|task| self.claims.lock().poll_forgotten(claim.token, task.waker()));
            tokio::select! {
                biased;
                heard = timeout(LISTEN_STEP, &mut calling) => result = heard,
                () = forgotten => break,
            }
        }
        let silence = |_| Err(Failure::Unknown("the service never answered".into()));
        result.unwrap_or_else(silence).map_or_else(Failure::into_fate, Fate::Answered)
    }

    /// Takes unacknowledged reports to their shards' leaders. This is the only way for the answer to
    /// a payment that was given up for lost, once this worker is removed or its name has moved.
    async fn push_reports(self: Arc<Self>) {
        loop {
            sleep(PUSH_EVERY).await;
            let now = self.node.clock().now().moment;
            let reports = self.claims.lock().unacknowledged(now);
            let unasked = self.claims.lock().unasked(now);
            if reports.is_empty() && unasked.is_empty() {
                continue;
            }
            let Ok(client) = Client::discover(self.node.dialer(), &self.node.contacts()).await
            else {
                sleep(PUSH_RETRY).await;
                continue;
            };
            let push = async |report: ClaimReport| {
                let token = report.token;
                if client.admin().report_claim(report).await.is_ok() {
                    self.claims.lock().forget(&[token]);
                }
            };
            let hang_up_if_ended = async |(token, key)| {
                if matches!(
                    client.admin().effect(key).await,
                    Err(twinrun_client::Error::NotFound(_))
                ) {
                    self.claims.lock().forget(&[token]);
                }
            };
            tokio::join!(
                join_all(reports.into_iter().map(push)),
                join_all(unasked.into_iter().map(hang_up_if_ended))
            );
        }
    }

    fn update(&self, change: impl FnOnce(&mut Claims<Link>) -> Option<(Link, ClaimReport)>) {
        let mut claims = self.claims.lock();
        if let Some((link, report)) = change(&mut claims) {
            tell(&link, report);
        }
    }
}

/// If the link has ended, the shard's leader asks again on another.
fn tell(link: &Link, report: ClaimReport) {
    link.send_now(&FromWorker::ClaimReport(report));
}
