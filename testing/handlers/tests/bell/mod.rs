use serde::{Deserialize, Serialize};
use twinrun_handler::author::*;

/// An effect, which the service `bell` has performed if it answers `true`.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Ring(pub u64);

impl Effect for Ring {
    const SERVICE: &'static str = "bell";
    type Request = Json<u64>;
    type Answer = Json<bool>;

    fn request(&self) -> Json<u64> {
        Json(self.0)
    }

    fn judge(answer: &Json<bool>) -> Finding {
        if answer.0 { Finding::Performed } else { Finding::Unknown }
    }
}
