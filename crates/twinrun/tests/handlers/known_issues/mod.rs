//! Open bugs. Each test asserts the right behaviour, and is expected to fail.

mod admins;
mod chart;
