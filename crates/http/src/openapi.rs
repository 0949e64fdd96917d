//! `GET /v1/openapi.json`: the manual's OpenAPI document, with an operation for each public handler
//! of the active build.

use std::sync::LazyLock;

use hyper::StatusCode;
use serde_json::{Value, json};
use twinrun_client::Client;
use twinrun_proto::catalog::{Catalog, Signature};

use crate::response::{self, Response};
use crate::{Code, Problem};

/// The file is a link to the manual's, because a packaged crate has nothing from outside its folder.
static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| serde_norway::from_str(include_str!("../openapi.yaml")).expect("it is YAML"));

pub(crate) async fn serve(client: &Client) -> Result<Response, Problem> {
    let mut document = DOCUMENT.clone();
    // The callers reach the API wherever they fetched this.
    document["servers"] = json!([{"url": "/"}]);
    if let Some(catalog) = client.admin().catalog().await? {
        add_handlers(&mut document, &catalog).map_err(|why| {
            Problem::new(Code::Unavailable, format!("a worker sent a damaged schema: {why}"))
        })?;
    }
    Ok(response::json(StatusCode::OK, &document))
}

fn add_handlers(document: &mut Value, catalog: &Catalog) -> serde_json::Result<()> {
    document["info"]["x-build"] = catalog.build.to_string().into();
    for (name, schema) in &catalog.components {
        document["components"]["schemas"][name] = serde_json::from_str(schema)?;
    }
    for signature in &catalog.handlers {
        let path = format!("/v1/entities/{}/{{key}}/{}", signature.entity_type, signature.handler);
        document["paths"][path] = json!({"post": operation(signature)?});
    }
    Ok(())
}

/// The operation that invokes any handler, narrowed to one.
fn operation(Signature { entity_type, handler, schemas }: &Signature) -> serde_json::Result<Value> {
    let mut operation = DOCUMENT["paths"]["/v1/entities/{type}/{key}/{handler}"]["post"].clone();
    operation["operationId"] = format!("{entity_type}.{handler}").into();
    operation["summary"] = format!("Run {handler} on an entity of the type {entity_type}").into();
    operation["tags"] = json!([entity_type]);
    let parameters = operation["parameters"].as_array_mut().expect("the operation has parameters");
    parameters.retain(|it| it["$ref"] != "#/components/parameters/type" && it["name"] != "handler");

    let Some((input, result)) = schemas else { return Ok(operation) };
    let set_body =
        |body: &mut Value, schema| body["content"]["application/json"]["schema"] = schema;
    set_body(&mut operation["requestBody"], serde_json::from_str(input)?);
    let mut committed = DOCUMENT["components"]["schemas"]["Committed"].clone();
    committed["properties"]["result"] = serde_json::from_str(result)?;
    for status in ["200", "202"] {
        set_body(&mut operation["responses"][status], committed.clone());
    }
    Ok(operation)
}
