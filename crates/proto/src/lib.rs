//! What Twinrun's parts say to each other. No I/O happens here.
//!
//! | Module | Holds |
//! | --- | --- |
//! | [`names`], [`time`], [`limits`] | the vocabulary |
//! | [`seal`], [`codec`], [`json`], [`digest`] | how values become bytes and hashes |
//! | [`request`], [`tape`], [`outcome`], [`effect`] | a handler's inputs and outputs |
//! | [`archive`] | what an archiver and the shards say to each other |
//! | [`dated`], [`retention`] | keys that carry their date, and how long they are kept |
//! | [`quorum`], [`proof`] | how many replicas must agree, and what they vouch for |
//! | [`stream`] | how sends travel between shards |
//! | [`client`], [`admin`], [`activity`], [`commits`], [`worker`] | messages to and from keepers |
//! | [`history`], [`slots`] | which cluster this is, and which shard holds an entity |
//! | [`fence`] | what keeps replaced disks from serving |
//! | [`version`] | which builds can work together |
//! | [`view`] | the directory's picture of the cluster |
//! | [`divergence`], [`difference`], [`evidence`] | what is said of copies that disagreed |
//! | [`incident`] | what a worker says of a request that stopped it |
//! | [`disk`] | what a keeper needs from storage |
//! | [`fault`] | injected faults |

pub mod activity;
pub mod admin;
pub mod archive;
pub mod atomic;
pub mod audit;
mod audited_asks;
mod backoff;
pub mod bundle;
pub mod catalog;
pub mod client;
pub mod codec;
pub mod commits;
pub mod cursor;
pub mod dated;
pub mod deletion;
pub mod deployment;
pub mod difference;
pub mod digest;
pub mod disk;
pub mod disk_use;
pub mod divergence;
pub mod effect;
pub mod encoded_record;
pub mod encoded_request;
pub mod evidence;
mod extras;
pub mod fault;
pub mod fence;
pub mod held_sends;
pub mod incident;
pub mod index;
pub mod json;
pub mod limits;
pub mod listing;
pub mod lists;
pub mod names;
pub mod order;
pub mod outcome;
pub mod parcels;
pub mod positions;
mod prefetch;
pub mod proof;
pub mod quorum;
pub mod quota;
pub mod reach;
pub mod request;
pub mod request_tail;
pub mod retention;
pub mod sample;
pub mod seal;
pub mod shared;
pub mod slots;
pub mod stream;
pub mod tape;
pub mod time;
pub mod timeline;
pub mod timer;
pub mod token;
pub mod trace;
pub mod version;
pub mod view;
pub mod word;
pub mod worker;

pub use backoff::Backoff;
pub use extras::Extras;
pub use names::{BuildId, Entity, Incarnation, InvocationId, MachineId, Name, NodeId, ShardId};
pub use prefetch::{prefetch, prefetch_at, prefetch_shared};
pub use quorum::Quorum;
pub use seal::{Seal, Sealed};
pub use time::{Moment, Now, Timestamp};
pub use timeline::TimelineId;
pub use token::TokenId;
