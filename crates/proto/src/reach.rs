//! Which idempotency keys are those of a token that is limited to handlers.

use serde::{Deserialize, Serialize};

use crate::Seal;

/// Why such a token is refused a recall or a cancellation.
pub const OUT_OF_REACH: &str = "this key is not known to be of a handler that the token may use; \
    if the request was yours, repeat it to get its outcome";

/// Tells apart the handlers of one type. It is short, as the row of every key has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerId(pub [u8; 4]);

impl HandlerId {
    #[inline]
    pub fn of(handler: &str) -> Self {
        Self((Seal::of_bytes(handler.as_bytes()).0 as u32).to_le_bytes())
    }
}

/// The handlers of one type that a limited token may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub handlers: Vec<HandlerId>,
    /// Every replica checks this. After a flipped bit, a cancellation would not stop its payment.
    seal: Seal,
}

impl Reach {
    pub fn of<'a>(handlers: impl IntoIterator<Item = &'a str>) -> Box<Self> {
        let handlers = Vec::from_iter(handlers.into_iter().map(HandlerId::of));
        Box::new(Self { seal: Seal::of(&handlers), handlers })
    }

    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&self.handlers) && !self.handlers.is_empty()
    }

    pub fn covers(&self, handler: &str) -> bool {
        self.handlers.contains(&HandlerId::of(handler))
    }
}
