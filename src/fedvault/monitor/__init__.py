"""What a member or auditor observes of the consortium: conditions, metrics, alerts and the status page."""
