//! The JSON schemas of request and response bodies, derived from the types that parse and write them.

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

/// The schemas that the document refers to. Requests and responses have a generator each, since a
/// field may be optional in one direction and not in the other.
///
/// Generated clients name their types after the schemas, so `#[schemars(rename)]` fixes each name
/// independently of the Rust type's.
pub struct Schemas {
    pub requests: SchemaGenerator,
    pub responses: SchemaGenerator,
}

impl Schemas {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2020_12()
            .with(|settings| settings.definitions_path = "/components/schemas".into());
        Self {
            requests: settings.clone().for_deserialize().into_generator(),
            responses: settings.for_serialize().into_generator(),
        }
    }

    pub fn request<T: JsonSchema>(&mut self) -> Value {
        json!({"schema": self.requests.subschema_for::<T>()})
    }

    pub fn response<T: JsonSchema>(&mut self) -> Value {
        json!({"schema": self.responses.subschema_for::<T>()})
    }
}
