//! A program that depends on the SDK computes the same on every machine, with no step of its own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::Command;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_sdk as _;

const INPUTS: usize = 200_000;
/// Makes glibc pick the code for a processor without these. It has two spellings, by its version.
const OLDER_PROCESSOR: &str =
    "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2,-AVX,-FMA_Usable,-FMA4_Usable,-AVX2_Usable,-AVX_Usable";

/// A hash of a function's results, for arguments of many sizes and both signs.
fn digest(function: impl Fn(f64, f64) -> f64) -> u64 {
    let (mut random, mut hasher) = (ChaCha8Rng::seed_from_u64(1), DefaultHasher::new());
    for scale in [1.0, 4.0, 80.0, 700.0, 1e9].into_iter().cycle().take(INPUTS) {
        let (x, y) = (random.random_range(-scale..scale), random.random_range(-8.0..8.0));
        Some(function(x, y)).filter(|it| !it.is_nan()).map(f64::to_bits).hash(&mut hasher);
    }
    hasher.finish()
}

/// Gives the name and the digest of each formula, which is computed in `$float`.
macro_rules! digests {
    ($float:ty, $x:ident, $y:ident: $($formula:expr),+ $(,)?) => {
        [$((
            concat!(stringify!($float), " ", stringify!($formula)),
            digest(|x, y| {
                #[allow(unused_variables, clippy::unnecessary_cast)]
                let ($x, $y) = (x as $float, y as $float);
                $formula.into()
            }),
        )),+]
    };
}

/// Every function of the type that is not plain arithmetic, and the forms that the optimiser rewrites.
macro_rules! digests_of_std {
    ($float:ty) => {
        digests!($float, x, y:
            x.sin(), x.cos(), x.tan(), x.asin(), x.acos(), x.atan(), x.atan2(y),
            x.sinh(), x.cosh(), x.tanh(), x.exp(), x.exp2(), x.exp_m1(),
            x.ln(), x.log2(), x.log10(), x.ln_1p(), x.powf(y), x.cbrt(), x.hypot(y),
            x.asinh(), x.acosh(), x.atanh(), x.log(y), x.powi(y as i32), x.sqrt(), x.mul_add(y, x),
            x % y, x.sin_cos().0 * x.sin_cos().1, <$float>::powf(2.0, y), <$float>::powf(10.0, y),
        )
    };
}

#[test]
#[ignore = "another test runs it, as two processors"]
fn print_digests() {
    for (formula, digest) in digests_of_std!(f64).into_iter().chain(digests_of_std!(f32)) {
        println!("digest of {formula}: {digest}");
    }
}

#[test]
fn an_older_processor_gets_the_same_results() {
    let [ours, older] = ["", OLDER_PROCESSOR].map(|tunables| {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["print_digests", "--ignored", "--nocapture"]).env("GLIBC_TUNABLES", tunables);
        let printed = String::from_utf8(child.output().unwrap().stdout).unwrap();
        Vec::from_iter(printed.lines().filter(|it| it.contains("digest of")).map(str::to_owned))
    });
    assert_eq!([ours.len(), older.len()], [62; 2]);
    let differing = Vec::from_iter(ours.iter().filter(|line| !older.contains(line)));
    assert!(differing.is_empty(), "{differing:#?}");
}

/// Nor may the results depend on the C library's version, of which a test has only one.
#[test]
fn no_result_comes_from_the_c_library() {
    macro_rules! differing {
        ($float:ty) => {{
            type Own = libm::Libm<$float>;
            let own = digests!($float, x, y:
                Own::sin(x), Own::cos(x), Own::tan(x), Own::asin(x), Own::acos(x), Own::atan(x),
                Own::atan2(x, y), Own::sinh(x), Own::cosh(x), Own::tanh(x), Own::exp(x), Own::exp2(x),
                Own::expm1(x), Own::log(x), Own::log2(x), Own::log10(x), Own::log1p(x), Own::pow(x, y),
                Own::cbrt(x), Own::hypot(x, y),
            );
            let pairs = digests_of_std!($float).into_iter().zip(own);
            pairs.filter(|(std, own)| std.1 != own.1).map(|((formula, _), _)| formula)
        }};
    }
    let differing = Vec::from_iter(differing!(f64).chain(differing!(f32)));
    assert!(differing.is_empty(), "{differing:?}");
}
