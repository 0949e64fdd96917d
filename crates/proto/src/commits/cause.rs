//! What a commit goes back to.

use crate::Name;
use crate::stream::PendingSend;
use crate::version::Version;

/// The client's invocation that led to a commit, through any number of sends, timers and effects.
///
/// It is stored as one text: the key and, since protocol 5, a separator and the entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cause<'a> {
    pub idempotency_key: &'a str,
    /// The entity that the client invoked.
    pub origin: Option<&'a str>,
}

impl<'a> Cause<'a> {
    /// No key has a control character.
    const SEPARATOR: &'static str = "\n";

    /// As an entry of this version records it.
    pub fn new(idempotency_key: &'a str, origin: &'a str, version: Version) -> Self {
        Self {
            idempotency_key,
            origin: Some(origin).filter(|_| version >= Version::COMMIT_ORIGINS),
        }
    }

    pub fn of_send(send: &'a PendingSend, version: Version) -> Option<Self> {
        let (text, from) = (send.cause.as_deref()?, send.from.as_str());
        Some(Self::carried(text, from, send.is_direct, version))
    }

    /// Reads the text in a send. A direct one carries only the key, as its sender is the origin.
    #[inline]
    pub fn carried(text: &'a str, from: &'a str, is_direct: bool, version: Version) -> Self {
        if is_direct { Self::new(text, from, version) } else { Self::parse(text, from) }
    }

    /// Reads the text in a row of the entity `holder`.
    pub fn parse(text: &'a str, holder: &'a str) -> Self {
        match text.split_once(Self::SEPARATOR) {
            Some((idempotency_key, "")) => Self { idempotency_key, origin: Some(holder) },
            Some((idempotency_key, origin)) => Self { idempotency_key, origin: Some(origin) },
            None => Self { idempotency_key: text, origin: None },
        }
    }

    /// Its text in a row of the entity `holder`. A send's holder is its sender.
    pub fn text(self, holder: &str) -> Name {
        self.pieces(holder).concat().into()
    }

    /// The pieces of its text in a row of the entity `holder`, whose own name it leaves out.
    #[inline]
    pub fn pieces(self, holder: &str) -> [&'a str; 3] {
        match self.origin {
            Some(origin) if origin == holder => [self.idempotency_key, Self::SEPARATOR, ""],
            Some(origin) => [self.idempotency_key, Self::SEPARATOR, origin],
            None => [self.idempotency_key, "", ""],
        }
    }
}
