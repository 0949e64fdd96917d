//! The keeper, as its HTTP API sees it.

use std::sync::Arc;

use twinrun_net::{Rights, TokenDigest};
use twinrun_proto::{Name, NodeId};

use crate::route::HealthCheck;

/// What the API needs to know of the keeper that serves it.
pub struct Host {
    pub keeper: NodeId,
    pub allows_faults: bool,
    /// What an operator should know about its disk, which does not keep it from serving.
    pub disk_caveat: Option<&'static str>,
    /// Its running time must reveal nothing about the valid tokens.
    pub rights_of: Box<RightsOf>,
    pub passes: Box<dyn Fn(HealthCheck) -> bool + Send + Sync>,
    pub vitals: Box<dyn Fn() -> Vitals + Send + Sync>,
}

type RightsOf = dyn Fn(TokenDigest) -> Option<Arc<Rights>> + Send + Sync;

/// What only the keeper's process knows. Times are in seconds since the Unix epoch.
pub struct Vitals {
    pub certificate_expires: i64,
    pub https_expires: i64,
    /// The first certificate of a worker to expire, once any has been seen.
    pub worker_expires: Option<(i64, Name)>,
    pub rejected_files: usize,
    /// 0 if none was found.
    pub last_disk_damage: u64,
    pub lost_spans: u64,
    pub vain_reads: u64,
    pub dropped_spans: u64,
}
