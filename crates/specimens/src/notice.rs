//! An effect for tests that only need one to be open.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_sdk::http::{HttpRequest, HttpResponse};
use twinrun_sdk::{Effect, Finding};

/// Any answer of the bank will do. It outlasts a test's pause of that service on the slowest host.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Notice {}

impl Effect for Notice {
    const SERVICE: &'static str = "bank";
    const TIMEOUT: Duration = Duration::from_secs(240);

    type Request = HttpRequest;
    type Answer = HttpResponse;

    fn request(&self) -> HttpRequest {
        HttpRequest::post("/notices")
    }

    fn judge(_: &HttpResponse) -> Finding {
        Finding::Performed
    }
}
