//! All that one log entry has to say to one client, under one proof.
//!
//! Each statement travels as the very bytes that its seal is made of, so the client checks it
//! without encoding it again. The proof is of the sum of the seals that were made when the entry was
//! applied. Nothing is hashed on the way out, as that would cover any damage done since.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::lists::Listed;
use crate::proof::{
    Barred, Concluded, EntryProof, Expired, Proof, Proven, Reading, Readings, Statement, Taken,
    Underway, Unused,
};
use crate::stream::Receipt;
use crate::{Seal, codec};

/// A bundle that has reached this size takes no further statement. A keeper that is short of memory
/// drops large messages first, and one damaged statement fails all that share its proof.
const FULL_BYTES: usize = 8 << 10;
/// A buffer that a large entry has stretched is cut back to this.
const KEPT_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    pub proof: Proof,
    /// For each statement: its length and the count of its calls as `u32`s, the calls' numbers as
    /// `u64`s, and the statement. Fixed widths let a client find the statements without decoding.
    items: Bytes,
}

/// The statements that clients are given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientStatement {
    /// If its sends are pending, receipts or another conclusion will follow.
    Concluded(Concluded),
    Reading(Reading),
    Readings(Readings),
    Unused(Unused),
    Underway(Underway),
    Expired(Expired),
    Taken(Taken),
    Barred(Barred),
    Listed(Listed),
    /// Shows that a send of each of its calls has committed. It may come from any keeper.
    Receipt(Receipt),
}

impl Bundle {
    /// For a statement that has a proof of its own.
    pub fn of<S: Statement>(numbers: &[u64], proven: &Proven<S>) -> Self {
        let mut items = Vec::new();
        let put = |it: &[u8]| put_item(numbers.iter().copied(), it, &mut items);
        codec::with_encoded(&(S::TAG, &proven.statement), put);
        Self { proof: proven.proof, items: items.into() }
    }

    /// Whether enough voters of the shard that its proof names vouch for all its statements.
    pub fn is_valid(&self) -> bool {
        let sum = self.items().fold(Seal::default(), |sum, (_, it)| sum + Seal::of_bytes(it));
        self.proof.proves(self.proof.place.shard, sum)
    }

    /// Each statement, for [`ClientStatement::decode`], after the numbers of the calls that it is for.
    /// They end where the bundle is malformed.
    #[inline]
    pub fn items(&self) -> impl Iterator<Item = (impl Iterator<Item = u64>, &[u8])> {
        let mut rest = &self.items[..];
        std::iter::from_fn(move || {
            let mut size =
                || Some(u32::from_le_bytes(*rest.split_off(..4)?.first_chunk()?) as usize);
            let (length, calls) = (size()?, size()?);
            let numbers = rest.split_off(..calls.checked_mul(size_of::<u64>())?)?.as_chunks().0;
            Some((numbers.iter().map(|it| u64::from_le_bytes(*it)), rest.split_off(..length)?))
        })
    }
}

impl ClientStatement {
    #[inline]
    pub fn decode(encoded: &[u8]) -> Option<Self> {
        let (tag, fields) = encoded.split_first()?;
        match *tag {
            Concluded::TAG => codec::decode(fields).map(Self::Concluded).ok(),
            Reading::TAG => codec::decode(fields).map(Self::Reading).ok(),
            Readings::TAG => codec::decode(fields).map(Self::Readings).ok(),
            Unused::TAG => codec::decode(fields).map(Self::Unused).ok(),
            Underway::TAG => codec::decode(fields).map(Self::Underway).ok(),
            Expired::TAG => codec::decode(fields).map(Self::Expired).ok(),
            Taken::TAG => codec::decode(fields).map(Self::Taken).ok(),
            Barred::TAG => codec::decode(fields).map(Self::Barred).ok(),
            Listed::TAG => codec::decode(fields).map(Self::Listed).ok(),
            Receipt::TAG => codec::decode(fields).map(Self::Receipt).ok(),
            _ => None,
        }
    }
}

/// Sorts an entry's statements into a bundle for each client, which a `C` names.
pub struct Bundler<C> {
    statements: Vec<u8>,
    recipients: Vec<Recipient<C>>,
    items: Vec<u8>,
}

struct Recipient<C> {
    client: C,
    number: u64,
    seal: Seal,
    statement: Range<usize>,
}

impl<C> Default for Bundler<C> {
    fn default() -> Self {
        Self { statements: Vec::new(), recipients: Vec::new(), items: Vec::new() }
    }
}

impl<C: Copy + Ord> Bundler<C> {
    /// `seal` must be the one that was made when the entry was applied.
    pub fn add<S: Statement>(
        &mut self,
        calls: impl IntoIterator<Item = (C, u64)>,
        statement: &S,
        seal: Seal,
    ) {
        let mut calls = calls.into_iter().peekable();
        if calls.peek().is_none() {
            return;
        }
        let start = self.statements.len();
        codec::encode_into(&(S::TAG, statement), &mut self.statements);
        for (client, number) in calls {
            let statement = start..self.statements.len();
            self.recipients.push(Recipient { client, number, seal, statement });
        }
    }

    /// Ends the entry.
    pub fn finish(&mut self, proof: &EntryProof, mut send: impl FnMut(C, Bundle)) {
        let Self { statements, recipients, items } = self;
        recipients.sort_by_key(|it| it.client);
        let is_same =
            |a: &Recipient<C>, b: &Recipient<C>| a.client == b.client && a.statement == b.statement;
        let (mut groups, mut sum) = (recipients.chunk_by(is_same).peekable(), Seal::default());
        while let Some(group) = groups.next() {
            let Recipient { client, seal, ref statement, .. } = group[0];
            put_item(group.iter().map(|it| it.number), &statements[statement.clone()], items);
            sum = sum + seal;
            if items.len() >= FULL_BYTES || groups.peek().is_none_or(|it| it[0].client != client) {
                let proof = proof.of(std::mem::take(&mut sum));
                send(client, Bundle { proof, items: Bytes::copy_from_slice(items) });
                items.clear();
            }
        }
        recipients.clear();
        statements.clear();
        statements.shrink_to(KEPT_BYTES);
        items.shrink_to(KEPT_BYTES);
    }
}

#[inline]
fn put_item(numbers: impl ExactSizeIterator<Item = u64>, statement: &[u8], items: &mut Vec<u8>) {
    let sizes = [statement.len(), numbers.len()].map(|it| (it as u32).to_le_bytes());
    items.extend_from_slice(sizes.as_flattened());
    numbers.for_each(|number| items.extend_from_slice(&number.to_le_bytes()));
    items.extend_from_slice(statement);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::Place;
    use crate::request::Record;
    use crate::{Entity, NodeId, ShardId, Timestamp};

    fn reading(nonce: u64, bytes: usize) -> Reading {
        let entity: Entity = "account/ann".parse().unwrap();
        let record = Record::new(&entity, 1, 0, Timestamp(0), vec![b'1'; bytes].into());
        Reading { entity, nonce: Seal(nonce), record: Some(record) }
    }

    /// Bundles an entry of readings, each for these calls, after `damage` is done to each.
    fn bundle(
        entry: &[(&[(char, u64)], usize)],
        damage: impl Fn(&mut Reading),
    ) -> Vec<(char, Bundle)> {
        let (mut bundler, mut total, mut bundles) = (Bundler::default(), Seal(7), Vec::new());
        for (nonce, (calls, bytes)) in (0..).zip(entry) {
            let mut reading = reading(nonce, *bytes);
            let seal = reading.seal();
            damage(&mut reading);
            bundler.add(calls.iter().copied(), &reading, seal);
            total = total + seal;
        }
        let place = Place { shard: ShardId(2), term: 1, index: 9 };
        let proof = EntryProof { proof: Proof::of(place, [1, 2].map(NodeId), total), total };
        bundler.finish(&proof, |client, bundle| bundles.push((client, bundle)));
        bundler.finish(&proof, |_, _| panic!("nothing is left for the next entry"));
        bundles
    }

    #[test]
    fn each_client_gets_its_own_statements_in_order_under_one_proof() {
        let entry: [(&[_], _); 5] = [
            (&[('b', 1), ('a', 1), ('b', 2)], 1),
            (&[], 1),
            (&[('a', 2)], FULL_BYTES),
            (&[('a', 3)], 1),
            (&[('b', 3)], 1),
        ];
        let show = |(client, bundle): &(char, Bundle)| {
            assert!(bundle.is_valid());
            let items = bundle.items().map(|(numbers, it)| match ClientStatement::decode(it) {
                Some(ClientStatement::Reading(it)) => {
                    format!(" {}{:?}", it.nonce.0, Vec::from_iter(numbers))
                }
                other => panic!("{other:?}"),
            });
            format!("{client}:{}", items.collect::<String>())
        };
        let shown: Vec<_> = bundle(&entry, |_| {}).iter().map(show).collect();
        assert_eq!(shown, ["a: 0[1] 2[2]", "a: 3[3]", "b: 0[1, 2] 4[3]"]);
    }

    #[test]
    fn damage_since_the_entry_was_applied_fails_only_the_bundle_that_holds_it() {
        let entry: [(&[_], _); 3] = [(&[('a', 1)], 1), (&[('a', 2)], 1), (&[('b', 1)], 1)];
        let damage = |it: &mut Reading| _ = it.record.take_if(|_| it.nonce == Seal(1));
        let valid: Vec<_> = bundle(&entry, damage).iter().map(|(_, it)| it.is_valid()).collect();
        assert_eq!(valid, [false, true]);
    }

    #[test]
    fn no_flipped_bit_changes_a_statement_unnoticed() {
        let (_, sound) = bundle(&[(&[('a', 1)], 3), (&[('a', 2), ('a', 3)], 3)], |_| {}).remove(0);
        let statements = |it: &Bundle| it.items().map(|(_, it)| it.to_vec()).collect::<Vec<_>>();
        let encoded = codec::encode(&sound);
        for bit in 0..8 * encoded.len() {
            let mut bytes = encoded.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            if let Some(flipped) = codec::decode(&bytes).ok().filter(Bundle::is_valid) {
                assert_eq!(
                    (statements(&flipped), flipped.proof),
                    (statements(&sound), sound.proof)
                );
            }
        }
    }
}
