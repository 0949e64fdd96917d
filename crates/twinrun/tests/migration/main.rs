//! Opens what each release wrote. `write-fixture` says what the fixtures hold.

mod answers;
mod archived;
mod cases;
mod fixture;
mod history;
#[allow(dead_code)]
#[path = "../backup/site.rs"]
mod site;

macro_rules! for_each_release {
    ($($case:ident,)*) => {$(
        mod $case {
            use crate::cases::$case;
            use crate::fixture::Fixture;

            #[test]
            fn release_0_1() {
                $case(&Fixture::unpack("0.1"));
            }

            #[test]
            fn release_0_2() {
                $case(&Fixture::unpack("0.2"));
            }

            #[test]
            fn release_0_3() {
                $case(&Fixture::unpack("0.3"));
            }

            #[test]
            fn release_0_4() {
                $case(&Fixture::unpack("0.4"));
            }

            #[test]
            fn release_0_5() {
                $case(&Fixture::unpack("0.5"));
            }

            #[test]
            fn release_0_6() {
                $case(&Fixture::unpack("0.6"));
            }
        }
    )*};
}

for_each_release! {
    a_cluster_that_was_killed_under_load_opens_whole,
    the_migration_survives_crashes,
    a_keeper_may_have_lost_its_disk_before_the_migration,
    its_shards_can_split_before_what_was_in_flight_has_ended,
    a_backup_exports_as_it_did,
    a_backup_restores_with_its_money_and_its_answers,
}
