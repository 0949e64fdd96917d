//! Drives one copy of one of a script's handlers.
//!
//! The script runs until it has no promise job left. Then the oldest call that has an answer is given
//! it, and the script runs again. So the order of promises depends only on the tape.

mod calls;
mod waits;

use std::cell::{Cell, OnceCell, RefCell};
use std::future::poll_fn;
use std::task::{Context, Poll};

use twinrun_handler::Error;
use twinrun_handler::runtime::{Bounced, Ended, JsonText, Runtime, StateSlot};
use twinrun_proto::outcome::Ending;

use self::waits::Wait;
use crate::effect::ScriptEffect;
use crate::engine::{Session, Thrown, Value};
use crate::exports::Export;
use crate::form::show;
use crate::manifest::{Handler, Kind};
use crate::program::Program;
use crate::state::ScriptState;

/// One of a script's own handlers.
pub struct Registered {
    pub state: ScriptState,
    pub effect: Option<ScriptEffect>,
    pub index: usize,
}

/// What the futures of an invocation's calls may borrow.
struct Setting<'a> {
    of: &'a Registered,
    runtime: Runtime,
    session: Session,
    slot: StateSlot<JsonText>,
}

struct Invocation<'a> {
    setting: &'a Setting<'a>,
    waits: RefCell<Vec<Wait<'a>>>,
    /// The object that the handler may change.
    state: Cell<Option<Value<'a>>>,
    /// Kept here, so that no `catch` can swallow it.
    error: OnceCell<Error>,
    /// Why the handler fails if it returns.
    commit_bar: OnceCell<String>,
}

impl Registered {
    fn program(&self) -> &Program {
        &self.state.program
    }

    pub fn handler(&self) -> &Handler {
        &self.program().manifest.handlers[self.index]
    }

    pub async fn run(&self, runtime: Runtime) -> Ended {
        let (session, slot) = (self.state.program.session(), StateSlot::default());
        let setting = &Setting { of: self, runtime, session, slot };
        let (waits, state, error, commit_bar) = Default::default();
        let invocation = Invocation { setting, waits, state, error, commit_bar };
        let returned = match setting.input()? {
            Ok(input) => invocation.drive(input).await,
            Err(why) => Err(why),
        };
        let concluded = match (returned, invocation.error.get()) {
            (_, Some(error)) => Ok(Err(error.clone())),
            (Ok(Ok(result)), None) => invocation.finish(result).map(Ok),
            (Ok(Err(thrown)), None) => error_of(thrown).map(Err),
            (Err(why), None) => Err(why),
        };
        drop(invocation);
        let Setting { runtime, slot, .. } = setting;
        match concluded {
            Ok(Err(error)) if self.handler().kind == Kind::Posting => {
                runtime.fail(format_args!("a posting cannot decline: {}", error.message()))
            }
            Ok(result) => runtime.conclude(&self.state, slot, result),
            Err(why) => runtime.fail(self.program().traces.locate(&why)),
        }
    }
}

impl Setting<'_> {
    /// The outer error ends the invocation as it is, and the inner one fails it.
    fn input(&self) -> Result<Result<Value<'_>, String>, Box<Ending>> {
        let Self { of, runtime, session, .. } = self;
        let (Handler { input: form, kind, .. }, locate) =
            (of.handler(), |loss| of.program().locate_loss(loss));
        let clients = |text: &[u8]| form.read(session, text).map_err(locate);
        let stored =
            |text: &[u8]| form.read_stored(session, text).map(|it| it.value).map_err(locate);
        Ok(match (kind, &of.effect) {
            (Kind::Query, _) => Ok(runtime.clients_input(clients)?),
            (Kind::Bounce, _) => bounced(runtime.bounce_input(|_, text| stored(text))?),
            (Kind::Outcome, Some(it)) => it.outcome(session, &runtime.outcome_input(it)?),
            (Kind::Repair, Some(it)) => it.outcome(session, &runtime.repair_input(it)?),
            _ => Ok(runtime.input(clients, |_, text| stored(text))?),
        })
    }
}

/// The runtime ends an invocation that passes a limit by unwinding, and does not know where the script was.
impl Drop for Setting<'_> {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Some(trace) = self.session.why_stopped()
        {
            self.runtime.add_to_failure(self.of.program().traces.locate(trace));
        }
    }
}

fn bounced(Bounced { to, input, reason }: Bounced<Value<'_>>) -> Result<Value<'_>, String> {
    let (session, bounced) = (input.session, input.session.object()?);
    bounced.set("to", session.string(to.as_str())?)?;
    bounced.set("input", input)?;
    bounced.set("reason", session.string(&reason)?)?;
    Ok(bounced)
}

/// What an uncaught exception ends its handler with, unless it is a bug.
fn error_of(thrown: Value) -> Result<Error, String> {
    match Export::EndingOf.call(thrown.session, &[thrown])?.defined() {
        Some(ending) => calls::error_named(ending, thrown.get("message")?),
        None => Err(Thrown::Value(thrown).describe()),
    }
}

impl<'a> Invocation<'a> {
    /// Gives what the handler has returned or thrown.
    async fn drive(&self, input: Value<'a>) -> Result<Result<Value<'a>, Value<'a>>, String> {
        let Setting { of, session, .. } = self.setting;
        let run = of.handler().run.expect("only the script's own handlers are registered");
        let returned = match run.call(session, self, &[input]) {
            Err(Thrown::Value(thrown)) => return Ok(Err(thrown)),
            other => other?,
        };
        poll_fn(|task| self.advance(returned, task)).await
    }

    fn advance(
        &self,
        returned: Value<'a>,
        task: &mut Context,
    ) -> Poll<Result<Result<Value<'a>, Value<'a>>, String>> {
        loop {
            self.setting.session.run_jobs(self)?;
            if let Some(settled) = returned.settled() {
                return Poll::Ready(Ok(settled));
            }
            std::task::ready!(self.settle_next(task))?;
        }
    }

    /// Gives the result's text, and leaves the state's in the slot.
    fn finish(&self, result: Value) -> Result<JsonText, String> {
        let Setting { of, session, slot, .. } = self.setting;
        if let Some(why) = self.commit_bar.get() {
            return Err(why.clone());
        }
        self.check_awaited()?;
        if let Some(reason) = session.unhandled_rejection() {
            let reason = Thrown::Value(reason).describe();
            return Err(format!("nothing awaited a promise that failed: {reason}"));
        }
        let result = match &of.handler().result {
            None => result,
            Some(form) => form
                .parse(result)
                .map_err(|it| format!("the result does not fit its schema: {it}"))?,
        };
        let result = show(result).map_err(|why| format!("cannot encode the result: {why}"))?;
        if let Some(state) = self.state.get() {
            let written = of.state.entity().state.write(state);
            slot.replace(Some(
                written.map_err(|it| format!("the state would not read back whole: {it}"))?,
            ));
        }
        Ok(result)
    }
}
