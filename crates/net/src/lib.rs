//! What every Twinrun process needs in order to talk to the others.
//!
//! A [`Node`] is a keeper's or a worker's identity and settings. It gives a [`Listener`] and a
//! [`Dialer`], and a client makes a `Dialer` from a token. Both yield an authenticated
//! [`Connection`], which splits into a [`Sender`] and a [`Receiver`] of messages. Threads that do
//! their own socket work use a [`Batcher`] and a [`Poller`] in their place.

mod access;
mod authority;
mod backlog;
pub mod budget;
mod clock;
pub mod config;
mod connection;
mod descriptors;
mod dial;
mod dial_turns;
pub mod files;
mod fragments;
mod frame;
mod grant;
mod hello;
mod identity;
mod link;
mod link_error;
mod listen;
pub mod log_relay;
pub mod logging;
mod message;
mod node;
pub mod ops;
mod own_address;
mod poller;
mod ports;
pub mod provision;
mod refused_callers;
pub mod register;
mod reload;
pub mod resolver;
mod retries;
mod rights;
pub mod shared_check;
mod signal;
mod socket;
mod throttle;
mod tls;
mod token;
mod withdrawals;

pub use authority::Authority;
pub use backlog::BULK_CHANNELS;
pub use clock::Clock;
pub use connection::{Connection, Peer};
pub use descriptors::{ServiceSockets, SocketPermit, SocketUse, allow_many_sockets};
pub use dial::{DialError, Dialer};
pub use grant::Grant;
pub use hello::Purpose;
pub use identity::Identity;
pub use link::pacer::write_due_links;
pub use link::reading::{Decoder, Frames, Receiver};
pub use link::sending::{Batcher, Outbox, Sender, outbox};
pub use link::writing::{Due, QUEUE_BYTES};
pub use link_error::LinkError;
pub use listen::Listener;
pub use message::Message;
pub use node::{Node, NodeArgs};
pub use poller::{Flow, Poller};
pub use ports::{accept_tcp, bind};
pub use reload::{FilesInForce, follow_files};
pub use retries::Retries;
pub use rights::{Resource, Rights};
pub use signal::{ignore_reload_signals, shutdown_signal};
pub use socket::LINK_FLAGS;
pub use throttle::Throttle;
pub use tls::{cluster_named_in, identity_in, ring_provider};
pub use token::{Scope, Token, TokenDigest};

/// How many cores this process may use, within its affinity mask and its cgroup's quota, as of the
/// first call.
pub fn cores() -> usize {
    static CORES: std::sync::OnceLock<usize> = std::sync::OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}
