#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| twinrun_sim::fuzz::snapshot(bytes));
