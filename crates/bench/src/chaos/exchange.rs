//! One question and its answer, by the Rust client or over HTTP, in the terms of the record.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use twinrun_check::{Answer, Committed, Operation, State};
use twinrun_client::proto::client::Sends;
use twinrun_client::proto::{Name, NodeId};
use twinrun_client::{Client, Entity, Error, Invocation, Outcome, Question};
use twinrun_mocks::{content_digest, risk};

use super::circles::CLOSED;
use super::findings::Findings;
use super::workload::{Request, entity};
use crate::load::{Http, Post};
use crate::reply::Balance;
use crate::web;

/// One exchange in this many goes over HTTP, while a connection is free.
const HTTP_EVERY: u32 = 20;
const CONNECTIONS: usize = 128;
/// The keeper that was asked may be paused.
const HTTP_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Invoke,
    Recall,
    Cancel,
}

pub struct Exchange {
    pub client: Client,
    http: Http,
    connections: Semaphore,
    findings: Arc<Findings>,
}

#[derive(Deserialize)]
struct Success<'a> {
    #[serde(borrow)]
    result: &'a RawValue,
    version: u64,
    copies: Vec<Name>,
    attempts: u8,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Problem {
    code: String,
    detail: String,
    reason: Name,
    attempts: u8,
    crews: Vec<Vec<Name>>,
}

#[derive(Deserialize)]
struct Cancellation<'a> {
    cancelled: bool,
    status: Option<u16>,
    #[serde(borrow)]
    outcome: Option<&'a RawValue>,
}

/// How an exchange went that was to go over HTTP.
enum Carried {
    NotTried,
    Lost,
    Answered(web::Answer),
}

impl Exchange {
    pub fn new(client: Client, http: Http, findings: Arc<Findings>) -> Self {
        Self { client, http, connections: Semaphore::new(CONNECTIONS), findings }
    }

    pub async fn ask(&self, verb: Verb, request: &Request) -> Answer {
        let answer = self.try_ask(verb, request).await;
        // A recall speaks of whichever request used the ID, which is always the one recorded.
        answer.and_then(|answer| vet(&answer, request).map(|()| answer)).unwrap_or_else(|error| {
            self.findings.note(format!("{verb:?} {request:?} got a wrong reply: {error:#}"));
            Answer::Unknown
        })
    }

    /// `None` if the read was not answered.
    pub async fn read(&self, account: &str) -> Option<State> {
        self.try_read(account).await.unwrap_or_else(|error| {
            self.findings.note(format!("a read of {account} got a wrong reply: {error:#}"));
            None
        })
    }

    /// `None` if the read was not answered.
    pub async fn read_all(&self, accounts: &[Name]) -> Option<Vec<State>> {
        self.try_read_all(accounts).await.unwrap_or_else(|error| {
            self.findings.note(format!("a read of {accounts:?} got a wrong reply: {error:#}"));
            None
        })
    }

    async fn try_ask(&self, verb: Verb, request: &Request) -> anyhow::Result<Answer> {
        let Request { account, key, operation } = request;
        let (handler, body) = (operation.handler(), &operation.body());
        let carried = self.carry(|keeper| async move {
            match verb {
                Verb::Invoke => {
                    let body = body.to_string();
                    let post = Post { handler, key, body: body.as_bytes() };
                    self.http.send(keeper, account, Some(post)).await
                }
                Verb::Cancel => {
                    let handler = &format!("invocations/{key}/cancel");
                    self.http.send(keeper, account, Some(Post { handler, key, body: b"" })).await
                }
                Verb::Recall => {
                    self.http.send(keeper, &format!("{account}/invocations/{key}"), None).await
                }
            }
        });
        let outcome = match (carried.await, verb) {
            (Carried::Answered(response), _) => {
                return answer_of(response.status, checked_body(&response)?, verb);
            }
            (Carried::Lost, _) => return Ok(Answer::Unknown),
            (Carried::NotTried, Verb::Recall) => {
                self.client.recall_raw(&entity(account), key).await
            }
            (Carried::NotTried, Verb::Cancel) => {
                let cancel =
                    Question::Cancel { entity: entity(account), key: key.clone(), reach: None };
                match self.client.ask(cancel).await {
                    Ok(twinrun_client::Answer::Concluded(outcome)) => Ok(Some(outcome)),
                    Ok(twinrun_client::Answer::Underway) => return Ok(Answer::Underway),
                    Ok(other) => bail!("{other:?}"),
                    Err(error) => Err(error),
                }
            }
            (Carried::NotTried, Verb::Invoke) => {
                let invocation = Invocation::new(entity(account), handler, key, body)?;
                self.client.invoke_raw(invocation).await.map(Some)
            }
        };
        Ok(match outcome {
            // Every account takes every credit, and no operator ends a send.
            Ok(Some(Outcome { sends: Sends::Bounced(sends), .. })) => bail!("bounced: {sends:?}"),
            Ok(Some(it)) => Answer::of(&it.conclusion, it.sends != Sends::Pending)?,
            Ok(None) => Answer::Unused,
            Err(Error::KeyExpired) => Answer::Expired,
            Err(Error::KeyReused) => Answer::KeyReused,
            Err(Error::Overloaded) => Answer::NotRun,
            Err(Error::Unavailable(_)) => Answer::Unknown,
            Err(error) => bail!("{error:?}"),
        })
    }

    async fn try_read(&self, account: &str) -> anyhow::Result<Option<State>> {
        match self.carry(|keeper| self.http.send(keeper, account, None)).await {
            Carried::Answered(response) => state_of(&response),
            Carried::Lost => Ok(None),
            Carried::NotTried => match self.client.get_raw(&entity(account)).await {
                Ok(record) => Ok(Some(State::of(record.as_ref())?)),
                Err(Error::Overloaded | Error::Unavailable(_)) => Ok(None),
                Err(error) => bail!("{error:?}"),
            },
        }
    }

    async fn try_read_all(&self, accounts: &[Name]) -> anyhow::Result<Option<Vec<State>>> {
        let entities: Vec<_> = accounts.iter().map(|account| entity(account)).collect();
        match self.carry(|keeper| self.http.read_all(keeper, &entities)).await {
            Carried::Answered(response) => states_of(&response, &entities),
            Carried::Lost => Ok(None),
            Carried::NotTried => match self.client.get_all_raw(&entities).await {
                Ok(records) => {
                    ensure!(records.len() == entities.len(), "{records:?}");
                    let states = records.iter().map(|record| State::of(record.as_ref()));
                    Ok(Some(states.collect::<Result<_, _>>()?))
                }
                Err(Error::Overloaded | Error::Unavailable(_)) => Ok(None),
                Err(error) => bail!("{error:?}"),
            },
        }
    }

    /// `send` is given the number of a keeper.
    async fn carry<F>(&self, send: impl FnOnce(usize) -> F) -> Carried
    where
        F: Future<Output = anyhow::Result<web::Answer>>,
    {
        let chosen = rand::random_ratio(1, HTTP_EVERY);
        let Some(Ok(_connection)) = chosen.then(|| self.connections.try_acquire()) else {
            return Carried::NotTried;
        };
        let sending = send(rand::random::<u16>().into());
        // Boxed, or every open call would be as large as an HTTP request's state.
        match tokio::time::timeout(HTTP_TIME, Box::pin(sending)).await {
            Ok(Ok(response)) => Carried::Answered(response),
            _ => Carried::Lost,
        }
    }
}

/// Whether `risk` lets a payment through follows from its query, so a misread answer shows.
fn vet(answer: &Answer, Request { account, operation, .. }: &Request) -> anyhow::Result<()> {
    let is_risky = || match operation {
        Operation::Authorize { merchant, amount } => {
            let query = format!("account={account}&merchant={merchant}&amount={amount}");
            risk::is_risky(merchant, &(query + "&currency=EUR"))
        }
        _ => false,
    };
    match answer {
        Answer::Committed { .. } => ensure!(!is_risky(), "a risky payment was committed"),
        Answer::Declined { reason } if reason == "account_closed" => {
            let pays_closed = operation.credits().iter().any(|(to, _)| **to == CLOSED);
            ensure!(pays_closed, "it was declined for {reason:?}");
        }
        Answer::Declined { reason } => {
            let expected = if is_risky() { "risk" } else { "insufficient_funds" };
            ensure!(reason == expected, "it was declined for {reason:?}");
        }
        _ => {}
    }
    Ok(())
}

fn answer_of(status: u16, body: &[u8], verb: Verb) -> anyhow::Result<Answer> {
    if (verb, status) == (Verb::Cancel, 200) {
        let Cancellation { cancelled, status, outcome } = serde_json::from_slice(body)?;
        return match (cancelled, status.zip(outcome)) {
            (true, None) => Ok(Answer::Cancelled),
            (false, Some((status, it))) if !matches!(status, 410 | 503) => {
                answer_of(status, it.get().as_bytes(), Verb::Invoke)
            }
            _ => bail!("{}", body.escape_ascii()),
        };
    }
    let ids = |names: &[Name]| names.iter().map(|name| NodeId::of(name)).collect::<Vec<_>>();
    if let 200 | 202 = status {
        let Success { result, version, copies, attempts } = serde_json::from_slice(body)?;
        let commit = Committed::new(result.get().as_bytes(), version, ids(&copies), attempts)?;
        return Ok(Answer::Committed { commit, delivered: status == 200 });
    }
    let Problem { code, detail, reason, attempts, crews } = serde_json::from_slice(body)?;
    Ok(match (status, code.as_str()) {
        (409, "declined") => Answer::Declined { reason },
        (500, "diverged") => {
            Answer::Diverged { attempts, crews: crews.iter().map(|crew| ids(crew)).collect() }
        }
        (500, "handler_failed") => Answer::Failed,
        (410, "cancelled") => Answer::Cancelled,
        (410, "key_expired") => Answer::Expired,
        (422, "key_reused") => Answer::KeyReused,
        (404, "not_found") if verb == Verb::Recall => Answer::Unused,
        (429, "overloaded") => Answer::NotRun,
        (503, "unavailable") if verb == Verb::Cancel && detail.contains("may yet commit") => {
            Answer::Underway
        }
        (503, "unavailable") => Answer::Unknown,
        _ => bail!("{status} {}", body.escape_ascii()),
    })
}

fn state_of(response: &web::Answer) -> anyhow::Result<Option<State>> {
    #[derive(Deserialize)]
    struct Found {
        version: u64,
        state: Balance,
    }
    let body = checked_body(response)?;
    Ok(match response.status {
        200 => {
            let Found { version, state } = serde_json::from_slice(body)?;
            Some(State { version, balance: state.balance })
        }
        404 => Some(State::default()),
        429 | 503 => None,
        status => bail!("{status} {}", body.escape_ascii()),
    })
}

fn states_of(response: &web::Answer, asked: &[Entity]) -> anyhow::Result<Option<Vec<State>>> {
    #[derive(Deserialize)]
    struct Found {
        entities: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        entity: String,
        version: u64,
        state: Option<Balance>,
    }
    let body = checked_body(response)?;
    let Found { entities } = match response.status {
        200 => serde_json::from_slice(body)?,
        429 | 503 => return Ok(None),
        status => bail!("{status} {}", body.escape_ascii()),
    };
    let is_as_asked = asked.iter().map(Entity::to_string).eq(entities.iter().map(|it| &*it.entity));
    ensure!(is_as_asked, "{}", body.escape_ascii());
    let state =
        |Entry { version, state, .. }| State { version, balance: state.map_or(0, |it| it.balance) };
    Ok(Some(entities.into_iter().map(state).collect()))
}

fn checked_body(response: &web::Answer) -> anyhow::Result<&[u8]> {
    let body = response.body();
    if (200..300).contains(&response.status) {
        let digest = response.header("content-digest").context("no Content-Digest")?;
        ensure!(
            digest == content_digest(body),
            "{} does not match its Content-Digest",
            body.escape_ascii()
        );
    }
    Ok(body)
}
