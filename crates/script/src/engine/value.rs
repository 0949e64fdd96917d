//! Making and reading a session's values.

use std::{ptr, slice};

use rquickjs_sys::*;

use super::{Session, Thrown, callbacks};

#[derive(Clone, Copy)]
pub struct Value<'s> {
    raw: JSValue,
    pub session: &'s Session,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Undefined,
    Null,
    Bool(bool),
    Number(f64),
    /// With its value, if that is small.
    BigInt(Option<i32>),
    String,
    Array,
    Object,
    Symbol,
}

type Made<'s> = Result<Value<'s>, Thrown<'s>>;

// SAFETY, for every block below: `run` and `context` give the session the heap, and `raw` shows that a
// value is that session's. A function that takes a value over is given a reference of its own.

impl Session {
    pub(super) fn wrap(&self, raw: JSValue) -> Value<'_> {
        Value { raw, session: self }
    }

    #[inline]
    pub(super) fn raw(&self, value: Value) -> JSValue {
        assert!(ptr::eq(&*value.session.seat, &*self.seat), "the value is another session's");
        value.raw
    }

    pub fn undefined(&self) -> Value<'_> {
        self.wrap(JS_UNDEFINED)
    }

    pub fn null(&self) -> Value<'_> {
        self.wrap(JS_NULL)
    }

    pub fn bool(&self, value: bool) -> Value<'_> {
        self.wrap(if value { JS_TRUE } else { JS_FALSE })
    }

    pub fn number(&self, value: f64) -> Value<'_> {
        self.wrap(JS_NewFloat64(value))
    }

    pub fn bigint(&self, value: i64) -> Made<'_> {
        self.checked(unsafe { JS_NewBigInt64(self.context(), value) })
    }

    pub fn string(&self, text: &str) -> Made<'_> {
        self.checked(unsafe {
            JS_NewStringLen(self.context(), text.as_ptr().cast(), text.len() as _)
        })
    }

    /// A `Uint8Array`.
    pub fn bytes(&self, bytes: &[u8]) -> Made<'_> {
        self.run(None, |it| unsafe { JS_NewUint8ArrayCopy(it, bytes.as_ptr(), bytes.len() as _) })
    }

    pub fn object(&self) -> Made<'_> {
        self.checked(unsafe { JS_NewObject(self.context()) })
    }

    pub fn array(&self) -> Made<'_> {
        self.checked(unsafe { JS_NewArray(self.context()) })
    }

    /// For a call of C that gives a negative number if it has thrown.
    #[inline]
    fn run_for_status(&self, call: impl FnOnce(*mut JSContext) -> c_int) -> Result<(), Thrown<'_>> {
        self.run(None, |it| if call(it) < 0 { JS_EXCEPTION } else { JS_UNDEFINED }).map(drop)
    }

    #[inline]
    fn atom(&self, name: &str) -> Result<JSAtom, Thrown<'_>> {
        let atom = unsafe { JS_NewAtomLen(self.context(), name.as_ptr().cast(), name.len() as _) };
        self.checked(if atom == JS_ATOM_NULL { JS_EXCEPTION } else { JS_UNDEFINED }).map(|_| atom)
    }

    /// Copies and then frees a text that `convert` has made in the heap.
    #[inline]
    fn append_text(
        &self,
        out: &mut Vec<u8>,
        convert: impl FnOnce(*mut JSContext, &mut size_t) -> *const c_char,
    ) -> Result<(), Thrown<'_>> {
        self.run_for_status(|context| unsafe {
            let mut length = 0;
            let text = convert(context, &mut length);
            if text.is_null() {
                return -1;
            }
            out.extend_from_slice(slice::from_raw_parts(text.cast(), length as usize));
            JS_FreeCString(context, text);
            0
        })
    }
}

impl<'s> Value<'s> {
    #[inline]
    pub fn kind(self) -> Kind {
        unsafe {
            match JS_VALUE_GET_NORM_TAG(self.raw) {
                JS_TAG_NULL => Kind::Null,
                JS_TAG_BOOL => Kind::Bool(JS_VALUE_GET_BOOL(self.raw)),
                JS_TAG_INT => Kind::Number(JS_VALUE_GET_INT(self.raw).into()),
                JS_TAG_FLOAT64 => Kind::Number(JS_VALUE_GET_FLOAT64(self.raw)),
                JS_TAG_SHORT_BIG_INT => Kind::BigInt(Some(JS_VALUE_GET_INT(self.raw))),
                JS_TAG_BIG_INT => Kind::BigInt(None),
                JS_TAG_STRING | JS_TAG_STRING_ROPE => Kind::String,
                JS_TAG_SYMBOL => Kind::Symbol,
                JS_TAG_OBJECT => {
                    self.session.context();
                    if JS_IsArray(self.raw) { Kind::Array } else { Kind::Object }
                }
                _ => Kind::Undefined,
            }
        }
    }

    /// `None` if it is `undefined`.
    #[inline]
    pub fn defined(self) -> Option<Self> {
        (unsafe { !JS_IsUndefined(self.raw) }).then_some(self)
    }

    pub fn is(self, other: Value) -> bool {
        unsafe { JS_IsSameValue(self.session.context(), self.raw, self.session.raw(other)) }
    }

    /// Whether it is an object of no class.
    pub fn is_plain(self) -> Result<bool, Thrown<'s>> {
        let parent = self.session.run(None, |it| unsafe { JS_GetPrototype(it, self.raw) })?;
        let of_plain = self.session.wrap(self.session.engine.object_prototype.get());
        Ok(parent.kind() == Kind::Null || parent.is(of_plain))
    }

    /// How a promise has ended, if it has. Any other value stands for itself.
    pub fn settled(self) -> Option<Result<Self, Self>> {
        let context = self.session.context();
        let result = || self.session.wrap(unsafe { JS_PromiseResult(context, self.raw) });
        #[allow(non_upper_case_globals, reason = "the binding names them")]
        match unsafe { JS_PromiseState(context, self.raw) } {
            JSPromiseStateEnum_JS_PROMISE_PENDING => None,
            JSPromiseStateEnum_JS_PROMISE_FULFILLED => Some(Ok(result())),
            JSPromiseStateEnum_JS_PROMISE_REJECTED => Some(Err(result())),
            _ => Some(Ok(self)),
        }
    }

    pub fn get(self, name: &str) -> Made<'s> {
        let atom = self.session.atom(name)?;
        self.session.run(None, |it| unsafe { JS_GetProperty(it, self.raw, atom) })
    }

    /// Defines a property, and so runs no setter.
    pub fn set(self, name: &str, value: Value) -> Result<(), Thrown<'s>> {
        let (atom, value) = (self.session.atom(name)?, self.session.hold(value).raw);
        self.session.run_for_status(|it| unsafe {
            JS_DefinePropertyValue(it, self.raw, atom, value, JS_PROP_C_W_E as _)
        })
    }

    pub fn at(self, index: u32) -> Made<'s> {
        self.session.run(None, |it| unsafe { JS_GetPropertyUint32(it, self.raw, index) })
    }

    pub fn set_at(self, index: u32, value: Value) -> Result<(), Thrown<'s>> {
        let value = self.session.hold(value).raw;
        self.session.run_for_status(|it| unsafe {
            JS_DefinePropertyValueUint32(it, self.raw, index, value, JS_PROP_C_W_E as _)
        })
    }

    pub fn length(self) -> Result<u32, Thrown<'s>> {
        let mut length = 0;
        self.session.run_for_status(|it| unsafe { JS_GetLength(it, self.raw, &mut length) })?;
        Ok(length as u32)
    }

    /// Visits an object's own enumerable properties, in its order. A key is a string or a symbol.
    pub fn each_property<E: From<Thrown<'s>>>(
        self,
        visit: impl FnMut(Self, Self) -> Result<(), E>,
    ) -> Result<(), E> {
        self.each_property_from(0, visit)
    }

    /// The same, without the first few. An array's items come before its other properties.
    pub fn each_property_from<E: From<Thrown<'s>>>(
        self,
        first: u32,
        mut visit: impl FnMut(Self, Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let (session, mut keys, mut count) = (self.session, ptr::null_mut(), 0);
        let flags = (JS_GPN_STRING_MASK | JS_GPN_SYMBOL_MASK | JS_GPN_ENUM_ONLY) as _;
        session.run_for_status(|it| unsafe {
            JS_GetOwnPropertyNames(it, &mut keys, &mut count, self.raw, flags)
        })?;
        for index in first as usize..count as usize {
            let atom = || unsafe { (*keys.add(index)).atom };
            let key = session.run(None, |it| unsafe { JS_AtomToValue(it, atom()) })?;
            visit(key, session.run(None, |it| unsafe { JS_GetProperty(it, self.raw, atom()) })?)?;
        }
        unsafe { JS_FreePropertyEnum(session.context(), keys, count) };
        Ok(())
    }

    /// Appends what `String` makes of it. That is UTF-8 unless it has half of a surrogate pair.
    #[inline]
    pub fn append_text(self, out: &mut Vec<u8>) -> Result<(), Thrown<'s>> {
        self.session
            .append_text(out, |it, length| unsafe { JS_ToCStringLen2(it, length, self.raw, false) })
    }

    /// Half of a surrogate pair is replaced.
    pub fn to_text(self) -> Result<String, Thrown<'s>> {
        let mut bytes = Vec::new();
        self.append_text(&mut bytes)?;
        Ok(String::from_utf8(bytes)
            .unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into()))
    }

    /// The content of a `Uint8Array`.
    pub fn to_bytes(self) -> Result<Vec<u8>, Thrown<'s>> {
        let mut bytes = Vec::new();
        self.session.run_for_status(|context| unsafe {
            let mut length = 0;
            let start = JS_GetUint8Array(context, &mut length, self.raw);
            if start.is_null() {
                return -1;
            }
            bytes.extend_from_slice(slice::from_raw_parts(start, length as usize));
            0
        })?;
        Ok(bytes)
    }

    /// An error's stack trace. This works in a session that has passed a limit too, and never unwinds.
    pub(super) fn stack(self) -> String {
        if self.kind() != Kind::Object {
            return String::new();
        }
        let context = self.session.context();
        callbacks::serving(self.session, None, || unsafe {
            let stack = JS_GetPropertyStr(context, self.raw, c"stack".as_ptr());
            let text = if JS_IsString(stack) { JS_ToCString(context, stack) } else { ptr::null() };
            let text = (!text.is_null()).then(|| std::ffi::CStr::from_ptr(text));
            text.map(|it| it.to_string_lossy().into_owned()).unwrap_or_default()
        })
    }
}
