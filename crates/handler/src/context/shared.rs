//! Reads of shared data.

use std::rc::Rc;

use super::Context;
use crate::state::{State, TypeOfState};

impl<S: State> Context<S> {
    /// Reads the entity with this key of a [shared](State::SHARED) type, with no lock and no commit on it.
    ///
    /// It gives every write that was answered before this handler started, and the same state each
    /// time that this invocation asks. Like [`Self::state`] it waits for this entity's turn, so make
    /// slow lookups first. Later invocations are given the same value, so change nothing inside it,
    /// as through a `Mutex` or an atomic.
    pub async fn shared<T: State + Sync>(&self, key: &str) -> Rc<T> {
        const { assert!(T::SHARED, "set `const SHARED: bool = true` in this type's `impl State`") };
        self.runtime.shared(TypeOfState::<T>::IT, key).await
    }
}
