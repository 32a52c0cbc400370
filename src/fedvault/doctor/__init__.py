"""The diagnosis of a home, its host and its servers."""
