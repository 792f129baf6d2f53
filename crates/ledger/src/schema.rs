//! Tells the description of the API that amounts, keys and identifiers are strings in JSON.

use std::borrow::Cow;

use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::Amount;
use crate::identity::{Digest, LiftId, PublicKey, Signature, TrustlineId};

macro_rules! describe_as_strings {
    ($($name:ty),*) => {$(
        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                String::schema()
            }
        }

        impl ToSchema for $name {
            fn name() -> Cow<'static, str> {
                String::name()
            }
        }
    )*};
}

describe_as_strings!(Amount, Digest, LiftId, PublicKey, Signature, TrustlineId);
