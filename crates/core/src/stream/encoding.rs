//! The stored form of a fork's links, which have gained fields since they were first stored.
//!
//! A row has no version of its own. But each of these begins with a stream's name, which is never empty. So an
//! empty string before that name marks one that has the later fields.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::StreamName;

pub(super) struct NamedFields<First, Later> {
    pub name: StreamName,
    /// The fields that follow the name in every version.
    pub first: First,
    /// The fields that are left out if they have their default values.
    pub later: Later,
}

impl<First: Serialize, Later: Serialize + Default + PartialEq> Serialize
    for NamedFields<First, Later>
{
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { name, first, later } = self;
        if *later == Later::default() {
            (name, first).serialize(serializer)
        } else {
            ("", name, first, later).serialize(serializer)
        }
    }
}

impl<'de, First: Deserialize<'de>, Later: Deserialize<'de> + Default> Deserialize<'de>
    for NamedFields<First, Later>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, FieldsVisitor(PhantomData))
    }
}

struct FieldsVisitor<Fields>(PhantomData<Fields>);

impl<'de, First: Deserialize<'de>, Later: Deserialize<'de> + Default> Visitor<'de>
    for FieldsVisitor<NamedFields<First, Later>>
{
    type Value = NamedFields<First, Later>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a stream's name, and further fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let name: &str = next(&mut fields)?;
        if name.is_empty() {
            let name = next(&mut fields)?;
            return Ok(NamedFields { name, first: next(&mut fields)?, later: next(&mut fields)? });
        }
        let name = StreamName::new(name).map_err(de::Error::custom)?;
        Ok(NamedFields { name, first: next(&mut fields)?, later: Later::default() })
    }
}

pub(super) fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("a field is missing"))
}
