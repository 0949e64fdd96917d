//! Random numbers, drawn from the seed on the tape.

use std::fmt::Debug;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha12Rng;
use twinrun_proto::Seal;

use super::Runtime;
use crate::invocation::Call;

impl Runtime {
    pub fn random<T: Debug>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.draw(|source| source.random())
    }

    pub fn random_range<T: SampleUniform + Debug>(&self, range: impl SampleRange<T>) -> T {
        self.draw(|source| source.random_range(range))
    }

    fn draw<T: Debug>(&self, sample: impl FnOnce(&mut Digesting) -> T) -> T {
        let invocation = &*self.0;
        let mut generator = invocation.generator.borrow_mut();
        let generator = generator.get_or_insert_with(|| {
            let seed = [invocation.step.tape.seed, [0; 16]];
            let seed = seed.as_flattened().try_into().expect("two halves make a key");
            Box::new(ChaCha12Rng::from_seed(seed))
        });
        let mut source = Digesting { generator, drawn: 0 };
        let value = sample(&mut source);
        invocation.call(Call::Random, Seal(source.drawn), || format!("{value:?}"));
        value
    }
}

/// A generator that hashes the bits which one draw takes from it, so that copies can compare them.
struct Digesting<'a> {
    generator: &'a mut ChaCha12Rng,
    drawn: u64,
}

impl Digesting<'_> {
    #[inline]
    fn absorb(&mut self, bits: u64) {
        self.drawn = self.drawn.rotate_left(1).wrapping_add(bits);
    }
}

impl RngCore for Digesting<'_> {
    #[inline]
    fn next_u32(&mut self) -> u32 {
        let bits = self.generator.next_u32();
        self.absorb(bits.into());
        bits
    }

    #[inline]
    fn next_u64(&mut self) -> u64 {
        let bits = self.generator.next_u64();
        self.absorb(bits);
        bits
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.generator.fill_bytes(bytes);
        self.absorb(Seal::of_bytes(bytes).0);
    }
}
