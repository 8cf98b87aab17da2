//! The JSON schemas of request and response bodies, derived from the types that parse and write them.

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

/// A field may be optional in one direction and not in the other, so each has its own generator.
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
