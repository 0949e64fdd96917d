//! An operator's requests. The client's `admin` module does the work.

use hyper::StatusCode;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::json;
use twinrun_client::admin::{
    Admin, AuditCursor, Cursor, Decision, Deployment, Listing, PAGE_ITEMS, PolicyReport,
    ServiceEdit, Signature, parse_rfc3339, policies,
};
use twinrun_client::{Client, Patience};
use twinrun_handler::author::Wire;
use twinrun_handler::http::HttpRequest;
use twinrun_proto::admin::EffectState;
use twinrun_proto::order::Revision;

use crate::request::Request;
use crate::response::{self, Response};
use crate::route::Command;
use crate::{Code, Host, Problem, paging};

/// Who is on record for a decision that names nobody.
const UNSIGNED: &str = "an admin token over HTTP";

/// A field that is left out keeps its value.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServiceBody {
    #[serde(default, deserialize_with = "present")]
    paused: Option<bool>,
    #[serde(default, deserialize_with = "present")]
    deduplicates_for_s: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present")]
    max_per_s: Option<Option<u32>>,
    #[serde(default, deserialize_with = "present")]
    max_in_flight: Option<Option<u32>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Note {
    note: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Share {
    percent: u8,
}

pub(crate) async fn run(
    client: &Client,
    host: &Host,
    (command, token): (Command, Option<twinrun_proto::TokenId>),
    request: Request<'_>,
) -> Result<Response, Problem> {
    let mut admin =
        client.with_patience(Patience::insisting(request.wait())).admin().on_behalf_of(token);
    if command.is_order() {
        let revision = issued_at(&admin, &request).await?;
        admin = admin.as_of(revision);
    }
    let answer = match command {
        Command::Faults | Command::Inject | Command::ClearFaults if !host.allows_faults => {
            let why = "this keeper was started without --allow-faults";
            return Err(Problem::new(Code::Forbidden, why));
        }
        Command::Placement(entity) => json!(admin.placement(&entity).await),
        Command::Cluster => {
            return Ok(with(
                admin.cluster().await?,
                "served_by",
                client.view().name_of(host.keeper),
            ));
        }
        Command::Effects => {
            let (cursor, limit) = page(&request)?;
            return Ok(listed(
                "effects",
                admin.effects(effect_state(&request)?, cursor, limit).await?,
            ));
        }
        Command::Effect(key) => {
            let effect = admin.effect(key).await?;
            return Ok(with(&effect, "request", HttpRequest::describe(&effect.request)));
        }
        Command::Settle(key) => {
            let mut decision: Decision = request.json()?;
            if decision.by.is_empty() {
                decision.by = UNSIGNED.into();
            }
            let Decision { performed, dry_run, .. } = decision;
            admin.settle(key, decision).await?;
            json!({"key": key.to_string(), "performed": performed, "dry_run": dry_run})
        }
        Command::Sends => {
            let (cursor, limit) = page(&request)?;
            let sends = match request.query::<String>("state")?.as_deref() {
                None | Some("parked") => admin.parked_sends(cursor, limit).await?,
                Some("handled") => admin.handled_sends(cursor, limit).await?,
                Some(_) => return Err(Problem::bad_request("`state` must be parked or handled")),
            };
            return Ok(listed("sends", sends));
        }
        Command::Intervene(id, action) => {
            let mut signature: Signature = request.json()?;
            if signature.by.is_empty() {
                signature.by = UNSIGNED.into();
            }
            admin.intervene(id, action, signature).await?;
            json!({"id": id.to_string(), "action": action})
        }
        Command::Timers => {
            let (cursor, limit) = page(&request)?;
            return Ok(listed("timers", admin.timers(cursor, limit).await?));
        }
        Command::Audit => {
            let since =
                request.query::<String>("since")?.as_deref().map(parse_rfc3339).transpose()?;
            let from = request.query("cursor")?.or(since.map(AuditCursor::since));
            let limit = paging::limit(&request)?;
            json!(admin.audit_log(from.unwrap_or_default(), limit).await?)
        }
        Command::PausedHandlers => json!({"paused": admin.directory_view().await?.paused_handlers}),
        Command::PauseHandler(name, is_paused) => {
            admin.pause_handler(&name, is_paused).await.map_err(Problem::of_policy)?;
            json!({"paused": admin.directory_view().await?.paused_handlers})
        }
        Command::SendQuota => json!(admin.send_quota().await?),
        Command::SetSendQuota => {
            admin.set_send_quota(request.json()?).await?;
            json!(admin.send_quota().await?)
        }
        Command::Retention => json!(admin.retention_report().await?),
        Command::SetRetention => json!(admin.set_retention(request.json()?).await?),
        Command::Revision => json!({"revision": admin.current_policies().await?.revision}),
        Command::Services => json!({"services": policies(&*admin.directory_view().await?)}),
        Command::SetService(name) => {
            let ServiceBody { paused, deduplicates_for_s, max_per_s, max_in_flight } =
                request.json()?;
            let edit = ServiceEdit { paused, deduplicates_for_s, max_per_s, max_in_flight };
            let policy = admin.set_service(&name, edit).await.map_err(Problem::of_policy)?;
            json!(PolicyReport::from(policy))
        }
        Command::Divergences => {
            let (limit, blamed) = (page(&request)?.1, request.query::<String>("blamed")?);
            let mut list = admin.divergences(usize::MAX).await?;
            list.divergences.retain(|report| blamed.is_none() || report.blamed == blamed);
            list.divergences.truncate(limit as usize);
            json!(list)
        }
        Command::Divergence(id) => json!(admin.divergence(id).await?.0),
        Command::SavedDivergence(id) => {
            let file = admin.divergence(id).await?.1.save(client.view().salt());
            return Ok(response::bytes(StatusCode::OK, "application/octet-stream", file.into()));
        }
        Command::Machines => json!(admin.machines().await?),
        Command::Machine(name) => json!(admin.machine(&name).await?),
        Command::Quarantine(name) => {
            json!(admin.quarantine(&name, request.json::<Note>()?.note).await?)
        }
        Command::Release(name) => json!(admin.release(&name).await?),
        Command::ClearAlarm => json!(admin.clear_alarm().await?),
        Command::Builds => json!(admin.builds().await?),
        Command::Activate(build) => {
            let force = request.query("force")?.unwrap_or(false);
            json!(admin.deploy_or_force(&build, Deployment::Activate, force).await?)
        }
        Command::Try(build) => {
            let force = request.query("force")?.unwrap_or(false);
            let trial = Deployment::Try(request.json::<Share>()?.percent);
            json!(admin.deploy_or_force(&build, trial, force).await?)
        }
        Command::RollBack(build) => {
            let force = request.query("force")?.unwrap_or(false);
            json!(admin.deploy_or_force(&build, Deployment::RollBack, force).await?)
        }
        Command::Faults => json!(admin.faults().await?),
        Command::Inject => json!(admin.inject(&request.json()?).await?),
        Command::ClearFaults => json!(admin.clear_faults().await?),
    };
    Ok(response::json(StatusCode::OK, &answer))
}

/// The revision at which the operator wanted this change. Nothing else dates a request, which may have
/// waited for any time at a proxy or at a keeper that was paused.
async fn issued_at(admin: &Admin, request: &Request<'_>) -> Result<Revision, Problem> {
    let Some(revision) = request.query("revision")? else {
        return Err(Problem::bad_request(
            "nothing was changed: add `?revision=N` with the number from GET /v1/revision, so that \
             a late copy of this request cannot undo a later change",
        ));
    };
    if admin.current_policies().await?.revision < revision {
        return Err(Problem::bad_request("the cluster has not reached this `revision`"));
    }
    Ok(revision)
}

fn listed(name: &str, listing: Listing<impl Serialize>) -> Response {
    response::json(StatusCode::OK, &listing.to_json(name))
}

/// Adds a field to a report. `json!` would round the wide integers in users' JSON.
fn with(report: impl Serialize, name: &str, text: String) -> Response {
    #[derive(Serialize)]
    struct Merged<A, B> {
        #[serde(flatten)]
        report: A,
        #[serde(flatten)]
        field: B,
    }
    response::json(StatusCode::OK, &Merged { report, field: json!({name: text}) })
}

fn page(request: &Request) -> Result<(Cursor, u32), Problem> {
    let limit = paging::limit(request)?;
    if !(1..=PAGE_ITEMS).contains(&limit) {
        return Err(Problem::bad_request(format!("the limit must be 1 to {PAGE_ITEMS}")));
    }
    Ok((request.query("cursor")?.unwrap_or_default(), limit))
}

fn effect_state(request: &Request) -> Result<EffectState, Problem> {
    serde_json::from_value(request.query::<String>("state")?.into()).map_err(|_| {
        Problem::bad_request("`state` must be pending, unknown, orphaned, conflict or settled")
    })
}

/// Tells a `null` from a field that is absent.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}
