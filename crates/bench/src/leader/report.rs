//! A run's figures, in the order in which they were set.

use crate::latency::Latencies;
use serde::{Serialize, Serializer};
use serde_json::Value;

#[derive(Default)]
pub struct Report(Vec<(String, Value)>);

impl Report {
    /// Fractions are rounded to three places, and one that is not a number becomes null.
    pub fn set(&mut self, name: &str, value: impl Serialize) {
        let mut value = serde_json::to_value(value).expect("figures are plain data");
        if let Some(fraction) = value.as_f64().filter(|_| value.is_f64()) {
            value = ((fraction * 1e3).round() / 1e3).into();
        }
        self.0.retain(|(other, _)| other != name);
        self.0.push((name.to_owned(), value));
    }

    pub fn set_latencies(&mut self, prefix: &str, latencies: &Latencies) {
        for (name, quantile) in [("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1.0)] {
            self.set(&format!("{prefix}{name}"), latencies.ms(quantile));
        }
    }

    /// Makes a figure that was not measured null.
    pub fn set_if_missing(&mut self, name: &str) {
        if self.0.iter().all(|(other, _)| other != name) {
            self.set(name, Value::Null);
        }
    }

    /// A line for each figure. Lists are only in the JSON.
    pub fn to_text(&self) -> String {
        let width = self.0.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        let line = |(name, value): &(String, Value)| match value {
            Value::Null | Value::Array(_) => None,
            Value::String(text) => Some(format!("{name:width$}  {text}\n")),
            _ => Some(format!("{name:width$}  {value}\n")),
        };
        self.0.iter().filter_map(line).collect()
    }
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}
