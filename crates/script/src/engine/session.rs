//! One use of an engine, which starts from the snapshot and leaves nothing behind.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::panic::resume_unwind;
use std::ptr;
use std::rc::Rc;

use rquickjs_sys::*;

use super::callbacks::{self, Host};
use super::heap::{ALLOCATED_BYTES, HELD_BYTES, Image};
use super::{Code, Engine, Value};

/// So many promise jobs count as one of the engine's polls, as a job costs far more than a step.
const JOBS_IN_A_POLL: u32 = 1000;
const MOST_ARGUMENTS: usize = 4;

/// Clones are the same session.
#[derive(Clone)]
pub struct Session {
    pub(super) engine: Rc<Engine>,
    pub(super) seat: Rc<Seat>,
}

/// What a session has outside the heap.
#[derive(Default)]
pub(super) struct Seat {
    /// Its changes, while another session has the heap.
    image: Cell<Option<Image>>,
    /// Whether C code of this session is on the stack.
    is_running: Cell<bool>,
    pub polls: Cell<u32>,
    jobs: Cell<u32>,
    /// Why it was stopped, and where. No `catch` undoes that.
    pub stopped: OnceCell<String>,
    pub panic: Cell<Option<Box<dyn Any + Send>>>,
    /// The rejected promises that nothing has awaited, each with its reason.
    pub unhandled: RefCell<Vec<(JSValue, JSValue)>>,
    aside: Cell<Option<JSValue>>,
}

#[derive(Clone, Copy)]
pub enum Thrown<'s> {
    Value(Value<'s>),
    /// The session was stopped for good, by its host or by a limit.
    Stopped(&'s str),
}

/// A new promise, with the functions that settle it.
pub struct Promise<'s> {
    pub promise: Value<'s>,
    pub resolve: Value<'s>,
    pub reject: Value<'s>,
}

impl Thrown<'_> {
    /// Its text, and then its stack trace if it has one.
    pub fn describe(self) -> String {
        match self {
            Self::Stopped(why) => why.into(),
            Self::Value(value) => {
                let text = value.to_text().unwrap_or_else(|_| "a value with no text".into());
                format!("{text}\n{}", value.stack())
            }
        }
    }
}

impl Session {
    pub(super) fn new(engine: Rc<Engine>) -> Self {
        Self { engine, seat: Rc::default() }
    }

    pub fn exports(&self) -> Value<'_> {
        self.wrap(self.engine.exports.get())
    }

    /// The host answers the calls that the script makes meanwhile.
    pub fn call<'s>(
        &'s self,
        host: &dyn Host,
        function: Value,
        arguments: &[Value],
    ) -> Result<Value<'s>, Thrown<'s>> {
        let (function, mut raw) = (self.raw(function), [JS_UNDEFINED; MOST_ARGUMENTS]);
        let raw = &mut raw[..arguments.len()];
        raw.iter_mut().zip(arguments).for_each(|(raw, it)| *raw = self.raw(*it));
        // SAFETY: the values are this session's, and the call only borrows them.
        self.run(Some(host), |context| unsafe {
            JS_Call(context, function, JS_UNDEFINED, raw.len() as _, raw.as_mut_ptr())
        })
    }

    /// Runs promise jobs until none is left.
    pub fn run_jobs(&self, host: &dyn Host) -> Result<(), Thrown<'_>> {
        let Seat { jobs, polls, stopped, .. } = &*self.seat;
        let ran = self.run(Some(host), |_| {
            while stopped.get().is_none() {
                // SAFETY: the session has the heap.
                match unsafe { JS_ExecutePendingJob(self.engine.runtime, &mut ptr::null_mut()) } {
                    0 => break,
                    1 => jobs.set(jobs.get() + 1),
                    _ => return JS_EXCEPTION,
                }
                polls.set(polls.get() + u32::from(jobs.get().is_multiple_of(JOBS_IN_A_POLL)));
            }
            JS_UNDEFINED
        });
        ran.map(drop)
    }

    pub fn promise(&self) -> Result<Promise<'_>, Thrown<'_>> {
        let mut settle = [JS_UNDEFINED; 2];
        // SAFETY: it writes two functions.
        let promise =
            self.run(None, |it| unsafe { JS_NewPromiseCapability(it, &raw mut settle[0]) })?;
        Ok(Promise { promise, resolve: self.wrap(settle[0]), reject: self.wrap(settle[1]) })
    }

    /// The reason of the first rejected promise that nothing has awaited.
    pub fn unhandled_rejection(&self) -> Option<Value<'_>> {
        self.seat.unhandled.borrow().first().map(|(_, reason)| self.wrap(*reason))
    }

    /// With the stack trace. If its host has unwound, it is only that.
    pub fn why_stopped(&self) -> Option<&str> {
        self.seat.stopped.get().map(String::as_str)
    }

    /// Lets an argument outlive its call.
    pub fn hold(&self, value: Value) -> Value<'_> {
        // SAFETY: the value is this session's.
        self.wrap(unsafe { JS_DupValue(self.context(), self.raw(value)) })
    }

    /// Keeps a value for [`Self::take_aside`], past code that cannot pass it on.
    pub fn set_aside(&self, value: Value) {
        self.seat.aside.set(Some(self.raw(self.hold(value))));
    }

    pub fn take_aside(&self) -> Option<Value<'_>> {
        self.seat.aside.take().map(|it| self.wrap(it))
    }

    /// Runs a script, which finds the host in the global `__host`. Gives the global object.
    pub(super) fn load(&self, Code(code): &Code, host: &dyn Host) -> Result<Value<'_>, Thrown<'_>> {
        // SAFETY: the bytecode is what this very QuickJS has written.
        unsafe {
            let global = self.run(None, |it| JS_GetGlobalObject(it))?;
            let prototype = global.get("Object")?.get("prototype")?;
            self.engine.object_prototype.set(self.raw(prototype));
            global.set("__host", self.run(None, |it| callbacks::host_function(it))?)?;
            let (length, flags) = (code.len() as _, JS_READ_OBJ_BYTECODE as _);
            let code = self.run(None, |it| JS_ReadObject(it, code.as_ptr(), length, flags))?;
            self.run(Some(host), |it| JS_EvalFunction(it, self.raw(code)))?;
            self.run_jobs(host)?;
            self.unhandled_rejection().map_or(Ok(global), |it| Err(Thrown::Value(it)))
        }
    }

    /// Makes a call of C that may run the script or throw, and that gives a reference to its result.
    #[inline]
    pub(super) fn run(
        &self,
        host: Option<&dyn Host>,
        call: impl FnOnce(*mut JSContext) -> JSValue,
    ) -> Result<Value<'_>, Thrown<'_>> {
        let (context, was_running) = (self.context(), self.seat.is_running.replace(true));
        if !was_running {
            // The depth at which a script overflows must not depend on its caller's.
            // SAFETY: the session has the heap.
            unsafe { JS_UpdateStackTop(self.engine.runtime) };
        }
        let result = callbacks::serving(self, host, || call(context));
        self.seat.is_running.set(was_running);
        self.checked(result)
    }

    #[inline]
    pub(super) fn checked(&self, result: JSValue) -> Result<Value<'_>, Thrown<'_>> {
        // SAFETY: this reads only the tag.
        let has_thrown = unsafe { JS_IsException(result) };
        if has_thrown || self.seat.stopped.get().is_some() || self.engine.heap.is_exhausted() {
            return Err(self.failure(has_thrown));
        }
        Ok(self.wrap(result))
    }

    pub(super) fn check_limits(&self) -> Result<(), Thrown<'_>> {
        self.checked(JS_UNDEFINED).map(drop)
    }

    #[cold]
    fn failure(&self, has_thrown: bool) -> Thrown<'_> {
        if let Some(panic) = self.seat.panic.take() {
            resume_unwind(panic);
        }
        // SAFETY: the session has the heap.
        let thrown = has_thrown.then(|| self.wrap(unsafe { JS_GetException(self.context()) }));
        if let Some(limit) = self.broken_memory_limit() {
            self.stop(&limit, thrown);
        }
        let stopped = self.seat.stopped.get().map(|why| Thrown::Stopped(why));
        stopped.or(thrown.map(Thrown::Value)).expect("it has thrown or has been stopped")
    }

    pub(super) fn broken_memory_limit(&self) -> Option<String> {
        self.engine.heap.is_exhausted().then(|| {
            let (held, allocated) = (HELD_BYTES >> 20, ALLOCATED_BYTES >> 20);
            format!("the handler passed the limit of {held} MiB held, or {allocated} MiB allocated")
        })
    }

    /// Only the first reason counts. `error` tells where the script was.
    pub(super) fn stop(&self, why: &str, error: Option<Value>) {
        if self.seat.stopped.get().is_none() {
            let stack = error.map(Value::stack).unwrap_or_default();
            self.seat.stopped.get_or_init(|| format!("{why}\n{stack}"));
            // `new Promise` catches even the error that stops a script, so no function may be entered again.
            // SAFETY: the session has the heap.
            unsafe { JS_SetMaxStackSize(JS_GetRuntime(self.context()), 1) };
        }
    }

    /// Gives this session the heap. Whoever had it and still waits is saved first.
    #[inline]
    pub(super) fn context(&self) -> *mut JSContext {
        self.engine.heap.watch();
        if !ptr::eq(self.engine.occupant.borrow().as_ptr(), Rc::as_ptr(&self.seat)) {
            self.take_heap();
        }
        self.engine.context
    }

    #[inline(never)]
    fn take_heap(&self) {
        let Engine { heap, occupant, .. } = &*self.engine;
        if let Some(earlier) = occupant.replace(Rc::downgrade(&self.seat)).upgrade() {
            earlier.image.set(Some(heap.save()));
        }
        heap.rewind();
        self.seat.image.take().inspect(|image| heap.load(image));
    }
}

impl From<Thrown<'_>> for String {
    fn from(thrown: Thrown) -> Self {
        thrown.describe()
    }
}
