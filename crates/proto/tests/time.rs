//! What replicas accept as the time.

use std::time::Duration;

use twinrun_proto::time::{ClockReading, WitnessedTime};
use twinrun_proto::{MachineId, Timestamp};

#[test]
fn a_time_needs_intact_readings_from_two_machines_within_five_seconds() {
    let second = |count| Timestamp(0) + Duration::from_secs(count);
    let read = |machine, at| ClockReading::new(MachineId(machine), second(at));
    let mut damaged = read(2, 90);
    damaged.wall = second(100);
    for (other, holds) in [
        (read(2, 95), true),
        (read(2, 94), false),
        (read(2, 106), false),
        (read(1, 100), false),
        (damaged, false),
    ] {
        let time = WitnessedTime { at: second(100), readings: [read(1, 100), other] };
        assert_eq!(time.get().is_some(), holds, "{other:?}");
    }
}
