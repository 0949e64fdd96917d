//! How requests to services, and their answers, become the bytes on a tape.

use std::any::{TypeId, type_name};
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinrun_proto::effect::Setback;
use twinrun_proto::limits::BODY_BYTES;
use twinrun_proto::{Timestamp, json};

use crate::error::BadWire;
use crate::lossless::{self, Upgrades};

/// A request to a service, or its raw answer. Equal values must give equal bytes, and the bytes must
/// give an equal value back, even in a type that is only ever an answer.
pub trait Wire: PartialEq + Sized + 'static {
    /// The limit on its bytes.
    #[doc(hidden)]
    const MAX_BYTES: usize = BODY_BYTES;

    fn to_bytes(&self) -> Result<Bytes, BadWire>;

    /// Every copy calls this on an answer, so this is the place to check a digest or a signature.
    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire>;

    /// Fails if this type would lose any part of these bytes, which another build may have written.
    /// The effect or the outcome then waits for a build that can read them, so this must accept all
    /// that [`Self::to_bytes`] gives.
    ///
    /// By default the value that is read must give the very same bytes again. Bytes that
    /// [`Self::from_bytes`] refuses pass, as nothing is concluded from them.
    fn check_stored(bytes: &Bytes) -> Result<(), BadWire> {
        Self::from_bytes(bytes).map_or(Ok(()), |value| check_round_trip(&value, bytes))
    }

    /// Like [`Self::to_bytes`], but fails if they would read back as another value. A `to_bytes` that
    /// is only a stub could otherwise turn the receipt of a payment into a refusal.
    #[doc(hidden)]
    fn to_checked_bytes(&self) -> Result<Bytes, BadWire> {
        let bytes = self.to_bytes()?;
        if Self::from_bytes(&bytes).is_ok_and(|read_back| read_back != *self) {
            let name = type_name::<Self>();
            return Err(BadWire(format!(
                "{name} reads back as another value; its Wire::to_bytes must write all of it"
            )));
        }
        Ok(bytes)
    }

    /// Reads a lookup's answer, which its service may have written in another type.
    #[doc(hidden)]
    fn from_part_of(bytes: &Bytes) -> Result<Self, BadWire> {
        Self::from_bytes(bytes)
    }

    /// Checks stored bytes. Gives those to read in their place, if a hook had to rewrite them.
    #[doc(hidden)]
    fn upgraded(bytes: &Bytes, _: &Upgrades) -> Result<Option<Bytes>, BadWire> {
        Self::check_stored(bytes).map(|()| None)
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

/// The methods of a [`Wire`] type of Twinrun's own, which every build writes and reads whole.
macro_rules! needs_no_checks {
    () => {
        fn check_stored(_: &Bytes) -> Result<(), BadWire> {
            Ok(())
        }

        fn to_checked_bytes(&self) -> Result<Bytes, BadWire> {
            self.to_bytes()
        }
    };
}
pub(crate) use needs_no_checks;

fn check_round_trip<W: Wire>(value: &W, stored: &Bytes) -> Result<(), BadWire> {
    if value.to_bytes()? == *stored {
        return Ok(());
    }
    let name = type_name::<W>();
    Err(BadWire(format!("{name} would not write the stored bytes again; see Wire::check_stored")))
}

/// Checks bytes that another build may have stored. Gives those to read in their place, if a hook had
/// to rewrite them.
pub(crate) fn upgraded<W: Wire>(
    bytes: &Bytes,
    upgrades: &Upgrades,
) -> Result<Option<Bytes>, BadWire> {
    without_panic::<W, _>(|| W::upgraded(bytes, upgrades))
}

fn without_panic<W, R>(check: impl FnOnce() -> Result<R, BadWire>) -> Result<R, BadWire> {
    catch_unwind(AssertUnwindSafe(check))
        .unwrap_or_else(|_| Err(BadWire(format!("{} panicked", type_name::<W>()))))
}

/// Stands for a [`Wire`] type.
#[derive(Clone, Copy)]
pub(crate) struct WireType {
    pub id: TypeId,
    pub name: fn() -> &'static str,
    pub upgraded: fn(&Bytes, &Upgrades) -> Result<Option<Bytes>, BadWire>,
    /// Fails unless this type could have written these very bytes.
    pub check_own: fn(&Bytes) -> Result<(), BadWire>,
}

impl WireType {
    pub fn of<W: Wire>() -> &'static Self {
        fn check_own<W: Wire>(bytes: &Bytes) -> Result<(), BadWire> {
            without_panic::<W, _>(|| match W::from_bytes(bytes) {
                Ok(value) => check_round_trip(&value, bytes),
                Err(_) => W::check_stored(bytes),
            })
        }
        &const {
            let (id, name) = (TypeId::of::<W>(), type_name::<W>);
            Self { id, name, upgraded: upgraded::<W>, check_own: check_own::<W> }
        }
    }
}

impl Wire for Bytes {
    needs_no_checks!();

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

impl<T: Serialize + DeserializeOwned + PartialEq + 'static> Wire for Json<T> {
    fn to_bytes(&self) -> Result<Bytes, BadWire> {
        let encoded = json::encode(&self.0).map_err(BadWire::new)?;
        // The worker that calls the service decodes it again.
        lossless::check_stored(&self.0, &encoded)
            .map_err(|loss| BadWire(format!("the JSON would not read back whole: {loss}")))?;
        Ok(encoded)
    }

    fn from_bytes(bytes: &Bytes) -> Result<Self, BadWire> {
        json::decode(bytes).map(Self).map_err(BadWire::new)
    }

    fn from_part_of(bytes: &Bytes) -> Result<Self, BadWire> {
        lossless::read_part(bytes).map(Self).map_err(BadWire::new)
    }

    fn check_stored(bytes: &Bytes) -> Result<(), BadWire> {
        lossless::read::<T>(bytes).map(drop).map_err(BadWire::new)
    }

    fn to_checked_bytes(&self) -> Result<Bytes, BadWire> {
        self.to_bytes()
    }

    fn upgraded(bytes: &Bytes, upgrades: &Upgrades) -> Result<Option<Bytes>, BadWire> {
        let read = |text: &[u8]| {
            lossless::read::<T>(text).map(|_| (text != bytes).then(|| Bytes::copy_from_slice(text)))
        };
        upgrades.read::<T, _>(bytes, read).map_err(BadWire::new)
    }
}
