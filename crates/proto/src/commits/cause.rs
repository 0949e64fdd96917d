//! What a commit goes back to.

use super::Rerun;
use crate::Name;
use crate::cursor::{Put, as_text};
use crate::stream::PendingSend;
use crate::version::Version;

/// The client's invocation that led to a commit, through any number of sends, timers and effects.
///
/// It is stored as one text, in which no key can be mistaken for a mark, as none has a control character:
///
/// 1. the mark of a [`Rerun`], if it has one;
/// 2. if it has a token: a tab, one byte for the length of the token's ID, and that ID;
/// 3. the key;
/// 4. since protocol 5: a newline and the entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cause<'a> {
    pub idempotency_key: &'a str,
    /// The entity that the client invoked.
    pub origin: Option<&'a str>,
    /// The text of the client's [`TokenId`](crate::TokenId).
    pub token: Option<&'a str>,
    pub rerun: Option<Rerun>,
}

impl<'a> Cause<'a> {
    const SEPARATOR: char = '\n';
    const TOKEN_MARK: u8 = b'\t';

    /// As an entry of this version records it.
    #[inline]
    pub fn new(
        token: Option<&'a str>,
        idempotency_key: &'a str,
        origin: &'a str,
        version: Version,
    ) -> Self {
        let origin = Some(origin).filter(|_| version >= Version::COMMIT_ORIGINS);
        Self { idempotency_key, origin, token, rerun: None }
    }

    pub fn of_send(send: &'a PendingSend, version: Version) -> Option<Self> {
        let (text, from) = (send.cause.as_deref()?, send.from.as_str());
        Some(Self::carried(text, from, send.is_direct, version))
    }

    /// Reads the text in a send. A direct one carries no origin, as that is its sender.
    #[inline]
    pub fn carried(text: &'a str, from: &'a str, is_direct: bool, version: Version) -> Self {
        if !is_direct {
            return Self::parse(text, from);
        }
        let (token, key) = Self::split_token(text);
        Self { rerun: Rerun::split_off(text).0, ..Self::new(token, key, from, version) }
    }

    /// What a history keeps of it. Work that had no cause has one with no key while it is marked.
    #[inline]
    pub fn for_history(self) -> Option<Self> {
        let is_only_a_mark = self.rerun.is_some() && self.idempotency_key.is_empty();
        (!is_only_a_mark).then_some(Self { rerun: None, ..self })
    }

    /// What a timer with this delay carries of it.
    pub fn for_timer(self, delay: std::time::Duration) -> Option<Self> {
        match self.rerun.and_then(|it| it.after(delay)) {
            None => self.for_history(),
            rerun => Some(Self { rerun, ..self }),
        }
    }

    /// See [`Rerun::after_acting`].
    #[must_use]
    pub fn after_acting(self) -> Self {
        Self { rerun: self.rerun.map(Rerun::after_acting), ..self }
    }

    /// What a send carries of it.
    #[inline]
    #[must_use]
    pub fn for_send(self, is_direct: bool) -> Self {
        Self { origin: self.origin.filter(|_| !is_direct), ..self }
    }

    /// Reads the text in a row of the entity `holder`.
    pub fn parse(text: &'a str, holder: &'a str) -> Self {
        let (rerun, (token, text)) = (Rerun::split_off(text).0, Self::split_token(text));
        let (idempotency_key, origin) = match text.split_once(Self::SEPARATOR) {
            Some((key, "")) => (key, Some(holder)),
            Some((key, origin)) => (key, Some(origin)),
            None => (text, None),
        };
        Self { idempotency_key, origin, token, rerun }
    }

    /// The token that the text of a cause names.
    pub fn token_in(text: &'a str) -> Option<&'a str> {
        Self::split_token(text).0
    }

    /// The part of that text which every repeat of the invocation has too, whichever token sends it.
    pub fn without_token(text: &'a str) -> &'a str {
        Self::split_token(text).1
    }

    #[inline]
    fn split_token(text: &'a str) -> (Option<&'a str>, &'a str) {
        let (_, text) = Rerun::split_off(text);
        if let [Self::TOKEN_MARK, length, ..] = *text.as_bytes()
            && let Some(marked) = text.get(2..)
            && let Some((token, rest)) = marked.split_at_checked(length.into())
        {
            return (Some(token), rest);
        }
        (None, text)
    }

    /// Its text in a row of the entity `holder`. A send's holder is its sender.
    pub fn text(self, holder: &str) -> Name {
        let as_name = |text: &[u8]| as_text(text).expect("a token's length is ASCII").into();
        crate::codec::with_written(|out| self.held_by(holder).put_text(out), as_name)
    }

    /// Appends the encoding of an optional [`Self::text`], with no allocation.
    #[inline]
    pub fn put(cause: Option<Self>, holder: &str, out: &mut Vec<u8>) {
        out.push(cause.is_some().into());
        if let Some(cause) = cause.map(|it| it.held_by(holder)) {
            let token = cause.token.map_or(0, |token| 2 + token.len());
            let origin = cause.origin.map_or(0, |origin| 1 + origin.len());
            let rerun = cause.rerun.map_or(0, |_| Rerun::TEXT_BYTES);
            out.put_varint((rerun + token + cause.idempotency_key.len() + origin) as u64);
            cause.put_text(out);
        }
    }

    #[inline(always)]
    fn put_text(self, out: &mut Vec<u8>) {
        if let Some(rerun) = self.rerun {
            out.extend_from_slice(rerun.text().as_bytes());
        }
        if let Some(token) = self.token {
            out.extend_from_slice(&[Self::TOKEN_MARK, token.len() as u8]);
            out.extend_from_slice(token.as_bytes());
        }
        out.extend_from_slice(self.idempotency_key.as_bytes());
        if let Some(origin) = self.origin {
            out.push(Self::SEPARATOR as u8);
            out.extend_from_slice(origin.as_bytes());
        }
    }

    /// The holder's own name is left out.
    #[inline]
    fn held_by(self, holder: &str) -> Self {
        Self {
            origin: self.origin.map(|origin| if origin == holder { "" } else { origin }),
            ..self
        }
    }
}

#[test]
fn a_cause_is_read_as_it_was_written() {
    // The first ID's length is the separator's byte.
    for token in [Some("pay:3fa9c1"), Some("checkout:3fa9c1"), None] {
        let lost = std::time::Duration::from_secs(9);
        let spent = Rerun::on_one_shard(lost).after(2 * lost);
        let reruns = [None, Some(Rerun::within(lost)), spent, spent.map(Rerun::after_acting)];
        let origins = [Some("account/ann"), Some("account/bob"), None];
        for (origin, rerun) in origins.into_iter().flat_map(|it| reruns.map(|rerun| (it, rerun))) {
            let (cause, mut put) =
                (Cause { idempotency_key: "ké", origin, token, rerun }, Vec::new());
            let text = cause.text("account/ann");
            assert_eq!(Cause::parse(&text, "account/ann"), cause);
            Cause::put(Some(cause), "account/ann", &mut put);
            assert_eq!(put, crate::codec::encode(&Some(text)));
        }
    }
}
