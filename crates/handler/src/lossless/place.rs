//! A place in stored text, where a different value can be tried to see whether the type notices.
//!
//! Only the whole type can be decoded, and a large state may have tens of thousands of places to try.
//! So each place is tried within an excerpt of the text, which leaves out as much of the rest as the
//! type allows. An excerpt is used only if the value comes out of it as it does out of the whole.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::rc::Rc;

use super::Loss;
use super::influence::quote;
use super::parts::{Kind, Parts};

/// The trials of one stored value may decode this much in all, which takes about a second.
const TRIAL_BYTES: usize = 128 << 20;
/// A trial takes as long as decoding this many bytes does, however short its text.
const LEAST_TRIAL_BYTES: usize = 64;
/// A trial of a variant's number takes a slower decoder, and mostly ends by wording an error.
const NUMBER_BYTES: usize = 512;
/// A member of a long map or list takes as long to try as this many bytes do, however short it is.
const MEMBER_BYTES: usize = 64;
/// Few structs have more fields, and a struct's fields are cheap.
const FEW_MEMBERS: usize = 64;
/// Leaving out a value of this length saves less than it costs to find out whether that works.
const SHORT_BYTES: usize = 64;

/// Decodes text as the type in question and encodes it again, or says why it cannot.
pub(super) type Rewrite<'a> = &'a dyn Fn(&str) -> Result<Rc<str>, String>;

/// What the type makes of another value, next to what it makes of the stored one.
#[derive(PartialEq)]
pub(super) enum Trial {
    Same,
    Different(Rc<str>),
    Refused(String),
}

/// Trials that the check can do without. Each kind has a budget of its own, so that it cannot use up
/// the main one and have a sound value refused.
#[derive(Clone, Copy)]
pub(super) enum Spare {
    /// A search that most likely repeats an earlier one.
    RepeatedSearch,
    /// The rest of a search whose enum has most likely ended.
    LongSearch,
    /// Finding out which places may share a search.
    Sharing,
}

impl Spare {
    fn bytes(self) -> usize {
        match self {
            Self::RepeatedSearch => 32 << 20,
            Self::LongSearch | Self::Sharing => 8 << 20,
        }
    }
}

pub(super) struct Trials<'a> {
    rewrite: Rewrite<'a>,
    spent: Cell<usize>,
    spare_spent: [Cell<usize>; 3],
    /// An enum's type or the pattern of a path, with a variant's old name and its new one.
    searches: RefCell<BTreeSet<(String, String, Option<String>)>>,
    /// Whether a key is a map's, by the pattern of its object.
    map_keys: RefCell<BTreeMap<(String, String), bool>>,
}

impl<'a> Trials<'a> {
    pub fn new(rewrite: Rewrite<'a>) -> Self {
        let (spent, spare_spent, searches, map_keys) = Default::default();
        Self { rewrite, spent, spare_spent, searches, map_keys }
    }
}

/// The text on both sides of a value.
#[derive(Default)]
struct Frame {
    before: String,
    after: String,
}

impl Frame {
    /// The frame of a member of the container that this one frames.
    fn enter(&self, parts: &Parts, index: usize) -> Self {
        let (before, after) = parts.around(index);
        Self { before: self.before.clone() + &before, after: after + &self.after }
    }
}

struct Excerpt {
    frame: Frame,
    /// What it is rewritten as, with the stored value in the frame.
    rewritten: Rc<str>,
}

pub(super) struct Place<'a> {
    pub old: &'a str,
    /// What the value is rewritten as, if it has been found again.
    pub new: Option<&'a str>,
    within: Option<(&'a Container<'a>, usize)>,
    excerpt: OnceCell<Excerpt>,
    trials: &'a Trials<'a>,
}

/// A place that holds an object or an array.
pub(super) struct Container<'a> {
    pub place: &'a Place<'a>,
    pub parts: Parts<'a>,
    /// The parts, each cut down as far as the type allows.
    shortened: OnceCell<Parts<'static>>,
}

impl<'a> Container<'a> {
    pub fn new(place: &'a Place<'a>, parts: Parts<'a>) -> Self {
        Self { place, parts, shortened: OnceCell::new() }
    }

    pub fn member(&'a self, index: usize, new: Option<&'a str>) -> Place<'a> {
        let (old, trials) = (&self.parts.members[index].text, self.place.trials);
        Place { old, new, within: Some((self, index)), excerpt: OnceCell::new(), trials }
    }

    pub fn try_edit(&self, edit: impl FnOnce(&mut Parts)) -> Result<Trial, Loss> {
        self.spend_on_members();
        let mut edited = self.parts.clone();
        edit(&mut edited);
        self.place.try_value(&edited.text())
    }

    /// Without this, many short members could keep a worker busy until it is taken for hung.
    fn spend_on_members(&self) {
        let many = self.parts.members.len().saturating_sub(FEW_MEMBERS);
        self.place.trials.spent.update(|spent| spent + many * MEMBER_BYTES);
    }

    fn excerpt_for(&self, index: usize, member: &Place) -> Result<Excerpt, Loss> {
        let outer = self.place.excerpt()?;
        if let Some(new) =
            member.new.filter(|_| self.place.old.len() - member.old.len() > SHORT_BYTES)
        {
            let if_faithful = |frame: Frame| -> Result<_, Loss> {
                let rewritten =
                    member.rewrite(&frame, member.old)?.ok().filter(|it| it.contains(new));
                Ok(rewritten.map(|rewritten| Excerpt { frame, rewritten }))
            };
            // A map or a list decodes with one member, and a struct needs its other fields.
            if let Some(alone) = if_faithful(outer.frame.enter(&self.parts.only(index), 0))? {
                return Ok(alone);
            }
            self.spend_on_members();
            let shorten = || self.place.shorten_members(&outer.frame, &self.parts);
            let shortened = get_or_try_init(&self.shortened, shorten)?;
            if let Some(among_short) = if_faithful(outer.frame.enter(shortened, index))? {
                return Ok(among_short);
            }
        }
        self.spend_on_members();
        let frame = outer.frame.enter(&self.parts, index);
        Ok(Excerpt { frame, rewritten: outer.rewritten.clone() })
    }
}

impl<'a> Place<'a> {
    pub fn whole(old: &'a str, new: &'a str, trials: &'a Trials) -> Self {
        let excerpt = Excerpt { frame: Frame::default(), rewritten: new.into() };
        Self { old, new: Some(new), within: None, excerpt: excerpt.into(), trials }
    }

    pub fn loss(&self, what: impl Display) -> Loss {
        Loss::at(&self.path(), what)
    }

    pub fn try_value(&self, other: &str) -> Result<Trial, Loss> {
        let Excerpt { frame, rewritten } = self.excerpt()?;
        Ok(match self.rewrite(frame, other)? {
            Ok(result) if result == *rewritten => Trial::Same,
            Ok(result) => Trial::Different(result),
            Err(why) => Trial::Refused(why),
        })
    }

    /// Whether the stored text stands unchanged anywhere in what would be stored.
    pub fn is_rewritten_verbatim(&self) -> Result<bool, Loss> {
        Ok(self.excerpt()?.rewritten.contains(self.old))
    }

    /// Whether this part of the stored text is gone from what the value has become, wherever that is.
    pub fn loses(&self, part: &str) -> Result<bool, Loss> {
        let count = |text: &str| text.matches(part).count();
        if let Some(new) = self.new {
            return Ok(count(new) < count(self.old));
        }
        let Excerpt { frame, rewritten } = self.excerpt()?;
        let stored = count(&frame.before) + count(self.old) + count(&frame.after);
        Ok(count(rewritten) < stored && !self.is_left_out_as_default()?)
    }

    /// Whether the value is, or is part of, a field that is gone and need not have been stored.
    pub fn is_left_out_as_default(&self) -> Result<bool, Loss> {
        let Some((outer, index)) = self.within.filter(|_| self.new.is_none()) else {
            return Ok(false);
        };
        Ok(match (outer.place.new, outer.parts.members.len()) {
            (None, _) => outer.place.is_left_out_as_default()?,
            (_, 1) => outer.place.try_value("{}")? == Trial::Same,
            _ => outer.try_edit(|parts| drop(parts.members.remove(index)))? == Trial::Same,
        })
    }

    /// False if it has been asked before, of these names in this scope.
    pub fn is_first_search(&self, scope: String, old: &str, new: Option<&str>) -> bool {
        self.trials.searches.borrow_mut().insert((scope, old.into(), new.map(String::from)))
    }

    /// Runs trials on a budget of their own, unless that is used up.
    pub fn with_spare_time<T>(&self, spare: Spare, trials: impl FnOnce() -> T) -> Option<T> {
        let (spent, spare_spent) = (&self.trials.spent, &self.trials.spare_spent[spare as usize]);
        (spare_spent.get() < spare.bytes()).then(|| {
            spent.swap(spare_spent);
            let result = trials();
            spent.swap(spare_spent);
            result
        })
    }

    /// The same, but the main budget pays for trials that turn out to be worth it.
    pub fn with_spare_time_unless<T>(
        &self,
        spare: Spare,
        trials: impl FnOnce() -> T,
        is_worth_it: impl FnOnce(&T) -> bool,
    ) -> Option<T> {
        let spare_spent = &self.trials.spare_spent[spare as usize];
        let before = spare_spent.get();
        let result = self.with_spare_time(spare, trials)?;
        if is_worth_it(&result) {
            let cost = spare_spent.replace(before) - before;
            self.trials.spent.update(|spent| spent + cost);
        }
        Some(result)
    }

    pub fn spend_on_number(&self) {
        self.trials.spent.update(|spent| spent + NUMBER_BYTES);
    }

    /// The path, without the positions in lists and the keys of maps.
    pub fn pattern(&self) -> Result<String, Loss> {
        let Some((Container { place, parts, .. }, index)) = self.within else {
            return Ok(String::new());
        };
        let outer = place.pattern()?;
        let is_collection = parts.kind == Kind::Array
            || parts.members.len() > FEW_MEMBERS
            || self.is_in_map(&outer, &parts.members[index].key)?;
        Ok(outer + &if is_collection { "[..]".into() } else { parts.step(index) })
    }

    /// A map takes a key twice, which neither a struct nor an enum does.
    fn is_in_map(&self, outer: &str, key: &str) -> Result<bool, Loss> {
        let asked = (outer.to_owned(), key.to_owned());
        if let Some(known) = self.trials.map_keys.borrow().get(&asked) {
            return Ok(*known);
        }
        let twice = || self.try_value(&format!("{0},{1}:{0}", self.old, quote(key.into())));
        let is_in_map =
            self.with_spare_time(Spare::Sharing, twice).transpose()? == Some(Trial::Same);
        self.trials.map_keys.borrow_mut().insert(asked, is_in_map);
        Ok(is_in_map)
    }

    fn path(&self) -> String {
        let path = |(outer, index): (&Container, _)| outer.place.path() + &outer.parts.step(index);
        self.within.map(path).unwrap_or_default()
    }

    fn excerpt(&self) -> Result<&Excerpt, Loss> {
        get_or_try_init(&self.excerpt, || {
            let (container, index) = self.within.expect("the whole is its own excerpt");
            container.excerpt_for(index, self)
        })
    }

    fn rewrite(&self, frame: &Frame, value: &str) -> Result<Result<Rc<str>, String>, Loss> {
        let Trials { rewrite, spent, .. } = self.trials;
        let text = [&frame.before, value, &frame.after].concat();
        spent.update(|spent| spent + text.len().max(LEAST_TRIAL_BYTES));
        if spent.get() > TRIAL_BYTES {
            return Err(self.loss("is one of too many changes to check"));
        }
        Ok(rewrite(&text))
    }

    fn shorten_members(&self, frame: &Frame, parts: &Parts) -> Result<Parts<'static>, Loss> {
        let mut parts = parts.to_owned_text();
        for index in 0..parts.members.len() {
            let text = &parts.members[index].text;
            if text.len() > SHORT_BYTES {
                parts.members[index].text = self.shorten(&frame.enter(&parts, index), text)?.into();
            }
        }
        Ok(parts)
    }

    /// A short value that decodes where this long one does, or else the long one.
    fn shorten(&self, frame: &Frame, long: &str) -> Result<String, Loss> {
        let parts = Parts::of(long)?;
        let empty = match parts.as_ref().map(|parts| parts.kind) {
            Some(Kind::Object) => "{}",
            Some(Kind::Array) => "[]",
            None => "\"\"",
        };
        if self.rewrite(frame, empty)?.is_ok() {
            return Ok(empty.into());
        }
        let Some(all) = parts.filter(|parts| !parts.members.is_empty()) else {
            return Ok(long.into());
        };
        let first = all.only(0);
        let kept = if self.rewrite(frame, &first.text())?.is_ok() { first } else { all };
        Ok(self.shorten_members(frame, &kept)?.text())
    }
}

fn get_or_try_init<T>(
    cell: &OnceCell<T>,
    make: impl FnOnce() -> Result<T, Loss>,
) -> Result<&T, Loss> {
    match cell.get() {
        Some(made) => Ok(made),
        None => make().map(|made| cell.get_or_init(|| made)),
    }
}
