//! The first election of a shard that has commits from before it, as a restored one does.

use twinrun_sim::{Cluster, Failure, Host, Image};

use crate::known_issues::funded;
use crate::rehearsals::replace_disk;
use crate::{SECOND, balance, deposit};

fn restored() -> (Cluster, [Host; 3]) {
    let mut cluster = funded(|_| {});
    // A change of leader spoils a cut, and the real command takes another.
    assert!(cluster.back_up_and_restore() || cluster.back_up_and_restore());
    let keepers = cluster.keepers().try_into().unwrap();
    (cluster, keepers)
}

/// One keeper votes in the founding and is sent none of its entries. It restarts as another loses its disk.
#[test]
fn a_restored_shard_outlives_a_disk_that_is_lost_before_a_third_keeper_has_the_founding()
-> Result<(), Failure> {
    [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].into_iter().try_for_each(|(late, lost)| {
        let (mut cluster, keepers) = restored();
        let (late, lost) = (keepers[late], keepers[lost]);
        cluster.tamper(move |_, to, message| {
            if to == late && message.pointer("/Replica/1/Log/message/body/Append").is_some() {
                *message = "Pong".into();
            }
        });
        cluster.run_for(SECOND / 4);
        cluster.kill(late);
        replace_disk(&mut cluster, lost, Image::default());
        cluster.calm_down();
        assert!(cluster.run_until(15 * SECOND, Cluster::has_formed), "the shard has stopped");
        assert_eq!(balance(&mut cluster), Some(1000));
        cluster.audit()
    })
}

/// The founding waits for that keeper, which therefore has to copy a store that no voters have proven.
#[test]
fn a_restored_shard_is_founded_with_a_keeper_that_the_restore_left_out() -> Result<(), Failure> {
    (0..3).try_for_each(|left_out| {
        let (mut cluster, keepers) = restored();
        replace_disk(&mut cluster, keepers[left_out], Image::default());
        assert!(cluster.run_until(5 * SECOND, Cluster::has_formed));
        assert_eq!(deposit(&mut cluster, 1), Some(1001));
        cluster.audit()
    })
}
