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
    terms: Vec<Term>,
    qualifiers: Qualifiers,
}

#[derive(Deserialize)]
struct Statement {
    kind: StatementKind,
    phrases: WordList,
    after: Option<WordList>,
    subjects: Option<WordList>,
    except_before: Option<WordList>,
    #[serde(default)]
    is_indirect: bool,
    #[serde(default)]
    needs_zero_amount: bool,
}

/// A context in which `phrases` are no statement. The section `terms` describes the fields.
#[derive(Deserialize)]
struct Term {
    phrases: WordList,
    subjects: Option<WordList>,
    #[serde(default)]
    beside: Vec<WordList>,
    except_beside: Option<WordList>,
    #[serde(default)]
    excludes_money: bool,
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
    times: WordList,
    past_copulas: WordList,
    inversions: WordList,
    demands: WordList,
    copulas: WordList,
    requests: WordList,
    presumptions: WordList,
    restrictions: WordList,
    dismissals: WordList,
    topics: WordList,
    links: WordList,
    general_links: WordList,
    deadlines: WordList,
    general_subjects: WordList,
    consequences: WordList,
    assertions: WordList,
    offers: WordList,
    imperatives: WordList,
    trailing_offers: WordList,
    offer_links: WordList,
    determiners: WordList,
    means: WordList,
    alternatives: WordList,
    transfers: WordList,
    resales: WordList,
    assignments_to_seller: WordList,
    amount_labels: WordList,
    zeros: WordList,
    general_markers: WordList,
    self_references: WordList,
    money: WordList,
    subject_links: WordList,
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
    /// A colon follows it, so it governs no later word.
    is_label: bool,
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
                remark.words.push(Word { bytes, is_ascii, is_label: false, boundary: Boundary::None });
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
                last.is_label |= part.ends_with(':');
            }
        }
        remark
    }

    /// Returns whether the text makes a statement of a kind that `is_relevant`.
    pub fn has_statement(&self, is_relevant: impl Fn(StatementKind) -> bool) -> bool {
        let mut statements = GRAMMAR.statements.iter().filter(|statement| is_relevant(statement.kind));
        statements.any(|statement| {
            let mut spans = self.find_statements(statement.kind, &statement.phrases, statement.after.as_ref());
            spans.any(|span| self.has_required_context(statement, &span))
        })
    }

    /// Returns whether the words around the phrase in `span` meet the conditions of `statement`.
    fn has_required_context(&self, statement: &Statement, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        statement.subjects.as_ref().is_none_or(|list| self.has_subject(span, list))
            && statement.except_before.as_ref().is_none_or(|list| !self.precedes(span, list))
            && (!statement.needs_zero_amount || self.has_zero_amount(span))
            && !(statement.is_indirect
                && self.has_phrase(&lists.general_markers, self.get_scope(span, Boundary::Sentence)))
    }

    /// Returns whether the clause of `span` has a phrase of `subjects` before it, and otherwise only function words,
    /// numbers and months.
    fn has_subject(&self, span: &Span, subjects: &WordList) -> bool {
        let (lists, start) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause).start);
        let is_link = |index: usize| {
            let word = self.get_letters(&(index..index + 1));
            word.starts_with(char::is_numeric)
                || VOCABULARY.find_month(word).is_some()
                || self.has_only_words(&[&lists.fillers, &lists.subject_links], index..index + 1)
        };
        let mut phrases = self.find_phrases(subjects, start..span.start);
        phrases.any(|subject| (start..subject.start).chain(subject.end..span.start).all(is_link))
    }

    /// Returns whether the phrase in `span` has the context of `term`.
    fn matches_term(&self, term: &Term, span: &Span) -> bool {
        if !self.is_in(&term.phrases, span) {
            return false;
        }
        let (lists, clause) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause));
        let mut exceptions = [&lists.self_references]
            .into_iter()
            .chain(&term.except_beside)
            .chain(term.excludes_money.then_some(&lists.money));
        term.subjects.as_ref().is_none_or(|list| self.has_subject(span, list))
            && term.beside.iter().all(|list| self.has_phrase(list, clause.clone()))
            && !exceptions.any(|list| self.has_phrase(list, self.get_scope(span, Boundary::Sentence)))
    }

    /// Returns whether one of `phrases` is a statement of `kind`.
    pub fn states_phrase(&self, kind: StatementKind, phrases: &WordList) -> bool {
        self.find_statements(kind, phrases, None).next().is_some()
    }

    /// Returns those of `phrases`, after one of `subjects` if there are any, that are statements of `kind`.
    fn find_statements(
        &self,
        kind: StatementKind,
        phrases: &WordList,
        subjects: Option<&WordList>,
    ) -> impl Iterator<Item = Span> {
        self.find_phrases(phrases, 0..self.words.len()).filter(move |span| {
            let before = self.get_scope(span, Boundary::Clause).start..span.start;
            let is_asserted = |subject: Span| !self.is_governed(&subject, &GRAMMAR.qualifiers.negations);
            subjects.is_none_or(|subjects| self.find_phrases(subjects, before).any(is_asserted))
                && !self.has_other_meaning(span)
                && !self.is_qualified(kind, span)
        })
    }

    fn has_other_meaning(&self, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_homograph = span.len() == 1 && self.words[span.start].is_ascii && self.is_in(&lists.homographs, span);
        is_homograph
            || GRAMMAR.terms.iter().any(|term| self.matches_term(term, span))
            || self
                .find_overlapping_phrases(&lists.other_subjects, span)
                .any(|outer| !self.follows(&outer, &lists.conjunctions))
    }

    /// Returns whether the phrase in `span` is denied, hypothetical, or about invoices in general.
    fn is_qualified(&self, kind: StatementKind, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_negated = self.is_governed(span, &lists.negations);
        match kind {
            StatementKind::Payment | StatementKind::FullPayment => {
                let is_future = self.is_governed(span, &lists.auxiliaries)
                    || (self.precedes(span, &lists.trailing_auxiliaries) && !self.follows(span, &lists.assertions));
                // With both, as in `not to be paid`, it is an instruction.
                is_negated != is_future
                    || self.is_conditional(span)
                    || self.is_demanded(span)
                    || self.is_dismissed_question(span)
                    || (kind == StatementKind::Payment && self.has_zero_amount(span))
                    || self.is_alternative(span)
                    || self.is_any_payment(span)
            }
            StatementKind::Instruction => self.is_conditional(span),
            StatementKind::Method => {
                (is_negated && !self.precedes_number(span)) || self.is_offered(span) || self.is_alternative(span)
            }
            StatementKind::Collection => is_negated,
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

    /// Returns whether the phrase in `span` is part of a condition, or is presumed only under one.
    fn is_conditional(&self, span: &Span) -> bool {
        let (lists, before) = (&GRAMMAR.qualifiers, self.get_predicate(span).start..span.start);
        self.has_phrase(&lists.conditions, before.clone())
            || (self.has_phrase(&lists.times, before.clone())
                && !self.has_phrase(&lists.past_copulas, before.start..span.end))
            || self.find_phrases(&lists.inversions, before).any(|inversion| self.starts_clause(&inversion))
            || (self.follows(span, &lists.presumptions)
                && self.has_phrase(&lists.restrictions, self.get_scope(span, Boundary::Sentence)))
    }

    /// Returns whether the payment in `span` is asked for, as in `Please ensure that it is paid`.
    fn is_demanded(&self, span: &Span) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_present_tense = self.is_governed(span, &lists.copulas) || self.precedes(span, &lists.copulas);
        self.follows(span, &lists.requests)
            || (is_present_tense && self.has_phrase(&lists.demands, self.get_predicate(span).start..span.start))
    }

    /// Returns whether the payment in `span` is a question to the customer, as in `Already paid? Please disregard this`.
    fn is_dismissed_question(&self, span: &Span) -> bool {
        let end = self.get_scope(span, Boundary::Clause).end;
        self.words[end - 1].boundary == Boundary::Question
            && end < self.words.len()
            && self.has_phrase(&GRAMMAR.qualifiers.dismissals, self.get_scope(&(end..end + 1), Boundary::Sentence))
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
            || (span.end + 1 == clause.end
                && (self.precedes(span, &lists.negations) || self.precedes(span, &lists.zeros)))
    }

    /// Returns whether the payment in `span` is the condition of a term, as in `Discount for invoices paid early`.
    fn is_any_payment(&self, span: &Span) -> bool {
        let (lists, clause) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Clause));
        let follows_topic = |links: &WordList| {
            let is_adjacent = |link: Span| self.has_only_words(&[&lists.fillers], link.end..span.start);
            let mut topics = self.find_phrases(&lists.topics, clause.start..span.start);
            topics.any(|topic| self.find_phrases(links, topic.end..span.start).any(is_adjacent))
        };
        let rest = span.end..self.get_predicate(span).end;
        let has_consequence = || {
            self.has_phrase(&lists.consequences, rest.clone())
                && (self.follows(span, &lists.general_subjects) || self.has_phrase(&lists.topics, rest.clone()))
        };
        !self.follows(span, &lists.assertions)
            && (follows_topic(&lists.general_links)
                || (self.has_phrase(&lists.deadlines, rest.clone())
                    && (follows_topic(&lists.links) || has_consequence())))
    }

    /// Returns whether the means of payment in `span` is the object of an offer or of a condition, as in `You can also
    /// pay by direct debit`. Any unknown word between the two, and any date or amount, makes it a statement.
    fn is_offered(&self, span: &Span) -> bool {
        let (lists, sentence) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Sentence));
        let before = sentence.start..span.start;
        let links = [&lists.offer_links, &lists.means, &lists.transfers, &lists.alternatives];
        let imperatives = self.find_phrases(&lists.imperatives, before.clone()).filter(|verb| self.starts_clause(verb));
        let mut offers = self.find_phrases(&lists.offers, before.clone()).chain(imperatives);
        let is_value = |index: usize| {
            let word = self.get_letters(&(index..index + 1));
            let is_date = |next| VOCABULARY.find_month(self.get_letters(&(next..next + 1))).is_some();
            word.starts_with(char::is_numeric) && (word.len() > 1 || (index + 1..sentence.end).take(1).any(is_date))
        };
        let ends_sentence = |offer: Span| {
            let mut words = (offer.end..sentence.end).map(|index| index..index + 1);
            offer.start == span.end
                && words.all(|word| {
                    self.is_in(&lists.topics, &word) || self.get_letters(&word).starts_with(char::is_numeric)
                })
        };
        let mut trailing_offers = self.find_phrases(&lists.trailing_offers, span.end..sentence.end);
        let is_offered = offers.any(|offer| self.has_only_words(&links, offer.end..span.start))
            || (trailing_offers.any(ends_sentence) && !self.has_phrase(&lists.determiners, before));
        is_offered && !sentence.clone().any(is_value)
    }

    /// Returns whether a word such as `or` joins `span`, or a list that it starts, with another part of a sentence that
    /// mentions a transfer.
    fn is_alternative(&self, span: &Span) -> bool {
        let (lists, sentence) = (&GRAMMAR.qualifiers, self.get_scope(span, Boundary::Sentence));
        let ends_list = |word: Span| self.has_only_words(&[&lists.means, &lists.transfers], span.end..word.start);
        let starts_list = self.precedes(span, &lists.alternatives)
            || (self.is_in(&lists.means, span)
                && self.find_phrases(&lists.alternatives, span.end..sentence.end).any(ends_list));
        (starts_list || self.is_governed(span, &lists.alternatives)) && self.has_phrase(&lists.transfers, sentence)
    }

    /// Returns whether a word of `list` stands before `span` in its clause, with only function words between them.
    fn is_governed(&self, span: &Span, list: &WordList) -> bool {
        let lists = &GRAMMAR.qualifiers;
        let is_function_word = |word: &Span| {
            !self.words[word.start].is_label
                && self.has_only_words(&[&lists.fillers, &lists.auxiliaries, &lists.negations, list], word.clone())
        };
        let words = (self.get_scope(span, Boundary::Clause).start..span.start).rev().map(|index| index..index + 1);
        words.take_while(is_function_word).any(|word| self.is_in(list, &word))
    }

    fn has_only_words(&self, lists: &[&WordList], mut scope: Span) -> bool {
        scope.all(|index| lists.iter().any(|list| self.is_in(list, &(index..index + 1))))
    }

    /// Returns whether one of the next two words of the clause of `span` is a number, such as a date or a mandate.
    fn precedes_number(&self, span: &Span) -> bool {
        let mut indexes = (span.end..self.get_scope(span, Boundary::Clause).end).take(2);
        indexes.any(|index| self.get_letters(&(index..index + 1)).starts_with(char::is_numeric))
    }

    fn starts_clause(&self, span: &Span) -> bool {
        self.words[..span.start].last().is_none_or(|word| word.is_label || word.boundary > Boundary::None)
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

    /// Returns the part of the clause of `span` that no colon before it and no word such as `and` separates from it.
    /// Such a word directly before it joins only words, as in `until delivered and paid`.
    fn get_predicate(&self, span: &Span) -> Span {
        let (list, clause) = (&GRAMMAR.qualifiers.coordinators, self.get_scope(span, Boundary::Clause));
        let before = self.find_phrases(list, clause.start..span.start).filter(|word| word.end < span.start).last();
        let after = self.find_phrases(list, span.end..clause.end).next();
        let label = (clause.start..span.start).rfind(|index| self.words[*index].is_label);
        let start = before.map(|word| word.end).max(label.map(|index| index + 1));
        start.unwrap_or(clause.start)..after.map_or(clause.end, |word| word.start)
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
