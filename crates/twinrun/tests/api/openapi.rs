//! Holds the server to `docs/openapi.yaml`. Every answer in these tests passes through [`check`].

use std::collections::BTreeSet;
use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::rig::Rig;

static DOCUMENT: LazyLock<Value> = LazyLock::new(|| {
    serde_norway::from_str(include_str!("../../../../docs/openapi.yaml")).expect("it is YAML")
});

pub fn check(
    method: &str,
    path: &str,
    status: u16,
    kind: &str,
    body: &Value,
) -> Result<(), String> {
    let unlisted = json!({"responses": {"4XX": {"$ref": "#/components/responses/Problem"}}});
    let responses = &operation(method, path).unwrap_or(&unlisted)["responses"];
    let names = [status.to_string(), format!("{}XX", status / 100), "default".into()];
    let response = names.iter().find_map(|name| responses.get(name)).ok_or("an unlisted status")?;
    let response = match response["$ref"].as_str() {
        Some(reference) => DOCUMENT.pointer(&reference[1..]).ok_or("a dangling reference")?,
        None => response,
    };
    let kind = kind.split(';').next().unwrap_or_default();
    let content = response["content"].get(kind).ok_or("an unlisted content type")?;
    let Some(schema) = content.get("schema") else { return Ok(()) };
    let schema = json!({"allOf": [schema], "components": DOCUMENT["components"]});
    jsonschema::draft202012::validate(&schema, body).map_err(|error| error.to_string())
}

fn operation(method: &str, path: &str) -> Option<&'static Value> {
    let path: Vec<_> = path.split('?').next()?.split('/').collect();
    let fits = |template: &str| {
        let parts: Vec<_> = template.split('/').collect();
        parts.len() == path.len()
            && parts.iter().zip(&path).all(|(a, b)| a == b || a.starts_with('{'))
    };
    operations().find(|(verb, template, _)| verb == method && fits(template)).map(|found| found.2)
}

fn operations() -> impl Iterator<Item = (String, &'static str, &'static Value)> {
    DOCUMENT["paths"].as_object().unwrap().iter().flat_map(|(path, verbs)| {
        let verbs = verbs.as_object().unwrap().iter();
        verbs.map(move |(verb, operation)| (verb.to_uppercase(), path.as_str(), operation))
    })
}

#[test]
fn the_check_notices_an_answer_that_strays() {
    let judge =
        |status, body| check("POST", "/v1/entities/a/b/c", status, "application/json", &body);
    let good = json!({"result": 1, "version": 1, "copies": ["a", "b"], "attempts": 1});
    assert_eq!(judge(200, good.clone()), Ok(()));
    assert!(judge(202, good.clone()).is_err());
    assert!(judge(201, good.clone()).is_err());
    assert!(
        judge(200, json!({"result": 1, "version": 1, "copies": ["a"], "attempts": 1})).is_err()
    );
    assert!(check("GET", "/v1/unlisted", 200, "application/json", &good).is_err());
}

/// A path that fits the template, and names nothing that exists.
fn path_like(template: &str) -> String {
    let filler = match template.split('/').nth(2) {
        Some("effects") => "0".repeat(36),
        Some("sends") => "0-0-0-0".into(),
        _ => "0".repeat(16),
    };
    let parts = template.split('/').map(|part| if part.starts_with('{') { &filler } else { part });
    parts.collect::<Vec<_>>().join("/")
}

#[test]
fn every_listed_operation_is_served_and_needs_just_its_listed_scope() {
    let rig = Rig::start(|options| options.allow_faults = true);
    let holders = [
        (None, ""),
        (Some(rig.new_token("metrics")), "metrics"),
        (Some(rig.new_token("read")), "metrics read"),
        (Some(rig.new_token("invoke")), "metrics read invoke"),
        (Some(rig.new_token("feed")), "metrics read feed"),
        (Some(rig.new_token("delete")), "metrics read delete"),
        (Some(rig.token()), "metrics read invoke feed delete admin"),
    ];
    for (method, template, operation) in operations() {
        let security = operation.get("security").unwrap_or(&DOCUMENT["security"]);
        let needed = security[0]["token"][0].as_str();
        for (token, held) in &holders {
            let answer =
                rig.request(&method, &path_like(template)).token(token.as_deref()).send("");
            let lacks_it = needed.is_some_and(|needed| !held.contains(needed));
            let denial = lacks_it.then_some(if token.is_none() { 401 } else { 403 });
            let denied = Some(answer.status).filter(|status| matches!(status, 401 | 403));
            assert_eq!(denied, denial, "{method} {template} with {held:?}");
            assert_ne!(answer.status, 405, "{method} {template}");
            assert_ne!(answer.body["detail"], "nothing is served at this path", "{template}");
        }
    }
}

#[test]
fn every_operation_takes_just_its_listed_parameters_and_each_once() {
    let rig = Rig::start(|options| options.allow_faults = true);
    let listed = |operation: &'static Value| {
        let parameters = operation["parameters"].as_array().into_iter().flatten();
        let resolved = parameters
            .map(|it| it["$ref"].as_str().map_or(it, |to| DOCUMENT.pointer(&to[1..]).unwrap()));
        resolved.filter(|it| it["in"] == "query").map(|it| it["name"].as_str().unwrap())
    };
    let names: BTreeSet<_> = operations().flat_map(|it| listed(it.2)).chain(["befor"]).collect();
    for (method, template, operation) in operations() {
        for name in &names {
            let path = format!("{}?{name}=1&{name}=2", path_like(template));
            let cause = match listed(operation).any(|it| it == *name) {
                true => format!("`{name}` is given twice"),
                false => format!("there is no parameter `{name}`"),
            };
            rig.request(&method, &path).send("").problem(400, "bad_request", &cause);
        }
    }
}
