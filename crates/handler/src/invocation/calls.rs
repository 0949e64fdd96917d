//! The running digest of a handler's calls and, in a replay, their transcript.

use std::cell::{Cell, RefCell};

use twinrun_proto::Seal;

/// The length at which a line of a transcript is cut.
const LINE_BYTES: usize = 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Call {
    State = 1,
    Clock,
    Random,
    Send,
    Effect,
    InlineEffect,
    Lookup,
    Sleep,
    Thread,
    Spawn,
    Settle,
    Cancel,
    Atomic,
    Shared,
    Caller,
}

impl Call {
    pub fn name(self) -> &'static str {
        match self {
            Self::State => "state",
            Self::Clock => "now",
            Self::Random => "random",
            Self::Send => "send",
            Self::Effect => "effect",
            Self::InlineEffect => "effect_now",
            Self::Lookup => "lookup",
            Self::Sleep => "sleep",
            Self::Thread => "thread",
            Self::Spawn => "spawn",
            Self::Settle => "settle",
            Self::Cancel => "cancel",
            Self::Atomic => "call",
            Self::Shared => "shared",
            Self::Caller => "caller",
        }
    }
}

pub(super) struct Calls {
    count: Cell<u32>,
    digest: Cell<Seal>,
    is_transcribed: Cell<bool>,
    transcript: RefCell<Vec<String>>,
}

impl Calls {
    #[inline]
    pub fn new(transcribe: bool) -> Self {
        let (count, digest, transcript) = Default::default();
        Self { count, digest, is_transcribed: Cell::new(transcribe), transcript }
    }

    #[inline]
    pub fn add(&self, kind: Call, detail: Seal, describe: impl FnOnce() -> String) -> u32 {
        let number = self.count.get();
        self.count.set(number.saturating_add(1));
        self.fold(kind as u64, detail);
        self.note(|| format!("#{number} {} {}", kind.name(), describe()));
        number
    }

    #[inline]
    pub fn amend(&self, detail: Seal, describe: impl FnOnce() -> String) {
        self.fold(0, detail);
        self.note(describe);
    }

    /// Adds a line to the transcript, if there is one.
    #[inline]
    pub fn note(&self, describe: impl FnOnce() -> String) {
        if self.is_transcribed() {
            transcribe(&self.transcript, describe);
        }
    }

    pub fn digest(&self) -> Seal {
        self.digest.get()
    }

    #[inline]
    pub fn is_transcribed(&self) -> bool {
        self.is_transcribed.get()
    }

    /// The calls that destructors make after a handler has ended are no part of its outcome.
    #[inline]
    pub fn end_transcript(&self) {
        self.is_transcribed.set(false);
    }

    pub fn take_transcript(&self) -> Vec<String> {
        self.transcript.take()
    }

    #[inline]
    fn fold(&self, tag: u64, detail: Seal) {
        self.digest.set(Seal::of_words([self.digest.get().0, tag, detail.0]));
    }
}

#[cold]
#[inline(never)]
fn transcribe(transcript: &RefCell<Vec<String>>, describe: impl FnOnce() -> String) {
    let line = line(describe());
    transcript.borrow_mut().push(line);
}

pub(crate) fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

/// One printable line of bounded length. Two that differ only past the cut still differ.
#[cold]
pub(crate) fn line(full: String) -> String {
    let full = full.trim_end();
    let kept = &full[..full.floor_char_boundary(LINE_BYTES)];
    let line = kept.replace(char::is_control, "\u{fffd}");
    if line == full { line } else { format!("{line}… [{:?}]", Seal::of_bytes(full.as_bytes())) }
}
