//! The calls that give a script a promise.

use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use twinrun_handler::Unavailable;
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_handler::runtime::{Invoker, JsonText, LOOKUP_TIME};

use super::{Invocation, Setting};
use crate::effect::ScriptEffect;
use crate::engine::{Promise, Thrown, Value};
use crate::exports::Export;
use crate::http;
use crate::json::{Shape, decode};
use crate::manifest::{Handler, Kind, Lookup};
use crate::state::ScriptState;

pub struct Wait<'a> {
    promise: Promise<'a>,
    answer: LocalBoxFuture<'a, Result<Answer<'a>, String>>,
    call: Call,
    is_given_up: bool,
}

/// With its name in `cx`.
#[derive(Clone, Copy)]
enum Call {
    /// It changes nothing, so a timeout may give it up.
    Read(&'static str),
    Write(&'static str),
}

enum Answer<'a> {
    Value(Value<'a>),
    State(Value<'a>),
    Declined(String),
    Unavailable(String),
}

impl<'a> Invocation<'a> {
    /// Settles the promise of the oldest call that has an answer.
    pub(super) fn settle_next(&self, task: &mut Context) -> Poll<Result<(), String>> {
        let (session, mut waits) = (&self.setting.session, self.waits.take());
        if waits.is_empty() {
            return Poll::Ready(
                Err("the handler awaits a promise that nothing will settle".into()),
            );
        }
        let ready = waits.iter_mut().enumerate().find_map(|(at, wait)| {
            match wait.answer.poll_unpin(task) {
                Poll::Ready(answer) => Some((at, answer)),
                Poll::Pending => None,
            }
        });
        let ready = ready.map(|(at, answer)| (waits.remove(at).promise, answer));
        self.waits.replace(waits);
        let Some((Promise { resolve, reject, .. }, answer)) = ready else { return Poll::Pending };
        let error = |new: Export, why: String| new.call(session, &[session.string(&why)?]);
        let (settle, value) = match answer? {
            Answer::Value(value) => (resolve, value),
            Answer::State(state) if self.setting.of.handler().kind == Kind::Query => {
                (resolve, Export::Freeze.call(session, &[state])?)
            }
            Answer::State(state) => {
                self.state.set(Some(state));
                (resolve, state)
            }
            Answer::Declined(reason) => (reject, error(Export::NewDeclined, reason)?),
            Answer::Unavailable(why) => (reject, error(Export::NewUnavailable, why)?),
        };
        session.call(self, settle, &[value])?;
        Poll::Ready(Ok(()))
    }

    /// Any code may still wait behind a call, such as a debit or a decline, and the rest must not commit without it.
    pub(super) fn check_awaited(&self) -> Result<(), String> {
        match self.waits.borrow().iter().find(|it| !it.is_given_up).map(|it| it.call) {
            Some(Call::Write(name)) => {
                Err(format!("the handler returned without awaiting cx.{name}()"))
            }
            Some(Call::Read(name)) => Err(format!(
                "the handler returned without awaiting cx.{name}(); await it, or pass that very promise to cx.timeout"
            )),
            None => Ok(()),
        }
    }

    /// Ends a timeout. Only a call's own promise is given up, as nothing tells which calls are behind another.
    pub(super) fn withdraw(&self, sleep: Value, timed: Value) {
        let mut waits = self.waits.borrow_mut();
        waits.retain(|it| !it.promise.promise.is(sleep));
        for wait in waits.iter_mut().filter(|it| it.promise.promise.is(timed)) {
            wait.is_given_up = matches!(wait.call, Call::Read(_));
        }
    }

    fn wait(
        &self,
        call: Call,
        answer: impl Future<Output = Result<Answer<'a>, String>> + 'a,
    ) -> Result<Value<'a>, String> {
        let promise = self.setting.session.promise()?;
        let given = promise.promise;
        let answer = answer.boxed_local();
        self.waits.borrow_mut().push(Wait { promise, answer, call, is_given_up: false });
        Ok(given)
    }

    pub(super) fn take_state(&self) -> Result<Value<'a>, String> {
        let Setting { of, runtime, session, slot } = self.setting;
        self.wait(
            Call::Write("state"),
            of.state.take(runtime, slot, session).map(|it| it.map(Answer::State)),
        )
    }

    pub(super) fn read_shared(&self, of: ScriptState, key: String) -> Result<Value<'a>, String> {
        let Setting { runtime, session, .. } = self.setting;
        self.wait(Call::Read("shared"), async move {
            let state = of.value_of(session, &*runtime.shared(&of, &key).await)?;
            Ok(Answer::Value(Export::Freeze.call(session, &[state])?))
        })
    }

    pub(super) fn sleep(&self, sleep: impl Future<Output = ()> + 'a) -> Result<Value<'a>, String> {
        let nothing = self.setting.session.undefined();
        self.wait(Call::Read("sleep"), sleep.map(move |()| Ok(Answer::Value(nothing))))
    }

    pub(super) fn call(
        &self,
        to: &'a Handler,
        key: &str,
        input: &JsonText,
    ) -> Result<Value<'a>, String> {
        let Setting { runtime, session, .. } = self.setting;
        let (receiver, name) =
            (self.setting.receiver(to, key), self.setting.name(to, Invoker::Send));
        self.wait(
            Call::Write("call"),
            runtime.call(receiver, name, input).map(move |called| {
                Ok(match (called, &to.result) {
                    (Err(declined), _) => Answer::Declined(declined.reason),
                    (Ok(text), None) => Answer::Value(decode(session, Shape::exact(), &text)?),
                    (Ok(text), Some(form)) => {
                        Answer::Value(form.read(session, &text).map_err(|it| {
                            format!("the result of {} does not fit its schema: {it}", to.name)
                        })?)
                    }
                })
            }),
        )
    }

    pub(super) fn look_up(
        &self,
        of: &'a Lookup,
        request: HttpRequest,
    ) -> Result<Value<'a>, String> {
        let Setting { runtime, session, .. } = self.setting;
        let timeout = of.timeout.map_or(LOOKUP_TIME, Duration::from_millis);
        // The outer error counts as the lookup's failure, and the inner one fails the handler.
        let interpret = move |answer: HttpResponse| match http::answer(session, &of.answer, &answer)
            .and_then(|it| of.interpret.compute(&[it]))
        {
            Ok(value) => Ok(Ok(value)),
            Err(Thrown::Value(thrown)) => match super::error_of(thrown) {
                Ok(error) => Err(Unavailable::new(error.message())),
                Err(why) => Ok(Err(why)),
            },
            Err(stopped) => Ok(Err(stopped.describe())),
        };
        self.wait(
            Call::Read("lookup"),
            runtime.lookup(&of.service, timeout, request, interpret).map(|it| match it {
                Ok(value) => value.map(Answer::Value),
                Err(why) => Ok(Answer::Unavailable(why.to_string())),
            }),
        )
    }

    pub(super) fn effect_now(
        &self,
        of: ScriptEffect,
        effect: JsonText,
        [late, orphaned]: [&'a Handler; 2],
    ) -> Result<Value<'a>, String> {
        let Setting { of: own, runtime, session, .. } = self.setting;
        let kind = &own.state.entity().name;
        let judged = runtime.effect_now(&of, effect, move |runtime| {
            [
                runtime.handler_named(kind, &late.name, Invoker::Outcome),
                runtime.handler_named(kind, &orphaned.name, Invoker::Repair),
            ]
        });
        self.wait(
            Call::Write("effectNow"),
            judged.map(move |it| of.outcome(session, &it).map(Answer::Value)),
        )
    }
}
