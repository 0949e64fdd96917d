//! How much waits in a shard's sends.

/// A waiting send takes about as much memory for each such part of its body as it takes with no body.
pub const BYTES_PER_SEND: usize = 512;

#[derive(Clone, Copy, Default)]
pub struct SendBacklog {
    pub sends: usize,
    /// What the large ones have beyond [`BYTES_PER_SEND`] each.
    pub excess_bytes: usize,
    /// The effects that have yet to become sends to their outcome handlers. They have no weight, as a
    /// service's outage must slow no send.
    pub effects: usize,
}

impl SendBacklog {
    /// So many sends of this size.
    pub fn of(sends: usize, bytes: usize) -> Self {
        Self { sends, excess_bytes: sends * bytes.saturating_sub(BYTES_PER_SEND), effects: 0 }
    }

    /// For how many small sends it counts.
    pub fn weight(self) -> usize {
        self.sends + self.excess_bytes / BYTES_PER_SEND
    }
}

impl std::ops::Add for SendBacklog {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        Self {
            sends: self.sends + more.sends,
            excess_bytes: self.excess_bytes + more.excess_bytes,
            effects: self.effects + more.effects,
        }
    }
}
