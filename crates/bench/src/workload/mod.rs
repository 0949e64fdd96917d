//! What is sent, and when. All of it follows from the seed, except the idempotency keys.

mod accounts;
mod arrivals;
mod key;
mod mix;
mod operation;

pub use self::key::Key;
pub use accounts::{Account, Accounts};
pub use arrivals::{Arrivals, Schedule};
pub(crate) use mix::Dealer;
pub use mix::{Keys, Mix, Workload};
pub use operation::{Kind, Operation};
