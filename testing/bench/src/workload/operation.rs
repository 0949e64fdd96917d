//! One request to the example ledger.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_client::{Entity, Invocation};
use twinrun_mocks::bank::REFUSED_PREFIX;

use super::{Account, Accounts, Key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Transfer,
    Authorize,
    Deposit,
    Withdraw,
    Payout,
    PayoutNow,
    Read,
}

impl Kind {
    /// The handler's name, or `read`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Authorize => "authorize",
            Self::Deposit => "deposit",
            Self::Withdraw => "withdraw",
            Self::Payout => "payout",
            Self::PayoutNow => "payout_now",
            Self::Read => "read",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub kind: Kind,
    pub account: Account,
    /// Who is credited, for a transfer or an authorization.
    pub payee: Option<Account>,
    pub amount: i64,
    pub key: Key,
}

impl Operation {
    pub fn new(kind: Kind, account: Account, payee: Option<Account>, amount: i64) -> Self {
        Self { kind, account, payee, amount, key: Key::random() }
    }

    /// Where a payout goes. The bank refuses one in twenty, so that refunds are audited too.
    pub fn destination(&self) -> &'static str {
        if self.amount % 20 == 0 { REFUSED_PREFIX } else { "iban-0001" }
    }

    /// Canonical JSON.
    pub fn body(&self, accounts: &Accounts) -> Bytes {
        let payee = self.payee.map(|payee| accounts.name(payee)).unwrap_or_default();
        let [before, text, after] = match self.kind {
            Kind::Deposit | Kind::Withdraw => ["", "", "}"],
            Kind::Transfer => [r#","to":""#, &payee, r#""}"#],
            Kind::Authorize => [r#","currency":"EUR","merchant":""#, &payee, r#""}"#],
            Kind::Payout | Kind::PayoutNow => [r#","destination":""#, self.destination(), r#""}"#],
            Kind::Read => return Bytes::new(),
        };
        let mut digits = itoa::Buffer::new();
        [r#"{"amount":"#, digits.format(self.amount), before, text, after].concat().into()
    }

    pub fn invocation(&self, accounts: &Accounts) -> Invocation {
        self.invocation_of(accounts.entity(self.account), accounts)
    }

    /// For a caller that has this operation's entity already.
    pub fn invocation_of(&self, entity: Entity, accounts: &Accounts) -> Invocation {
        let mut key = Key::BUFFER;
        let key = self.key.text(&mut key);
        Invocation::from_canonical_json(entity, self.kind.name(), key, self.body(accounts))
            .expect("generated requests are within the limits")
    }
}

#[cfg(test)]
mod tests {
    use twinrun_client::proto::json::canonicalize;

    use super::*;

    /// Otherwise a request sent over HTTP and again by the audit would be two different requests.
    #[test]
    fn bodies_are_canonical() {
        let accounts = Accounts::new("a", 9).unwrap();
        for kind in [Kind::Transfer, Kind::Authorize, Kind::Deposit, Kind::Payout] {
            let body = Operation::new(kind, 1, Some(2), 30).body(&accounts);
            assert_eq!(canonicalize(&body).unwrap(), body);
        }
    }
}
