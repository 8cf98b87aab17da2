//! A position in the JSON of the batch calls: an offset, or in a request also a record's number.

use std::borrow::Cow;
use std::fmt;

use freshet_core::{Offset, Seq};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Clone, Copy)]
pub struct JsonPosition(pub Offset);

impl Serialize for JsonPosition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for JsonPosition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PositionVisitor).map(Self)
    }
}

struct PositionVisitor;

impl de::Visitor<'_> for PositionVisitor {
    type Value = Offset;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an offset, or a record's number")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Offset, E> {
        Ok(Seq(number).into())
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Offset, E> {
        text.parse().map_err(E::custom)
    }
}

impl JsonSchema for JsonPosition {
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
