//! What every Twinrun process needs in order to talk to the others.
//!
//! A [`Node`] is a keeper's or a worker's identity and settings. It gives a [`Listener`] and a
//! [`Dialer`], and a client makes a `Dialer` from a token. Both yield an authenticated
//! [`Connection`], which splits into a [`Sender`] and a [`Receiver`] of messages.

mod access;
mod authority;
pub mod budget;
mod clock;
pub mod config;
mod connection;
mod descriptors;
mod dial;
pub mod files;
mod frame;
mod hello;
mod identity;
mod link;
mod listen;
pub mod logging;
mod node;
pub mod ops;
mod pacer;
pub mod provision;
mod reload;
mod retries;
mod signal;
mod throttle;
mod tls;
mod token;
mod writing;

pub use authority::Authority;
pub use clock::Clock;
pub use connection::{Connection, Peer};
pub use descriptors::allow_many_sockets;
pub use dial::{DialError, Dialer};
pub use hello::Purpose;
pub use identity::Identity;
pub use link::{LinkError, Message, Outbox, QUEUE_BYTES, Receiver, Sender, outbox};
pub use listen::{Listener, accept_tcp, bind};
pub use node::{Node, NodeArgs};
pub use retries::Retries;
pub use signal::shutdown_signal;
pub use throttle::Throttle;
pub use tls::{cluster_named_in, identity_in};
pub use token::{Scope, Token, TokenDigest};
pub use writing::{Corked, corked};

/// How many cores this process may use, within its affinity mask and its cgroup's quota.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
