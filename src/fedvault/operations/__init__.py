"""Running and monitoring a member's server processes."""
