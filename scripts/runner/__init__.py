"""The parts of `scripts/test-binaries`: which tests there are, and when each may start."""
