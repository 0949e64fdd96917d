//! The `traceparent` field of W3C Trace Context, and what a leader notes of a call that is sampled.

use std::fmt;
use std::ops::Range;

use crate::activity::{CallResult, STAGES};
use crate::limits::TRACE_BYTES;
use crate::{Moment, Name, ShardId};

const SAMPLED: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TraceParent {
    pub trace: u128,
    pub span: u64,
    flags: u8,
}

/// A sampled call that has ended at its leader. It is never logged, and no other node is sent it.
#[derive(Debug)]
pub struct TracedCall {
    pub caller: TraceParent,
    /// As in `account.deposit`.
    pub handler: String,
    pub shard: ShardId,
    pub result: CallResult,
    pub divergences: usize,
    /// The workers whose copies committed.
    pub crew: Vec<Name>,
    /// The start of each of the [`STAGES`].
    pub began: [Moment; STAGES.len()],
}

impl TraceParent {
    pub fn parse(field: &str) -> Option<Self> {
        let mut parts = field.split('-');
        let mut hex = |digits| {
            let is_hex =
                |part: &&str| part.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'));
            let part = parts.next().filter(|part| part.len() == digits).filter(is_hex)?;
            u128::from_str_radix(part, 16).ok()
        };
        let (version, trace, span, flags) = (hex(2)?, hex(32)?, hex(16)? as u64, hex(2)? as u8);
        // Versions after the first may add parts, which must not be a reason to drop the trace.
        let is_known_shape = version != 0xff && (version != 0 || parts.next().is_none());
        let fits_a_header =
            field.len() <= TRACE_BYTES && field.bytes().all(|b| b.is_ascii_graphic());
        (is_known_shape && fits_a_header && trace != 0 && span != 0).then_some(Self {
            trace,
            span,
            flags,
        })
    }

    pub fn if_sampled(field: &str) -> Option<Self> {
        // A caller that traces sends the field with every call, so most are turned away unparsed.
        let last_flags = char::from(*field.as_bytes().get(54)?).to_digit(16)? as u8;
        (last_flags & SAMPLED != 0).then(|| Self::parse(field))?
    }

    #[must_use]
    pub fn with_span(self, span: u64) -> Self {
        Self { span, ..self }
    }
}

impl fmt::Display for TraceParent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "00-{:032x}-{:016x}-{:02x}", self.trace, self.span, self.flags)
    }
}

impl TracedCall {
    /// The stages that took any time. They are known only if a crew agreed on the call's last run.
    pub fn stages(&self, end: Moment) -> impl Iterator<Item = (&'static str, Range<Moment>)> {
        let [arrived, queued, started, agreed] = self.began;
        let are_known = self.began.is_sorted() && started < agreed;
        let times = [arrived..queued, queued..started, started..agreed, agreed..end];
        STAGES.into_iter().zip(times).filter(move |(_, time)| are_known && !time.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_valid(field: &str) -> bool {
        TraceParent::parse(field).is_some()
    }

    #[test]
    fn a_child_keeps_the_trace_and_its_flags() {
        let field = |span: &str, flags| format!("00-{:0>32}-{span:0>16}-{flags}", "a1");
        let child = TraceParent::if_sampled(&field("b2", "03")).unwrap().with_span(0xc3);
        assert_eq!(child.to_string(), field("c3", "03"));
        assert_eq!(TraceParent::if_sampled(&field("b2", "02")), None);
    }

    #[test]
    fn only_a_well_formed_traceparent_is_passed_on() {
        let valid = format!("00-{}-{}-01", "a1".repeat(16), "b2".repeat(8));
        assert!(is_valid(&valid));
        assert!(!is_valid(&valid.to_uppercase()));
        assert!(!is_valid(&valid.replace("b2", "00")));
        assert!(!is_valid(&format!("{valid} x")));
        assert!(!is_valid(&format!("{valid}-more")));
        assert!(!is_valid(&valid.replacen("00", "ff", 1)));

        let later = valid.replacen("00", "01", 1);
        assert!(is_valid(&later) && is_valid(&format!("{later}-more-parts")));
        assert!(!is_valid(&format!("{later}more")));
        assert!(!is_valid(&format!("{later}-{}", "x".repeat(TRACE_BYTES))));
    }
}
