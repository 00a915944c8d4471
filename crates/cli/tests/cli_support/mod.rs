//! A small cluster, and the `leasehold` binary pointed at it.
#![allow(dead_code)]

use leasehold_local::{Cluster, Options, Process};
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::process::{ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

pub const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");
const NAME_FILE: &str = ".cluster-name";

pub struct Site {
    pub cluster: Cluster,
    pub folder: tempfile::TempDir,
}

#[derive(Debug)]
pub struct Ran {
    pub code: i32,
    pub bytes: Vec<u8>,
    pub out: String,
    pub err: String,
}

impl Ran {
    pub fn lines(&self) -> Vec<Value> {
        self.out.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

pub fn run(mut command: Command, input: &[u8]) -> Ran {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut stdin = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input));
        child.wait_with_output().unwrap()
    });
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    Ran {
        code: output.status.code().unwrap(),
        out: text(&output.stdout),
        err: text(&output.stderr),
        bytes: output.stdout,
    }
}

impl Site {
    pub fn start(nodes: usize, shards: u32) -> Site {
        Site::with(|options| Options { nodes, shards, ..options })
    }

    pub fn with(adjust: impl FnOnce(Options) -> Options) -> Site {
        let folder = tempfile::tempdir().unwrap();
        let options = adjust(Options { binary: Some(BINARY.into()), ..Options::new(folder.path().join("cluster")) });
        Site { cluster: Cluster::start(options).unwrap(), folder }
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(args).env("LEASEHOLD_ENDPOINTS", self.cluster.endpoints().join(",")).current_dir(&self.folder);
        command
            .envs(std::fs::read_to_string(self.folder.path().join(NAME_FILE)).map(|name| ("LEASEHOLD_CLUSTER", name)));
        command
    }

    /// Gives later commands the cluster's name, as an operator does after an unsafe recovery of the meta group.
    pub fn take_up_name(&self) -> String {
        let status = eventually(|| self.report(&["status"]), |status| status["serving"] == true);
        let name = status["cluster"].as_str().unwrap().to_owned();
        std::fs::write(self.folder.path().join(NAME_FILE), &name).unwrap();
        name
    }

    pub fn run(&self, args: &[&str]) -> Ran {
        run(self.command(args), b"")
    }

    /// The output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> String {
        let ran = self.run(args);
        assert_eq!(ran.code, 0, "{args:?}: {ran:?}");
        ran.out
    }

    /// The complaint of a command that must fail.
    #[track_caller]
    pub fn refused(&self, args: &[&str]) -> String {
        let ran = self.run(args);
        assert!(matches!(ran.code, 1 | 2), "{args:?}: {ran:?}");
        ran.err
    }

    /// The last line of a report, whatever the exit code.
    #[track_caller]
    pub fn report(&self, args: &[&str]) -> Value {
        let ran = self.run(&[args, &["--json"]].concat());
        ran.lines().pop().unwrap_or_else(|| panic!("{args:?}: {ran:?}"))
    }

    pub fn script(&self, lines: impl AsRef<[u8]>) -> Ran {
        run(self.command(&["shell", "--json"]), lines.as_ref())
    }

    pub fn shell(&self, args: &[&str]) -> Talk {
        Talk::start(self.command(&[&["shell", "--json"], args].concat()))
    }
}

/// A timestamp in JSON, which is always a string.
#[track_caller]
pub fn timestamp(field: &Value) -> u64 {
    field.as_str().unwrap_or_else(|| panic!("{field} is no string")).parse().unwrap()
}

/// A process that is spoken to line by line.
pub struct Talk {
    pub process: Process,
    output: BufReader<ChildStdout>,
}

impl Talk {
    pub fn start(mut command: Command) -> Talk {
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process::spawn(command).unwrap();
        Talk { output: BufReader::new(process.child.stdout.take().unwrap()), process }
    }

    pub fn send(&mut self, line: &str) {
        writeln!(self.process.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    #[track_caller]
    pub fn line(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.output.read_line(&mut line).unwrap(), 0, "the process has ended");
        line.trim_end().into()
    }

    /// The address that a node or a gateway announces.
    pub fn listening_on(&mut self) -> String {
        self.line().trim_start_matches("Listening on ").trim_end_matches('.').into()
    }

    #[track_caller]
    pub fn answer(&mut self) -> Value {
        serde_json::from_str(&self.line()).unwrap()
    }

    #[track_caller]
    pub fn ask(&mut self, line: &str) -> Value {
        self.send(line);
        self.answer()
    }

    /// The answer to the last of these lines, all of which must succeed.
    #[track_caller]
    pub fn ok(&mut self, lines: &[&str]) -> Value {
        let mut answer = Value::Null;
        for line in lines {
            answer = self.ask(line);
            assert_eq!(answer["ok"], true, "{line}: {answer}");
        }
        answer
    }
}

/// The first result of `look` that `wanted` accepts, within 30 s.
#[track_caller]
pub fn eventually<T: std::fmt::Debug>(mut look: impl FnMut() -> T, wanted: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        let seen = look();
        if wanted(&seen) {
            return seen;
        }
        assert!(Instant::now() < deadline, "it is still {seen:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
