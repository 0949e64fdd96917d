//! What QuickJS calls while a script runs.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::{self, NonNull};

use rquickjs_sys::*;

use super::{Session, Value};

/// How many jumps and calls a session may make.
const STEPS: u32 = 10_000_000;
/// QuickJS polls after so many. Its counter is in the heap, so every copy stops at the same step.
const STEPS_IN_A_POLL: u32 = 10_000;
/// QuickJS pads a call of the host to so many.
pub const ARGUMENTS: usize = 7;

/// Answers a script's calls of the global function `__host`.
pub trait Host {
    /// An error stops the session, whatever the script catches.
    fn answer<'s>(&'s self, arguments: [Value<'s>; ARGUMENTS]) -> Result<Value<'s>, String>;
}

#[derive(Clone, Copy)]
struct Serving<'a> {
    session: &'a Session,
    host: Option<&'a dyn Host>,
}

thread_local! {
    /// The innermost call into C.
    static SERVING: Cell<Option<NonNull<Serving<'static>>>> = const { Cell::new(None) };
}

/// `call` must not unwind.
#[inline]
pub(super) fn serving<T>(
    session: &Session,
    host: Option<&dyn Host>,
    call: impl FnOnce() -> T,
) -> T {
    let serving = Serving { session, host };
    let outer = SERVING.replace(Some(NonNull::from(&serving).cast()));
    let result = call();
    SERVING.set(outer);
    result
}

/// # Safety
/// Only a callback may call this, and it must not keep the result past its return.
unsafe fn current<'a>() -> Option<Serving<'a>> {
    SERVING.get().map(|it| unsafe { it.cast().read() })
}

pub(super) unsafe fn install(runtime: *mut JSRuntime) {
    unsafe {
        JS_SetInterruptHandler(runtime, Some(on_poll), ptr::null_mut());
        JS_SetHostPromiseRejectionTracker(runtime, Some(on_rejection), ptr::null_mut());
    }
}

pub(super) unsafe fn host_function(context: *mut JSContext) -> JSValue {
    let (name, kind) = (c"host".as_ptr(), JSCFunctionEnum_JS_CFUNC_generic);
    unsafe { JS_NewCFunction2(context, Some(on_call), name, ARGUMENTS as _, kind, 0) }
}

/// Stops the session where it is, and gives an error that says where that is.
fn stop_here(session: &Session, why: &str) -> JSValue {
    // SAFETY: the session has the heap.
    let error = unsafe { JS_NewError(session.context()) };
    session.stop(why, Some(session.wrap(error)));
    error
}

unsafe extern "C" fn on_call(
    _: *mut JSContext,
    _: JSValue,
    _: c_int,
    raw: *mut JSValue,
) -> JSValue {
    // SAFETY: a script runs only inside `serving`, and QuickJS pads the arguments.
    let (Serving { session, host }, raw) =
        unsafe { (current().expect("a script runs"), raw.cast::<[JSValue; ARGUMENTS]>().read()) };
    let answer = || match host.filter(|_| session.seat.stopped.get().is_none()) {
        Some(host) => host.answer(raw.map(|it| session.wrap(it))).map(|it| session.hold(it)),
        None => Err("a getter or a conversion to text cannot call the runtime".into()),
    };
    let why = match catch_unwind(AssertUnwindSafe(answer)) {
        Ok(Ok(value)) => return session.raw(value),
        Ok(Err(why)) => why,
        Err(panic) => {
            session.seat.panic.set(Some(panic));
            String::new()
        }
    };
    let error = stop_here(session, &why);
    // SAFETY: the session has the heap. Without memory for an error, QuickJS has thrown its own.
    unsafe {
        if JS_IsException(error) {
            return error;
        }
        JS_SetUncatchableError(session.context(), error);
        JS_Throw(session.context(), error)
    }
}

unsafe extern "C" fn on_poll(_: *mut JSContext, _: *mut c_void) -> c_int {
    // SAFETY: this is a callback.
    let Some(Serving { session, .. }) = (unsafe { current() }) else { return 0 };
    let seat = &session.seat;
    seat.polls.set(seat.polls.get() + 1);
    let out_of_steps = (seat.polls.get() > STEPS / STEPS_IN_A_POLL)
        .then(|| format!("the handler passed the limit of {STEPS} steps"));
    if let Some(limit) = session.broken_memory_limit().or(out_of_steps)
        && seat.stopped.get().is_none()
    {
        stop_here(session, &limit);
    }
    seat.stopped.get().is_some().into()
}

unsafe extern "C" fn on_rejection(
    context: *mut JSContext,
    promise: JSValue,
    reason: JSValue,
    is_handled: bool,
    _: *mut c_void,
) {
    // SAFETY: this is a callback, and both values are the running session's.
    unsafe {
        let Some(Serving { session, .. }) = current() else { return };
        let unhandled = &mut *session.seat.unhandled.borrow_mut();
        if !is_handled {
            return unhandled.push((JS_DupValue(context, promise), JS_DupValue(context, reason)));
        }
        let is_it = |(it, _): &(JSValue, _)| JS_VALUE_GET_PTR(*it) == JS_VALUE_GET_PTR(promise);
        unhandled.iter().rposition(is_it).map(|at| unhandled.remove(at));
    }
}
