//! How much smaller one table's changes become as a run.
//!
//! A run's file is chosen before its length is known, and no one ratio fits all tables: random keys hardly
//! compress, and a busy entity's states replace each other. Runs that are always longer than was expected
//! never reuse each other's files, which then pile up. See journal/bugs/keepers/spare-files-pile-up.md.

/// Sums over the latest spills, in which a large one counts for more than a small one.
#[derive(Default)]
pub struct Shrinkage {
    changed_bytes: u64,
    run_bytes: u64,
}

impl Shrinkage {
    pub fn note(&mut self, changed_bytes: usize, run_bytes: u64) {
        self.changed_bytes = self.changed_bytes / 2 + changed_bytes as u64;
        self.run_bytes = self.run_bytes / 2 + run_bytes;
    }

    pub fn run_bytes_for(&self, changed_bytes: usize) -> u64 {
        (changed_bytes as f64 * self.run_bytes as f64 / self.changed_bytes.max(1) as f64) as u64
    }
}
