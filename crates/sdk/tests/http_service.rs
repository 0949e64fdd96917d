//! The built-in HTTP service, against servers that are scripted down to the byte.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Barrier, mpsc};
use twinrun_proto::{InvocationId, ShardId, limits};
use twinrun_sdk::Wire;
use twinrun_sdk::http::{HttpRequest, HttpResponse, content_digest};
use twinrun_sdk::service::{Call, EffectKey, Failure, Http, Service};

const OK: &str = "HTTP/1.1 200 OK\r\ncontent-length: 2\r\nset-cookie: secret\r\n\r\nok";

/// What the server does with a request that it has read.
#[derive(Clone)]
enum Act {
    Say(String),
    SayAndClose,
    Close,
    Ignore,
    SayOnceAllHaveAsked(Arc<Barrier>),
}

struct Server {
    url: String,
    seen: Arc<Seen>,
    closed: mpsc::UnboundedReceiver<()>,
}

#[derive(Default)]
struct Seen {
    requests: Mutex<Vec<String>>,
    connections: AtomicUsize,
}

/// The last act repeats.
async fn server(script: &[Act]) -> Server {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let listener = socket.listen(4096).unwrap();
    let (seen, script) = (Arc::new(Seen::default()), script.to_vec());
    let (tell_closed, closed) = mpsc::unbounded_channel();
    let server = Server { url, seen: seen.clone(), closed };
    tokio::spawn(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            let (seen, script, tell_closed) = (seen.clone(), script.clone(), tell_closed.clone());
            seen.connections.fetch_add(1, SeqCst);
            tokio::spawn(async move {
                let _ = converse(stream, &script, &seen).await;
                let _ = tell_closed.send(());
            });
        }
    });
    server
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    script: &[Act],
    seen: &Seen,
) -> std::io::Result<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") {
            if stream.read_line(&mut request).await? == 0 {
                return Ok(());
            }
        }
        let length = request.lines().find_map(|line| line.strip_prefix("content-length: "));
        let length = length.map_or(0, |length| length.parse().unwrap());
        (&mut stream).take(length).read_to_string(&mut request).await?;
        let act = {
            let mut requests = seen.requests.lock();
            requests.push(request);
            &script[requests.len().min(script.len()) - 1]
        };
        match act {
            Act::Say(text) => stream.write_all(text.as_bytes()).await?,
            Act::SayAndClose => return stream.write_all(OK.as_bytes()).await,
            Act::Close => return Ok(()),
            Act::Ignore => {}
            Act::SayOnceAllHaveAsked(all) => {
                all.wait().await;
                stream.write_all(OK.as_bytes()).await?;
            }
        }
    }
}

fn key() -> EffectKey {
    EffectKey::new(ShardId(1), InvocationId([2; 16]), 0)
}

fn effect() -> Call {
    Call::effect(key(), Instant::now() + Duration::from_secs(60))
}

fn payout() -> HttpRequest {
    HttpRequest::post("/payouts").json(&5)
}

#[tokio::test]
async fn a_digest_in_a_trailer_is_checked() {
    for (body, is_believed) in [("95", true), ("15", false)] {
        let head = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";
        let trailers = format!("content-digest: {}\r\nretry-after: 9\r\n", content_digest(b"95"));
        let server = server(&[Act::Say(format!("{head}2\r\n{body}\r\n0\r\n{trailers}\r\n"))]).await;
        let answer = Http::new(&server.url).unwrap().call(payout(), &effect()).await.unwrap();
        assert_eq!(answer.header("retry-after"), None);
        assert_eq!(HttpResponse::from_bytes(&answer.to_bytes().unwrap()).is_ok(), is_believed);
    }
}

#[tokio::test]
async fn an_effect_carries_its_key_digest_trace_and_credentials() {
    let server = server(&[Act::Say(OK.into())]).await;
    let http = Http::new(&format!("{}/v2/", server.url)).unwrap();
    let http = http.header("Authorization", "Bearer real").unwrap();
    let mut call = effect();
    call.traceparent = Some("00-ab-cd-01".into());
    let request = payout().header("authorization", "forged").header("idempotency-key", "forged");

    let answer = http.call(request, &call).await.unwrap();
    assert_eq!((answer.status, &answer.body[..], answer.headers.len()), (200, &b"ok"[..], 0));
    let sent = server.seen.requests.lock()[0].clone();
    assert!(sent.starts_with("POST /v2/payouts HTTP/1.1\r\n") && sent.ends_with("\r\n\r\n5"));
    assert!(sent.contains(&format!("idempotency-key: {}\r\n", key())));
    assert!(sent.contains(&format!("content-digest: {}\r\n", content_digest(b"5"))));
    assert!(sent.contains("traceparent: 00-ab-cd-01\r\n") && sent.contains("Bearer real\r\n"));
    assert!(!sent.contains("forged"));
}

#[tokio::test]
async fn a_request_names_its_user_agent_unless_the_handler_does() {
    let default = concat!("twinrun/", env!("CARGO_PKG_VERSION"));
    for (request, agent) in [(payout(), default), (payout().header("user-agent", "till"), "till")] {
        let server = server(&[Act::Say(OK.into())]).await;
        Http::new(&server.url).unwrap().call(request, &effect()).await.unwrap();
        let sent = server.seen.requests.lock()[0].clone();
        let agents: Vec<_> =
            sent.lines().filter_map(|it| it.strip_prefix("user-agent: ")).collect();
        assert_eq!(agents, [agent]);
    }
}

#[tokio::test]
async fn lookups_share_a_connection_and_follow_no_redirect() {
    let redirect = "HTTP/1.1 307 Elsewhere\r\nlocation: /other\r\ncontent-length: 0\r\n\r\n";
    let server = server(&[Act::Say(redirect.into())]).await;
    let http = Http::new(&server.url).unwrap();
    for _ in 0..20 {
        assert_eq!(http.call(HttpRequest::get("/"), &Call::lookup()).await.unwrap().status, 307);
    }
    assert_eq!(server.seen.requests.lock().len(), 20);
    assert_eq!(server.seen.connections.load(SeqCst), 1);
}

#[tokio::test]
async fn a_request_that_was_written_is_never_written_again() {
    let server = server(&[Act::Say(OK.into()), Act::Close, Act::Say(OK.into())]).await;
    let http = Http::new(&server.url).unwrap();
    http.call(payout(), &effect()).await.unwrap();
    assert!(matches!(http.call(payout(), &effect()).await, Err(Failure::Unknown(_))));
    assert_eq!(server.seen.requests.lock().len(), 2);
}

#[tokio::test]
async fn a_lookup_that_crosses_a_close_is_asked_once_more_on_a_new_connection() {
    for (last, is_answered) in [(Act::Say(OK.into()), true), (Act::Close, false)] {
        let server = server(&[Act::Say(OK.into()), Act::Close, last]).await;
        let http = Http::new(&server.url).unwrap();
        http.call(HttpRequest::get("/"), &Call::lookup()).await.unwrap();
        let second = http.call(HttpRequest::get("/"), &Call::lookup()).await;
        assert_eq!(second.is_ok(), is_answered, "{second:?}");
        assert_eq!(
            (server.seen.requests.lock().len(), server.seen.connections.load(SeqCst)),
            (3, 2)
        );
    }
}

#[tokio::test]
async fn a_connection_that_is_never_idle_is_replaced_within_a_minute() {
    let server = server(&[Act::Say(OK.into())]).await;
    let http = Http::new(&server.url).unwrap();
    for _ in 0..120 {
        http.call(payout(), &effect()).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(Duration::from_millis(500)).await;
        tokio::time::resume();
    }
    assert!(server.seen.connections.load(SeqCst) > 1);
}

#[tokio::test]
async fn a_connection_that_closed_while_idle_costs_no_outcome() {
    let mut server = server(&[Act::SayAndClose]).await;
    let http = Http::new(&server.url).unwrap();
    for _ in 0..50 {
        http.call(payout(), &effect()).await.unwrap();
        server.closed.recv().await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    assert_eq!(server.seen.requests.lock().len(), 50);
}

/// Hundreds of workers that each kept theirs would use up a bank's sockets.
#[tokio::test]
async fn a_connection_that_no_effect_may_reuse_is_closed() {
    let mut server = server(&[Act::Say(OK.into())]).await;
    let http = Http::new(&server.url).unwrap();
    http.call(payout(), &effect()).await.unwrap();
    let closing = tokio::time::timeout(Duration::from_secs(15), server.closed.recv());
    closing.await.expect("it is kept as long as a lookup's");
}

#[tokio::test]
async fn a_refused_connection_is_provably_unsent() {
    let unlistened = TcpSocket::new_v4().unwrap();
    unlistened.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let http = Http::new(&format!("http://{}", unlistened.local_addr().unwrap())).unwrap();
    assert!(matches!(http.call(payout(), &effect()).await, Err(Failure::Unsent(_))));
}

/// A server whose queue of connections fills during a handshake drops all that follows its first packet.
#[tokio::test]
async fn a_connection_that_its_server_never_took_is_provably_unsent() {
    use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET};
    const TCP_FLAGS_AT: u32 = 13;
    const SYN: u32 = 2;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let keep_only_syn = [
        (BPF_LD | BPF_B | BPF_ABS, 0, TCP_FLAGS_AT),
        (BPF_JMP | BPF_JSET, 1, SYN),
        (BPF_RET, 0, u32::MAX),
        (BPF_RET, 0, 0),
    ]
    .map(|(code, else_skip, value)| socket2::SockFilter::new(code as u16, 0, else_skip, value));
    socket2::SockRef::from(&listener).attach_filter(&keep_only_syn).unwrap();

    let http = Http::new(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let call = Call::effect(key(), Instant::now() + Duration::from_secs(2));
    let failure = http.call(payout(), &call).await;
    assert!(matches!(failure, Err(Failure::Unsent(_))), "{failure:?}");
}

#[tokio::test]
async fn giving_up_closes_the_connection() {
    let mut server = server(&[Act::Ignore]).await;
    let http = Http::new(&server.url).unwrap();
    let call = effect();
    let arrived = async {
        while server.seen.requests.lock().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        answer = http.call(payout(), &call) => panic!("{answer:?}"),
        () = arrived => {}
    }
    assert_eq!(server.closed.recv().await, Some(()));
}

#[test]
fn a_service_s_own_headers_cannot_say_where_a_request_ends() {
    for (name, value) in [("Content-Length", "0"), ("Transfer-Encoding", "chunked")] {
        assert!(Http::new("http://127.0.0.1:1").unwrap().header(name, value).is_err());
    }
}

#[tokio::test]
async fn an_answer_is_bounded() {
    let size = limits::BODY_BYTES + 1;
    let head = "HTTP/1.1 200 OK\r\ncontent-length: 999999999999\r\n\r\n";
    let server = server(&[Act::Say(format!("{head}{}", "x".repeat(size)))]).await;
    let failure = Http::new(&server.url).unwrap().call(payout(), &effect()).await.unwrap_err();
    assert_eq!(
        failure,
        Failure::Unknown("the answer cannot be read: status 200: it is over 262144 bytes".into())
    );
}

#[tokio::test]
async fn a_handler_s_text_cannot_become_protocol() {
    let server = server(&[Act::Say(OK.into())]).await;
    let http = Http::new(&server.url).unwrap();
    for request in [
        HttpRequest::get("/a HTTP/1.1\r\nx: y"),
        HttpRequest::get("no-slash"),
        HttpRequest::post("/pay/acme#2"),
        HttpRequest::get("/pay?to=acme#2"),
        HttpRequest::new("GET /other", "/"),
        payout().header("note", "a\r\nx: y"),
        payout().header("content-length", "0"),
    ] {
        let failure = http.call(request, &effect()).await.unwrap_err();
        assert!(failure.to_string().contains("malformed"), "{failure}");
    }
    assert_eq!(server.seen.connections.load(SeqCst), 0);
}

#[test]
fn a_bad_url_is_refused_without_being_quoted() {
    for url in ["bank", "ftp://bank", "http://me:secret@bank", "http://b/?secret", "http://b:99999"]
    {
        let error = Http::new(url).err().expect(url).to_string();
        assert!(error.contains("URL") && !error.contains("secret"), "{error}");
    }
}

#[tokio::test]
async fn thousands_of_effects_can_be_open_at_once() {
    const OPEN: usize = 5000;
    let needed = 2 * OPEN as u64 + 500;
    assert!(rlimit::increase_nofile_limit(needed).unwrap() >= needed, "needs {needed} open files");
    let server = server(&[Act::SayOnceAllHaveAsked(Arc::new(Barrier::new(OPEN)))]).await;
    let http = Arc::new(Http::new(&server.url).unwrap());
    let mut calls = tokio::task::JoinSet::new();
    for _ in 0..OPEN {
        let http = http.clone();
        calls.spawn(async move { http.call(payout(), &effect()).await.unwrap().status });
        tokio::task::yield_now().await;
    }
    assert_eq!(calls.join_all().await, [200; OPEN]);
    assert_eq!(server.seen.requests.lock().len(), OPEN);
}

#[tokio::test]
#[allow(deprecated, reason = "ring is the provider that the service uses")]
async fn https_checks_the_server() {
    let [ours, theirs] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let config = rustls::ServerConfig::builder()
        .with_no_client_auth()
        .with_single_cert(vec![ours.cert.der().clone()], ours.signing_key.into())
        .unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            if let Ok(stream) = acceptor.accept(listener.accept().await.unwrap().0).await {
                let _ = converse(stream, &[Act::SayAndClose], &Seen::default()).await;
            }
        }
    });
    let pay_trusting = async |pem: String| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, pem).unwrap();
        Http::trusting(&url, file.path()).unwrap().call(payout(), &effect()).await
    };
    assert!(matches!(pay_trusting(theirs.cert.pem()).await, Err(Failure::Unsent(_))));
    assert_eq!(pay_trusting(ours.cert.pem()).await.unwrap().status, 200);
}

#[tokio::test]
#[allow(deprecated, reason = "ring is the provider that the service uses")]
async fn a_missing_or_wrong_client_certificate_leaves_an_effect_unsent_until_it_is_replaced() {
    let [server, known, unknown] =
        [(); 3].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let file = |pem: String| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, pem).unwrap();
        file
    };
    let ca = file(server.cert.pem());
    let [known_file, unknown_file] =
        [&known, &unknown].map(|it| file(it.cert.pem() + &it.signing_key.serialize_pem()));
    let mut clients = rustls::RootCertStore::empty();
    clients.add(known.cert.der().clone()).unwrap();
    let verifier = rustls::server::WebPkiClientVerifier::builder(clients.into()).build().unwrap();

    for version in [&rustls::version::TLS12, &rustls::version::TLS13] {
        let key = rustls::pki_types::PrivatePkcs8KeyDer::from(server.signing_key.serialize_der());
        let config = rustls::ServerConfig::builder_with_protocol_versions(&[version])
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![server.cert.der().clone()], key.into())
            .unwrap();
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            loop {
                if let Ok(stream) = acceptor.accept(listener.accept().await.unwrap().0).await {
                    let _ = converse(stream, &[Act::SayAndClose], &Seen::default()).await;
                }
            }
        });
        let http = || Http::trusting(&url, ca.path()).unwrap();
        let with = |it: &std::path::Path| http().client_certificate(it, it).unwrap();
        for rejected in [http(), with(unknown_file.path())] {
            let failure = rejected.call(payout(), &effect()).await;
            assert!(matches!(failure, Err(Failure::Unsent(_))), "{version:?}: {failure:?}");
        }
        assert_eq!(with(known_file.path()).call(payout(), &effect()).await.unwrap().status, 200);

        // Each of the three files is wrong at first, and is then replaced on disk.
        let pems = |ca: &rcgen::Certificate, own: &rcgen::CertifiedKey<rcgen::KeyPair>| {
            [ca.pem(), own.cert.pem(), own.signing_key.serialize_pem()]
        };
        let files = pems(&unknown.cert, &unknown).map(file);
        let renewed = Http::trusting(&url, files[0].path()).unwrap();
        let renewed = renewed.client_certificate(files[1].path(), files[2].path()).unwrap();
        for (file, pem) in files.iter().zip(pems(&server.cert, &known)) {
            std::fs::write(file, pem).unwrap();
        }
        let paid = async {
            while renewed.call(payout(), &effect()).await.is_err() {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), paid)
            .await
            .expect("the files were not reloaded");
    }
}

#[tokio::test]
async fn an_answer_is_asked_for_uncompressed_and_a_garbled_one_is_unreadable() {
    let server = server(&[Act::Say("220 this is not HTTP\r\n\r\n".into())]).await;
    let failure = Http::new(&server.url).unwrap().call(payout(), &effect()).await.unwrap_err();
    assert!(failure.to_string().starts_with("the answer cannot be read"), "{failure}");
    assert!(server.seen.requests.lock()[0].contains("accept-encoding: identity\r\n"));
}

#[tokio::test]
async fn an_answer_may_have_a_thousand_headers_and_folded_ones() {
    let headers: String = (0..1000).map(|nth| format!("x-{nth}: 1\r\n")).collect();
    let answer = format!("HTTP/1.1 200 OK\r\n{headers}x: a\r\n b\r\ncontent-length: 2\r\n\r\nok");
    let server = server(&[Act::Say(answer)]).await;
    let answer = Http::new(&server.url).unwrap().call(payout(), &effect()).await.unwrap();
    assert_eq!((answer.header("x-999"), answer.header("x")), (Some("1"), Some("a b")));
    assert_eq!(answer.body, "ok");
}
