//! The keeper process: the shell that gives [`twinrun_keeper::Lane`]s threads, sockets and a disk.
//!
//! | Threads | Do |
//! | --- | --- |
//! | `lane-N` | One lane and all its sockets, so that a request crosses no threads. |
//! | `http-N` | HTTP connections, each thread with a client of its own. |
//! | main | Whatever is slow or rare: TLS handshakes, joining, saving the view, signals. |

mod args;
mod certificates;
mod data_dir;
mod disk_faults;
mod founding;
mod http;
mod lane;
mod network;
mod permission;
mod process;
mod stalls;
mod threads;

pub use args::Args;
pub use data_dir::DataDir;
pub use process::run;
