"""Verified calls to validators and storage nodes, for the client and for the services."""
