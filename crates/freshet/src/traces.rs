//! The export of traces over OTLP, as OpenTelemetry's environment variables configure it.
//!
//! The SDK queues a bounded number of spans, drops the rest, and sends them from a thread of its own. So a request
//! never waits for the collector.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, bail, ensure};
use opentelemetry::{KeyValue, global};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::error::OTelSdkResult;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{SdkTracerProvider, SpanData, SpanExporter};
use tokio::runtime::{Builder, Runtime};

use crate::timing::TRACE_FLUSH_TIMEOUT;

/// Sends the last spans when it is dropped.
pub struct TraceExport(SdkTracerProvider);

impl TraceExport {
    // Gains a trace of each sampled request. Off because it needs a collector, which
    // OTEL_EXPORTER_OTLP_ENDPOINT names. Turn it on wherever there is one. See `journal/decisions/explaining-requests.md`.
    /// Starts the export if the environment asks for it. It must be called outside any runtime.
    pub fn from_environment() -> anyhow::Result<Option<Self>> {
        // The log names a caller's trace even if nothing is exported.
        global::set_text_map_propagator(TraceContextPropagator::new());
        if !is_wanted()? {
            return Ok(None);
        }
        ensure!(
            otlp_variable("PROTOCOL").is_none_or(|protocol| protocol == "http/protobuf"),
            "set OTEL_EXPORTER_OTLP_PROTOCOL to http/protobuf, for which collectors listen on port \
             4318, or OTEL_TRACES_EXPORTER to none"
        );
        let otlp = opentelemetry_otlp::SpanExporter::builder().with_http().build();
        let exporter = CollectorClient {
            otlp: otlp.context("cannot use the OTEL_EXPORTER_OTLP_ variables")?,
            runtime: Builder::new_current_thread().enable_all().build()?,
            is_failing: false.into(),
        };
        let provider = SdkTracerProvider::builder().with_resource(resource());
        let provider = provider.with_batch_exporter(exporter).build();
        global::set_tracer_provider(provider.clone());
        freshet_http::export_spans_to(global::tracer("freshet"));
        Ok(Some(Self(provider)))
    }
}

impl Drop for TraceExport {
    fn drop(&mut self) {
        _ = self.0.shutdown_with_timeout(TRACE_FLUSH_TIMEOUT);
    }
}

fn is_wanted() -> anyhow::Result<bool> {
    if variable("OTEL_SDK_DISABLED").is_some_and(|value| value == "true") {
        return Ok(false);
    }
    match variable("OTEL_TRACES_EXPORTER").as_deref() {
        None => Ok(otlp_variable("ENDPOINT").is_some()),
        Some("otlp") => Ok(true),
        Some("none") => Ok(false),
        Some(_) => bail!("set OTEL_TRACES_EXPORTER to otlp or none"),
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty()).map(|value| value.to_lowercase())
}

fn otlp_variable(suffix: &str) -> Option<String> {
    ["TRACES_", ""].iter().find_map(|it| variable(&format!("OTEL_EXPORTER_OTLP_{it}{suffix}")))
}

fn resource() -> Resource {
    let name = Resource::builder().build().get(&"service.name".into());
    let name = name.filter(|name| !name.as_str().starts_with("unknown_service"));
    let version = KeyValue::new("service.version", env!("CARGO_PKG_VERSION"));
    Resource::builder()
        .with_service_name(name.unwrap_or("freshet".into()))
        .with_attribute(version)
        .build()
}

/// Runs the exporter on the SDK's thread, which has no runtime for its HTTP client.
#[derive(Debug)]
struct CollectorClient {
    otlp: opentelemetry_otlp::SpanExporter,
    runtime: Runtime,
    is_failing: AtomicBool,
}

impl SpanExporter for CollectorClient {
    async fn export(&self, spans: Vec<SpanData>) -> OTelSdkResult {
        let exported = self.runtime.block_on(self.otlp.export(spans));
        // The error is left out, since it may quote a URL with a password.
        match (self.is_failing.swap(exported.is_err(), Relaxed), &exported) {
            (false, Err(_)) => tracing::warn!(
                "traces are being dropped; check the collector and OTEL_EXPORTER_OTLP_ENDPOINT"
            ),
            (true, Ok(())) => tracing::info!("the collector takes traces again"),
            _ => {}
        }
        exported
    }

    fn set_resource(&mut self, resource: &Resource) {
        self.otlp.set_resource(resource);
    }
}
