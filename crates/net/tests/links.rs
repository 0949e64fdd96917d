//! Who may open which link, and what a link does when the other end misbehaves.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::sync::{mpsc, oneshot};
use twinrun_net::Grant;
use twinrun_net::config::{Config, Founder};
use twinrun_net::shared_check::{Checks, Verdict};
use twinrun_net::*;
use twinrun_proto::admin::{AdminAnswer, NodeAsk};
use twinrun_proto::client::{Call, ToClient};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::limits::FRAME_BYTES;
use twinrun_proto::view::{self, Role};
use twinrun_proto::{BuildId, NodeId, TimelineId};

const CLIENT: Purpose = Purpose::Client;
const PEER: Purpose = Purpose::Peer;
const WORK: Purpose = Purpose::Work;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Text(String);

impl Message for Text {}

struct Cluster {
    dir: TempDir,
    authority: Authority,
    config: Config,
    token: Token,
    history: TimelineId,
}

impl Cluster {
    fn new() -> Self {
        let founder = |n| Founder {
            name: format!("keeper-{n}").into(),
            address: format!("127.0.0.1:{n}"),
            zone: None,
        };
        let token = Token::generate();
        let config = Config {
            certificates: vec![],
            copies: 3,
            replicas: 3,
            shards: Some(12),
            founders: (1..=3).map(founder).collect(),
            seeds: vec![],
            tokens: vec![Grant::of_scope(Scope::Invoke, token.digest())],
            revoked: vec![],
        };
        let (dir, authority) = (TempDir::new().unwrap(), Authority::found().unwrap());
        let cluster = Self { dir, authority, config, token, history: TimelineId(1) };
        cluster.save();
        cluster
    }

    fn save(&self) {
        files::replace(&self.dir.path().join("twinrun.toml"), self.config.render()).unwrap();
    }

    fn issue(&self, role: Role, name: &str) -> PathBuf {
        let path = self.dir.path().join(format!("{name}.pem"));
        files::replace(&path, self.authority.issue(role, name, &[], 365).unwrap()).unwrap();
        path
    }

    async fn start(&self, role: Role, name: &str) -> (Node, Listener) {
        let args = NodeArgs {
            credentials: self.issue(role, name),
            config: Some(self.dir.path().join("twinrun.toml")),
            listen: Some(([127, 0, 0, 1], 0).into()),
            machine: Some(name.into()),
            allow_faults: name.contains("faulty"),
            ..NodeArgs::default()
        };
        let node = Node::start(args, role).unwrap();
        node.bind(self.history);
        let listener = node.listen().await.unwrap();
        (node, listener)
    }

    fn client(&self) -> Dialer {
        Dialer::client(self.authority.certificate(), self.token.expose())
            .unwrap()
            .bound_to(self.history)
    }
}

async fn dial(from: &Dialer, to: &Listener, purpose: Purpose) -> Result<Connection, DialError> {
    from.dial(&to.address().to_string(), None, purpose).await
}

type End = (Sender<Text>, Receiver<Text>);

async fn link(from: &Dialer, to: &mut Listener, purpose: Purpose) -> (End, End) {
    (dial(from, to, purpose).await.unwrap().split(), to.accept().await.split())
}

#[tokio::test]
async fn messages_arrive_in_order_even_if_the_sender_then_closes() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (near, (_, mut receiver)) = link(&cluster.client(), &mut keeper, CLIENT).await;
    let text = |n: usize| Text("x".repeat(n * 37 % 1000));
    assert!((0..1000).all(|n| near.0.send(&text(n))));
    drop(near);
    for n in 0..1000 {
        assert_eq!(receiver.recv().await.unwrap(), text(n));
    }
    assert!(matches!(receiver.recv().await, Err(LinkError::Closed)));
}

#[tokio::test]
async fn another_thread_can_write_and_the_link_carries_on_when_the_socket_is_full() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (near, mut far) = link(&cluster.client(), &mut keeper, CLIENT).await;
    let text = |n: usize| Text(n.to_string().repeat(1 << 20));
    for count in [1, 9, 1] {
        tokio::task::yield_now().await;
        let send = || {
            let mut batcher = near.0.batcher();
            (0..count).for_each(|n| batcher.push(0, &text(n)));
            assert!(near.0.queued() > count << 20, "the link was written before the batch ended");
            batcher.finish().unwrap().write();
        };
        std::thread::scope(|threads| drop(threads.spawn(send)));
        assert_eq!(near.0.queued(), 0);
        for n in 0..count {
            assert!(far.1.recv().await.unwrap() == text(n));
        }
    }
    drop(near);
    assert!(matches!(far.1.recv().await, Err(LinkError::Closed)));
}

/// Four threads poll at once. They pause the link now and then.
#[tokio::test]
async fn a_busy_link_keeps_its_order_and_each_message_its_channel() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let near: End = dial(&cluster.client(), &keeper, CLIENT).await.unwrap().split();
    let (poller, seen) = (Arc::new(Poller::<()>::new().unwrap()), Arc::new(Mutex::new(Vec::new())));
    let has_ended = Arc::new(AtomicBool::new(false));
    let readers = [0, 0, 1, 1].map(|patience| {
        let (poller, seen, has_ended) = (poller.clone(), seen.clone(), has_ended.clone());
        let take = move |(): &mut (), frames: &mut Frames| {
            let (decoder, mut seen) = (frames.decoder(), seen.lock().unwrap());
            while let Some((channel, encoded)) = frames.pop()? {
                seen.push((channel, decoder.decode::<Text>(encoded).unwrap()));
            }
            Ok(if seen.len() % 7 == 0 { Flow::Pause } else { Flow::Continue })
        };
        std::thread::spawn(move || {
            while !has_ended.load(Ordering::Relaxed) {
                poller.poll(Duration::from_millis(patience), &take);
            }
        })
    });
    let send = async {
        for n in 0..1000 {
            let (sender, text) = (near.0.on_channel(n % 3), Text(n.to_string()));
            if n % 2 == 0 {
                assert!(sender.send(&text))
            } else {
                sender.send_now(&text)
            }
            tokio::task::yield_now().await;
        }
        drop(near);
    };
    let receive = async {
        let frames = keeper.accept().await.attach::<Text, Text>(outbox().1).unwrap();
        poller.carry(frames, (), || false).await
    };
    assert!(matches!(tokio::join!(send, receive).1, LinkError::Closed));
    has_ended.store(true, Ordering::Relaxed);
    readers.into_iter().for_each(|reader| reader.join().unwrap());
    let sent: Vec<_> = (0..1000).map(|n| (n % 3, Text(n.to_string()))).collect();
    assert_eq!(*seen.lock().unwrap(), sent);
}

#[tokio::test]
async fn a_burst_is_bounded_and_what_fitted_still_arrives() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (near, mut far) = link(&cluster.client(), &mut keeper, CLIENT).await;
    let (text, fitting) = (Text("x".repeat(1 << 20)), QUEUE_BYTES >> 20);
    for _ in 0..3 * fitting {
        assert!(near.0.send(&text));
        assert!(near.0.queued() <= QUEUE_BYTES + text.0.len());
    }
    for _ in 0..fitting {
        assert!(far.1.recv().await.unwrap() == text);
    }
    near.0.send(&Text("after".into()));
    assert!(far.1.recv().await.unwrap().0 == "after");
}

#[tokio::test]
async fn a_message_passes_another_channels_backlog_on_a_link_that_is_shared_fairly() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let connection = dial(&cluster.client(), &keeper, CLIENT).await.unwrap();
    let (sender, outbox) = twinrun_net::outbox();
    sender.share_fairly();
    let _frames = connection.attach::<Text, Text>(outbox).unwrap();
    let mut far: End = keeper.accept().await.split();
    let (bulk, large) = (sender.on_channel(twinrun_net::BULK_CHANNELS), Text("x".repeat(16_000)));
    (0..1000).for_each(|_| assert!(bulk.send(&large)));
    assert!(far.1.recv().await.unwrap() == large);
    sender.on_channel(1).send(&Text("vote".into()));
    let mut is_large = Vec::new();
    for _ in 0..1000 {
        is_large.push(far.1.recv().await.unwrap() == large);
    }
    assert!(is_large[..750].contains(&false), "it waits for the whole backlog");
}

#[tokio::test]
async fn an_oversized_or_malformed_call_ends_only_its_link() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    for bytes in [FRAME_BYTES / 2, 100] {
        let near: End = dial(&cluster.client(), &keeper, CLIENT).await.unwrap().split();
        let (_, mut calls) = keeper.accept().await.split::<ToClient, Call>();
        near.0.send(&Text("x".repeat(bytes)));
        match calls.recv().await.unwrap_err() {
            LinkError::TooLarge(_) => assert!(bytes > Call::MAX_BYTES),
            why => assert!(matches!(why, LinkError::Malformed(_)) && bytes == 100, "{why}"),
        }
    }
}

#[tokio::test]
async fn only_a_keeper_can_act_as_one() {
    let cluster = Cluster::new();
    let (keeper, at_keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (worker, at_worker) = cluster.start(Role::Worker, "worker").await;
    let guarded = [
        (&at_keeper, PEER),
        (&at_keeper, Purpose::Ops),
        (&at_worker, WORK),
        (&at_worker, Purpose::Ops),
    ];
    for (to, purpose) in guarded {
        assert!(dial(&keeper.dialer(), to, purpose).await.is_ok());
        for other in [worker.dialer(), cluster.client()] {
            assert!(matches!(dial(&other, to, purpose).await, Err(DialError::Rejected(_))));
        }
    }
    let posing = dial(&cluster.client(), &at_worker, CLIENT).await;
    assert!(matches!(posing, Err(DialError::Untrusted(_))));
}

#[tokio::test]
async fn strangers_are_told_apart_from_dead_nodes() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let (_, keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (stranger, _) = other.start(Role::Keeper, "keeper").await;
    assert!(matches!(dial(&stranger.dialer(), &keeper, PEER).await, Err(DialError::Untrusted(_))));

    let guess = Dialer::client(cluster.authority.certificate(), other.token.expose()).unwrap();
    assert!(matches!(dial(&guess, &keeper, CLIENT).await, Err(DialError::Rejected(_))));

    let address = keeper.address().to_string();
    let moved = cluster.client().dial(&address, Some(NodeId::of("another")), CLIENT).await;
    assert!(matches!(moved, Err(DialError::Untrusted(_))));

    // Bound, so that no other test can take the port, but not listening.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let refused =
        cluster.client().dial(&dead.local_addr().unwrap().to_string(), None, CLIENT).await;
    assert!(matches!(refused, Err(DialError::Refused)));
}

#[tokio::test]
async fn another_history_may_ask_for_a_keepers_standing_and_for_nothing_else() {
    let mut cluster = Cluster::new();
    let (_, keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (_, worker) = cluster.start(Role::Worker, "worker").await;
    cluster.history = TimelineId(2);
    let (stray, client) = (cluster.start(Role::Keeper, "stray").await.0.dialer(), cluster.client());
    for (from, to, purpose) in
        [(&stray, &keeper, PEER), (&stray, &worker, WORK), (&client, &keeper, CLIENT)]
    {
        let refusal = dial(from, to, purpose).await.err().unwrap().to_string();
        assert!(refusal.contains("different clusters"), "{refusal}");
        assert!(dial(from, &keeper, Purpose::Affiliation).await.is_ok());
    }
}

#[tokio::test]
async fn revoking_ends_open_links_and_spares_the_rest() {
    let mut cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (by_name, _) = cluster.start(Role::Worker, "by-name").await;
    let (by_serial, _) = cluster.start(Role::Worker, "by-serial").await;
    let (spared, _) = cluster.start(Role::Worker, "spared").await;
    let ended = [by_name.dialer(), by_serial.dialer(), cluster.client()];
    let mut links = Vec::new();
    for dialer in &ended {
        links.push(link(dialer, &mut keeper, CLIENT).await);
    }
    let (near, mut far) = link(&spared.dialer(), &mut keeper, CLIENT).await;

    cluster.token = Token::generate();
    cluster.config.tokens[0].sha256 = cluster.token.digest();
    cluster.config.revoked = vec!["by-name".into(), by_serial.identity().serial];
    cluster.save();
    for ((_near, mut far), dialer) in links.into_iter().zip(&ended) {
        assert!(matches!(far.1.recv().await, Err(LinkError::Distrusted)));
        assert!(matches!(dial(dialer, &keeper, CLIENT).await, Err(DialError::Rejected(_))));
    }
    near.0.send(&Text("still here".into()));
    assert!(far.1.recv().await.is_ok());
    assert!(dial(&cluster.client(), &keeper, CLIENT).await.is_ok());

    cluster.issue(Role::Worker, "by-serial");
    while dial(&by_serial.dialer(), &keeper, CLIENT).await.is_err() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_cut_drops_messages_but_not_the_command_that_ends_it() {
    let cluster = Cluster::new();
    let (keeper, at_keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (worker, mut at_worker) = cluster.start(Role::Worker, "faulty").await;
    let ask = async |node: &Node, at: &Listener, ask| {
        let target = view::Node { address: at.address().to_string(), ..node.describe(None) };
        ops::ask(&keeper, &target, ask).await.unwrap()
    };
    let cut = NodeAsk::Inject(Fault::always(FaultKind::Cut));
    assert!(matches!(ask(&keeper, &at_keeper, cut.clone()).await, AdminAnswer::Refused(_)));

    let (mut near, far) = link(&keeper.dialer(), &mut at_worker, WORK).await;
    assert!(matches!(ask(&worker, &at_worker, cut).await, AdminAnswer::Done));
    far.0.send(&Text("dropped".into()));
    assert!(matches!(ask(&worker, &at_worker, NodeAsk::ClearFaults).await, AdminAnswer::Done));
    far.0.send(&Text("passed".into()));
    assert_eq!(near.1.recv().await.unwrap().0, "passed");
}

#[tokio::test]
async fn only_a_few_questions_for_one_node_shake_hands_at_once() {
    let cluster = Cluster::new();
    let (keeper, _at_keeper) = cluster.start(Role::Keeper, "keeper").await;
    // It ends no handshake, so those that begin are all open at once.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap().to_string();
    let target = view::Node { address, ..view::Node::named("silent", Role::Worker) };
    let mut questions = tokio::task::JoinSet::new();
    for _ in 0..60 {
        let (keeper, target) = (keeper.clone(), target.clone());
        questions.spawn(async move { ops::ask(&keeper, &target, NodeAsk::Catalog).await.is_err() });
    }
    assert_eq!(questions.join_all().await, [true; 60]);
    silent.set_nonblocking(true).unwrap();
    let dialled = silent.incoming().take_while(Result::is_ok).count();
    assert!(dialled < 20, "{dialled} have dialled");
}

#[tokio::test]
async fn a_deleted_token_is_refused_whatever_else_cannot_be_reloaded() {
    type Spoil = fn(&mut Cluster, PathBuf);
    let spoilers: [Spoil; 4] = [
        |it, own| {
            let expires_at_once = it.authority.issue(Role::Keeper, "keeper", &[], 0).unwrap();
            std::thread::sleep(Duration::from_secs(1));
            files::replace(&own, expires_at_once).unwrap();
        },
        |_, own| std::fs::remove_file(own).unwrap(),
        |it, own| std::fs::rename(it.issue(Role::Keeper, "another"), own).unwrap(),
        |it, _| it.config.copies = 2,
    ];
    let mut spoiled = Vec::new();
    for spoil in spoilers {
        let mut cluster = Cluster::new();
        let (node, _) = cluster.start(Role::Keeper, "keeper").await;
        assert_eq!(node.rights_of(cluster.token.digest()).map(|it| it.scope), Some(Scope::Invoke));
        let own = cluster.dir.path().join("keeper.pem");
        spoil(&mut cluster, own);
        cluster.config.tokens.clear();
        cluster.save();
        spoiled.push((cluster, node));
    }
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    for (case, (cluster, node)) in spoiled.iter().enumerate() {
        while node.rights_of(cluster.token.digest()).is_some() || node.rejected_files() != 1 {
            assert!(std::time::Instant::now() < deadline, "case {case}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn a_faulty_file_withdraws_what_it_no_longer_has_and_nothing_else() {
    type Withdraw = fn(&str) -> String;
    let withdrawals: [Withdraw; 3] = [
        |_| String::new(),
        |entry| entry.replace('\n', "\n# "),
        |entry| entry.replace("admin", "read"),
    ];
    let mut cases = Vec::new();
    for (mistake, withdraw) in
        ["copeis = 3", "copies = [[", "seeds = \"a"].into_iter().zip(withdrawals)
    {
        let (cluster, leaked, entry) = with_a_leaked_token();
        let sound = cluster.config.render();
        let (node, _) = cluster.start(Role::Keeper, "keeper").await;
        assert_eq!(node.rights_of(leaked.digest()).map(|it| it.scope), Some(Scope::Admin));
        let faulty = format!("revoked = [\n'stolen',\n{mistake}\n{sound}{}", withdraw(&entry));
        files::replace(&cluster.dir.path().join("twinrun.toml"), faulty).unwrap();
        cases.push((cluster, node, leaked));
    }
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    for (cluster, node, leaked) in cases {
        while node.rejected_files() == 0 {
            assert!(std::time::Instant::now() < deadline);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(node.rights_of(leaked.digest()).map(|it| it.scope), None);
        assert_eq!(node.rights_of(cluster.token.digest()).map(|it| it.scope), Some(Scope::Invoke));
        assert_eq!(node.config().unwrap().revoked, ["stolen"]);
    }
}

/// The token's entry, which is also given, is in the file and not in `config`.
fn with_a_leaked_token() -> (Cluster, Token, String) {
    let (cluster, leaked) = (Cluster::new(), Token::generate());
    let entry = format!("\n[[tokens]]\nscope = \"admin\"\nsha256 = \"{}\"\n", leaked.digest());
    let path = cluster.dir.path().join("twinrun.toml");
    files::replace(&path, cluster.config.render() + &entry).unwrap();
    (cluster, leaked, entry)
}

#[tokio::test]
async fn a_comment_in_another_encoding_keeps_no_deleted_token_alive() {
    let mut cluster = Cluster::new();
    let (node, _) = cluster.start(Role::Keeper, "keeper").await;
    assert!(node.rights_of(cluster.token.digest()).is_some());
    cluster.config.tokens.clear();
    let latin_1 = [b"# Deleted by Ren\xe9.\n", cluster.config.render().as_bytes()].concat();
    files::replace(&cluster.dir.path().join("twinrun.toml"), latin_1).unwrap();
    let deadline = std::time::Instant::now() + Duration::from_secs(30);
    while node.rights_of(cluster.token.digest()).is_some() {
        assert!(std::time::Instant::now() < deadline);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_file_that_is_saved_as_utf_16_withdraws_only_the_token_that_it_lacks() {
    for bytes_of in [u16::to_le_bytes, u16::to_be_bytes] {
        let (cluster, leaked, _) = with_a_leaked_token();
        let sound = cluster.config.render();
        let (node, _) = cluster.start(Role::Keeper, "keeper").await;
        assert_eq!(node.rights_of(leaked.digest()).map(|it| it.scope), Some(Scope::Admin));
        let wide: Vec<_> = format!("\u{feff}{sound}").encode_utf16().flat_map(bytes_of).collect();
        let path = cluster.dir.path().join("twinrun.toml");
        files::replace(&path, wide).unwrap();
        let deadline = std::time::Instant::now() + Duration::from_secs(30);
        while node.rights_of(leaked.digest()).is_some() {
            assert!(std::time::Instant::now() < deadline);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(node.rights_of(cluster.token.digest()).map(|it| it.scope), Some(Scope::Invoke));
        assert_eq!(files::read(&path).unwrap(), sound);
    }
}

#[tokio::test]
async fn a_file_that_is_empty_while_it_is_saved_withdraws_nothing_unless_it_stays_so() {
    let cluster = Cluster::new();
    let (node, _) = cluster.start(Role::Keeper, "keeper").await;
    let began = std::time::Instant::now();
    let until = async |has_happened: &dyn Fn() -> bool| {
        while !has_happened() {
            assert!(began.elapsed() < Duration::from_secs(60));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    files::replace(&cluster.dir.path().join("twinrun.toml"), "").unwrap();
    until(&|| node.rights_of(cluster.token.digest()).is_none()).await;
    assert!(began.elapsed() >= Duration::from_secs(10), "the token was withdrawn at once");
}

#[test]
fn a_worker_does_not_start_without_the_list_of_revoked_nodes() {
    let cluster = Cluster::new();
    let credentials = cluster.issue(Role::Worker, "worker");
    let args = NodeArgs { credentials, seeds: vec!["127.0.0.1:1".into()], ..NodeArgs::default() };
    let refusal = Node::start(args, Role::Worker).err().unwrap().to_string();
    assert!(refusal.contains("needs --config"), "{refusal}");
}

#[tokio::test]
async fn links_that_stall_hold_no_more_than_their_budget_and_give_way() {
    let cluster = Cluster::new();
    let (_, mut keeper) = cluster.start(Role::Keeper, "keeper").await;
    let (budget, large) = (budget::Budget::new(20 << 20), Text("x".repeat(1 << 20)));
    let mut limited_link = async || {
        let ends = link(&cluster.client(), &mut keeper, CLIENT).await;
        ends.1.0.limit_by(&budget);
        ends
    };
    let (_never_reads, mut stalled) = limited_link().await;
    let (mut reader, mut served) = limited_link().await;
    (0..30).for_each(|_| assert!(stalled.0.send(&large)));
    assert!((19 << 20..=20 << 20).contains(&stalled.0.queued()));

    // A small message needs no lease. A large one gets the room of the link that has stalled.
    served.0.send(&Text("small".into()));
    assert_eq!(reader.1.recv().await.unwrap().0, "small");
    reader.0.send(&large);
    assert!(served.1.recv().await.unwrap() == large);
    assert!(matches!(stalled.1.recv().await, Err(LinkError::Evicted)));
    served.0.send(&large);
    assert!(reader.1.recv().await.unwrap() == large);
}

#[test]
fn a_mistake_in_the_configuration_names_its_line_and_its_fix() {
    let cluster = Cluster::new();
    let text = cluster.config.render();
    assert_eq!(Config::parse(&text).unwrap(), cluster.config);
    let released = text.replace("shards = 12", "shards = 12\nlanes = 4");
    assert_eq!(Config::parse(&released).unwrap(), cluster.config);
    let digest = cluster.token.digest().to_string();
    for (right, wrong, fix) in [
        ("copies = 3", "copies = 4", "2 or 3"),
        ("shards = 12", "shardz = 12", "`shards`"),
        ("shards = 12", "shards = 0", "1 to 4096"),
        ("127.0.0.1:2", "127.0.0.7", "host:port"),
        ("\"keeper-3\"", "'keeper-2'", "give each its own"),
        ("\"invoke\"", "\"write\"", "`admin`"),
        (&digest, cluster.token.expose(), "not the token itself"),
        ("\"invoke\"", &format!("'{}'", cluster.token.expose()), "`admin`"),
        ("shards = 12", &format!("{} = 1", cluster.token.expose()), "`shards`"),
    ] {
        let text = text.replace(right, wrong);
        let line = 1 + text.lines().position(|line| line.contains(wrong)).unwrap();
        let mistake = Config::parse(&text).unwrap_err().to_string();
        assert!(mistake.starts_with(&format!("line {line}: ")), "{mistake}");
        assert!(mistake.contains(fix) && !mistake.contains(cluster.token.expose()), "{mistake}");
    }
}

#[tokio::test]
async fn an_https_certificate_that_is_out_of_date_does_not_replace_a_valid_one() {
    let valid_in = |first_year, last_year| {
        let mut params = rcgen::CertificateParams::default();
        params.not_before = rcgen::date_time_ymd(first_year, 1, 1);
        params.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        key.serialize_pem() + &params.self_signed(&key).unwrap().pem()
    };
    for (first_year, last_year) in [(2000, 2001), (2900, 2901)] {
        let cluster = Cluster::new();
        let file = cluster.dir.path().join("https.pem");
        files::replace(&file, valid_in(2000, 3000)).unwrap();
        let args = NodeArgs {
            credentials: cluster.issue(Role::Keeper, "keeper"),
            config: Some(cluster.dir.path().join("twinrun.toml")),
            listen: Some(([127, 0, 0, 1], 0).into()),
            machine: Some("keeper".into()),
            ..NodeArgs::default()
        };
        let node = Node::start_with_https(args, Role::Keeper, Some(file.clone())).unwrap();
        let expires = node.https_expires();

        files::replace(&file, valid_in(first_year, last_year)).unwrap();
        while node.rejected_files() == 0 && node.https_expires() == expires {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!((node.https_expires(), node.rejected_files()), (expires, 1));
    }
}

#[tokio::test]
async fn workers_of_one_build_share_one_check_and_another_takes_over_from_one_that_is_lost() {
    let cluster = Cluster::new();
    let (keeper, mut listener) = cluster.start(Role::Keeper, "keeper").await;
    let (worker, _listener) = cluster.start(Role::Worker, "worker").await;
    let (checks, (begin, mut begun)) = (Checks::default(), mpsc::unbounded_channel());
    #[expect(clippy::async_yields_async, reason = "the task ends only after later steps")]
    let mut ask = async |build| {
        let link = worker.dialer().dial(keeper.address(), None, Purpose::BuildCheck).await.unwrap();
        let (begin, before) = (begin.clone(), checks.workers_of(build));
        tokio::spawn(checks.clone().serve(listener.accept().await));
        let asking = tokio::spawn(shared_check::ask(link, build, async move {
            let (end, ended) = oneshot::channel();
            begin.send(end).unwrap();
            ended.await.unwrap()
        }));
        while checks.workers_of(build) == before {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        asking
    };
    let lost = ask(BuildId(1)).await;
    let _never_ended = begun.recv().await.unwrap();
    let mut waiting = Vec::new();
    for _ in 0..20 {
        waiting.push(ask(BuildId(1)).await);
    }
    assert!(begun.is_empty());

    let of_another_build = ask(BuildId(2)).await;
    begun.recv().await.unwrap().send(Verdict::Refused("a card".into())).unwrap();
    assert_eq!(of_another_build.await.unwrap(), Some(Verdict::Refused("a card".into())));

    lost.abort();
    begun.recv().await.unwrap().send(Verdict::Passed).unwrap();
    for asking in waiting {
        assert_eq!(asking.await.unwrap(), Some(Verdict::Passed));
    }
    assert!(begun.is_empty());

    let latecomer = ask(BuildId(1)).await;
    begun.recv().await.unwrap().send(Verdict::Refused("newer data".into())).unwrap();
    assert_eq!(latecomer.await.unwrap(), Some(Verdict::Refused("newer data".into())));
}
