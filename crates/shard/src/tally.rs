//! Counts invocations by how they ended. No verdict covers it.

use std::ops::AddAssign;

use twinrun_proto::proof::End;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub committed: u64,
    pub declined: u64,
    pub failed: u64,
    pub rejected: u64,
}

impl Tally {
    pub(crate) fn count(&mut self, end: &End) {
        match end {
            End::Committed { .. } => self.committed += 1,
            End::Declined { .. } => self.declined += 1,
            End::Failed { .. } => self.failed += 1,
            End::Diverged { .. } => self.rejected += 1,
            End::Cancelled => {}
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.committed += other.committed;
        self.declined += other.declined;
        self.failed += other.failed;
        self.rejected += other.rejected;
    }
}
