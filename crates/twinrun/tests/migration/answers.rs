//! Asks over HTTP, and compares the answers with those that a release gave.

use serde_json::{Value, json};

use crate::site::Site;

#[track_caller]
pub fn assert_repeats(site: &Site, first: &Value) {
    let (path, key) = (first["path"].as_str().unwrap(), first["key"].as_str().unwrap());
    let (status, mut answer) = call(site, path, Some((key, &first["body"])));
    // Its wording is for people.
    if let Some(detail) = first["answer"].get("detail") {
        answer["detail"] = detail.clone();
    }
    // The releases answered 202 when a send had bounced.
    let expected =
        if first["answer"]["sends"] == "bounced" { &json!(424) } else { &first["status"] };
    let is_same = *expected == status && includes(&answer, &first["answer"]);
    assert!(is_same, "{first} is now {status} {answer}");
}

pub fn call(site: &Site, path: &str, post: Option<(&str, &Value)>) -> (u16, Value) {
    ask(site, &format!("entities/{path}"), post)
}

#[track_caller]
pub fn get(site: &Site, path: &str) -> Value {
    let (status, answer) = ask(site, path, None);
    assert_eq!(status, 200, "{path}: {answer}");
    answer
}

pub fn ask(site: &Site, path: &str, post: Option<(&str, &Value)>) -> (u16, Value) {
    let manifest = site.cluster.manifest();
    let keeper = manifest.keepers().next().unwrap().http.as_ref().unwrap();
    request(&format!("{keeper}/v1/{path}"), manifest.token.expose(), post)
}

/// `post` is an idempotency key and a body.
pub fn request(url: &str, token: &str, post: Option<(&str, &Value)>) -> (u16, Value) {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let (agent, token): (ureq::Agent, _) = (config.build().into(), format!("Bearer {token}"));
    let response = match post {
        None => agent.get(url).header("Authorization", token).call(),
        Some((key, body)) => {
            let request =
                agent.post(url).header("Authorization", token).header("Prefer", "wait=60");
            request.header("Idempotency-Key", key).send(body.to_string())
        }
    };
    let mut response = response.unwrap();
    let body = serde_json::from_slice(&response.body_mut().read_to_vec().unwrap()).unwrap();
    (response.status().as_u16(), body)
}

pub fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Whether `new` is `old`, but for fields that have been added since.
pub fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(name, old)| new.get(name).is_some_and(|new| includes(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
        }
        _ => new == old,
    }
}
