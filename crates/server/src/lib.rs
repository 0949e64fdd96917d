//! The keeper process: the shell that gives [`twinrun_keeper::Lane`]s threads, sockets and a disk.
//!
//! | Threads | Do |
//! | --- | --- |
//! | `lane-N` | One lane, which runs the keeper's logic for some shards. See `lane`. |
//! | `link-listener`, `link-writer` | Read and write the links while the lanes do not. See `network`. |
//! | `link-tasks` | Keepalives, the ends of links, and writes that found a socket full. |
//! | `http-N` | HTTP connections, each thread with a client of its own. |
//! | `sidecar` | The work on the archive, if the keeper has ever had one. |
//! | main | Whatever is slow or rare: TLS handshakes, joining, saving the view, signals. |
//!
//! [`twinrun_storage`] has threads of its own, which write and sync the log and the stores.

mod args;
mod audit;
mod certificates;
mod data_dir;
mod dialling;
mod disk_faults;
mod founding;
mod gate;
mod http;
mod lane;
mod listing;
mod network;
mod permission;
mod process;
mod restored_disk;
mod sidecar;
mod stalls;
mod threads;
mod whereabouts;

pub use args::Args;
pub use data_dir::DataDir;
pub use process::run;
pub use restored_disk::{FindUse, note_restore};
pub use sidecar::Sidecar;
