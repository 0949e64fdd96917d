//! Finds a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use serde::Deserialize;
use tokio::time::timeout;
use twinrun_net::{DialError, Dialer, Purpose, Token};
use twinrun_proto::admin::{AdminAnswer, AdminAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::view::{Change, Node, View};
use twinrun_proto::{Entity, NodeId, ShardId};

use crate::driver::Running;
use crate::survey::{ANSWER_TIME, Survey};
use crate::{Client, ConnectError};

/// How long a joining node waits for one keeper before it asks the next as well.
const STAGGER: Duration = Duration::from_secs(1);

/// What it takes to reach a cluster. A `cluster.json` has these fields.
#[derive(Clone, Debug, Deserialize)]
pub struct Access {
    /// The `host:port` of some keepers. One that answers is enough.
    pub seeds: Vec<String>,
    /// The certificate of the cluster's authority: the path of its `ca.pem`, or that file's text.
    pub ca: String,
    pub token: Token,
}

impl Access {
    pub fn read(path: impl AsRef<Path>) -> Result<Self, ConnectError> {
        let path = path.as_ref();
        let unusable = |why| ConnectError::Settings(format!("{}: {why}", path.display()));
        let text = twinrun_net::files::read(path)
            .map_err(|error| unusable(error.root_cause().to_string()))?;
        // The parser's own message may quote the token.
        serde_json::from_str(&text).map_err(|error| {
            unusable(format!("line {}: expected JSON with `seeds`, `ca` and `token`", error.line()))
        })
    }

    pub fn dialer(&self) -> Result<Dialer, ConnectError> {
        Dialer::client(&self.authority()?, self.token.expose())
            .map_err(|error| ConnectError::Settings(format!("{error:#}")))
    }

    /// The certificate that `ca` holds or names, in PEM.
    pub fn authority(&self) -> Result<String, ConnectError> {
        if self.ca.contains("-----BEGIN") || self.ca.contains('\n') {
            return Ok(self.ca.clone());
        }
        // The error does not quote `ca`, which may be a token that was given in its place.
        twinrun_net::files::read(Path::new(&self.ca)).map_err(|error| {
            let cause =
                error.downcast_ref::<std::io::Error>().map(|it| format!(" ({})", it.kind()));
            let why = "`ca` is neither a certificate nor the path of a readable file";
            ConnectError::Settings(format!("{why}{}", cause.unwrap_or_default()))
        })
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

    /// For a short-lived caller with one entity. It opens up to 6 links and not one to every keeper,
    /// so a call about any other entity may end as unavailable.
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
///
/// A node that has no history takes that of the keepers that it finds. `check` is given their
/// view, and nothing is announced until it has returned.
pub async fn announce<F: Future<Output = ()>>(
    own: &twinrun_net::Node,
    node: Node,
    check: impl FnOnce(Arc<View>) -> F,
) -> Result<(), ConnectError> {
    let (dialer, mut seeds) = (&own.dialer(), own.contacts());
    seeds.shuffle(&mut rand::rng());
    let (view, seed) = find_view(dialer, &seeds, STAGGER).await?;
    own.bind(view.history);
    check(view.clone()).await;
    let mut replicas: Vec<_> = view.replicas(ShardId::DIRECTORY).collect();
    let preferred = view.placement.get(&ShardId::DIRECTORY).map(|it| it.preferred_node());
    let first = replicas.iter().position(|keeper| Some(*keeper) == preferred);
    replicas.rotate_left(first.unwrap_or(0));
    let address = |keeper: &NodeId| match &seed {
        // Just after a keeper has moved, the view has its old address.
        Some((seed, address)) if seed == keeper => Some(address.clone()),
        _ => Some(view.nodes.get(keeper)?.address.clone()),
    };
    let addresses: Vec<_> = replicas.iter().filter_map(address).collect();
    let ask = |address| {
        let join = Ask::admin(AdminAsk::Directory(Change::Join(node.clone())));
        async move {
            match ask_once(dialer, address, join).await? {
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
    let (view, witness) = Survey::find_view(dialer, seeds, stagger).await?;
    Ok((view, Some((witness.keeper, witness.address))))
}

/// Asks each address in turn, the next as soon as one fails or `stagger` has passed.
async fn first_answer<'a, T, F: Future<Output = Result<T, DialError>>>(
    addresses: &'a [String],
    stagger: Duration,
    ask: impl Fn(&'a str) -> F,
) -> Result<T, ConnectError> {
    let (mut unasked, mut asked) = (addresses.iter(), FuturesUnordered::new());
    let mut failures = Vec::new();
    loop {
        asked.extend(unasked.next().map(|at| ask(at).map(move |answer| (at, answer))));
        let patience = if unasked.len() > 0 { stagger } else { Duration::MAX };
        match timeout(patience, asked.next()).await {
            Err(_) => {}
            Ok(Some((_, Ok(answer)))) => return Ok(answer),
            Ok(Some((at, Err(why)))) => failures.push((at.clone(), why)),
            Ok(None) => return Err(ConnectError::after(&failures, Vec::new())),
        }
    }
}

/// Puts one question on a link of its own.
async fn ask_once(dialer: &Dialer, address: &str, ask: Ask) -> Result<Reply, DialError> {
    let connection = dialer.dial(address, None, Purpose::Client).await?;
    let (sender, mut receiver) = connection.split();
    sender.send(&Call { number: 0, ask });
    let reply = async {
        loop {
            match receiver.recv().await.map_err(|why| DialError::Lost(why.to_string()))? {
                ToClient::Reply { reply, seal, .. } if seal == reply.seal(0, None) => {
                    return Ok(reply);
                }
                ToClient::Reply { .. } => {
                    return Err(DialError::Lost("its answer was damaged".into()));
                }
                ToClient::Leader(_) | ToClient::Proven(_) => {}
            }
        }
    };
    let silent = |_| Err(DialError::Lost(format!("no answer in {ANSWER_TIME:?}")));
    timeout(ANSWER_TIME, reply).await.unwrap_or_else(silent)
}

#[test]
fn a_token_in_place_of_the_authority_is_not_shown() {
    let access = Access { seeds: Vec::new(), ca: "s3cret".into(), token: "s3cret".into() };
    let error = access.authority().unwrap_err().to_string();
    assert!(error.contains("not found") && !error.contains("s3cret"), "{error}");
}
