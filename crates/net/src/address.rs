//! Reads the address of a node, wherever a person gives one.

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("expected HOST:PORT, such as 127.0.0.1:7400 or [::1]:7400")]
pub struct BadAddress;

/// `HOST:PORT` without the spaces around it.
pub fn parse_address(text: &str) -> Result<String, BadAddress> {
    let text = text.trim();
    let (host, port) = text.rsplit_once(':').ok_or(BadAddress)?;
    let is_name = !host.is_empty() && host.chars().all(|mark| mark.is_alphanumeric() || "-_.".contains(mark));
    let valid =
        port.parse::<u16>().is_ok_and(|port| port > 0) && (is_name || text.parse::<std::net::SocketAddr>().is_ok());
    valid.then(|| text.to_owned()).ok_or(BadAddress)
}

#[test]
fn an_address_is_a_host_and_a_port_and_no_more() {
    for text in ["db-1.example:7400", "10.0.0.1:1", "[::1]:7400"] {
        assert_eq!(parse_address(&format!(" {text}\r\n")).unwrap(), text);
    }
    for text in ["", "db", ":7400", "db:0", "db:http", "http://db:7400", "a:1,b:2", "::1:7400", "\"db:7400"] {
        assert_eq!(parse_address(text), Err(BadAddress), "{text}");
    }
}
