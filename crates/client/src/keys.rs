//! Idempotency keys that HTTP cannot carry as they are.
//!
//! A header loses the spaces round its value, and a URL loses a `.` or `..` segment. A key must mean
//! the same through every interface, so the spaces are dropped here too and the dots are refused.
//! Invocations may be stored under such keys, though, and a repeat of one must not run again. So
//! the key is first looked up exactly as it was given.

use std::sync::Arc;

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::names::{is_portable_key, portable_key};
use twinrun_proto::request::Request;

use crate::driver::{Callback, Driver};
use crate::{Answer, Error, Patience, Question, Topic};

pub(crate) fn submit(
    driver: &Arc<Driver>,
    question: Question,
    topic: Option<Topic>,
    patience: Patience,
    done: Callback,
) {
    let Some(lookup) = lookup_for(&question) else {
        return driver.submit(question, topic, patience, done);
    };
    // The driver keeps the callback, which must not keep the driver in turn.
    let (weak, began) = (Arc::downgrade(driver), driver.now());
    let go_on = move |stored: Result<_, _>| match stored.and_then(|it| resolve(question, &it)) {
        Ok(question) => {
            if let Some(driver) = weak.upgrade() {
                driver.submit(question, topic, patience.after(driver.now() - began), done);
            }
        }
        Err(error) => done(Err(error)),
    };
    driver.submit(lookup, None, patience, Box::new(go_on));
}

/// What to ask first, if the question's key is one of those.
fn lookup_for(question: &Question) -> Option<Question> {
    let (entity, key) = match question {
        Question::Invoke(request) => (request.entity(), request.idempotency_key()?),
        Question::Recall { entity, key, .. } | Question::Cancel { entity, key, .. } => {
            (entity, &**key)
        }
        _ => return None,
    };
    (!is_portable_key(key)).then(|| Question::Recall {
        entity: entity.clone(),
        key: key.into(),
        reach: None,
    })
}

/// The question to put, given the answer to its lookup.
fn resolve(question: Question, stored: &Answer) -> Result<Question, Error> {
    Ok(match (question, stored) {
        (Question::Invoke(request), Answer::Unused) => {
            let key = portable_key(request.idempotency_key().unwrap_or_default())?;
            let Request { subject, handler, body, trace, .. } = request.decode();
            let mut portable = EncodedRequest::of_call(subject.entity, key, &handler, &body);
            portable.set_token(request.token().copied());
            Question::Invoke(portable.traced(trace.as_deref()))
        }
        (Question::Recall { entity, key, reach }, Answer::Unused) => {
            Question::Recall { entity, key: portable_key(&key)?.into(), reach }
        }
        (Question::Cancel { entity, key, reach }, Answer::Unused) => {
            Question::Cancel { entity, key: portable_key(&key)?.into(), reach }
        }
        (question, _) => question,
    })
}

#[test]
fn a_key_keeps_its_spelling_only_if_an_invocation_is_stored_under_it() {
    use twinrun_proto::client::Sends;
    use twinrun_proto::proof::{Conclusion, End};

    let entity = twinrun_proto::Entity::new("account", "alice").unwrap();
    let invoke = |key| crate::Invocation::new(entity.clone(), "deposit", key, &1).unwrap().into();
    let (request, end) = (Default::default(), End::Declined { reason: "no".into() });
    let conclusion = Conclusion { request, attempts: 1, end, orphans: Vec::new() };
    let stored = Answer::Concluded(crate::Outcome { conclusion, sends: Sends::Committed });
    let sent = |key, answer| match resolve(invoke(key), answer) {
        Ok(Question::Invoke(it)) if it.is_intact() => it.idempotency_key().map(String::from),
        _ => None,
    };
    for (key, if_unused) in [("k ", Some("k")), ("  a b", Some("a b")), (" ", None), ("..", None)] {
        assert!(lookup_for(&invoke(key)).is_some(), "{key:?}");
        assert_eq!(sent(key, &stored).as_deref(), Some(key));
        assert_eq!(sent(key, &Answer::Unused).as_deref(), if_unused);
    }
    assert!(["k", "a b", "...", "é\u{a0}"].iter().all(|key| lookup_for(&invoke(key)).is_none()));
}
