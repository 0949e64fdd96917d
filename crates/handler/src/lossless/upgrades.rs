//! The hooks by which an author rewrites stored text that a build cannot read whole.

use std::any::{TypeId, type_name};
use std::panic::catch_unwind;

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
        read(stored).or_else(|loss| self.read_upgraded::<T, R>(stored, &read, &loss))
    }

    #[cold]
    fn read_upgraded<T: 'static, R>(
        &self,
        stored: &[u8],
        read: &dyn Fn(&[u8]) -> Result<R, Loss>,
        loss: &Loss,
    ) -> Result<R, Loss> {
        let hook = format!("App::upgrade::<{}>", type_name::<T>());
        let Some(upgrade) = self.0.get(&TypeId::of::<T>()) else {
            return Err(Loss(format!("{loss}; keep the stored shape, or convert it with {hook}")));
        };
        let upgraded = catch_unwind(|| -> Result<_> {
            Ok(json::canonicalize(upgrade(str::from_utf8(stored)?)?.as_bytes())?)
        });
        match upgraded {
            Ok(Ok(text)) => read(&text).map_err(|loss| Loss(format!("after {hook}, {loss}"))),
            Ok(Err(error)) => Err(Loss(format!("{loss}; {hook} failed: {}", error.message()))),
            Err(panic) => Err(Loss(format!("{loss}; {hook} panicked: {}", panic_text(&*panic)))),
        }
    }
}
