//! The meta group.
