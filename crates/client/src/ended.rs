//! Proven answers in the caller's terms: decoded values, and names in place of IDs.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinrun_proto::client::Sends;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::Refusal;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::Record;
use twinrun_proto::stream::Undelivered;
use twinrun_proto::view::View;
use twinrun_proto::{Entity, Name, NodeId};

use crate::{Error, Outcome};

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
    /// Its key was [cancelled](crate::Client::cancel) before it had run.
    Cancelled,
}

/// What came of [cancelling](crate::Client::cancel) a key. A repeat is `TooLate` if and only if this is.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the invocation may have committed"]
pub enum Cancel<R> {
    /// Nothing has run under the key, and nothing ever will.
    Done,
    /// With what a repeat of the invocation would now give. That is [`Error::Unavailable`] while it
    /// waits for an inline effect.
    TooLate(Result<Ended<R>, Error>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed<R> {
    pub result: R,
    pub version: u64,
    /// The workers that agreed.
    pub copies: Vec<String>,
    pub attempts: u8,
    /// Absent once every undelayed send is committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sends: Option<Progress>,
    /// The sends that ended without a commit, if `sends` is [`Progress::Bounced`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bounced: Vec<BouncedSend>,
}

/// What a query gave, and the version of the state that it saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Queried<R> {
    pub result: R,
    /// 0 for an entity that was never written.
    pub version: u64,
}

impl<R> From<Committed<R>> for Queried<R> {
    fn from(Committed { result, version, .. }: Committed<R>) -> Self {
        Self { result, version }
    }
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

    pub(crate) fn describe_bounces(&self) -> String {
        let Some((first, others)) = self.bounced.split_first() else {
            return "a send bounced".into();
        };
        let to = first.to.as_ref().map(|to| format!(" to {to}")).unwrap_or_default();
        match others.len() {
            0 => format!("the send{to} bounced ({})", first.reason),
            more => format!("the send{to} bounced ({}), and so did {more} more", first.reason),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BouncedSend {
    /// Its place among the handler's undelayed sends, from 0.
    pub index: u16,
    /// `to` and `handler` are `None` if it bounced under release 0.1, which did not keep them.
    pub to: Option<Entity>,
    pub handler: Option<Name>,
    pub reason: String,
}

impl From<Undelivered> for BouncedSend {
    fn from(Undelivered { index, target, reason }: Undelivered) -> Self {
        let (to, handler) = target.unzip();
        Self { index, to, handler, reason }
    }
}

/// Why a committed invocation's sends are not all committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// One was still on its way when the wait ended.
    Pending,
    /// All have ended, and at least one went to its bounce handler or was discarded.
    Bounced,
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

impl Outcome {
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
