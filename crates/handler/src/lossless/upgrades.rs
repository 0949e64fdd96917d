//! The hooks by which an author rewrites stored text that a build cannot read whole.

use std::any::{TypeId, type_name};
use std::panic::{AssertUnwindSafe, catch_unwind};

use foldhash::HashMap;
use twinrun_proto::json;

use super::Loss;
use crate::error::{Result, panic_text};

pub(crate) type Upgrade = fn(&str) -> Result<String>;

/// At most one hook for each stored type.
#[derive(Clone, Default)]
pub struct Upgrades(HashMap<TypeId, Upgrade>);

impl Upgrades {
    pub(crate) fn insert<T: 'static>(&mut self, upgrade: Upgrade) {
        let earlier = self.0.insert(TypeId::of::<T>(), upgrade);
        assert!(earlier.is_none(), "{} has two upgrades", type_name::<T>());
    }

    /// Gives `read` the stored text of a `T`. If it refuses that, gives it what the hook makes of the text.
    #[inline]
    pub(crate) fn read<T: 'static, R>(
        &self,
        stored: &[u8],
        read: impl Fn(&[u8]) -> Result<R, Loss>,
    ) -> Result<R, Loss> {
        read(stored).or_else(|loss| self.read_by_hook::<T, R>(stored, &read, &loss))
    }

    #[cold]
    fn read_by_hook<T: 'static, R>(
        &self,
        stored: &[u8],
        read: &dyn Fn(&[u8]) -> Result<R, Loss>,
        loss: &Loss,
    ) -> Result<R, Loss> {
        let hook = format!("App::upgrade::<{}>", type_name::<T>());
        read_upgraded(stored, loss, &hook, self.0.get(&TypeId::of::<T>()), read)
    }
}

/// Gives `read`, which has refused the stored text for this `loss`, what `upgrade` makes of that text.
/// Messages name that as `hook`.
pub fn read_upgraded<R>(
    stored: &[u8],
    loss: &Loss,
    hook: &str,
    upgrade: Option<impl FnOnce(&str) -> Result<String>>,
    read: impl FnOnce(&[u8]) -> Result<R, Loss>,
) -> Result<R, Loss> {
    let Some(upgrade) = upgrade else {
        return Err(Loss(format!("{loss}; keep the stored shape, or convert it with {hook}")));
    };
    let upgraded = catch_unwind(AssertUnwindSafe(|| -> Result<_> {
        Ok(json::canonicalize(upgrade(str::from_utf8(stored)?)?.as_bytes())?)
    }));
    match upgraded {
        Ok(Ok(text)) => read(&text).map_err(|loss| Loss(format!("after {hook}, {loss}"))),
        Ok(Err(error)) => Err(Loss(format!("{loss}; {hook} failed: {}", error.message()))),
        Err(panic) => Err(Loss(format!("{loss}; {hook} panicked: {}", panic_text(&*panic)))),
    }
}
