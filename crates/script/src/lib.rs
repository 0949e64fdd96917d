//! Handlers in TypeScript. They run in QuickJS, whose heap is rewound for every invocation.
//!
//! Every rule is the runtime's: see [`twinrun_handler::runtime`]. This crate only carries names and values.
//!
//! A worker that holds both languages adds the script that `twinrun pack --onto` appends to it:
//!
//! ```no_run
//! # fn rust_handlers() -> twinrun_sdk::App { twinrun_sdk::App::default() }
//! use twinrun_script::{Bundle, Script};
//!
//! fn main() -> anyhow::Result<std::process::ExitCode> {
//!     let bundle = Bundle::packed()?.expect("run twinrun pack --onto");
//!     let app = Script::load(&bundle)?.add_to(rust_handlers())?;
//!     Ok(twinrun_sdk::Worker::new(app).main())
//! }
//! ```
//!
//! | Module | Holds |
//! | --- | --- |
//! | `engine` | QuickJS and its heap, and all the unsafe code |
//! | `json`, `form` | values to and from JSON, and the rule for stored data by a script's schemas |
//! | `invocation` | one copy of one handler, and its calls |
//! | `state`, `effect`, `http` | a script's types as the runtime knows them |
//! | `bundle`, `package` | making a script from a project, and the npm package in `sdk/` |
//! | `kit` | the test kit, as a server for Node |

mod bundle;
mod effect;
#[doc(hidden)]
pub mod engine;
mod exports;
mod form;
mod http;
mod invocation;
mod json;
mod kit;
mod manifest;
pub mod package;
mod program;
mod state;
mod traces;
mod utilities;

use std::sync::Arc;

use anyhow::{anyhow, ensure};
use twinrun_handler::runtime::NamedHandler;
use twinrun_proto::deletion;
// Its `sin` and their kin take the C library's place, in QuickJS too.
use twinrun_sdk::App;

pub use self::bundle::{Bundle, Watch};
use self::effect::ScriptEffect;
use self::invocation::Registered;
use self::manifest::{Kind, Schemas};
use self::program::Program;
use self::state::ScriptState;

/// The handlers of a bundle. Clones share them.
#[derive(Clone)]
pub struct Script(Arc<Program>);

impl Script {
    /// Fails if the script throws as it loads, or has a schema that cannot be stored.
    pub fn load(bundle: &Bundle) -> anyhow::Result<Self> {
        let program =
            Program::load(bundle).map_err(|why| anyhow!("cannot load the handlers: {why}"))?;
        let has_handlers = program.manifest.handlers.iter().any(|it| it.run.is_some());
        ensure!(has_handlers, "there is no handler; import each file that has some");
        Ok(Self(program))
    }

    /// Fails if a name is invalid or taken. An entity type has all its handlers in one language.
    pub fn add_to(&self, mut app: App) -> anyhow::Result<App> {
        let Self(program) = self;
        for (index, handler) in program.manifest.handlers.iter().enumerate() {
            if handler.run.is_some() {
                let state = ScriptState { program: program.clone(), index: handler.entity };
                app = app
                    .try_handler(&state, self.named(state.clone(), index))
                    .map_err(|it| anyhow!(it))?;
            }
        }
        let program = program.clone();
        Ok(app.preparing_threads(move || drop(program.session())))
    }

    fn named(&self, state: ScriptState, index: usize) -> NamedHandler {
        let (program, handler) = (self.0.clone(), &self.0.manifest.handlers[index]);
        let effect = handler.effect.map(|index| ScriptEffect {
            program: program.clone(),
            index,
            request: None,
        });
        let registered = Arc::new(Registered { state, effect: effect.clone(), index });
        let name = if handler.kind == Kind::Deletion { deletion::HANDLER } else { &handler.name };
        let mut named = NamedHandler::new(name, handler.kind.invoker(), move |runtime| {
            let registered = registered.clone();
            async move { registered.run(runtime).await }
        });
        if handler.kind == Kind::Public {
            named = named.public();
        }
        if let Some(Schemas { input, result }) = &handler.schemas {
            named = named.with_schemas(input.clone(), result);
        }
        match (effect, handler.kind) {
            (Some(effect), _) => named.of_effect(&effect),
            (None, Kind::Query) => named,
            (None, _) => named.reading_stored(move |_, stored| {
                program.read_stored(&program.manifest.handlers[index].input, stored)
            }),
        }
    }
}
