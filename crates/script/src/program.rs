//! A loaded script, and each thread's engine for it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Weak};

use twinrun_handler::runtime::{JsonText, Loss};

use crate::bundle::Bundle;
use crate::engine::{Code, Engine, Session};
use crate::exports::Export;
use crate::form::{Form, Whole};
use crate::json::{Purpose, encode};
use crate::manifest::Manifest;
use crate::package;
use crate::traces::Traces;
use crate::utilities::Utilities;

pub struct Program {
    code: Code,
    pub manifest: Manifest,
    /// Each entity type's first state.
    pub defaults: Vec<JsonText>,
    pub traces: Traces,
}

thread_local! {
    static ENGINES: RefCell<Vec<(Weak<Program>, Rc<Engine>)>> = const { RefCell::new(Vec::new()) };
}

impl Program {
    pub fn load(bundle: &Bundle) -> Result<Arc<Self>, String> {
        let traces = Traces::new(bundle.source_map());
        let read = || {
            let code = Code::compile(bundle.source())?;
            let session = start(&code)?.session();
            let manifest = encode(Export::Describe.call(&session, &[])?, Purpose::Showing)?;
            let manifest: Manifest =
                serde_json::from_slice(&manifest).map_err(|it| it.to_string())?;
            let defaults = manifest.entities.iter().map(|entity| {
                let first = entity.state.read_whole(&session, b"{}");
                first.map(Whole::into_json).map_err(|loss| {
                    let advice = "give each field a default, or make it optional";
                    format!("a new {} has no state: {loss}; {advice}", entity.name)
                })
            });
            let defaults = defaults.collect::<Result<_, _>>()?;
            Ok::<_, String>((code, manifest, defaults))
        };
        let (code, manifest, defaults) = read().map_err(|why| traces.locate(&why))?;
        Ok(Arc::new(Self { code, manifest, defaults, traces }))
    }

    /// Reads in a session of its own.
    pub fn read_stored(self: &Arc<Self>, form: &Form, stored: &[u8]) -> Result<JsonText, Loss> {
        let session = self.session();
        form.read_stored(&session, stored).map(Whole::into_json).map_err(|it| self.locate_loss(it))
    }

    pub fn locate_loss(&self, loss: Loss) -> Loss {
        Loss::new(self.traces.locate(&loss.to_string()))
    }

    /// The first on each thread takes as long as loading the script.
    pub fn session(self: &Arc<Self>) -> Session {
        ENGINES.with_borrow_mut(|engines| {
            if let Some((_, engine)) =
                engines.iter().find(|(it, _)| it.as_ptr() == Arc::as_ptr(self))
            {
                return engine.session();
            }
            engines.retain(|(program, _)| program.strong_count() > 0);
            let engine = start(&self.code).expect("it has loaded once, and loads alike each time");
            engines.push((Arc::downgrade(self), engine.clone()));
            engine.session()
        })
    }
}

fn start(code: &Code) -> Result<Rc<Engine>, String> {
    Engine::start(code, &Utilities, |global| {
        let session = global.session;
        let finish = global.get("__finishLoading")?;
        session.call(&Utilities, finish, &[session.number(package::INTERFACE.into())])
    })
}
