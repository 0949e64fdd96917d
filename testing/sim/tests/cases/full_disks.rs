//! A cluster that has outgrown its disks.

use twinrun_check::{Answer, Operation};

use crate::known_issues::funded;
use crate::{SECOND, balance, leader};

#[test]
fn full_disks_refuse_calls_and_serve_reads_through_a_failover() {
    let mut cluster = funded(|_| {});
    cluster.set_disks_on_reserve(true);
    let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.run_for(2 * SECOND);
    assert!(!matches!(cluster.answer(&key), Some(Answer::Committed { .. })));
    assert_eq!(balance(&mut cluster), Some(1000));
    let first = leader(&cluster);
    cluster.kill(first);
    cluster.run_for(2 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000));
    cluster.restart(first);
    cluster.audit().unwrap();
}

#[test]
fn a_leader_with_a_full_disk_gives_no_read_once_it_is_alone() {
    let mut cluster = funded(|_| {});
    cluster.set_disks_on_reserve(true);
    cluster.run_for(SECOND);
    let leader = leader(&cluster);
    cluster.keepers().into_iter().filter(|it| *it != leader).for_each(|it| cluster.pause(it));
    assert_eq!(balance(&mut cluster), None);
}
