//! The `risk` and `bank` services. Unless the bank deduplicates, a repeated payout shows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use serde::Deserialize;
use twinrun_check::{BankRequest, PayoutOutcome};
use twinrun_handler::http::{CONTENT_DIGEST, HttpRequest, HttpResponse, content_digest};
use twinrun_handler::{State, Wire};
use twinrun_proto::Name;
use twinrun_proto::effect::{Claim, ClaimReport, EffectKey, Fate, Setback, Unsent};
use twinrun_proto::tape::Observed;
use twinrun_proto::view::ServicePolicy;

use crate::errands::Desk;
use crate::hosts::Chore;
use crate::inherited::Inherited;
use crate::world::{Event, Host, Mail, Port, World};

/// How the services behave. Each fraction is a share of the requests.
#[derive(Clone, Copy, Debug)]
pub struct Services {
    pub connect: Duration,
    pub risk: Duration,
    pub risk_fails: f64,
    pub bank: Duration,
    /// The connection is refused, so the bank provably gets nothing.
    pub bank_unreachable: f64,
    /// It answers 500.
    pub bank_fails: f64,
    /// It decides, and the connection breaks before its answer.
    pub bank_hangs_up: f64,
    /// It answers after the ledger's timeout.
    pub bank_late: f64,
    /// It holds the request for `stall`, and only then decides.
    pub bank_stalls: f64,
    pub stall: Duration,
    /// A layer in front refuses the request, whatever the bank has done with an earlier one.
    pub gateway_refuses: f64,
    /// A layer in front answers 429.
    pub gateway_throttles: f64,
    /// It decides, and gives an answer that no worker can read.
    pub bank_garbles: f64,
    /// It also tells a desk's handler what became of a wire.
    pub webhooks: f64,
    /// Every request of this worker fails its digest at the bank.
    pub damaging_sender: Option<Host>,
}

impl Services {
    pub const SOUND: Self = Self {
        connect: Duration::from_micros(500),
        risk: Duration::from_millis(1),
        risk_fails: 0.0,
        bank: Duration::from_millis(30),
        bank_unreachable: 0.0,
        bank_fails: 0.0,
        bank_hangs_up: 0.0,
        bank_late: 0.0,
        bank_stalls: 0.0,
        stall: Duration::from_secs(80),
        gateway_refuses: 0.0,
        gateway_throttles: 0.0,
        bank_garbles: 0.0,
        webhooks: 0.0,
        damaging_sender: None,
    };
}

/// A request on its way to the bank, where it arrives even if its sender dies.
pub(crate) struct BankCall {
    from: Port,
    life: u16,
    claim: Claim,
    has_stalled: bool,
}

/// Given a claim and its sender. It may end that attempt before the bank sees it.
type Obstacle = Box<dyn Fn(&Claim, Host) -> Option<Fate>>;

pub(crate) struct Outside {
    pub services: Services,
    pub obstacle: Option<Obstacle>,
    pub deduplicates: bool,
    /// What the operator has declared about the bank, pauses aside.
    pub policy: ServicePolicy,
    pub payouts: Vec<BankRequest>,
    /// Where `payouts` has each key.
    booked: BTreeMap<EffectKey, usize>,
    pub answers_lookups: bool,
    /// How many each service has been asked.
    pub lookups: BTreeMap<Name, usize>,
    /// What the bank tells a lookup about each payout that it has paid, or refused for good.
    decided: BTreeMap<EffectKey, String>,
    /// The requests that the bank is holding.
    stalled: Vec<EffectKey>,
    /// Reports that workers are taking to the leaders themselves.
    pub pushed: Vec<(Host, ClaimReport)>,
    /// Webhooks that are due, each with whether its effect was performed.
    pub webhooks: Vec<(Claim, bool)>,
    /// The key of every request that has left a worker.
    pub sent: Vec<EffectKey>,
    /// Requests that failed their `Content-Digest`, or did not parse.
    pub mangled: u64,
    /// The effects that the bank, a restore, or a sender that damages requests has put in doubt.
    pub doubted: BTreeSet<EffectKey>,
    pub inherited: Inherited,
    pub(crate) cold_history: crate::cold_history::ColdHistory,
    pub(crate) archive: crate::archive::Archive,
}

#[derive(Deserialize)]
struct Payout {
    account: Name,
    reference: Name,
    amount: i64,
    destination: Name,
}

impl Outside {
    pub fn new() -> Self {
        let (deduplicates, policy, payouts, stalled) = Default::default();
        let (pushed, webhooks, sent, mangled, doubted) = Default::default();
        Self {
            services: Services::SOUND,
            obstacle: None,
            deduplicates,
            policy,
            payouts,
            booked: BTreeMap::new(),
            answers_lookups: false,
            lookups: BTreeMap::new(),
            decided: BTreeMap::new(),
            stalled,
            pushed,
            webhooks,
            sent,
            mangled,
            doubted,
            inherited: Inherited::default(),
            archive: Default::default(),
            cold_history: Default::default(),
        }
    }

    pub fn look_up(&mut self, world: &mut World, request: &bytes::Bytes) -> (Duration, Observed) {
        let path = HttpRequest::from_bytes(request).map(|it| it.path).unwrap_or_default();
        let Some(key) = path.strip_prefix("/payouts/") else { return self.score(world) };
        let record = key.parse::<EffectKey>().ok().and_then(|key| self.decided.get(&key));
        let observed = match record.filter(|_| self.answers_lookups) {
            _ if world.happens(self.services.bank_hangs_up) => {
                Observed::NoAnswer("the connection was reset".into())
            }
            Some(record) => Observed::Answer(respond(200, record)),
            None => Observed::Answer(respond(404, "{}")),
        };
        (world.about(self.services.bank), observed)
    }

    /// Each score is new, so copies agree only if the lookup was made once and shared.
    fn score(&self, world: &mut World) -> (Duration, Observed) {
        let observed = if world.happens(self.services.risk_fails) {
            Observed::NoAnswer("the connection was reset".into())
        } else {
            let score = world.dice.random_range(0..100);
            Observed::Answer(respond(200, &format!(r#"{{"score":{score}}}"#)))
        };
        (world.about(self.services.risk), observed)
    }

    pub fn call_bank(&mut self, world: &mut World, from: Port, claim: Claim) -> Result<(), Unsent> {
        if world.happens(self.services.bank_unreachable) {
            return Err(Unsent::Unreachable("the connection was refused".into()));
        }
        if let Some(fate) = self.obstacle.as_ref().and_then(|it| it(&claim, from.host)) {
            let report = ClaimReport::new(claim.token, claim.key, fate);
            world.remind(self.services.connect, from, Chore::EffectEnded(report));
            return Ok(());
        }
        self.sent.push(claim.key);
        let (at, life) =
            (world.now + world.about(self.services.connect), world.process(from.host).life);
        world.schedule(at, Event::Bank(BankCall { from, life, claim, has_stalled: false }));
        Ok(())
    }

    fn book(&mut self, key: EffectKey, request: BankRequest) {
        let earlier = self.booked.get(&key).filter(|_| self.deduplicates);
        match earlier.map(|nth| &mut self.payouts[*nth]) {
            Some(earlier) if earlier.outcome == PayoutOutcome::Unknown => *earlier = request,
            Some(earlier) if request.outcome == PayoutOutcome::Paid => *earlier = request,
            Some(_) => {}
            None => {
                self.booked.insert(key, self.payouts.len());
                self.payouts.push(request);
            }
        }
    }

    pub fn serve(&mut self, world: &mut World, call: BankCall) {
        let BankCall { from, life, ref claim, has_stalled } = call;
        let request = HttpRequest::from_bytes(&claim.request).ok();
        let payout = request.and_then(|request| serde_json::from_slice(&request.body).ok());
        let Some(Payout { account, reference, amount, destination }) = payout else {
            self.mangled += 1;
            return;
        };
        let refusal = || (Some(PayoutOutcome::Refused), respond(402, r#"{"status":"refused"}"#));
        if has_stalled {
            self.stalled.retain(|key| *key != claim.key);
        }
        let (outcome, answer) = match () {
            () if !has_stalled && self.services.damaging_sender == Some(from.host) => {
                self.doubted.insert(claim.key);
                (None, respond(400, "{}"))
            }
            () if !has_stalled && world.happens(self.services.gateway_throttles) => {
                (None, respond(429, "{}"))
            }
            () if !has_stalled && world.happens(self.services.gateway_refuses) => refusal(),
            () if self.deduplicates && self.stalled.contains(&claim.key) => {
                (None, respond(409, "{}"))
            }
            () if !has_stalled && world.happens(self.services.bank_stalls) => {
                self.doubted.insert(claim.key);
                self.stalled.push(claim.key);
                let call = Event::Bank(BankCall { has_stalled: true, ..call });
                return world.schedule(world.now + self.services.stall, call);
            }
            () if world.happens(self.services.bank_fails) => {
                (Some(PayoutOutcome::Unknown), respond(500, "{}"))
            }
            () if destination.starts_with("refuse") => refusal(),
            () => (Some(PayoutOutcome::Paid), respond(200, r#"{"status":"paid"}"#)),
        };
        let garbles = world.happens(self.services.bank_garbles);
        let hangs_up = garbles || world.happens(self.services.bank_hangs_up);
        // A deduplicating bank may yet pay what it has failed to.
        let is_final =
            outcome == Some(PayoutOutcome::Paid) || (outcome.is_some() && !self.deduplicates);
        if is_final && account == Desk::TYPE && world.happens(self.services.webhooks) {
            self.webhooks.push((claim.clone(), outcome == Some(PayoutOutcome::Paid)));
        }
        // A gateway's refusal bars nothing.
        let status = match outcome {
            Some(PayoutOutcome::Paid) => Some("paid"),
            Some(PayoutOutcome::Refused) if destination.starts_with("refuse") => Some("refused"),
            _ => None,
        };
        if let Some(status) = status {
            let record = serde_json::json!({
                "status": status, "account": account, "reference": reference,
                "amount": amount, "destination": destination,
            });
            self.decided.entry(claim.key).or_insert(record.to_string());
        }
        if let Some(outcome) = outcome {
            self.book(claim.key, BankRequest { account, reference, destination, amount, outcome });
        }

        if hangs_up || outcome == Some(PayoutOutcome::Unknown) {
            self.doubted.insert(claim.key);
        }
        let fate = match hangs_up {
            true => Fate::Unanswered {
                why: "the connection was reset".into(),
                setback: if garbles { Setback::Unreadable } else { Setback::Transient },
            },
            false => Fate::Answered(answer),
        };
        let late =
            if world.happens(self.services.bank_late) { claim.timeout } else { Duration::ZERO };
        let at = world.now + late + world.about(self.services.bank);
        let mail = Mail::Chore(Chore::EffectEnded(ClaimReport::new(claim.token, claim.key, fate)));
        world.schedule(at, Event::Mail { to: from, life, mail });
    }
}

pub(crate) fn respond(status: u16, body: &str) -> bytes::Bytes {
    let mut response = HttpResponse::new(status, body.to_owned());
    response.headers.push((CONTENT_DIGEST.into(), content_digest(body.as_bytes())));
    response.to_bytes().expect("a response always encodes")
}
