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
    Pay,
    Purchase,
    Close,
    Read,
    Checkout,
    Capture,
    Refund,
    Lookup,
}

impl Kind {
    /// The handler's name, or `read` or `lookup`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Transfer => "transfer",
            Self::Authorize => "authorize",
            Self::Deposit => "deposit",
            Self::Withdraw => "withdraw",
            Self::Payout => "payout",
            Self::PayoutNow => "payout_now",
            Self::Pay => "pay",
            Self::Purchase => "purchase",
            Self::Checkout => "checkout",
            Self::Close => "close",
            Self::Read => "read",
            Self::Capture => "capture",
            Self::Refund => "refund",
            Self::Lookup => "lookup",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub kind: Kind,
    pub account: Account,
    /// Who is credited, for a transfer, an authorization or a payment.
    pub payee: Option<Account>,
    /// Who gets a payment's second leg, which is a part of the amount.
    pub fee_payee: Option<Account>,
    pub amount: i64,
    pub key: Key,
}

impl Operation {
    pub fn new(kind: Kind, account: Account, payee: Option<Account>, amount: i64) -> Self {
        Self { kind, account, payee, fee_payee: None, amount, key: Key::random() }
    }

    /// A `pay` with two legs. The amount is at least 2.
    pub fn payment(payer: Account, merchant: Account, fee_payee: Account, amount: i64) -> Self {
        Self { fee_payee: Some(fee_payee), ..Self::new(Kind::Pay, payer, Some(merchant), amount) }
    }

    /// Who is credited, and with how much. A fee is 3%, rounded up.
    pub fn credits(&self) -> impl Iterator<Item = (Account, i64)> + use<> {
        let fee = self.fee_payee.map(|payee| (payee, (3 * self.amount + 99) / 100));
        let rest = self.amount - fee.map_or(0, |(_, fee)| fee);
        self.payee.map(|payee| (payee, rest)).into_iter().chain(fee)
    }

    /// Every account that it names.
    pub fn accounts(&self) -> impl Iterator<Item = Account> + use<> {
        [Some(self.account), self.payee, self.fee_payee].into_iter().flatten()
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
            Kind::Pay => return self.legs(accounts),
            Kind::Purchase | Kind::Checkout => return self.purchase(accounts),
            Kind::Close | Kind::Capture | Kind::Refund => return Bytes::from_static(b"{}"),
            Kind::Read | Kind::Lookup => return Bytes::new(),
        };
        let mut digits = itoa::Buffer::new();
        [r#"{"amount":"#, digits.format(self.amount), before, text, after].concat().into()
    }

    fn purchase(&self, accounts: &Accounts) -> Bytes {
        let mut legs = self.credits().map(|(payee, amount)| (accounts.name(payee), amount));
        let [(merchant, amount), (house, fee)] = [(); 2].map(|()| legs.next().unwrap_or_default());
        format!(
            r#"{{"amount":{amount},"fee":{fee},"fee_account":"{house}","merchant":"{merchant}"}}"#
        )
        .into()
    }

    fn legs(&self, accounts: &Accounts) -> Bytes {
        let (mut body, mut digits) = (String::with_capacity(128), itoa::Buffer::new());
        for (payee, amount) in self.credits() {
            let before = if body.is_empty() { r#"{"legs":["# } else { "," };
            let (amount, payee) = (digits.format(amount), accounts.name(payee));
            body.extend([before, r#"{"amount":"#, amount, r#","to":""#, &payee, r#""}"#]);
        }
        (body + "]}").into()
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
        let kinds = [Kind::Transfer, Kind::Authorize, Kind::Deposit, Kind::Payout];
        let operations = kinds.map(|kind| Operation::new(kind, 1, Some(2), 30));
        let payment = Operation::payment(1, 2, 3, 30);
        for operation in
            operations.into_iter().chain([payment, Operation { kind: Kind::Purchase, ..payment }])
        {
            let body = operation.body(&accounts);
            assert_eq!(canonicalize(&body).unwrap(), body);
        }
    }
}
