//! All that a handler's author depends on.

mod allocator;
#[cfg(all(target_arch = "x86_64", target_env = "gnu", not(target_feature = "crt-static")))]
mod equality;
mod headroom;
mod math;
mod replay;
pub mod service;
mod worker;

pub use allocator::Allocator;
pub use service::Service;
pub use twinrun_handler::author::*;
pub use worker::{Worker, WorkerArgs, build_of};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/services.md")]
struct ManualPage;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/recipes.md")]
struct Recipes;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/deletion.md")]
struct Deletion;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/stored-data.md")]
struct StoredData;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/reference/services.md")]
struct OwnServices;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/shared-data.md")]
struct SharedData;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/handlers.md")]
struct HandlersPage;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide/indexes.md")]
struct IndexesPage;
