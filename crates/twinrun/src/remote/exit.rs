//! What a failure prints, and the exit status that it gives.

use twinrun_client::{ConnectError, Error};
use twinrun_http::{Code, Problem};

use super::cancel::TooLate;
use super::output::{Output, remark};

const FAILED: i32 = 1;
/// The same as for a mistake in the options.
const NOT_RUN: i32 = 2;
const DECLINED: i32 = 3;
const NOT_FOUND: i32 = 4;
const REJECTED: i32 = 5;
const DENIED: i32 = 6;
const BOUNCED: i32 = 7;
const PENDING: i32 = 8;
const CANCELLED: i32 = 9;
const TOO_LATE: i32 = 10;
const KEY_EXPIRED: i32 = 11;
const DELETED: i32 = 12;
const REPLY_ERASED: i32 = 13;
/// `EX_TEMPFAIL`.
const TRY_AGAIN: i32 = 75;

pub fn report(error: anyhow::Error, output: Output) -> i32 {
    // The HTTP API has no problem document for this, and the commit has been printed in its place.
    if let Some(pending @ Error::Pending(_)) = error.downcast_ref() {
        remark(&format!("error: {pending}"));
        return PENDING;
    }
    if error.is::<TooLate>() {
        remark(&format!("error: {error}"));
        return TOO_LATE;
    }
    let Some(problem) = problem(&error) else {
        remark(&format!("error: {error:#}"));
        return FAILED;
    };
    if !output.json || output.show(&problem, String::new).is_err() {
        remark(&format!("error: {problem}"));
    }
    match problem.code {
        Code::Bounced => BOUNCED,
        Code::Cancelled => CANCELLED,
        Code::KeyExpired => KEY_EXPIRED,
        Code::EntityDeleted => DELETED,
        Code::ReplyErased => REPLY_ERASED,
        Code::Declined => DECLINED,
        Code::Diverged | Code::HandlerFailed => REJECTED,
        Code::NotFound | Code::CursorExpired | Code::UnknownName => NOT_FOUND,
        Code::Unauthorized | Code::Forbidden => DENIED,
        Code::Overloaded | Code::RequestTimeout | Code::Unavailable => TRY_AGAIN,
        Code::Conflict => FAILED,
        Code::BadRequest
        | Code::KeyReused
        | Code::MethodNotAllowed
        | Code::PreconditionFailed
        | Code::TooLarge
        | Code::UnsupportedEncoding
        | Code::UnknownHandler
        | Code::UnknownType => NOT_RUN,
    }
}

/// The document with which the HTTP API would report this.
fn problem(error: &anyhow::Error) -> Option<Problem> {
    if let Some(error) = error.downcast_ref::<ConnectError>() {
        let code = match error {
            ConnectError::Settings(_) => Code::BadRequest,
            ConnectError::Denied(_) => Code::Unauthorized,
            ConnectError::Unreachable(_) => Code::Unavailable,
        };
        return Some(Problem::new(code, error));
    }
    let from_client = error.downcast_ref::<Error>().cloned().map(Problem::from);
    from_client.or_else(|| error.downcast_ref().cloned())
}
