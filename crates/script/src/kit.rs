//! Serves a [`TestKit`] to `sdk/src/testing`, in lines of JSON on standard input and output.
//!
//! Each order gets one answer. Before that, the kit may ask Node's fake services for theirs.

use std::collections::BTreeMap;
use std::io::{Write, stdin, stdout};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::runtime::JsonText;
use twinrun_handler::testing::{Fault, FaultKind, IndexLookup, Rejection, Reply, TestKit};
use twinrun_proto::Entity;

use crate::json::{Purpose, Shape, decode, encode};
use crate::state::ScriptState;
use crate::{Script, manifest};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Order {
    Invoke { entity: Entity, handler: String, input: Box<RawValue> },
    Delete(Entity),
    State(Entity),
    Store { entity: Entity, schema: u32, state: Box<RawValue> },
    Events(Entity),
    Timers(Entity),
    List { kind: String, prefix: String },
    Lookup(Lookup),
    CallAs(String),
    Now(()),
    Advance(f64),
    Service(String),
    Parked(()),
    EffectsInDoubt(()),
    Settle { key: String, performed: bool },
    Inject { copy: usize, kind: FaultKind, count: Option<u64> },
    ClearFaults(()),
    Divergences(()),
}

#[derive(Deserialize)]
struct Lookup {
    kind: String,
    index: String,
    prefix: Box<RawValue>,
    from: Option<Box<RawValue>>,
    before: Option<Box<RawValue>>,
    descending: bool,
    limit: Option<u32>,
}

/// What a fake service does. `None` in its place never answers.
#[derive(Deserialize)]
struct FakeAnswer {
    status: u16,
    headers: BTreeMap<String, String>,
    text: String,
    after: f64,
}

struct Server<'a> {
    script: &'a Script,
    kit: TestKit,
}

impl Script {
    /// Returns when standard input ends.
    #[doc(hidden)]
    pub fn serve_test_kit(&self, seed: u64) -> anyhow::Result<()> {
        let kit = TestKit::with(self.add_to(Default::default())?, 3, seed);
        // The kit panics on a test's own mistakes, and the test is told.
        std::panic::set_hook(Box::new(|_| {}));
        let mut server = Server { script: self, kit };
        while let Some(order) = read_line()? {
            let obey = AssertUnwindSafe(|| server.obey(serde_json::from_str(&order)?));
            let answer = catch_unwind(obey).unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<&str>().map(|it| it.to_string());
                Err(anyhow!(text.or_else(|| panic.downcast_ref().cloned()).unwrap_or_default()))
            });
            write_line(&answer.map_or_else(
                |it| json!({ "error": it.to_string() }),
                |it| json!({ "value": it }),
            ))?;
        }
        Ok(())
    }
}

impl Lookup {
    fn into_typed(self) -> IndexLookup {
        let Self { kind, index, prefix, from, before, descending, limit } = self;
        let lookup = IndexLookup::new(&kind, &index).prefix(prefix);
        let lookup = from.into_iter().fold(lookup, IndexLookup::from);
        let lookup = before.into_iter().fold(lookup, IndexLookup::before);
        let lookup = limit.into_iter().fold(lookup, IndexLookup::limit);
        if descending { lookup.descending() } else { lookup }
    }
}

impl Server<'_> {
    fn obey(&mut self, order: Order) -> anyhow::Result<Value> {
        let kit = &mut self.kit;
        Ok(match order {
            Order::Invoke { entity, handler, input } => return self.invoke(&entity, &handler, &input),
            Order::Delete(entity) => {
                let deleted = kit.delete(entity.as_str()).map(|()| "null".into());
                return self.ending(deleted, Shape::unknown());
            }
            Order::State(entity) => {
                let of = self.state_type(entity.kind())?;
                let state: JsonText = self.kit.state_of(&of, entity.key());
                return self.marked(&of.entity().state.shape, state.as_str());
            }
            Order::Store { entity, schema, state } => {
                let of = self.state_type(entity.kind())?;
                json!(self.kit.store_as(&of, entity.key(), schema, state))
            }
            Order::Events(entity) => {
                let events = serde_json::to_string(kit.events_of(&entity))?;
                return self.marked(Shape::exact(), &events);
            }
            Order::Timers(entity) => json!(kit.timers_of(&entity)),
            Order::List { kind, prefix } => json!(kit.list_of(&kind, &prefix)),
            Order::Lookup(lookup) => {
                let page = serde_json::to_string(&kit.lookup(&lookup.into_typed()))?;
                return self.marked(Shape::exact(), &page);
            }
            Order::CallAs(name) => {
                kit.call_as(&name);
                Value::Null
            }
            Order::Now(()) => json!(kit.now().0 / 1000),
            Order::Advance(ms) => json!(kit.advance(Duration::try_from_secs_f64(ms / 1e3)?)),
            Order::Service(name) => {
                let script = self.script.clone();
                kit.service(&name.clone(), move |request| ask_fake(&script, &name, request));
                Value::Null
            }
            Order::Parked(()) => Value::from_iter(kit.parked().iter().map(|it| {
                json!({ "to": it.to, "handler": it.handler, "why": it.why.to_string() })
            })),
            Order::EffectsInDoubt(()) => Value::from_iter(kit.effects_in_doubt().iter().map(|it| {
                let (key, conflict) = (it.key.to_string(), it.conflict);
                json!({ "key": key, "entity": it.entity, "service": it.service, "conflict": conflict })
            })),
            Order::Settle { key, performed } => {
                json!(kit.settle(key.parse().ok().context("that is no effect's key")?, performed))
            }
            Order::Inject { copy, kind, count } => json!(kit.inject(copy, Fault { count, ..Fault::always(kind) })),
            Order::ClearFaults(()) => json!(kit.clear_faults()),
            Order::Divergences(()) => json!(kit.divergences()),
        })
    }

    fn invoke(&mut self, entity: &Entity, name: &str, input: &RawValue) -> anyhow::Result<Value> {
        let manifest = &self.script.0.manifest;
        let mut handlers = manifest.handlers.iter();
        let handler = handlers
            .find(|it| it.name == name && manifest.entities[it.entity].name == entity.kind());
        let ended = match handler.map(|it| it.kind) {
            Some(manifest::Kind::Query) => self.kit.query_for_text(entity.as_str(), name, input),
            _ => self.kit.invoke_for_text(entity.as_str(), name, input),
        };
        self.ending(
            ended,
            handler.and_then(|it| it.result.as_ref()).map_or(Shape::exact(), |it| &it.shape),
        )
    }

    fn ending(&self, ended: Result<Bytes, Rejection>, shape: &Shape) -> anyhow::Result<Value> {
        let (code, reason) = match &ended {
            Ok(result) => return Ok(json!({ "result": marked(self.script, shape, result)? })),
            Err(Rejection::Declined(reason)) => ("declined", Some(reason)),
            Err(Rejection::Refused(reason)) => ("refused", Some(reason)),
            Err(Rejection::Unavailable(reason)) => ("unavailable", Some(reason)),
            Err(Rejection::Failed(reason)) => ("failed", Some(reason)),
            Err(Rejection::Bounced { sends, .. }) => {
                ("bounced", sends.first().map(|it| &it.reason))
            }
            Err(Rejection::Pending { .. }) => ("pending", None),
            Err(Rejection::Deleted) => ("deleted", None),
            Err(Rejection::Diverged) => ("diverged", None),
        };
        let message = ended.as_ref().err().map(Rejection::to_string);
        Ok(json!({ "rejection": { "code": code, "reason": reason, "message": message } }))
    }

    fn state_type(&self, kind: &str) -> anyhow::Result<ScriptState> {
        let program = self.script.0.clone();
        let index = program.manifest.entities.iter().position(|it| it.name == kind);
        Ok(ScriptState {
            index: index.with_context(|| format!("the handlers have no type {kind}"))?,
            program,
        })
    }

    fn marked(&self, shape: &Shape, text: &str) -> anyhow::Result<Value> {
        marked(self.script, shape, text.as_bytes())
    }
}

/// The JSON from which Node makes the value that a handler would see.
fn marked(script: &Script, shape: &Shape, text: &[u8]) -> anyhow::Result<Value> {
    let session = script.0.session();
    let marked = decode(&session, shape, text).and_then(|it| encode(it, Purpose::Testing));
    Ok(serde_json::from_slice(&marked.map_err(|it| anyhow!(it))?)?)
}

fn ask_fake(script: &Script, service: &str, request: HttpRequest) -> Reply<HttpResponse> {
    let ask = || -> anyhow::Result<Option<FakeAnswer>> {
        let HttpRequest { method, path, headers, body } = request;
        let (text, json) =
            (String::from_utf8_lossy(&body), marked(script, Shape::exact(), &body).ok());
        let headers = BTreeMap::from_iter(headers);
        let request = json!({ "method": method, "path": path, "headers": headers, "text": text, "json": json });
        write_line(&json!({ "service": service, "request": request }))?;
        Ok(serde_json::from_str(&read_line()?.context("the test has ended")?)?)
    };
    let answer = ask().unwrap_or_else(|why| panic!("the fake of {service} has failed: {why}"));
    let Some(FakeAnswer { status, headers, text, after }) = answer else { return Reply::Never };
    let headers = headers.into_iter().map(|(name, value)| (name.into(), value)).collect();
    Reply::After(
        Duration::from_secs_f64(after / 1e3),
        HttpResponse { status, headers, body: text.into() },
    )
}

fn read_line() -> std::io::Result<Option<String>> {
    stdin().lines().next().transpose()
}

fn write_line(value: &Value) -> std::io::Result<()> {
    writeln!(stdout(), "{value}")
}
