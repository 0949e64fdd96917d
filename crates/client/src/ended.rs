//! Proven answers in the caller's terms: decoded values, and names in place of IDs.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_proto::NodeId;
use twinrun_proto::client::Sends;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::Record;
use twinrun_proto::view::View;

use crate::{Committed, Error, Progress};

/// How an invocation ended. Each ending is final: the same idempotency key gives it again.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the handler may have declined"]
pub enum Ended<R> {
    /// So have its undelayed sends. If one has not, the call gives [`Error::Pending`] or
    /// [`Error::Bounced`] instead.
    Committed(Committed<R>),
    /// Every copy refused, and nothing was written. `effects` are inline effects that may have
    /// happened all the same.
    Declined { reason: String, effects: Vec<EffectKey> },
    /// The copies disagreed on every crew.
    Diverged { attempts: u8, crews: Vec<Vec<String>>, effects: Vec<EffectKey> },
    /// Every copy panicked or passed a limit.
    Failed { message: String, effects: Vec<EffectKey> },
    /// Its key was [cancelled](crate::Client::cancel) before it had written or sent anything.
    Cancelled,
}

/// What came of [cancelling](crate::Client::cancel) a key. A repeat is `TooLate` if and only if this is.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the invocation may have committed"]
pub enum Cancel<R> {
    /// Nothing has run under the key, and nothing ever will.
    Done,
    /// With what a repeat of the invocation would now give.
    TooLate(Result<Ended<R>, Error>),
}

impl Committed<Bytes> {
    /// Reads the result's JSON as an `R`.
    pub fn decode<R: DeserializeOwned>(self) -> Result<Committed<R>, Error> {
        let result = match twinrun_proto::json::decode(&self.result) {
            Ok(result) => result,
            Err(why) => return Err(Error::shape_of_result(&why, self)),
        };
        let Self { result: _, version, copies, attempts, sends, bounced } = self;
        Ok(Committed { result, version, copies, attempts, sends, bounced })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State<S> {
    pub version: u64,
    /// The schema that `state` was written in. A read does not migrate it.
    pub schema: u32,
    pub state: S,
}

impl<S: DeserializeOwned> State<S> {
    /// `None` for an entity that was never written, or is deleted.
    pub fn decode_if_any(record: Option<&Record>) -> Result<Option<Self>, Error> {
        record.filter(|record| !record.is_tombstone()).map(Self::decode).transpose()
    }

    pub fn decode(record: &Record) -> Result<Self, Error> {
        if record.is_tombstone() {
            let message = "the entity is deleted".into();
            return Err(Error::Refused { why: Refusal::Deleted, message });
        }
        let (version, schema, value) = (record.version, record.state_schema(), &record.value);
        let state = twinrun_proto::json::decode(value)
            .map_err(|why| Error::shape(format_args!("{why}; the state has schema {schema}")))?;
        Ok(Self { version, schema, state })
    }
}

/// How an invocation ended. It is final, except that `sends` may move on from `Pending`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub conclusion: Conclusion,
    pub sends: Sends,
}

impl Outcome {
    pub(crate) fn cancelled() -> Self {
        Self { conclusion: Conclusion::cancelled(0), sends: Sends::Committed }
    }

    /// The workers that this outcome names.
    pub(crate) fn workers(&self) -> impl Iterator<Item = NodeId> {
        let (copies, crews): (&[_], &[_]) = match &self.conclusion.end {
            End::Committed { copies, .. } => (copies, &[]),
            End::Diverged { crews } => (&[], crews),
            End::Declined { .. } | End::Failed { .. } | End::Cancelled | End::Erased { .. } => {
                (&[], &[])
            }
        };
        copies.iter().chain(crews.iter().flatten()).copied()
    }

    pub fn decode<R: DeserializeOwned>(self, view: &View) -> Result<Ended<R>, Error> {
        let names = |crew: &[NodeId]| crew.iter().map(|id| view.name_of(*id)).collect();
        let Conclusion { attempts, end, orphans: effects, .. } = self.conclusion;
        Ok(match end {
            End::Committed { result, version, copies, .. } => {
                let copies = names(&copies);
                let commit = |sends, bounced| Committed {
                    result,
                    version,
                    copies,
                    attempts,
                    sends,
                    bounced,
                };
                match self.sends {
                    Sends::Committed => Ended::Committed(commit(None, Vec::new()).decode()?),
                    Sends::Pending => {
                        return Err(Error::Pending(
                            commit(Some(Progress::Pending), Vec::new()).into(),
                        ));
                    }
                    Sends::Bounced(sends) => {
                        let sends = sends.into_iter().map(Into::into).collect();
                        return Err(Error::Bounced(commit(Some(Progress::Bounced), sends).into()));
                    }
                }
            }
            End::Declined { reason } => Ended::Declined { reason, effects },
            End::Diverged { crews } => {
                let crews = crews.iter().map(|crew| names(crew)).collect();
                Ended::Diverged { attempts, crews, effects }
            }
            End::Failed { message } => Ended::Failed { message, effects },
            End::Cancelled => Ended::Cancelled,
            End::Erased { has_committed } => return Err(Error::ReplyErased { has_committed }),
        })
    }
}

#[test]
fn a_result_of_another_type_keeps_its_commit() {
    let (result, copies, bounced) = (Bytes::from("1.5"), Vec::new(), Vec::new());
    let commit = Committed { result, version: 7, copies, attempts: 1, sends: None, bounced };
    let error = commit.clone().decode::<u64>().unwrap_err();
    assert_eq!(error.committed(), Some(&commit));
    assert!(error.to_string().contains("itself committed"), "{error}");
}
