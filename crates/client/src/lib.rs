//! All that a caller of Twinrun depends on.
//!
//! ```no_run
//! use twinrun_client::{Client, Ended, Entity, Invocation};
//! use serde_json::{Value, json};
//!
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_cluster_file("data/cluster.json").await?;
//! let alice = Entity::new("account", "alice")?;
//! let withdrawal = Invocation::new(alice, "withdraw", "order-17", &json!({"amount": 5}))?;
//! match client.invoke::<Value>(withdrawal).await? {
//!     Ended::Committed(done) => println!("{} left", done.result["balance"]),
//!     Ended::Declined { reason, .. } => println!("declined: {reason}"),
//!     rejected => println!("not committed: {rejected:?}"),
//! }
//! # Ok(()) }
//! ```
//!
//! [`calls`] decides, with no I/O. [`Client`] gives it sockets and a clock, and [`admin`] builds an
//! operator's commands on it.

pub mod admin;
pub mod calls;
mod client;
mod committed;
mod connect;
mod deletion;
mod disks;
mod driver;
mod ended;
mod error;
mod found;
mod invocation;
mod keys;
mod query;
pub mod survey;
mod vouch;

pub use calls::{Answer, Outcome, Patience, Question, Topic, Vouched};
pub use client::Client;
pub use committed::{BouncedSend, Committed, Progress, Queried};
pub use connect::{Access, announce};
pub use deletion::Deletion;
#[doc(hidden)]
pub use driver::{Callback, Relay};
pub use ended::{Cancel, Ended, State};
pub use error::{ConnectError, Error};
pub use found::FoundError;
pub use invocation::{Invocation, new_key};
pub use query::Query;
pub use twinrun_proto as proto;
pub use twinrun_proto::Entity;
pub use twinrun_proto::index::lookup::{IndexEntry, IndexLookup, IndexPage};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/client.md")]
struct ManualPage;
