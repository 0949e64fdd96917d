//! Finds the first place at which executions of one handler differ, and puts it in words.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::effect::Effect;
use crate::outcome::{Commit, Ending, Outcome};
use crate::{NodeId, codec};

/// Longer values are cut.
const VALUE_CHARS: usize = 400;
const ABSENT: &str = "(nothing)";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// Such as `state.balance` or `call 3`.
    pub place: String,
    /// What each worker had there. It is the handler's data, so escape it for display.
    pub values: Vec<(NodeId, String)>,
}

impl Difference {
    /// The first field in which encoded [`Outcome`]s differ.
    pub fn of_outcomes(outcomes: &[(NodeId, &[u8])]) -> Option<Self> {
        let described: Vec<_> =
            outcomes.iter().map(|(_, bytes)| describe(&Outcome::comparable(bytes))).collect();
        let (place, values) =
            described.first()?.iter().enumerate().find_map(|(at, (name, _))| {
                let parts = described.iter().map(|parts| parts.get(at).map(|(_, value)| value));
                descend((*name).to_owned(), parts.collect())
            })?;
        let values = outcomes.iter().map(|(node, _)| *node).zip(values).collect();
        Some(Self { place: cut(&place), values })
    }

    /// The first call in which replays differ.
    pub fn of_calls(replays: &[(NodeId, &[String])]) -> Option<Self> {
        let longest = replays.iter().map(|(_, calls)| calls.len()).max()?;
        let differs = |at: &usize| replays.iter().any(|(_, c)| c.get(*at) != replays[0].1.get(*at));
        let at = (0..longest).find(differs)?;
        let text = |calls: &[String]| cut(calls.get(at).map_or(ABSENT, String::as_str));
        let values = replays.iter().map(|(node, calls)| (*node, text(calls))).collect();
        Some(Self { place: format!("call {at}"), values })
    }
}

/// Follows the first member or element that differs, for as long as all values have one shape.
fn descend(place: String, values: Vec<Option<&Value>>) -> Option<(String, Vec<String>)> {
    if values.iter().all(|value| *value == values[0]) {
        return None;
    }
    let all = || values.iter().copied();
    if let Some(objects) = all().map(|value| value?.as_object()).collect::<Option<Vec<_>>>() {
        return objects.iter().flat_map(|object| object.keys()).find_map(|key| {
            descend(format!("{place}.{key}"), objects.iter().map(|o| o.get(key)).collect())
        });
    }
    if let Some(arrays) = all().map(|value| value?.as_array()).collect::<Option<Vec<_>>>() {
        return (0..arrays.iter().map(|array| array.len()).max()?).find_map(|at| {
            descend(format!("{place}[{at}]"), arrays.iter().map(|a| a.get(at)).collect())
        });
    }
    let text = |value: Option<&Value>| value.map_or(ABSENT.into(), |v| cut(&v.to_string()));
    Some((place, all().map(text).collect()))
}

/// An outcome's parts, most telling first. Outcomes with equal endings have the same parts.
fn describe(encoded: &[u8]) -> Vec<(&'static str, Value)> {
    let Ok(Outcome { ending, calls, .. }) = codec::decode(encoded) else {
        return vec![("ending", json!(format!("undecodable: {}", encoded.escape_ascii())))];
    };
    let mut parts = match &ending {
        Ending::Commit(commit) => describe_commit(commit),
        Ending::Joint(joint) => {
            let parts = joint.all_parts().map(|part| {
                let entity = ("entity", json!(part.subject.entity));
                // Its encoding sorts before its state, and would hide where that differs.
                let outcome = describe(&part.outcome).into_iter().rev().skip(2);
                outcome.chain([entity]).collect::<Value>()
            });
            vec![("ending", json!("atomic call")), ("parts", parts.collect())]
        }
        Ending::Suspend { effect, .. } => {
            vec![("ending", json!("inline effect")), ("effect", describe_effect(effect))]
        }
        other => vec![("ending", json!(format!("{other:?}")))],
    };
    parts.push(("digest of calls", json!(format!("{calls:?}"))));
    parts.push(("encoding", json!(encoded.escape_ascii().to_string())));
    parts
}

fn describe_commit(commit: &Commit) -> Vec<(&'static str, Value)> {
    let sends = commit.sends.iter().map(|send| {
        let (input, delay) = (parse(&send.body), format!("{:?}", send.delay));
        json!({"to": send.to, "handler": send.handler, "input": input, "delay": delay})
    });
    vec![
        ("ending", json!("commit")),
        ("state", parse(&commit.record.value)),
        ("result", parse(&commit.result)),
        ("events", parse(&commit.events)),
        ("sends", sends.collect()),
        ("effects", commit.effects.iter().map(describe_effect).collect()),
        ("version", json!(commit.record.version)),
        ("clock", json!(commit.record.at)),
    ]
}

fn describe_effect(effect: &Effect) -> Value {
    let (request, memo) = (parse(&effect.request), parse(&effect.memo));
    json!({"service": effect.service, "request": request, "memo": memo})
}

/// A flipped bit often leaves something that is no longer JSON, which is then shown as text.
fn parse(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap_or_else(|_| json!(String::from_utf8_lossy(bytes)))
}

fn cut(text: &str) -> String {
    match text.char_indices().nth(VALUE_CHARS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::request::Record;
    use crate::{Seal, Timestamp};

    fn commit(state: &'static str) -> Bytes {
        let entity = "account/alice".parse().unwrap();
        let record = Record::new(&entity, 1, 0, Timestamp(0), state.into());
        let (handler, events, sends, effects, findings) = Default::default();
        let commit =
            Commit { record, handler, events, result: "null".into(), sends, effects, findings };
        codec::encode(&Outcome::new(Ending::Commit(commit), Seal(0)))
    }

    fn compare(a: &[u8], b: &[u8]) -> Option<(String, String, String)> {
        let found = Difference::of_outcomes(&[(NodeId(1), a), (NodeId(2), b)])?;
        Some((found.place, found.values[0].1.clone(), found.values[1].1.clone()))
    }

    #[test]
    fn names_the_innermost_field_that_differs() {
        let found = compare(&commit(r#"{"a":1,"b":[1,2]}"#), &commit(r#"{"a":1,"b":[1]}"#));
        assert_eq!(found, Some(("state.b[1]".into(), "2".into(), ABSENT.into())));
        assert_eq!(compare(&commit("1"), &commit("1")), None);
    }

    #[test]
    fn shows_what_is_not_json_or_not_an_outcome() {
        assert_eq!(compare(&commit("{}"), &commit("{|")).unwrap().2, r#""{|""#);
        assert_eq!(compare(&commit("{}"), &[0xff]).unwrap().0, "ending");
    }

    #[test]
    fn names_the_first_call_that_differs() {
        let (a, b) = (["now".to_owned(), "send 1".to_owned()], ["now".to_owned()]);
        let found = Difference::of_calls(&[(NodeId(1), &a), (NodeId(2), &b)]).unwrap();
        assert_eq!((found.place.as_str(), found.values[1].1.as_str()), ("call 1", ABSENT));
    }
}
