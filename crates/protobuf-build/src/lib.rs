//! The calls that raft-proto's build script makes, on a parser that is written in Rust.
//!
//! The crate that this stands in for runs `protoc`, and fails if `PROTOC` names any but version 3.

use std::path::Path;

#[derive(Default)]
pub struct Builder(protobuf_codegen_pure::Codegen);

impl Builder {
    pub fn new() -> Builder {
        Builder::default()
    }

    pub fn search_dir_for_protos(&mut self, dir: &str) -> &mut Builder {
        self.0.input(Path::new(dir).join("eraftpb.proto"));
        self
    }

    pub fn includes(&mut self, dirs: &[String]) -> &mut Builder {
        self.0.includes(dirs);
        self
    }

    /// The parser has them built in.
    pub fn include_google_protos(&mut self) -> &mut Builder {
        self
    }

    pub fn generate(&mut self) {
        let out = Path::new(&std::env::var_os("OUT_DIR").expect("it runs in a build script")).join("protos");
        std::fs::create_dir_all(&out).expect("cannot create the output folder");
        self.0.out_dir(&out).run().expect("cannot compile Raft's messages");
        std::fs::write(out.join("mod.rs"), "pub mod eraftpb;\n").expect("cannot write to the output folder");
    }
}
