//! Sampled calls give spans, and no collector can hold up a cluster.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use futures_util::StreamExt;
use serde_json::{Value, json};
use twinrun_client::{Access, Client, Invocation};
use twinrun_mocks::Server;
use twinrun_mocks::collector::{self, ResourceSpans, Span};

use crate::rig::{Rig, eventually};

const CALLER: u64 = 0xca11;

struct Sink {
    server: Server,
    batches: Arc<Mutex<Vec<ResourceSpans>>>,
}

impl Sink {
    fn start() -> Self {
        let batches = Arc::<Mutex<Vec<_>>>::default();
        let kept = batches.clone();
        let take = move |batch| kept.lock().unwrap().push(batch);
        Self { server: collector::start(([127, 0, 0, 1], 0).into(), take).unwrap(), batches }
    }

    fn spans(&self, trace: u128) -> Vec<Span> {
        let batches = self.batches.lock().unwrap();
        let spans = batches.iter().flat_map(|it| &it.scope_spans).flat_map(|it| &it.spans);
        spans.filter(|span| span.trace_id == trace.to_be_bytes()).cloned().collect()
    }

    #[track_caller]
    fn child(&self, trace: u128, parent: &[u8], name: &str) -> Span {
        let is_it = |span: &Span| span.name == name && span.parent_span_id == parent;
        eventually(name, || self.spans(trace).into_iter().find(is_it))
    }

    #[track_caller]
    fn of_caller(&self, trace: u128, name: &str) -> Span {
        self.child(trace, &CALLER.to_be_bytes(), name)
    }
}

fn traceparent(trace: u128, is_sampled: bool) -> String {
    format!("00-{trace:032x}-{CALLER:016x}-0{}", u8::from(is_sampled))
}

/// Returns the call's trace.
fn invoke(rig: &Rig, handler: &str, is_sampled: bool, body: &Value, status: u16) -> u128 {
    rig.under_steady_leaders(|trace| {
        let request =
            rig.invocation(&format!("account/secret/{handler}"), &format!("secret{trace}"));
        let request = request.header("traceparent", &traceparent(trace.into(), is_sampled));
        assert_eq!(request.header("prefer", "wait=25").send(body.to_string()).status, status);
        trace.into()
    })
}

fn error_of(span: &Span) -> &str {
    span.status.as_ref().map_or("", |status| &status.message)
}

fn says(span: &Span, text: &str) -> usize {
    format!("{:?}", span.attributes).matches(text).count()
}

fn follow_payments(endpoint: &str, sink: &Sink) {
    let bank = TcpListener::bind("127.0.0.1:0").unwrap();
    bank.set_nonblocking(true).unwrap();
    let rig = Rig::start(|options| {
        options.services.insert("bank".into(), format!("http://{}", bank.local_addr().unwrap()));
        options.send_spans_to(endpoint);
    });
    let card = json!({"merchant": "risky-secret", "amount": 7, "currency": "EUR"});
    rig.fund("secret", 1000);
    let unsampled = invoke(&rig, "authorize", false, &card, 409);

    let trace = invoke(&rig, "authorize", true, &card, 409);
    let authorize = sink.of_caller(trace, "account.authorize");
    assert_eq!((says(&authorize, "declined"), error_of(&authorize)), (1, ""));
    sink.child(trace, &authorize.span_id, "prelude");
    let is_answered = |span: &Span| span.name == "lookup risk" && error_of(span).is_empty();
    eventually("the lookup has a span", || sink.spans(trace).into_iter().find(is_answered));

    let trace = invoke(&rig, "payout", true, &json!({"amount": 1, "destination": "secret"}), 200);
    let payout = sink.of_caller(trace, "account.payout");
    let [crew, log] = ["crew", "log"].map(|stage| sink.child(trace, &payout.span_id, stage));
    assert_eq!((says(&payout, "committed"), says(&crew, "worker-")), (1, 3));
    assert!([&payout, &crew, &log].is_sorted_by_key(|span| span.start_time_unix_nano));
    assert_eq!(crew.end_time_unix_nano, log.start_time_unix_nano);
    assert_eq!(log.end_time_unix_nano, payout.end_time_unix_nano);

    let parent_at_bank = eventually("the bank is told the trace", || {
        let mut socket = bank.accept().ok()?.0;
        let lines = BufReader::new(&socket).lines().map_while(Result::ok);
        let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        socket.write_all(b"secret nonsense\r\n\r\n").ok()?;
        let field = format!("traceparent: 00-{trace:032x}-");
        let parent = head.iter().find_map(|line| line.strip_prefix(&field)?.strip_suffix("-01"));
        u64::from_str_radix(parent?, 16).ok()
    });
    let effect = sink.of_caller(trace, "effect bank");
    assert_eq!(effect.span_id, parent_at_bank.to_be_bytes());
    assert_eq!(error_of(&effect), "unknown");
    eventually("the span names an effect that is listed", || {
        let listed = rig.get("/v1/effects?state=unknown").body;
        let mut keys = listed["effects"].as_array()?.iter().filter_map(|it| it["key"].as_str());
        keys.any(|key| says(&effect, key) == 1).then_some(())
    });

    let trace = invoke(&rig, "deposit", true, &json!({"amount": "secret"}), 400);
    assert_eq!(error_of(&sink.of_caller(trace, "account.deposit")), "refused");

    assert_eq!(sink.spans(unsampled), []);
    let all = format!("{:?}", sink.batches.lock().unwrap());
    assert!(all.contains("twinrun-keeper") && all.contains("twinrun-worker"));
    assert!(!all.contains("secret") && !all.contains(&rig.token()), "{all}");
}

#[test]
fn a_sampled_payment_is_traced_through_its_crew_and_the_log_to_the_bank() {
    let sink = Sink::start();
    follow_payments(&sink.server.url(), &sink);
}

#[test]
#[ignore = "it needs Rotel, which .ci/traces installs"]
fn spans_pass_through_a_real_collector() {
    struct Running(std::process::Child);
    impl Drop for Running {
        fn drop(&mut self) {
            _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    let sink = Sink::start();
    let [program, address] = ["ROTEL", "COLLECTOR"].map(|name| std::env::var(name).unwrap());
    let mut rotel = Command::new(program);
    rotel.args(["start", "--otlp-http-endpoint", &address, "--otlp-grpc-endpoint=127.0.0.1:0"]);
    rotel.args(["--exporter=otlp", "--otlp-exporter-endpoint", &sink.server.url()]);
    rotel.arg("--otlp-exporter-protocol=http");
    let _running = Running(rotel.spawn().unwrap());
    eventually("the collector listens", || TcpStream::connect(&address).ok());
    follow_payments(&format!("http://{address}"), &sink);
}

#[test]
fn a_silent_collector_costs_only_spans() {
    /// More than a keeper holds for its collector.
    const CALLS: usize = 10_000;
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", silent.local_addr().unwrap());
    let mut rig = Rig::start(|options| options.send_spans_to(&endpoint));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let access = Access::read(rig.cluster.manifest_file()).unwrap();
        let client = &Client::connect(&access).await.unwrap();
        let deposit = |nth: usize| async move {
            let (entity, body) = ("account/alice".parse().unwrap(), r#"{"amount":1}"#.into());
            let call = Invocation::from_canonical_json(entity, "deposit", &nth.to_string(), body);
            let call = call.unwrap().traced(&traceparent(1, true));
            while let Err(error) = client.invoke_raw(call.clone()).await {
                assert!(matches!(error, twinrun_client::Error::Overloaded), "{error}");
            }
        };
        futures_util::stream::iter(0..CALLS).for_each_concurrent(200, deposit).await;
    });
    assert_eq!(rig.balance("alice"), CALLS as u64);
    eventually("spans are dropped", || {
        (rig.metric("twinrun_dropped_spans_total") > 0.0).then_some(())
    });
    for keeper in &rig.keepers {
        rig.cluster.signal(keeper, twinrun_local::Signal::TERM).unwrap();
    }
    let mut ended = Vec::new();
    eventually("the keepers exit", || {
        ended.extend(rig.cluster.reap());
        (ended.len() == 3).then_some(())
    });
    assert!(ended.iter().all(|(_, status)| status.success()), "{ended:?}");
}

#[test]
fn spans_that_a_collector_rejects_with_a_200_are_counted() {
    use std::io::{Read, Write};

    /// Its body is a `partial_success` with one rejected span.
    const ANSWER: &[u8] =
        b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 4\r\n\r\n\x0a\x02\x08\x01";
    let collector = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", collector.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in collector.incoming().flatten() {
            _ = stream.read(&mut [0]).and_then(|_| stream.write_all(ANSWER));
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let rig = Rig::start(|options| options.send_spans_to(&endpoint));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let access = Access::read(rig.cluster.manifest_file()).unwrap();
        let (entity, body) = ("account/alice".parse().unwrap(), r#"{"amount":1}"#.into());
        let call = Invocation::from_canonical_json(entity, "deposit", "key", body).unwrap();
        let client = Client::connect(&access).await.unwrap();
        client.invoke_raw(call.traced(&traceparent(1, true))).await.unwrap();
    });
    eventually("the rejection is counted", || {
        (rig.metric("twinrun_dropped_spans_total") > 0.0).then_some(())
    });
}
