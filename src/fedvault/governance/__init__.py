"""The client side of governance: proposals, own keys and addresses, and group keys."""
