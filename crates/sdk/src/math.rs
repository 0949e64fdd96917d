//! One implementation of `sin`, `exp`, `powf` and their kin, for every machine.
//!
//! The standard library leaves these to the C library, whose results differ in the last bit between
//! its versions, and between processors, for which it picks other code. Copies on sound machines
//! would then disagree. A symbol of the program's own comes before the C library's, so these serve
//! every caller in a program that links this crate, its other dependencies included.
//!
//! Functions with only one right result, such as `sqrt`, `fma` and `fmod`, need no replacement.

#![allow(unsafe_code, reason = "only an exported symbol can take the C library's place")]

use std::ffi::c_int;

/// Defines each function for `f64`, and its twin for `f32`.
macro_rules! replace {
    ($($double:ident, $single:ident: ($($x:ident),+);)+) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $double($($x: f64),+) -> f64 {
            libm::$double($($x),+)
        }

        #[unsafe(no_mangle)]
        extern "C" fn $single($($x: f32),+) -> f32 {
            libm::$single($($x),+)
        }
    )+};
}

replace! {
    sin, sinf: (x);
    cos, cosf: (x);
    tan, tanf: (x);
    asin, asinf: (x);
    acos, acosf: (x);
    atan, atanf: (x);
    atan2, atan2f: (y, x);
    sinh, sinhf: (x);
    cosh, coshf: (x);
    tanh, tanhf: (x);
    asinh, asinhf: (x);
    acosh, acoshf: (x);
    atanh, atanhf: (x);
    exp, expf: (x);
    exp2, exp2f: (x);
    // The optimiser makes this of a power of 10.
    exp10, exp10f: (x);
    expm1, expm1f: (x);
    log, logf: (x);
    log2, log2f: (x);
    log10, log10f: (x);
    log1p, log1pf: (x);
    pow, powf: (x, y);
    cbrt, cbrtf: (x);
    hypot, hypotf: (x, y);
    erf, erff: (x);
    erfc, erfcf: (x);
    tgamma, tgammaf: (x);
}

/// The optimiser makes this of a sine and a cosine of the same value.
#[unsafe(no_mangle)]
unsafe extern "C" fn sincos(x: f64, sine: *mut f64, cosine: *mut f64) {
    // SAFETY: C's callers pass a place for each result.
    unsafe { (*sine, *cosine) = (libm::sin(x), libm::cos(x)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sincosf(x: f32, sine: *mut f32, cosine: *mut f32) {
    // SAFETY: as in `sincos`.
    unsafe { (*sine, *cosine) = (libm::sinf(x), libm::cosf(x)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lgamma_r(x: f64, sign: *mut c_int) -> f64 {
    let (logarithm, sign_of_gamma) = libm::lgamma_r(x);
    // SAFETY: C's callers pass a place for the sign.
    unsafe { *sign = sign_of_gamma };
    logarithm
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lgammaf_r(x: f32, sign: *mut c_int) -> f32 {
    let (logarithm, sign_of_gamma) = libm::lgammaf_r(x);
    // SAFETY: as in `lgamma_r`.
    unsafe { *sign = sign_of_gamma };
    logarithm
}
