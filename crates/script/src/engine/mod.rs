//! QuickJS on a heap that is put back to a snapshot for every [`Session`]. All unsafe code is here.
//!
//! # Why it is sound
//!
//! 1. **QuickJS keeps all its state in the heap that it is given.** Its only mutable statics serve
//!    `Atomics.wait`, which a runtime refuses unless it is told that it may block. The allocator's state
//!    is in that heap too. So the heap's bytes, at their own address, are a whole engine.
//! 2. **A session always finds the bytes that it left.** Every use of the engine goes through
//!    `Session::context`, which first saves the session that has the heap, if it is another, and loads
//!    this one. So does each return from Rust into C, as another session may have run meanwhile.
//! 3. **A [`Value`] is valid for as long as it exists.** It borrows its session, and is used in no other.
//!    It either owns a reference, which is never released, or is an argument that cannot outlive its call.
//! 4. **Nothing unwinds through C.** A callback catches its panic, and the call that led to it resumes that.
//! 5. **An engine stays on its thread,** as it is behind an `Rc`.
//!
//! `tests/rewinding.rs` compares rewound engines with fresh ones, which tests the first two points.

#![allow(unsafe_code, reason = "it calls C, and copies that code's memory")]

mod callbacks;
mod heap;
mod session;
mod value;
mod writes;

use std::cell::{Cell, RefCell};
use std::ffi::CString;
use std::rc::{Rc, Weak};

use rquickjs_sys::*;

pub use self::callbacks::{ARGUMENTS, Host};
use self::heap::Heap;
use self::session::Seat;
pub use self::session::{Promise, Session, Thrown};
pub use self::value::{Kind, Value};

/// The name that stack traces give the script.
pub const FILE: &str = "bundle.js";
/// How much of its thread's stack a script may use.
const STACK_BYTES: size_t = 1 << 20;
/// QuickJS serves requests of up to this size from pages of its own.
const SMALL_BYTES: size_t = 504;

/// A compiled script. Only [`Self::compile`] makes one, as QuickJS trusts bytecode.
pub struct Code(Vec<u8>);

pub struct Engine {
    heap: Box<Heap>,
    runtime: *mut JSRuntime,
    context: *mut JSContext,
    /// What the script has handed over as it loaded.
    exports: Cell<JSValue>,
    object_prototype: Cell<JSValue>,
    occupant: RefCell<Weak<Seat>>,
}

impl Code {
    pub fn compile(source: &str) -> Result<Self, String> {
        let session = Engine::empty()?.session();
        let text = CString::new(source).map_err(|_| "the script has a zero byte")?;
        let (file, length) = (CString::new(FILE).expect("it has no zero"), source.len() as size_t);
        let (context, flags) = (session.context(), JS_EVAL_FLAG_STRICT | JS_EVAL_FLAG_COMPILE_ONLY);
        // SAFETY: both texts end with a zero, and the bytecode is copied before the heap changes.
        unsafe {
            let code = JS_Eval(context, text.as_ptr(), length, file.as_ptr(), flags as _);
            session.checked(code).map_err(Thrown::describe)?;
            let (mut length, flags) = (0, JS_WRITE_OBJ_BYTECODE | JS_WRITE_OBJ_STRIP_SOURCE);
            let bytes = JS_WriteObject(context, &mut length, code, flags as _);
            if bytes.is_null() {
                return Err("the script is too large".into());
            }
            Ok(Self(std::slice::from_raw_parts(bytes, length as usize).to_vec()))
        }
    }
}

impl Engine {
    /// Runs the script, and then `finish` on the global object. That gives [`Session::exports`].
    ///
    /// Every later session starts from the state in which these two have left the engine.
    pub fn start(
        code: &Code,
        host: &dyn Host,
        finish: impl for<'s> FnOnce(Value<'s>) -> Result<Value<'s>, Thrown<'s>>,
    ) -> Result<Rc<Self>, String> {
        let engine = Self::empty()?;
        let session = engine.session();
        session.load(code, host).and_then(finish).map_err(Thrown::describe).map(|exports| {
            engine.exports.set(session.raw(exports));
        })?;
        session.context();
        // SAFETY: the session has the heap, and no script is running.
        unsafe {
            JS_RunGC(engine.runtime);
            // A collection would write to every page. Counted references free all but cycles at once.
            JS_SetGCThreshold(engine.runtime, size_t::MAX);
            // This fills QuickJS's half-used pages, so that new values do not scatter over the snapshot.
            for size in (8..=SMALL_BYTES).step_by(8) {
                let allocated = engine.heap.allocated();
                while engine.heap.allocated() == allocated {
                    js_malloc_rt(engine.runtime, size);
                }
            }
        }
        session.check_limits().map_err(Thrown::describe)?;
        drop(session);
        engine.heap.take_snapshot();
        Ok(engine)
    }

    pub fn session(self: &Rc<Self>) -> Session {
        Session::new(self.clone())
    }

    fn empty() -> Result<Rc<Self>, String> {
        let heap = Heap::new().map_err(|error| format!("cannot map an engine's heap: {error}"))?;
        // SAFETY: the heap outlives the runtime, which is never freed but only unmapped with it.
        let (runtime, context) = unsafe {
            let runtime = JS_NewRuntime2(&heap::FUNCTIONS, heap.opaque());
            assert!(!runtime.is_null(), "an empty heap has room for a runtime");
            JS_SetMaxStackSize(runtime, STACK_BYTES);
            callbacks::install(runtime);
            (runtime, JS_NewContext(runtime))
        };
        assert!(!context.is_null(), "an empty heap has room for a context");
        let (exports, object_prototype) = (JS_UNDEFINED.into(), JS_UNDEFINED.into());
        let occupant = RefCell::default();
        Ok(Rc::new(Self { heap, runtime, context, exports, object_prototype, occupant }))
    }
}

/// A `Date` must not see its machine's time zone, which QuickJS asks for with this. A symbol of the
/// program's own comes before the C library's.
#[unsafe(no_mangle)]
unsafe extern "C" fn localtime_r(time: *const libc::time_t, out: *mut libc::tm) -> *mut libc::tm {
    // SAFETY: the two functions take the same arguments.
    unsafe { libc::gmtime_r(time, out) }
}
