//! What a cancellation answers.

use serde::Serialize;
use twinrun_client::{Cancel, Committed};

use crate::Problem;
use crate::problem::commit_of;
use crate::response::Json;

#[derive(Serialize)]
pub struct CancelAnswer {
    cancelled: bool,
    #[serde(flatten)]
    too_late: Option<Repeat>,
}

/// What a repeat of the invocation would now answer.
#[derive(Serialize)]
struct Repeat {
    status: u16,
    outcome: Body,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Body {
    Committed(Committed<Json>),
    Problem(Problem),
}

impl From<Cancel<Json>> for CancelAnswer {
    fn from(cancel: Cancel<Json>) -> Self {
        let Cancel::TooLate(ended) = cancel else {
            return Self { cancelled: true, too_late: None };
        };
        let (status, outcome) = match commit_of(ended) {
            Ok((status, committed)) => (status.as_u16(), Body::Committed(committed)),
            Err(problem) => (problem.status, Body::Problem(problem)),
        };
        Self { cancelled: false, too_late: Some(Repeat { status, outcome }) }
    }
}
