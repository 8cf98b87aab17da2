//! A position in the JSON of the batch calls: an offset, or in a request also a record's number.

use std::borrow::Cow;
use std::fmt;

use freshet_core::stream::Start;
use freshet_core::{MarkedOffset, Offset, Seq};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Clone, Copy)]
pub struct JsonPosition<O = Offset>(pub O);

impl Serialize for JsonPosition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// For reads, which give whole records.
impl<'de> Deserialize<'de> for JsonPosition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let offset = deserializer.deserialize_any(PositionVisitor)?;
        offset.between_records().map(Self).map_err(de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for JsonPosition<MarkedOffset> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PositionVisitor).map(Self)
    }
}

/// Where a read begins: a position, or `snapshot` for the latest snapshot.
#[derive(Clone, Copy, JsonSchema)]
#[schemars(with = "JsonPosition", inline)]
pub struct JsonStart(pub Start);

impl<'de> Deserialize<'de> for JsonStart {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(StartVisitor).map(Self)
    }
}

struct StartVisitor;

impl de::Visitor<'_> for StartVisitor {
    type Value = Start;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an offset, a record's number, or \"snapshot\"")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Start, E> {
        Ok(Start::At(Seq(number)))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Start, E> {
        match text {
            "snapshot" => Ok(Start::Snapshot),
            _ => PositionVisitor
                .visit_str::<E>(text)?
                .between_records()
                .map(Start::from)
                .map_err(E::custom),
        }
    }
}

struct PositionVisitor;

impl de::Visitor<'_> for PositionVisitor {
    type Value = MarkedOffset;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an offset, or a record's number")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<MarkedOffset, E> {
        Ok(Offset::from(Seq(number)).into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<MarkedOffset, E> {
        text.parse().map_err(E::custom)
    }
}

impl<O> JsonSchema for JsonPosition<O> {
    fn schema_name() -> Cow<'static, str> {
        "Position".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "An offset, which a later stream of the name refuses, or a record's number.",
            "oneOf": [{"type": "string"}, {"type": "integer", "minimum": 0}],
        })
    }
}
