//! OpenTelemetry spans: one for a transaction whose application traces it, and one inside that for each call.
//!
//! Invariant: no span has a key or a value, and a collector that is slow or gone costs only spans.

use crate::api::response::Kind;
use crate::api::{Holder, Request, Response, Waited, request::Call};
use crate::locked;
use anyhow::{Context as _, Result};
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span as _, SpanKind, Status, TraceContextExt, Tracer, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_otlp::{SpanExporter, WithExportConfig, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider, Span};
use reqwest::Url;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const EXPORT_PATIENCE: Duration = Duration::from_secs(10);

/// Parses a collector's address.
pub fn collector(text: &str) -> Result<Url> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.context("give the URL of a collector's OTLP/HTTP port, such as http://collector:4318")?;
    Ok(if url.path() == "/" { url.join("v1/traces")? } else { url })
}

/// Sends spans from a thread of its own. Dropping it sends the last ones.
pub struct Exporter(SdkTracerProvider);

impl Exporter {
    /// Not on a runtime's thread.
    pub fn start(collector: &Url) -> Result<Exporter> {
        let http = reqwest::blocking::Client::builder().timeout(EXPORT_PATIENCE).no_proxy();
        // A container may have no authorities at all.
        let http = if collector.scheme() == "http" { http.tls_certs_only([]) } else { http }.build()?;
        let exporter = SpanExporter::builder().with_http().with_endpoint(collector.as_str()).with_http_client(http);
        let resource = Resource::builder().with_service_name("leasehold-gateway").build();
        Ok(Exporter(
            SdkTracerProvider::builder().with_resource(resource).with_batch_exporter(exporter.build()?).build(),
        ))
    }

    pub fn tracer(&self) -> Arc<SdkTracer> {
        Arc::new(self.0.tracer("leasehold"))
    }
}

impl Drop for Exporter {
    fn drop(&mut self) {
        _ = self.0.shutdown();
    }
}

/// One stream's spans, if it has any. They end when the last clone is dropped.
#[derive(Clone, Default)]
pub struct Trace(Option<Arc<Mutex<Spans>>>);

struct Spans {
    tracer: Arc<SdkTracer>,
    call: Option<Span>,
    whole: Span,
}

impl Trace {
    /// A `traceparent` that is malformed is ignored, as its standard demands: it may come from anybody's browser.
    pub fn of(first: &Request, tracer: Option<&Arc<SdkTracer>>) -> Option<Trace> {
        let (tracer, options) = tracer.zip(first.options.as_ref().filter(|it| !it.traceparent.is_empty()))?;
        let headers = HashMap::from([("traceparent".to_owned(), options.traceparent.clone())]);
        let parent = TraceContextPropagator::new().extract_with_context(&Context::new(), &headers);
        parent.span().span_context().is_sampled().then_some(())?;
        let name = &options.name[..options.name.floor_char_boundary(leasehold::limits::MAX_NAME_BYTES)];
        let whole = tracer.span_builder("transaction").with_kind(SpanKind::Server).with_attributes([
            KeyValue::new("db.system.name", "leasehold"),
            KeyValue::new("leasehold.name", name.to_owned()),
            KeyValue::new("leasehold.attempt", i64::from(options.attempt)),
        ]);
        let spans = Spans { whole: tracer.build_with_context(whole, &parent), call: None, tracer: tracer.clone() };
        let trace = Trace(Some(Arc::new(Mutex::new(spans))));
        trace.begin(first);
        Some(trace)
    }

    /// Takes a request whose turn has come.
    pub fn begin(&self, request: &Request) {
        let Some((spans, call)) = self.0.as_ref().zip(request.call.as_ref()) else { return };
        let Spans { tracer, call: open, whole } = &mut *locked(spans);
        let parent = Context::new().with_remote_span_context(whole.span_context().clone());
        open.get_or_insert_with(|| tracer.start_with_context(name_of(call), &parent));
    }

    /// Takes the last message of a call's answer.
    pub fn answer(&self, response: &Response) {
        if let Some(mut call) = self.0.as_ref().and_then(|spans| locked(spans).call.take()) {
            note_error(&mut call, response);
            if let Some(Waited { ms, holder: Some(Holder { transaction, name }), .. }) = response.waited.as_deref() {
                call.set_attribute(KeyValue::new("leasehold.waited_ms", i64::from(*ms)));
                call.set_attribute(KeyValue::new("leasehold.holder", transaction.clone()));
                call.set_attributes(name.clone().map(|name| KeyValue::new("leasehold.holder_name", name)));
            }
        }
    }

    /// Takes the stream's last message, unless the application has left.
    pub fn end(self, last: Option<&Response>) {
        let Some(spans) = &self.0 else { return };
        let outcome = match last.and_then(|last| last.kind.as_ref()) {
            Some(Kind::Committed(_)) => "committed",
            Some(Kind::Handle(_)) => "detached",
            Some(Kind::Done(_)) => "given_up",
            Some(_) => "failed",
            None => "closed",
        };
        if let Some(last) = last {
            self.answer(last);
            note_error(&mut locked(spans).whole, last);
        }
        locked(spans).whole.set_attribute(KeyValue::new("leasehold.outcome", outcome));
    }
}

/// Without its message, which may have a key.
fn note_error(span: &mut Span, response: &Response) {
    if let Some(Kind::Error(error) | Kind::Ended(error)) = &response.kind {
        span.set_attribute(KeyValue::new("error.type", error.kind.clone()));
        span.set_status(Status::error(""));
    }
}

fn name_of(call: &Call) -> &'static str {
    match call {
        Call::Get(_) => "get",
        Call::Scan(_) | Call::NextPage(_) => "scan",
        Call::Lock(_) => "lock",
        Call::StartTs(_) => "start_ts",
        Call::Token(_) => "token",
        Call::Commit(_) => "commit",
        Call::Rollback(_) => "rollback",
        Call::Detach(_) => "detach",
        Call::Resume(_) => "resume",
        Call::Held(_) => "held",
        Call::Take(_) => "take",
        Call::GiveBack(_) => "give_back",
        Call::Rerun(_) => "rerun",
        Call::Unlock(_) => "unlock",
        Call::Snapshot(_) => "snapshot",
        Call::Keep(_) => "keep",
    }
}
