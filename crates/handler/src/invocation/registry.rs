//! An application's handlers with their types erased, as an invocation looks them up.

use std::any::{TypeId, type_name};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use futures_util::future::LocalBoxFuture;
use twinrun_proto::index::Definition;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::{Purpose, Record, Request, Subject};
use twinrun_proto::{Name, deletion};

use super::{Ended, Invocation};
use crate::error::refuse;
use crate::lossless::{Loss, Upgrades};
use crate::schemas::Describe;
use crate::wire::WireType;

#[derive(Clone, Default)]
pub(crate) struct Registry {
    pub types: HashMap<Box<str>, EntityType>,
    /// Lets a handler name another by its function, so that the compiler checks the input.
    pub names: HashMap<(TypeId, Invoker), Name>,
    pub upgrades: Upgrades,
    pub effects: Vec<RegisteredEffect>,
    /// The type in which each of this worker's services writes its answers.
    pub answers: HashMap<String, &'static WireType>,
    /// What each thread runs before its first handler.
    pub preparations: Vec<Arc<dyn Fn() + Send + Sync>>,
}

#[derive(Clone)]
pub(crate) struct EntityType {
    pub state: TypeId,
    pub schema: u32,
    pub check_state: Arc<CheckState>,
    pub indexes: Vec<Definition>,
    pub handlers: HashMap<Box<str>, Entry>,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub name: Name,
    pub invoker: Invoker,
    pub public: bool,
    pub describe: Option<Arc<Describe>>,
    pub start: Arc<Start>,
    /// For an outcome handler, what runs in its place when its effect is looked up.
    pub look_up: Option<Arc<Start>>,
    /// `None` if nothing is ever stored for it.
    pub check_input: Option<Arc<CheckInput>>,
}

pub(crate) type Start = dyn Fn(Rc<Invocation>) -> LocalBoxFuture<'static, Ended> + Send + Sync;

/// What may invoke a handler, clients aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Invoker {
    Send,
    Bounce,
    Outcome,
    Repair,
    Query,
    Posting,
    Deletion,
    Rewrite,
}

/// Fails unless a handler can read all of the JSON that is stored for it.
pub(crate) type CheckInput = dyn Fn(&[u8], &Upgrades) -> Result<(), Loss> + Send + Sync;

/// Fails unless a state of this schema can be read and stored again.
pub(crate) type CheckState = dyn Fn(u32, &[u8], &Upgrades) -> crate::Result<()> + Send + Sync;

#[derive(Clone)]
pub(crate) struct RegisteredEffect {
    pub name: String,
    pub service: Name,
    pub request: &'static WireType,
    pub answer: &'static WireType,
}

impl Registry {
    #[inline]
    pub fn upgrades(&self) -> &Upgrades {
        &self.upgrades
    }

    /// The code that serves a request on this state, or why there is none.
    pub fn find(&self, request: &Request, record: Option<&Record>) -> Result<&Start, Box<Ending>> {
        let (kind, name) = (request.subject.entity.kind(), &*request.handler);
        let Some(entity_type) = self.types.get(kind) else {
            let cause = format_args!("there is no entity type {kind:?}");
            return Err(refuse(Refusal::UnknownType, cause).into());
        };
        let purpose = request.subject.purpose();
        let Some(entry) =
            entity_type.handlers.get(name).filter(|entry| entry.accepts(&request.subject))
        else {
            // The build that has written the state may have the handler too.
            record.map_or(Ok(()), |record| entity_type.admit_schema(record))?;
            if name == deletion::HANDLER {
                return Err(no_deletion_handler(kind));
            }
            let sort = match purpose {
                None if request.subject.is_query() => "query",
                None => "public handler",
                Some(_) => "suitable handler",
            };
            let cause = format_args!("{kind} has no {sort} {name:?}");
            return Err(refuse(Refusal::UnknownHandler, cause).into());
        };
        if purpose.is_none() && request.body.len() > BODY_BYTES {
            let cause = format_args!("the body is over the limit of {BODY_BYTES} bytes");
            return Err(refuse(Refusal::TooLarge, cause).into());
        }
        if record.is_none() {
            crate::key::check_creation(request)?;
        }
        if let Some(record) = record.filter(|it| it.schema > entity_type.schema) {
            admit_after_deletion(request, record)?;
            entity_type.admit_schema(record)?;
        }
        let look_up =
            entry.look_up.as_ref().filter(|_| matches!(purpose, Some(Purpose::Lookup(_))));
        Ok(&**look_up.unwrap_or(&entry.start))
    }

    /// The name under which the function `H` is registered for `invoker`.
    pub fn name_of<H: 'static>(&self, invoker: Invoker) -> Result<&Name, String> {
        const { assert!(size_of::<H>() == 0, "name a handler by its function, not by a pointer") };
        self.names.get(&(TypeId::of::<H>(), invoker)).ok_or_else(|| {
            format!("{} is not registered: add it with App::{}", type_name::<H>(), invoker.method())
        })
    }

    /// The same for a handler that is known by its name.
    pub fn name_in(&self, kind: &str, name: &str, invoker: Invoker) -> Result<&Name, String> {
        let entry = self.types.get(kind).and_then(|it| it.handlers.get(name));
        let name_if_fit = entry.filter(|it| it.invoker == invoker).map(|it| &it.name);
        name_if_fit.ok_or_else(|| format!("{kind} has no {} handler {name:?}", invoker.method()))
    }

    /// Checks a stored answer that a lookup reads as `reader`. Gives the bytes to read in its place, if a
    /// hook had to rewrite it.
    ///
    /// A lookup may have another type than its service, and read only a part. It is then given only
    /// what this build's service could have written.
    pub fn upgraded_lookup(
        &self,
        service: &str,
        reader: &WireType,
        stored: &Bytes,
    ) -> Result<Option<Bytes>, String> {
        let upgraded = match self.answers.get(service).filter(|writer| writer.id != reader.id) {
            Some(writer) => (writer.check_own)(stored).map(|()| None),
            None => (reader.upgraded)(stored, self.upgrades()),
        };
        upgraded.map_err(|why| why.in_answer_of(service))
    }
}

impl Invoker {
    /// The method of `App` that registers such a handler.
    fn method(self) -> &'static str {
        match self {
            Self::Send => "internal",
            Self::Bounce => "bounce",
            Self::Outcome => "outcome",
            Self::Repair => "repair",
            Self::Query => "query",
            Self::Posting => "posting",
            Self::Deletion => "deletion",
            Self::Rewrite => "rewrite",
        }
    }
}

impl EntityType {
    fn admit_schema(&self, record: &Record) -> Result<(), Box<Ending>> {
        if record.is_tombstone() {
            return Ok(());
        }
        let known = self.check_schema(record.state_schema());
        known.map_err(|message| Ending::LaterSchema { message }.into())
    }

    #[inline]
    pub fn check_schema(&self, stored: u32) -> Result<(), String> {
        if stored <= self.schema {
            return Ok(());
        }
        Err(format!("the state has schema {stored}, and this build knows {}", self.schema))
    }
}

impl Entry {
    fn accepts(&self, subject: &Subject) -> bool {
        match subject.purpose() {
            None if subject.is_query() => self.invoker == Invoker::Query,
            None => self.public || matches!(self.invoker, Invoker::Deletion | Invoker::Rewrite),
            // No handler can name a deletion handler, so only a restore makes such a send.
            Some(Purpose::Plain) if self.invoker == Invoker::Deletion => true,
            Some(Purpose::Plain | Purpose::Bouncing | Purpose::Timer(_)) => {
                self.invoker == Invoker::Send
            }
            Some(Purpose::Bounce) => self.invoker == Invoker::Bounce,
            Some(Purpose::Outcome(_) | Purpose::Lookup(_)) => self.invoker == Invoker::Outcome,
            Some(Purpose::Repair(_)) => self.invoker == Invoker::Repair,
            Some(Purpose::Posting) => self.invoker == Invoker::Posting,
            Some(Purpose::Hosted | Purpose::Loan) => false,
        }
    }
}

/// A deleted entity turns away all that has a sender who can be told. The rest would be lost, so it runs.
#[cold]
fn admit_after_deletion(request: &Request, record: &Record) -> Result<(), Box<Ending>> {
    let reason = format!("{} is deleted", request.subject.entity);
    match request.subject.purpose() {
        _ if !record.is_deleted() => Ok(()),
        _ if request.handler == deletion::HANDLER && !record.is_tombstone() => Ok(()),
        None => Err(refuse(Refusal::Deleted, reason).into()),
        Some(Purpose::Plain | Purpose::Bouncing | Purpose::Hosted | Purpose::Loan) => {
            Err(Ending::Decline { reason }.into())
        }
        Some(
            Purpose::Bounce
            | Purpose::Outcome(_)
            | Purpose::Lookup(_)
            | Purpose::Repair(_)
            | Purpose::Timer(_)
            | Purpose::Posting,
        ) => Ok(()),
    }
}

fn no_deletion_handler(kind: &str) -> Box<Ending> {
    let cause = format_args!("{kind} has no deletion handler: add one with App::deletion");
    refuse(Refusal::UnknownHandler, cause).into()
}
