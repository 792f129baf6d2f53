//! The binary form of entries, frames and stored records.

use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// Enough for most entries and messages, which would otherwise take five reallocations.
const INITIAL_CAPACITY: usize = 256;

/// Bytes are not the binary form of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed binary value: {0}")]
pub struct DecodeError(String);

/// Returns the binary form of `value`, which frames, hashes and stores use.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(INITIAL_CAPACITY);
    postcard::to_extend(value, &mut bytes).expect("protocol types serialize without error");
    bytes
}

/// Parses the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Reads a sequence of at most `MAX_COUNT` items. An item of one byte can take hundreds in memory, so the size of the
/// input alone is no bound.
pub fn deserialize_bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_COUNT: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserialize_weighted(deserializer, MAX_COUNT, |item| Ok((item, 1)))
}

/// Reads a sequence, and stops with an error once the weights of its items exceed `max_weight`. `convert` returns the
/// value and the weight of an item.
pub fn deserialize_weighted<'de, D: Deserializer<'de>, I: Deserialize<'de>, T>(
    deserializer: D,
    max_weight: usize,
    convert: impl Fn(I) -> Result<(T, usize), DecodeError>,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(WeightedVisitor { max_weight, convert, item_type: PhantomData })
}

struct WeightedVisitor<I, F> {
    max_weight: usize,
    convert: F,
    item_type: PhantomData<I>,
}

impl<'de, I: Deserialize<'de>, T, F: Fn(I) -> Result<(T, usize), DecodeError>> Visitor<'de> for WeightedVisitor<I, F> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "a sequence with a total weight of at most {}", self.max_weight)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let (mut values, mut total_weight) = (Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(16)), 0);
        while let Some(item) = sequence.next_element()? {
            let (value, weight) = (self.convert)(item).map_err(A::Error::custom)?;
            total_weight += weight;
            if total_weight > self.max_weight {
                return Err(A::Error::invalid_length(values.len() + 1, &self));
            }
            values.push(value);
        }
        Ok(values)
    }
}
