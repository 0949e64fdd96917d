//! Passes a handler's calls on to the runtime.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::de::value::StrDeserializer;
use twinrun_handler::runtime::{HandlerName, Invoker, JsonText, Loss, Receiver};
use twinrun_handler::{Error, Timestamp};

use super::{Invocation, Setting};
use crate::effect::ScriptEffect;
use crate::engine::{ARGUMENTS, Host, Kind, Value};
use crate::exports::Op;
use crate::form::{Form, show};
use crate::manifest::{Handler, Manifest};
use crate::state::ScriptState;
use crate::{http, utilities};

impl Host for Invocation<'_> {
    fn answer<'s>(&'s self, arguments: [Value<'s>; ARGUMENTS]) -> Result<Value<'s>, String> {
        let setting @ Setting { of, runtime, session, .. } = self.setting;
        let [op, first, second, third, fourth, fifth, sixth] = arguments;
        let Some(op) = Op::numbered(op) else { return utilities::answer(arguments) };
        let text_if_any =
            |text: Option<&str>| text.map_or(Ok(session.undefined()), |it| session.string(it));
        match op {
            Op::End => {
                let error = error_named(first, second)?;
                self.error.get_or_init(|| error);
                return Err(String::new());
            }
            Op::BarCommit => _ = self.commit_bar.set(first.to_text()?),
            Op::Key => return Ok(session.string(runtime.entity().key())?),
            Op::IdempotencyKey => return Ok(text_if_any(runtime.idempotency_key())?),
            Op::Caller => {
                return Ok(text_if_any(runtime.caller().map(|it| it.to_string()).as_deref())?);
            }
            Op::Now => return Ok(session.number(runtime.now().0 as f64)),
            Op::Random => return Ok(session.number(runtime.random())),
            Op::RandomBelow => {
                let count = whole(first).ok().filter(|it| *it > 0);
                let count =
                    count.ok_or("cx.randomRange needs two integers, the lower one first")?;
                return Ok(session.number(runtime.random_range(0..count) as f64));
            }
            Op::Emit => {
                runtime.emit(&show(first).map_err(|why| format!("cannot encode an event: {why}"))?)
            }
            Op::State => return self.take_state(),
            Op::Shared => {
                let index = place(first, &setting.manifest().entities)?;
                return self.read_shared(ScriptState { index, ..of.state.clone() }, text(second)?);
            }
            Op::Send => {
                let (to, key) = (setting.handler(first)?, text(second)?);
                let input = write("a send's input", &to.input, third)?;
                let held = runtime.send(
                    setting.receiver(to, &key),
                    setting.name(to, Invoker::Send),
                    &input,
                );
                if let Some(bounce) = fourth.defined() {
                    let bounce = setting.handler(bounce)?;
                    // Otherwise the refund would be parked, when it is too late to refuse the payment.
                    if !bounce.input.has_schema_of(&to.input) {
                        let returned = bounce.input.read_whole(session, input.as_str().as_bytes());
                        returned.map_err(|loss| lossy("a bounce's input", loss))?;
                    }
                    held.bounce(setting.own_name(bounce, Invoker::Bounce)?);
                }
                match (fifth.defined(), sixth.defined()) {
                    (None, None) => {}
                    (Some(delay), None) => held.delay(duration(delay)?),
                    (None, Some(time)) => held.delay_until(timestamp(time)?),
                    _ => return Err("a send has both `after` and `at`".into()),
                }
            }
            Op::Post => {
                let (to, key) = (setting.handler(first)?, text(second)?);
                let input = write("a posting's input", &to.input, third)?;
                runtime.post(
                    setting.receiver(to, &key),
                    setting.name(to, Invoker::Posting),
                    &input,
                );
            }
            Op::SendAfter | Op::SendAt => {
                let to = setting.handler(first)?;
                let (name, input) = (
                    setting.own_name(to, Invoker::Send)?,
                    write("a timer's input", &to.input, third)?,
                );
                let timer = match op {
                    Op::SendAt => runtime.send_at(timestamp(second)?, name, &input),
                    _ => runtime.send_after(duration(second)?, name, &input),
                };
                return Ok(session.string(&timer.to_string())?);
            }
            Op::Cancel => runtime.cancel(id("a timer", first)?),
            Op::Call => {
                let to = setting.handler(first)?;
                return self.call(to, &text(second)?, &write("a call's input", &to.input, third)?);
            }
            Op::Lookup => {
                let lookups = &setting.manifest().lookups;
                return self
                    .look_up(&lookups[place(first, lookups)?], http::request(second, "GET")?);
            }
            Op::Effect | Op::EffectNow => {
                let index = place(first, &setting.manifest().effects)?;
                let (program, request) =
                    (of.state.program.clone(), Some(http::request(third, "POST")?));
                let kind = ScriptEffect { program, index, request };
                let effect = write("an effect", &kind.effect().input, second)?;
                let on_outcome = setting.handler_of_effect(fourth, index)?;
                if matches!(op, Op::EffectNow) {
                    return self.effect_now(
                        kind,
                        effect,
                        [on_outcome, setting.handler_of_effect(fifth, index)?],
                    );
                }
                runtime.effect(&kind, &effect, setting.name(on_outcome, Invoker::Outcome));
            }
            Op::NextEffectId => return Ok(session.string(&runtime.next_effect_id().to_string())?),
            Op::Settle => match second.kind() {
                Kind::Bool(performed) => runtime.settle(id("an effect", first)?, performed),
                _ => return Err("cx.settle needs true or false".into()),
            },
            Op::Sleep => return self.sleep(runtime.sleep(duration(first)?)),
            Op::TimeOut => return self.sleep(runtime.time_out(duration(first)?)),
            Op::Withdraw => self.withdraw(first, second),
            _ => return utilities::answer(arguments),
        }
        Ok(session.undefined())
    }
}

impl<'a> Setting<'a> {
    fn manifest(&self) -> &'a Manifest {
        &self.of.program().manifest
    }

    fn handler(&self, index: Value) -> Result<&'a Handler, String> {
        let handlers = &self.manifest().handlers;
        Ok(&handlers[place(index, handlers)?])
    }

    /// The handler of one effect would judge another's answers by its own rules.
    fn handler_of_effect(&self, index: Value, effect: usize) -> Result<&'a Handler, String> {
        let handler = self.own(self.handler(index)?)?;
        let is_its = handler.effect == Some(effect);
        is_its
            .then_some(handler)
            .ok_or_else(|| format!("{} is declared for another effect", handler.name))
    }

    /// The runtime would take this entity's handler of the same name.
    fn own<'h>(&self, handler: &'h Handler) -> Result<&'h Handler, String> {
        let is_own = handler.entity == self.of.state.index;
        is_own
            .then_some(handler)
            .ok_or_else(|| format!("{} is another entity type's", handler.name))
    }

    fn own_name(&self, handler: &Handler, invoker: Invoker) -> Result<HandlerName<'_>, String> {
        Ok(self.name(self.own(handler)?, invoker))
    }

    pub(super) fn name(&self, handler: &Handler, invoker: Invoker) -> HandlerName<'_> {
        self.runtime.handler_named(self.kind_of(handler), &handler.name, invoker)
    }

    pub(super) fn receiver<'k>(&self, handler: &Handler, key: &'k str) -> Receiver<'k>
    where
        'a: 'k,
    {
        self.runtime.receiver(self.kind_of(handler), key)
    }

    fn kind_of(&self, handler: &Handler) -> &'a str {
        &self.manifest().entities[handler.entity].name
    }
}

pub fn error_named(ending: Value, message: Value) -> Result<Error, String> {
    let message = message.to_text()?;
    Ok(match &*ending.to_text()? {
        "decline" => Error::decline(message),
        "retry" => Error::retry(message),
        _ => Error::bad_request(message),
    })
}

fn write(what: &str, form: &Form, value: Value) -> Result<JsonText, String> {
    form.write(value).map_err(|loss| lossy(what, loss))
}

fn lossy(what: &str, loss: Loss) -> String {
    format!("{what} would not read back whole: {loss}")
}

/// Money must not go to the key "undefined".
fn text(value: Value) -> Result<String, String> {
    let mut text = Vec::new();
    value.append_text(&mut text)?;
    let text = String::from_utf8(text).ok().filter(|_| value.kind() == Kind::String);
    text.ok_or_else(|| "a key or an ID must be a well-formed string".into())
}

fn id<T: DeserializeOwned>(of: &str, value: Value) -> Result<T, String> {
    T::deserialize(StrDeserializer::<serde::de::value::Error>::new(&text(value)?))
        .map_err(|_| format!("that is not the ID of {of}"))
}

fn whole(value: Value) -> Result<u64, String> {
    match value.kind() {
        Kind::Number(it) if it == it as u64 as f64 => Ok(it as u64),
        _ => Err(format!("{} is not a whole number", value.to_text()?)),
    }
}

fn place<T>(index: Value, among: &[T]) -> Result<usize, String> {
    let index = whole(index).ok().map(|it| it as usize).filter(|it| *it < among.len());
    index.ok_or_else(|| "that is not a handler, an entity type, a lookup or an effect".into())
}

/// From milliseconds.
fn duration(value: Value) -> Result<Duration, String> {
    match value.kind() {
        Kind::Number(ms) if (0.0..1e15).contains(&ms) => {
            Ok(Duration::from_micros((ms * 1e3).round() as u64))
        }
        _ => Err(format!("{} is not a number of milliseconds from 0 up", value.to_text()?)),
    }
}

/// From milliseconds since 1970.
fn timestamp(value: Value) -> Result<Timestamp, String> {
    duration(value).map(|since| Timestamp::default() + since)
}
