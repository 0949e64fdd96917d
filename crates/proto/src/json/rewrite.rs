//! Rewrites valid JSON text in canonical form, in one pass and with no tree.

use std::ops::Range;

use smallvec::SmallVec;

use super::BadJson;
use crate::limits::NESTING;

/// `serde_json` takes an object with this key for its own wrapper of raw text. It misreads one as a
/// `Value`, and refuses to read one as a `RawValue`.
pub(super) const RESERVED_KEY: &str = "$serde_json::private::RawValue";

/// Of an object's members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    Sorted,
    /// The same, except that of two members, one whose value is a string goes first.
    TagsFirst,
}

/// `text` must be JSON that was just written, or that `serde_json` has accepted.
pub(super) fn rewrite(text: &[u8], order: Order) -> Result<Vec<u8>, BadJson> {
    let mut rewriter = Rewriter { rest: text, out: Vec::with_capacity(text.len()), order };
    rewriter.value(0)?;
    Ok(rewriter.out)
}

struct Rewriter<'a> {
    rest: &'a [u8],
    out: Vec<u8>,
    order: Order,
}

/// Where one `"key":value` stands in the output.
struct Member {
    /// Without its quotes.
    key: Range<usize>,
    end: usize,
    goes_first: bool,
}

impl Rewriter<'_> {
    fn value(&mut self, depth: usize) -> Result<(), BadJson> {
        match self.peek() {
            b'{' | b'[' if depth == NESTING => Err(BadJson::too_deep()),
            b'{' => self.object(depth + 1),
            b'[' => self.array(depth + 1),
            b'"' => self.string(),
            _ => {
                let ends = |byte: &u8| matches!(byte, b',' | b']' | b'}' | ..=b' ');
                self.copy(self.rest.iter().position(ends).unwrap_or(self.rest.len()));
                Ok(())
            }
        }
    }

    fn array(&mut self, depth: usize) -> Result<(), BadJson> {
        self.punctuation();
        while self.has_item(b']') {
            self.value(depth)?;
        }
        Ok(())
    }

    fn object(&mut self, depth: usize) -> Result<(), BadJson> {
        self.punctuation();
        let mut members = SmallVec::<[Member; 8]>::new();
        while self.has_item(b'}') {
            let start = self.out.len();
            self.peek();
            self.string()?;
            let key = start + 1..self.out.len() - 1;
            if self.order == Order::Sorted && self.out[key.clone()] == *RESERVED_KEY.as_bytes() {
                return Err(BadJson(format!("the key \"{RESERVED_KEY}\" is reserved")));
            }
            self.punctuation();
            let goes_first = self.order == Order::TagsFirst && self.peek() == b'"';
            self.value(depth)?;
            members.push(Member { key, end: self.out.len(), goes_first });
        }
        let has_late_tag = matches!(&*members, [a, b] if b.goes_first && !a.goes_first);
        let key = |member: &Member| &self.out[member.key.clone()];
        let is_sorted = members.is_sorted_by(|a, b| key(a) < key(b));
        if is_sorted && !has_late_tag { Ok(()) } else { self.sort(&mut members) }
    }

    /// Reorders the members of the object that ends the output.
    fn sort(&mut self, members: &mut [Member]) -> Result<(), BadJson> {
        let start = members[0].key.start - 1;
        let unsorted = SmallVec::<[u8; 256]>::from_slice(&self.out[start..]);
        let key = |member: &Member| &unsorted[member.key.start - start..member.key.end - start];
        members.sort_unstable_by(|a, b| key(a).cmp(key(b)));
        if let Some(pair) = members.windows(2).find(|pair| key(&pair[0]) == key(&pair[1])) {
            let key = String::from_utf8_lossy(key(&pair[0]));
            return Err(BadJson(format!("the key \"{key:.64}\" appears twice in one object")));
        }
        if members.len() == 2 {
            members.sort_by_key(|member| !member.goes_first);
        }
        self.out.truncate(start);
        for member in members {
            self.out.extend_from_slice(&unsorted[member.key.start - 1 - start..member.end - start]);
            self.out.push(b',');
        }
        self.out.pop();
        self.out.push(b'}');
        Ok(())
    }

    fn string(&mut self) -> Result<(), BadJson> {
        let (mut end, mut escaped) = (1, false);
        loop {
            end += memchr::memchr2(b'"', b'\\', &self.rest[end..]).expect("valid strings end");
            if self.rest[end] == b'"' {
                break;
            }
            (end, escaped) = (end + 2, true);
        }
        if !escaped {
            self.copy(end + 1);
            return Ok(());
        }
        let quoted = self.rest.split_off(..=end).expect("its end was just found");
        let decoded: String = serde_json::from_slice(quoted).map_err(BadJson::new)?;
        serde_json::to_writer(&mut self.out, &decoded).map_err(BadJson::new)
    }

    /// Passes the comma before another item, or else the closing bracket.
    fn has_item(&mut self, close: u8) -> bool {
        let next = self.peek();
        if next == close || next == b',' {
            self.punctuation();
        }
        next != close
    }

    fn punctuation(&mut self) {
        let mark = self.peek();
        self.out.push(mark);
        self.rest = &self.rest[1..];
    }

    /// Skips white space.
    fn peek(&mut self) -> u8 {
        self.rest = self.rest.trim_ascii_start();
        self.rest[0]
    }

    fn copy(&mut self, bytes: usize) {
        let (copied, rest) = self.rest.split_at(bytes);
        self.out.extend_from_slice(copied);
        self.rest = rest;
    }
}
