//! Tells a statement about one invoice, such as `Paid by card`, from a general term, such as `Goods are ours until paid`.
//!
//! Each phrase of `remarks.toml` is a statement, unless the words that govern it in its own clause show otherwise.

use std::ops::Range;
use std::sync::LazyLock;

use serde::Deserialize;

use crate::import::vocabulary::{VOCABULARY, WordList, fold_word, remove_markup};
use crate::table::is_common_currency_code;

/// The most words of a phrase in `remarks.toml`.
const MAX_PHRASE_WORD_COUNT: usize = 4;
/// The most words between a phrase and one that governs it. It keeps the time linear.
const MAX_SCOPE_WORD_COUNT: usize = 12;
/// A dot after a word of up to this many letters may mark an abbreviation.
const MAX_ABBREVIATION_LENGTH: usize = 4;

static GRAMMAR: LazyLock<Grammar> =
    LazyLock::new(|| toml::from_str(include_str!("remarks.toml")).expect("the tests parse remarks.toml"));

/// What a text says about an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum StatementKind {
    /// It is paid, maybe in part.
    Payment,
    FullPayment,
    /// The customer is not to pay it.
    Instruction,
    /// Its means of payment does not wait for the customer.
    Method,
    /// The seller collects it.
    Collection,
    /// It is assigned to another creditor, or disputed.
    Assignment,
}

#[derive(Deserialize)]
struct Grammar {
    statements: Vec<Statement>,
    qualifiers: Qualifiers,
}

#[derive(Deserialize)]
struct Statement {
    kind: StatementKind,
    phrases: WordList,
    after: Option<WordList>,
}

/// The lists of the section `qualifiers`, which describes them.
#[derive(Deserialize)]
struct Qualifiers {
    other_subjects: WordList,
    homographs: WordList,
    conjunctions: WordList,
    coordinators: WordList,
    fillers: WordList,
    negations: WordList,
    auxiliaries: WordList,
    trailing_auxiliaries: WordList,
    possibilities: WordList,
    conditions: WordList,
    topics: WordList,
    links: WordList,
    consequences: WordList,
    assertions: WordList,
    offers: WordList,
    alternatives: WordList,
    transfers: WordList,
    resales: WordList,
    assignments_to_seller: WordList,
    amount_labels: WordList,
}

/// The folded words of a text.
#[derive(Default)]
pub(super) struct Remark {
    /// The words without separators, so that a phrase is a slice.
    letters: String,
    words: Vec<Word>,
}

struct Word {
    /// Its bytes in `letters`.
    bytes: Range<usize>,
    /// It had no accents.
    is_ascii: bool,
    /// The strongest punctuation between it and the next word.
    boundary: Boundary,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Boundary {
    None,
    Clause,
    Sentence,
    Question,
}

/// The indexes of consecutive words.
type Span = Range<usize>;

impl Remark {
    pub fn parse(text: &str) -> Self {
        let (text, mut remark) = (remove_markup(text), Self::default());
        let is_separator = |character: char| {
            character.is_whitespace() || character.is_ascii_punctuation() || "’–—€£¿¡".contains(character)
        };
        let mut parts = text.split_inclusive(is_separator).peekable();
        while let Some(part) = parts.next() {
            let (word, start) = (part.trim_end_matches(is_separator), remark.letters.len());
            remark.letters += &fold_word(word);
            if remark.letters.len() > start {
                let (bytes, is_ascii) = (start..remark.letters.len(), word.is_ascii());
                remark.words.push(Word { bytes, is_ascii, boundary: Boundary::None });
            }
            let next = parts.peek().copied().unwrap_or_default();
            let is_in_number = word.ends_with(char::is_numeric) && next.starts_with(char::is_numeric);
            let boundary = match part[word.len()..].chars().next() {
                Some('.' | ',') if is_in_number => Boundary::None,
                Some('.') if word.chars().count() <= MAX_ABBREVIATION_LENGTH => {
                    let mut rest = parts.clone().take(2).skip_while(|part| part.trim().is_empty());
                    let has_space = next.trim().is_empty();
                    let starts_sentence =
                        |part: &str| part.starts_with(char::is_uppercase) && VOCABULARY.find_month(part).is_none();
                    let is_end = has_space && rest.next().is_none_or(starts_sentence);
                    if is_end { Boundary::Sentence } else { Boundary::None }
                }
                // A long line may be wrapped.
                Some('\n') if next.starts_with(char::is_lowercase) => Boundary::None,
                Some('.' | '!' | ';' | '\n' | '|') => Boundary::Sentence,
                Some('?') => Boundary::Question,
                Some(',' | '(' | ')' | '–' | '—') => Boundary::Clause,
                Some('-' | '/') if word.is_empty() => Boundary::Clause,
                _ => Boundary::None,
            };
            if let Some(last) = remark.words.last_mut() {
                last.boundary = last.boundary.max(boundary);
            }
        }
        remark
    }

    /// Returns whether the text makes a statement of a kind that `is_relevant`.
    pub fn has_statement(&self, is_relevant: impl Fn(StatementKind) -> bool) -> bool {
        let mut statements = GRAMMAR.statements.iter().filter(|statement| is_relevant(statement.kind));
        statements.any(|Statement { kind, phrases, after }| self.states_phrase(*kind, phrases, after.as_ref()))
    }

    /// Returns whether one of `phrases`, after one of `subjects` if there are any, is a statement of `kind`.
    pub fn states_phrase(&self, kind: StatementKind, phrases: &WordList, subjects: Option<&WordList>) -> bool {
        self.find_phrases(phrases, 0..self.words.len()).any(|span| {
            let before = self.get_scope(&span, Boundary::Clause).start..span.start;
            let is_asserted = |subject: Span| !self.is_governed(&subject, &GRAMMAR.qualifiers.negations);
            subjects.is_none_or(|subjects| self.find_phrases(subjects, before).any(is_asserted))
                && !self.has_other_meaning(&span)
                && !self.is_qualified(kind, &span)
        })
    }

    fn has_other_meaning(&self, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_homograph = span.len() == 1 && self.words[span.start].is_ascii && self.is_in(&lists.homographs, span);
        is_homograph
            || self
                .find_overlapping_phrases(&lists.other_subjects, span)
                .any(|outer| !self.follows(&outer, &lists.conjunctions))
    }

    /// Returns whether the phrase in `span` is denied, hypothetical, or about invoices in general.
    fn is_qualified(&self, kind: StatementKind, span: &Span) -> bool {
        let (lists, clause) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause));
        let is_negated = self.is_governed(span, &lists.negations);
        let is_conditional = self.has_phrase(&lists.conditions, self.get_predicate(span).start..span.start);
        let is_question = self.words[clause.end - 1].boundary == Boundary::Question;
        match kind {
            StatementKind::Payment | StatementKind::FullPayment => {
                let is_future =
                    self.is_governed(span, &lists.auxiliaries) || self.precedes(span, &lists.trailing_auxiliaries);
                // With both, as in `not to be paid`, it is an instruction.
                is_negated != is_future
                    || is_conditional
                    || is_question
                    || (kind == StatementKind::Payment && self.has_zero_amount(span))
                    || self.is_alternative(span)
                    || self.is_any_payment(span)
            }
            StatementKind::Instruction => is_conditional,
            StatementKind::Method => {
                is_negated
                    || is_conditional
                    || is_question
                    || self.is_option(span)
                    || self.has_phrase(&lists.consequences, span.end..clause.end)
            }
            StatementKind::Collection => is_negated || self.has_phrase(&lists.offers, self.get_predicate(span)),
            StatementKind::Assignment => {
                let is_resale = self.has_phrase(&lists.resales, self.get_scope(span, Boundary::Sentence))
                    && self.find_overlapping_phrases(&lists.assignments_to_seller, span).next().is_some();
                is_negated
                    || is_resale
                    || self.follows(span, &lists.possibilities)
                    || self.follows(span, &lists.conditions)
            }
        }
    }

    /// Returns whether the payment in `span` has the value zero or `no`, as in `Paid to date: EUR 0.00`.
    fn has_zero_amount(&self, span: &Span) -> bool {
        let (lists, clause) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause));
        let is_label = |word: &&str| {
            lists.amount_labels.find_index(word).is_some() || is_common_currency_code(&word.to_uppercase())
        };
        let values = (span.end..clause.end).map(|index| self.get_letters(&(index..index + 1))).skip_while(is_label);
        let digits: String = values.take_while(|word| word.starts_with(char::is_numeric)).collect();
        (!digits.is_empty() && digits.bytes().all(|digit| digit == b'0'))
            || (span.end + 1 == clause.end && self.precedes(span, &lists.negations))
    }

    /// Returns whether the payment in `span` is the condition of a term, as in `Discount for invoices paid early`.
    fn is_any_payment(&self, span: &Span) -> bool {
        let (lists, clause) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause));
        let mut topics = self.find_phrases(&lists.topics, clause.start..span.start);
        let is_adjacent =
            |link: Span| (link.end..span.start).all(|index| self.is_in(&lists.fillers, &(index..index + 1)));
        !self.follows(span, &lists.assertions)
            && (topics.any(|topic| self.find_phrases(&lists.links, topic.end..span.start).any(is_adjacent))
                || self.has_phrase(&lists.consequences, span.end..clause.end))
    }

    /// Returns whether the means of payment in `span` is offered, or is an alternative to a transfer.
    fn is_option(&self, span: &Span) -> bool {
        let (lists, sentence) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Sentence));
        let is_list_item = [&lists.alternatives, &lists.conjunctions].iter().any(|list| self.is_governed(span, list));
        self.has_phrase(&lists.offers, self.get_predicate(span))
            || (is_list_item && self.has_phrase(&lists.offers, sentence.start..span.start))
            || self.is_alternative(span)
    }

    /// Returns whether a word such as `or` joins `span` with another part of a sentence that mentions a transfer.
    fn is_alternative(&self, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        (self.is_governed(span, &lists.alternatives) || self.precedes(span, &lists.alternatives))
            && self.has_phrase(&lists.transfers, self.get_scope(span, Boundary::Sentence))
    }

    /// Returns whether a word of `list` stands before `span` in its clause, with only function words between them.
    fn is_governed(&self, span: &Span, list: &WordList) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_function_word = |word: &Span| {
            [&lists.fillers, &lists.auxiliaries, &lists.negations, list].iter().any(|list| self.is_in(list, word))
        };
        let words = (self.get_scope(span, Boundary::Clause).start..span.start).rev().map(|index| index..index + 1);
        words.take_while(is_function_word).any(|word| self.is_in(list, &word))
    }

    /// Returns whether `span` directly follows a phrase of `list` in its clause.
    fn follows(&self, span: &Span, list: &WordList) -> bool {
        self.find_phrases(list, self.get_scope(span, Boundary::Clause)).any(|other| other.end == span.start)
    }

    /// Returns whether `span` directly precedes a phrase of `list` in its clause.
    fn precedes(&self, span: &Span, list: &WordList) -> bool {
        self.find_phrases(list, self.get_scope(span, Boundary::Clause)).any(|other| other.start == span.end)
    }

    fn find_overlapping_phrases(&self, list: &WordList, span: &Span) -> impl Iterator<Item = Span> {
        let phrases = self.find_phrases(list, self.get_scope(span, Boundary::Clause));
        phrases.filter(|outer| outer.start < span.end && span.start < outer.end)
    }

    /// Returns `span` with the words around it, up to the next `boundary` on each side.
    fn get_scope(&self, span: &Span, boundary: Boundary) -> Span {
        let count_joined = |words: &mut dyn Iterator<Item = &Word>| {
            words.take(MAX_SCOPE_WORD_COUNT).take_while(|word| word.boundary < boundary).count()
        };
        let start = span.start - count_joined(&mut self.words[..span.start].iter().rev());
        start..span.end + count_joined(&mut self.words[span.end - 1..self.words.len() - 1].iter())
    }

    /// Returns the part of the clause of `span` that no word such as `and` separates from it. One directly before it
    /// joins only words, as in `until delivered and paid`.
    fn get_predicate(&self, span: &Span) -> Span {
        let (list, clause) = (&GRAMMAR.qualifiers.coordinators, self.get_scope(span, Boundary::Clause));
        let before = self.find_phrases(list, clause.start..span.start).filter(|word| word.end < span.start).last();
        let after = self.find_phrases(list, span.end..clause.end).next();
        before.map_or(clause.start, |word| word.end)..after.map_or(clause.end, |word| word.start)
    }

    fn has_phrase(&self, list: &WordList, scope: Span) -> bool {
        self.find_phrases(list, scope).next().is_some()
    }

    /// Returns the phrases of `list` within `scope` that no punctuation interrupts.
    fn find_phrases(&self, list: &WordList, scope: Span) -> impl Iterator<Item = Span> {
        let last_end = scope.end;
        let list_spans = move |start: usize| {
            let ends = (start + 1..=last_end).take(MAX_PHRASE_WORD_COUNT);
            let is_joined = move |end: &usize| *end == start + 1 || self.words[end - 2].boundary == Boundary::None;
            ends.take_while(is_joined).map(move |end| start..end)
        };
        scope.flat_map(list_spans).filter(|span| self.is_in(list, span))
    }

    fn is_in(&self, list: &WordList, span: &Span) -> bool {
        list.find_index(self.get_letters(span)).is_some()
    }

    fn get_letters(&self, span: &Span) -> &str {
        &self.letters[self.words[span.start].bytes.start..self.words[span.end - 1].bytes.end]
    }
}
