//! Lookups over HTTP/2, and their way back to HTTP/1.1.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use twinrun_proto::{InvocationId, ShardId, limits};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::service::{Call, EffectKey, Failure, Http, Service};

const STREAMS: u32 = 300;

/// Over HTTP/1.1 it answers "old" to everything. Over HTTP/2 it does what the path says.
async fn serve(tls: Option<TlsAcceptor>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let scheme = if tls.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            stream.set_nodelay(true).unwrap();
            match &tls {
                Some(tls) => {
                    let stream = tls.accept(stream).await.unwrap();
                    match stream.get_ref().1.alpn_protocol() {
                        Some(_) => tokio::spawn(multiplex(stream)),
                        None => tokio::spawn(converse(stream, "none")),
                    }
                }
                None => tokio::spawn(converse(stream, "h2, h2c")),
            };
        }
    });
    url
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, upgrade: &'static str) {
    let mut stream = BufReader::new(stream);
    if !stream.fill_buf().await.is_ok_and(|start| start.starts_with(b"PRI")) {
        let old = Response::builder().header("upgrade", upgrade).body("old".to_owned()).unwrap();
        let answer = service_fn(|_| std::future::ready(Ok::<_, Infallible>(old.clone())));
        return drop(http1::Builder::new().serve_connection(TokioIo::new(stream), answer).await);
    }
    multiplex(stream).await;
}

async fn multiplex(stream: impl AsyncRead + AsyncWrite + Unpin) {
    let handshake = h2::server::Builder::new().max_concurrent_streams(STREAMS).handshake(stream);
    let mut connection = handshake.await.unwrap();
    let mut is_marked = false;
    while let Some(Ok((mut request, caller))) = connection.accept().await {
        match request.uri().path() {
            "/mark" => is_marked = true,
            "/unless-marked" if is_marked => *request.uri_mut() = "/fail".parse().unwrap(),
            "/freeze" => std::future::pending().await,
            "/close" => return,
            "/leave" => connection.graceful_shutdown(),
            _ => {}
        }
        tokio::spawn(respond(request, caller));
    }
}

async fn respond(mut request: Request<RecvStream>, mut caller: SendResponse<Bytes>) {
    let body = match request.uri().path() {
        "/refuse" => return caller.send_reset(Reason::REFUSED_STREAM),
        "/malformed" => {
            let head = Response::builder().header("content-length", "none").body(()).unwrap();
            return drop(caller.send_response(head, true));
        }
        "/fail" => return caller.send_reset(Reason::INTERNAL_ERROR),
        "/bytes" => "x".repeat(request.uri().query().unwrap().parse().unwrap()),
        "/echo" => {
            let body = request.body_mut().data().await.unwrap().unwrap();
            format!("{} {:?} {body:?}", request.uri(), request.headers()["authorization"].to_str())
        }
        _ => "new".into(),
    };
    let mut answer = caller.send_response(Response::new(()), false).unwrap();
    answer.send_data(body.into(), false).unwrap();
    let digest = ("content-digest".parse().unwrap(), "late".parse().unwrap());
    let fields =
        request.uri().path().strip_prefix("/trailers/").map_or(0, |it| it.parse().unwrap());
    let padding = (0..fields).map(|nth: usize| {
        (format!("x{nth}").parse().unwrap(), "a".repeat(66_000 / fields).parse().unwrap())
    });
    answer.send_trailers(HeaderMap::from_iter(padding.chain([digest]))).unwrap();
}

async fn get(http: &Http, path: &str) -> Result<HttpResponse, Failure> {
    http.call(HttpRequest::get(path), &Call::lookup()).await
}

async fn multiplexing(http: Http) -> Http {
    let switch = async {
        while get(&http, "/").await.unwrap().body == "old" {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), switch).await.expect("lookups stay on HTTP/1.1");
    http
}

async fn plain() -> Http {
    multiplexing(Http::new(&serve(None).await).unwrap()).await
}

#[tokio::test]
#[allow(deprecated, reason = "ring is the provider that the service uses")]
async fn over_tls_a_lookup_keeps_its_host_credentials_body_and_digest() {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let authority = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&authority, identity.cert.pem() + &identity.signing_key.serialize_pem())
        .unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let verifier = rustls::server::WebPkiClientVerifier::builder(roots.into()).build().unwrap();
    let (chain, key) = (vec![identity.cert.der().clone()], identity.signing_key.into());
    let config = rustls::ServerConfig::builder().with_client_cert_verifier(verifier);
    let mut config = config.with_single_cert(chain, key).unwrap();
    config.alpn_protocols = vec![b"h2".into()];
    // So the first that the client hears of its certificate is the server's settings.
    config.send_tls13_tickets = 0;
    let url = serve(Some(Arc::new(config).into())).await;
    let http = Http::trusting(&url, authority.path()).unwrap().header("host", "risk.test").unwrap();
    let http = http.client_certificate(authority.path(), authority.path()).unwrap();
    let http = multiplexing(http.header("authorization", "secret").unwrap()).await;

    let answer = http.call(HttpRequest::post("/echo?a=1").json(&5), &Call::lookup()).await.unwrap();
    assert_eq!(answer.body, r#"https://risk.test/echo?a=1 Ok("secret") b"5""#);
    assert_eq!(answer.header("content-digest"), Some("late"));
}

#[tokio::test]
async fn a_header_has_the_value_that_it_has_over_http1() {
    let request = HttpRequest::post("/echo").json(&5).header("authorization", " a b\t");
    for http in [plain().await, plain().await.header("authorization", "a b ").unwrap()] {
        let answer = http.call(request.clone(), &Call::lookup()).await.unwrap();
        assert!(answer.body.ends_with(br#"Ok("a b") b"5""#), "{:?}", answer.body);
    }
}

#[tokio::test]
async fn a_malformed_answer_ends_the_use_of_http2_and_fails_no_lookup() {
    let http = plain().await;
    let (malformed, sound) = tokio::join!(get(&http, "/malformed"), get(&http, "/"));
    assert_eq!([malformed.unwrap().body, sound.unwrap().body], ["old", "new"]);
    // This outlasts the pause before a connection is replaced.
    for _ in 0..15 {
        assert_eq!(get(&http, "/").await.unwrap().body, "old");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn an_answer_whose_trailers_may_have_lost_their_digest_is_not_believed() {
    for path in ["/trailers/66", "/trailers/1"] {
        assert_eq!(get(&plain().await, path).await.unwrap().body, "old", "{path}");
    }
}

#[tokio::test]
async fn an_effect_shares_no_connection() {
    let key = EffectKey::new(ShardId(1), InvocationId([2; 16]), 0);
    let call = Call::effect(key, Instant::now() + Duration::from_secs(60));
    assert_eq!(plain().await.call(HttpRequest::post("/"), &call).await.unwrap().body, "old");
}

#[tokio::test]
async fn lookups_past_the_servers_limit_wait_for_no_stream() {
    let http = plain().await;
    let answers = join_all((0..STREAMS + 20).map(|_| get(&http, "/"))).await;
    let multiplexed = answers.into_iter().map(Result::unwrap).filter(|it| it.body == "new");
    assert!((256..=STREAMS as usize).contains(&multiplexed.count()));
}

#[tokio::test]
async fn a_silent_connection_with_many_lookups_takes_no_more() {
    let http = plain().await;
    let mut lookups: FuturesUnordered<_> = (0..256).map(|_| get(&http, "/freeze")).collect();
    while timeout(Duration::from_millis(200), lookups.next()).await.is_err() {
        assert!(lookups.len() < STREAMS as usize, "all went to the silent connection");
        lookups.push(get(&http, "/"));
    }
    assert_eq!(get(&http, "/").await.unwrap().body, "old");
}

#[tokio::test]
async fn only_a_request_that_was_not_processed_is_sent_again() {
    assert_eq!(get(&plain().await, "/refuse").await.unwrap().body, "old");
    assert!(matches!(get(&plain().await, "/fail").await, Err(Failure::Unknown(_))));
}

#[tokio::test]
async fn a_connection_that_ends_or_falls_silent_is_replaced() {
    let recover_from = async |path| {
        let http = plain().await;
        let _ = timeout(Duration::from_millis(200), get(&http, path)).await;
        // A lookup that crosses a graceful end may still be answered on the old connection.
        while get(&http, "/").await.unwrap().body == "new" {}
        multiplexing(http).await
    };
    let all = join_all(["/freeze", "/close", "/leave"].map(recover_from));
    timeout(Duration::from_secs(60), all).await.expect("a lookup went to a dead connection");
}

#[tokio::test]
async fn a_busy_connection_is_replaced_within_a_minute() {
    let http = plain().await;
    get(&http, "/mark").await.unwrap();
    assert!(get(&http, "/unless-marked").await.is_err());
    for _ in 0..60 {
        get(&http, "/").await.unwrap();
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
    }
    let http = multiplexing(http).await;
    assert!(get(&http, "/unless-marked").await.is_ok());
}

#[tokio::test]
async fn answers_have_their_limit_and_use_up_no_window() {
    let (http, most) = (plain().await, limits::BODY_BYTES);
    for _ in 0..20 {
        assert_eq!(get(&http, &format!("/bytes?{most}")).await.unwrap().body.len(), most);
        let failure = get(&http, &format!("/bytes?{}", 2 * most)).await.unwrap_err();
        assert!(failure.to_string().contains("it is over"), "{failure}");
    }
}
