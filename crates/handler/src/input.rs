//! How each kind of handler gets its input.

use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserializer, Serialize};
use twinrun_proto::codec;
use twinrun_proto::effect::{Findings, News, Notice};
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::Bounce;

use crate::context::Bounced;
use crate::error::{Result, refuse};
use crate::invocation::Invocation;
use crate::outside::{Effect, Finding, Outcome, rule};
use crate::{lossless, wire};

/// Decodes a request's body, or says how the invocation ends without the user's code.
pub(crate) type Decode<I> = fn(&Invocation) -> Result<I, Box<Ending>>;

pub(crate) fn json_input<I: Serialize + DeserializeOwned + 'static>(
    invocation: &Invocation,
) -> Result<I, Box<Ending>> {
    let request = &invocation.step.request;
    match request.subject.purpose() {
        None => crate::key::from_client(|| client_input(&request.body)),
        Some(_) => stored(invocation, &request.body),
    }
}

pub(crate) fn query_input<I: DeserializeOwned>(invocation: &Invocation) -> Result<I, Box<Ending>> {
    crate::key::from_client(|| client_input(&invocation.step.request.body))
}

/// Another build may have written this text. Its send is parked until a build can read all of it.
fn stored<T: Serialize + DeserializeOwned + 'static>(
    invocation: &Invocation,
    text: &[u8],
) -> Result<T, Box<Ending>> {
    invocation.registry().upgrades().read::<T, T>(text, lossless::read).map_err(malformed)
}

fn client_input<I: DeserializeOwned>(body: &[u8]) -> Result<I, Box<Ending>> {
    if body.starts_with(b"[") && is_struct::<I>() {
        return Err(malformed("expected an object, not an array"));
    }
    // Tracking the path slows decoding, so only an input that failed pays for it.
    twinrun_proto::json::decode(body).map_err(|_| malformed(lossless::locate::<I>(body)))
}

/// Serde would fill a struct from an array, by position, and so take `[5]` for `{"amount": 5}`.
fn is_struct<I: DeserializeOwned>() -> bool {
    struct Probe<'a>(&'a mut bool);

    impl<'de> Deserializer<'de> for Probe<'_> {
        type Error = serde::de::value::Error;

        fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
            Err(serde::de::Error::custom("only a probe"))
        }

        fn deserialize_struct<V: Visitor<'de>>(
            self,
            _: &'static str,
            _: &'static [&'static str],
            visitor: V,
        ) -> Result<V::Value, Self::Error> {
            *self.0 = true;
            self.deserialize_any(visitor)
        }

        serde::forward_to_deserialize_any! {
            bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf
            option unit unit_struct newtype_struct seq tuple tuple_struct map enum identifier
            ignored_any
        }
    }

    let mut is_struct = false;
    _ = I::deserialize(Probe(&mut is_struct));
    is_struct
}

pub(crate) fn bounce_input<I: Serialize + DeserializeOwned + 'static>(
    invocation: &Invocation,
) -> Result<Bounced<I>, Box<Ending>> {
    let Bounce { to, body, reason, .. } = binary(invocation)?;
    Ok(Bounced { to, input: stored(invocation, &body)?, reason })
}

/// The user's code runs only on news that decides the effect. Any other ends in a ruling.
pub(crate) fn outcome_input<E: Effect>(invocation: &Invocation) -> Result<Outcome<E>, Box<Ending>> {
    let Notice { memo, news } = notice::<E>(invocation)?;
    let ruling = match &news {
        News::Answered(answer) | News::AnsweredAmongOthers(answer) => {
            let is_sole = matches!(news, News::Answered(_));
            Some(rule::<E>(answer, invocation.clock.get())).filter(|it| !it.is_decisive(is_sole))
        }
        News::AnsweredAfterSettlement { answer, .. } => {
            Some(rule::<E>(answer, invocation.clock.get()))
        }
        News::Settled { .. } | News::Unknown => None,
    };
    ruling.map_or_else(|| outcome(invocation, &memo, &news), |it| Err(Box::new(Ending::Rule(it))))
}

pub(crate) fn repair_input<E: Effect>(invocation: &Invocation) -> Result<Outcome<E>, Box<Ending>> {
    let Notice { memo, news } = notice::<E>(invocation)?;
    outcome(invocation, &memo, &news)
}

/// Another build may have stored the answer. It is parked, unjudged, until a build can read all of it.
fn notice<E: Effect>(invocation: &Invocation) -> Result<Notice, Box<Ending>> {
    let mut notice: Notice = binary(invocation)?;
    if let News::Answered(answer)
    | News::AnsweredAmongOthers(answer)
    | News::AnsweredAfterSettlement { answer, .. } = &mut notice.news
    {
        let upgraded = wire::upgraded::<E::Answer>(answer, invocation.registry().upgrades());
        if let Some(upgraded) = upgraded.map_err(|why| malformed(why.in_answer_of(E::SERVICE)))? {
            *answer = upgraded;
        }
    }
    Ok(notice)
}

fn outcome<E: Effect>(
    invocation: &Invocation,
    memo: &[u8],
    news: &News,
) -> Result<Outcome<E>, Box<Ending>> {
    let judged = |answer, is_sole| {
        (Finding::of(rule::<E>(answer, invocation.clock.get()), is_sole), Some(answer))
    };
    let (finding, answer) = match news {
        News::Answered(answer) => judged(answer, true),
        News::AnsweredAmongOthers(answer) => judged(answer, false),
        News::Settled { performed } => (Finding::settled(*performed), None),
        News::Unknown | News::AnsweredAfterSettlement { .. } => (Finding::Unknown, None),
    };
    invocation.writes.borrow_mut().note_finding(Findings::NOTIFIED, finding);
    Ok(Outcome::new(stored(invocation, memo)?, finding, answer))
}

fn binary<T: DeserializeOwned>(invocation: &Invocation) -> Result<T, Box<Ending>> {
    codec::decode(&invocation.step.request.body).map_err(malformed)
}

fn malformed(cause: impl std::fmt::Display) -> Box<Ending> {
    Box::new(refuse(Refusal::BadRequest, format_args!("bad input: {cause}")))
}
