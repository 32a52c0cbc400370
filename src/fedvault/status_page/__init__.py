"""The read-only web page that a member or auditor serves for itself."""
