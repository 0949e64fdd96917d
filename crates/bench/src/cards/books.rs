//! What the replies imply of each payment.

use serde::{Deserialize, Serialize};
use twinrun_client::Invocation;

use super::back_office::{CURRENCIES, PAR};
use super::names::{Names, PaymentId};
use crate::workload::{Account, Key, Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Status {
    /// Its authorization has not committed.
    Absent,
    Authorized,
    Captured,
    Refunded,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Payment {
    pub card: Account,
    pub merchant: Account,
    pub amount: u32,
    /// From the reply to its authorization.
    pub rate: u32,
    pub status: Status,
    /// A request for it has no final answer yet.
    pub is_open: bool,
}

/// One thread's payments.
#[derive(Default)]
pub(super) struct PaymentBook {
    pub payments: Vec<Payment>,
    pub doubts: Vec<Request>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub kind: Kind,
    pub id: PaymentId,
    pub key: Key,
    /// The last change of the rates that had been answered when it was first sent.
    pub rates_in_force: u32,
}

impl Payment {
    /// Its place in [`CURRENCIES`].
    pub fn currency(&self) -> usize {
        self.amount as usize % CURRENCIES.len()
    }

    /// In the home currency.
    pub fn price(&self) -> i64 {
        (u64::from(self.amount) * u64::from(self.rate)).div_ceil(PAR.into()) as i64
    }

    pub fn fee(&self) -> i64 {
        self.price() * 2 / 100
    }
}

impl Request {
    pub fn invocation(&self, payment: &Payment, names: &Names) -> Invocation {
        let body = match self.kind {
            Kind::Authorize => format!(
                r#"{{"amount":{},"card":"{}","currency":"{}","merchant":"{}"}}"#,
                payment.amount,
                names.card_key(payment.card),
                CURRENCIES[payment.currency()].0,
                names.merchant_key(payment.merchant)
            )
            .into(),
            _ => bytes::Bytes::from_static(b"{}"),
        };
        let (entity, mut key) = (names.payment(self.id), Key::BUFFER);
        Invocation::from_canonical_json(entity, self.kind.name(), self.key.text(&mut key), body)
            .expect("generated requests are within the limits")
    }

    /// The status that its commit gives.
    pub fn aim(&self) -> Status {
        match self.kind {
            Kind::Authorize => Status::Authorized,
            Kind::Capture => Status::Captured,
            _ => Status::Refunded,
        }
    }
}
