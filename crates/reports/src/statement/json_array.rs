//! Reads an array inside a JSON object one element at a time.

use std::fmt;
use std::io::Read;
use std::marker::PhantomData;

use serde::Deserializer;
use serde::de::{DeserializeOwned, DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};

/// Passes the elements of the array `field` of the object in `input` to `consume`, and returns its result.
pub(super) fn stream_array<T: DeserializeOwned, R>(
    input: impl Read,
    field: &'static str,
    consume: impl FnOnce(&mut dyn Iterator<Item = T>) -> R,
) -> serde_json::Result<R> {
    let array = ArrayVisitor { consume, element: PhantomData };
    serde_json::Deserializer::from_reader(input).deserialize_map(FieldVisitor { field, seed: array })
}

/// Deserializes one field of an object, and skips the others.
struct FieldVisitor<S> {
    field: &'static str,
    seed: S,
}

struct ArrayVisitor<T, F> {
    consume: F,
    element: PhantomData<T>,
}

impl<'de, S: DeserializeSeed<'de>> Visitor<'de> for FieldVisitor<S> {
    type Value = S::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<S::Value, A::Error> {
        while map.next_key::<String>()?.ok_or_else(|| Error::missing_field(self.field))? != self.field {
            map.next_value::<IgnoredAny>()?;
        }
        let value = map.next_value_seed(self.seed)?;
        IgnoredAny.visit_map(map).map(|_| value)
    }
}

impl<'de, T: DeserializeOwned, R, F: FnOnce(&mut dyn Iterator<Item = T>) -> R> DeserializeSeed<'de>
    for ArrayVisitor<T, F>
{
    type Value = R;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<R, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, T: DeserializeOwned, R, F: FnOnce(&mut dyn Iterator<Item = T>) -> R> Visitor<'de> for ArrayVisitor<T, F> {
    type Value = R;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<R, A::Error> {
        let mut failure = None;
        let read_element = || elements.next_element().map_err(|error| failure = Some(error)).ok()?;
        let result = (self.consume)(&mut std::iter::from_fn(read_element).fuse());
        failure.map_or_else(|| IgnoredAny.visit_seq(elements).map(|_| result), Err)
    }
}
