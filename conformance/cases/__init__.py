"""What every client of the gateway must do. Each module follows a section of docs/gateway.md."""
