use prost::Message;
use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let descriptors = protox::compile(["leasehold/v1/gateway.proto"], ["proto"])?;
    let out = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    tonic_prost_build::configure()
        .bytes(".")
        .boxed(".leasehold.v1.Response.waited")
        .boxed(".leasehold.v1.Write.scan")
        .build_server(false)
        .compile_fds(descriptors.clone())?;

    // The server decodes a transaction's requests by itself, once it knows that they fit.
    std::fs::create_dir_all(out.join("server"))?;
    let server = tonic_prost_build::configure().build_client(false).out_dir(out.join("server"));
    let server = server.extern_path(".leasehold.v1", "crate::api");
    let server = server.extern_path(".leasehold.v1.Fragments", "crate::encoded::Encoded");
    Ok(server.extern_path(".leasehold.v1.Request", "crate::encoded::Encoded").compile_fds(descriptors)?)
}
