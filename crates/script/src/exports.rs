//! The functions that a script hands to its engine, and the names of the calls that it can make.

use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer, U32Deserializer};

use crate::engine::{Host, Kind, Session, Thrown, Value};
use crate::utilities::Utilities;

/// Those that every script has, in the order of `sdk/src/engine/index.ts`.
#[derive(Clone, Copy)]
pub enum Export {
    Describe,
    BigInt,
    Freeze,
    NewDeclined,
    NewUnavailable,
    EndingOf,
    Explain,
}

/// Any of them, by its place.
#[derive(Clone, Copy, PartialEq, Deserialize)]
pub struct Function(u32);

impl Export {
    pub fn call<'s>(self, session: &'s Session, with: &[Value]) -> Result<Value<'s>, Thrown<'s>> {
        Function(self as u32).call(session, &Utilities, with)
    }
}

impl Function {
    pub fn call<'s>(
        self,
        session: &'s Session,
        host: &dyn Host,
        with: &[Value],
    ) -> Result<Value<'s>, Thrown<'s>> {
        session.call(host, session.exports().at(self.0)?, with)
    }

    /// For a function that may only compute.
    pub fn compute<'s>(self, with: &[Value<'s>]) -> Result<Value<'s>, Thrown<'s>> {
        self.call(with[0].session, &Utilities, with)
    }
}

/// A script asks for the number of each of these as it loads. `sdk/src/host.ts` has their arguments.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Op {
    Log,
    Fail,
    KeyFault,
    EncodeText,
    DecodeText,
    Digest,
    ParseUrl,
    ParseQuery,
    WriteQuery,
    // The rest need an invocation.
    End,
    BarCommit,
    Key,
    IdempotencyKey,
    Caller,
    Now,
    Random,
    RandomBelow,
    Emit,
    State,
    Shared,
    Send,
    Post,
    SendAfter,
    SendAt,
    Cancel,
    Call,
    Lookup,
    Effect,
    EffectNow,
    NextEffectId,
    Settle,
    Sleep,
    TimeOut,
    Withdraw,
}

impl Op {
    pub fn named(name: &str) -> Option<Self> {
        Self::deserialize(StrDeserializer::<Error>::new(name)).ok()
    }

    #[inline]
    pub fn numbered(number: Value) -> Option<Self> {
        let Kind::Number(number) = number.kind() else { return None };
        Self::deserialize(U32Deserializer::<Error>::new(number as u32)).ok()
    }
}
