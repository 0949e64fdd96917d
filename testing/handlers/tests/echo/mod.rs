//! A lookup for tests.

use twinrun_handler::author::*;

/// Asks `echo` to answer after so many milliseconds.
pub struct Echo(pub u64);

impl Lookup for Echo {
    const SERVICE: &'static str = "echo";
    type Request = Json<u64>;
    type Answer = Json<u64>;
    type Output = u64;

    fn request(self) -> Json<u64> {
        Json(self.0)
    }

    fn interpret(answer: Json<u64>) -> Result<u64, Unavailable> {
        Ok(answer.0)
    }
}
