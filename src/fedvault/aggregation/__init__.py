"""The bit-exact arithmetic that turns updates into a model. Pure."""
