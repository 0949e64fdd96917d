//! How requests to services, and their answers, become the bytes on a tape.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::effect::Setback;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::{Timestamp, json};

use crate::lossless;

/// A request to a service, or its raw answer. Equal values must give equal bytes.
pub trait Wire: Sized {
    /// The limit on its bytes.
    #[doc(hidden)]
    const MAX_BYTES: usize = BODY_BYTES;

    fn to_bytes(&self) -> Result<Bytes, BadWire>;

    /// Every copy calls this on an answer, so this is the place to check a digest or a signature.
    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire>;

    /// Fails if this type would lose any part of these bytes, which another build may have written.
    /// The effect or the outcome then waits for a build that can read them, so this must accept all
    /// that [`Self::to_bytes`] gives.
    fn check_stored(_bytes: &Bytes) -> Result<(), BadWire> {
        Ok(())
    }

    /// Whether it reads another value from `stored` than from `respelt`, or cannot show that it does not.
    #[doc(hidden)]
    fn misreads(stored: &Bytes, respelt: &Bytes) -> bool {
        let is_alike = |meant| rewrite::<Self>(stored) == Some(meant);
        Self::from_bytes(respelt).is_ok_and(|meant| !meant.to_bytes().is_ok_and(is_alike))
    }

    /// How the bytes read in the report of a divergence.
    fn describe(bytes: &Bytes) -> String {
        String::from_utf8_lossy(bytes).into_owned()
    }

    /// For an answer that decides nothing: when its effect is worth sending again, where that is
    /// safe. `received` is the recorded time of the answer.
    fn setback(&self, _received: Timestamp) -> Setback {
        Setback::Transient
    }
}

/// How some [`Wire`] type reads stored bytes.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Reader {
    pub(crate) name: &'static str,
    pub(crate) check: fn(&Bytes) -> Result<(), BadWire>,
    pub(crate) misreads: fn(&Bytes, &Bytes) -> bool,
    rewrite: fn(&Bytes) -> Option<Bytes>,
}

impl Reader {
    pub fn of<W: Wire>() -> Self {
        let name = std::any::type_name::<W>();
        Self { name, check: W::check_stored, misreads: W::misreads, rewrite: rewrite::<W> }
    }

    /// What it would have written for the value in `stored`, if that is another text.
    pub(crate) fn respell(&self, stored: &Bytes) -> Option<Bytes> {
        (self.rewrite)(stored).filter(|it| !lossless::is_same_but_for_order(it, stored))
    }
}

fn rewrite<W: Wire>(bytes: &Bytes) -> Option<Bytes> {
    W::from_bytes(bytes).ok()?.to_bytes().ok()
}

/// A request or an answer that cannot be encoded, or cannot be believed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadWire(String);

impl BadWire {
    pub fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

impl Wire for Bytes {
    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        Ok(self.clone())
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        Ok(bytes.clone())
    }
}

/// A value that travels to or from a service as canonical JSON.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Json<T>(pub T);

impl<T: Serialize + DeserializeOwned + PartialEq> Wire for Json<T> {
    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        let encoded = json::encode(&self.0).map_err(BadWire::new)?;
        // The worker that calls the service decodes it again.
        lossless::check(&self.0, &encoded)
            .map_err(|loss| BadWire(format!("the JSON would not read back whole: {loss}")))?;
        Ok(encoded)
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        json::decode(bytes).map(Self).map_err(BadWire::new)
    }

    fn check_stored(bytes: &Bytes) -> Result<(), BadWire> {
        lossless::check_readable::<T>(bytes).map_err(BadWire::new)
    }

    /// A type that only reads answers may leave a part out of its text, or out of its `PartialEq`.
    fn misreads(stored: &Bytes, respelt: &Bytes) -> bool {
        let Ok(Self(meant)) = Self::from_bytes(respelt) else { return false };
        let Ok(Self(read)) = Self::from_bytes(stored) else { return true };
        let (Ok(a), Ok(b)) = (json::encode(&read), json::encode(&meant)) else { return true };
        read != meant || !lossless::is_same_but_for_order(&a, &b)
    }
}
