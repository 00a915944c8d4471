//! How far an upgrade has come.

use super::health::Problem;
use super::survey::Survey;
use crate::spelling::spell;
use leasehold_proto::wire::Purpose;
use leasehold_proto::{Build, Format};
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;

/// It does not know the format of a node that it has connected to.
#[derive(Serialize)]
pub struct OldClient {
    host: IpAddr,
    name: String,
    kind: &'static str,
    build: Build,
    pub silent: bool,
}

impl OldClient {
    /// It may have just ended, or be about to dial again.
    pub fn is_silent_command(&self) -> bool {
        self.silent && self.kind == "command"
    }
}

impl fmt::Display for OldClient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = if self.name.is_empty() { String::new() } else { format!(" \"{}\"", self.name) };
        let silence = if self.silent { ", and has fallen silent" } else { "" };
        write!(f, "The {}{name} on {} runs {}{silence}", self.kind, self.host, describe(&self.build))
    }
}

pub fn describe(build: &Build) -> String {
    format!("{} (format {})", spell(&build.version), build.format)
}

pub fn of_cluster(survey: &Survey) -> Format {
    survey.nodes.values().flatten().map(|status| status.format).fold(survey.map.format, Ord::max)
}

/// That the build of any node knows.
pub fn newest(survey: &Survey) -> Format {
    survey.nodes.values().flatten().map(|status| status.build.format).fold(survey.map.format, Ord::max)
}

pub fn old_clients(survey: &Survey) -> Vec<OldClient> {
    let clients = BTreeSet::from_iter(survey.nodes.values().flatten().flat_map(|status| &status.old_clients));
    let spelled = |client: &leasehold_proto::OldClient| OldClient {
        host: client.host,
        name: spell(&client.name),
        kind: match client.purpose {
            Purpose::Application => "client",
            Purpose::Gateway => "gateway",
            Purpose::Operator => "command",
        },
        build: client.build.clone(),
        silent: client.is_silent,
    };
    clients.into_iter().map(spelled).collect()
}

/// The nodes that are shut out.
pub fn problems(survey: &Survey) -> impl Iterator<Item = Problem> {
    let format = of_cluster(survey);
    survey.nodes.values().flatten().filter(move |status| status.build.format < format).map(move |status| Problem {
        what: format!(
            "{} runs {}, and the cluster has format {format}",
            spell(&status.address),
            describe(&status.build)
        ),
        advice: "Restart it with the new build. Its folder is unharmed.".into(),
    })
}
