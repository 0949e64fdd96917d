//! What a run calls its cards, merchants and payments.

use std::ops::Range;

use compact_str::{CompactString, format_compact};
use twinrun_client::Entity;
use twinrun_client::proto::Seal;
use uuid::Uuid;

use crate::workload::{Account, Accounts};

/// Where a payment is in the books.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PaymentId {
    pub till: u32,
    pub number: u32,
}

/// Each run has new merchants and payments, so it can share a cluster with those before it.
pub(super) struct Names {
    cards: Accounts,
    run: u64,
    merchant_prefix: String,
}

impl Names {
    pub fn new(cards: Accounts) -> Self {
        let run = rand::random();
        Self { cards, run, merchant_prefix: format!("m{:08x}-", run as u32) }
    }

    pub fn card_key(&self, card: Account) -> CompactString {
        self.cards.name(card)
    }

    pub fn card(&self, card: Account) -> Entity {
        Entity::new("card", &self.card_key(card)).expect("the prefix was checked")
    }

    pub fn merchant_key(&self, merchant: Account) -> CompactString {
        format_compact!("{}{merchant}", self.merchant_prefix)
    }

    pub fn merchant(&self, merchant: Account) -> Entity {
        Entity::new("merchant", &self.merchant_key(merchant)).expect("it is a valid name")
    }

    /// Ranges of keys that have each of this run's merchants once, and no other.
    pub fn merchant_ranges(&self) -> Vec<Range<String>> {
        let key = |digit: u8| format!("{}{}", self.merchant_prefix, char::from(digit));
        (b'0'..=b'9').map(|digit| key(digit)..key(digit + 1)).collect()
    }

    /// Its key is a UUID that sorts like a random one.
    pub fn payment(&self, PaymentId { till, number }: PaymentId) -> Entity {
        let place = u64::from(till) << u32::BITS | u64::from(number);
        let id = Uuid::from_u64_pair(Seal::of_words([self.run, place]).0, self.run ^ place);
        let mut text = Uuid::encode_buffer();
        Entity::new("payment", id.hyphenated().encode_lower(&mut text)).expect("it is a valid name")
    }

    /// The inverse of [`Self::payment`].
    pub fn id_of(&self, payment: &Entity) -> Option<PaymentId> {
        let place = Uuid::try_parse(payment.key()).ok()?.as_u64_pair().1 ^ self.run;
        let id = PaymentId { till: (place >> u32::BITS) as u32, number: place as u32 };
        (self.payment(id) == *payment).then_some(id)
    }
}
