//! What a method and a path ask for, and who may ask it.

use std::borrow::Cow;
use std::fmt::Display;
use std::str::FromStr;

use hyper::Method;
use percent_encoding::percent_decode_str;
use smallvec::SmallVec;
use twinrun_net::Scope;
use twinrun_proto::admin::SendAction;
use twinrun_proto::divergence::DivergenceId;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Name};

use crate::dashboard::File;
use crate::{Code, Problem};

const BATCH_BYTES: usize = 4 << 20;

#[derive(Debug, PartialEq)]
pub(crate) enum Route {
    Invoke(Entity, Name),
    Read(Entity),
    Delete(Entity),
    ReadAll,
    List(Name),
    Export,
    Indexes,
    Lookup { kind: Name, index: Name },
    Query(Entity, Name),
    Recall(Entity, Name),
    Cancel(Entity, Name),
    History(Entity),
    Changes { is_posted: bool },
    Batch,
    Operator(Command),
    OpenApi,
    Metrics,
    Health(HealthCheck),
    Dashboard(File),
}

/// What is asked of a keeper's health. One that passes a check passes those after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HealthCheck {
    /// It votes in all its shards, and they all serve.
    Ready,
    /// It has its vote in all its shards, and one serves. This is for a platform that has only one check
    /// both for sending it calls and for restarting the next keeper.
    Voting,
    /// It votes in a shard that serves. So a load balancer has a keeper while any shard serves.
    Serving,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Command {
    Placement(Entity),
    Cluster,
    Effects,
    Effect(EffectKey),
    Settle(EffectKey),
    Sends,
    Intervene(SendId, SendAction),
    SendQuota,
    SetSendQuota,
    Timers,
    Audit,
    PausedHandlers,
    PauseHandler(String, bool),
    Retention,
    SetRetention,
    Revision,
    Services,
    SetService(Name),
    Divergences,
    Divergence(DivergenceId),
    SavedDivergence(DivergenceId),
    Machines,
    Machine(Name),
    Quarantine(Name),
    Release(Name),
    ClearAlarm,
    Builds,
    Activate(Name),
    Try(Name),
    RollBack(Name),
    Faults,
    Inject,
    ClearFaults,
}

impl Route {
    pub fn parse(method: &Method, path: &str) -> Result<Self, Problem> {
        // Split before decoding, so that a key may hold an encoded slash. A list of characters
        // is searched by a plain loop, which suits such short segments.
        let segments: SmallVec<[&str; 8]> = path.split(['/']).skip(1).collect();
        let method = if method == Method::HEAD { "GET" } else { method.as_str() };
        Self::find(method, &segments)?.ok_or_else(|| {
            let serves = |method: &&str| !matches!(Self::find(method, &segments), Ok(None));
            let allowed: Vec<_> = ["GET", "POST", "DELETE"].into_iter().filter(serves).collect();
            if allowed.is_empty() {
                return Problem::new(Code::NotFound, "nothing is served at this path");
            }
            Problem::wrong_method(allowed.join(", "))
        })
    }

    fn find(method: &str, segments: &[&str]) -> Result<Option<Self>, Problem> {
        Ok(Some(match (method, segments) {
            ("POST", ["v1", "entities", kind, key, handler]) => {
                Self::Invoke(entity(kind, key)?, name(handler)?)
            }
            ("GET", ["v1", "entities", kind, key]) => Self::Read(entity(kind, key)?),
            ("DELETE", ["v1", "entities", kind, key]) => Self::Delete(entity(kind, key)?),
            ("GET", ["v1", "entities", kind, key, "queries", query]) => {
                Self::Query(entity(kind, key)?, name(query)?)
            }
            ("GET", ["v1", "entities", kind, key, "invocations", id]) => {
                Self::Recall(entity(kind, key)?, name(id)?)
            }
            ("POST", ["v1", "entities", kind, key, "invocations", id, "cancel"]) => {
                Self::Cancel(entity(kind, key)?, name(id)?)
            }
            ("GET", ["v1", "entities", kind, key, "history"]) => Self::History(entity(kind, key)?),
            ("GET", ["v1", "entities", kind]) => Self::List(name(kind)?),
            ("GET", ["v1", "indexes"]) => Self::Indexes,
            ("GET", ["v1", "indexes", kind, index]) => {
                Self::Lookup { kind: name(kind)?, index: name(index)? }
            }
            ("POST", ["v1", "exports"]) => Self::Export,
            ("POST", ["v1", "reads"]) => Self::ReadAll,
            ("GET" | "POST", ["v1", "changes"]) => Self::Changes { is_posted: method == "POST" },
            ("POST", ["v1", "batch"]) => Self::Batch,
            ("GET", ["v1", "openapi.json"]) => Self::OpenApi,
            ("GET", ["metrics"]) => Self::Metrics,
            ("GET", ["healthz"]) => Self::Health(HealthCheck::Ready),
            ("GET", ["healthz", "voting"]) => Self::Health(HealthCheck::Voting),
            ("GET", ["healthz", "serving"]) => Self::Health(HealthCheck::Serving),
            ("GET", ["dashboard", ""]) => Self::Dashboard(File::forwarding()),
            ("GET", [name]) => return Ok(File::named(name).map(Self::Dashboard)),
            (_, ["v1", rest @ ..]) => return Ok(Command::find(method, rest)?.map(Self::Operator)),
            _ => return Ok(None),
        }))
    }

    /// `None` if it needs no token.
    pub fn scope(&self) -> Option<Scope> {
        match self {
            Self::Health(_) | Self::Dashboard(_) => None,
            Self::Read(_) | Self::Query(..) | Self::Recall(..) | Self::OpenApi => Some(Scope::Read),
            Self::Metrics => Some(Scope::Metrics),
            Self::History(_) | Self::ReadAll | Self::List(_) => Some(Scope::Read),
            Self::Indexes | Self::Lookup { .. } => Some(Scope::Read),
            // Each of its calls needs its own scope besides.
            Self::Batch => Some(Scope::Read),
            Self::Changes { .. } | Self::Export => Some(Scope::Feed),
            Self::Invoke(..) | Self::Cancel(..) => Some(Scope::Invoke),
            Self::Delete(_) => Some(Scope::Delete),
            Self::Operator(command) => Some(command.scope()),
        }
    }

    /// Whether a line of a batch may ask for it.
    pub fn is_batchable(&self) -> bool {
        use Route::*;
        !matches!(
            self,
            Batch
                | Changes { .. }
                | List(_)
                | Indexes
                | Lookup { .. }
                | Export
                | Operator(_)
                | OpenApi
                | Metrics
                | Health(_)
                | Dashboard(_)
        )
    }

    pub fn body_limit(&self) -> usize {
        if matches!(self, Self::Batch) { BATCH_BYTES } else { BODY_BYTES }
    }

    /// What its query string may hold.
    pub fn parameters(&self) -> &'static [&'static str] {
        match self {
            Self::Query(..) => &["input"],
            Self::List(_) => &["prefix", "cursor", "limit"],
            Self::Lookup { .. } => &["prefix", "from", "before", "order", "cursor", "limit"],
            Self::Export => &["types"],
            Self::History(_) => &["after", "before", "order", "cursor", "limit"],
            Self::Changes { is_posted: false } => &["since", "type", "part", "cursor", "limit"],
            Self::Changes { is_posted: true } => &["since", "type", "part", "limit"],
            Self::Operator(Command::Audit) => &["since", "cursor", "limit"],
            Self::Operator(Command::Timers) => &["cursor", "limit"],
            Self::Operator(Command::Effects | Command::Sends) => &["state", "cursor", "limit"],
            Self::Operator(Command::Divergences) => &["blamed", "limit"],
            Self::Operator(Command::Activate(_) | Command::Try(_) | Command::RollBack(_)) => {
                &["revision", "force"]
            }
            Self::Operator(command) if command.is_order() => &["revision"],
            _ => &[],
        }
    }
}

impl Command {
    fn find(method: &str, segments: &[&str]) -> Result<Option<Self>, Problem> {
        Ok(Some(match (method, segments) {
            ("GET", ["placement", kind, key]) => Self::Placement(entity(kind, key)?),
            ("GET", ["cluster"]) => Self::Cluster,
            ("GET", ["effects"]) => Self::Effects,
            ("GET", ["effects", key]) => Self::Effect(identify(key)?),
            ("POST", ["effects", key, "settle"]) => Self::Settle(identify(key)?),
            ("GET", ["sends"]) => Self::Sends,
            ("POST", ["sends", id, "bounce"]) => Self::Intervene(identify(id)?, SendAction::Bounce),
            ("POST", ["sends", id, "discard"]) => {
                Self::Intervene(identify(id)?, SendAction::Discard)
            }
            ("POST", ["sends", id, "retry"]) => Self::Intervene(identify(id)?, SendAction::Retry),
            ("GET", ["sends", "quota"]) => Self::SendQuota,
            ("POST", ["sends", "quota"]) => Self::SetSendQuota,
            ("GET", ["timers"]) => Self::Timers,
            ("GET", ["audit"]) => Self::Audit,
            ("GET", ["handlers"]) => Self::PausedHandlers,
            ("POST", ["handlers", kind, handler, action @ ("pause" | "resume")]) => {
                Self::PauseHandler(
                    format!("{}/{}", name(kind)?, name(handler)?),
                    *action == "pause",
                )
            }
            ("GET", ["retention"]) => Self::Retention,
            ("POST", ["retention"]) => Self::SetRetention,
            ("GET", ["revision"]) => Self::Revision,
            ("GET", ["services"]) => Self::Services,
            ("POST", ["services", service]) => Self::SetService(name(service)?),
            ("GET", ["divergences"]) => Self::Divergences,
            ("GET", ["divergences", id]) => Self::Divergence(identify(id)?),
            ("GET", ["divergences", id, "replay"]) => Self::SavedDivergence(identify(id)?),
            ("GET", ["machines"]) => Self::Machines,
            ("GET", ["machines", machine]) => Self::Machine(name(machine)?),
            ("POST", ["machines", machine, "quarantine"]) => Self::Quarantine(name(machine)?),
            ("POST", ["machines", machine, "release"]) => Self::Release(name(machine)?),
            ("DELETE", ["alarm"]) => Self::ClearAlarm,
            ("GET", ["builds"]) => Self::Builds,
            ("POST", ["builds", build, "activate"]) => Self::Activate(name(build)?),
            ("POST", ["builds", build, "try"]) => Self::Try(name(build)?),
            ("POST", ["builds", build, "rollback"]) => Self::RollBack(name(build)?),
            ("GET", ["faults"]) => Self::Faults,
            ("POST", ["faults"]) => Self::Inject,
            ("DELETE", ["faults"]) => Self::ClearFaults,
            _ => return Ok(None),
        }))
    }

    /// Whether it changes the view.
    pub fn is_order(&self) -> bool {
        use Command::*;
        matches!(
            self,
            PauseHandler(..)
                | SetRetention
                | SetSendQuota
                | SetService(_)
                | Quarantine(_)
                | Release(_)
                | ClearAlarm
                | Activate(_)
                | Try(_)
                | RollBack(_)
        )
    }

    fn scope(&self) -> Scope {
        use Command::*;
        match self {
            Placement(_) | Cluster | Effects | Effect(_) | Sends | Timers | PausedHandlers
            | Services | Divergences | Divergence(_) | SavedDivergence(_) | Machines
            | Machine(_) | Builds | Retention | SendQuota => Scope::Read,
            Audit => Scope::Feed,
            Settle(_) | Intervene(..) | PauseHandler(..) | SetService(_) | Quarantine(_)
            | Release(_) | ClearAlarm | Activate(_) | Try(_) | RollBack(_) | Faults | Inject
            | ClearFaults | Revision | SetRetention | SetSendQuota => Scope::Admin,
        }
    }
}

fn entity(kind: &str, key: &str) -> Result<Entity, Problem> {
    Entity::new(&decode(kind)?, &decode(key)?).map_err(Problem::bad_request)
}

fn name(segment: &str) -> Result<Name, Problem> {
    decode(segment).map(Name::from)
}

fn identify<T: FromStr<Err: Display>>(segment: &str) -> Result<T, Problem> {
    segment
        .parse()
        .map_err(|why| Problem::new(Code::NotFound, format!("there is no such thing: {why}")))
}

/// A stray `%` is refused, as the caller forgot to encode its key and may be naming another entity.
fn decode(segment: &str) -> Result<Cow<'_, str>, Problem> {
    if segment.bytes().all(|byte| byte != b'%') {
        return Ok(segment.into());
    }
    let is_escape = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if !segment.split('%').skip(1).all(is_escape) {
        return Err(Problem::bad_request("the path has a '%' without two hexadecimal digits"));
    }
    let text = percent_decode_str(segment).decode_utf8();
    text.map_err(|_| Problem::bad_request("the path is not percent-encoded UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(path: &str) -> Result<Route, Code> {
        Route::parse(&Method::GET, path).map_err(|problem| problem.code)
    }

    #[test]
    fn a_key_is_decoded_once_and_after_splitting() {
        let read = |key| Ok(Route::Read(Entity::new("account", key).unwrap()));
        assert_eq!(get("/v1/entities/account/a%2Fb%20%C3%A9+"), read("a/b é+"));
        assert_eq!(get("/v1/entities/account/%2541"), read("%41"));
        for key in ["", "100%", "%zz", "%ff", "%00"] {
            assert_eq!(get(&format!("/v1/entities/account/{key}")), Err(Code::BadRequest), "{key}");
        }
        assert_eq!(get("/v1/entities/a%2Fb/c"), Err(Code::BadRequest));
    }

    #[test]
    fn a_wrong_method_differs_from_a_wrong_path() {
        assert_eq!(get("/v1/entities/account/alice/deposit"), Err(Code::MethodNotAllowed));
        assert_eq!(get("/v1/entities"), Err(Code::NotFound));
    }
}
