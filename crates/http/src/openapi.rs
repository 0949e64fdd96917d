//! `GET /v1/openapi.json`: the manual's OpenAPI document, with an operation for each public handler
//! and each query of the active build.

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
        let Signature { entity_type, handler, is_query, .. } = signature;
        let (method, folder, variable) =
            if *is_query { ("get", "queries/", "name") } else { ("post", "", "handler") };
        let any =
            &DOCUMENT["paths"][format!("/v1/entities/{{type}}/{{key}}/{folder}{{{variable}}}")];
        let path = format!("/v1/entities/{entity_type}/{{key}}/{folder}{handler}");
        document["paths"][path] =
            json!({method: narrow(any[method].clone(), variable, signature)?});
    }
    Ok(())
}

/// Narrows the operation that runs any handler or query, which its path's `variable` names, to one.
fn narrow(
    mut operation: Value,
    variable: &str,
    signature: &Signature,
) -> serde_json::Result<Value> {
    let Signature { entity_type, handler, is_query, schemas } = signature;
    operation["operationId"] = format!("{entity_type}.{handler}").into();
    operation["summary"] = format!("Run {handler} on an entity of the type {entity_type}").into();
    operation["tags"] = json!([entity_type]);
    let parameters = operation["parameters"].as_array_mut().expect("the operation has parameters");
    parameters.retain(|it| it["$ref"] != "#/components/parameters/type" && it["name"] != variable);

    let Some((input, result)) = schemas else { return Ok(operation) };
    let set_body =
        |body: &mut Value, schema| body["content"]["application/json"]["schema"] = schema;
    if *is_query {
        let mut parameter = json!({"name": "input", "in": "query", "required": true});
        set_body(&mut parameter, serde_json::from_str(input)?);
        parameters.retain(|it| it["name"] != "input");
        parameters.push(parameter);
        let mut queried = DOCUMENT["components"]["schemas"]["Queried"].clone();
        queried["properties"]["result"] = serde_json::from_str(result)?;
        set_body(&mut operation["responses"]["200"], queried);
        return Ok(operation);
    }
    set_body(&mut operation["requestBody"], serde_json::from_str(input)?);
    let mut committed = DOCUMENT["components"]["schemas"]["Committed"].clone();
    committed["properties"]["result"] = serde_json::from_str(result)?;
    for status in ["200", "202"] {
        set_body(&mut operation["responses"][status], committed.clone());
    }
    Ok(operation)
}
