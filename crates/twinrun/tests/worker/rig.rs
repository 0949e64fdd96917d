//! A real worker process, with the test as its keeper and as its bank.

use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use twinrun_local::{Cluster, Options};
use twinrun_net::provision::Folder;
use twinrun_net::{Connection, Node, NodeArgs, Purpose, Receiver, Sender};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::client::{Ask, Call, Reply, ToClient};
use twinrun_proto::effect::{Claim, ClaimReport, EffectKey, Fate, Token};
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::timeline::{Affiliation, StandingAsk, StandingReply};
use twinrun_proto::view::{Role, Shape, View};
use twinrun_proto::worker::{Dispatch, FromWorker, Pong, Run, Stamp, StepSpec, ToWorker};
use twinrun_proto::{InvocationId, NodeId, Seal, Sealed, ShardId, TimelineId, Timestamp};
use twinrun_sdk::Wire;
use twinrun_sdk::http::HttpRequest;

pub const WORKER: &str = "worker-0";
const SHARD: ShardId = ShardId(0);

pub struct Rig {
    pub cluster: Cluster,
    keeper: Node,
    listening: JoinSet<()>,
    /// Claims that are in a log, and that no leader has sent.
    pub undelivered: Undelivered,
    brought: mpsc::UnboundedReceiver<ClaimReport>,
    bank: TcpListener,
    _dir: TempDir,
}

type Undelivered = Arc<Mutex<Vec<(Token, EffectKey)>>>;

pub struct Link {
    pub sender: Sender<ToWorker>,
    pub receiver: Receiver<FromWorker>,
    pub hello: Pong,
}

/// Fails a test that would otherwise wait for ever.
pub async fn eventually<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), work).await.expect("it never happened")
}

fn view_of(keeper: &Node) -> View {
    View::founding(Shape { copies: 2, shards: 8 }, vec![keeper.describe(None)])
}

/// Gives the worker a history to belong to.
async fn tell_standing(keeper: Node, other_links: mpsc::UnboundedSender<Connection>) {
    let view = view_of(&keeper);
    keeper.bind(view.history);
    let standing = Affiliation::Member {
        is_on_probation: false,
        view: view.into(),
        is_serving: true,
        machine: keeper.machine().clone(),
    };
    let mut listener = keeper.listen().await.unwrap();
    loop {
        let link = listener.accept().await;
        if link.purpose != Purpose::Affiliation {
            drop(other_links.send(link));
            continue;
        }
        let (sender, mut receiver) = link.split::<StandingReply, StandingAsk>();
        sender.send(&Sealed::new((keeper.incarnation(), Ok(standing.clone()))));
        tokio::spawn(async move { while receiver.recv().await.is_ok() {} });
    }
}

/// Plays the only keeper on a link that the worker has dialled. It commits no join and no report.
async fn answer(
    link: Connection,
    view: View,
    undelivered: Undelivered,
    brought: mpsc::UnboundedSender<ClaimReport>,
) {
    let (sender, mut receiver) = link.split();
    while let Ok(Call { number, ask }) = receiver.recv().await {
        let Ask::Admin(ask, ..) = ask else {
            let view = Reply::View(view.clone().into(), view.seal());
            sender.send(&ToClient::reply(number, None, view));
            continue;
        };
        let AdminAsk::Shard(shard, ask) = *ask else { continue };
        let answer = match ask {
            ShardAsk::Report(report) => {
                drop(brought.send(report));
                continue;
            }
            ShardAsk::Claims(..) => {
                AdminAnswer::Claims(Sealed::new(undelivered.lock().unwrap().clone()))
            }
            _ => AdminAnswer::Slots(view.slots.range_of(shard)),
        };
        sender.send(&ToClient::reply(number, None, Reply::Admin(answer.into())));
    }
}

impl Rig {
    /// No keeper is left running, so the worker never manages to join.
    pub async fn start(flags: &[&str]) -> Self {
        let (mut rig, mut dialled) = Self::start_unanswered(flags).await;
        let (view, undelivered) = (view_of(&rig.keeper), rig.undelivered.clone());
        let (bring, brought) = mpsc::unbounded_channel();
        rig.brought = brought;
        tokio::spawn(async move {
            while let Some(link) = dialled.recv().await {
                tokio::spawn(answer(link, view.clone(), undelivered.clone(), bring.clone()));
            }
        });
        rig
    }

    /// Also gives the links that the worker dials, as it does to join.
    pub async fn start_unanswered(flags: &[&str]) -> (Self, mpsc::UnboundedReceiver<Connection>) {
        let (dir, bank) =
            (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let url = format!("http://{}", bank.local_addr().unwrap());
        let mut cluster = Cluster::launch(Options {
            workers: 2,
            copies: Some(2),
            allow_faults: true,
            services: ["bank", "risk"].map(|name| (name.into(), url.clone())).into(),
            worker_args: flags.iter().chain(&["--specimens"]).map(|it| it.to_string()).collect(),
            ..Options::new(env!("CARGO_BIN_EXE_twinrun"), dir.path())
        })
        .unwrap();
        for other in ["keeper-0", "keeper-1", "keeper-2", "worker-1"] {
            cluster.kill(other).unwrap();
        }
        let folder = Folder::at(dir.path().join("config"));
        let (credentials, config) = (folder.credentials_file("keeper-0"), folder.config_file());
        let listen = Some(cluster.manifest().seeds[0].parse().unwrap());
        let args = NodeArgs { credentials, config: Some(config), listen, ..NodeArgs::default() };
        let (keeper, (hand_over, joins)) =
            (Node::start(args, Role::Keeper).unwrap(), mpsc::unbounded_channel());
        let listening = JoinSet::from_iter([tell_standing(keeper.clone(), hand_over)]);
        let (undelivered, (_, brought)) = (Arc::default(), mpsc::unbounded_channel());
        (Self { cluster, keeper, listening, undelivered, brought, bank, _dir: dir }, joins)
    }

    /// The worker then finds that every keeper has stopped.
    pub async fn stop_listening(&mut self) {
        self.listening.shutdown().await;
    }

    pub fn listen_again(&mut self) {
        self.listening.spawn(tell_standing(self.keeper.clone(), mpsc::unbounded_channel().0));
    }

    pub fn history(&self) -> TimelineId {
        view_of(&self.keeper).history
    }

    /// Where the worker listens.
    pub fn address(&self) -> &str {
        let argv = &self.cluster.manifest().node(WORKER).unwrap().argv;
        argv.iter().skip_while(|arg| *arg != "--listen").nth(1).unwrap()
    }

    pub async fn link(&self) -> Link {
        let greet = async || {
            let dialled = self.keeper.dialer().dial(self.address(), None, Purpose::Work).await;
            let (sender, mut receiver) = dialled.ok()?.split();
            sender.send(&ToWorker::Ping(1));
            let FromWorker::Pong(hello) = receiver.recv().await.ok()? else { return None };
            Some(Link { sender, receiver, hello })
        };
        eventually(async {
            loop {
                match greet().await {
                    Some(link) => return link,
                    None => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            }
        })
        .await
    }

    /// The next report that the worker dials in with.
    pub async fn brought_report(&mut self) -> ClaimReport {
        self.brought.recv().await.unwrap()
    }

    /// The next request that reaches the bank, not yet answered.
    pub async fn payout(&self) -> TcpStream {
        let (mut stream, _) = eventually(self.bank.accept()).await.unwrap();
        let mut request = Vec::new();
        while !request.ends_with(b"\r\n\r\n5") {
            assert!(eventually(stream.read_buf(&mut request)).await.unwrap() > 0);
        }
        stream
    }

    pub fn dispatch(&self, link: &Link, handler: &str) -> Seal {
        self.dispatch_all(link, &[handler])
    }

    /// One run for each handler. Returns the seal of the first request.
    pub fn dispatch_all(&self, link: &Link, handlers: &[&str]) -> Seal {
        self.dispatch_runs(link, handlers.chunks(1))
    }

    pub fn dispatch_runs<'a>(
        &self,
        link: &Link,
        runs: impl Iterator<Item = &'a [&'a str]>,
    ) -> Seal {
        let stamp = Stamp {
            clock: self.keeper.clock().now().wall,
            seed: [0; 16],
            salt: Default::default(),
        };
        let step = |handler: &&str| {
            let (entity, key) = ("specimen/a".parse().unwrap(), "k".into());
            let request =
                Request::new(entity, Origin::Client { key }, (*handler).into(), "null".into());
            StepSpec::fresh(request)
        };
        let run =
            |handlers: &[&str]| Run { record: None, steps: handlers.iter().map(step).collect() };
        let runs: Vec<_> = runs.map(run).collect();
        let seal = runs[0].steps[0].request.subject.seal;
        let attempt = AttemptId { shard: SHARD, term: 1, number: 0 };
        let dispatch =
            Dispatch::new(attempt, link.hello.build, stamp, link.hello.member.node, runs);
        link.sender.send(&ToWorker::Dispatch(dispatch.into()));
        seal
    }
}

pub async fn pay(mut payout: TcpStream) {
    let answer = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 4\r\n\r\npaid";
    payout.write_all(answer.as_bytes()).await.unwrap();
}

impl Link {
    pub fn claim(&self, number: u64, service: &str, timeout: Duration) -> Proven<Claim> {
        self.claim_granted_ago(number, service, timeout, Duration::ZERO)
    }

    pub fn claim_granted_ago(
        &self,
        number: u64,
        service: &str,
        timeout: Duration,
        ago: Duration,
    ) -> Proven<Claim> {
        let Pong { member, incarnation, .. } = self.hello;
        let statement = Claim {
            token: Token { worker: member.node, incarnation, shard: SHARD, term: 1, number },
            key: EffectKey::new(SHARD, InvocationId([1; 16]), number as u16),
            service: service.into(),
            request: HttpRequest::post("/payouts").json(&5).to_bytes().unwrap(),
            timeout,
            granted: Timestamp((UNIX_EPOCH.elapsed().unwrap() - ago).as_micros() as u64),
            entity: "account/alice".parse().unwrap(),
            build: None,
            trace: None,
        };
        let place = Place { shard: SHARD, term: 1, index: number };
        let proof = Proof::of(place, [1, 2].map(NodeId), statement.seal());
        let claim = Proven { statement, proof };
        self.sender.send(&ToWorker::Claim(claim.clone()));
        claim
    }

    /// Says that the claim's final report is committed.
    pub fn acknowledge(&self, claim: &Proven<Claim>) {
        self.sender.send(&ToWorker::Forget(Sealed::new(vec![claim.statement.token])));
    }

    pub async fn inquire(&mut self, claim: &Proven<Claim>) -> Fate {
        let Claim { token, key, .. } = claim.statement;
        self.sender.send(&ToWorker::Inquire { token, key });
        self.fate().await
    }

    pub async fn fate(&mut self) -> Fate {
        loop {
            if let FromWorker::ClaimReport(report) = self.next().await {
                assert!(report.is_intact());
                return report.fate;
            }
        }
    }

    pub async fn next(&mut self) -> FromWorker {
        eventually(self.receiver.recv()).await.unwrap()
    }

    pub async fn closed(mut self) {
        eventually(async { while self.receiver.recv().await.is_ok() {} }).await;
    }
}
