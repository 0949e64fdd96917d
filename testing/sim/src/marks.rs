//! Counts how often each rare path was reached, by the message that it logs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

use tracing::field::{Field, Visit};
use tracing::{Event, Level, Metadata, Subscriber, span};
use twinrun_proto::Entity;

pub type Marks = BTreeMap<String, u64>;

thread_local! {
    static NOTEBOOK: RefCell<Notebook> = RefCell::default();
}

#[derive(Default)]
struct Notebook {
    marks: Marks,
    /// How many events above debug level the cluster itself has logged.
    notable: u64,
    /// The entities at which a send was ever parked.
    parked_at: BTreeSet<String>,
    /// The time and place to print before each event, if events are printed at all.
    heading: Option<String>,
}

/// Starts counting this thread's events afresh, until the guard is dropped.
pub(crate) fn listen() -> tracing::subscriber::DefaultGuard {
    NOTEBOOK.take();
    tracing::subscriber::set_default(Counter)
}

/// Runs another cluster in the middle of this one's run, without counting its events.
pub(crate) fn aside<T>(run: impl FnOnce() -> T) -> T {
    let ours = NOTEBOOK.take();
    let result = run();
    NOTEBOOK.set(ours);
    result
}

pub(crate) fn counted() -> Marks {
    NOTEBOOK.with_borrow(|notebook| notebook.marks.clone())
}

pub(crate) fn count_of(mark: &str) -> u64 {
    NOTEBOOK.with_borrow(|notebook| notebook.marks.get(mark).copied().unwrap_or(0))
}

pub(crate) fn notable() -> u64 {
    NOTEBOOK.with_borrow(|notebook| notebook.notable)
}

pub(crate) fn was_parked_at(entity: &Entity) -> bool {
    NOTEBOOK.with_borrow(|notebook| notebook.parked_at.contains(&format!("{:?}", entity.as_str())))
}

pub(crate) fn print_under(heading: String) {
    NOTEBOOK.with_borrow_mut(|notebook| notebook.heading = Some(heading));
}

struct Counter;

#[derive(Default)]
struct Text {
    message: String,
    parked_at: Option<String>,
    fields: Option<String>,
}

impl Visit for Text {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        if field.name() == "entity" && self.message == "a send is parked" {
            self.parked_at = Some(format!("{value:?}"));
        }
        if field.name() == "message" {
            self.message = format!("{value:?}");
        } else if let Some(fields) = &mut self.fields {
            write!(fields, " {field}={value:?}").expect("a string takes any text");
        }
    }
}

impl Subscriber for Counter {
    fn event(&self, event: &Event<'_>) {
        NOTEBOOK.with_borrow_mut(|Notebook { marks, notable, parked_at, heading }| {
            let about = event.metadata();
            let is_own = about.target().starts_with(env!("CARGO_CRATE_NAME"));
            *notable += u64::from(!is_own && *about.level() <= Level::INFO);
            let mut text =
                Text { fields: heading.as_ref().map(|_| String::new()), ..Text::default() };
            event.record(&mut text);
            if let (Some(heading), Some(fields)) = (heading, &text.fields) {
                println!("{heading} {}{fields}", text.message);
            }
            parked_at.extend(text.parked_at);
            *marks.entry(text.message).or_default() += 1;
        });
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event()
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}
