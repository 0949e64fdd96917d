//! Points a stack trace at the TypeScript that the script was made from.

use std::sync::OnceLock;

use base64::prelude::*;
use oxc_sourcemap::{OwnedSourceMap, Token};

use crate::engine::FILE;

/// More would not fit in a failure's message.
const FRAMES: usize = 8;

pub struct Traces {
    encoded: String,
    /// Most workers never need it.
    map: OnceLock<Option<OwnedSourceMap>>,
}

impl Traces {
    pub fn new(encoded: &str) -> Self {
        Self { encoded: encoded.into(), map: OnceLock::new() }
    }

    /// Rewrites each frame in a message, and leaves out those of the SDK and of the engine.
    pub fn locate(&self, message: &str) -> String {
        let (frames, lines): (Vec<_>, Vec<_>) =
            message.trim_end().lines().partition(|line| line.starts_with("    at "));
        let frames = frames.into_iter().filter_map(|frame| self.locate_frame(frame)).take(FRAMES);
        Vec::from_iter(lines.into_iter().map(String::from).chain(frames)).join("\n")
    }

    fn locate_frame(&self, frame: &str) -> Option<String> {
        // QuickJS knows no line for a function that has only looped, and made no call.
        if let Some(function) = frame.strip_suffix(" (missing)") {
            return Some(function.into());
        }
        let (function, place) = frame.split_once(FILE)?;
        let mut numbers = place.trim_matches([':', ')']).split(':').map(str::parse::<u32>);
        let (line, column) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
        let map = self.map.get_or_init(|| self.decode()).as_ref()?;
        let token: Token = map.lookup_token_approx(
            &map.generate_lookup_table(),
            line.checked_sub(1)?,
            column.saturating_sub(1),
        )?;
        let file = map.get_source(token.get_source_id()?)?;
        let (line, column) = (token.get_src_line() + 1, token.get_src_col() + 1);
        let end = if function.ends_with('(') { ")" } else { "" };
        (!crate::package::has(file)).then(|| format!("{function}{file}:{line}:{column}{end}"))
    }

    fn decode(&self) -> Option<OwnedSourceMap> {
        let text = String::from_utf8(BASE64_STANDARD.decode(&self.encoded).ok()?).ok()?;
        OwnedSourceMap::from_json_string(&text).ok()
    }
}
