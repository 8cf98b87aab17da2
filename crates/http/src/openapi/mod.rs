//! The OpenAPI document. Its schemas are derived from the types that read and write the bodies.

mod operations;
mod parameters;
mod schemas;

use std::sync::LazyLock;

use bytes::Bytes;
use freshet_door::framing::Name;
use http::StatusCode;
use serde_json::{Value, json};

use self::schemas::Schemas;
use crate::response::ResponseBuilder;

pub const PATH: &str = "/openapi.json";

pub fn respond() -> ResponseBuilder {
    static DOCUMENT: LazyLock<Bytes> = LazyLock::new(|| document().to_string().into());
    let response =
        ResponseBuilder::new(StatusCode::OK).static_header(Name::CacheControl, "no-cache");
    response.static_header(Name::ContentType, "application/json").body(DOCUMENT.clone())
}

fn document() -> Value {
    let mut schemas = Schemas::new();
    let paths = operations::paths(&mut schemas);
    let mut definitions = schemas.requests.take_definitions(true);
    definitions.extend(schemas.responses.take_definitions(true));
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Freshet",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Durable Streams, with Freshet's extensions and batch calls. \
                Any node takes any request. Subscriptions, under `/v1/stream/__ds/`, are not \
                described here: sections 6 and 7 of the protocol define them.",
            "license": {"name": env!("CARGO_PKG_LICENSE"), "identifier": env!("CARGO_PKG_LICENSE")},
        },
        "paths": paths,
        // The empty entry is for a cluster that runs without authentication.
        "security": [{"bearer": []}, {"access_token": []}, {}],
        "components": {
            "schemas": definitions,
            "parameters": parameters::parameters(),
            "headers": parameters::response_headers(),
            "securitySchemes": {
                "bearer": {
                    "type": "http", "scheme": "bearer", "bearerFormat": "JWT",
                    "description": "From `freshet token`. It may read or write some names.",
                },
                "access_token": {
                    "type": "apiKey", "in": "query", "name": "access_token",
                    "description": "For an EventSource: only on a GET, and a token that only reads.",
                },
            },
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The string literals of the lines that have `marker`, up to any `=>`.
    fn literals<'a>(source: &'a str, marker: &'a str) -> impl Iterator<Item = &'a str> {
        let lines = source.lines().filter(move |line| line.contains(marker));
        lines.flat_map(|line| line.split("=>").next().unwrap().split('"').skip(1).step_by(2))
    }

    #[test]
    fn every_status_of_a_refusal_is_among_the_answers_to_an_append() {
        let (_, refusals) =
            include_str!("../../../request/src/error.rs").split_once("match *refusal").unwrap();
        let stream = &document()["paths"]["/v1/stream/{name}"];
        for status in (400..600).map(|code| http::StatusCode::from_u16(code).unwrap()) {
            let Some(reason) = status.canonical_reason() else { continue };
            let constant = format!("StatusCode::{}", reason.to_uppercase().replace(' ', "_"));
            // Only a change of settings has to name its stream.
            let method = if status == 428 { "patch" } else { "post" };
            let is_listed = stream[method]["responses"].get(status.as_str()).is_some();
            assert!(is_listed || !refusals.contains(&constant), "{status}");
        }
    }

    #[test]
    fn every_header_and_path_that_the_code_knows_is_in_an_operation() {
        let paths = document()["paths"].to_string().to_lowercase();
        let changes = include_str!("../streams/write.rs");
        for name in Name::ALL {
            let is_listed = |place: &&str| paths.contains(&format!("{place}/{name}"));
            let is_own =
                ["freshet-", "producer-", "stream-"].iter().any(|it| name.as_str().starts_with(it));
            if is_own && changes.contains(&format!("Name::{name:?} => &mut fields.")) {
                assert!(is_listed(&"parameters"), "{name}");
            } else if is_own && ![Name::FreshetCluster, Name::StreamOffset].contains(name) {
                assert!(is_listed(&"headers"), "{name}");
            }
        }
        let sent_and_returned = "freshet-keep-last freshet-last-deletion freshet-meta \
            freshet-retention freshet-stream-id producer-epoch producer-id producer-seq \
            stream-closed stream-expires-at stream-ttl";
        for name in sent_and_returned.split(' ') {
            assert!(paths.contains(&format!("headers/{name}\"")), "{name}");
        }
        for (source, marker, place) in [
            (include_str!("../router.rs"), "\"/v1/", "\""),
            (include_str!("../batch/mod.rs"), "(\"/v1/", "\""),
        ] {
            assert_ne!(literals(source, marker).count(), 0, "{marker}");
            for word in literals(source, marker) {
                let word = word.split('{').next().unwrap().trim_start_matches("streams are at ");
                assert!(paths.contains(&format!("{place}{word}")), "{word}");
            }
        }
    }
}
