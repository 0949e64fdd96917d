//! A caller discovers the handlers, and their schemas, from a running cluster.

use serde_json::{Value, json};

use crate::rig::Rig;

#[test]
fn the_served_document_describes_the_active_builds_handlers() {
    let rig = Rig::faulty(3, 3);
    let document = rig.request("GET", "/v1/openapi.json").token(Some(&rig.new_token("read")));
    let document = document.send("").ok();
    let operation = |kind: &str, handler: &str| {
        &document["paths"][format!("/v1/entities/{kind}/{{key}}/{handler}")]["post"]
    };
    let fits = |body: &Value, value: &Value| {
        let schema = &body["content"]["application/json"]["schema"];
        let schema = json!({"allOf": [schema], "components": document["components"]});
        jsonschema::draft202012::is_valid(&schema, value)
    };

    rig.fund("alice", 100);
    let payment = json!({"merchant": "shop", "amount": 5, "currency": "EUR"});
    let leg = json!({"to": "bob", "amount": 5});
    for (handler, body) in [("authorize", payment), ("split", json!({"legs": [leg]}))] {
        let operation = operation("account", handler);
        assert!(fits(&operation["requestBody"], &body), "{operation}");
        let mut answer = rig.invoke(&format!("account/alice/{handler}"), handler, body).ok();
        assert!(fits(&operation["responses"]["200"], &answer), "{answer} in {operation}");
        answer["result"]["balance"] = "none".into();
        assert!(!fits(&operation["responses"]["200"], &answer));
    }
    for wrong in [json!({}), json!({"amount": 0}), json!({"amount": 1, "amont": 1})] {
        assert!(!fits(&operation("account", "deposit")["requestBody"], &wrong), "{wrong}");
    }
    let names = operation("account", "deposit")["parameters"].to_string();
    assert!(!names.contains("parameters/type") && !names.contains("\"handler\""), "{names}");

    let covers = &document["paths"]["/v1/entities/account/{key}/queries/covers"]["get"];
    let input = covers["parameters"].as_array().unwrap().last().unwrap();
    assert!(fits(input, &json!({"amount": 1})) && !fits(input, &json!({})));
    let gives =
        |result| fits(&covers["responses"]["200"], &json!({"result": result, "version": 0}));
    assert!(gives(json!(true)) && !gives(json!(1)));

    assert!(operation("specimen", "note").is_object(), "a handler with no schema is listed");
    assert!(operation("account", "credit").is_null(), "an internal handler is not");
    assert!(document["paths"]["/v1/cluster"].is_object());
}
