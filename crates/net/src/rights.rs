//! What the holder of one token may do. The HTTP port and the port for Rust clients both ask here.

use twinrun_proto::reach::Reach;
use twinrun_proto::view::is_handler_of;
use twinrun_proto::{Entity, Name, TokenId};

use crate::Scope;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rights {
    pub token: TokenId,
    pub scope: Scope,
    /// Each as `type/handler`. A token that has a list may do nothing but use those handlers.
    pub handlers: Option<Vec<Name>>,
}

/// What a request is about, as far as a list of handlers goes.
#[derive(Clone, Copy)]
pub enum Resource<'a> {
    /// A handler or a query that is to run.
    Handler(&'a Entity, &'a str),
    /// An idempotency key of this entity. Only its shard knows whose it is, and goes by [`Rights::reach`].
    Key(&'a Entity),
    /// What any client needs to make its calls: the view, and the names and types of handlers.
    Discovery,
    /// Anything else.
    Other,
}

impl Rights {
    /// The handlers whose keys on this entity the token may recall and cancel. `None` is all.
    pub fn reach(&self, entity: &Entity) -> Option<Box<Reach>> {
        let names = self.handlers.as_ref()?.iter().filter_map(|name| name.split_once('/'));
        let names = names.filter(|(kind, _)| *kind == entity.kind()).map(|(_, it)| it);
        Some(Reach::of(&self.token, names))
    }

    /// An error tells the caller why not.
    #[inline]
    pub fn check(&self, needed: Scope, resource: Resource) -> Result<(), String> {
        let Self { scope, handlers, .. } = self;
        if !scope.includes(needed) {
            return Err(format!(
                "this needs a token with the {needed} scope, and yours has {scope}"
            ));
        }
        let Some(handlers) = handlers else { return Ok(()) };
        let is_allowed = handlers.iter().any(|name| match resource {
            Resource::Handler(entity, handler) => is_handler_of(name, entity, handler),
            Resource::Key(entity) => Entity::kind_of(name) == entity.kind(),
            Resource::Discovery => true,
            Resource::Other => false,
        });
        is_allowed.then_some(()).ok_or_else(|| {
            format!("the token {} is limited to the handlers {}", self.token, handlers.join(", "))
        })
    }
}
