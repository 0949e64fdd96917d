//! What a token lets its holder do, before a request runs and after.

use hyper::Method;
use twinrun_net::Scope;

use crate::route::Route;
use crate::{Code, Problem};

/// What a request needs of its token.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// `None` if it needs no token.
    scope: Option<Scope>,
    is_write: bool,
}

impl Need {
    /// Even the refusal of a path needs a token, so that strangers learn nothing about paths.
    pub fn of(method: &Method, route: &Result<Route, Problem>) -> Self {
        Self {
            scope: route.as_ref().map_or(Some(Scope::Metrics), Route::scope),
            is_write: !method.is_safe()
                && !matches!(route, Ok(Route::Changes { .. } | Route::ReadAll)),
        }
    }

    /// `held` is the token's scope, or why it has none.
    pub fn check(self, held: &Result<Scope, Problem>) -> Result<(), Problem> {
        let Some(needed) = self.scope else { return Ok(()) };
        let scope = held.clone()?;
        scope.includes(needed).then_some(()).ok_or_else(|| {
            let why = format!("this needs a token with the {needed} scope, and yours has {scope}");
            Problem::new(Code::Forbidden, why)
        })
    }

    /// The token may have been withdrawn while the request ran.
    pub fn check_after_running(self, held: &Result<Scope, Problem>) -> Result<(), Problem> {
        let why = "the token was withdrawn while this ran, and its outcome is not shown";
        // A 401 or a 403 would say that nothing ran.
        self.check(held).map_err(|denial| {
            if self.is_write { Problem::new(Code::Unavailable, why) } else { denial }
        })
    }
}
