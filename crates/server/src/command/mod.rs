//! The subcommands that set up and run nodes.

pub mod certs;
pub mod init;
pub mod node;
