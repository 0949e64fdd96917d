//! What is wrong on its face, with no need to see the rest of the record.

use parking_lot::Mutex;

/// One broken run can go wrong millions of times.
const DESCRIBED: usize = 30;

#[derive(Default)]
pub struct Findings(Mutex<(u64, Vec<String>)>);

impl Findings {
    /// Says it at once too, so that nobody waits an hour for a run that has already failed.
    pub fn note(&self, finding: String) {
        let (count, described) = &mut *self.0.lock();
        *count += 1;
        if described.len() < DESCRIBED {
            eprintln!("finding: {finding}");
            described.push(finding);
        }
    }

    pub fn count(&self) -> u64 {
        self.0.lock().0
    }

    pub fn described(&self) -> Vec<String> {
        self.0.lock().1.clone()
    }
}
