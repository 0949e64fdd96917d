//! What a token lets its holder do, before a request runs and after.

use std::sync::Arc;

use hyper::Method;
use twinrun_net::{Resource, Rights, Scope};

use crate::route::Route;
use crate::{Code, Problem};

/// A token's rights, or why it has none.
pub(crate) type Held = Result<Arc<Rights>, Problem>;

/// What a request needs of its token.
#[derive(Clone, Copy)]
pub(crate) struct Need<'a> {
    /// `None` if it needs no token.
    scope: Option<Scope>,
    resource: Resource<'a>,
    is_write: bool,
}

impl<'a> Need<'a> {
    /// Even the refusal of a path needs a token, so that strangers learn nothing about paths.
    pub fn of(method: &Method, route: Option<&'a Route>) -> Self {
        Self {
            scope: route.map_or(Some(Scope::Metrics), Route::scope),
            resource: match route {
                Some(Route::Invoke(entity, name) | Route::Query(entity, name)) => {
                    Resource::Handler(entity, name)
                }
                Some(Route::Recall(entity, _) | Route::Cancel(entity, _)) => Resource::Key(entity),
                // Each call of a batch is checked by itself.
                Some(Route::Batch | Route::OpenApi) | None => Resource::Discovery,
                Some(_) => Resource::Other,
            },
            is_write: !method.is_safe()
                && !matches!(route, Some(Route::Changes { .. } | Route::ReadAll | Route::Export)),
        }
    }

    /// Gives the rights that the request runs under, if it needs one.
    pub fn check(self, held: Held) -> Result<Option<Arc<Rights>>, Problem> {
        let Some(needed) = self.scope else { return Ok(None) };
        let rights = held?;
        rights.check(needed, self.resource).map_err(|why| Problem::new(Code::Forbidden, why))?;
        Ok(Some(rights))
    }

    /// The token may have been withdrawn while the request ran.
    pub fn check_after_running(self, held: Held) -> Result<(), Problem> {
        let why = "the token was withdrawn while this ran, and its outcome is not shown";
        // A 401 or a 403 would say that nothing ran.
        self.check(held).map(drop).map_err(|denial| {
            if self.is_write { Problem::new(Code::Unavailable, why) } else { denial }
        })
    }
}
