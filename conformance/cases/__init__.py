"""What every client of the gateway must do. docs/protocol.md has the rules."""
