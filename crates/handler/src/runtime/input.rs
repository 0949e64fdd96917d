//! How each kind of handler gets its input. An error is how the invocation ends without the user's code.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use twinrun_proto::effect::{Findings, News, Notice};
use twinrun_proto::outcome::{Ending, Refusal};
use twinrun_proto::request::Bounce;
use twinrun_proto::{Entity, codec};

use super::Runtime;
use super::effect_type::{EffectType, Judged, rule};
use crate::error::refuse;
use crate::finding::Finding;
use crate::lossless::{Loss, Upgrades};
use crate::wire;

/// The input of a bounce handler: a send that its receiver declined.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bounced<I> {
    pub to: Entity,
    pub input: I,
    pub reason: String,
}

impl Runtime {
    /// A send's input may be another build's, so `read_stored` must fail unless it has read all of it.
    /// The send is then parked until a build can.
    #[inline]
    pub fn input<I>(
        &self,
        read_clients: impl FnOnce(&[u8]) -> Result<I, Loss>,
        read_stored: impl FnOnce(&Upgrades, &[u8]) -> Result<I, Loss>,
    ) -> Result<I, Box<Ending>> {
        match self.0.step.request.subject.purpose() {
            None => self.clients_input(read_clients),
            Some(_) => read_stored(self.upgrades(), self.body()).map_err(malformed),
        }
    }

    /// For a query, whose input is never stored.
    #[inline]
    pub fn clients_input<I>(
        &self,
        read: impl FnOnce(&[u8]) -> Result<I, Loss>,
    ) -> Result<I, Box<Ending>> {
        crate::key::from_client(|| read(self.body())).map_err(malformed)
    }

    pub fn bounce_input<I>(
        &self,
        read_stored: impl FnOnce(&Upgrades, &[u8]) -> Result<I, Loss>,
    ) -> Result<Bounced<I>, Box<Ending>> {
        let Bounce { to, body, reason, .. } = self.binary()?;
        Ok(Bounced { to, input: read_stored(self.upgrades(), &body).map_err(malformed)?, reason })
    }

    /// The user's code runs only on news that decides the effect. Any other ends in a ruling.
    pub fn outcome_input<E: EffectType>(&self, of: &E) -> Result<Judged<E>, Box<Ending>> {
        let Notice { memo, news } = self.notice(of)?;
        let ruling = match &news {
            News::Answered(answer) | News::AnsweredAmongOthers(answer) => {
                let is_sole = matches!(news, News::Answered(_));
                Some(rule(of, answer, self.0.clock.get())).filter(|it| !it.is_decisive(is_sole))
            }
            News::AnsweredAfterSettlement { answer, .. } => {
                Some(rule(of, answer, self.0.clock.get()))
            }
            News::Settled { .. } | News::Unknown => None,
        };
        ruling.map_or_else(|| self.judged(of, &memo, &news), |it| Err(Box::new(Ending::Rule(it))))
    }

    pub fn repair_input<E: EffectType>(&self, of: &E) -> Result<Judged<E>, Box<Ending>> {
        let Notice { memo, news } = self.notice(of)?;
        self.judged(of, &memo, &news)
    }

    /// Another build may have stored the answer. It is parked, unjudged, until a build can read all of it.
    fn notice<E: EffectType>(&self, of: &E) -> Result<Notice, Box<Ending>> {
        let mut notice: Notice = self.binary()?;
        if let News::Answered(answer)
        | News::AnsweredAmongOthers(answer)
        | News::AnsweredAfterSettlement { answer, .. } = &mut notice.news
            && let Some(upgraded) = wire::upgraded::<E::Answer>(answer, self.upgrades())
                .map_err(|why| malformed(why.in_answer_of(of.service())))?
        {
            *answer = upgraded;
        }
        Ok(notice)
    }

    fn judged<E: EffectType>(
        &self,
        of: &E,
        memo: &[u8],
        news: &News,
    ) -> Result<Judged<E>, Box<Ending>> {
        let judge = |answer, is_sole| {
            (Finding::of(rule(of, answer, self.0.clock.get()), is_sole), Some(answer))
        };
        let (finding, answer) = match news {
            News::Answered(answer) => judge(answer, true),
            News::AnsweredAmongOthers(answer) => judge(answer, false),
            News::Settled { performed } => (Finding::settled(*performed), None),
            News::Unknown | News::AnsweredAfterSettlement { .. } => (Finding::Unknown, None),
        };
        self.0.writes.borrow_mut().note_finding(Findings::NOTIFIED, finding);
        Ok(Judged::new(of.read(memo, self.upgrades()).map_err(malformed)?, finding, answer))
    }

    fn binary<T: DeserializeOwned>(&self) -> Result<T, Box<Ending>> {
        codec::decode(self.body()).map_err(malformed)
    }

    #[inline]
    fn body(&self) -> &Bytes {
        &self.0.step.request.body
    }
}

fn malformed(cause: impl std::fmt::Display) -> Box<Ending> {
    Box::new(refuse(Refusal::BadRequest, format_args!("bad input: {cause}")))
}
