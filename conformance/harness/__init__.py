"""Runs the conformance cases against the drivers of clients."""
