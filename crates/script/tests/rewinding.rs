//! Sessions that take turns in one engine must see what each would see alone in a fresh one.
//!
//! `TWINRUN_SEEDS=10000` tries more programs.

use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_script::engine::{ARGUMENTS, Code, Engine, Host, Session, Value};

const STEPS: u32 = 8;
const SESSIONS: usize = 5;

/// Each changes or reads what the program has loaded. `#` stands for a random number.
const STATEMENTS: &[&str] = &[
    "count += #",
    "list.push(n, 'x' + #, { n })",
    "list.splice(# % 5, 3); list.reverse()",
    "list.sort((a, b) => String(a) < String(b) ? -1 : 1)",
    "for (let i = 0; i < # * 9; i++) list.push(i)",
    "object['key' + (n + #)] = count",
    "delete object['key' + # % 20]",
    "for (let i = 0; i < #; i++) object['many' + i + n] = i",
    "map.set(n + #, { text }); map.delete(# % 20)",
    "map.set(object, #); weak.set(object, n); seen.push(weak.get(object))",
    "text = (text + n + '€' + #).slice(-# - 1)",
    "text += 'y'.repeat(# * 20)",
    "big = (big * BigInt(n + #) + 1n) % 10n ** 60n",
    "bytes[# % 64] = n; bytes.copyWithin(# % 8, 9)",
    "Array.prototype['added' + # % 3] = n; seen.push([].added0)",
    "Object.setPrototypeOf(object, { inherited: # }); seen.push(object.inherited)",
    "seen.push(pattern.exec(text + ' a#')?.[0], pattern.lastIndex)",
    "seen.push(new RegExp('k(e+)y' + # % 9).test(Object.keys(object).join()))",
    "seen.push(counter.next().value)",
    "seen.push(new Function('n', 'return n * #')(n))",
    "seen.push(Symbol.for('s#').description, typeof Symbol('#'))",
    "seen.push(JSON.parse(JSON.stringify({ a: [n, #, text.slice(0, 9)] })))",
    "seen.push(Math.sin(n + #), (n / 7 + #).toFixed(9), new Date(# * 1e10).toString())",
    "Promise.resolve(#).then((it) => seen.push(it)).then(() => count++)",
    "(async () => { const own = [n, #]; await new Promise((it) => waiting.push(it)); seen.push(own) })()",
    "waiting.splice(0, # % 3).forEach((wake) => wake())",
    "refs.push(new WeakRef(# % 2 ? {} : object)); seen.push(refs.map((it) => !!it.deref()))",
    "const cycle = { n }; cycle.self = cycle; refs.push(new WeakRef(cycle))",
    "try { null['p#'] } catch (error) { seen.push(error.stack) }",
    "let depth = 0; const down = () => (depth++, down() + 1); try { down() } catch { seen.push(depth) }",
    "seen.push(__host(n + #), count, text.length)",
    "list.forEach((it, at) => at < 2 && seen.push(__host(at)))",
    "if (n % 9 === 0) seen.push(new Array(# * 900).fill(n).length)",
    "if (n % 9 === 0) throw new Error('thrown at #')",
    "if (n % 40 === 0) for (;;) list.push(new ArrayBuffer(1 << 24))",
];

fn program(rng: &mut ChaCha8Rng) -> String {
    let mut block = |statements: &[&str]| {
        let block = (0..rng.random_range(1..8)).map(|_| {
            let statement = statements.choose(rng).unwrap();
            format!("{{ {} }}\n", statement.replace('#', &rng.random_range(1..200).to_string()))
        });
        String::from_iter(block)
    };
    let loading = block(&STATEMENTS[..STATEMENTS.len() - 5]);
    let steps =
        String::from_iter((0..STEPS).map(|_| format!("(n) => {{ {} }},\n", block(STATEMENTS))));
    format!(
        "let count = 0, text = 'a1', big = 3n, n = 1;
         const list = [], object = {{}}, map = new Map(), weak = new WeakMap(), seen = [], waiting = [];
         const refs = [], bytes = new Uint8Array(64), pattern = /a\\d+/g;
         const counter = (function* () {{ for (let i = 0; ; i++) yield i }})();
         for (let i = 0; i < 20; i++) {{ object['key' + i] = i; map.set(i, [i]); list.push({{ i }}) }}
         {loading}
         const show = () => JSON.stringify([count, text, `${{big}}`, list, object, [...map], bytes, seen]);
         globalThis.steps = [{steps} show];"
    )
}

/// Runs a whole other session in the middle of a call, as an effect's judgement may.
struct Intruder(Option<Rc<Engine>>);

impl Host for Intruder {
    fn answer<'s>(&'s self, [first, ..]: [Value<'s>; ARGUMENTS]) -> Result<Value<'s>, String> {
        self.0.iter().for_each(|engine| drop(step(&engine.session(), &Self(None), 0, 7.0)));
        Ok(first.session.string(&format!("answer to {}", first.to_text()?))?)
    }
}

fn start(code: &Code) -> Rc<Engine> {
    Engine::start(code, &Intruder(None), |global| global.get("steps")).unwrap()
}

/// What it has thrown, and all that the program then holds.
fn step(session: &Session, host: &Intruder, index: u32, n: f64) -> [Result<String, String>; 2] {
    [index, STEPS].map(|index| {
        let result = session.call(host, session.exports().at(index)?, &[session.number(n)])?;
        session.run_jobs(host)?;
        Ok(result.to_text()?)
    })
}

#[inline(never)]
fn deeper<T>(work: impl FnOnce() -> T) -> T {
    let room = std::hint::black_box([0_u8; 10_000]);
    (work(), std::hint::black_box(&room)).0
}

fn compare(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let source = program(rng);
    let code = Code::compile(&source).unwrap();
    let (shared, fresh) = (start(&code), || start(&code).session());
    let mut pairs = Vec::from_iter((0..SESSIONS).map(|_| (shared.session(), fresh())));
    for turn in 0..40 {
        let (rewound, alone) = &mut pairs[rng.random_range(0..SESSIONS)];
        if rng.random_ratio(1, 5) {
            (*rewound, *alone) = (shared.session(), fresh());
        }
        let (index, n) = (rng.random_range(0..STEPS), rng.random_range(1..=120).into());
        let expected = step(alone, &Intruder(None), index, n);
        let found = deeper(|| step(rewound, &Intruder(Some(shared.clone())), index, n));
        assert!(found == expected, "seed {seed}, turn {turn}:\n{found:?}\n{expected:?}\n{source}");
    }
}

/// The nested sessions need more stack than a test's thread has.
fn on_a_handlers_stack(work: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().stack_size(twinrun_handler::boundary::STACK_BYTES);
    thread.spawn(work).unwrap().join().unwrap();
}

#[test]
fn a_rewound_engine_does_what_a_fresh_one_does() {
    let seeds = std::env::var("TWINRUN_SEEDS").map_or(40, |it| it.parse().unwrap());
    on_a_handlers_stack(move || (0..seeds).for_each(compare));
}

#[test]
fn a_waiting_session_outlasts_the_forgetting_of_written_pages() {
    let source = "const cells = Array.from({ length: 9000 }, () => ({ sum: 0 }));
                  globalThis.steps = [(n) => (cells[n].sum += n)];";
    let engine = start(&Code::compile(source).unwrap());
    let add = |session: &Session, n: u32| {
        let add = session.exports().at(0).ok().unwrap();
        let sum = session.call(&Intruder(None), add, &[session.number(n.into())]);
        sum.and_then(Value::to_text).ok().unwrap()
    };
    let waiting = engine.session();
    add(&waiting, 8000);
    (0..20_000)
        .map(|it| it % 50)
        .for_each(|n| assert_eq!(add(&engine.session(), n), n.to_string()));
    assert_eq!([add(&waiting, 8000), add(&engine.session(), 8000)], ["16000", "8000"]);
}

#[test]
fn a_hosts_panic_passes_every_catch_and_leaves_the_engine_whole() {
    struct Panicking;
    impl Host for Panicking {
        fn answer<'s>(&'s self, _: [Value<'s>; ARGUMENTS]) -> Result<Value<'s>, String> {
            std::panic::resume_unwind(Box::new("halted"))
        }
    }
    let source = "globalThis.steps = [() => { new Promise(() => { try { __host(1) } catch {} }); return 1 }];";
    let engine = start(&Code::compile(source).unwrap());
    let call = |host: &dyn Host| {
        let session = engine.session();
        let called = session.exports().at(0).and_then(|it| session.call(host, it, &[]));
        called.and_then(Value::to_text).map_err(String::from)
    };
    let panic = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| call(&Panicking)));
    assert_eq!(panic.unwrap_err().downcast_ref(), Some(&"halted"));
    assert_eq!(call(&Intruder(None)), Ok("1".into()));
}
