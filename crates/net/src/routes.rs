//! Dials one address in place of another, for tunnels and for proxies that cut links.

use crate::parse_address;
use std::collections::BTreeMap;
use std::str::FromStr;

/// Holds `advertised=actual` pairs, separated by commas.
pub const ROUTES_VARIABLE: &str = "LEASEHOLD_ROUTES";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routes(BTreeMap<String, String>);

#[derive(Debug, thiserror::Error)]
#[error("{0:?} in {ROUTES_VARIABLE} is not of the form HOST:PORT=HOST:PORT, advertised and actual")]
pub struct BadRoute(String);

impl Routes {
    pub fn from_env() -> Result<Routes, BadRoute> {
        std::env::var(ROUTES_VARIABLE).unwrap_or_default().parse()
    }

    pub fn insert(&mut self, advertised: impl Into<String>, actual: impl Into<String>) {
        self.0.insert(advertised.into(), actual.into());
    }

    /// The address to dial for a node that advertises `address`.
    pub fn resolve<'a>(&'a self, address: &'a str) -> &'a str {
        self.0.get(address).map_or(address, String::as_str)
    }
}

impl FromStr for Routes {
    type Err = BadRoute;

    fn from_str(text: &str) -> Result<Routes, BadRoute> {
        let mut routes = Routes::default();
        for route in text.split(',').map(str::trim).filter(|route| !route.is_empty()) {
            match route.split_once('=').map(|(from, to)| (parse_address(from), parse_address(to))) {
                Some((Ok(from), Ok(to))) => routes.insert(from, to),
                _ => return Err(BadRoute(route.to_owned())),
            }
        }
        Ok(routes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_listed_addresses_are_replaced() {
        let routes: Routes = "a:1=b:2, c:3 = d:4,".parse().unwrap();
        assert_eq!([routes.resolve("c:3"), routes.resolve("b:2")], ["d:4", "b:2"]);
        assert!(["a:1", "a=b:2", "a:1=b:2;c:3=d:4"].iter().all(|text| text.parse::<Routes>().is_err()));
    }
}
