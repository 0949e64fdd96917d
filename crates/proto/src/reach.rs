//! Which idempotency keys are those of a token that is limited to handlers.

use serde::{Deserialize, Serialize};

use crate::{Seal, TokenId};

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

    /// Stands for all the handlers that a token calls. No handler has such a name.
    pub fn of_token(token: &TokenId) -> Self {
        Self::of(&format!("/{}", token.as_str()))
    }
}

/// The handlers of one type that a limited token may use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub handlers: Vec<HandlerId>,
    /// A request that was let in under an earlier list may be on its way, so a cancellation bars this too.
    pub token: HandlerId,
    /// Every replica checks this. After a flipped bit, a cancellation would not stop its payment.
    seal: Seal,
}

impl Reach {
    pub fn of<'a>(token: &TokenId, handlers: impl IntoIterator<Item = &'a str>) -> Box<Self> {
        let handlers = Vec::from_iter(handlers.into_iter().map(HandlerId::of));
        let token = HandlerId::of_token(token);
        Box::new(Self { seal: Seal::of(&(&handlers, token)), handlers, token })
    }

    pub fn is_intact(&self) -> bool {
        self.seal == Seal::of(&(&self.handlers, self.token)) && !self.handlers.is_empty()
    }

    pub fn covers(&self, handler: &str) -> bool {
        self.handlers.contains(&HandlerId::of(handler))
    }
}
