//! Those who are told of a stream's calls and their answers.

use crate::api::{Request, Response};
use crate::stream_audit::StreamAudit;
use crate::traces::Trace;

#[derive(Clone, Default)]
pub struct Observers {
    pub trace: Trace,
    pub audit: StreamAudit,
}

impl Observers {
    /// Takes a request whose turn has come.
    pub fn begin(&self, request: &Request) {
        self.trace.begin(request);
        self.audit.begin(request);
    }

    /// Takes the last message of a call's answer.
    pub fn answer(&self, response: &Response) {
        self.trace.answer(response);
        self.audit.answer(response);
    }

    /// Takes the stream's last message, unless the application has left.
    pub fn end(self, last: Option<&Response>) {
        last.into_iter().for_each(|last| self.audit.answer(last));
        self.trace.end(last);
    }
}
