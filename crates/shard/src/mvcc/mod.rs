//! The rows' versions, the verdicts and the change log, as they lie in the state store and as a leader reads them.

pub mod change_log;
pub mod expiry_queue;
pub mod overlay;
pub mod prefetch;
pub mod upkeep;
pub mod versions;
