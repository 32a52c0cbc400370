"""The status page and the metrics that a member or auditor serves for itself."""
