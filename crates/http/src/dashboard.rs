//! The dashboard's files. They hold no data, so they need no token: the page asks for one.

use hyper::StatusCode;
use hyper::header::{CONTENT_SECURITY_POLICY, HeaderValue};

use crate::response::{self, Response};

/// Nothing inline and nothing from outside, so that no user's text can run or send anything.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src data:; form-action 'none'; frame-ancestors 'none'; base-uri 'none'";
const PAGE: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

#[derive(Debug, PartialEq)]
pub(crate) struct File {
    kind: &'static str,
    text: &'static str,
}

impl File {
    pub fn named(name: &str) -> Option<Self> {
        let (kind, text) = match name {
            "" | "dashboard" => (PAGE, include_str!("../dashboard/index.html")),
            "dashboard.css" => {
                ("text/css; charset=utf-8", include_str!("../dashboard/dashboard.css"))
            }
            "api.js" => (SCRIPT, include_str!("../dashboard/api.js")),
            "backlog.js" => (SCRIPT, include_str!("../dashboard/backlog.js")),
            "chart.js" => (SCRIPT, include_str!("../dashboard/chart.js")),
            "dashboard.js" => (SCRIPT, include_str!("../dashboard/dashboard.js")),
            "divergences.js" => (SCRIPT, include_str!("../dashboard/divergences.js")),
            "elements.js" => (SCRIPT, include_str!("../dashboard/elements.js")),
            "health.js" => (SCRIPT, include_str!("../dashboard/health.js")),
            "indexes.js" => (SCRIPT, include_str!("../dashboard/indexes.js")),
            "lookup.js" => (SCRIPT, include_str!("../dashboard/lookup.js")),
            "overview.js" => (SCRIPT, include_str!("../dashboard/overview.js")),
            "traffic.js" => (SCRIPT, include_str!("../dashboard/traffic.js")),
            _ => return None,
        };
        Some(Self { kind, text })
    }

    /// For `/dashboard/`, under which the page's relative links would lead nowhere.
    pub fn forwarding() -> Self {
        let text = r#"<!doctype html><meta http-equiv="refresh" content="0; url=../dashboard">"#;
        Self { kind: PAGE, text }
    }

    pub fn serve(&self) -> Response {
        let mut response = response::bytes(StatusCode::OK, self.kind, self.text.into());
        response.headers.push((CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY)));
        response
    }
}
