//! One line of the trail, and its JSON.

use super::act::{Act, Rows};
use super::who::Who;
use leasehold_flags::spelling::spell;
use leasehold_net::{CertificateName, Role};
use serde::Serialize;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

/// It may sum up several acts with the same name and result. A field in which they differ is then `None`.
#[derive(Debug)]
pub struct Line {
    /// When the first and the last of them arrived.
    pub times: (SystemTime, SystemTime),
    pub count: u64,
    pub certificate: Option<Arc<CertificateName>>,
    pub role: Option<Role>,
    /// Its port is zero if only that differs.
    pub address: Option<SocketAddr>,
    pub program: Option<String>,
    pub act: Act,
    pub result: String,
    pub reason: Option<String>,
}

#[derive(Serialize)]
struct Json<'a> {
    audit: u64,
    time: String,
    certificate: Option<&'a str>,
    serial: Option<&'a str>,
    role: Option<&'static str>,
    address: Option<SocketAddr>,
    #[serde(skip_serializing_if = "Option::is_none")]
    program: Option<&'a str>,
    act: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<u32>,
    #[serde(flatten)]
    rows: Option<JsonRows>,
    result: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    #[serde(flatten)]
    summary: Option<JsonSummary>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum JsonRows {
    Keys { keys: Vec<String> },
    Range { start: String, end: Option<String> },
}

#[derive(Serialize)]
struct JsonSummary {
    count: u64,
    until: String,
}

impl Line {
    pub fn new(who: Arc<Who>, act: Act) -> Line {
        let now = SystemTime::now();
        Line {
            times: (now, now),
            count: 1,
            certificate: who.certificate.clone(),
            role: who.role,
            address: Some(who.address),
            program: Some(who.program.clone()).filter(|program| !program.is_empty()),
            act,
            result: "unanswered".into(),
            reason: None,
        }
    }

    pub fn absorb(&mut self, other: Line) {
        fn keep_if_same<T: PartialEq>(own: &mut Option<T>, other: Option<T>) {
            own.take_if(|own| Some(&*own) != other.as_ref());
        }
        self.times = (self.times.0.min(other.times.0), self.times.1.max(other.times.1));
        self.count += other.count;
        self.address = match self.address.zip(other.address) {
            Some((own, other)) if own == other => Some(own),
            Some((own, other)) if own.ip() == other.ip() => Some((own.ip(), 0).into()),
            _ => None,
        };
        keep_if_same(&mut self.certificate, other.certificate);
        keep_if_same(&mut self.program, other.program);
        keep_if_same(&mut self.act.target, other.act.target);
        keep_if_same(&mut self.act.shard, other.act.shard);
        keep_if_same(&mut self.reason, other.reason);
        self.act.rows.add(&other.act.rows);
    }

    /// With the line's end.
    pub fn to_json(&self, number: u64) -> String {
        let time = |time| humantime::format_rfc3339_micros(time).to_string();
        let json = Json {
            audit: number,
            time: time(self.times.0),
            certificate: self.certificate.as_ref().map(|it| &*it.name),
            serial: self.certificate.as_ref().map(|it| &*it.serial),
            role: self.role.map(Role::name),
            address: self.address,
            program: self.program.as_deref(),
            act: self.act.name,
            target: self.act.target.as_deref(),
            shard: self.act.shard,
            rows: match &self.act.rows {
                Rows::None => None,
                Rows::Keys(keys) => Some(JsonRows::Keys { keys: keys.iter().map(spell).collect() }),
                Rows::Range(start, end) => Some(JsonRows::Range { start: spell(start), end: end.as_ref().map(spell) }),
            },
            result: &self.result,
            reason: self.reason.as_deref(),
            summary: (self.count > 1).then(|| JsonSummary { count: self.count, until: time(self.times.1) }),
        };
        serde_json::to_string(&json).expect("its keys are text") + "\n"
    }
}
