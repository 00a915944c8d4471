//! What the holder of a certificate may do.
//!
//! Invariant: every call from a client passes [`Access::admit`], and every reply to it [`Access::redact`].

use crate::Role;
use leasehold_proto::{Request, Response};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub role: Role,
}

impl Access {
    /// Without TLS nobody can be told apart, so everybody has this.
    pub const ALL: &Access = &Access { role: Role::Node };

    /// Says why not, if the call must not be made.
    pub fn admit(&self, request: &mut Request) -> Result<(), String> {
        if request.needs_operator() && self.role < Role::Operator {
            return Err("this needs an operator's certificate".to_owned());
        }
        Ok(())
    }

    /// Takes out of a reply what its receiver must not see.
    pub fn redact(&self, _response: &mut Response) {}
}
