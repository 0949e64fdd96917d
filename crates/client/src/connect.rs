//! Finds a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use serde::Deserialize;
use tokio::time::timeout;
use twinrun_net::{DialError, Dialer, Peer, Purpose, Token};
use twinrun_proto::admin::{AdminAnswer, AdminAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::view::{Change, Node, REPLICAS, Role, View};
use twinrun_proto::{Entity, NodeId, ShardId};

use crate::Client;
use crate::driver::Running;

const ANSWER_TIME: Duration = Duration::from_secs(3);
/// How long a joining node waits for one keeper before it asks the next as well.
const STAGGER: Duration = Duration::from_secs(1);

/// What it takes to reach a cluster. A `cluster.json` has these fields.
#[derive(Clone, Debug, Deserialize)]
pub struct Access {
    /// The `host:port` of some keepers. One that answers is enough.
    pub seeds: Vec<String>,
    /// The certificate of the cluster's authority, in PEM.
    pub ca: String,
    pub token: Token,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The cluster file, the certificate or the list of seeds cannot be used.
    #[error("{0}")]
    Settings(String),
    /// A keeper refused the token or the joining node, or is not of this cluster.
    #[error("{0}")]
    Denied(String),
    #[error("no keeper answered ({0})")]
    Unreachable(String),
}

impl Access {
    pub fn read(path: impl AsRef<Path>) -> Result<Self, ConnectError> {
        let path = path.as_ref();
        let unusable = |why| ConnectError::Settings(format!("{}: {why}", path.display()));
        let text = std::fs::read(path).map_err(|error| unusable(error.to_string()))?;
        // The parser's own message may quote the token.
        serde_json::from_slice(&text).map_err(|error| {
            unusable(format!("line {}: expected JSON with `seeds`, `ca` and `token`", error.line()))
        })
    }

    fn dialer(&self) -> Result<Dialer, ConnectError> {
        Dialer::client(&self.ca, self.token.expose())
            .map_err(|error| ConnectError::Settings(format!("{error:#}")))
    }
}

impl Client {
    /// Connects with the file that `twinrun dev` writes.
    pub async fn from_cluster_file(path: impl AsRef<Path>) -> Result<Self, ConnectError> {
        Self::connect(&Access::read(path)?).await
    }

    /// Tries every seed at once, for a few seconds at most.
    pub async fn connect(access: &Access) -> Result<Self, ConnectError> {
        Self::discover(access.dialer()?, &access.seeds).await
    }

    /// For a short-lived caller with one entity. It opens 3 links and not one to every keeper, so a
    /// call about any other entity may end as unavailable.
    pub async fn connect_for(access: &Access, entity: &Entity) -> Result<Self, ConnectError> {
        let dialer = access.dialer()?;
        let (view, seed) = find_view(&dialer, &access.seeds, Duration::ZERO).await?;
        let shard = view.shard_of(entity);
        Ok(Self::new(Running::start(view, dialer, seed, Some(shard))))
    }

    /// Like [`Client::connect`], for a node that dials with its own certificate.
    pub async fn discover(dialer: Dialer, seeds: &[String]) -> Result<Self, ConnectError> {
        let (view, seed) = find_view(&dialer, seeds, Duration::ZERO).await?;
        Ok(Self::new(Running::start(view, dialer, seed, None)))
    }

    /// For a caller that has a view, however old. It does not wait for the network.
    pub fn from_view(view: Arc<View>, dialer: Dialer) -> Self {
        Self::new(Running::start(view, dialer, None, None))
    }
}

/// Announces a node to the directory, and returns once that is committed. It opens two links where
/// a [`Client`] would open one to every keeper, which counts when hundreds of workers start at once.
pub async fn announce(dialer: &Dialer, seeds: &[String], node: Node) -> Result<(), ConnectError> {
    let mut seeds = seeds.to_vec();
    seeds.shuffle(&mut rand::rng());
    let (view, seed) = find_view(dialer, &seeds, STAGGER).await?;
    let mut replicas = view.replicas(ShardId::DIRECTORY).to_vec();
    let preferred = view.placement.get(&ShardId::DIRECTORY).map(|it| usize::from(it.preferred));
    replicas.rotate_left(preferred.map_or(0, |seat| seat % REPLICAS));
    let address = |keeper: &NodeId| match &seed {
        // Just after a keeper has moved, the view has its old address.
        Some((seed, address)) if seed == keeper => Some(address.clone()),
        _ => Some(view.nodes.get(keeper)?.address.clone()),
    };
    let addresses: Vec<_> = replicas.iter().filter_map(address).collect();
    let ask = |address| {
        let join = Ask::Admin(Box::new(AdminAsk::Directory(Change::Join(node.clone()))));
        async move {
            match ask_once(dialer, address, join).await?.1 {
                Reply::Admin(answer) => Ok(*answer),
                Reply::Forbidden { message } => Err(DialError::Rejected(message)),
                Reply::Unavailable { message } => Err(DialError::Lost(message)),
                _ => Err(DialError::Lost("it does not lead the directory".into())),
            }
        }
    };
    match first_answer(&addresses, STAGGER, ask).await? {
        AdminAnswer::Done => Ok(()),
        AdminAnswer::Refused(why) => Err(ConnectError::Denied(why)),
        _ => Err(ConnectError::Unreachable("the directory's answer was damaged".into())),
    }
}

/// Also returns the keeper that gave the view, with the address at which it did.
async fn find_view(
    dialer: &Dialer,
    seeds: &[String],
    stagger: Duration,
) -> Result<(Arc<View>, Option<(NodeId, String)>), ConnectError> {
    if seeds.is_empty() {
        return Err(ConnectError::Settings("no keeper's address was given".into()));
    }
    let ask = |seed| async move {
        match ask_once(dialer, seed, Ask::Subscribe).await? {
            (keeper, Reply::View(view)) => Ok((usable(view)?, keeper.map(|it| (it, seed.into())))),
            _ => Err(DialError::Lost("it sent no view".into())),
        }
    };
    first_answer(seeds, stagger, ask).await
}

/// Asks each address in turn, the next as soon as one fails or `stagger` has passed.
async fn first_answer<'a, T, F: Future<Output = Result<T, DialError>>>(
    addresses: &'a [String],
    stagger: Duration,
    ask: impl Fn(&'a str) -> F,
) -> Result<T, ConnectError> {
    let (mut unasked, mut asked) = (addresses.iter(), FuturesUnordered::new());
    let (mut failures, mut denial) = (Vec::new(), None);
    loop {
        asked.extend(unasked.next().map(|at| ask(at).map(move |answer| (at, answer))));
        let patience = if unasked.len() > 0 { stagger } else { Duration::MAX };
        match timeout(patience, asked.next()).await {
            Err(_) => {}
            Ok(Some((_, Ok(answer)))) => return Ok(answer),
            Ok(Some((at, Err(DialError::Rejected(why) | DialError::Untrusted(why))))) => {
                denial = Some(format!("{at}: {why}"));
            }
            Ok(Some((at, Err(why)))) => failures.push(format!("{at}: {why}")),
            Ok(None) => break,
        }
    }
    failures.sort_unstable();
    Err(denial.map_or(ConnectError::Unreachable(failures.join("; ")), ConnectError::Denied))
}

/// Puts one question on a link of its own. Also returns the keeper that answered.
async fn ask_once(
    dialer: &Dialer,
    address: &str,
    ask: Ask,
) -> Result<(Option<NodeId>, Reply), DialError> {
    let connection = dialer.dial(address, None, Purpose::Client).await?;
    let keeper =
        if let Peer::Node(identity) = &connection.peer { Some(identity.id()) } else { None };
    let (sender, mut receiver) = connection.split();
    sender.send(&Call { number: 0, ask });
    let reply = async {
        loop {
            match receiver.recv().await.map_err(|why| DialError::Lost(why.to_string()))? {
                ToClient::Reply { reply, .. } => return Ok(reply),
                ToClient::Leader(_) => {}
            }
        }
    };
    let silent = |_| Err(DialError::Lost(format!("no answer in {ANSWER_TIME:?}")));
    Ok((keeper, timeout(ANSWER_TIME, reply).await.unwrap_or_else(silent)?))
}

fn usable(view: Arc<View>) -> Result<Arc<View>, DialError> {
    let has_keepers = view.with_role(Role::Keeper).next().is_some();
    let is_usable = has_keepers && view.slots.is_sound();
    is_usable.then_some(view).ok_or_else(|| DialError::Lost("it sent a damaged view".into()))
}
