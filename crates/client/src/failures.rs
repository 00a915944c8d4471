//! Tells the store's errors from the application's own, in whatever type the application has wrapped them.
//!
//! Invariant: an error is the store's only if one of the transaction's calls failed with it. No name or message counts.

use crate::Error;
use std::collections::VecDeque;
use std::fmt::Debug;
use std::mem::discriminant;

/// How many a transaction remembers.
const KEPT: usize = 16;

/// What a transaction's calls have failed with, the latest first.
#[derive(Default)]
pub(crate) struct Failures {
    errors: VecDeque<Error>,
    /// The application has not used the transaction since the latest.
    is_unhandled: bool,
}

impl Failures {
    pub fn add(&mut self, error: &Error) {
        self.errors.retain(|earlier| earlier != error);
        self.errors.truncate(KEPT - 1);
        self.errors.push_front(error.clone());
        self.is_unhandled = true;
    }

    pub fn carry_on(&mut self) {
        self.is_unhandled = false;
    }

    pub fn unknown(&self) -> Option<Error> {
        self.errors.iter().find(|error| matches!(error, Error::Unknown { .. })).cloned()
    }

    /// The transient one that the application's error stands for, if any.
    pub fn cause_of<E: From<Error> + Debug>(&self, error: &E) -> Option<Error> {
        let latest = self.errors.front().filter(|_| self.errors.iter().any(Error::is_transient))?;
        let (text, held) = Error::print_and_find(error);
        if !held.is_empty() {
            // Any other beside it forbids a retry: that may be an `Unknown` of the closure's other work.
            let are_causes = held.iter().all(|it| it.is_transient() && self.errors.contains(it));
            return held.into_iter().next().filter(|_| are_causes);
        }
        // The type has dropped the value, so it must be just what `?` makes of that. It need not have `PartialEq`.
        let converted = E::from(latest.clone());
        let is_converted = discriminant(error) == discriminant(&converted) && text == format!("{converted:#?}");
        (self.is_unhandled && latest.is_transient() && is_converted).then(|| latest.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fmt;

    fn after(errors: &[Error]) -> Failures {
        let mut failures = Failures::default();
        errors.iter().for_each(|error| failures.add(error));
        failures
    }

    #[derive(Debug)]
    enum Provider {
        Overloaded,
    }

    #[derive(Debug)]
    #[expect(dead_code, reason = "they are only printed")]
    enum Checkout {
        Store(Error),
        Seat { source: Error },
        Both(Error, Error),
        Payment(Provider),
        Text(String),
    }

    impl From<Error> for Checkout {
        fn from(error: Error) -> Checkout {
            Checkout::Store(error)
        }
    }

    #[test]
    fn an_error_that_is_named_like_the_stores_is_the_applications() {
        let failures = after(&[Error::from(leasehold_proto::Overload::Limit)]);
        assert_eq!(failures.cause_of(&Checkout::Payment(Provider::Overloaded)), None);
        assert_eq!(failures.cause_of(&Error::Unavailable("the provider is Overloaded".into())), None);
        assert_eq!(
            failures.cause_of(&Checkout::Seat { source: Error::from(leasehold_proto::Overload::Limit) }),
            Some(Error::from(leasehold_proto::Overload::Limit))
        );
        assert_eq!(
            failures.cause_of(&Checkout::Both(Error::from(leasehold_proto::Overload::Limit), Error::TooOld)),
            None
        );
    }

    #[test]
    fn an_error_that_is_passed_on_after_other_calls_is_the_stores() {
        let mut failures = after(&[Error::Deadlock, Error::from(leasehold_proto::Overload::Limit)]);
        failures.carry_on();
        assert_eq!(failures.cause_of(&Checkout::Store(Error::Deadlock)), Some(Error::Deadlock));
    }

    #[test]
    fn a_string_is_the_applications_whatever_it_says() {
        for cause in [Error::Deadlock, Error::Conflict { keys: vec!["ann's seat".into()] }] {
            for text in [format!("the bank says: {cause:?}"), format!("{cause:#?}"), cause.to_string()] {
                assert_eq!(after(std::slice::from_ref(&cause)).cause_of(&Checkout::Text(text)), None);
            }
        }
    }

    #[test]
    fn a_type_that_drops_the_value_stands_for_it_only_until_the_application_carries_on() {
        enum Terse {
            Busy,
            CardDeclined,
            Message(String),
        }
        impl From<Error> for Terse {
            fn from(_: Error) -> Terse {
                Terse::Busy
            }
        }
        impl Debug for Terse {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                if let Terse::Message(text) = self { text.fmt(f) } else { f.write_str("the sale failed") }
            }
        }
        let cause = Error::Unavailable("certificate \"shop\" has expired".into());
        let errors = [Terse::Busy, Terse::Message(format!("no seat: {cause}")), Terse::CardDeclined];
        let mut failures = after(&[cause]);
        assert_eq!(errors.each_ref().map(|error| failures.cause_of(error).is_some()), [true, false, false]);
        failures.carry_on();
        assert_eq!(errors.each_ref().map(|error| failures.cause_of(error).is_some()), [false; 3]);
    }
}
